"""Keeping a reader of the origin to its share of the machine's link. Pure.

A link is shared out by connection, and the origin is read over several. Left alone, that stripe crowds out
the machine's other stripes and the acknowledgements of what it forwards, and its whole tree falls behind.
"""

from collections.abc import Sequence

from weightline.records.plans import StripeState

HEADROOM = 1.1
STARVED = 0.4
MIN_MEASURED_S = 0.3
SAVINGS_S = 0.3
MAX_PAUSE_S = 0.5
"""The other stripes may have stalled for a reason that waiting will not cure."""


class OriginShare:
    def __init__(self) -> None:
        self._due = 0.0
        self._link_bytes_per_s = 1
        """The most that all stripes have brought in together."""

    def reserve(self, count: int, own: StripeState, others: Sequence[StripeState], now: float) -> float:
        """When `count` bytes may pass: at once, unless a peer has chunks ready that the link holds up."""
        total = sum(each.bytes_per_s for each in (own, *others) if each.measured_s > MIN_MEASURED_S)
        self._link_bytes_per_s = max(self._link_bytes_per_s, total)
        if not any(o.source and o.measured_s > MIN_MEASURED_S and o.starved < STARVED for o in others):
            return now
        even_share = self._link_bytes_per_s / (len(others) + 1)
        bytes_per_s = HEADROOM * max(even_share, *(other.bytes_per_s for other in others))
        self._due = min(max(self._due, now - SAVINGS_S) + count / bytes_per_s, now + MAX_PAUSE_S)
        return self._due
