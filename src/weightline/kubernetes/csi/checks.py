"""Says whether a Pod's container may be created now, for as long as the runtime can be kept waiting."""

import asyncio
import errno
import time
from collections.abc import Awaitable, Callable
from math import inf

from weightline.records.starts import Owner

HOLD_S = 30.0
"""Well within the kubelet's two minutes for a call to the runtime. It tries again about every 10 s."""


class Checks:
    """`check` waits until a Pod's copies are verified, and returns when, or None if they never will be."""

    def __init__(self, check: Callable[[Owner], Awaitable[float | None]], tasks: asyncio.TaskGroup) -> None:
        self._check = check
        self._tasks = tasks
        self._running: dict[Owner, asyncio.Task[float | None]] = {}

    def begin(self, pod: Owner) -> asyncio.Task[float | None]:
        if pod not in self._running:
            self._running[pod] = self._tasks.create_task(self._run(pod))
        return self._running[pod]

    async def admit(self, pod: Owner) -> None:
        """Raises OSError. A slow check goes on, so that the kubelet's next try can join it or rely on it."""
        now, verified_at = time.monotonic(), -inf
        # No earlier verdict counts, since a quick restart cannot be told from the same container.
        while verified_at < now:
            checking = self.begin(pod)
            await asyncio.wait([checking], timeout=now + HOLD_S - time.monotonic())
            if not checking.done():
                raise OSError(errno.EAGAIN, "the copies have not been checked yet")
            if (result := checking.result()) is None:
                raise OSError(errno.EIO, "the copies cannot be used")
            verified_at = result

    async def _run(self, pod: Owner) -> float | None:
        verified_at = await self._check(pod)
        del self._running[pod]
        return verified_at
