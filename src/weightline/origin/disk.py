"""The stand-in's objects: one ordinary file each, written once, and durable before anyone is told."""

import errno
import filecmp
import io
import itertools
import math
import os
import re
import threading
import time
from bisect import bisect_left, insort
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from functools import lru_cache, partial
from pathlib import Path

from weightline.common.files import sync
from weightline.common.threads import try_to_start
from weightline.origin.bins import KeySet, bin_of, head_of
from weightline.origin.kernel import names_in, sync_file_system
from weightline.origin.reserve import Reserve

KEY = re.compile(r"\w[\w./-]{0,249}", re.ASCII)
_DRAFT_NAME = re.compile(r"[0-9a-f]{24}")
MOST_ON_TOP, _MOST_FOLDER_BYTES = 20_000, 4 * 1024 * 1024
"""Either makes a folder crowded. On ext4 its index is full at 9 to 600 MB, by the size of a block."""
_MORE = "+more"
"""No key begins so."""
_OPEN_FILES, _LOCKS, _STRANGERS_A_SYNC = 32, 1024, 50_000
_KEYS_A_TURN = 64
_SCAN_SHARE = 0.02
"""The most time that is spent on looking for files that were put back."""
_SCANNED_AT_ONCE = 50_000
"""With more objects than this, no request waits for that."""


def etag_of(status: os.stat_result) -> str:
    return f'"{status.st_ino:x}-{status.st_size:x}-{status.st_mtime_ns:x}"'


class SharedFile(io.FileIO):
    """An object that several threads read. It closes with the last reference."""

    def __del__(self) -> None:
        self.close()


