"""Which sites belong to the fleet. No site is special, and none needs another's consent.

Of two records of one name, the one with the higher `rank` holds. So sites that pass on what they know agree
in the end, in whatever order they hear it, and nothing undoes a removal.
"""

import re
import zlib
from collections.abc import Iterable, Mapping

from msgspec import msgpack
from msgspec.structs import replace

from weightline.records.catalog import Change, Deletion
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import MOST_ADDRESSES, Invitation, Site, check_site_name, is_address

Rank = tuple[int, bool, int, int]

MOST_SITES = 1_000
_LONGEST_AUTHORITY = 8_000
_CERTIFICATE = re.compile(r"-----BEGIN CERTIFICATE-----([^-]+)")


def rank(site: Site) -> Rank:
    """The checksum only breaks ties, as when a restored site has used a serial twice."""
    return site.tenure, site.removed, site.serial, zlib.crc32(msgpack.encode(replace(site, own=False)))


def own_site(sites: Mapping[str, Site]) -> Site | None:
    return next((site for site in sites.values() if site.own), None)


def news_in(known: Mapping[str, Site], heard: Iterable[Site]) -> list[Site]:
    """The records to write, given that all of `heard` is believed."""
    own, news = own_site(known), dict[str, Site]()
    for site in heard:
        if own is None or site.fleet != own.fleet:
            continue
        if site.name == own.name and site.tenure > own.tenure:
            site = replace(own, removed=True)
        if (old := news.get(site.name) or known.get(site.name)) is None or rank(site) > rank(old):
            if site.name == own.name and site.since != own.since:
                # It is from an earlier attempt to join, which another site has completed.
                site = replace(own, removed=site.removed, serial=site.serial + 1)
            news[site.name] = replace(site, own=site.name == own.name)
    return list(news.values())


def merged(known: Mapping[str, Site], other: Mapping[str, Site]) -> dict[str, Site]:
    """Two of one cluster's own lists as one. A list from before it last joined, or was named, is void."""
    ours, theirs = own_site(known), own_site(other)
    if ours is None or (theirs and theirs.since > ours.since):
        return dict(other if theirs else known)
    if theirs and (theirs.since, theirs.name) != (ours.since, ours.name):
        return dict(known)
    return {**known, **{site.name: site for site in news_in(known, other.values())}}


def has_moved(known: Mapping[str, Site], other: Mapping[str, Site]) -> bool:
    """Of two of one cluster's own lists, whether the first is of a fleet that it has left for the other's."""
    ours, theirs = own_site(known), own_site(other)
    return bool(
        ours and theirs and len(known) > 1 and ours.fleet != theirs.fleet and ours.since < theirs.since
    )


def is_founder(known: Mapping[str, Site], cluster: str) -> bool:
    """Whether this cluster has always been in its fleet. One that returns is junior to its former self."""
    own = own_site(known)
    if own is None or (own.fleet, own.tenure) != (cluster, 0):
        return False
    return not any(site.removed and site.since < own.since for site in known.values())


def outlasting(sites: Mapping[str, Site], other: Mapping[str, Site]) -> dict[str, Site]:
    """The same list, dated so that `merged` prefers it to the other."""
    if (own := own_site(sites)) is None:
        return {}
    return {**sites, own.name: replace(own, since=max(own.since, (own_site(other) or own).since) + 1)}


def changes_for(known: Mapping[str, Site], other: Mapping[str, Site]) -> list[Change]:
    whole = merged(known, other)
    deletions = [Deletion(Site, name) for name in known if name not in whole]
    return [*deletions, *(site for name, site in whole.items() if site != known.get(name))]


def believed(known: Mapping[str, Site], sender: str, tenure: int, heard: Iterable[Site]) -> list[Site]:
    """What counts of a site's word. A guest says only where it is, who vouches for it, and that it left."""
    teller = known.get(sender)
    if teller is None or teller.removed or teller.tenure != tenure:
        return []
    if not teller.guest:
        return list(heard)
    own_words = (site for site in heard if (site.name, site.tenure) == (sender, tenure))
    return [
        replace(site, region=teller.region, guest=True)
        for site in own_words
        if _is_well_formed(site) and (site.authority == teller.authority or not _twin_of(site, known))
    ]


