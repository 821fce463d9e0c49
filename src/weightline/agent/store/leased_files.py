"""What was read of a file under a lease that still holds, so that a launch need not read it again.

The kernel grants a read lease only while nobody has the file open or mapped for writing, and breaks it before
anybody can. Unlike `residency.py`, this says nothing of the pages in memory.
"""

import os
import threading
from contextlib import suppress

from weightline.agent import kernel
from weightline.agent.store.leases import Lease, spare_leases
from weightline.agent.store.residency import BlockHashes
from weightline.records.manifests import FileEntry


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
