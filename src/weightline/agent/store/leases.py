"""Proof that no other program wrote to a file while the agent itself was moving its time stamps.

A stamp cannot show a foreign write during a fetch, or during linking. A lease can: the kernel breaks it when
anyone else opens or truncates the file, and holds them back until it is released. A file whose lease broke,
or could not be had, is simply read again.
"""

import os
import resource
from collections.abc import Mapping
from contextlib import suppress

from weightline.agent import kernel
from weightline.agent.store.files import stamp_of
from weightline.policy.agent.events import Stamps

MAX_LEASES = 256
"""The most leases for one job. They go to the largest files, since the others are cheap to read again."""
SHARE_OF_DESCRIPTORS = 8
"""Each lease holds a descriptor, so all together take no more than one in this many."""

_held: set[int] = set()


class Lease:
    """An open file. It closes with its last reference, so no thread can be left with a reused descriptor."""

    _descriptor = -1

    def __init__(self, path: str, writing: bool) -> None:
        flags = os.O_RDWR if writing else os.O_RDONLY
        self._descriptor = os.open(path, flags | os.O_NOFOLLOW | os.O_NONBLOCK)
        _held.add(self._descriptor)
        self._kind = kernel.WRITE_LEASE if writing else kernel.READ_LEASE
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

    def release(self) -> os.stat_result | None:
        """The file's status, if the lease held from its beginning to this moment."""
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
