"""Keeping one stripe to its share of the machine's link, which nobody has stated. Pure."""

from collections.abc import Sequence

from weightline.records.plans import StripeState

HEADROOM = 1.1
STARVED = 0.4
MIN_MEASURED_S = 0.3
SAVINGS_S = 0.3
MAX_PAUSE_S = 0.5
"""The other stripes may have stalled for a reason that waiting will not cure."""


class LinkShare:
    def __init__(self) -> None:
        self._due = 0.0
        self._link_bytes_per_s = 0
        """The most that all stripes have brought in together."""

    def even_share(self, stripes: Sequence[StripeState]) -> float:
        total = sum(each.bytes_per_s for each in stripes if each.measured_s > MIN_MEASURED_S)
        self._link_bytes_per_s = max(self._link_bytes_per_s, total)
        return self._link_bytes_per_s / len(stripes)

    def reserve(self, count: int, own: StripeState, others: Sequence[StripeState], now: float) -> float:
        """When bytes from the origin may pass: at once, unless a peer has chunks that the link holds up.

        A link is shared out by connection, and the origin is read over several. Left alone, it crowds out the
        other stripes and the acknowledgements of what the machine forwards, and its whole tree falls behind.
        """
        even_share = self.even_share((own, *others))
        if not any(o.source and o.measured_s > MIN_MEASURED_S and o.starved < STARVED for o in others):
            return now
        bytes_per_s = HEADROOM * max(1, even_share, *(other.bytes_per_s for other in others))
        self._due = min(max(self._due, now - SAVINGS_S) + count / bytes_per_s, now + MAX_PAUSE_S)
        return self._due
