"""How fast one stripe has been lately, and how much of that time its source had nothing to send. Pure."""

from collections import deque
from typing import NamedTuple

SPAN_S = 0.8
MIN_SAMPLES = 4


class Rates(NamedTuple):
    wire_bytes_per_s: float = 0.0
    """The rate on the link, by which links and slow machines are judged."""
    plain_bytes_per_s: float = 0.0
    """The rate of the file's own bytes, which is higher if chunks travel packed."""
    starved: float = 0.0
    span_s: float = 0.0
    busy: float = 0.0


class Meter:
    """A moving average. One thread adds, and any may read."""

    def __init__(self) -> None:
        self._totals: deque[tuple[float, int, int, float, float]] = deque()
        self._wire_bytes = self._plain_bytes = 0
        self._starved_s = self._busy_s = 0.0

    def reset(self) -> None:
        self._totals = deque()

    def add(self, now: float, wire_bytes: int, plain_bytes: int, starved_s: float, busy_s: float) -> None:
        self._wire_bytes += wire_bytes
        self._plain_bytes += plain_bytes
        self._starved_s += starved_s
        self._busy_s += busy_s
        if plain_bytes:
            self._totals.append((now, self._wire_bytes, self._plain_bytes, self._starved_s, self._busy_s))
            while len(self._totals) > MIN_SAMPLES and self._totals[1][0] < now - SPAN_S:
                self._totals.popleft()

    def read(self, now: float) -> Rates:
        totals = self._totals
        if not totals:
            return Rates()
        since, wire_bytes, plain_bytes, starved_s, busy_s = totals[0]
        # The piece now on its way is partly here, so time counts only once it is overdue.
        last = totals[-1][0]
        span_s = max(last - since, now - since - (last - since) / len(totals), 0.005)
        return Rates(
            (self._wire_bytes - wire_bytes) / span_s,
            (self._plain_bytes - plain_bytes) / span_s,
            min((self._starved_s - starved_s) / span_s, 1.0),
            span_s,
            (self._busy_s - busy_s) / span_s,
        )
