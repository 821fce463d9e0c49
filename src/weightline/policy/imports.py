"""Which versions a site has marked, so that no other retires or purges them while it is away."""

from weightline.policy.sites.membership import own_site
from weightline.policy.sites.quorum import seat_of
from weightline.policy.state import CatalogState
from weightline.records.imports import ImportRound, ImportTrace
from weightline.records.names import delta_name
from weightline.records.parts import copy_names
from weightline.records.retention import EVERY_VERSION, USE_GRAIN_S
from weightline.records.versions import Version

IDLE_S = 24 * 3600.0
"""A mark lasts this long beyond the last use, since the next one costs a start a round trip to the origin."""


def round_of(state: CatalogState) -> ImportRound | None:
    own = own_site(state.sites) if state.import_rounds else None
    return state.import_rounds.get(seat_of(own)) if own and not own.removed else None


def trace_of(state: CatalogState) -> ImportTrace:
    return state.import_traces.get("own") or ImportTrace("own", 0)


def is_unmarked(state: CatalogState, name: str) -> bool:
    """Whether this site must mark the version before it may use it."""
    mark = state.import_marks.get(name)
    if (not mark.ended_in if mark else name in state.versions) or not (present := round_of(state)):
        return False
    return mark is None or mark.ended_in == present.era


def is_held(state: CatalogState, name: str) -> bool:
    """Whether a machine has a copy that could start, or a delta from which to make one."""
    copies = copy_names(version) if (version := state.versions.get(name)) and not version.retired else ()
    return any(state.holders.get(each) or delta_name(each) in state.delta_holders for each in copies)


def idle_times(state: CatalogState, now: float) -> dict[str, float]:
    """For how long, at least, each version that another site has saved has been neither marked nor used."""
    own, gap = own_site(state.sites), state.last_uses.get(EVERY_VERSION)

    def is_due(version: Version) -> bool:
        return not (version.purged or (own and version.claimant.site == own.name))

    def idle_s(name: str) -> float:
        records = gap, state.last_uses.get(name), state.import_marks.get(name)
        return max(0.0, now - USE_GRAIN_S - max(each.at if each else 0.0 for each in records))

    names = (*(each.name for each in state.versions.values() if is_due(each)), *state.import_marks)
    return {name: idle_s(name) for name in names}


def may_end(state: CatalogState, now: float) -> list[str]:
    """The marks to look at when a round begins. The commit decides."""

    def is_due(name: str, idle_s: float) -> bool:
        if (version := state.versions.get(name)) and version.purged:
            return True
        return not is_unmarked(state, name) and bool(idle_s > IDLE_S or (version and version.retired))

    return [name for name, idle_s in idle_times(state, now).items() if is_due(name, idle_s)]
