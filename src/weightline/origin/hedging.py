"""Asking again when a request is late, and taking whichever answer comes first.

Object storage takes a second over about one request in a hundred, and a fetch makes thousands.
"""

import asyncio
import time
from collections import deque
from collections.abc import Awaitable, Callable
from typing import TypeVar

T = TypeVar("T")

EXTRA_SHARE = 0.04
"""Of all requests, so many may be repeats. An origin that is slow for everybody gets little more to do."""
FIRST_CREDIT = 3.0
MOST_CREDIT = 10.0
MOST_ATTEMPTS = 3
_SAMPLES = 100
_LEAST_SAMPLES = 10


class Hedger:
    """For one kind of request, on one event loop. It learns how long they usually take."""

    def __init__(self, margin: float, least_s: float, first_guess_s: float) -> None:
        """A request is late after `margin` times what nine in ten take, but never before `least_s`."""
        self.usual_s = first_guess_s
        self._margin = margin
        self._least_s = least_s
        self._took_s: deque[float] = deque(maxlen=_SAMPLES)
        self._answered = 0
        self._credit = FIRST_CREDIT

    async def first(self, request: Callable[[], Awaitable[T]]) -> T:
        """The first attempt to end decides, also if it fails. The others are cancelled."""
        self._credit = min(self._credit + EXTRA_SHARE, MOST_CREDIT)
        attempts = [asyncio.create_task(self._timed(request))]
        try:
            while True:
                late_s = max(self._margin * self.usual_s, self._least_s)
                ended, _ = await asyncio.wait(attempts, timeout=late_s, return_when=asyncio.FIRST_COMPLETED)
                if ended:
                    return ended.pop().result()
                if len(attempts) < MOST_ATTEMPTS and self._credit >= 1:
                    self._credit -= 1
                    attempts.append(asyncio.create_task(self._timed(request)))
        finally:
            for attempt in attempts:
                if not attempt.cancel() and not attempt.cancelled():
                    attempt.exception()  # Or asyncio would log it as overlooked.

    async def _timed(self, request: Callable[[], Awaitable[T]]) -> T:
        began_at = time.monotonic()
        answer = await request()
        self._took_s.append(time.monotonic() - began_at)
        self._answered += 1
        if self._answered % _LEAST_SAMPLES == 0:
            self.usual_s = sorted(self._took_s)[len(self._took_s) * 9 // 10]
        return answer
