"""Proof that no other program wrote to a file while the agent itself was moving its time stamps.

A stamp cannot show a foreign write during a fetch, or during linking. A lease can: the kernel breaks it when
anyone else opens or truncates the file, and holds them back until it is released. A file whose lease broke,
or could not be had, is simply read again.
"""

import os
import resource
import threading
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress

from weightline.agent import kernel
from weightline.agent.store.files import stamp_of
from weightline.policy.agent.events import Stamps

MAX_LEASES = 256
"""The most leases for one job. They go to the largest files, since the others are cheap to read again."""
SHARE_OF_DESCRIPTORS = 8
"""Each lease holds a descriptor, so all together take no more than one in this many."""
REOPEN_WAIT_S = 0.05
"""A read that is under way keeps a closed descriptor's file open until it returns."""

_held: set[int] = set()


class Lease:
    """An open file. It closes with its last reference, so no thread can be left with a reused descriptor."""

    _descriptor = -1

    def __init__(self, path: str, writing: bool, is_new: bool = False) -> None:
        """`is_new`: the path is a folder, and this makes a file there that has no name yet."""
        flags = (os.O_RDWR if writing else os.O_RDONLY) | (os.O_TMPFILE if is_new else os.O_NOFOLLOW)
        self._descriptor = os.open(path, flags | os.O_NONBLOCK, 0o644)
        _held.add(self._descriptor)
        self._kind = kernel.WRITE_LEASE if writing else kernel.READ_LEASE
        self._readers: dict[int, int] = {}
        """By thread: its count of disk reads when it began the read that is under way."""
        self._read_disk = self._handed_over = False
        with suppress(OSError):
            kernel.take_lease(self._descriptor, self._kind)

    def __del__(self) -> None:
        if self._descriptor >= 0:
            _held.discard(self._descriptor)
            os.close(self._descriptor)

    def fileno(self) -> int:
        return self._descriptor

    @property
    def intact(self) -> bool:
        return kernel.has_lease(self._descriptor, self._kind)

    @contextmanager
    def reading(self) -> Iterator[int]:
        """Lends the descriptor for a read in this thread, and notes whether the read went to the disk.

        A read through `fileno` would be missed by `has_read_disk`.
        """
        thread = threading.get_native_id()
        before = self._readers[thread] = kernel.blocks_read()
        try:
            yield self._descriptor
        finally:
            if kernel.blocks_read() != before:
                self._read_disk = True
            del self._readers[thread]

    def has_read_disk(self) -> bool:
        """Whether a read may have brought a page into the cache, even one that has not returned yet."""
        counts = self._readers.copy() | {threading.get_native_id(): kernel.blocks_read()}
        for thread, before in counts.items():
            try:
                moved = kernel.blocks_read_by(thread) != before
            except OSError:
                moved = thread in self._readers or thread == threading.get_native_id()
            if moved:
                return True
        return self._read_disk or not kernel.is_local(self._descriptor)

    def stop_writing(self, kind: int = kernel.WRITE_LEASE, wait_s: float = REOPEN_WAIT_S) -> bool:
        """Reopens the file read-only, under the same number. Returns whether it then has that kind of lease.

        The kernel grants no read lease while a file is open for writing, and moves no lease between
        descriptors. So there is an instant without one, which the file's stamp covers.
        """
        if (before := self.release()) is None:
            return False
        self._kind = kind
        with suppress(OSError):
            with open(f"/proc/self/fd/{self._descriptor}", "rb", buffering=0) as again:
                os.dup2(again.fileno(), self._descriptor, inheritable=False)
            give_up_at = time.monotonic() + wait_s
            while not self.intact and time.monotonic() < give_up_at:
                try:
                    kernel.take_lease(self._descriptor, self._kind)
                except BlockingIOError:
                    time.sleep(0.0002)
        if stamp_of(os.fstat(self._descriptor)) != stamp_of(before):
            self.release()
        return self.intact

    def hand_over(self) -> None:
        """Another process shares the descriptor and now owns the lease, so this one must not release it."""
        self._handed_over = True

    def release(self) -> os.stat_result | None:
        """The file's status, if the lease held from its beginning to this moment."""
        if self._handed_over:
            return None
        status = os.fstat(self._descriptor)
        intact = self.intact
        kernel.drop_lease(self._descriptor)
        return status if intact else None

    def abandon(self) -> None:
        """Lets go of the file now, whoever still refers to this. An exception's traceback may, for long."""
        with suppress(OSError), open(os.devnull, "rb") as nothing:
            os.dup2(nothing.fileno(), self._descriptor, inheritable=False)


def spare_leases() -> int:
    """How many one job may take now. Half of what is free is left for the next, whose files may be larger."""
    free = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // SHARE_OF_DESCRIPTORS - len(_held)
    return max(0, min(MAX_LEASES, free // 2))


def lease_largest(sizes: Mapping[str, int], folder: str, writing: bool) -> dict[str, Lease]:
    """Of the files at these paths under the folder."""
    leases = {}
    for path in sorted(sizes, key=sizes.__getitem__, reverse=True)[: spare_leases()]:
        with suppress(OSError):
            leases[path] = Lease(f"{folder}/{path}", writing)
    return leases


def release(leases: Mapping[str, Lease]) -> Stamps:
    """Returns the stamps of the files that nobody else touched while they were leased."""
    statuses = {path: lease.release() for path, lease in leases.items()}
    return {path: stamp_of(status) for path, status in statuses.items() if status}
