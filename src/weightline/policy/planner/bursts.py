"""Forecasts a version's next starts from those of the last few fetch times."""

from collections import deque

_GROWTH = 15.0
"""A burst is trusted to bring at most this many times the starts that it has brought so far."""
_LEAST_STARTS = 2
_QUIET_GAPS = 3.0
_CLUMP_S = 1.2
"""Requests that were sent together arrive within about this long."""
_CLUMP_SHARE = 0.05
"""Of a fetch time. A longer clump would hide the rate until it was too late to act on it."""


class Arrivals:
    """Recent starts, in clumps. One clump says nothing about a rate, however large it is."""

    __slots__ = ("_clumps", "last_at")

    def __init__(self) -> None:
        self._clumps: deque[tuple[float, int]] = deque(maxlen=48)
        self.last_at = 0.0

    def add(self, count: int, fetch_s: float, now: float) -> None:
        self.last_at = now
        if self._clumps and now - self._clumps[-1][0] < min(_CLUMP_S, _CLUMP_SHARE * fetch_s):
            began_at, earlier = self._clumps.pop()
            self._clumps.append((began_at, earlier + count))
        else:
            self._clumps.append((now, count))

    def latest(self, clumps: int) -> int:
        return sum(count for _, count in list(self._clumps)[-clumps:])

    def forecast(self, horizon_s: float, memory_s: float, now: float) -> float:
        """Starts to expect within the horizon: the most that any run of the latest clumps suggests."""
        best = 0.0
        total = largest = 0
        quiet_s = now - self.last_at
        for gaps, (at, count) in enumerate(reversed(self._clumps)):
            span_s = now - at
            if span_s > memory_s:
                break
            total, largest = total + count, max(largest, count)
            evidence = total - largest
            if evidence >= _LEAST_STARTS and quiet_s * gaps < _QUIET_GAPS * (span_s - quiet_s):
                best = max(best, evidence * min(horizon_s / span_s, _GROWTH))
        return best
