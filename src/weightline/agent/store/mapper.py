"""The mapper: a child of the agent that holds a read lease on each resident file, and a mapping of its pages.

`residency.py` says what these prove. It is a process of its own so that the mapped pages do not count as the
agent's, and so that a busy agent keeps no writer waiting. It ends with the agent, and imports little.
"""

import _socket
import _thread
import errno
import marshal
import os
import resource
import sys

from weightline.agent import kernel

TYPE_CHECKING = False
if TYPE_CHECKING:
    import signal
    from collections.abc import Callable
    from typing import Any
else:
    import _signal as signal

PROCESS_NAME = "weightline-map"
_REQUEST_BYTES = 8192
_MOST_IDLE_THREADS = 16
_POPULATE_BYTES = 64 * 1024 * 1024
"""The most that a thread reads from the disk before it finds that a file has left memory."""


class _MappedFile:
    """A leased file and its mapping, which nothing touches but `fill` and `populate`.

    It is unmapped with its last reference, so no thread can be left with an address that was reused.
    """

    _descriptor, _address = -1, 0

    def __init__(self, descriptor: int, lease: int) -> None:
        """It takes over the descriptor. A write lease is one that the descriptor has already."""
        self.closed = _thread.allocate_lock()
        """Held until the file has been let go of."""
        self.closed.acquire()
        self.uncache = False
        self._descriptor, self._lease = descriptor, lease
        if not kernel.is_local(descriptor):
            raise OSError(errno.EOPNOTSUPP, "a lease proves nothing on this file system")
        if lease == kernel.READ_LEASE:
            kernel.take_lease(descriptor, lease)
        self.status = os.fstat(descriptor)
        self._readable, self._protecting = False, _thread.allocate_lock()
        # A tmpfs has no disk beneath its pages, so the lease alone proves them.
        if not kernel.is_on_tmpfs(descriptor):
            self._address = kernel.map_file(descriptor, self.status.st_size)

    def __del__(self) -> None:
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

    def admit_writers(self) -> None:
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

    def holes(self, start: int, stop: int) -> list[tuple[int, int]] | None:
        holes = kernel.holes_in_mapping(self._address + start, stop - start) if self._address else []
        return [(start + first, start + end) for first, end in holes] if self.leased else None


_files: dict[int, _MappedFile] = {}
_replying, _changing_leases = _thread.allocate_lock(), _thread.allocate_lock()


def _map(number: int, path: str) -> tuple[int, int]:
    descriptor = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
    file = _files[number] = _MappedFile(descriptor, kernel.READ_LEASE)
    identity = file.status.st_dev, file.status.st_ino
    if not file.leased:  # A writer came before the file was in `_files`.
        file.admit_writers()
    return identity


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


def _unmap(number: int, uncache: bool) -> None:
    if file := _files.pop(number, None):
        file.uncache, closed = uncache, file.closed
        del file
        closed.acquire()


_CALLS: "dict[str, Callable[..., Any]]" = {
    call.__name__[1:]: call for call in (_map, _adopt, _populate, _seal, _fill, _holes, _unmap)
}


def _answer(ticket: int, call: str, *arguments: "Any") -> None:
    try:
        reply = ticket, 0, _CALLS[call](*arguments)
    except OSError as error:
        reply = ticket, error.errno or -1, None
    with _replying:
        marshal.dump(reply, sys.stdout.buffer)
        sys.stdout.buffer.flush()


def _serve(requests: _socket.socket, idle: list[None]) -> None:
    """One of the threads that answer requests. `idle` has an item for each that is waiting for one.

    They stay, because starting a thread takes the address space for itself, and so waits for all the others.
    """
    try:
        while True:
            request, attached, *_ = requests.recvmsg(_REQUEST_BYTES, _socket.CMSG_SPACE(4))
            idle.pop()
            if not idle:
                idle.append(None)
                _thread.start_new_thread(_serve, (requests, idle))
            _answer(*marshal.loads(request), *(int.from_bytes(data, sys.byteorder) for *_, data in attached))
            if len(idle) >= _MOST_IDLE_THREADS:
                return
            idle.append(None)
    except BaseException:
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
    for file in broken.values():
        file.admit_writers()
    return list(broken)


def main() -> None:
    kernel.name_process(PROCESS_NAME)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signal.pthread_sigmask(signal.SIG_BLOCK, [kernel.LEASE_SIGNAL])
    try:
        _thread.start_new_thread(_serve, (_socket.socket(fileno=0), [None]))
        _admit_writers()
    finally:
        os._exit(0)
