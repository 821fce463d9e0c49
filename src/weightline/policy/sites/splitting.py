"""Divides replicas among sites by how soon each says that they would be ready."""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from statistics import median
from typing import NamedTuple

from msgspec.structs import replace

from weightline.policy.sites.places import may_hold
from weightline.policy.state import CatalogState
from weightline.records.anywhere import SITE_UNREACHABLE, Offer, RemoteStart, Tier
from weightline.records.reasons import NOT_ALLOWED_HERE, Code, Reason
from weightline.records.sites import Site
from weightline.records.starts import CopySource, StartSpec
from weightline.records.teams import team_asking
from weightline.records.versions import Terms

ROUND_TRIPS_TO_ENTER = 5
"""Before the first bytes of a copy come from another site."""
ASKED_HOLDERS = 16
ASKED_OTHERS = 8
SPARE_ROOM = 2
"""Each of the two kinds is asked until it has so many times the GPUs that are wanted."""
_MOST_TIERS = 20_000
_NAMED_SITES = 3
_TRUE_EVERYWHERE = (Code.BAD_REQUEST, Code.VERSION_RETIRED, Code.VERSION_CONFLICT)


class Pick(NamedTuple):
    offer: Offer
    source: CopySource
    replicas: int
    ready_in_s: float
    harm_s: float
    preempts: bool = False


def eligible(sites: Iterable[Site], terms: Sequence[Terms], regions: Collection[str]) -> list[str]:
    """`regions` may name sites too."""
    within = (site for site in sites if not regions or site.name in regions or site.region in regions)
    return [site.name for site in within if all(may_hold(site, each) for each in terms)]


def shortlist(free_gpus: Mapping[str, int], holders: Collection[str], gpus: int) -> list[str]:
    """The sites to ask first, going by their summaries, so that a request costs little in a large fleet."""
    if len(free_gpus) <= ASKED_HOLDERS + ASKED_OTHERS:
        return list(free_gpus)
    chosen, roomiest = [], sorted(filter(free_gpus.get, free_gpus), key=lambda site: (-free_gpus[site], site))
    for holds, least in (True, ASKED_HOLDERS), (False, ASKED_OTHERS):
        room = 0
        for count, site in enumerate(site for site in roomiest if (site in holders) == holds):
            if count < least or room < SPARE_ROOM * gpus:
                chosen.append(site)
                room += free_gpus[site]
    return chosen


def is_sane(offer: Offer) -> bool:
    seconds = (
        offer.startup_s,
        offer.prestart_s,
        *(s for tier in offer.tiers for s in (tier.pinned_in_s, tier.harm_s)),
    )
    counts = offer.replica_gpus, offer.free_gpus, *(tier.replicas for tier in offer.tiers)
    is_brief = len(offer.tiers) <= _MOST_TIERS and len(repr(offer.reason)) < 10_000
    is_known = all(tier.source in tuple(CopySource) for tier in offer.tiers)
    return is_brief and is_known and min(counts) >= 0 and all(0 <= each < math.inf for each in seconds)


def free_tiers(offers: Iterable[Offer]) -> Iterator[Tier]:
    return (tier for offer in offers for tier in offer.tiers if not tier.preempts)


def preempting_beyond(tiers: Iterable[Tier], free: int) -> Iterator[Tier]:
    """The same places, of which only the first so many are free."""
    for tier in tiers:
        if spared := min(free, tier.replicas):
            yield replace(tier, replicas=spared)
        if spared < tier.replicas:
            yield replace(tier, replicas=tier.replicas - spared, preempts=True)
        free -= spared


def worth_waiting_s(offers: Sequence[Offer], replicas: int) -> float:
    """The most that further offers could take off the mean wait."""
    soonest = sorted((tier.pinned_in_s + tier.harm_s, tier.replicas) for tier in free_tiers(offers))
    total_s, left = 0.0, replicas
    for seconds, count in soonest:
        total_s, left = total_s + seconds * min(left, count), left - min(left, count)
    return math.inf if left else total_s / replicas


