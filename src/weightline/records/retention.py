"""Which of a name's tags are kept, and when each version was last used."""

from typing import Annotated

from msgspec import UNSET, Meta

from weightline.records.base import Data
from weightline.records.views import Body, ItsSite, View

USE_GRAIN_S = 5.0
"""A version's `LastUse` is written at most once in this time, so it may be early by that much."""
EVERY_VERSION = "*"
RESTORE = "restore"
"""Names the `LastUse` that says when the catalog last lost writes."""


class Retention(Data, tag="retention", order=True):
    """The standing rule for one name. All trusted sites keep it, and the one that was set last counts."""

    name: str
    set_at: float
    last: int = 0
    """0 once the rule has been withdrawn."""
    used_within_s: float = 0.0
    site: str = ""
    """Where it was set. That site applies it."""

    def merged(self, other: "Retention | None") -> "Retention":
        return max(self, other or self)


class LastUse(Data, tag="last_use"):
    """When a server last let go of a version here. Before that of `EVERY_VERSION`, uses went unrecorded."""

    name: str
    at: float
    generation: int = 0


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
    """None once the rule has been withdrawn."""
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
