"""Fetches as flows. Fan-out is taken to work: every receiver runs near its own link's speed."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import islice
from typing import NamedTuple

from weightline.lab.simulator.clock import VirtualClock
from weightline.lab.workloads.fleet import ORIGIN, Fleet
from weightline.lab.workloads.summary import Crossings
from weightline.records.names import version_of

EFFICIENCY = 0.97
"""The share of a link that a pipelined fan-out delivers."""
LOOK_S = 0.05
"""A question to a controller, and a look at the files of an origin that is near."""
OWN_LOOK_S = 0.002
"""The own origin serves one look after another. It does the same with hashes, as fast as it sends."""
ROUND_TRIPS_TO_BEGIN = 8
"""What connecting, finding the files and widening the reads cost a fetch from the origin."""
_SAMPLED_FLOWS = 8


@dataclass(slots=True, eq=False)
class Flow:
    machine: int
    version: str
    size: int
    on_done: Callable[["Flow"], None]
    is_proof: bool = False
    """It reads the origin for its machine alone, and stores nothing."""
    gives_way: bool = False
    copy: str = ""
    """What it fills. For a part's share, that is not `version`."""
    later_bytes: int = 0
    """What further flows will bring to that copy."""
    room_bytes: float = math.inf
    """It stands still once it has brought so much, until its victims have gone."""
    began_at: float = 0.0
    rate: float = 0.0
    done: float = 0.0
    settled_at: float = 0.0
    lost: bool = False
    """It ended because neither a machine nor the origin has its bytes."""
    turn: int = 0
    """Rises whenever the time of its end changes; negative once it has ended."""

    @property
    def weight(self) -> float:
        """Beside a fetch, a proof for the reserve keeps only one of its sixteen ranges in flight."""
        return 1e-9 if self.done >= self.room_bytes else 1 / 16 if self.gives_way else 1.0

    @property
    def stream(self) -> str:
        """Flows of one stream feed each other."""
        return f"{self.version} for {self.machine}" if self.is_proof else self.version


class Origin:
    """The origin, which shares its rate evenly among the copies that it sends into all the sites."""

    def __init__(self, bytes_per_s: float) -> None:
        self.networks: list[Network] = []
        self.gone: set[str] = set()
        """The versions that it has lost."""
        self.relays = False
        """Whether sites feed each other."""
        self.reliance_s: Callable[[str, str], float | None] = lambda *_: None
        """As that of `Seniors`."""
        self.looks_until = self.hashes_until = 0.0
        self.hashed_at: dict[str, float] = {}
        """By version: when the latest hash that was asked of it ends."""
        self.share = bytes_per_s
        """The rate of one copy, unless its site's link allows less."""
        self._bytes_per_s = bytes_per_s
        self._outages = 0

    @property
    def is_up(self) -> bool:
        return not self._outages

    def count_outage(self, change: int) -> None:
        self._outages += change
        self.review(*self.networks)

    def lose(self, versions: Iterable[str]) -> None:
        self.gone.update(versions)
        self.review(*self.networks)

    def has_lost(self, version: str) -> bool:
        """Whether nothing outside a site could send it."""
        return version in self.gone

    def rate_into(self, network: "Network", stream: str) -> float:
        return min(self.share, network.wan_share) * network.is_connected(stream)

    def take_crossings(self) -> Crossings:
        """The bytes that have entered the sites since the last call."""
        crossings: Crossings = Counter()
        for network in self.networks:
            crossings.update({(ORIGIN, network.site, v): count for v, count in network.origin_bytes.items()})
            network.origin_bytes.clear()
        return crossings

    def review(self, *changed: "Network") -> None:
        """Gives the others what a site behind a narrow link cannot use."""
        pulling = sorted((n for n in self.networks if n.copies_entering), key=lambda n: n.wan_share)
        left, copies = self._bytes_per_s * self.is_up, sum(network.copies_entering for network in pulling)
        share = left
        for network in pulling:
            if network.wan_share >= (share := left / copies):
                break
            left -= network.wan_share * network.copies_entering
            copies -= network.copies_entering
        before, self.share = self.share, share
        for network in changed if share == before else pulling:
            network.rerate_origin()


class Uplink(NamedTuple):
    """A site's path to the origin."""

    origin: Origin
    bytes_per_s: float
    round_trip_s: float
    site: str = ""


