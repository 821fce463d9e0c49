"""A server's own copy, in memory, of files that have not reached the disk yet. It runs in the keeper.

A file system whose write fails may drop the page, and a corrupt one zeroes even a locked page. So the server
reads none of its pages: each file is copied to a tmpfs, hashed there, and mounted over the original.
"""

import _thread
import errno
import mmap
import os
import time

from weightline.agent.launcher import confinement, mounting
from weightline.common.chunks import digest_of, hash_chunks

TYPE_CHECKING = False
if TYPE_CHECKING:
    from weightline.agent.launcher.checksum import Entry

_THREADS = 8
"""More would only queue for the interpreter lock."""
_PIECE_BYTES = 8 * 1024 * 1024
"""Whole chunks, and whole huge pages."""
_POLL_S = 0.2


class PrivateCopy:
    """Mounted in a new mount namespace of this process, from which the server's namespace inherits it."""

    def __init__(self, staged: str, committed: str, files: "list[Entry]") -> None:
        self._staged, self._committed, self._files = staged, committed, files
        self._folder = self._memory = -1

    def make(self) -> None:
        """Raises OSError, with EIO if the bytes were wrong. A copy that is already committed needs none."""
        confinement.begin_shared_mounts()
        try:
            self._folder = os.open(self._staged, os.O_RDONLY | os.O_DIRECTORY)
        except OSError as error:
            if error.errno in (errno.ENOENT, errno.ELOOP):
                return
            raise
        # Any folder would do as the mount point, since the tmpfs is detached again.
        point = os.path.dirname(self._staged)
        confinement.mount_huge_memory(point)
        self._memory = os.open(point, os.O_RDONLY | os.O_DIRECTORY)
        _copy([_File(self._path(entry), f"{point}/{n}", entry) for n, entry in enumerate(self._files)])
        for n, entry in enumerate(self._files):
            mounting.bind_read_only(f"{point}/{n}", self._path(entry))
        mounting.detach(point)

    def give_up_once_committed(self) -> None:
        """The server then finds the disk's files, and the memory is freed as it closes the private ones."""
        if self._folder >= 0:
            try:
                _thread.start_new_thread(self._give_up, ())
            except RuntimeError:
                return  # The memory is freed when the server ends.

    def _give_up(self) -> None:
        while not self._is_committed():
            time.sleep(_POLL_S)
        for n, entry in enumerate(self._files):
            mounting.detach(self._path(entry))
            os.unlink(str(n), dir_fd=self._memory)

    def _is_committed(self) -> bool:
        try:
            return os.path.samestat(os.lstat(self._committed), os.fstat(self._folder))
        except OSError:
            return False

    def _path(self, entry: "Entry") -> str:
        """It follows the folder's rename."""
        return f"/proc/self/fd/{self._folder}/{entry[0]}"


class _File:
    """One file while it is copied."""

    def __init__(self, source: str, target: str, entry: "Entry") -> None:
        self.path, self.size, self._chunk_bytes, self._digest = entry
        self._hashes: dict[int, bytes] = {}
        self._source = os.open(source, os.O_RDONLY | os.O_NOFOLLOW)
        with open(target, "w+b") as file:
            file.truncate(self.size)
            os.fchmod(file.fileno(), os.fstat(self._source).st_mode)
            self._pages = memoryview(mmap.mmap(file.fileno(), self.size) if self.size else b"")

    def copy(self, start: int) -> None:
        with self._pages[start : start + _PIECE_BYTES] as piece:
            os.preadv(self._source, [piece], start)
            self._hashes[start] = hash_chunks(piece, self._chunk_bytes)

    def finish(self) -> None:
        os.close(self._source)
        self._pages.release()
        if digest_of(b"".join(hashes for _, hashes in sorted(self._hashes.items()))) != self._digest:
            raise OSError(errno.EIO, f"{self.path} did not read back as it was written")


def _copy(files: list[_File]) -> None:
    pieces = [(file, start) for file in files for start in range(0, file.size, _PIECE_BYTES)]
    queue, failures, helpers = iter(pieces), [], []

    def work(done: _thread.LockType) -> None:
        try:
            for file, start in queue:
                file.copy(start)
        except OSError as error:
            failures.append(error)
        finally:
            done.release()

    for number in range(min(_THREADS, len(os.sched_getaffinity(0)), len(pieces)), 0, -1):
        (done := _thread.allocate_lock()).acquire()
        helpers.append(done)
        try:
            work(done) if number == 1 else _thread.start_new_thread(work, (done,))
        except RuntimeError:
            done.release()
    for done in helpers:
        done.acquire()
    if failures:
        raise failures[0]
    for file in files:
        file.finish()
