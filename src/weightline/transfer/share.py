"""Each stripe's share of the machine's link, which nobody has stated. Pure."""

from collections.abc import Sequence

from weightline.records.plans import StripeState

MIN_MEASURED_S = 0.3
HEADROOM = 1.05
"""A stripe may want this much more than its share, or a share that is too low would never rise."""


class LinkShare:
    def __init__(self) -> None:
        self._link_bytes_per_s = 0
        """The most that all stripes have brought in together."""

    def even_share(self, stripes: Sequence[StripeState]) -> float:
        """Among those that flow. It is 0 until one has been measured."""
        rates = [each.bytes_per_s for each in stripes if each.measured_s > MIN_MEASURED_S]
        self._link_bytes_per_s = max(self._link_bytes_per_s, sum(rates))
        return self._link_bytes_per_s / max(len(rates), 1)
