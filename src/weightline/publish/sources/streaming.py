"""Reading from a remote source through broken and slow connections."""

import asyncio
import random
import time
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing, suppress

from weightline.common.chunks import Buffer
from weightline.publish.sources.base import bad_file
from weightline.records.units import format_bytes

ATTEMPTS = 8
"""In a row without progress."""
FIRST_PAUSE_S = 0.1
LONGEST_PAUSE_S = 330.0
"""The hub counts requests in windows of five minutes."""
WINDOW_S = 10.0
LEAST_BYTES_PER_S = 32 * 1024
"""For all connections together. At this rate one gigabyte takes over eight hours."""
SLOW_WINDOWS = 4
LAGGING = 20
"""A connection is replaced if another has been this many times as fast."""


class BrokeOff(Exception):
    """The connection was lost, and the rest can be asked for on another."""


Opener = Callable[[int], AsyncGenerator[Buffer | None]]
"""Given an offset, yields None once the server has answered, and then the bytes from there."""


class Streams:
    """The connections to one source."""

    def __init__(self) -> None:
        self.received = 0
        self.best_bytes_per_s = 0.0
        self.has_been_slow = False
        """Whether any read has taken a whole window."""

    async def read(self, name: str, open_at: Opener, start: int, end: int) -> AsyncGenerator[Buffer]:
        """Exactly that range, on as many connections as it takes."""
        at, failures, pace = start, 0, _Pace(self, name)
        while at < end:
            opened_at, too_slow, began = at, False, time.monotonic()
            opening_s = None
            with suppress(BrokeOff):
                async with aclosing(open_at(at)) as pieces:
                    await anext(pieces, None)
                    opening_s = time.monotonic() - began
                    while at < end and not too_slow:
                        piece = await pace.wait_for(anext(pieces, None))
                        if piece:
                            at += len(piece)
                            yield piece
                        too_slow = at < end and pace.is_too_slow()
                        if not piece:
                            break
            failures = 0 if at > opened_at or too_slow else failures + 1
            if failures == ATTEMPTS:
                raise bad_file(name, f"keeps breaking off after {at} bytes")
            if at < end and not too_slow:
                pace.note_break(time.monotonic() - began if opening_s is None else opening_s)
            if failures:
                await pause(failures)


class _Pace:
    """The rate of one read, in windows of the time that its reader spent waiting for it."""

    def __init__(self, streams: Streams, name: str) -> None:
        self._streams = streams
        self._name = name
        self._slow_windows = 0
        self._has_lagged = False
        self._begin_window()

    async def wait_for(self, arriving: Awaitable[Buffer | None]) -> Buffer | None:
        began, piece = time.monotonic(), None
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(WINDOW_S):
                    piece = await arriving
        finally:
            self._waited_s += time.monotonic() - began
        self._bytes += len(piece or b"")
        self._streams.received += len(piece or b"")
        rate = self._bytes / max(self._waited_s, WINDOW_S / 10)
        self._streams.best_bytes_per_s = max(self._streams.best_bytes_per_s, rate)
        return piece

    def note_break(self, opening_s: float) -> None:
        """Counts the time that a broken connection took to open. Raises as `is_too_slow` does."""
        # At most a window, since the server may have asked for a pause of minutes.
        self._waited_s += min(opening_s, WINDOW_S)
        self.is_too_slow()

    def is_too_slow(self) -> bool:
        """Whether to try a new connection. Raises if that has not helped, and no other is faster."""
        if self._waited_s < WINDOW_S:
            return False
        self._streams.has_been_slow = True
        own = self._bytes / self._waited_s
        together = (self._streams.received - self._received_before) / self._waited_s
        self._begin_window()
        self._slow_windows = self._slow_windows + 1 if together < LEAST_BYTES_PER_S else 0
        if self._slow_windows == SLOW_WINDOWS:
            problem = f"is too slow, at {format_bytes(int(own))}/s, also on new connections"
            raise bad_file(self._name, f"{problem}; try again later, or from another source")
        # Only once for lagging, since every connection may be that slow by now.
        lags = not self._has_lagged and own * LAGGING < self._streams.best_bytes_per_s
        self._has_lagged |= lags
        return lags or own < LEAST_BYTES_PER_S

    def _begin_window(self) -> None:
        self._waited_s, self._bytes, self._received_before = 0.0, 0, self._streams.received


async def pause(failures: int, at_least_s: float = 0.0) -> None:
    backoff_s = random.uniform(0.5, 1) * FIRST_PAUSE_S * 2**failures
    await asyncio.sleep(min(LONGEST_PAUSE_S, at_least_s + backoff_s))
