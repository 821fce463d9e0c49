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
from contextlib import suppress
from functools import lru_cache, partial
from pathlib import Path

from weightline.common.files import sync
from weightline.common.threads import try_to_start
from weightline.origin.reserve import Reserve

KEY = re.compile(r"\w[\w./-]{0,249}", re.ASCII)
_DRAFT_NAME = re.compile(r"[0-9a-f]{24}")
_OPEN_FILES = 32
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
    """The objects in one folder, with a sorted index of their keys. Safe across threads."""

    def __init__(self, folder: Path) -> None:
        self._objects = folder / "objects"
        self._drafts = folder / "drafts"
        for made in (self._objects, self._drafts):
            made.mkdir(mode=0o700, parents=True, exist_ok=True)
        for name in filter(_DRAFT_NAME.fullmatch, os.listdir(self._drafts)):
            with suppress(OSError):  # A disk that is read-only is still served.
                (self._drafts / name).unlink()
        self.reserve = Reserve(self._drafts)
        self._scanned_as = self._objects.stat().st_mtime_ns
        self._keys = sorted(self.keys_on_disk())
        # What an earlier process linked but never acknowledged is about to be listed, and so counted on.
        for synced in (self._objects, folder, folder.parent):
            sync(synced)
        self._opened = lru_cache(_OPEN_FILES)(lambda path, state: SharedFile(path))
        self._turns, self._synced_turn = itertools.count(1), 0
        self._failed_syncs = 0
        self._scan_at = 0.0
        self._indexing, self._syncing = threading.RLock(), threading.Lock()

    def path(self, key: str) -> str:
        return f"{self._objects}/{key.replace('/', ',')}"

    def has(self, key: str) -> bool:
        """Whether the object exists and is durable."""
        return self._keys_from(key, 1) == [key]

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
        status = os.stat(self.path(key))
        # An open file stays readable after its rights are withdrawn, but only until it is closed.
        state = status.st_dev, status.st_ino, status.st_mode, status.st_ctime_ns
        return self._opened(self.path(key), state), status

    def list(self, prefix: str, after: str, count: int) -> list[tuple[str, os.stat_result]]:
        self._take_in_strangers()
        page: list[tuple[str, os.stat_result]] = []
        while len(page) < count:
            following = self._keys_from(max(prefix, after + "\0"), min(count - len(page), _KEYS_A_TURN))
            for after in following:
                if not after.startswith(prefix):
                    return page
                try:
                    page.append((after, os.stat(self.path(after))))
                except FileNotFoundError:
                    break  # A later key may have replaced it, and a listing must show one of the two.
            if not following:
                break
        return page

    def draft(self) -> Draft:
        return Draft(self._drafts / os.urandom(12).hex())

    def keep(self, key: str, draft: Draft) -> bool | None:
        """True if the object is new, None if it was there with the same bytes, False if with others."""
        outcome: bool | None = True
        draft.sync()
        failed_syncs = self._failed_syncs
        try:
            os.link(draft.path, self.path(key))
        except FileExistsError:
            outcome = None if filecmp.cmp(draft.path, self.path(key), shallow=False) else False
        try:
            self._sync()
            if failed_syncs != self._failed_syncs:
                raise OSError(errno.EIO, "a write to the folder of objects has failed")
        except OSError:
            # A later sync would succeed without writing this link, so the next try must make it anew.
            with self._indexing:
                if not self.has(key):
                    Path(self.path(key)).unlink(missing_ok=True)
            raise
        with self._indexing:
            if not self.has(key):
                os.stat(self.path(key))  # Another writer's failure may have taken it away.
                self._keys.insert(bisect_left(self._keys, key), key)
        return outcome

    def delete(self, key: str) -> None:
        self._unindex(key)
        Path(self.path(key)).unlink(missing_ok=True)
        # A scan may have found it meanwhile.
        with self._indexing:
            if not os.path.exists(self.path(key)):
                self._unindex(key)
        self._opened.cache_clear()
        self._sync()

    def _unindex(self, key: str) -> None:
        with self._indexing:
            if self.has(key):
                del self._keys[bisect_left(self._keys, key)]

    def keys_on_disk(self) -> set[str]:
        return {name.replace(",", "/") for name in os.listdir(self._objects)}

    def _take_in_strangers(self) -> None:
        """Indexes the files that somebody has put back, if the folder has changed."""
        changed_ns = self._objects.stat().st_mtime_ns
        if changed_ns == self._scanned_as or time.monotonic() < self._scan_at:
            return
        self._scan_at = math.inf
        if len(self._keys) < _SCANNED_AT_ONCE or not try_to_start("scan", partial(self._scan, changed_ns)):
            self._scan(changed_ns)

    def _scan(self, changed_ns: int) -> None:
        began_at = time.monotonic()
        try:
            if strangers := self.keys_on_disk().difference(self._keys.copy()):
                self._sync()
            for key in strangers:
                with self._indexing:
                    if not self.has(key) and os.path.exists(self.path(key)):
                        insort(self._keys, key)
            self._scanned_as = changed_ns
        finally:
            self._scan_at = began_at + (time.monotonic() - began_at) / _SCAN_SHARE

    def _sync(self) -> None:
        """Syncs the folder, unless a sync that began after this change has done so."""
        mine = next(self._turns)
        with self._syncing:
            if self._synced_turn < mine:
                covered = next(self._turns)
                try:
                    sync(self._objects)
                except OSError:
                    self._failed_syncs += 1
                    raise
                self._synced_turn = covered
