"""The mapper: a child of the agent that holds a read lease on each resident file, and a mapping of its pages.

`residency.py` says what these prove. It is a process of its own so that the mapped pages do not count as the
agent's, and so that a busy agent keeps no writer waiting. It imports little.
It ends with the agent, except that it keeps locked pages until it has found the same bytes on the disk.
Its *twin* is a second such process, which maps only locked files, so that no one death unlocks a page.
Both hold each lock's *tie*, a descriptor whose last closing makes the keeper pause the server.
"""

import _socket
import _thread
import errno
import marshal
import mmap
import os
import resource
import sys
import time

from weightline.agent import kernel
from weightline.agent.store import page_references

TYPE_CHECKING = False
if TYPE_CHECKING:
    import signal
    from collections.abc import Callable
    from io import FileIO
    from typing import Any
else:
    import _signal as signal

PROCESS_NAME, TWIN_NAME = "weightline-map", "weightline-lock"
_REQUEST_BYTES = 8192
_MOST_IDLE_THREADS = 16
_USUAL_DESCRIPTORS = 1 << 15
"""`page_references` takes one for each MiB that is locked."""
_GUARD_EVERY_S, _SEARCH_EVERY_S = 0.02, 1.0
_COMPARE_BYTES = 2 * 1024 * 1024
_POPULATE_BYTES = 64 * 1024 * 1024
"""The most that a thread reads from the disk before it finds that a file has left memory."""