def are_linked(one: Site, other: Site) -> bool:
    """Guests have nothing to say to each other."""
    return one.name != other.name and not (one.removed or other.removed or (one.guest and other.guest))


def admission(known: Mapping[str, Site], invitation: Invitation | None, applicant: Site, now: float) -> Site:
    """The record with which a cluster joins, or the one that it has, if it asks again."""
    own = own_site(known)
    if own is None or own.removed or invitation is None or invitation.expires_at < now:
        raise _refusal("the invitation has expired or is void; ask for a new one", "invitation_void")
    for kind in ("site", "region"):
        asked, bound = applicant.region if kind == "region" else applicant.name, getattr(invitation, kind)
        if (bound or (invitation.guest and invitation.site)) and asked != bound:
            fixed = f"the {kind} {bound}" if bound else f"no {kind}"
            raise _refusal(f"the invitation is for {fixed}, not for {asked}", "invitation_differs")
    old = known.get(applicant.name)
    site = replace(applicant, own=False, guest=invitation.guest, removed=False, fleet=own.fleet, serial=0)
    if not _is_well_formed(site):
        raise WeightlineError(Code.BAD_REQUEST, "the joining site's addresses or authority are malformed")
    twin = _twin_of(replace(site, name=""), known)
    if old and twin is old and (old.guest, old.region) == (site.guest, site.region):
        return old
    if invitation.used_by:
        raise _refusal(
            f"site {invitation.used_by} has used this invitation; ask for a new one", "invitation_used"
        )
    if twin:
        raise _refusal(
            f"this cluster is in the fleet as site {twin.name}; remove that first", "already_joined"
        )
    check_free(known, site)
    if old is None and len(known) >= MOST_SITES:
        raise WeightlineError(
            Code.TOO_LARGE, f"a fleet has at most {MOST_SITES:,} names; reuse a removed site's"
        )
    # It is the junior site, whatever its clock says.
    since = max([site.since, *(each.since + 0.001 for each in known.values() if not each.guest)])
    return replace(site, tenure=old.tenure + 1 if old else 0, since=since)


def check_free(known: Mapping[str, Site], site: Site) -> None:
    """Sites and regions share one set of names. Either of the two may be left empty."""
    live = [each for each in known.values() if not each.removed]
    for kind, name in (("site", site.name), ("region", site.region)):
        if name:
            check_site_name(kind, name)
    if any(each.name == site.name for each in live):
        raise name_taken(site.name)
    if site.name and any(each.region == site.name for each in (*live, site)):
        raise WeightlineError(Code.NAME_IN_USE, f"{site.name} is a region's name, so no site can have it")
    if site.region and any(each.name == site.region for each in live):
        raise WeightlineError(Code.NAME_IN_USE, f"{site.region} is a site's name, so no region can have it")


def name_taken(name: str) -> WeightlineError:
    message = f"the name {name} is taken; choose another, or free it with `weightline site remove {name}`"
    return WeightlineError(Code.NAME_IN_USE, message)


def _refusal(message: str, cause: str) -> WeightlineError:
    return WeightlineError(Code.CONFLICT, message, cause)


def _is_well_formed(site: Site) -> bool:
    is_small = len(site.authority) <= _LONGEST_AUTHORITY and len(site.controllers) <= MOST_ADDRESSES
    return is_small and bool(site.name) and all(map(is_address, site.controllers))


def _twin_of(site: Site, known: Mapping[str, Site]) -> Site | None:
    """Another site for which one of this one's authorities vouches."""
    others = (each for each in known.values() if each.name != site.name and not each.removed)
    own = _certificates(site)
    return next((each for each in others if own & _certificates(each)), None)


def _certificates(site: Site) -> set[str]:
    return {"".join(body.split()) for body in _CERTIFICATE.findall(site.authority)} | {site.authority}
