"""Which calls are taken up while there are too many, and at what pace the others are refused."""

import asyncio
from collections import Counter, deque
from collections.abc import Hashable, Iterator
from contextlib import contextmanager

REFUSALS_A_TURN = 256


class Places:
    """A limit on calls in progress, of which each caller may hold only as many as are still free.

    So one flooding caller gets half of the places, two get a third each, and a modest one always finds room.
    """

    def __init__(self, count: int) -> None:
        self.taken = 0
        self._count = count
        self._held: Counter[Hashable] = Counter()

    def has_room_for(self, caller: Hashable) -> bool:
        return self._held[caller] < self._count - self.taken

    @contextmanager
    def held_by(self, caller: Hashable) -> Iterator[int]:
        """Gives the number of that caller's other calls."""
        self.taken += 1
        self._held[caller] += 1
        try:
            yield self._held[caller] - 1
        finally:
            self.taken -= 1
            self._held[caller] -= 1
            if not self._held[caller]:
                del self._held[caller]


class Turnstile:
    """Lets a few refusals through in each turn of the event loop.

    A connection sends its next call only after its last answer. So however many of them ignore Retry-After,
    a turn stays short, and only they wait here.
    """

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._waiting: deque[asyncio.Future[None]] = deque()
        self._passed = 0

    async def pass_through(self) -> None:
        if not self._passed:
            self._loop.call_soon(self._next_turn)
        if self._passed < REFUSALS_A_TURN:
            self._passed += 1
        else:
            self._waiting.append(self._loop.create_future())
            await self._waiting[-1]

    def _next_turn(self) -> None:
        self._passed = min(len(self._waiting), REFUSALS_A_TURN)
        for _ in range(self._passed):
            if not (waiter := self._waiting.popleft()).done():
                waiter.set_result(None)
        if self._passed:
            self._loop.call_soon(self._next_turn)
