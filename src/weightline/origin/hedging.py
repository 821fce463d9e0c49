"""Asking again when a request is late, and taking whichever answer comes first.

Object storage takes a second over about one request in a hundred, and a fetch makes thousands.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

T = TypeVar("T")

EXTRA_SHARE = 0.04
"""Of the bytes asked for, so many may be asked for again. An origin that is slow for all gets little more."""
LEAST_BYTES = 64 * 1024
"""What a smaller request counts as."""
FIRST_CREDIT_BYTES = 8 * LEAST_BYTES
MOST_CREDIT_BYTES = 80 * 1024 * 1024
ADVANCE_SHARE = 0.01
MOST_ADVANCE_BYTES = 24 * 1024 * 1024
"""So much of a large object may be repeated before it is earned, or a slow answer could hold up the start."""
MOST_ATTEMPTS = 3
PATIENCE_STEP, MOST_PATIENCE = 1.15, 3.0
"""Each repeat that loses makes later requests wait longer, and each that wins takes a little of that back.

An answer that only waited in a queue is sent twice for nothing, and uses up the allowance for slow ones.
"""
_TICK_S = 0.01
_SAMPLES = 100
_LEAST_SAMPLES = 30
_REVIEW_EVERY = 10
_EARLY_MARGIN = 4
"""The first answers to come are the quickest, so they lower the first guess only if they are far below it."""


class Hedger:
    """For one kind of request, on one event loop. It learns how long they usually take."""

    def __init__(self, margin: float, least_s: float, first_guess_s: float) -> None:
        """A request is late after `margin` times what nine in ten take, but never before `least_s`."""
        self.usual_s = self._first_guess_s = first_guess_s
        self.repeated_bytes = 0
        self._margin = margin
        self._least_s = least_s
        self._patience = 1.0
        self._took_s: deque[float] = deque(maxlen=_SAMPLES)
        self._answered = 0
        self._credit_bytes: float = FIRST_CREDIT_BYTES
        self._alarms: dict[tuple[object, int], asyncio.Future[Any]] = {}

    @property
    def quickest_s(self) -> float:
        return min(self._took_s, default=self.usual_s)

    async def first(
        self, request: Callable[[], Awaitable[T]], reply_bytes: int = 0, object_bytes: int = 0
    ) -> T:
        """The first attempt to end decides, also if it fails. The others are cancelled."""
        advance_bytes = min(ADVANCE_SHARE * object_bytes, MOST_ADVANCE_BYTES)
        cost = max(reply_bytes, LEAST_BYTES)
        self._credit_bytes = min(self._credit_bytes + EXTRA_SHARE * cost, MOST_CREDIT_BYTES)
        attempts = [asyncio.create_task(self._timed(request))]
        try:
            while True:
                late_s = max(self._margin * self.usual_s, self._least_s) * self._patience
                await asyncio.wait([*attempts, self._alarm(late_s)], return_when=asyncio.FIRST_COMPLETED)
                if ended := [attempt for attempt in attempts if attempt.done()]:
                    if len(attempts) > 1:
                        self._learn(repeat_won=ended[0] is not attempts[0])
                    return ended[0].result()
                if len(attempts) < MOST_ATTEMPTS and self._credit_bytes + advance_bytes >= cost:
                    self._credit_bytes -= cost
                    self.repeated_bytes += reply_bytes
                    attempts.append(asyncio.create_task(self._timed(request)))
        finally:
            for attempt in attempts:
                if not attempt.cancel() and not attempt.cancelled():
                    attempt.exception()  # Or asyncio would log it as overlooked.

    def _learn(self, repeat_won: bool) -> None:
        step = PATIENCE_STEP**-0.5 if repeat_won else PATIENCE_STEP
        self._patience = min(max(self._patience * step, 1.0), MOST_PATIENCE)

    def _alarm(self, after_s: float) -> asyncio.Future[Any]:
        """Requests that are due in the same tick share a timer. uvloop takes the GIL to close each one."""
        loop = asyncio.get_running_loop()
        key = loop, math.ceil((loop.time() + after_s) / _TICK_S)
        if key not in self._alarms:
            self._alarms[key] = loop.create_future()
            loop.call_at(key[1] * _TICK_S, lambda: self._alarms.pop(key).set_result(None))
        return self._alarms[key]

    async def _timed(self, request: Callable[[], Awaitable[T]]) -> T:
        began_at = time.monotonic()
        answer = await request()
        self._took_s.append(time.monotonic() - began_at)
        self._answered += 1
        if self._answered < _LEAST_SAMPLES:
            self.usual_s = min(self._first_guess_s, _EARLY_MARGIN * max(self._took_s))
        elif self._answered % _REVIEW_EVERY == 0:
            self.usual_s = sorted(self._took_s)[len(self._took_s) * 9 // 10]
        return answer
