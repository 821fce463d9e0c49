"""The machines in one version's fan-out."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import chain
from typing import NamedTuple

from weightline.records.base import Data
from weightline.records.plans import Peer, StripeState
from weightline.records.reports import CopyWork

Effort = Iterator[int]
"""Work that can be paused. It yields the cost of each piece, in units of about 10 us: one feed's review."""


class Tier(NamedTuple):
    """A group of receivers whose trees were built together. It is fed by itself and by lower tiers."""

    demotion: int
    """0 if its machines are fit to forward; the slower they are, the higher."""
    order: float


NO_TIER = Tier(-1, 0)
"""The tier of holders, and of new receivers until they are placed."""


class Receiver(Data):
    """A machine that should fetch the version, as the scheduler sees it."""

    peer: Peer
    urgent: bool
    work: CopyWork | None = None
    roomless: bool = False
    """Its fetch cannot begin, or go on, until a copy has been confirmed to be elsewhere."""
    is_way_out: bool = False


@dataclass(slots=True, eq=False)
class Member:
    """A receiver, or a holder: one that lacks nothing and has no parents."""

    peer: Peer
    lacking: list[float]
    """Bytes, by stripe."""
    parents: list["Member | None"]
    """By stripe. None is the origin, or nobody for a holder."""
    children: list[tuple["Member", int]] = field(default_factory=list)
    holder: bool = False
    urgent: bool = False
    is_way_out: bool = False
    """Other sites are fed through it, so its slots are the ones to leave free."""
    tier: Tier = NO_TIER
    placed_at: float = 0.0
    """When its plan last named another source."""
    stripes: tuple[StripeState, ...] = ()
    reported_at: float = 0.0
    disk_bytes_per_s: int = 0
    turn: int = 0
    """Which holders stand in for its sources. It moves on while none of them, nor the origin, feeds it."""
    heights: list[int] = field(init=False)
    """By stripe: the most hops from it to a machine that it feeds."""

    def __post_init__(self) -> None:
        self.heights = [0] * len(self.parents)

    @property
    def is_placed(self) -> bool:
        return self.holder or self.tier != NO_TIER

    @property
    def is_stranded(self) -> bool:
        return any(feed.is_stranded for feed in self.stripes)

    def attach(self, stripe: int, parent: "Member | None") -> None:
        if old := self.parents[stripe]:
            old.children.remove((self, stripe))
            old._measure(stripe)
        self.parents[stripe] = parent
        if parent:
            parent.children.append((self, stripe))
            if parent.heights[stripe] <= self.heights[stripe]:
                parent._measure(stripe)

    def _measure(self, stripe: int) -> None:
        for member in chain([self], self.ancestors(stripe)):
            below = [child.heights[stripe] + 1 for child, each in member.children if each == stripe]
            if (height := max(below, default=0)) == member.heights[stripe]:
                return
            member.heights[stripe] = height

    def detach(self) -> None:
        for stripe in range(len(self.parents)):
            self.attach(stripe, None)

    def make_holder(self) -> None:
        self.detach()
        self.holder, self.tier, self.lacking, self.stripes = True, NO_TIER, [0.0] * len(self.parents), ()

    def feeds_in(self, stripe: int) -> bool:
        return self.heights[stripe] > 0

    def ancestors(self, stripe: int) -> Iterator["Member"]:
        member = self.parents[stripe]
        while member:
            yield member
            member = member.parents[stripe]

    def depth(self, stripe: int) -> int:
        hops, member = 0, self.parents[stripe]
        while member:
            hops, member = hops + 1, member.parents[stripe]
        return hops

    def subtree_size(self, stripe: int) -> int:
        below = [self]
        for member in below:
            below += (child for child, each in member.children if each == stripe)
        return len(below)

    def top(self, stripe: int) -> "Member":
        member = self
        while parent := member.parents[stripe]:
            member = parent
        return member


Edge = tuple[Member, int]
"""A child and a stripe."""
