"""Workloads for uneven sites that lie far apart, around one origin."""

import dataclasses
import math
from itertools import combinations
from random import Random
from typing import Literal

from msgspec.structs import replace

from weightline.lab.workloads.fleet import ORIGIN, Fleet, OriginEvidence, RoundTrip, Site
from weightline.lab.workloads.mixed import MixedTraffic
from weightline.lab.workloads.model import (
    Event,
    FaultEvent,
    Model,
    Preload,
    PublishEvent,
    StartEvent,
    UpdateEvent,
    Values,
    Workload,
)
from weightline.lab.workloads.parts import fill_disks, make_model, old_models, popularity

_GPUS = 8
_ROUND_TRIP_MS = (5.0, 340.0)
_REGIONS = ("americas", "europe", "asia", "oceania")
_BUSY_SHARE = 0.8
_QUIET_S = 10.0


def uneven_sites(
    count: int, machines: int, link_bytes_per_s: float, wan_bytes_per_s: tuple[float, float], rng: Random
) -> tuple[tuple[Site, ...], tuple[RoundTrip, ...]]:
    """Sites around a ring, in order of size. A site's links have nothing to do with its size or its place."""
    weights = popularity(count)
    sizes = [2 + int(max(0, machines - 2 * count) * weight / sum(weights)) for weight in weights]
    sizes[0] += max(0, machines - sum(sizes))
    least, most = wan_bytes_per_s
    wans = [round(least * (most / least) ** (rank / max(1, count - 1))) for rank in range(count)]
    rng.shuffle(wans)
    turns = {f"s{index}": rng.random() for index in range(count)}
    sites = tuple(
        Site(name, size, _REGIONS[int(turn * len(_REGIONS))], link_bytes_per_s * rng.choice((1, 1, 2)), wan)
        for (name, turn), size, wan in zip(turns.items(), sizes, wans, strict=True)
    )
    sites = tuple(replace(site, gateways=_gateways_of(site)) for site in sites)
    turns[ORIGIN] = turns["s0"]
    nearest, furthest = _ROUND_TRIP_MS

    def round_trip_ms(one: str, other: str) -> float:
        return round(nearest + (furthest - nearest) * math.sin(math.pi * (turns[one] - turns[other])) ** 2, 1)

    return sites, tuple(RoundTrip(pair, round_trip_ms(*pair)) for pair in combinations(turns, 2))


def _gateways_of(site: Site) -> int:
    """As many as fill its link, and a spare."""
    return min(
        site.machines, 1 + math.ceil((site.wan_bytes_per_s or 0) / (site.link_bytes_per_s or math.inf))
    )


