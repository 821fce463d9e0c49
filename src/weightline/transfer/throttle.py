"""Keeping a read of the origin to its share of a link that peers use too."""

import asyncio
import logging
import math
import time
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from weightline.transfer.stream import MAX_IN_FLIGHT_BYTES

log = logging.getLogger(__name__)

T = TypeVar("T")

PARTS = 3
"""In flight at once. With fewer, the link idles while the next request is on its way."""
QUEUE_S = 0.045
"""About half of a peer's, whose bytes and acknowledgements pass the queues of two machines and not one."""
LEAST_BYTES = 48 * 1024
QUICK_S = 0.035
NEAR_AFTER = 6
FAR_AFTER = 9
"""So many quick or slow answers, whichever comes first, tell them apart. The first three also connect."""


class Throttle:
    """The origin's client hides its sockets, so small requests stand in for a small TCP window.

    Left alone, the origin fills the machine's inbound queue. The acknowledgements of what the machine
    forwards wait in that queue, so the top of the tree runs slow, and all the rest with it.

    A far origin is left alone, since it needs many bytes in flight. Only an idle link shows which kind it is,
    so the first requests are tiny.
    """

    def __init__(self) -> None:
        self.share_bytes_per_s = math.inf
        """Set from any thread. It is 0 while unknown, and infinite with no rival."""
        self._quick = self._slow = 0
        self._alone_bytes_per_s = self._least_s = 0.0
        self._line = asyncio.Lock()
        self._room = asyncio.Semaphore(PARTS)

    @property
    def probing(self) -> bool:
        return self.share_bytes_per_s < math.inf and self._quick < NEAR_AFTER and self._slow < FAR_AFTER

    @property
    def in_flight_bytes(self) -> float:
        if self.probing:
            return LEAST_BYTES
        if self._quick < NEAR_AFTER:
            return math.inf
        bytes_per_s = self.share_bytes_per_s or self._alone_bytes_per_s
        count = max(bytes_per_s * (2 * self._least_s + QUEUE_S), LEAST_BYTES)
        return count if count < MAX_IN_FLIGHT_BYTES else math.inf

    async def read(
        self, offset: int, length: int, read: Callable[[int, int], Coroutine[Any, Any, T]]
    ) -> list[T]:
        """Calls `read` with the offset and length of each part of that range. Earlier ranges go first."""
        parts: list[asyncio.Task[T]] = []
        try:
            async with self._line:
                while length:
                    if limited := self.in_flight_bytes < math.inf:
                        await self._room.acquire()
                    count = -(-length // max(round(length * PARTS / self.in_flight_bytes), 1))
                    parts.append(asyncio.create_task(self._time(read, offset, count)))
                    if limited:
                        parts[-1].add_done_callback(lambda _: self._room.release())
                    offset, length = offset + count, length - count
                    if any(part.done() and part.exception() for part in parts):
                        break
            return await asyncio.gather(*parts)
        finally:
            for part in parts:
                part.cancel()

    async def _time(self, read: Callable[[int, int], Coroutine[Any, Any, T]], offset: int, count: int) -> T:
        began_at = time.monotonic()
        part = await read(offset, count)
        took_s = time.monotonic() - began_at
        if self.probing and count <= LEAST_BYTES:
            self._quick += took_s < QUICK_S
            self._slow += took_s >= QUICK_S
            if self._slow == FAR_AFTER:
                log.info("the origin takes %d ms to answer, so it is read in long ranges", took_s * 1000)
        self._least_s = min(self._least_s or took_s, took_s)
        self._alone_bytes_per_s = PARTS * count / took_s
        return part
