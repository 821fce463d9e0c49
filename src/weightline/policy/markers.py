"""What the usage markers of release 0.9.0 forbid a site until it has withdrawn them."""

from weightline.policy.sites.membership import own_site
from weightline.policy.sites.quorum import seat_of
from weightline.policy.state import CatalogState
from weightline.records.imports import ImportRound


def round_of(state: CatalogState) -> ImportRound | None:
    own = own_site(state.sites) if state.import_rounds else None
    return state.import_rounds.get(seat_of(own)) if own and not own.removed else None


def is_unmarked(state: CatalogState, name: str) -> bool:
    """Whether a site of 0.9.0 may retire the version without asking this one."""
    mark = state.import_marks.get(name)
    if (not mark.ended_in if mark else name in state.versions) or not (present := round_of(state)):
        return False
    return mark is None or mark.ended_in == present.era
