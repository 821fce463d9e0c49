"""One machine's disk. Reads that somebody waits for go one at a time, and gentle ones run beside them."""

import math
from dataclasses import dataclass

from weightline.agent.store.rereading import BYTES_PER_WORKER, SCRUB_BYTES_PER_S, SPAN_BYTES, THREADS
from weightline.policy.agent.locks import LONGEST_DELAY_S, REST_RATIO

_WORKERS = 16
"""The readers of an agent that has as many cores."""


@dataclass(slots=True)
class _Owed:
    """A read behind a warm launch."""

    asked_at: float
    whole_s: float
    left_s: float


class Disk:
    """Says at once when a read will end. A gentle read that runs beside it takes up to half of the disk."""

    def __init__(self, bytes_per_s: float | None) -> None:
        self.bytes_per_s = bytes_per_s or math.inf
        self.free_at = -math.inf
        self._owed: dict[str, _Owed] = {}
        self._owed_from = -math.inf
        """Until then the disk has been accounted for, or rests."""
        self._gentle_bytes_per_s = min(SCRUB_BYTES_PER_S, self.bytes_per_s)
        self._gentle_until = -math.inf

    def read(self, size: int, now: float) -> float:
        if math.isinf(self.bytes_per_s):
            return now
        self._catch_up(now)
        begin, alone_s = max(now, self.free_at), size / self.bytes_per_s
        share = min(0.5, self._gentle_bytes_per_s / self.bytes_per_s)
        end = begin + alone_s + share * min(alone_s / (1 - share), max(0.0, self._gentle_until - begin))
        for owed in self._owed.values():
            beside_s = min(owed.left_s, max(0.0, end - max(begin, owed.asked_at + LONGEST_DELAY_S)))
            owed.left_s, end = owed.left_s - beside_s, end + beside_s
        self.free_at = end
        return end

    def call_off(self, size: int, now: float) -> None:
        """Ends the latest read, which is of this size. What is under way finishes."""
        span = min(max(size // 64, SPAN_BYTES[0]), SPAN_BYTES[1])
        under_way_s = span * max(THREADS, min(_WORKERS, size // BYTES_PER_WORKER)) / self.bytes_per_s
        began_at = self.free_at - size / self.bytes_per_s
        self.free_at = began_at if began_at > now else min(self.free_at, now + under_way_s)

    def read_gently(self, size: int, now: float) -> float:
        """As for custody that nobody waits for. There is one such read at a time."""
        self._gentle_until = now + size / self._gentle_bytes_per_s
        return self._gentle_until

    def end_gentle_read(self) -> None:
        self._gentle_until = -math.inf

    def read_behind(self, version: str, size: int, now: float) -> None:
        """It uses idle time, and rests afterwards. Once it has waited too long, it no longer gives way."""
        self._catch_up(now)
        whole_s = size / self.bytes_per_s
        self._owed.setdefault(version, _Owed(now, whole_s, whole_s)).left_s = whole_s

    def _catch_up(self, now: float) -> None:
        at = max(self._owed_from, self.free_at)
        for version, owed in list(self._owed.items()):
            spent_s = min(owed.left_s, max(0.0, now - at))
            owed.left_s, at = owed.left_s - spent_s, at + spent_s
            if not owed.left_s:
                del self._owed[version]
                at += min(REST_RATIO * owed.whole_s, LONGEST_DELAY_S)
        self._owed_from = max(at, now)
