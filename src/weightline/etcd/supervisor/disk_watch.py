"""Calls to a replica's disk, which may never return."""

import asyncio
from collections.abc import Callable
from typing import TypeVar

from weightline.common.threads import in_thread
from weightline.etcd.supervisor.disk import ReplicaDisk
from weightline.etcd.supervisor.rejoin import Rejoin

HUNG_S = 10.0
PROBE_S = 5.0
_MEASURE_S = 1.0

T = TypeVar("T")


class DiskWatch:
    """Sidelines the replica while a call to its disk hangs, so that the others can name it and go on."""

    def __init__(self, disk: ReplicaDisk, rejoin: Rejoin) -> None:
        self._disk = disk
        self._rejoin = rejoin
        self._probe: asyncio.Future[str | None] | None = None

    @property
    def writes_hang(self) -> bool:
        return self._probe is not None and not self._probe.done()

    async def call(self, work: Callable[..., T], *arguments: object) -> T:
        rejoin = self._rejoin
        outcome = asyncio.ensure_future(asyncio.to_thread(work, *arguments))
        try:
            if await self._ends(outcome, HUNG_S):
                return outcome.result()
            before = rejoin.own
            rejoin.update(sidelined=True, problem=f"its disk does not answer in {self._disk.folder}")
            try:
                return await outcome
            finally:
                rejoin.update(sidelined=before.sidelined, problem=before.problem)
        finally:
            outcome.cancel()

    async def obstacle(self) -> str | None:
        """Why no member could run on the disk just now. It does not wait for a write that hangs."""
        if self._probe is None or self._probe.done():
            self._probe = asyncio.ensure_future(in_thread("probe", self._disk.obstacle))
            await self._ends(self._probe, PROBE_S)
        if not self._probe.done():
            return f"its disk takes no writes in {self._disk.folder}"
        return self._probe.result()

    async def tell_room(self) -> None:
        """Keeps the disk's room in the news until it is cancelled. A look that fails leaves the last."""
        while True:
            if room := await in_thread("room", self._disk.room):
                self._rejoin.update(room=room)
            await asyncio.sleep(_MEASURE_S)

    async def _ends(self, outcome: "asyncio.Future[T]", seconds: float) -> bool:
        # Counted in turns, since a pause of this process says nothing about the disk.
        for _ in range(10):
            await asyncio.wait([outcome], timeout=seconds / 10 * self._rejoin.stretch)
            if outcome.done():
                break
        return outcome.done()
