"""Which trusted sites are enough to speak for the fleet on a name.

Any two majorities of one bench share a site. A join or a removal makes another bench, and a restore makes a
site forget. So a site counts towards a majority only once it has caught up on the present bench, by taking
the names of a majority of each bench before. journal/one-set-of-names.md has the reasons.
"""

from collections.abc import Collection, Mapping

from msgspec.structs import replace

from weightline.policy.sites.membership import own_site
from weightline.policy.state import CatalogState
from weightline.records.sites import Bench, Site

Heard = Mapping[str, tuple[Bench, ...]]
"""By seat, the benches in the standing of each site that has answered."""


def seat_of(site: Site) -> str:
    return f"{site.fleet}/{site.name}/{site.tenure}"


def seats_apart(sites: Mapping[str, Site]) -> list[str]:
    """Those from which this site has been removed, the latest last."""
    own = own_site(sites)
    return [seat_of(replace(own, tenure=each)) for each in range(own.tenure + own.removed)] if own else []


def scopes_of(sites: Mapping[str, Site]) -> tuple[str, ...]:
    """Those in which this site revokes tokens: its fleet's, and its own as a guest or once it is removed."""
    return (own.fleet, seat_of(own)) if (own := own_site(sites)) else ()


def bench_of(sites: Mapping[str, Site]) -> Bench:
    """The times only give an order on which all sites agree, and need not be right."""
    trusted = (site for site in sites.values() if not (site.guest or site.removed))
    return tuple(map(seat_of, sorted(trusted, key=lambda site: (site.since, site.name))))


def benches_in(state: CatalogState, generation: int) -> tuple[Bench, ...]:
    """Those of this site's standing. There are none if it has not caught up since its join or a restore."""
    standing = state.standings.get(seat_of(own)) if (own := own_site(state.sites)) else None
    return standing.benches if standing and standing.generation == generation else ()


def is_majority(bench: Bench, seats: Collection[str]) -> bool:
    """The senior site breaks a tie."""
    return 2 * sum(seat in seats for seat in bench) + any(seat in seats for seat in bench[:1]) > len(bench)


def is_quorum(bench: Bench, heard: Heard) -> bool:
    """Whether each name that was saved is known to one of these sites."""
    caught_up = {seat for seat, benches in heard.items() if benches == (bench,)}
    return heard.keys() >= {*bench} or is_majority(bench, caught_up)


def suffice_to_catch_up(bench: Bench, seat: str, heard: Heard) -> bool:
    """Whether the site with that seat may count again, once it has the names of these sites."""
    mindful = {each for each, benches in heard.items() if benches}
    earlier = {each for benches in heard.values() for each in benches} - {bench}
    due = set[Bench]() if (bench,) in heard.values() else earlier
    if seat not in mindful:
        due.add(bench)  # It may have forgotten what it has recorded on this one.
    return heard.keys() >= {*bench} or all(is_majority(each, mindful) for each in due)
