"""Where a site's fan-outs meet the other sites. It lives in the leader's guide.

The trees inside a site are planned as ever, and the top of each stripe's tree reads "the origin". Here that
is replaced by the site's `Feed` for the stripe, so one copy enters, over as many machines as it has stripes.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from itertools import cycle, islice
from typing import Protocol
from zlib import crc32

from msgspec.structs import replace

from weightline.policy.fanout import Receiver
from weightline.policy.fanout.stragglers import STARVED
from weightline.policy.sites.leaves import outlet_for
from weightline.policy.sites.origin_order import OriginNeeds
from weightline.policy.sites.places import may_hold
from weightline.policy.sites.trees import SiteTrees, stripes_among_sites
from weightline.records.crossings import Feed, Need, Offer, Outlet
from weightline.records.names import version_of
from weightline.records.plans import TINY_BYTES, Crossing, FetchPlan, Peer, Route, StripeState, site_of
from weightline.records.sites import Site
from weightline.records.versions import Version

LANES = 32
"""The connections with which a site begins a fetch. Each stripe adds more while that makes it faster."""
LEAST_BYTES_A_LANE = 64 * 1024
OFFERED_GATEWAYS = 8
PAUSE_SHARE, LONGEST_PAUSE_S, FASTEST_BYTES_PER_S = 0.02, 0.5, 12.5e9
"""A fetch gives its planner this share of its own time to answer, or all sites would rush the origin."""
DETOURS = 2
SPARE_GATEWAYS = 2
"""Of the site that feeds a stripe. A gateway may answer its controllers, and yet be closed to others."""
LOOK_AROUND_S = 2.0
FINISHED_S = 3.0
"""For so long, the planner is told that the site has its copy."""
STEADY_S = 3.0
_NOBODY = Site("")


class Neighbours(Protocol):
    """The sites' records, and what the summaries say of those that answer."""

    def own(self) -> Site | None:
        """None in a lone cluster."""

    def record_of(self, site: str) -> Site | None: ...

    def offers(self) -> Mapping[str, Offer]: ...

    def holders(self, version: str) -> Mapping[str, Offer]: ...


class _Alone:
    def own(self) -> Site | None:
        return None

    def record_of(self, site: str) -> Site | None:
        return None

    def offers(self) -> Mapping[str, Offer]:
        return {}

    def holders(self, version: str) -> Mapping[str, Offer]:
        return {}


@dataclass
class _Entrance:
    version: Version
    need: Need
    feeds: tuple[Feed, ...]
    wan_bytes_per_s: float
    began_at: float
    detours: tuple[Offer, ...] = ()
    offers: Mapping[str, Offer] = field(default_factory=dict)
    """Those of the sites that have several gateways, without their rates."""
    looked_at: float = -math.inf