class Network:
    """Shares one site's links among the fetches under way, and says when each ends."""

    def __init__(
        self, fleet: Fleet, clock: VirtualClock, has_source: Callable[[str], bool], uplink: Uplink
    ) -> None:
        self._origin, self._wan_bytes_per_s, self._round_trip_s, self.site = uplink
        self._origin.networks.append(self)
        self._flowing_at: dict[str, float] = {}
        """When the first bytes of each version in `entering` come."""
        self._cuts = 0
        self._fleet = fleet
        self._clock = clock
        self.has_source = has_source
        self.links = [fleet.link_of(index) for index in range(fleet.machines)]
        self._on_machine: list[list[Flow]] = [[] for _ in self.links]
        self.of_version: dict[str, dict[Flow, None]] = {}
        self._entering_rack: defaultdict[int, dict[str, int]] = defaultdict(dict)
        self.entering: dict[str, float] = {}
        """Versions that no machine can supply, with the bytes that the origin has sent so far."""
        self.copies: dict[str, None] = {}
        """Those of them that are no proofs."""
        self._offline: set[int] = set()
        self.fetched_bytes = self.proof_bytes = 0.0
        self.origin_bytes: Counter[str] = Counter()
        """By version. Where sites feed each other, it has only the proofs' bytes."""

    @property
    def copies_entering(self) -> int:
        return len(self.entering)

    @property
    def reaches_origin(self) -> bool:
        return self._origin.is_up and not self._cuts

    @property
    def needs_reads(self) -> bool:
        """Whether a proof takes more than a look."""
        return self._fleet.origin_evidence != "look"

    @property
    def wan_share(self) -> float:
        return 0.0 if self._cuts else self._wan_bytes_per_s / max(1, self.copies_entering)

    @property
    def is_cut(self) -> bool:
        return bool(self._cuts)

    def is_connected(self, stream: str) -> bool:
        return self._clock.now >= self._flowing_at[stream]

    @property
    def proofs(self) -> int:
        return len(self.entering) - len(self.copies)

    def demand(self, stream: str) -> float:
        """The best rate at which any of its receivers could take it in."""
        return max(
            map(self._link_share, islice(self.of_version.get(stream, ()), _SAMPLED_FLOWS)), default=0.0
        )

    def evidence_at(self, version: str, size: int, only_look: bool) -> float | None:
        """When the origin would have answered. None if the files must be read across the network."""
        origin, kind, now = self._origin, self._fleet.origin_evidence, self._clock.now
        if not only_look and kind == "read":
            return None
        if kind == "hash" and self.reaches_origin:
            origin.looks_until = now = max(now, origin.looks_until) + OWN_LOOK_S
            if not only_look and origin.hashed_at.get(version, now) <= now:
                origin.hashes_until = max(now, origin.hashes_until) + size / self._fleet.origin_bytes_per_s
                origin.hashed_at[version] = origin.hashes_until
            now = now if only_look else origin.hashed_at[version]
        return now + LOOK_S + ROUND_TRIPS_TO_BEGIN * self._round_trip_s

    def hash_s(self, size: int) -> float:
        """How long the origin would take to hash so much, after what it has been asked for already."""
        queued_s = max(self._origin.hashes_until - self._clock.now, 0)
        return (queued_s + size / self._fleet.origin_bytes_per_s) * (self._fleet.origin_evidence == "hash")

    def reliance_s(self, version: str) -> float | None:
        return None if self.is_lost(version) else self._origin.reliance_s(self.site, version)

    def is_lost(self, version: str) -> bool:
        return version_of(version) in self._origin.gone

    def begin(self, flow: Flow) -> None:
        flow.began_at = flow.settled_at = self._clock.now
        self._on_machine[flow.machine].append(flow)
        self.of_version.setdefault(flow.stream, {})[flow] = None
        self._changed(flow, 1)

    def end(self, flow: Flow) -> None:
        if flow.turn < 0:
            return
        self.settle(flow)
        flow.turn = -1
        self._on_machine[flow.machine].remove(flow)
        del self.of_version[flow.stream][flow]
        if not self.of_version[flow.stream]:
            del self.of_version[flow.stream]
        self._changed(flow, -1)

    def give_room(self, flow: Flow) -> None:
        if flow.turn >= 0:
            self.settle(flow)
            flow.room_bytes, flow.rate, flow.turn = math.inf, 0.0, flow.turn + 1
            self._rerate(self._on_machine[flow.machine])

    def set_online(self, machine: int, online: bool) -> None:
        (self._offline.discard if online else self._offline.add)(machine)
        self._rerate(self._on_machine[machine])
        for version in list(self.of_version):
            self.review_source(version)

    def count_cut(self, change: int) -> None:
        """Begins or ends one cut of the site from the outside."""
        self._cuts += change
        self._origin.review(self)

    def review_source(self, version: str) -> None:
        flows = self.of_version.get(version, {})
        needs_origin = bool(flows) and (next(iter(flows)).is_proof or not self.has_source(version))
        if needs_origin == (version in self.entering):
            return
        for flow in flows:
            self.settle(flow)
        if needs_origin:
            self.entering[version] = max(flow.done for flow in flows)
            self._flowing_at[version] = self._clock.now + ROUND_TRIPS_TO_BEGIN * self._round_trip_s
            if not next(iter(flows)).is_proof:
                self.copies[version] = None
            if self._round_trip_s:
                self._clock.at(self._flowing_at[version], self.rerate_origin, [version])
        else:
            del self.entering[version], self._flowing_at[version]
            self.copies.pop(version, None)
            self._rerate(flows)
        self._origin.review(self)

    def settle(self, flow: Flow) -> None:
        moved = min(flow.size - flow.done, flow.rate * (self._clock.now - flow.settled_at))
        flow.done += moved
        flow.settled_at = self._clock.now
        if flow.is_proof:
            self.proof_bytes += moved
        else:
            self.fetched_bytes += moved
        if flow.done > self.entering.get(stream := flow.stream, flow.size):
            if flow.is_proof or not self._origin.relays:
                self.origin_bytes[version_of(flow.version)] += round(flow.done) - round(self.entering[stream])
            self.entering[stream] = flow.done

    def settle_all(self) -> None:
        for flows in self.of_version.values():
            for flow in flows:
                self.settle(flow)

    def _changed(self, flow: Flow, change: int) -> None:
        self.review_source(flow.stream)
        if self._fleet.rack_bytes_per_s:
            rack = flow.machine % self._fleet.racks
            entering = self._entering_rack[rack]
            before = len(entering)
            if flows := entering.pop(flow.stream, 0) + change:
                entering[flow.stream] = flows
            if len(entering) != before:
                self._rerate(f for flows in self._on_machine[rack :: self._fleet.racks] for f in flows)
        self._rerate(self._on_machine[flow.machine])

    def rerate_origin(self, streams: Iterable[str] = ()) -> None:
        self._rerate(flow for each in streams or self.entering for flow in self.of_version.get(each, ()))

    def _rerate(self, flows: Iterable[Flow]) -> None:
        for flow in flows:
            rate = EFFICIENCY * self._share(flow) if flow.done < flow.room_bytes else 0.0
            if self._finds_nothing(flow):
                rate, flow.lost = 0.0, True
                self._clock.after(0.0, self._finish, flow)
            if rate != flow.rate:
                self.settle(flow)
                flow.rate = rate
                flow.turn += 1
                if rate:
                    left_bytes = min(flow.size, flow.room_bytes) - flow.done
                    self._clock.after(max(0.0, left_bytes) / rate, self._finish, flow, flow.turn)

    def _finds_nothing(self, flow: Flow) -> bool:
        if not (self.is_lost(flow.version) and flow.stream in self.entering and self.reaches_origin):
            return False
        is_lost = flow.is_proof or self._origin.has_lost(flow.version)
        return is_lost and flow.machine not in self._offline and self.is_connected(flow.stream)

    def _share(self, flow: Flow) -> float:
        rate = self._link_share(flow)
        return min(rate, self._origin.rate_into(self, flow.stream)) if flow.stream in self.entering else rate

    def _link_share(self, flow: Flow) -> float:
        if flow.machine in self._offline:
            return 0.0
        # The link's sharers, and one copy into each rack.
        rate = (
            self.links[flow.machine] * flow.weight / sum([f.weight for f in self._on_machine[flow.machine]])
        )
        if uplink := self._fleet.rack_bytes_per_s:
            rate = min(rate, uplink / max(1, len(self._entering_rack[flow.machine % self._fleet.racks])))
        return rate

    def _finish(self, flow: Flow, turn: int | None = None) -> None:
        if flow.turn >= 0 and turn == flow.turn and flow.room_bytes < flow.size:
            self.settle(flow)
            flow.room_bytes = flow.done
            self._rerate(self._on_machine[flow.machine])
        elif flow.turn >= 0 and turn in (flow.turn, None):
            self.end(flow)
            flow.on_done(flow)
