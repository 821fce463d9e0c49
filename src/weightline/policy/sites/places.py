"""Which sites may hold a version."""

from collections.abc import Mapping

from weightline.records.reasons import NOT_ALLOWED_HERE, Code, Reason, WeightlineError
from weightline.records.sites import Site, check_site_name
from weightline.records.versions import Terms


def may_hold(site: Site | None, terms: Terms) -> bool:
    """The one rule for every byte of a version. A lone cluster is None.

    A sender must judge by its own record of the other site, and send only the files of that version.
    """
    if site is None:
        return not terms.only_in
    if site.removed and not site.own:
        return False
    if site.guest:
        return site.name in terms.guests
    return not terms.only_in or site.name in terms.only_in or site.region in terms.only_in


def is_guest(sites: Mapping[str, Site]) -> bool:
    return any(site.own and site.guest for site in sites.values())


def not_allowed(version: str, terms: Terms) -> Reason:
    places = ", ".join((*(terms.only_in or ["trusted sites"]), *terms.guests))
    return Reason(Code.FORBIDDEN, f"version {version} may be held only in {places}", NOT_ALLOWED_HERE)


def unknown_version(version: str, site: Site | None) -> Reason:
    """A guest is not told whether such a version exists."""
    if site is None or not site.guest:
        return Reason(Code.UNKNOWN_VERSION, f"unknown version {version}; publish it first")
    if site.removed:
        message = (
            f"this guest has been removed from its fleet, so it can take in no version such as {version}"
        )
        return Reason(Code.FORBIDDEN, message, NOT_ALLOWED_HERE)
    message = f"this site is a guest, and no version {version} admits it; publish one with --allow-guest"
    return Reason(Code.UNKNOWN_VERSION, message, NOT_ALLOWED_HERE)


def check_places(terms: Terms, sites: Mapping[str, Site]) -> None:
    """Refuses what must be a slip, since terms never change. A guest may be named before it is rented."""
    trusted = [site for site in sites.values() if not site.guest and (site.own or not site.removed)]
    known = {name for site in trusted for name in (site.name, site.region) if name}
    for name in (*terms.only_in, *terms.guests):
        check_site_name("site or region", name)
    for name in sorted(set(terms.only_in) - known):
        if name in sites and sites[name].guest:
            if name in terms.guests:
                continue
            problem = f"{name} is a guest, so it needs --allow-guest {name} too"
        elif known:
            problem = f"no trusted site or region is called {name}; there are {', '.join(sorted(known))}"
        else:
            problem = "this cluster is not a site, so it could not hold a version with --only-in"
        raise WeightlineError(Code.BAD_REQUEST, problem, "unknown_site")
    if terms.only_in and known.isdisjoint(terms.only_in):
        problem = "--only-in must name a trusted site or a region too, since guests are fed by those"
        raise WeightlineError(Code.BAD_REQUEST, problem)
    if named := known.intersection(terms.guests):
        problem = f"{min(named)} is a trusted site or a region, and --allow-guest takes a guest's name"
        raise WeightlineError(Code.BAD_REQUEST, problem)


def crowding(sites: Mapping[str, Site]) -> float:
    """By how much each site thins its routine looks at the stores, since the others look there too."""
    return max(1.0, sum(not (each.guest or each.removed) for each in sites.values()) / 8)
