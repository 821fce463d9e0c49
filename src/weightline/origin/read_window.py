"""Keeping the reads that only check the origin from crowding out fetches, on this machine or any other."""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

QUEUED_S, QUEUED_FACTOR = 0.5, 1.5
"""A range has stood in a queue if it took longer than that, and so many times as long as the quickest."""
LEAST_TIMED_SHARE = 1 / 8
"""The time of a range that is shorter than this share of a whole one says little about queues."""


class ReadWindow:
    """How much of one bucket a check may have in flight.

    A saturated origin shares itself among connections, so a check with many would take most of it. The
    window begins at one range, grows while that slows none of them, and halves when it does.
    """

    def __init__(self, range_bytes: int, most_ranges: int, is_fetching: Callable[[], bool]) -> None:
        self.ranges = 1.0
        self._range_bytes = range_bytes
        self._most_ranges = most_ranges
        self._is_fetching = is_fetching
        self._quickest_s = math.inf
        self._out: list[int] = []
        self._lines = asyncio.Lock(), asyncio.Lock()
        self._ended = asyncio.Event()

    @asynccontextmanager
    async def turn(self, length: int, for_start: bool = False) -> AsyncIterator[None]:
        """A read that a start waits for is as urgent as a fetch, and has the whole window at once."""
        async with self._lines[for_start]:
            while not self._has_room(length, for_start):
                self._ended.clear()
                await self._ended.wait()
            self._out.append(length)
        began_at = time.monotonic()
        try:
            yield
            self.learn(length, time.monotonic() - began_at)
        finally:
            self._out.remove(length)
            self._ended.set()

    def learn(self, length: int, took_s: float) -> None:
        if (share := length / self._range_bytes) >= LEAST_TIMED_SHARE:
            self._quickest_s = min(self._quickest_s, took_s / share)
            has_queued = took_s > max(QUEUED_S, QUEUED_FACTOR * self._quickest_s * share)
            self.ranges = max(self.ranges / 2, 1) if has_queued else min(self.ranges + 1, self._most_ranges)

    def _has_room(self, length: int, for_start: bool) -> bool:
        ranges = self._most_ranges if for_start else 1 if self._is_fetching() else self.ranges
        return len(self._out) < self._most_ranges and sum(self._out) + length <= ranges * self._range_bytes
