"""How many connections a stripe needs to its peer. Pure.

Nothing tells a receiver that each connection is capped, or short of window on a long path. So it tries twice
as many, and keeps them if the whole machine then receives more. Merely taking from other stripes is no gain.
"""

import math
from collections.abc import Sequence

from weightline.records.plans import StripeState

MOST_CONNECTIONS = 16
FIRST_LOOK_S = 0.3
TRIAL_S = 0.5
"""Rates are averages over a longer time, so a trial that has doubled one shows about half of that."""
LEAST_GAIN = 0.2
FIRST_PAUSE_S = 8.0
"""The wait after a trial that gained nothing. It doubles each time."""
LEAST_BYTES_PER_S = 10e6
"""A slower stripe is not tried. No network caps connections so low, and slow links share badly among many."""
LEAST_LEFT_S = 1.0
STARVED = 0.2
FULL = 0.9


class Width:
    """The number of connections, for one stripe and one source."""

    def __init__(self, stripe: int) -> None:
        self.connections = 1
        self._stripe = stripe
        self._before: tuple[int, int] | None = None
        """During a trial: the rates of this stripe and of all together when it began."""
        self._next_at = -math.inf
        self._pause_s = FIRST_PAUSE_S

    def review(self, stripes: Sequence[StripeState], share_bytes_per_s: float, now: float) -> bool:
        """Returns whether the number has changed. The share is infinite unless the link's rate is given."""
        own, total, was = stripes[self._stripe], sum(each.bytes_per_s for each in stripes), self.connections
        if now < self._next_at or own.measured_s < FIRST_LOOK_S:
            return False
        if before := self._before:
            self._before = None
            gain = min(own.bytes_per_s - before[0], total - before[1])
            # A source that has run dry may be about to widen its own stripe, so then the connections stay.
            if (
                gain < LEAST_GAIN * before[0]
                and own.starved < STARVED
                and own.bytes_per_s < FULL * share_bytes_per_s
            ):
                self.connections //= 2
                self._next_at, self._pause_s = now + self._pause_s, 2 * self._pause_s
        elif self._may_gain(own, share_bytes_per_s):
            self.connections *= 2
            self._before, self._next_at = (own.bytes_per_s, total), now + TRIAL_S
        return self.connections != was

    def _may_gain(self, own: StripeState, share_bytes_per_s: float) -> bool:
        return (
            self.connections < MOST_CONNECTIONS
            and own.starved < STARVED
            and not own.lacks_processor
            and LEAST_BYTES_PER_S <= own.bytes_per_s < FULL * share_bytes_per_s
            and own.lacking_bytes > LEAST_LEFT_S * own.bytes_per_s
        )