def split(offers: Sequence[Offer], replicas: int) -> list[Pick]:
    """The places for up to that many that cost the least waiting, theirs and later starts'."""
    timed = [offer.startup_s for offer in offers if offer.is_timed]
    # A site that has never run the version must not seem quicker for that.
    usual_s = median(timed) if timed else max((offer.startup_s for offer in offers), default=0.0)
    usual_prestart_s = median([offer.prestart_s for offer in offers if offer.prestart_s] or [0.0])
    trips = [offer.round_trip_s for offer in offers if offer.round_trip_s]
    connecting_s = ROUND_TRIPS_TO_ENTER * median(trips) if trips else 0.0
    places = []
    for offer in offers:
        beside_s = offer.round_trip_s + (offer.startup_s if offer.is_timed else usual_s)
        prestart_s = offer.prestart_s or (0.0 if offer.is_timed else usual_prestart_s)
        for tier in offer.tiers:
            pinned_in_s = tier.pinned_in_s + connecting_s * (tier.source is CopySource.ORIGIN)
            ready_in_s = beside_s + max(pinned_in_s, prestart_s)
            places.append(Pick(offer, tier.source, tier.replicas, ready_in_s, tier.harm_s, tier.preempts))
    picks = []
    places.sort(key=lambda each: (each.preempts, each.ready_in_s + each.harm_s, -each.offer.free_gpus))
    for place in places:
        if (count := min(replicas, place.replicas)) > 0:
            picks.append(place._replace(replicas=count))
            replicas -= count
    return picks


def less_promised(offer: Offer, spec: StartSpec, given: Iterable[RemoteStart]) -> Offer:
    """Takes off the places of those among `given` that the site had not booked when it made the offer."""
    unbooked = [
        each.start.spec
        for each in given
        if not each.declined
        and (each.split or (each.told_at[0], each.taken_at) > (offer.generation, offer.revision))
    ]
    if not (unbooked and offer.replica_gpus):
        return offer
    gpus = sum(
        offer.replica_gpus if each.gpus is None else each.gpus * (each.machines or 1) for each in unbooked
    )
    same, room, tiers = sum(each.version == spec.version for each in unbooked), offer.free_gpus - gpus, []
    for tier in offer.tiers:
        room += tier.replicas * offer.replica_gpus * tier.preempts
        count = min(tier.replicas - same, room // offer.replica_gpus)
        same = max(0, same - tier.replicas)
        if count > 0:
            tiers.append(replace(tier, replicas=count))
            room -= count * offer.replica_gpus
    return replace(offer, tiers=tuple(tiers), free_gpus=max(0, offer.free_gpus - gpus))


def first_of(tiers: Sequence[Tier], replicas: int) -> Iterator[Tier]:
    for tier in tiers:
        if replicas > 0:
            yield replace(tier, replicas=min(replicas, tier.replicas))
        replicas -= tier.replicas


def held_to_quota(offer: Offer, spec: StartSpec, state: CatalogState) -> Offer:
    """A guest may not know the quota yet, so the site that asks also counts what it has given to it."""
    team, site = team_asking(spec, state.teams), state.sites.get(offer.site)
    if not (team and site and site.guest):
        return offer

    def resolved(it: StartSpec) -> StartSpec:
        version = state.versions.get(it.version)
        return it.with_defaults(version.gpus, version.terms.machines) if version else it

    given = (each.start.spec for each in state.remote_starts_at.get(site.name, {}).values())
    used = sum(
        resolved(s).replica_gpus for s in given if team_asking(s, state.teams) == team and not s.preemptible
    )
    left, reason = state.quotas.fit(team, resolved(spec), sum(tier.replicas for tier in offer.tiers), used)
    return replace(offer, tiers=tuple(first_of(offer.tiers, left)), reason=reason) if reason else offer


def shortage(offers: Sequence[Offer]) -> Reason:
    """Why the sites could start no more."""
    full = Reason(Code.NO_CAPACITY, "its free GPUs are taken by this request and by others")
    reasons = {offer.site: offer.reason or full for offer in offers}
    if not reasons:
        return Reason(Code.FORBIDDEN, "none of the sites in question may hold its version", NOT_ALLOWED_HERE)
    # The sites that could have run it say most about what is lacking.
    telling = {site: why for site, why in reasons.items() if why.cause != NOT_ALLOWED_HERE} or reasons
    answered = {site: why for site, why in telling.items() if why.cause != SITE_UNREACHABLE} or telling
    kinds = Counter((why.code, why.cause) for why in answered.values())
    code, cause = max(kinds, key=lambda kind: (kind[0] is Code.NO_CAPACITY, kinds[kind]))
    if len(answered) < len(telling) and code not in (Code.NO_CAPACITY, *_TRUE_EVERYWHERE):
        # A site that did not answer may have what the others lack.
        code, cause = Code.NO_CAPACITY, SITE_UNREACHABLE
    named = sorted(telling, key=lambda site: (telling[site].code, telling[site].cause) != (code, cause))
    parts = [f"in {site}, " * bool(site) + telling[site].message for site in named[:_NAMED_SITES]]
    more = f" (nor can {len(named) - _NAMED_SITES} more sites run it)" * (len(named) > _NAMED_SITES)
    return Reason(code, "; ".join(parts) + more, cause)
