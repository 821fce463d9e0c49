"""The restores, joins and removals that a rule of `retain` must know of, as the present state shows them."""

from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from weightline.policy.sites.membership import are_linked, own_site
from weightline.records.base import Data
from weightline.records.retention import Retention, Upheaval
from weightline.records.sites import Site
from weightline.records.teams import Team


class Account(Data):
    """What a site says of itself. In a mapping of these by site, this site's own is under no name."""

    generation: int
    has_lost_writes: bool = False
    is_recovering: bool = False
    settings: list[Retention | Team] = []
    latest: dict[str, float] = {}
    """By model, the place in the order of its newest tag."""
    has: frozenset[str] = frozenset()
    """The models of which it has saved or imported a tag."""
    cluster: str = ""


def informed(rule: Retention, sites: Mapping[str, Site], accounts: Mapping[str, Account]) -> Retention:
    """The rule, sparing all of today's tags for each upheaval that is news to it.

    Unless every trusted site has said which tags there are, it notes only the sites that have lost nothing.
    """
    trusted = {name for name, site in _members(sites).items() if not (site and site.guest)}
    known = {each.subject for each in rule.upheavals}
    foundings = restores(sites, {name: each for name, each in accounts.items() if not each.has_lost_writes})
    if not accounts.keys() >= trusted or any(each.is_recovering for each in accounts.values()):
        return rule.noting(each for each in foundings if each.subject not in known)
    latest = max(each.latest.get(rule.name, 0.0) for each in accounts.values())

    def is_harmless(each: Upheaval) -> bool:
        if each.kind == "join":
            return len(sites) == 1 or rule.name not in accounts.get(each.site, accounts[""]).has
        return each in foundings and each.subject not in known

    news = rule.unaware_of([*joins_and_removals(sites), *restores(sites, accounts)])
    return rule.noting(each if is_harmless(each) else replace(each, spares_until=latest) for each in news)


def restores(sites: Mapping[str, Site], accounts: Mapping[str, Account]) -> list[Upheaval]:
    return [
        restore_of(site, accounts[name].generation)
        for name, site in _members(sites).items()
        if name in accounts
    ]


def restore_of(site: Site | None, generation: int) -> Upheaval:
    site = site or Site("")
    return Upheaval("restore", site.fleet, site.name, site.guest, generation, tenure=site.tenure)


def joins_and_removals(sites: Mapping[str, Site]) -> Iterator[Upheaval]:
    """A removed site is alone, so the others are new to its rules if it rejoins. A guest brings nothing."""
    own = own_site(sites)
    for site in [own] if own and own.removed else sites.values():
        if not (site.guest or site.removed):
            yield Upheaval("join", site.fleet, site.name, False, site.tenure)
        if site.removed or site.tenure:
            yield Upheaval("removal", site.fleet, site.name, site.guest, site.tenure - (not site.removed))


def known_here(sites: Mapping[str, Site], generation: int) -> list[Upheaval]:
    """All but the other sites' restores."""
    return [restore_of(own_site(sites), generation), *joins_and_removals(sites)]


def _members(sites: Mapping[str, Site]) -> dict[str, Site | None]:
    own = own_site(sites)
    return {"": own, **{name: site for name, site in sites.items() if own and are_linked(own, site)}}
