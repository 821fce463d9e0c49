"""The machines in one version's fan-out."""

from collections.abc import Iterator
from dataclasses import dataclass, field

from weightline.records.base import Data
from weightline.records.plans import Peer, StripeState
from weightline.records.reports import CopyWork


class Receiver(Data):
    peer: Peer
    urgent: bool
    work: CopyWork | None = None
    reads_stripes: bool = False
    """It takes the number of stripes from its plan, as an agent of 0.3.0 does not."""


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
    tier: int = -1
    """Members feed only their own tier and later ones. Holders, and newcomers until placed, have none."""
    standing: int = 0
    """0 if it was fit to forward when its tier was made; the slower, the higher."""
    placed_at: float = 0.0
    stripes: tuple[StripeState, ...] = ()
    reported_at: float = 0.0

    def attach(self, stripe: int, parent: "Member | None") -> None:
        if old := self.parents[stripe]:
            old.children.remove((self, stripe))
        self.parents[stripe] = parent
        if parent:
            parent.children.append((self, stripe))

    def detach(self) -> None:
        for stripe in range(len(self.parents)):
            self.attach(stripe, None)

    def feeds_in(self, stripe: int) -> bool:
        return any(each == stripe for _, each in self.children)

    def ancestors(self, stripe: int) -> Iterator["Member"]:
        member = self.parents[stripe]
        while member:
            yield member
            member = member.parents[stripe]

    def top(self, stripe: int) -> "Member":
        member = self
        while parent := member.parents[stripe]:
            member = parent
        return member


Edge = tuple[Member, int]
"""A child and a stripe."""
