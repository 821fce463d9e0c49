"""What was read of a file under a lease that still holds, so that a launch need not read it again.

The kernel grants a read lease only while nobody has the file open or mapped for writing, and breaks it before
anybody can. Unlike `residency.py`, this says nothing of the pages in memory.
"""

import os
import re
import threading
from contextlib import suppress

from weightline.agent import kernel
from weightline.agent.store.leases import Lease, spare_leases
from weightline.agent.store.residency import BLOCK_BYTES, BlockHashes
from weightline.records.manifests import FileEntry

DIRECT_READ_S = 1.0
"""How long a peer's read of the disk may keep a fetch's file open."""


class LeasedFile:
    """A pass uses it as it does a `MappedFile`. Only `admit_intruders` and `close` do not need `lock`."""

    unmappable = False

    def __init__(self, entry: FileEntry) -> None:
        self.lock = threading.Lock()
        self.proven = BlockHashes(entry)
        self._lease: Lease | None = None
        self._closed = False

    def open(self, path: str) -> bool:
        """Makes `proven` true of the file now at `path`. Returns False if that cannot be leased."""
        with suppress(OSError):
            lease, there = self._lease, os.lstat(path)
            if lease and os.path.samestat(there, os.fstat(lease.fileno())) and self.refresh():
                return True
            self.drop()
            if spare_leases():
                self._lease = lease = Lease(path, writing=False)
                if kernel.is_local(lease.fileno()) and os.path.samestat(there, os.fstat(lease.fileno())):
                    return self.refresh()
        self.drop()
        return False

    def adopt(self, path: str, written: Lease, chunk_list: bytes, read_back: bytearray) -> bool:
        """Takes the chunks that a fetch has read back under its write lease, if that has held until now."""
        entry = self.proven.entry
        with self.lock:
            own = (
                self._lease
                if written.stop_writing(kernel.READ_LEASE, DIRECT_READ_S) and self.open(path)
                else None
            )
            if not (own and os.path.sameopenfile(own.fileno(), written.fileno()) and written.intact):
                self.drop()
                return False
            for run in re.finditer(b"\1+", read_back):
                start, stop = (min(chunk * entry.chunk_bytes, entry.bytes) for chunk in run.span())
                start, stop = start + -start % BLOCK_BYTES, stop - stop % BLOCK_BYTES * (stop < entry.bytes)
                if start < stop:
                    self.proven.learn(start, stop, chunk_list[self.proven.part(start, stop)])
        return True

    def refresh(self) -> bool:
        """Returns False, and forgets every block, if the lease has gone."""
        if self._closed or not ((lease := self._lease) and lease.intact):
            self.drop()
        return self._lease is not None

    def fill(self, start: int, stop: int) -> None:
        """It maps nothing."""

    def drop(self) -> None:
        self._lease = None
        self.proven.forget()

    def admit_intruders(self) -> None:
        if (lease := self._lease) and not lease.intact:
            lease.release()

    def close(self, uncache: bool = False) -> None:
        """A pass that is using it finds out at its next `refresh`."""
        self._closed, self._lease = True, None
