"""One stripe's share of the machine's link, whose rate is measured and not configured. Pure.

A stripe that asks for too much fills the link's queues. Acknowledgements wait there too, so that slows the
stripes of other machines. So each starts from an even share, and goes above it only while it falls short.
"""

import math
from collections import deque
from collections.abc import Sequence

from weightline.records.plans import StripeState
from weightline.transfer.routing import ORIGIN
from weightline.transfer.stripe_events import Observed

MIN_MEASURED_S = 0.3
SURE_S = 0.7
"""The least time over which the link's rate is measured.

Over less, a few chunks that end together look faster than the link.
"""
SUSTAINED_LOOKS, LULL = 30, 0.2
"""The origin is paced by the mean of so many looks, in which no stripe had under that part of its share.

Its ranges end in batches, so single looks show more than the link carries. A pace that follows them fills the
queue, which makes larger batches.
"""
FORWARDING_S = 3.0
FORWARDING = 1.3
"""A stripe that peers wait for gets this much more, since a whole subtree is as slow as it is."""
PEER_PACE = 0.95
"""A stripe that gets less than this part of its share, although its source has chunks, gets a larger window.

If this were nearer to 1, every stripe on a full link would get one, and the link's queue would grow.
"""
AHEAD_PACE = 1.0
"""A forwarded stripe that gets more than this part of its share gets a smaller window.

The other stripes on the link feed subtrees too.
"""
STARVED = 0.03
PEER_STEP = 1.02
LEAST_FROM_PEER = 0.7
MOST_FROM_PEER = 1.3
LEAST_FROM_ORIGIN = 1.0
"""The least rate of a stripe from the origin, in even shares. With less, a reader would lose its lead."""
MOST_FROM_ORIGIN = 2.0
"""The greatest rate of a stripe from the origin, in even shares.

Paced requests do not slow down for a full queue, and a full queue delays the machines that this one feeds.
"""
ORIGIN_STEP = 1.025
PACKED_BELOW = 0.95
"""Chunks count as packed if they take less than this part of their bytes on the link."""
ROOM_FOR_ORIGIN = 0.8
"""How many even shares the other stripes give up for one that comes from the origin.

BF16 needs 0.5, and the rest keeps the queue short.
"""
FAST_BYTES_PER_S = 100e6
"""Above this share, requests to the origin are not paced.

Peers' windows are then not limited either, so a queue at the reader does not starve them.
"""


class LinkShare:
    """Works out one stripe's share of the link.

    Ask it about ten times a second. It gives 0 until some stripe has been measured.
    """

    def __init__(self, stripe: int) -> None:
        self._waited_for_at = -math.inf
        """When a peer was last waiting for the chunk that came."""
        self._stripe = stripe
        self._is_waited_for = False
        """A peer was waiting for the last chunk. That holds until the next, which may be long in coming."""
        self._yielding_since: tuple[int, int, int] | None = None
        """The origin's stripe, and the bytes that it and this one lacked when this began to yield."""
        self._part = 1.0
        """This stripe's pace as a share of the origin stripe's, while it yields to that one."""
        self._gain = 1.0
        self._origin_gain = 1.2
        self._link_bytes_per_s = 0
        """The most that all stripes have brought in together."""
        self._totals = deque[int](maxlen=SUSTAINED_LOOKS)
        self._sustained_bytes_per_s = 0.0
        """The best mean of `_totals` while it was full."""

    def kept(self, waited_for: bool, now: float) -> None:
        """Records that a chunk was stored, and whether a peer was waiting for it."""
        self._is_waited_for = waited_for
        if waited_for:
            self._waited_for_at = now

    def from_peer(self, stripes: Sequence[StripeState], now: float) -> float:
        even, own = self._even(stripes) * self._part, stripes[self._stripe]
        forwards, aim = self._forwards(now), 1.0
        if own.starved < STARVED and own.bytes_per_s < PEER_PACE * even:
            aim = MOST_FROM_PEER
        elif own.starved < STARVED and own.bytes_per_s > AHEAD_PACE * even and forwards:
            aim = LEAST_FROM_PEER
        self._gain = min(max(aim, self._gain / PEER_STEP), self._gain * PEER_STEP)
        return even * self._gain * (FORWARDING if forwards else 1)

    def from_origin(self, stripes: Sequence[StripeState], packed_share: float) -> float:
        """The rate for requests to the origin. It rises while peers wait, and falls back once it is ahead.

        The origin sends plain bytes, which must keep up with peers that take `packed_share` of them. That can
        be 0 for a moment, since a chunk's bytes on the link may be counted a sample before the chunk.
        """
        even, link = self._even(stripes, sustained=True), self._sustained()
        # Until some peer has waited for it, nothing shows that it is ahead, so it counts as late.
        is_late = self._is_waited_for or self._waited_for_at == -math.inf
        if not is_late and link:  # Stripes that do not flow yet will need their shares too.
            even = link / max(sum(each.lacking_bytes > 0 for each in stripes), 1)
        gain = self._origin_gain * (ORIGIN_STEP if is_late else 1 / ORIGIN_STEP)
        self._origin_gain = min(max(gain, LEAST_FROM_ORIGIN), MOST_FROM_ORIGIN)
        return even * self._origin_gain / (packed_share or 1) if even < FAST_BYTES_PER_S else math.inf

    def allowance(self, lacking: Sequence[int], around: Observed, now: float) -> float:
        """How many bytes the stripe may have asked for. It is limited only on a spare that reads the origin.

        The origin sends plain bytes, which take more of a link than packed ones, and a whole tree is as slow
        as its reader. So there the stripes that nobody waits for fall behind, to leave room for that one.
        With plain chunks they do not, since deaths may yet make the burst need its spares.
        """
        may_yield = around.packed_share < PACKED_BELOW and around.spare and ORIGIN in around.choices
        first = around.choices.index(ORIGIN) if may_yield else self._stripe
        if first == self._stripe or around.choices[self._stripe] == ORIGIN or self._forwards(now):
            self._yielding_since, self._part = None, 1.0
            return math.inf
        if not self._yielding_since or self._yielding_since[0] != first:
            self._yielding_since = first, lacking[first], lacking[self._stripe]
        _, first_lacked, lacked = self._yielding_since
        self._part = 1 - ROOM_FOR_ORIGIN / (len(lacking) - 1)
        return self._part * (first_lacked - lacking[first]) - (lacked - lacking[self._stripe]) + 1

    def _forwards(self, now: float) -> bool:
        return now < self._waited_for_at + FORWARDING_S

    def _sustained(self) -> float:
        return self._sustained_bytes_per_s or sum(self._totals) / max(len(self._totals), 1)

    def _even(self, stripes: Sequence[StripeState], sustained: bool = False) -> float:
        """The link's best rate, divided evenly among the stripes that are flowing."""
        flowing = [each for each in stripes if each.measured_s > MIN_MEASURED_S]
        total, count = sum(each.bytes_per_s for each in flowing), max(len(flowing), 1)
        if flowing and all(each.measured_s > SURE_S for each in flowing):
            self._link_bytes_per_s = max(self._link_bytes_per_s, total)
            if all(each.bytes_per_s > LULL * total / count for each in flowing):
                self._totals.append(total)
            if len(self._totals) == SUSTAINED_LOOKS:
                self._sustained_bytes_per_s = max(
                    self._sustained_bytes_per_s, sum(self._totals) / SUSTAINED_LOOKS
                )
        return max(self._sustained() if sustained else self._link_bytes_per_s, total) / count
