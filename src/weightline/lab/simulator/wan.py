"""Copies on their way between sites, stripe by stripe, along the trees that the real planner builds.

Each site's link is shared fairly, each way. A relay sends only what it has received, a hop's delay later.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Hashable, Mapping
from dataclasses import dataclass, field
from statistics import fmean
from zlib import crc32

from msgspec.structs import replace

from weightline.common.chunks import chunk_bytes_for
from weightline.lab.simulator.clock import VirtualClock
from weightline.lab.simulator.network import EFFICIENCY, ROUND_TRIPS_TO_BEGIN, Network, Origin
from weightline.lab.workloads.fleet import ORIGIN, Fleet, Site, round_trips_s
from weightline.lab.workloads.model import Model
from weightline.lab.workloads.summary import Crossings
from weightline.policy.sites.desk import TICK_S, Desk
from weightline.policy.sites.splitting import ROUND_TRIPS_TO_ENTER
from weightline.policy.sites.trees import stripes_among_sites
from weightline.records import sites
from weightline.records.crossings import Feed, Need, Offer, Outlet
from weightline.records.names import version_of
from weightline.records.plans import StripeState

_REPORT_S = 0.5
"""How often a site tells the planner of its stripes. Rates are worked out again at least as often."""
_GATHER_S = 0.1
"""From a start until its site has told the planner, beside the round trip."""
_ROUND_TRIPS_TO_IMPORT = 2
_NOTICE_LOSS_S = 2.0
_LEAST_STEP_S = 0.01
_WHOLE_SHARE = 0.999
_LISTED_WITHIN_S = 2.0
"""A copy that has arrived goes on feeding others while its catalog has yet to list it."""
_LEAST_CONNECTIONS = 16
_PROOFS = ""
_FEW_PROOFS = 50
_PROOFS_TOLERANCE = 0.03


@dataclass(slots=True, eq=False)
class _Stripe:
    entry: "_Entry"
    number: int
    done: float
    source: str | None = None
    flows_at: float = 0.0
    """When the first bytes from that source come."""
    unfed_since: float = math.inf
    rate: float = 0.0
    starved: float = 0.0


@dataclass(slots=True, eq=False)
class _Entry:
    """One copy that enters one site, or all of that site's proofs."""

    site: str
    version: str
    is_proof: bool
    stripe_bytes: float
    planned_at: float
    stripes: list[_Stripe] = field(default_factory=list)
    feeds: tuple[Feed, ...] = ()

    @property
    def chunk_bytes(self) -> int:
        return 0 if self.is_proof else chunk_bytes_for(int(self.stripe_bytes))

    @property
    def rate(self) -> float:
        lacking = [stripe.rate for stripe in self.stripes if stripe.done < self.stripe_bytes]
        return sum(lacking) if lacking else math.inf


