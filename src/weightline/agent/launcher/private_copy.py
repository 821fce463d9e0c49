"""A server's own copy, in memory, of files that have not reached the disk yet. It runs in the keeper.

A file system whose write fails may drop the page, and a corrupt one zeroes even a locked page. So the server
reads none of its pages: the folder is copied to a tmpfs that is mounted over it, and hashed there.
"""

import _thread
import errno
import mmap
import os
import time

from weightline.agent import kernel
from weightline.agent.launcher import mounting
from weightline.common.chunks import digest_of, hash_chunks

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    from weightline.agent.launcher.checksum import Entry

_THREADS = 8
"""More would only queue for the interpreter lock."""
_PIECE_BYTES = 8 * 1024 * 1024
"""Whole chunks, and whole huge pages."""
_POLL_S = 0.2
_FREE_EVERY_S = 2.0
"""By then, any `open` that found a private file before it was covered has returned."""


class PrivateCopy:
    """Mounted among the mounts of the server's parent, from which the server's root is made."""

    def __init__(self, staged: str, committed: str, files: "list[Entry]") -> None:
        self._staged, self.committed, self._files = staged, committed, files
        self._covered: list[Entry] = []
        """The private files that the disk's are mounted on."""
        self._covering = _thread.allocate_lock()
        self.is_withdrawn = False
        self._folder = self._memory = -1
        """The staged folder, read-only, and the tmpfs on top of it. Both follow the folder's rename."""

    @property
    def folder(self) -> str:
        return f"/proc/self/fd/{self._memory}" if self._memory >= 0 else self.committed

    def make(self) -> None:
        """Raises OSError, with EIO if the bytes were wrong. A copy that is already committed needs none."""
        if os.path.isdir(self.committed) and not os.path.islink(self.committed):
            return
        place = f"/proc/self/fd/{self._open()}"
        mounting.mount(place, place, None, mounting.BIND)
        self._folder = self._open()
        mounting.mount(None, disk := f"/proc/self/fd/{self._folder}", None, mounting.PRIVATE)
        mounting.make_read_only(disk)
        # It has no limit. Huge pages fill several times as fast, where the kernel has them.
        huge = ",huge=within_size" if os.path.isdir("/sys/kernel/mm/transparent_hugepage") else ""
        mounting.mount("private", disk, "tmpfs", mounting.NOSUID | mounting.NODEV, f"size=0{huge}")
        self._memory = self._open()
        mounting.mount(None, memory := f"/proc/self/fd/{self._memory}", None, mounting.SHARED)
        # A file system that has shut down fails even a look at a folder, so those are copied too.
        for parent, _, _ in os.walk(disk):
            os.makedirs(folder := memory + parent.removeprefix(disk), exist_ok=True)
            os.chmod(folder, 0o755)
        _copy([_File(self._on_disk(entry), self._in_memory(entry), entry) for entry in self._files])

    def give_up_once_committed(self, tell: "Callable[..., None]") -> None:
        """The server then finds the disk's files, and the memory is freed as it closes the private ones."""
        if self._folder >= 0:
            try:
                _thread.start_new_thread(self._give_up, (tell,))
            except RuntimeError:
                return  # The memory is freed when the server ends.

    def withdraw(self) -> None:
        """Allows the server's mounts of it to be taken away. Raises EBUSY until it can."""
        with self._covering:
            self.is_withdrawn = self._folder >= 0
        while self._covered:
            mounting.unmount(path := self._in_memory(self._covered[-1]))
            os.unlink(path)
            self._covered.pop()

    def close(self) -> None:
        """Once those have gone, leaves the folder as the disk has it, for whoever mounts it next."""
        for descriptor in (each for each in (self._memory, self._folder) if each >= 0):
            mounting.detach(f"/proc/self/fd/{descriptor}")
            os.close(descriptor)

    def _give_up(self, tell: "Callable[..., None]") -> None:
        """The folder stays, since the server may have it open."""
        while not (self.is_withdrawn or self._is_committed()):
            time.sleep(_POLL_S)
        with self._covering:
            if self.is_withdrawn:
                return
            private = [os.open(self._in_memory(entry), os.O_RDWR) for entry in self._files]
            for entry in self._files:
                mounting.mount(self._on_disk(entry), self._in_memory(entry), None, mounting.BIND)
                self._covered.append(entry)
        while private:
            time.sleep(_FREE_EVERY_S)
            private = [descriptor for descriptor in private if not _free(descriptor)]
        tell(freed=os.path.basename(self.committed))

    def _open(self) -> int:
        """Opens what is on top of the folder, which may be renamed at any moment."""
        try:
            return os.open(self._staged, os.O_RDONLY | os.O_DIRECTORY)
        except OSError:
            return os.open(self.committed, os.O_RDONLY | os.O_DIRECTORY)

    def _is_committed(self) -> bool:
        try:
            return os.path.samestat(os.lstat(self.committed), os.fstat(self._memory))
        except OSError:
            return False

    def _on_disk(self, entry: "Entry") -> str:
        return f"/proc/self/fd/{self._folder}/{entry[0]}"

    def _in_memory(self, entry: "Entry") -> str:
        return f"/proc/self/fd/{self._memory}/{entry[0]}"


def _free(descriptor: int) -> bool:
    """Empties and closes a covered file, if nobody else has it open or mapped. Only then is a lease given."""
    try:
        kernel.take_lease(descriptor, kernel.WRITE_LEASE)
    except OSError:
        return False
    os.ftruncate(descriptor, 0)
    os.close(descriptor)
    return True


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
