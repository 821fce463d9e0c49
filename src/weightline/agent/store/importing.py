"""Copies a version's files from folders that the machine already has, such as a download cache.

An import is only a short cut, and those folders may be on a file server that is slow or dead. So each is
read by a thread that can be left behind, and that writes nothing once it has been.
"""

import logging
import os
import stat
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress

from weightline.agent import trees
from weightline.agent.store.files import open_file
from weightline.common.chunks import MAX_CHUNK_BYTES, digest_of, hash_chunks
from weightline.common.threads import try_to_start
from weightline.records.manifests import FileEntry

log = logging.getLogger(__name__)

SEARCH_S = 3.0
"""How long a folder is searched. What has been found by then is used."""
PATIENCE_S = 4.0
LEAST_BYTES = 16 * 1024 * 1024
"""A folder is left if it yields less than this in PATIENCE_S."""
FEWEST_MISSES = 4
"""So many wrong files of the right size are always read, however long that takes."""
_LOOK_S = 0.1

_left_behind: dict[str, "_Import"] = {}
"""By folder. It is skipped for as long as that thread still waits for it."""


def import_files(
    folders: Sequence[str], targets: Mapping[str, FileEntry], go_on: Callable[[int], bool]
) -> None:
    """Copies each file that matches into its target, for the fetch to check again and keep. Blocks.

    It is a copy and not a link, because the original stays in other hands. `go_on` is told of the bytes
    copied since its last call, and can stop the import.
    """
    wanted = {path: file for path, file in targets.items() if file.bytes}
    for folder in folders:
        if not wanted or (folder in _left_behind and not _left_behind[folder].ended.is_set()):
            continue
        attempt = _Import(folder, wanted)
        if try_to_start("import", attempt.run):
            attempt.supervise(go_on)
        wanted = {path: file for path, file in wanted.items() if path not in attempt.imported}


class _Import:
    """One search of one folder."""

    def __init__(self, folder: str, targets: Mapping[str, FileEntry]) -> None:
        self.ended = threading.Event()
        self.imported: set[str] = set()
        self._folder = folder
        self._targets = targets
        self._read_bytes = self._wasted_bytes = 0
        self._writing = threading.Lock()
        self._left = False

    def supervise(self, go_on: Callable[[int], bool]) -> None:
        """Returns once the thread has ended, or will write nothing more."""
        told, mark, deadline = 0, 0, time.monotonic() + PATIENCE_S
        while not self.ended.wait(_LOOK_S):
            # Each file is read twice: to find that it is the right one, and to copy it.
            fresh = max(0, (self._read_bytes - self._wasted_bytes) // 2 - told)
            told += fresh
            if self._read_bytes >= mark + LEAST_BYTES:
                mark, deadline = self._read_bytes, time.monotonic() + PATIENCE_S
            if time.monotonic() > deadline:
                log.warning("%s is too slow to import from, so the rest is fetched", self._folder)
                _left_behind[self._folder] = self
                break
            if not go_on(fresh):
                break
        with self._writing:
            self._left = True

    def run(self) -> None:
        """Reads each candidate once, and gives up once the wrong ones have taken longer than the right."""
        wanted: defaultdict[tuple[int, int], dict[str, FileEntry]] = defaultdict(dict)
        for target, file in self._targets.items():
            wanted[file.bytes, file.chunk_bytes][target] = file
        misses, slack_s = 0, PATIENCE_S
        try:
            for size, source in self._search():
                for files in (files for (its_size, _), files in wanted.items() if its_size == size and files):
                    began, before = time.monotonic(), self._read_bytes
                    if self._take(source, files):
                        slack_s += time.monotonic() - began
                    else:
                        misses, slack_s = misses + 1, slack_s - (time.monotonic() - began)
                        self._wasted_bytes += self._read_bytes - before
                if misses >= FEWEST_MISSES and slack_s < 0:
                    log.info("%s has other files of the same sizes, so the rest is fetched", self._folder)
                    return
        finally:
            self.ended.set()

    def _search(self) -> list[tuple[int, str]]:
        """The size and path of each candidate. Shards often have one size, so the right names come first."""
        sizes, deadline = {file.bytes for file in self._targets.values()}, time.monotonic() + SEARCH_S
        found: dict[tuple[int, int], tuple[int, str]] = {}
        for path in (f"{self._folder}/{below}" for below, _ in trees.walk(self._folder, lambda *_: True)):
            if self._left or time.monotonic() > deadline:
                break
            with suppress(OSError):
                status, is_link = os.stat(path), os.path.islink(path)
                # A cache has a file under its hash, and a link to it under its name. The name says more.
                key = (status.st_dev, status.st_ino)
                if stat.S_ISREG(status.st_mode) and status.st_size in sizes and (key not in found or is_link):
                    found[key] = (status.st_size, path)
        names = {os.path.basename(file.path) for file in self._targets.values()}
        return sorted(
            found.values(), key=lambda each: ((name := os.path.basename(each[1])) not in names, name)
        )

    def _take(self, source: str, files: dict[str, FileEntry]) -> bool:
        """Copies the source to those of these files, all of its size, that it matches, and takes them out."""
        like = next(iter(files.values()))
        try:
            digest = digest_of(
                b"".join(hash_chunks(piece, like.chunk_bytes) for _, piece in self._pieces(source, like))
            )
            targets = [target for target, file in files.items() if file.digest == digest]
            for target in targets:
                for offset, piece in self._pieces(source, like):
                    with self._writing:
                        if self._left:
                            return False
                        with open_file(target, os.O_RDWR) as copy:
                            os.pwrite(copy.fileno(), piece, offset)
                self.imported.add(target)
                log.info("imported %s from %s", files.pop(target).path, source)
        except OSError as error:
            log.warning("cannot import %s: %s", source, error)
            return False
        return bool(targets)

    def _pieces(self, source: str, file: FileEntry) -> Iterator[tuple[int, bytes]]:
        if self._left:
            return
        with open(source, "rb") as original:
            for offset in range(0, file.bytes, MAX_CHUNK_BYTES):
                if self._left:
                    return
                piece = original.read(min(MAX_CHUNK_BYTES, file.bytes - offset))
                self._read_bytes += len(piece)
                yield offset, piece