class Wan(Origin):
    """Takes the origin's place where sites feed each other."""

    def __init__(self, fleet: Fleet, clock: VirtualClock, saved: Mapping[str, Model]) -> None:
        super().__init__(fleet.origin_bytes_per_s)
        self.relays = True
        self._fleet, self._clock, self._saved = fleet, clock, saved
        self._sites = {site.name: site for site in fleet.sites}
        self._offers = {
            site.name: _offer_of(site, site.link_bytes_per_s or fleet.link_bytes_per_s)
            for site in fleet.sites
        }
        self._round_trips_s = round_trips_s(fleet.round_trips)
        self._by_site: dict[str, Network] = {}
        self._entries: dict[tuple[str, str], _Entry] = {}
        """By site and stream."""
        self._records = {site.name: sites.Site(site.name, site.region or "") for site in fleet.sites}
        self._desk, self._awaits_plan = Desk(self._holders_of), False
        self._heard: dict[tuple[str, str], Need] = {}
        """By site and version."""
        self._crossed: defaultdict[tuple[str, str, str | None], float] = defaultdict(float)
        self._settled_at = self._planned_at = 0.0
        self._step_at = math.inf
        self._arrived_at: dict[tuple[str, str], float] = {}
        self._told: dict[tuple[str, str], float] = {}
        """The rates that the sites' flows have."""

    def review(self, *changed: Network) -> None:
        """Among thousands of proofs, the end of one hardly changes the others' rates."""
        is_urgent = any((each.site, name) not in self._entries for each in changed for name in _streams(each))
        proofs = sum(each.proofs for each in self.networks)
        self._step_in(0.0 if is_urgent else proofs // _FEW_PROOFS * _LEAST_STEP_S)

    def _step_in(self, delay_s: float) -> None:
        if (at := self._clock.now + delay_s) < self._step_at:
            self._step_at = at
            self._clock.at(at, self._step, at)

    def rate_into(self, network: Network, stream: str) -> float:
        if stream in network.copies:
            return entry.rate if (entry := self._entries.get((network.site, stream))) else 0.0
        pool, proofs = self._entries.get((network.site, _PROOFS)), network.proofs
        return pool.rate / proofs if pool and network.is_connected(stream) else 0.0

    def has_lost(self, version: str) -> bool:
        return version_of(version) in self.gone and not any(
            network.has_source(version) for network in self.networks
        )

    def take_crossings(self) -> Crossings:
        self._settle()
        crossed, self._crossed = self._crossed, defaultdict(float)
        return super().take_crossings() + Counter({way: round(count) for way, count in crossed.items()})

    def _step(self, at: float) -> None:
        if at != self._step_at:
            return
        now, before, self._step_at = self._clock.now, self._entries, math.inf
        self._by_site = self._by_site or {network.site: network for network in self.networks}
        self._settle()
        wanted = [(network.site, stream) for network in self.networks for stream in _streams(network)]
        self._entries = {key: self._entries.get(key) or self._enter(*key) for key in wanted}
        for key in [key for key in before if key not in self._entries]:
            if fmean(stripe.done for stripe in before[key].stripes) > _WHOLE_SHARE * before[key].stripe_bytes:
                self._arrived_at[key] = now
        begun = any(self._planned_at < entry.planned_at <= now for entry in self._entries.values())
        has_news = begun or self._awaits_plan or before.keys() - self._entries.keys()
        if has_news or now >= self._planned_at + _REPORT_S:
            self._plan()
        lacking = [
            s for entry in self._entries.values() for s in entry.stripes if s.done < entry.stripe_bytes
        ]
        flowing = [stripe for stripe in lacking if self._connect(stripe)]
        self._share_links(flowing)
        due = [
            now + (each.entry.stripe_bytes - each.done) / (EFFICIENCY * each.rate)
            for each in flowing
            if each.rate
        ]
        due += [at for stripe in lacking for at in (stripe.flows_at, stripe.entry.planned_at) if at > now]
        step_s = max(
            _LEAST_STEP_S, min([TICK_S if self._awaits_plan else _REPORT_S, *(at - now for at in due)])
        )
        self._hold_behind_feeders(flowing, step_s)
        self._tell_networks()
        if any(not stripe.entry.is_proof or not stripe.rate for stripe in lacking):
            self._step_in(step_s)

    def _tell_networks(self) -> None:
        before, self._told = self._told, {}
        for (site, stream), entry in self._entries.items():
            network, old = self._by_site[site], before.get((site, stream), -1.0)
            rate = entry.rate / (network.proofs if entry.is_proof else 1)
            if self.gone or not math.isclose(rate, old, rel_tol=_PROOFS_TOLERANCE * entry.is_proof):
                old = rate
                network.rerate_origin(() if entry.is_proof else [stream])
            self._told[site, stream] = old

    def _settle(self) -> None:
        span_s, self._settled_at = self._clock.now - self._settled_at, self._clock.now
        for entry in self._entries.values():
            for stripe in entry.stripes:
                if stripe.rate and stripe.source and not entry.is_proof:
                    moved, left = EFFICIENCY * stripe.rate * span_s, entry.stripe_bytes - stripe.done
                    self._crossed[stripe.source, entry.site, version_of(entry.version)] += min(moved, left)
                    stripe.done = entry.stripe_bytes if moved > left - 0.5 else stripe.done + moved

    def _enter(self, site: str, stream: str) -> _Entry:
        if stream == _PROOFS:
            pool = _Entry(site, "", True, math.inf, 0.0, feeds=(Feed(),))
            pool.stripes = [_Stripe(pool, 0, 0.0, ORIGIN)]
            return pool
        flow = max(self._by_site[site].of_version[stream], key=lambda flow: flow.done)
        count = stripes_among_sites(
            flow.size if flow.version not in self._saved else self._saved[flow.version].bytes
        )
        planner = self._fleet.sites[crc32(stream.encode()) % len(self._sites)].name
        trips = _ROUND_TRIPS_TO_IMPORT * ((site, stream) not in self._arrived_at)
        delay_s = _GATHER_S + self._round_trip_s(site, planner) + trips * self._round_trip_s(site, ORIGIN)
        entry = _Entry(site, flow.version, False, flow.size / count, self._clock.now + delay_s)
        entry.stripes = [_Stripe(entry, number, flow.done / count) for number in range(count)]
        return entry

    def _plan(self) -> None:
        """One desk stands in for all the sites that plan."""
        now = self._planned_at = self._clock.now
        needs: defaultdict[str, dict[str, Need]] = defaultdict(dict)
        for (site, version), need in self._heard.items():
            if (site, version) not in self._entries and not (network := self._by_site[site]).is_cut:
                done = replace(need, stripes=(StripeState(0),) * len(need.stripes))
                needs[site] |= {version: done} if self._holds(network, version) else {}
        self._heard = {}
        for entry in self._entries.values():
            if not entry.is_proof and entry.planned_at <= now and self._can_send(entry.site, entry.version):
                need = self._need_of(entry)
                needs[entry.site][entry.version] = self._heard[entry.site, entry.version] = need
        interim = {site: self._desk.hear(self._records[site], each, now) for site, each in needs.items()}
        self._desk.plan(now)
        feeds = {site: self._desk.feeds(site, each) for site, each in needs.items()}
        self._awaits_plan = any(version not in feeds[site] for site, version in self._heard)
        for entry in self._entries.values():
            if (entry.site, entry.version) in self._heard:
                entry.feeds = (interim[entry.site] | feeds[entry.site]).get(entry.version, entry.feeds)

    def _holders_of(self, version: str) -> dict[str, Offer]:
        return {
            n.site: self._offers[n.site] for n in self.networks if self._holds(n, version) and not n.is_cut
        }

    def _need_of(self, entry: _Entry) -> Need:
        stripes = tuple(
            StripeState(
                math.ceil(entry.stripe_bytes - stripe.done),
                None if stripe.source == ORIGIN else stripe.source,
                round(EFFICIENCY * stripe.rate),
                stripe.starved,
                max(0.0, self._clock.now - stripe.flows_at) if stripe.source else 0.0,
                not self._can_send(ORIGIN, entry.version),
            )
            for stripe in entry.stripes
        )
        offer, site = self._offers[entry.site], self._sites[entry.site]
        intake = min(offer.bytes_per_s, site.link_bytes_per_s or self._fleet.link_bytes_per_s)
        return Need(round(entry.stripe_bytes * len(stripes)), stripes, offer, round(intake))

    def _holds(self, network: Network, version: str) -> bool:
        arrived_at = self._arrived_at.get((network.site, version), -math.inf)
        return self._clock.now < arrived_at + _LISTED_WITHIN_S or network.has_source(version)

    def _can_send(self, site: str, version: str) -> bool:
        if site == ORIGIN:
            return self.is_up and version_of(version) not in self.gone
        network = self._by_site[site]
        return not network.is_cut and (self._holds(network, version) or network.demand(version) > 0)

    def _connect(self, stripe: _Stripe) -> bool:
        """Follows its feed as a receiver does. Returns whether bytes can come."""
        entry, now, stripe.rate = stripe.entry, self._clock.now, 0.0
        if not entry.feeds or self._by_site[entry.site].is_cut:
            return False
        feed = entry.feeds[stripe.number % len(entry.feeds)]
        is_fed = stripe.source is not None and self._can_send(stripe.source, entry.version)
        stripe.unfed_since = math.inf if is_fed else min(stripe.unfed_since, now)
        if not is_fed and stripe.source and now < stripe.unfed_since + _NOTICE_LOSS_S:
            return False
        is_planned = not (feed.sources or feed.origin_after_s)
        may_pull = is_planned or stripe.source == ORIGIN or now >= stripe.unfed_since + feed.origin_after_s
        order = [*(o.site for o in feed.sources), *[ORIGIN] * may_pull, *(o.site for o in feed.last_resort)]
        source = next((site for site in order if self._can_send(site, entry.version)), None)
        if source != stripe.source:
            stripe.source = source
            stripe.flows_at = now + self._connecting_s(entry, source or entry.site)
        return source is not None and now >= stripe.flows_at

    def _connecting_s(self, entry: _Entry, source: str) -> float:
        """As measured on live runs. The origin sends the first chunk over one connection."""
        trip_s = self._round_trip_s(entry.site, source)
        if source != ORIGIN:
            return ROUND_TRIPS_TO_ENTER * trip_s
        return max(
            ROUND_TRIPS_TO_BEGIN * trip_s, entry.chunk_bytes / (self._fleet.flow_bytes_per_s or math.inf)
        )

    def _share_links(self, flowing: list[_Stripe]) -> None:
        """A full link is shared by connections. There a proof keeps one, and a copy as many as it needs."""
        users: defaultdict[Hashable, dict[_Stripe, float]] = defaultdict(dict)
        room: dict[Hashable, float] = {}
        links_of: dict[_Stripe, dict[Hashable, float]] = {}
        for stripe in flowing:
            entry, sender = stripe.entry, self._offers.get(stripe.source or "")
            network = self._by_site[entry.site]
            if entry.is_proof:
                demand, connections = network.proofs * self._fleet.link_bytes_per_s, float(network.proofs)
            else:
                demand = room.get(entry) or network.demand(entry.version)
                connections = max(_LEAST_CONNECTIONS, demand / (self._fleet.flow_bytes_per_s or math.inf))
            links_of[stripe] = links = {
                (stripe.source, "out"): sender.bytes_per_s if sender else self._fleet.origin_bytes_per_s,
                (entry.site, "in"): self._sites[entry.site].wan_bytes_per_s or math.inf,
                entry: demand,
            }
            room |= links
            for link in links:
                users[link][stripe] = connections / len(entry.stripes)
        while users:
            rates = {link: max(0.0, room[link]) / sum(sharers.values()) for link, sharers in users.items()}
            narrowest = min(rates, key=rates.__getitem__)
            for stripe, connections in list(users[narrowest].items()):
                stripe.rate = rates[narrowest] * connections
                for link in links_of[stripe]:
                    room[link] -= stripe.rate
                    del users[link][stripe]
                    if not users[link]:
                        del users[link]

    def _hold_behind_feeders(self, flowing: list[_Stripe], step_s: float) -> None:
        unheld = dict.fromkeys(flowing)

        def hold(stripe: _Stripe) -> None:
            del unheld[stripe]
            entry, stripe.starved = stripe.entry, 0.0
            if (relay := self._entries.get((stripe.source or "", entry.version))) is None or not stripe.rate:
                return
            if (feeder := relay.stripes[stripe.number]) in unheld:
                hold(feeder)
            if feeder.done < relay.stripe_bytes:
                # Every connection of the stripe carries a part of each chunk.
                hop_s = self._round_trip_s(entry.site, relay.site) / 2 + entry.chunk_bytes / stripe.rate
                ahead = feeder.done + EFFICIENCY * feeder.rate * (step_s - hop_s) - stripe.done
                allowed = min(stripe.rate, max(0.0, ahead) / step_s / EFFICIENCY)
                stripe.rate, stripe.starved = allowed, 1 - allowed / stripe.rate

        while unheld:
            hold(next(iter(unheld)))

    def _round_trip_s(self, one: str, other: str) -> float:
        return self._round_trips_s.get(frozenset((one, other)), 0.0)


def _streams(network: Network) -> list[str]:
    return [*network.copies, *[_PROOFS] * bool(network.proofs)]


def _offer_of(site: Site, link_bytes_per_s: float) -> Offer:
    """It has as many gateways as fill its link, if it has the machines."""
    bytes_per_s = min(site.wan_bytes_per_s or math.inf, site.machines * link_bytes_per_s)
    gateways = range(min(site.machines, math.ceil(bytes_per_s / link_bytes_per_s), 8))
    return Offer(
        site.region or "", tuple(Outlet(site.name, f"m{index}", "") for index in gateways), round(bytes_per_s)
    )