class _MappedFile:
    """A leased file and its mapping, which nothing touches but `fill` and `populate`.

    It is unmapped with its last reference, so no thread can be left with an address that was reused.
    """

    _descriptor, _address, _patches = -1, 0, 0

    def __init__(self, descriptor: int, lease: int) -> None:
        """It takes over the descriptor. A write lease is one that the descriptor has already."""
        self.closed = _thread.allocate_lock()
        """Held until the file has been let go of."""
        self.closed.acquire()
        self.uncache = self.is_unlisted = False
        self.lockers: set[int] = set()
        self._references: list[int] = []
        self._descriptor, self._lease = descriptor, lease
        if not kernel.is_local(descriptor):
            raise OSError(errno.EOPNOTSUPP, "a lease proves nothing on this file system")
        if lease == kernel.READ_LEASE:
            kernel.take_lease(descriptor, lease)
        self.status = os.fstat(descriptor)
        self._readable, self._protecting = False, _thread.allocate_lock()
        self.has_disk = not kernel.is_on_tmpfs(descriptor)
        """Otherwise the lease alone proves its pages."""
        if self.has_disk:
            self._address = kernel.map_file(descriptor, self.status.st_size)

    def __del__(self) -> None:
        page_references.release(self._references)
        if self._address:
            kernel.unmap(self._address, self.status.st_size)
        if self._descriptor >= 0:
            if self.uncache:
                os.posix_fadvise(self._descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            os.close(self._descriptor)
        self.closed.release()

    @property
    def leased(self) -> bool:
        return kernel.has_lease(self._descriptor, self._lease)

    @property
    def path_for_others(self) -> str:
        return f"/proc/{os.getpid()}/fd/{self._descriptor}" if self._address else ""

    def admit_writers(self) -> None:
        """Without an agent, the writer is a later one's repair, which must not find these pages locked."""
        if _orphaned.locked():
            with _locking:
                page_references.release(self._references)
                for address in filter(None, (self._address, self._patches)):
                    kernel.unmap(address, self.status.st_size)
                self._address = self._patches = 0
        kernel.drop_lease(self._descriptor)

    def fill(self, start: int, stop: int) -> None:
        if self._address:
            self.set_readable(False)
            kernel.fill_mapping(self._address + start, stop - start)

    def set_readable(self, readable: bool) -> None:
        """Of the whole mapping. After a fetch it stays readable until a `fill`, since a change takes time."""
        with self._protecting:
            if self._address and readable != self._readable:
                kernel.set_readable(self._address, self.status.st_size, readable)
                self._readable = readable

    def populate(self, start: int, stop: int) -> bool:
        """Of a file that is readable. Returns whether the pages were all in the cache."""
        before = kernel.blocks_read()
        for at in range(start, stop, _POPULATE_BYTES) if self._address else ():
            kernel.populate(self._address + at, min(_POPULATE_BYTES, stop - at))
            if kernel.blocks_read() != before:
                return False
        return True

    def admit_readers(self) -> bool:
        """Turns the write lease into a read lease. Returns whether it has held throughout."""
        with _changing_leases:
            if self.leased:
                kernel.take_lease(self._descriptor, kernel.READ_LEASE)
                self._lease = kernel.READ_LEASE
            return self.leased

    def lock(self, job: int) -> None:
        if self._address and not self.lockers:
            with self._reopened() as again:
                if not kernel.bypass_cache(again.fileno()):
                    raise OSError(errno.EOPNOTSUPP, "locked pages would hide the disk from every read")
            kernel.lock_mapping(self._address, self.status.st_size)
            try:
                if page_references.are_needed():
                    self._references = page_references.take(self._descriptor, self.status.st_size)
            except OSError:
                self.unlock(job)
                raise
        self.lockers.add(job)

    def unlock(self, job: int) -> bool:
        """Returns whether that was its last lock."""
        self.lockers.discard(job)
        if self._address and not self.lockers:
            kernel.unlock_mapping(self._address, self.status.st_size)
            page_references.release(self._references)
            if self._patches:
                kernel.unmap(self._patches, self.status.st_size)
                self._patches = 0
        return not self.lockers

    def lock_again(self) -> bool:
        """Locks the pages that have been unmapped, and returns whether they were all still in memory.

        The kernel unmaps even a locked page when it splits or joins pages, and may then reclaim it. Those go
        into a second mapping, since filling a hole of the first would forge its proof.
        """
        size = self.status.st_size
        holes = kernel.holes_in_mapping(self._address, size) if self._address and self.lockers else []
        if holes and not self._patches:
            patches = kernel.map_file(self._descriptor, size, huge=False)
            try:
                kernel.set_readable(patches, size, True)
                kernel.lock_mapping(patches, size)
            except OSError:
                kernel.unmap(patches, size)
                raise
            self._patches = patches
        for start, stop in holes:
            if 0 in kernel.cached_pages(self._descriptor, start, stop - start):
                return False
            kernel.populate(self._patches + start, stop - start)
        return True

    def uncached_bytes(self, start: int, stop: int) -> int:
        return kernel.cached_pages(self._descriptor, start, stop - start).count(0) * mmap.PAGESIZE

    @property
    def is_in_use(self) -> bool:
        """Whether it has neither been deleted nor opened for a repair."""
        return bool(self._address and self.leased and os.fstat(self._descriptor).st_nlink)

    def is_same_on_disk(self) -> bool:
        buffer = mmap.mmap(-1, _COMPARE_BYTES)
        try:
            with self._reopened() as disk:
                return kernel.bypass_cache(disk.fileno()) and all(
                    self.is_in_use
                    and buffer[: os.preadv(disk.fileno(), [buffer], at)]
                    == os.pread(self._descriptor, len(buffer), at)
                    for at in range(0, self.status.st_size, len(buffer))
                )
        except OSError:
            return False

    def _reopened(self) -> "FileIO":
        return open(f"/proc/self/fd/{self._descriptor}", "rb", buffering=0)

    def holes(self, start: int, stop: int) -> list[tuple[int, int]] | None:
        holes = kernel.holes_in_mapping(self._address + start, stop - start) if self._address else []
        return [(start + first, start + end) for first, end in holes] if self.leased else None


_files: dict[int, _MappedFile] = {}
_locked: dict[int, list[_MappedFile]] = {}
"""By job. A file stays here, and so stays mapped, when it is taken out of `_files`."""
_ties: dict[int, tuple[int, bytes]] = {}
"""By job: the descriptor, and what to write to it once the server can do without the lock."""
_replying, _changing_leases, _locking, _guarding, _orphaned = (_thread.allocate_lock() for _ in range(5))


def _map(number: int, path: str) -> tuple[int, int]:
    status = _open(number, path, os.O_NOFOLLOW).status
    return status.st_dev, status.st_ino


def _open(number: int, path: str, flags: int = 0) -> _MappedFile:
    file = _files[number] = _MappedFile(os.open(path, os.O_RDONLY | os.O_NONBLOCK | flags), kernel.READ_LEASE)
    if not file.leased:  # A writer came before the file was in `_files`.
        file.admit_writers()
    return file


def _adopt(number: int, descriptor: int) -> None:
    """The first step for a file that was just fetched. `_populate` and `_seal` follow."""
    file = _files[number] = _MappedFile(descriptor, kernel.WRITE_LEASE)
    file.set_readable(True)


def _populate(number: int, start: int, stop: int) -> bool:
    file = _files.get(number)
    return file is not None and file.populate(start, stop)


def _seal(number: int) -> bool:
    file = _files.get(number)
    return file is not None and file.admit_readers()


def _fill(number: int, start: int, stop: int) -> None:
    if file := _files.get(number):
        file.fill(start, stop)


def _holes(number: int, start: int, stop: int) -> list[tuple[int, int]] | None:
    file = _files.get(number)
    return file.holes(start, stop) if file else None


def _uncached(number: int, start: int, stop: int) -> int:
    file = _files.get(number)
    return file.uncached_bytes(start, stop) if file else stop - start


def _unmap(number: int, uncache: bool) -> None:
    if file := _files.pop(number, None):
        with _locking:
            file.uncache, file.is_unlisted, closed, is_locked = uncache, True, file.closed, bool(file.lockers)
        del file
        if not is_locked:
            _wait_for(closed)


def _wait_for(closed: "_thread.LockType") -> None:
    with closed:
        pass


def _borrow(number: int, path: str) -> bool:
    """Maps a file that another process has open. Returns whether it has yet to be populated."""
    status = os.stat(path)
    with _locking:
        for file in _locked_files():
            if os.path.samestat(file.status, status) and file.leased:
                _files[number], file.is_unlisted = file, False
                return False
    _open(number, path).set_readable(True)
    return True


def _lend(number: int) -> str | None:
    """Returns a path by which the twin can open the file, or "" if it has no disk. None if it has gone."""
    file = _files.get(number)
    return file.path_for_others if file else None


def _lock(number: int, job: int) -> bool:
    """Returns False if the file has gone."""
    with _locking:
        if file := _files.get(number):
            file.lock(job)
            _locked.setdefault(job, []).append(file)
            if _guarding.acquire(blocking=False):
                _thread.start_new_thread(_guard, ())
    return file is not None


def _tie(job: int, note: bytes, descriptor: int) -> None:
    with _locking:
        _ties[job] = descriptor, note
        if job not in _locked:
            _cut(job)
        _undo_needless_ties()


def _cut(job: int) -> None:
    if tie := _ties.pop(job, None):
        os.close(tie[0])


def _undo_needless_ties() -> None:
    for job, tie in _ties.copy().items():
        if not any(job in file.lockers and file.has_disk for file in _locked[job]):
            try:
                os.write(*tie)
            finally:
                _cut(job)


def _unlock(job: int) -> None:
    """Returns once the files that only this job still had are closed, since they may be deleted next."""
    with _locking:
        _cut(job)
        leaving = [file.closed for file in _locked.pop(job, ()) if file.unlock(job) and file.is_unlisted]
    for closed in leaving:
        _wait_for(closed)


def _guard() -> None:
    """Runs while anything is locked. It searches for holes when the mapped size moves, and each second."""
    mapped, searched_at = b"", 0.0
    while True:
        began_at = time.monotonic()
        with _locking:
            if not _locked:
                _guarding.release()
                return
        before, mapped = mapped, _mapped_pages()
        if mapped != before or began_at > searched_at + _SEARCH_EVERY_S:
            searched_at = began_at
            _lock_all_again()
        time.sleep(max(_GUARD_EVERY_S, 4 * (time.monotonic() - began_at)))


def _mapped_pages() -> bytes:
    try:
        with open("/proc/self/statm", "rb") as statm:
            return statm.read().split()[2]
    except OSError:
        return b""  # No descriptor is free. The search then fails too, and says so.


def _lock_all_again() -> None:
    for file in _locked_files():
        with _locking:
            try:
                breached = [] if file.lock_again() else [*file.lockers]
            except OSError:
                breached = [*file.lockers]
            for job in breached:
                _cut(job)
        if breached and not _orphaned.locked():
            _reply((None, 0, breached))


def _locked_files() -> set[_MappedFile]:
    return {file for files in _locked.copy().values() for file in files}


def _outlive_agent() -> None:
    """Servers go on without an agent, and must still not meet a bad block.

    A file that differs on the disk stays locked until a later agent has deleted or repaired it.
    """
    _orphaned.acquire()
    _files.clear()
    for file in _locked_files():
        if file.is_same_on_disk():
            with _locking:
                for job in file.lockers.copy():
                    file.unlock(job)
                _undo_needless_ties()
    while any(file.lockers and file.is_in_use for file in _locked_files()):
        time.sleep(0.2)


_CALLS: "dict[str, Callable[..., Any]]" = {
    call.__name__[1:]: call
    for call in (
        _map,
        _adopt,
        _populate,
        _seal,
        _fill,
        _holes,
        _uncached,
        _unmap,
        _lend,
        _borrow,
        _lock,
        _tie,
        _unlock,
    )
}


def _answer(ticket: int, call: str, *arguments: "Any") -> None:
    try:
        reply = ticket, 0, _CALLS[call](*arguments)
    except OSError as error:
        reply = ticket, error.errno or -1, None
    _reply(reply)


def _reply(reply: "tuple[int | None, int, Any]") -> None:
    """One with no ticket names the jobs of which a locked page has left memory."""
    with _replying:
        try:
            marshal.dump(reply, sys.stdout.buffer)
            sys.stdout.buffer.flush()
        except BrokenPipeError:
            pass  # The agent has gone, which the next request shows.


def _serve(requests: _socket.socket, idle: list[None]) -> None:
    """One of the threads that answer requests. `idle` has an item for each that is waiting for one.

    They stay, because starting a thread takes the address space for itself, and so waits for all the others.
    """
    try:
        while True:
            request, attached, *_ = requests.recvmsg(_REQUEST_BYTES, _socket.CMSG_SPACE(4))
            if not request:
                # Every further thread would find the agent gone at once, and start yet another.
                raise EOFError
            idle.pop()
            if not idle:
                idle.append(None)
                _thread.start_new_thread(_serve, (requests, idle))
            _answer(*marshal.loads(request), *(int.from_bytes(data, sys.byteorder) for *_, data in attached))
            if len(idle) >= _MOST_IDLE_THREADS:
                return
            idle.append(None)
    except BaseException:
        try:
            _outlive_agent()
        finally:
            os._exit(0)


def _admit_writers() -> None:
    """Drops the leases on files that another program is opening for writing.

    That program waits until then.
    """
    while True:
        signal.sigwait([kernel.LEASE_SIGNAL])
        for number in _drop_broken_leases():
            _thread.start_new_thread(_unmap, (number, False))


def _drop_broken_leases() -> list[int]:
    with _changing_leases:
        broken = {number: file for number, file in _files.copy().items() if not file.leased}
        unmapped = [file for file in _locked_files() if not file.leased]
    for file in (*broken.values(), *unmapped):
        file.admit_writers()
    return list(broken)


def main() -> None:
    kernel.name_process(sys.argv[1] if sys.argv[1:] else PROCESS_NAME)
    for limit in (resource.RLIMIT_NOFILE, resource.RLIMIT_MEMLOCK):
        resource.setrlimit(limit, (resource.getrlimit(limit)[1],) * 2)
    kernel.make_room_for_descriptors(_USUAL_DESCRIPTORS)
    # A signal to all of the agent's processes must not free locked pages. The agent's end is seen anyway.
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.SIG_IGN)
    signal.pthread_sigmask(signal.SIG_BLOCK, [kernel.LEASE_SIGNAL])
    try:
        _thread.start_new_thread(_serve, (_socket.socket(fileno=0), [None]))
        _admit_writers()
    finally:
        os._exit(0)
