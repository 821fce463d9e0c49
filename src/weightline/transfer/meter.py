"""How fast one feed has been lately, and whose doing that was."""

from collections import deque

SPAN_S = 0.8
MIN_SAMPLES = 4


class Meter:
    """One thread adds, any may read."""

    def __init__(self) -> None:
        self._totals: deque[tuple[float, int, float]] = deque()
        self._bytes = 0
        self._starved_s = 0.0

    def reset(self) -> None:
        self._totals = deque()

    def add(self, now: float, count: int, starved_s: float) -> None:
        self._bytes += count
        self._starved_s += starved_s
        if count:
            self._totals.append((now, self._bytes, self._starved_s))
            while len(self._totals) > MIN_SAMPLES and self._totals[1][0] < now - SPAN_S:
                self._totals.popleft()

    def read(self, now: float) -> tuple[float, float, float]:
        """Bytes a second, the share of time for which the source was starved, and the span of both."""
        totals = self._totals
        if not totals:
            return 0.0, 0.0, 0.0
        since, count, starved_s = totals[0]
        # The piece now on its way is partly here, so time counts only once it is overdue.
        last = totals[-1][0]
        span_s = max(last - since, now - since - (last - since) / len(totals), 0.005)
        return (self._bytes - count) / span_s, min((self._starved_s - starved_s) / span_s, 1.0), span_s
