"""How many requests a second a process sends to one store. journal/throttling.md has the measurements."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from weakref import WeakKeyDictionary

ANSWERS, TOO_MANY = 20, 4
"""The limit falls when so many of the latest answers are refusals. A sound store refuses one now and then."""
SERVED_SHARE, DEEPEST_CUT = 0.7, 0.3
"""It falls to the first share of what was served in the last second, but not below the second of itself."""
LEAST_PER_S = 2.0
DOUBLES_AFTER_S, LIFTED_AFTER_S = 3.0, 10.0
"""It then rises, slowly at first and ever faster, until there is none."""
SCARCE_S = 60.0
BURST_S = 0.02
"""Timers are coarse, so the requests of this much time may go together."""


class RequestLimit:
    """There is none until the store refuses requests. It may be used from several event loops."""

    def __init__(self, clock: Callable[[], float] = lambda: time.monotonic()) -> None:
        self.served_at = -math.inf
        self._clock = clock
        self._cut_at = self._next_at = -math.inf
        self._cut_to_per_s = math.inf
        self._answers = deque[bool](maxlen=ANSWERS)
        """Whether each was a refusal, of the requests that were sent since the last cut."""
        self._sent, self._served = _Rate(), _Rate()
        self._lines = WeakKeyDictionary[asyncio.AbstractEventLoop, asyncio.Lock]()

    @property
    def per_s(self) -> float:
        if (since_s := self._clock() - self._cut_at) > LIFTED_AFTER_S:
            return math.inf
        return self._cut_to_per_s * math.pow(2, (since_s / DOUBLES_AFTER_S) ** 2)

    @property
    def is_scarce(self) -> bool:
        """Whether the store has lately refused requests, so that each should ask for as much as it can."""
        return self._clock() < self._cut_at + SCARCE_S

    async def turn(self) -> float:
        """Waits until a request may go, in the order of asking, and returns that time."""
        if self.per_s < math.inf:
            async with self._lines.setdefault(asyncio.get_running_loop(), asyncio.Lock()):
                await asyncio.sleep(self._next_at - self._clock())
                self._next_at = max(self._next_at, self._clock() - BURST_S) + 1 / self.per_s
        self._sent.add(now := self._clock())
        return now

    def note_served(self) -> None:
        self.served_at = self._clock()
        self._served.add(self.served_at)
        self._answers.append(False)

    def note_refused(self, sent_at: float) -> None:
        """A store that serves nothing is away, and a limit would only slow the work after its return."""
        if sent_at < self._cut_at:
            return
        self._answers.append(True)
        now = self._clock()
        if self._answers.count(True) >= TOO_MANY and self.served_at > max(self._cut_at, now - 1):
            present_per_s = min(self.per_s, self._sent.per_s(now))
            served_per_s = min(self._served.per_s(now), present_per_s)
            self._cut_to_per_s = max(SERVED_SHARE * served_per_s, DEEPEST_CUT * present_per_s, LEAST_PER_S)
            self._cut_at = now
            self._answers.clear()


class _Rate:
    """Of events, over about the last second."""

    def __init__(self) -> None:
        self._count, self._at = 0.0, -math.inf

    def per_s(self, now: float) -> float:
        return self._count * math.exp(min(self._at - now, 0))

    def add(self, now: float) -> None:
        self._count, self._at = self.per_s(now) + 1, now
