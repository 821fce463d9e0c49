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
READER_PACE = 1.05
"""Over 1, or a share that the origin's own delays have set too low would never rise."""
MOST_FROM_PEER = 1.4
LEAST_FROM_ORIGIN = 0.3
MOST_FROM_ORIGIN = 3.0
HEADROOM = 1.1
STARVED = 0.4
SAVINGS_S = 0.3
MAX_PAUSE_S = 0.5
"""The other stripes may have stalled for a reason that waiting will not cure."""


class LinkShare:
    """Ask it about ten times a second. It gives 0 until some stripe has been measured."""

    def __init__(self, stripe: int) -> None:
        self.waited_for_at = -math.inf
        """When a peer was last waiting for the chunk that came."""
        self._stripe = stripe
        self._asked_at = -math.inf
        self._gain = 1.0
        self._due = 0.0
        self._link_bytes_per_s = 0
        """The most that all stripes have brought in together."""

    def from_peer(self, stripes: Sequence[StripeState], now: float) -> float:
        even = self._even(stripes)
        late = stripes[self._stripe].bytes_per_s < PEER_PACE * even
        self._gain = min(max(self._gain * (STEP if late else 1 / STEP), 1), MOST_FROM_PEER)
        return even * self._gain * (FORWARDING if now < self.waited_for_at + FORWARDING_S else 1)

    def from_origin(self, stripes: Sequence[StripeState], now: float) -> float:
        """The origin is never starved, so its reader eases off until it just keeps ahead of its peers."""
        even = self._even(stripes)
        waited_for, self._asked_at = self.waited_for_at > self._asked_at, now
        if waited_for and stripes[self._stripe].bytes_per_s < READER_PACE * even:
            self._gain = min(max(self._gain * STEP, 1), MOST_FROM_ORIGIN)
        elif even:
            self._gain = max(self._gain / STEP, LEAST_FROM_ORIGIN)
        return even * self._gain

    def reserve(self, count: int, stripes: Sequence[StripeState], now: float) -> float:
        """When bytes from the origin may pass: at once, unless a peer has chunks that the link holds up.

        This is all that restrains the reader of a far origin, which has many connections to a peer's one.
        """
        others = [each for number, each in enumerate(stripes) if number != self._stripe]
        if not any(o.source and o.measured_s > MIN_MEASURED_S and o.starved < STARVED for o in others):
            return now
        bytes_per_s = HEADROOM * max(1, self._even(stripes), *(other.bytes_per_s for other in others))
        self._due = min(max(self._due, now - SAVINGS_S) + count / bytes_per_s, now + MAX_PAUSE_S)
        return self._due

    def _even(self, stripes: Sequence[StripeState]) -> float:
        """A share for each stripe that flows."""
        flowing = [each for each in stripes if each.measured_s > MIN_MEASURED_S]
        link = max(self._link_bytes_per_s, sum(each.bytes_per_s for each in flowing))
        if all(each.measured_s > SURE_S for each in flowing):
            self._link_bytes_per_s = link
        return link / max(len(flowing), 1)
