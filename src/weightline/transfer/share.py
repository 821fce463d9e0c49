"""How much of the machine's link, which nobody has stated, one stripe should reach for. Pure.

A stripe that reaches for too much fills the link's queues. Acknowledgements wait there too, so that slows the
stripes of other machines. So each starts from an even share, and goes above it only while it falls short.
"""

import math
from collections.abc import Sequence

from weightline.records.plans import StripeState

MIN_MEASURED_S = 0.3
SURE_S = 0.7
"""Over a shorter span, a few chunks that end together look faster than the link."""
STEP = 1.07
FORWARDING_S = 3.0
FORWARDING = 1.3
"""A stripe that peers wait for gets this much more, since a whole subtree is as slow as it is."""
PEER_PACE = 0.9
"""A stripe below this part of its share reaches for more. Nearer to 1, all stripes of a full link would."""
MOST_FROM_PEER = 1.4
LEAST_FROM_ORIGIN = 1.1
MOST_FROM_ORIGIN = 2.0
"""Over 1, or a share that the origin's own delays have set too low would never rise."""
FAST_BYTES_PER_S = 100e6
"""Above this share peers' windows are not limited, so a queue at the reader does not starve them."""


class LinkShare:
    """Ask it about ten times a second. It gives 0 until some stripe has been measured."""

    def __init__(self, stripe: int) -> None:
        self.waited_for_at = -math.inf
        """When a peer was last waiting for the chunk that came."""
        self._stripe = stripe
        self._asked_at = -math.inf
        self._gain = 1.0
        self._origin_gain = MOST_FROM_ORIGIN
        self._link_bytes_per_s = 0
        """The most that all stripes have brought in together."""

    def from_peer(self, stripes: Sequence[StripeState], now: float) -> float:
        even = self._even(stripes)
        late = stripes[self._stripe].bytes_per_s < PEER_PACE * even
        self._gain = min(max(self._gain * (STEP if late else 1 / STEP), 1), MOST_FROM_PEER)
        return even * self._gain * (FORWARDING if now < self.waited_for_at + FORWARDING_S else 1)

    def from_origin(self, stripes: Sequence[StripeState], now: float) -> float:
        """The rate for requests to the origin. It rises while peers wait, and falls back once it is ahead."""
        even = self._even(stripes)
        waited_for, self._asked_at = self.waited_for_at > self._asked_at, now
        gain = self._origin_gain * (STEP if waited_for or not even else 1 / STEP)
        self._origin_gain = min(max(gain, LEAST_FROM_ORIGIN), MOST_FROM_ORIGIN)
        return even * self._origin_gain if even < FAST_BYTES_PER_S else math.inf

    def _even(self, stripes: Sequence[StripeState]) -> float:
        """A share for each stripe that flows."""
        flowing = [each for each in stripes if each.measured_s > MIN_MEASURED_S]
        link = max(self._link_bytes_per_s, sum(each.bytes_per_s for each in flowing))
        if all(each.measured_s > SURE_S for each in flowing):
            self._link_bytes_per_s = link
        return link / max(len(flowing), 1)
