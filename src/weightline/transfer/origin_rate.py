"""How fast the origin's bytes have lately reached this machine, in whatever order. Pure."""

from collections import defaultdict

SLOT_S = 0.04
MEMORY_SLOTS = 25


class ArrivalRate:
    """The best rate of the last second, from requests that have ended.

    Each request's bytes are spread over the time that its body took. So requests that share a slow link
    and end together do not look fast, and the rate is known after one round trip. One thread adds, and any
    may read.
    """

    def __init__(self) -> None:
        self._slots: defaultdict[int, float] = defaultdict(float)
        self._best = 0.0, 0

    def add(self, count: int, began_at: float, now: float) -> None:
        begin, end = began_at / SLOT_S, now / SLOT_S + 1e-6
        oldest = int(end) - MEMORY_SLOTS
        for slot in range(max(int(begin), oldest), int(end) + 1):
            self._slots[slot] += count * (min(end, slot + 1) - max(begin, slot)) / (end - begin)
        for slot in [slot for slot in self._slots if slot < oldest]:
            del self._slots[slot]
        self._best = max(self._slots.values()) / SLOT_S, oldest + 2 * MEMORY_SLOTS

    def bytes_per_s(self, now: float) -> float:
        rate, until_slot = self._best
        return rate if now / SLOT_S < until_slot else 0.0