class Entrances:
    def __init__(self, link_bytes_per_s: float | None = None, wan_bytes_per_s: float | None = None) -> None:
        self.neighbours: Neighbours = _Alone()
        self.on_need: Callable[[], None] = lambda: None
        """Called when the site begins to fetch a version from outside."""
        self.origin_needs = OriginNeeds()
        self.origin_needs_elsewhere: Callable[[], Iterable[OriginNeeds]] = tuple
        self.gateways: dict[str, str] = {}
        """The addresses of those that answer."""
        self._link_bytes_per_s = link_bytes_per_s or math.inf
        self._wan_bytes_per_s = wan_bytes_per_s or 0
        self._best_seen_bytes_per_s = 0
        self._entrances: dict[str, _Entrance] = {}
        self._finished: dict[str, tuple[Need, float]] = {}
        self._changed: dict[str, None] = {}
        self._put_off: set[str] = set()
        self._ways_out: dict[str, tuple[Peer, ...]] = {}
        """By version, the gateways that a guest has in place of the origin."""

    @property
    def own(self) -> Site:
        return self.neighbours.own() or _NOBODY

    @property
    def intake_bytes_per_s(self) -> float:
        """As configured, since what a busy origin has given says nothing of the link."""
        return min(self._wan_bytes_per_s or math.inf, self._link_bytes_per_s)

    def is_way_out(self, machine: str) -> bool:
        """Whether it is a gateway whose link may not carry a copy for its own site beside one for others."""
        has_both = 0 < 2 * self._wan_bytes_per_s <= self._link_bytes_per_s < math.inf
        return machine in self.gateways and not has_both

    def feeds_others(self, version: str) -> bool:
        return (entrance := self._entrances.get(version)) is not None and any(
            f.relayed for f in entrance.feeds
        )

    def begin_term(self) -> None:
        self.gateways, self._entrances, self._finished, self._changed = {}, {}, {}, {}
        self._put_off, self._ways_out, self.origin_needs = set(), {}, OriginNeeds()

    def put_off(self, versions: Iterable[str]) -> None:
        """The site leaves the trees of versions that wait their turn, so that it holds up no other site."""
        before, self._put_off = self._put_off, set(versions)
        if before - self._put_off:
            self.on_need()

    def needs(self) -> dict[str, Need]:
        """A tiny version would be here before its plan."""
        finished = {name: need for name, (need, _) in self._finished.items()}
        needs = finished | {
            name: each.need for name, each in self._entrances.items() if version_of(name) not in self._put_off
        }
        return {name: need for name, need in needs.items() if need.total_bytes > TINY_BYTES}

    def offer(self) -> Offer:
        """For any version that the site holds."""
        gateways = sorted(self.gateways.items())[:OFFERED_GATEWAYS]
        outlets = tuple(Outlet(self.own.name, *each) for each in gateways)
        return self._offer(outlets, self._wan_bytes_per_s or self._best_seen_bytes_per_s)

    def take(self, advice: Mapping[str, tuple[Feed, ...]]) -> bool:
        """Takes a planner's feeds by version, and says whether any is new."""
        for version, feeds in advice.items():
            if (entrance := self._entrances.get(version)) and feeds and feeds != entrance.feeds:
                entrance.feeds, self._changed[version] = feeds, None
        return bool(self._changed)

    def step(self, now: float) -> list[str]:
        """Returns the versions whose feeds have changed since the last step."""
        self._finished = {
            name: each for name, each in self._finished.items() if abs(now - each[1]) < FINISHED_S
        }
        changed, self._changed = [*self._changed], {}
        return changed

    def concerns(self, version: str, is_held: bool) -> bool:
        """Whether the version's fan-out is fed from outside, or began so."""
        return version in self._entrances or (not is_held and self.neighbours.own() is not None)

    def observe(
        self, version: Version, tops: list[Receiver | None], is_held: bool, spare: Counter[str], now: float
    ) -> None:
        """`tops` has the first machine of each stripe's tree, and `spare` the slots that are left over."""
        entrance, size = self._entrances.get(version.name), version.manifest.bytes
        count = stripes_among_sites(size)
        before = entrance.need.stripes if entrance else (StripeState(math.ceil(size / count)),) * count
        stripes = [
            StripeState(0) if is_held else _entering(tops, s, count) or before[s] for s in range(count)
        ]
        outlets = self._outlets(entrance.need.offer.outlets if entrance else (), spare, count)
        # What a burst shows counts from the next one on, since its planner measures for itself.
        wan = entrance.wan_bytes_per_s if entrance else self._wan_bytes_per_s or self._best_seen_bytes_per_s
        intake = int(min(wan, self._link_bytes_per_s))
        need = Need(size, tuple(stripes), self._offer(outlets, wan), intake, self.own.guest)
        if entrance is None:
            feeds = self._plan_alone(version.name, need, now)
            entrance = self._entrances[version.name] = _Entrance(version, need, feeds, wan, now)
            self.on_need()
        entrance.need = need
        if now > entrance.began_at + STEADY_S and all(
            each.bytes_per_s and each.starved < STARVED for each in stripes
        ):
            rate = sum(each.bytes_per_s for each in stripes)
            self._best_seen_bytes_per_s = max(self._best_seen_bytes_per_s, rate)
        if abs(now - entrance.looked_at) > LOOK_AROUND_S:
            entrance.looked_at, detours = now, self._detours(version)
            offers = {s: Offer("", o.outlets) for s, o in self.neighbours.offers().items() if o.outlets[1:]}
            if (detours, offers) != (entrance.detours, entrance.offers):
                entrance.detours, entrance.offers, self._changed[version.name] = detours, offers, None

    def find_ways_out(self, version: Version) -> None:
        """Call it for each plan. A guest's machines need them if their own peers give nothing."""
        if self.own.guest:
            outlets = (each for offer in self._relays(version) for each in offer.outlets[:SPARE_GATEWAYS])
            peers = self._gateways_at(outlets, version, version.manifest.bytes)
            if self._ways_out.setdefault(version.name, peers) != peers:
                self._ways_out[version.name], self._changed[version.name] = peers, None

    def end(self, version: str, is_held: bool, now: float) -> None:
        self._ways_out.pop(version, None)
        if (entrance := self._entrances.pop(version, None)) and is_held:
            self._finished[version] = (
                replace(entrance.need, stripes=(StripeState(0),) * len(entrance.need.stripes)),
                now,
            )

    def routed(self, version: str, plan: FetchPlan) -> FetchPlan:
        """A machine's plan, with the site's feeds in the origin's place."""
        if entrance := self._entrances.get(version):
            routes = (
                each if each.peers else self._route(entrance, s, each) for s, each in enumerate(plan.routes)
            )
            plan = replace(plan, routes=tuple(routes))
        return self.confined(plan, self._ways_out.get(version, ()))

    def confined(self, plan: FetchPlan, ways_out: tuple[Peer, ...] = ()) -> FetchPlan:
        """A guest never turns to the origin."""
        if not self.own.guest:
            return plan
        routes = (Route(each.peers + each.last_resort, math.inf, ways_out) for each in plan.routes)
        return replace(plan, routes=tuple(routes))

    def _plan_alone(self, version: str, need: Need, now: float) -> tuple[Feed, ...]:
        """What the planner will say if no other site is fetching, so that a lone request does not wait."""
        trees = SiteTrees(len(need.stripes))
        trees.hear(self.own.name, need, now)
        trees.plan(self.neighbours.holders(version), now)
        feeds = trees.feeds.get(self.own.name, (Feed(),))
        if need.total_bytes > TINY_BYTES or need.guest:
            fetch_s = need.total_bytes / (need.bytes_per_s or FASTEST_BYTES_PER_S)
            pause_s = min(PAUSE_SHARE * fetch_s, LONGEST_PAUSE_S)
            return tuple(feed if feed.sources else replace(feed, origin_after_s=pause_s) for feed in feeds)
        # Connections to the origin stay open, so it answers sooner than a gateway would.
        return tuple(Feed(last_resort=feed.sources + feed.last_resort) for feed in feeds)

    def _route(self, entrance: _Entrance, stripe: int, inner: Route) -> Route:
        feed = entrance.feeds[stripe % len(entrance.feeds)]
        further = [*feed.last_resort, *(outlet_for(each, self.own.name, stripe) for each in entrance.detours)]
        for first in [*feed.sources, *further][:1]:
            further += self._spares_for(first, entrance.offers.get(first.site, Offer()), stripe)
        peers = self._peers(entrance, feed.sources)
        last_resort = inner.last_resort + self._peers(entrance, further)
        return Route(
            peers,
            feed.origin_after_s if peers or not feed.sources else 0.0,
            last_resort,
            self._paced_bytes_per_s,
        )

    @property
    def _paced_bytes_per_s(self) -> int:
        return int(self._wan_bytes_per_s) if self._wan_bytes_per_s < self._link_bytes_per_s else 0

    def _spares_for(self, outlet: Outlet, offer: Offer, stripe: int) -> list[Outlet]:
        in_turn = (outlet_for(offer, self.own.name, stripe + step) for step in range(len(offer.outlets)))
        spares = [replace(each, machine=outlet.machine) for each in in_turn if each.gateway != outlet.gateway]
        return spares[:SPARE_GATEWAYS]

    def _relays(self, version: Version) -> list[Offer]:
        """The nearest sites through whose gateways the version may pass."""
        offers, region = self.neighbours.offers(), self.own.region
        able = [site for site, offer in offers.items() if offer.outlets and self._feeder(site, version)]
        able.sort(key=lambda site: (offers[site].region != region, crc32(f"{site} {version.name}".encode())))
        return [offers[site] for site in able[:DETOURS]]

    def _detours(self, version: Version) -> tuple[Offer, ...]:
        """The last resorts that no plan knows of, each through a gateway that need not have the version.

        That gateway reads the origin for a guest, or takes a call from a holder that cannot be dialled.
        """
        own, holders = self.own, self.neighbours.holders(version.name)
        callers = [
            site for site, offer in holders.items() if not offer.outlets and self._feeder(site, version)
        ]
        if not (own.guest or callers):
            return ()
        relays = self._relays(version)
        calls = (
            Offer(outlets=tuple(replace(outlet, machine=f"{caller}/") for outlet in host.outlets))
            for host in (relays[:1] if own.guest or not self.gateways else [self.offer()])
            for caller in callers[:DETOURS]
        )
        return (*(relays if own.guest else ()), *calls)

    def _feeder(self, name: str, version: Version) -> Site | None:
        """That site, if this site's own records let the version pass from there to here."""
        site = self.neighbours.record_of(name)
        if site is None or site.guest:
            return None
        return site if may_hold(site, version.terms) and may_hold(self.own, version.terms) else None

    def _peers(self, entrance: _Entrance, outlets: Iterable[Outlet]) -> tuple[Peer, ...]:
        need = entrance.need
        return self._gateways_at(outlets, entrance.version, need.total_bytes, need.bytes_per_s)

    def _gateways_at(
        self, outlets: Iterable[Outlet], version: Version, size: int, bytes_per_s: int = 0
    ) -> tuple[Peer, ...]:
        return tuple(
            gateway_at(outlet, site, self.own, size, bytes_per_s, is_paced=self._paced_bytes_per_s > 0)
            for outlet in dict.fromkeys(outlets)
            if (site := self._feeder(outlet.site, version))
        )

    def _offer(self, outlets: tuple[Outlet, ...], wan_bytes_per_s: float) -> Offer:
        gateways = max(len({outlet.gateway for outlet in outlets}), 1)
        return Offer(self.own.region, outlets, int(min(wan_bytes_per_s, gateways * self._link_bytes_per_s)))

    def _outlets(self, before: tuple[Outlet, ...], spare: Counter[str], count: int) -> tuple[Outlet, ...]:
        """One for each slot that the site can give. Those that still work stay, since others use them."""
        outlets = [
            each
            for each in before
            if self.gateways.get(each.gateway) == each.address and each.machine in spare
        ]
        if len(outlets) == count or self.own.guest or not (self.gateways and spare):
            return tuple(outlets)
        spare.subtract(outlet.machine for outlet in outlets)
        # A gateway that is fetching needs its own link, so it sends only what it has itself.
        idle = [name for name in self.gateways if name not in spare]
        senders = [name for name in spare if idle or name in self.gateways]
        relays = islice(cycle(idle), len(outlets), None)
        while len(outlets) < count:
            machine = max(senders, key=lambda name: (spare[name], name in self.gateways))
            spare[machine] -= 1
            gateway = machine if machine in self.gateways else next(relays)
            outlets.append(Outlet(self.own.name, gateway, self.gateways[gateway], machine))
        return tuple(outlets)


def gateway_at(
    outlet: Outlet,
    site: Site,
    home: Site,
    version_bytes: int,
    bytes_per_s: int = 0,
    calling: bool = False,
    is_paced: bool = False,
) -> Peer:
    """As a machine of `home` dials it, for one stripe of a version."""
    stripes = stripes_among_sites(version_bytes)
    lanes = max(min(LANES, version_bytes // LEAST_BYTES_A_LANE) // stripes, 1)
    crossing = Crossing(
        site.name,
        outlet.gateway,
        site.authority,
        home.name,
        outlet.machine,
        lanes,
        calling,
        bytes_per_s // stripes,
        is_paced,
    )
    return Peer(f"{site.name}/{outlet.gateway}", f"{site.name}/", outlet.address, crossing)


def _entering(tops: list[Receiver | None], stripe: int, count: int) -> StripeState | None:
    """None if its top has yet to begin, or has just finished."""
    top = tops[stripe % len(tops)]
    feeds = top.work.detail.stripes if top and top.work and top.work.detail else ()
    if len(feeds) == count:
        return replace(feeds[stripe], source=site_of(feeds[stripe].source))
    return StripeState(math.ceil(sum(feed.lacking_bytes for feed in feeds) / count)) if feeds else None
