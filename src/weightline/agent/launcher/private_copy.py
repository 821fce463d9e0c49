"""A server's own copy, in memory, of files that have not reached the disk yet. It runs in the keeper.

A file system whose write fails may drop the page, and a corrupt one zeroes even a locked page. So the server
reads none of its pages: the folder is copied to a tmpfs, hashed there, and mounted on top of the disk's.
After the commit the disk itself is read. If it is right, that mount is taken off once nothing in it is open.
Its files are never changed, and the kernel frees them with their last mount, which may be a wrapper's own.
"""

import _thread
import errno
import mmap
import os
import time

from weightline.agent.hasher import hash_span, new_buffer
from weightline.agent.launcher import direct_reads, mounting, view
from weightline.common.chunks import digest_of, hash_chunks

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    from weightline.agent.launcher.checksum import Entry

_THREADS = 8
"""More would only queue for the interpreter lock."""
_PIECE_BYTES = 8 * 1024 * 1024
"""Whole chunks, and whole huge pages."""
_READ_BYTES = 8 * _PIECE_BYTES
_POLL_S = 0.2
_LATE_POLL_S = 2.0
"""Nothing tells when the last file is closed."""
WORKBENCH = "/proc/fs"
"""Where it is made. Every machine has this folder, and no mount on it reaches a server."""


class PrivateCopy:
    """Made among the mounts of the server's parent, from which the server's root is made. One at a time."""

    def __init__(self, staged: str, committed: str, files: "list[Entry]") -> None:
        self._paths, self._files = (staged, committed), files
        self._source = f"private-{time.monotonic_ns()}"
        """What every table of mounts calls it."""
        self._folder = -1
        """The staged folder, through its rename."""

    def make(self) -> str:
        """Returns where it is mounted. A copy that has just been committed needs one too, since it is unread.

        Raises OSError, with EIO if the bytes were wrong.
        """
        # It has no limit. Huge pages fill several times as fast, where the kernel has them.
        huge = ",huge=within_size" if os.path.isdir("/sys/kernel/mm/transparent_hugepage") else ""
        mounting.mount(self._source, WORKBENCH, "tmpfs", mounting.NOSUID | mounting.NODEV, f"size=0{huge}")
        try:
            self._folder = view.open_folder(self._paths)
            # A file system that has shut down fails even a look at a folder, so those are copied too.
            for parent, _, _ in os.walk(disk := f"/proc/self/fd/{self._folder}"):
                os.makedirs(folder := WORKBENCH + parent.removeprefix(disk), exist_ok=True)
                os.chmod(folder, 0o755)
            _copy([_File(f"{disk}/{entry[0]}", f"{WORKBENCH}/{entry[0]}", entry) for entry in self._files])
        except OSError:
            mounting.detach(WORKBENCH)
            if self._folder >= 0:
                os.close(self._folder)
            raise
        return WORKBENCH

    def give_up_once_committed(self, tell: "Callable[..., None]") -> None:
        """Call it once the server has been given it, or could not be."""
        if self._folder >= 0:
            mounting.detach(WORKBENCH)
            try:
                _thread.start_new_thread(self._give_up, (tell,))
            except RuntimeError:
                return  # The memory is freed when the server ends.

    def _give_up(self, tell: "Callable[..., None]") -> None:
        while not self._is_committed() and view.is_mounted(self._source):
            time.sleep(_POLL_S)
        pause_s, name = _POLL_S, os.path.basename(self._paths[1])
        direct_reads.OWN_THREADS.add(_thread.get_native_id())
        while not all(map(self._is_right_on_disk, self._files)) and view.is_mounted(self._source):
            # An agent reads it for itself, but may be down or busy with its disk.
            tell(doubted=(name, pause_s))
            time.sleep(pause_s := 2 * pause_s)
        direct_reads.OWN_THREADS.discard(_thread.get_native_id())
        os.close(self._folder)
        view.take_off(self._source)
        while view.is_mounted(self._source):
            time.sleep(_LATE_POLL_S)
            view.take_off(self._source)
        tell(freed=name)

    def _is_right_on_disk(self, entry: "Entry") -> bool:
        (path, size, chunk_bytes, digest), buffer, hashes = entry, new_buffer(), bytearray()
        path = f"/proc/self/fd/{self._folder}/{path}"
        for start in range(0, size, _READ_BYTES):
            part = hash_span((path, start, min(start + _READ_BYTES, size), chunk_bytes, True), buffer)
            if isinstance(part, int) or not view.is_mounted(self._source):
                return False
            hashes += part
        return digest_of(bytes(hashes)) == digest

    def _is_committed(self) -> bool:
        try:
            return os.path.samestat(os.lstat(self._paths[1]), os.fstat(self._folder))
        except OSError:
            return False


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