class Draft:
    """An object being written. The file closes with the last reference, so never under a worker thread."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.failure: OSError | None = None
        """Once a sync has failed, any of its bytes may be missing from the disk."""
        self._writing, self._syncing = threading.Lock(), threading.Lock()
        self.file = open(path, "xb", buffering=0)  # noqa: SIM115

    def __del__(self) -> None:
        if hasattr(self, "file"):
            self.file.close()

    def write(self, offset: int, block: memoryview) -> None:
        # The kernel takes one write to a file at a time too, but its other writers spin.
        with self._writing:
            if os.pwrite(self.file.fileno(), block, offset) != len(block):
                raise OSError(errno.ENOSPC, "the disk is full")

    def sync(self) -> None:
        """Linux reports a failed write-back to one caller only, and then takes those pages for clean."""
        with self._syncing:
            if self.failure is None:
                try:
                    os.fdatasync(self.file.fileno())
                except OSError as error:
                    self.failure = OSError(*error.args)
            if self.failure:
                raise OSError(*self.failure.args)

    def discard(self) -> None:
        self.path.unlink(missing_ok=True)


class ObjectFiles:
    """The objects of one folder, in the order of their keys. Safe across threads.

    They lie at the top of objects/ until that is crowded. Later ones lie in objects/+more/, in their
    bin's folder if they have a bin. No object ever moves. The names in the bins' folders are read only when
    they are needed, so neither the time to open nor the memory grows with them.
    """

    def __init__(self, folder: Path) -> None:
        self._objects, self._more = f"{folder}/objects", f"{folder}/objects/{_MORE}"
        self._drafts = folder / "drafts"
        for made in (Path(self._objects), self._drafts):
            made.mkdir(mode=0o700, parents=True, exist_ok=True)
        left = [self._drafts / name for name in filter(_DRAFT_NAME.fullmatch, os.listdir(self._drafts))]
        # What an earlier process linked but never acknowledged is about to be listed, and so counted on.
        if os.path.isdir(self._more) and any(each.stat().st_nlink > 1 for each in left):
            sync_file_system(folder)
        for each in left:
            with suppress(OSError):  # A disk that is read-only is still served.
                each.unlink()
        self.reserve = Reserve(self._drafts)
        self._scanned_as = self._stamps()
        self._on_top = KeySet(self.keys_on_disk())
        self._in_more = set(self._heads_in_more())
        """The heads."""
        self._keys = sorted(self._in_more.union(self._on_top.heads))
        """The heads of both."""
        self._unsynced: set[str] = set()
        for synced in (self._objects, folder, folder.parent):
            sync(synced)
        self._opened = lru_cache(_OPEN_FILES)(lambda path, state: SharedFile(path))
        self._turns, self._failed_syncs, self._scan_at = itertools.count(1), 0, 0.0
        self._indexing = threading.RLock()
        self._changing = [threading.Lock() for _ in range(_LOCKS)]
        self._syncing = [threading.Lock() for _ in range(_LOCKS)]
        self._synced = [("", 0)] * _LOCKS
        """For each of those locks: the folder that was last synced under it, and up to which turn."""

    def path(self, key: str) -> str:
        """Where the object is, or would be written."""
        on_top, in_more = self._places(key)
        return on_top if not key or key in self._on_top or not self._is_crowded else in_more

    def _places(self, key: str) -> tuple[str, str]:
        name, folder = _name_of(key), f"{_name_of(found)}/" if (found := bin_of(key)) else ""
        return f"{self._objects}/{name}", f"{self._more}/{folder}{name}"

    @property
    def _is_crowded(self) -> bool:
        is_known = bool(self._in_more) or self._on_top.count >= MOST_ON_TOP
        return is_known or os.stat(self._objects).st_size >= _MOST_FOLDER_BYTES

    def has(self, key: str) -> bool:
        """Whether the object exists and is durable. A loose key needs no look at the disk."""
        if self._keys_from(head := head_of(key), 1) != [head]:
            return False
        if not bin_of(key) or key in self._on_top:
            return True
        return _exists(self._places(key)[1]) and key not in self._unsynced

    def _keys_from(self, first: str, count: int) -> list[str]:
        """Takes no lock, behind which thousands of requests would pile up, so it checks what it has found."""
        while True:
            before = min(at := bisect_left(self._keys, first), 1)
            near = self._keys[at - before : at + count]
            if bisect_left(near, first) == before:
                return near[before:]

    def open(self, key: str) -> tuple[SharedFile, os.stat_result]:
        """Raises FileNotFoundError unless it has the object."""
        if not self.has(key):
            raise FileNotFoundError(key)
        path, status = self.locate(key)
        # An open file stays readable after its rights are withdrawn, but only until it is closed.
        state = status.st_dev, status.st_ino, status.st_mode, status.st_ctime_ns
        return self._opened(path, state), status

    def locate(self, key: str) -> tuple[str, os.stat_result]:
        try:
            return (path := self.path(key)), os.stat(path)
        except FileNotFoundError:
            # A copy of the folder that has been put back may have it in the other place.
            if key not in self._on_top or head_of(key) not in self._in_more:
                raise
            status = os.stat(path := self._places(key)[1])
            with self._indexing:
                self._on_top.discard(key)
            return path, status

    def keys(self, prefix: str, after: str = "") -> Iterator[str]:
        """In order. Some may have gone since they were found."""
        first = max(prefix, after + "\0")
        at = head_of(first)
        while heads := self._keys_from(at, _KEYS_A_TURN):
            for head in heads:
                if not (head.startswith(prefix) or prefix.startswith(head)):
                    return
                yield from sorted(k for k in self._of(head, prefix) if k >= first and k.startswith(prefix))
            at = heads[-1] + "\0"

    def _of(self, head: str, prefix: str) -> Collection[str]:
        if not bin_of(head):
            return [head]
        found = {*_keys_in(f"{self._more}/{_name_of(head)}", prefix)} if head in self._in_more else set()
        return (found - self._unsynced).union(self._on_top.of(head, prefix))

    def list(self, prefix: str, after: str, count: int) -> list[tuple[str, os.stat_result]]:
        self._take_in_strangers()
        page: list[tuple[str, os.stat_result]] = []
        while True:
            for key in itertools.islice(self.keys(prefix, after), count - len(page)):
                try:
                    page.append((after := key, self.locate(key)[1]))
                except FileNotFoundError:
                    break  # A later key may have replaced it, and a listing must show one of the two.
            else:
                return page

    def draft(self) -> Draft:
        return Draft(self._drafts / os.urandom(12).hex())

    def keep(self, key: str, draft: Draft) -> bool | None:
        """True if the object is new, None if it was there with the same bytes, False if with others."""
        draft.sync()
        with self._changing[hash(key) % _LOCKS]:
            failed_syncs, places = self._failed_syncs, self._places(key)
            path = (found := next(filter(_exists, places), None)) or self.path(key)
            try:
                if not found:
                    self._unsynced.add(key)
                is_in_new_folder = not found and self._link(draft, path)
                self._sync(os.path.dirname(path))
                if is_in_new_folder or (path != places[0] and head_of(key) not in self._in_more):
                    self._sync(self._more)
                    self._sync(self._objects)
                if failed_syncs != self._failed_syncs:
                    raise OSError(errno.EIO, "a write to the folder of objects has failed")
            except OSError as error:
                # A later sync would succeed without writing this link, so the next try must make it anew.
                if not (found or isinstance(error, FileExistsError)):
                    Path(path).unlink(missing_ok=True)
                    self._drop_if_empty(key)
                raise
            else:
                self._index(key, path == places[0])
            finally:
                self._unsynced.discard(key)
        return not found or (None if filecmp.cmp(draft.path, path, shallow=False) else False)

    def _link(self, draft: Draft, path: str) -> bool:
        """Says whether it had to make a folder. A deletion may take an empty bin away at any time."""
        has_made = False
        while True:
            try:
                os.link(draft.path, path)
                return has_made
            except FileNotFoundError:
                if not (path.startswith(f"{self._more}/") and draft.path.exists()):
                    raise
            for folder in (self._more, os.path.dirname(path)):
                with suppress(FileExistsError):
                    os.mkdir(folder, 0o700)
            has_made = True

    def delete(self, key: str) -> None:
        with self._changing[hash(key) % _LOCKS]:
            with self._indexing:
                self._on_top.discard(key)
                self._unindex(key, is_gone_from_more=not bin_of(key))
            # Both have it if an older backup has been put back.
            for path in (places := self._places(key)):
                Path(path).unlink(missing_ok=True)
        self._opened.cache_clear()
        self._sync(self._objects)
        for folder in (os.path.dirname(places[1]), self._more):
            with suppress(FileNotFoundError):  # Another deletion may have taken the bin away.
                self._sync(folder)
                return self._drop_if_empty(key)
        return None

    def _drop_if_empty(self, key: str) -> None:
        if found := bin_of(key):
            with self._indexing, suppress(OSError):
                os.rmdir(f"{self._more}/{_name_of(found)}")
                self._unindex(key, is_gone_from_more=True)

    def _index(self, key: str, is_on_top: bool) -> None:
        with self._indexing:
            head = head_of(key)
            if is_on_top:
                self._on_top.add(key)
            else:
                self._in_more.add(head)
            if self._keys_from(head, 1) != [head]:
                insort(self._keys, head)

    def _unindex(self, key: str, is_gone_from_more: bool) -> None:
        head = head_of(key)
        if is_gone_from_more:
            self._in_more.discard(head)
        if (
            head not in self._in_more
            and head not in self._on_top.heads
            and self._keys_from(head, 1) == [head]
        ):
            del self._keys[bisect_left(self._keys, head)]

    def keys_on_disk(self) -> Iterable[str]:
        """Those at the top."""
        return (key for key in _keys_in(self._objects) if key != _MORE)

    def _heads_in_more(self) -> Iterable[str]:
        return (key for key in _keys_in(self._more) if key == head_of(key))

    def _stamps(self) -> tuple[int, int]:
        more_ns = os.stat(self._more).st_mtime_ns if _exists(self._more) else 0
        return os.stat(self._objects).st_mtime_ns, more_ns

    def _take_in_strangers(self) -> None:
        """Indexes the files that somebody has put back, if a folder has changed."""
        if time.monotonic() < self._scan_at or (stamps := self._stamps()) == self._scanned_as:
            return
        self._scan_at = math.inf
        is_small = self._on_top.count + len(self._in_more) < _SCANNED_AT_ONCE
        if is_small or not try_to_start("scan", partial(self._scan, stamps)):
            self._scan(stamps)

    def _scan(self, stamps: tuple[int, int]) -> None:
        began_at = time.monotonic()
        try:
            if stamps[0] != self._scanned_as[0]:
                self._take_in(self._objects, (k for k in self.keys_on_disk() if k not in self._on_top))
            if stamps[1] != self._scanned_as[1]:
                self._take_in(self._more, (k for k in self._heads_in_more() if k not in self._in_more))
            self._scanned_as = stamps
        finally:
            self._scan_at = began_at + (time.monotonic() - began_at) / _SCAN_SHARE

    def _take_in(self, folder: str, strangers: Iterator[str]) -> None:
        while some := [*itertools.islice(strangers, _STRANGERS_A_SYNC)]:
            self._sync(folder)
            for key in some:
                with self._changing[hash(key) % _LOCKS], self._indexing:
                    if _exists(f"{folder}/{_name_of(key)}"):
                        self._index(key, folder == self._objects)

    def _sync(self, folder: str) -> None:
        """Syncs the folder, unless a sync that began after this change has done so."""
        mine = next(self._turns)
        with self._syncing[at := hash(folder) % _LOCKS]:
            if self._synced[at][0] != folder or self._synced[at][1] < mine:
                covered = next(self._turns)
                try:
                    sync(folder)
                except OSError as error:
                    self._failed_syncs += not isinstance(error, FileNotFoundError)
                    raise
                self._synced[at] = folder, covered


def _name_of(key: str) -> str:
    return key.replace("/", ",")


def _keys_in(folder: str, prefix: str = "") -> Iterator[str]:
    with suppress(FileNotFoundError):
        yield from (name.replace(",", "/") for name in names_in(folder, _name_of(prefix)))


def _exists(path: str) -> bool:
    """A disk's error does not pass for absence."""
    try:
        os.stat(path)
    except FileNotFoundError:
        return False
    return True
