"""The scheduler's advice to an agent. It is never committed, and no promise rests on it."""

from weightline.records.base import Data
from weightline.records.plans import FetchPlan


class Wants(Data):
    """What the planner would like on one machine's disk."""

    fetch: tuple[str, ...] = ()
    """Versions to get, for queued starts or ahead. A fetch that no start needs ends on leaving this list."""
    reread: tuple[str, ...] = ()
    """Copies to load and verify now, because starts are expected. One that is resident needs nothing."""
    unload: tuple[str, ...] = ()
    """Resident copies in the order in which to give them up when memory is needed. Others go after these."""
    evict: tuple[str, ...] = ()
    """Copies, least valuable first."""
    evict_for_warming: int = 0
    """How many of `evict` a fetch that no start waits for may take."""
    protect: tuple[str, ...] = ()
    """The copies that have leases of `Purpose.KEEP`, for agents whose orders cannot name those yet."""
    warmed: tuple[str, ...] = ()
    """The copies that `warm` has asked for, which go last."""
    guessed: tuple[str, ...] = ()
    """Those of `fetch` that only a forecast asks for. They leave the reserve alone."""


class Rebuild(Data):
    """How one machine can make a copy from another that it holds."""

    base: str
    deltas: tuple[str, ...]
    for_others: bool = False
    """It is to make room as for a start, since machines with no base wait for the copy."""


class Guidance(Data, tag="guidance"):
    """The leader's advice to one agent. It replaces all earlier guidance."""

    epoch: int
    sequence: int
    wants: Wants
    plans: dict[str, FetchPlan]
    """By version, for everything in `wants.fetch`, and by name for the shares of its parts."""
    rebuilds: dict[str, Rebuild] = {}
    """By copy. Their deltas are in `wants.fetch` too."""