@dataclasses.dataclass(frozen=True)
class SitesBurst:
    """A cold burst in many sites at once. Each site's replicas have its name for a label."""

    about: str
    sites: int = 8
    machines: int = 40
    model_bytes: int = 64 * 10**6
    link_bytes_per_s: float = 6e6
    wan_bytes_per_s: tuple[float, float] = (2e6, 4e6)
    """The slowest and the fastest. A connection gets a tenth of the first; the origin twice the last."""
    bursting_sites: int | None = None
    """Default: all."""
    busy_share: float = _BUSY_SHARE
    replicas_a_machine: float | None = None
    """In place of `busy_share`: the burst's size beside the whole fleet's, as far as its sites have room."""
    values: Values = "random"
    twist: Literal["held", "origin-away", "one-dies", "cut-off"] | None = None
    old_versions: int = 20
    """Those that fill the disks."""
    old_shares: tuple[float, float] = (0.05, 0.2)
    """Their sizes, as shares of the model's."""
    disk_bytes: int | None = None
    """Default: one and a half models."""
    origin_evidence: OriginEvidence = "hash"
    trickle_floors: float = 0.0
    """The sites ask at random times within so many of the slowest one's floors."""
    gateways: int | None = None
    """In each site. Default: as many as fill its link, and a spare."""

    def generate(self, name: str, rng: Random) -> Workload:
        sites, round_trips = uneven_sites(
            self.sites, self.machines, self.link_bytes_per_s, self.wan_bytes_per_s, rng
        )
        fleet = Fleet(
            racks=max(2, self.machines // self.sites // 40),
            gpus=_GPUS,
            disk_bytes=self.disk_bytes or self.model_bytes * 3 // 2,
            origin_bytes_per_s=2 * self.wan_bytes_per_s[1],
            disk_bytes_per_s=2 * self.link_bytes_per_s,
            page_cache_bytes=int(1.1 * self.model_bytes),
            sites=tuple(replace(site, gateways=self.gateways or site.gateways) for site in sites),
            flow_bytes_per_s=self.wan_bytes_per_s[0] / 10,
            round_trips=round_trips,
            controllers=1,
            origin_evidence=self.origin_evidence,
        )
        model = make_model("cold-0:1", self.model_bytes, _GPUS, rng, 0, self.values)
        least, most = (share * self.model_bytes for share in self.old_shares)
        others = old_models(self.old_versions, least, most, rng)
        by_speed = sorted(fleet.sites, key=lambda site: site.wan_bytes_per_s or 0)
        holding = {"held": fleet.sites[::2], "origin-away": by_speed[:1], "cut-off": fleet.sites[:2]}
        holders = {site.indexes.start for site in holding.get(self.twist or "", ())}
        preload = self._fill_disks(fleet, holders, model, others, rng)
        events = self._events(fleet, model, by_speed[-1], rng)
        return Workload(name, fleet, (*others, model), tuple(events), _QUIET_S, preload=preload)

    def _fill_disks(
        self, fleet: Fleet, holders: set[int], model: Model, others: list[Model], rng: Random
    ) -> tuple[Preload, ...]:
        weights, rest = popularity(len(others)), sorted(set(range(fleet.machines)) - holders)
        beside = fill_disks(sorted(holders), fleet.disk_bytes - int(1.03 * model.bytes), others, weights, rng)
        with_model = (replace(disk, versions=(*disk.versions, model.version)) for disk in beside)
        return (*with_model, *fill_disks(rest, fleet.disk_bytes, others, weights, rng))

    def _events(self, fleet: Fleet, model: Model, fastest: Site, rng: Random) -> list[Event]:
        floor_s = self.model_bytes / self.wan_bytes_per_s[0]
        bursting = (
            rng.sample(fleet.sites, min(self.sites, self.bursting_sites))
            if self.bursting_sites
            else fleet.sites
        )
        faults: list[Event] = []
        match self.twist:
            case "origin-away":
                faults = [FaultEvent(_QUIET_S - 1, "cut", ORIGIN, round(2 * floor_s, 3))]
            case "one-dies":
                at_s = _QUIET_S + self.model_bytes / (fastest.wan_bytes_per_s or 0) / 2
                faults = [FaultEvent(round(at_s, 3), "power", f"site:{fastest.name}", round(floor_s, 3))]
            case "cut-off":
                bursting = fleet.sites[:2]
                faults = [FaultEvent(_QUIET_S / 2, "cut", "site:s0", round(3 * floor_s, 3))]
        share, machines = self.busy_share, sum(site.machines for site in bursting)
        if self.replicas_a_machine:
            share = min(share, self.replicas_a_machine * fleet.machines / machines)
        # No replica may end while another waits, even if each site must wait its turn at the origin.
        hold_s = round(len(bursting) * floor_s, 3)
        starts = [
            StartEvent(
                round(_QUIET_S + rng.random() * self.trickle_floors * floor_s, 3),
                model.version,
                max(1, int(share * s.machines)),
                hold_s,
                site=s.name,
                label=s.name,
            )
            for s in bursting
        ]
        return sorted([*faults, *starts], key=lambda event: event.at_s)


@dataclasses.dataclass(frozen=True)
class SitesTraffic:
    """Mixed traffic, of which each site gets a share by its size. Each model is far busier in some sites."""

    about: str
    traffic: MixedTraffic
    sites: int = 4
    machines: int = 48
    anywhere: bool = False

    def generate(self, name: str, rng: Random) -> Workload:
        link = self.traffic.link_bytes_per_s
        sites, round_trips = uneven_sites(self.sites, self.machines, link, (link / 2, 2 * link), rng)
        machines = sum(site.machines for site in sites)
        whole = dataclasses.replace(self.traffic, machines=machines).generate(name, rng)
        fleet = replace(
            whole.fleet, racks=2, sites=sites, flow_bytes_per_s=link / 10, round_trips=round_trips
        )
        families = dict.fromkeys(model.version.partition(":")[0] for model in whole.models)
        tastes = {family: [site.machines * rng.expovariate(1) for site in sites] for family in families}

        def placed(event: Event) -> Event:
            if isinstance(event, FaultEvent):
                return event
            [site] = rng.choices(sites, tastes[event.version.partition(":")[0]])
            if isinstance(event, StartEvent):
                event = replace(event, anywhere=self.anywhere)
            return replace(event, site=site.name)

        return replace(whole, fleet=fleet, events=tuple(map(placed, whole.events)))


@dataclasses.dataclass(frozen=True)
class ReleaseStream:
    """Every site's replicas follow one model's releases. Their updates have the site's name for a label."""

    about: str
    sites: int = 4
    machines: int = 16
    releases: int = 30
    apart_s: float = 6.0
    model_bytes: int = 40 * 10**6
    changed: float = 0.01

    def generate(self, name: str, rng: Random) -> Workload:
        size, link = self.model_bytes, self.model_bytes
        # The slowest site's link stands for 1.25 GB/s, and the origin for a disk that reads 3 GB/s.
        slowest, fastest, origin = link / 20, link / 4, link / 20 * 3 / 1.25
        sites, round_trips = uneven_sites(self.sites, self.machines, link, (slowest, fastest), rng)
        fleet = Fleet(
            gpus=_GPUS,
            disk_bytes=int(2.8 * size),
            origin_bytes_per_s=round(origin),
            sites=sites,
            flow_bytes_per_s=link / 40,
            round_trips=round_trips,
            controllers=1,
        )
        chain, others = [make_model("hot:0", size, 1, rng, 0)], old_models(20, size / 40, size / 10, rng)
        weights, until_s = popularity(len(others)), _QUIET_S + self.releases * self.apart_s
        beside = fill_disks(range(fleet.machines), fleet.disk_bytes - int(1.03 * size), others, weights, rng)
        preload = tuple(replace(disk, versions=(*disk.versions, "hot:0")) for disk in beside)
        events: list[Event] = [
            StartEvent(0.0, "hot:0", s.machines, until_s, site=s.name, label=f"in-{s.name}") for s in sites
        ]
        for number in range(1, self.releases + 1):
            files = tuple(
                replace(f, content=rng.getrandbits(48), base=f.content, changed=self.changed)
                for f in chain[-1].files
            )
            chain.append(replace(chain[-1], version=(version := f"hot:{number}"), files=files))
            at_s, (other,) = _QUIET_S + (number - 1) * self.apart_s, rng.choices(others, weights)
            events.append(PublishEvent(at_s, version))
            events += (
                UpdateEvent(at_s + 2, f"in-{s.name}", version, site=s.name, label=s.name) for s in sites
            )
            events.append(
                StartEvent(at_s, other.version, 1, 1.0, site=rng.choice(sites).name, label="steady")
            )
            if number % 10 == 5:
                events.append(FaultEvent(at_s + 5, "cut", f"site:{rng.choice(sites[1:] or sites).name}", 2.0))
        events.sort(key=lambda event: event.at_s)
        return Workload(name, fleet, (*others, *chain), tuple(events), _QUIET_S, preload=preload)
