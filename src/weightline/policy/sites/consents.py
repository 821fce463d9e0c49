"""Whose word a proposal needs, and which consents bind a site."""

from collections.abc import Mapping

from weightline.policy.sites.membership import own_site
from weightline.policy.state import CatalogState
from weightline.records.consents import Consent, Proposal
from weightline.records.sites import Site


def member_of(site: Site) -> str:
    """No two tenures of a name share it, so a newcomer inherits no word of a site that was removed."""
    return f"{site.name}.{site.tenure}"


def concerned(sites: Mapping[str, Site], proposal: Proposal) -> list[Site]:
    """Every other trusted site, and the guests that may hold the version."""
    others = (site for site in sites.values() if not (site.own or site.removed))
    return [site for site in others if not site.guest or site.name in proposal.guests]


def awaited(sites: Mapping[str, Site], proposal: Proposal) -> set[str]:
    return {site.name for site in concerned(sites, proposal) if member_of(site) not in proposal.agreed}


def consents_to(state: CatalogState, version: str) -> list[Consent]:
    """Those that stand."""
    return list(state.consents_by_version.get(version, {}).values())


def asker_of(consent: Consent) -> str:
    return consent.asker.split("/")[1]


def has_lost_its_asker(sites: Mapping[str, Site], consent: Consent) -> bool:
    _, name, tenure = consent.asker.split("/")
    return name in sites and (sites[name].tenure, sites[name].removed) > (int(tenure), False)


def is_orphaned(sites: Mapping[str, Site], consent: Consent) -> bool:
    """Whether this site will hear no outcome. The fleet goes on with a call that a removed site took."""
    own = own_site(sites)
    if own is None or own.removed or own.fleet != consent.asker.split("/")[0]:
        return True
    return consent.by_rule and has_lost_its_asker(sites, consent)


def inherited_by(state: CatalogState, newcomer: Site) -> tuple[Consent, ...]:
    """Their askers may finish before they hear of the newcomer, so its inviter's consents bind it too."""
    standing = (each for each in state.consents.values() if each.asker and not each.ended)
    return tuple(each for each in standing if not newcomer.guest or newcomer.name in each.guests)
