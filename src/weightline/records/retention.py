"""Which of a name's tags are kept, and when each version was last used."""

from collections.abc import Iterable
from typing import Annotated, Literal

from msgspec import UNSET, Meta
from msgspec.structs import replace

from weightline.records.base import Data
from weightline.records.ordering import Seen, are_same, joined, later_of
from weightline.records.views import Body, ItsSite, View

USE_GRAIN_S = 5.0
"""A version's `LastUse` is written at most once in this time, so it may be early by that much."""
EVERY_VERSION = "*"
MAX_RULES = 5_000
MAX_RULES_OF_A_TEAM = 1_000
"""Withdrawn rules count, since every site keeps them for good."""


class Upheaval(Data, order=True):
    """A site's latest restore, join or removal. A rule that was set without knowing of it may be wrong."""

    kind: Literal["restore", "join", "removal"]
    fleet: str
    site: str
    guest: bool
    count: int
    """The generation of its catalog, or the tenure that began or ended."""
    spares_until: float = 0.0
    """The place in the order of the newest tag that is from before it. 0 if the rule was set after it."""
    tenure: int = 0
    """That of a restored site, since the generations of two clusters under one name cannot be compared."""

    @property
    def subject(self) -> tuple[str, str, str, bool, int]:
        return self.kind, self.fleet, self.site, self.guest, self.tenure


class Retention(Data, tag="retention", order=True):
    """The standing rule for one name. All trusted sites keep it, and the one that was set last counts."""

    name: str
    set_at: float
    last: int = 0
    """0 once the rule has been withdrawn."""
    used_within_s: float = 0.0
    site: str = ""
    """Where it was set. That site applies it."""
    seen: Seen = ()
    upheavals: tuple[Upheaval, ...] = ()
    """It takes no tag while the fleet has had any other."""

    def merged(self, other: "Retention | None") -> "Retention":
        """Two that were set apart become one that keeps whatever either would."""
        if other is None or other == self:
            return self
        if later := later_of(self, other):
            return later
        theirs = {(each.subject, each.count): each for each in other.upheavals}
        of_both = (
            max(ours, twin) for ours in self.upheavals if (twin := theirs.get((ours.subject, ours.count)))
        )
        return Retention(
            self.name,
            max(self.set_at, other.set_at),
            max(self.last, other.last) if self.last and other.last else 0,
            max(self.used_within_s, other.used_within_s),
            max(self.site, other.site),
            joined(self.seen, other.seen),
            self.noting(other.upheavals).upheavals if are_same(self, other) else tuple(of_both),
        )

    def noting(self, upheavals: Iterable[Upheaval]) -> "Retention":
        """Of two sites that have noticed the same one, the first knows best which tags came after it."""
        in_order = sorted((*self.upheavals, *upheavals), key=lambda each: (each.count, -each.spares_until))
        return replace(self, upheavals=tuple(sorted({each.subject: each for each in in_order}.values())))

    def unaware_of(self, upheavals: Iterable[Upheaval]) -> list[Upheaval]:
        known = {(each.subject, each.count) for each in self.upheavals}
        return [each for each in upheavals if (each.subject, each.count) not in known]


class LastUse(Data, tag="last_use"):
    """When a server last let go of a version here. Before that of `EVERY_VERSION`, uses went unrecorded."""

    name: str
    at: float
    generation: int = 0
    lost: dict[str, str] = {}
    """By machine, a server that had the version when the machine was declared dead."""


class RetentionBody(Body):
    last: Annotated[int, Meta(ge=1, le=1_000_000)]
    """How many of the latest tags to keep."""
    used_within_s: Annotated[float, Meta(ge=0, le=1e10)] | None = None
    """Tags that were saved or used within so many seconds are kept too."""
    dry_run: bool = False
    """Whether only to say what would go."""


class RetentionView(View):
    name: str
    last: int | None
    """None once the rule has been withdrawn, or if a guest cannot learn whether there is one."""
    used_within_s: float | None
    purged: tuple[str, ...] = ()
    """The versions that this call has purged."""
    due: tuple[str, ...] = ()
    """Those that are yet to go."""
    spared: dict[str, str] = {}
    """The older versions that stay, and why."""
    problem: str | None = None
    """Why the rule cannot be applied just now."""
    site: ItsSite = UNSET

    def without_reasons(self) -> "RetentionView":
        """For a team or a guest, since they tell of others' work."""
        return replace(self, spared=dict.fromkeys(self.spared, "something needs it"))
