"""The scheduler's part in a simulation: it carries out the planner's decisions and times each replica."""

from collections import Counter
from dataclasses import dataclass, field
from random import Random

from msgspec.structs import replace

from weightline.chunks import chunk_bytes_for
from weightline.lab.simulator.clock import Clock
from weightline.lab.simulator.machine import SimulatedMachine, World
from weightline.lab.simulator.network import Network
from weightline.lab.workloads.model import Model, StartEvent, Workload
from weightline.lab.workloads.summary import Sample
from weightline.policy.agent.layout import Budget
from weightline.policy.planner import Planner, PlannerSettings, Spot
from weightline.policy.state import CatalogState
from weightline.records.catalog import Change, Deletion
from weightline.records.machines import Inventory, Machine, MachineSpec
from weightline.records.manifests import MANIFEST_FORMAT, FileEntry, Manifest
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Report
from weightline.records.starts import Start, StartSpec, State
from weightline.records.versions import Version

LAUNCH_S = 0.04
"""Commits, messages and the start of the server's process, as `bench` measures them."""
_SLOW_SHARE = 0.6
_SLOW_NOTICED_S = 2.0
_RUNTIME = "checksum"


@dataclass(slots=True, eq=False)
class Replica:
    event: StartEvent
    start: Start
    machine: SimulatedMachine | None = None
    fetch_wait_s: float = 0.0
    fetched: bool = False
    ready: bool = False
    rejected_by: list[str] = field(default_factory=list)


def _manifest(model: Model) -> Manifest:
    files = (
        FileEntry(file.path, file.bytes, "", chunk_bytes_for(file.bytes), f"{file.content}-{file.bytes}")
        for file in model.files
    )
    return Manifest(MANIFEST_FORMAT, model.version, tuple(sorted(files, key=lambda file: file.path)))


class SimulatedCluster:
    def __init__(self, workload: Workload, settings: PlannerSettings, clock: Clock, rng: Random) -> None:
        fleet = self._fleet = workload.fleet
        self._clock = clock
        self._verify = settings.policy != "kubernetes"
        self.state = CatalogState()
        self.planner = Planner(self.state, settings, rng)
        self.network = Network(fleet, clock, self._has_source)
        self.manifests = {model.version: _manifest(model) for model in workload.models}
        sizes = {model.version: sum(model.distinct_files().values()) for model in workload.models}
        world = World(fleet, clock, self.network, self.manifests, sizes, self._copies_changed, self._hear)
        self.machines = [SimulatedMachine(index, world) for index in range(fleet.machines)]
        self._by_name = {machine.name: machine for machine in self.machines}
        self._replicas: dict[str, Replica] = {}
        self._unadvanced: dict[SimulatedMachine, None] = {}
        self._serial = 0
        self.offline: set[str] = set()
        self.samples: list[Sample] = []
        self.unready = 0
        self.violations = 0
        self.used_copies: set[tuple[str, str]] = set()
        weights_bytes = Budget.of_cap(fleet.disk_bytes).weights_bytes
        for machine in self.machines:
            rack = f"r{machine.index % fleet.racks}"
            spec = MachineSpec(
                rack, fleet.gpus, weights_bytes, fleet.disk_bytes, "", {_RUNTIME: ()}, _RUNTIME
            )
            self._apply(Machine(machine.name, spec, 1, ""))
            self.planner.set_usable(machine.name, True)
        self.planner.lead(clock.now)

    def _apply(self, change: Change) -> None:
        self.planner.changed(*self.state.apply(change), self._clock.now)

    def publish(self, model: Model) -> None:
        now = self._clock.now
        self._apply(Version(model.version, self.manifests[model.version], model.gpus, now, model.warm, now))

    def retire(self, version: str) -> None:
        self._apply(replace(self.state.versions[version], retired=True))

    def request(self, event: StartEvent) -> None:
        version = self.state.versions[event.version]
        spec = StartSpec(event.version, version.gpus)
        self.planner.requested(spec, event.replicas, self._clock.now)
        for _ in range(event.replicas):
            self._serial += 1
            replica = Replica(event, Start(str(self._serial), spec, State.QUEUED, self._clock.now))
            spot = None if version.retired else self.planner.place(spec, self._clock.now)
            if isinstance(spot, Spot):
                self._replicas[replica.start.name] = replica
                self.unready += 1
                self._attempt(replica, spot)
            else:
                self.samples.append(Sample(event.version, event.at_s, None, refused=True))

    def step(self) -> None:
        """What the scheduler does after each batch."""
        now = self._clock.now
        for start, spot in self.planner.moves(now):
            self._attempt(self._replicas[start.name], spot)
        for name, wants in self.planner.wants(now).items():
            self._by_name[name].guide(wants)
        while self._unadvanced:
            next(iter(self._unadvanced)).advance()

    def _attempt(self, replica: Replica, spot: Spot) -> None:
        self._leave(replica)
        start = replica.start
        machine = replica.machine = self._by_name[spot.machine]
        taken = {gpu for other in self.state.starts_on[spot.machine].values() for gpu in other.gpus}
        self.violations += len(spot.gpus) != start.spec.gpus or not taken.isdisjoint(spot.gpus)
        replica.start = replace(start, machine=spot.machine, gpus=spot.gpus, attempt=start.attempt + 1)
        self._apply(replica.start)
        machine.awaited[start.spec.version] += 1
        if machine.store.listed(start.spec.version) and machine.name not in self.offline:
            self._launch(replica, machine)
        else:
            replica.fetched |= spot.fetch
            self._unadvanced[machine] = None
            if self.network.links[machine.index] < _SLOW_SHARE * self._fleet.link_bytes_per_s:
                self._clock.after(_SLOW_NOTICED_S, self._notice_slow, start.spec.version)

    def _leave(self, replica: Replica) -> None:
        machine, version = replica.machine, replica.start.spec.version
        if machine and replica.start.state is State.QUEUED:
            machine.awaited -= Counter((version,))
            self._unadvanced[machine] = None
        elif machine:
            machine.unpin(version)

    def _launch(self, replica: Replica, machine: SimulatedMachine) -> None:
        event = replica.event
        machine.awaited -= Counter((event.version,))
        replica.fetch_wait_s = self._clock.now - replica.start.created_at if replica.fetched else 0.0
        replica.start = replace(replica.start, state=State.RUNNING)
        self._apply(replica.start)
        self.used_copies.add((machine.name, event.version))
        self._clock.at(machine.pin(event.version, self._verify) + LAUNCH_S, self._ready, replica)

    def _ready(self, replica: Replica) -> None:
        event = replica.event
        if replica.start.name in self._replicas:
            replica.ready = True
            self.unready -= 1
            wait_s, moved = self._clock.now - event.at_s, replica.start.attempt > 1
            self.samples.append(
                Sample(event.version, event.at_s, wait_s, replica.fetch_wait_s, replica.fetched, moved=moved)
            )
            self._clock.after(event.hold_s, self._end, replica)

    def _end(self, replica: Replica) -> None:
        if self._replicas.pop(replica.start.name, None):
            self._leave(replica)
            self._apply(Deletion(Start, replica.start.name))
            if not replica.ready:
                self.unready -= 1
                self.samples.append(
                    Sample(replica.event.version, replica.event.at_s, None, fetched=replica.fetched)
                )

    def _replicas_on(self, machine: SimulatedMachine) -> list[Replica]:
        return [self._replicas[name] for name in self.state.starts_on[machine.name]]

    def _place_again(self, replica: Replica, avoid: list[str]) -> bool:
        spot = self.planner.place(replica.start.spec, self._clock.now, avoid)
        if isinstance(spot, Spot):
            self._attempt(replica, spot)
        return isinstance(spot, Spot)

    def _copies_changed(self, machine: SimulatedMachine) -> None:
        self._unadvanced.pop(machine, None)
        if machine.name in self.offline:
            return
        versions, store = machine.versions(), machine.store
        known = self.state.inventories.get(machine.name)
        if known is None or known.versions != versions:
            self._apply(Inventory(machine.name, 1, 0, versions, ""))
            for version in [version for version in versions[-4:] if version in self.network.of_version]:
                self.network.review_source(version)
        self.violations += store.ledger.used_bytes > store.ledger.capacity_bytes
        self.violations += any(not store.listed(version) for version in machine.pinned)
        failures, store.failures = store.failures, {}
        for replica in self._replicas_on(machine) if machine.awaited else ():
            if replica.start.state is State.QUEUED and store.listed(replica.event.version):
                self._launch(replica, machine)
            elif replica.start.state is State.QUEUED and replica.event.version in failures:
                self._rejected(replica, machine, failures[replica.event.version])

    def _rejected(self, replica: Replica, machine: SimulatedMachine, reason: Reason) -> None:
        replica.rejected_by.append(machine.name)
        version = self.state.versions[replica.event.version]
        if reason.code is Code.ORIGIN_CHANGED:
            self._apply(replace(version, origin_broken=True))
            self._end(replica)
        elif not self._place_again(replica, replica.rejected_by):
            self._end(replica)

    def _hear(self, report: Report) -> None:
        if report.machine not in self.offline:
            self.planner.heard(report, self._clock.now)

    def _has_source(self, version: str) -> bool:
        return any(name not in self.offline for name in self.state.holders[version])

    def _notice_slow(self, version: str) -> None:
        """Stands in for the fan-out, which sees a slow receiver by comparing it with the others."""
        flows, links = self.network.of_version.get(version, {}), self.network.links
        fastest = max((links[flow.machine] for flow in flows), default=0.0)
        self.planner.set_slow(
            version, [f"m{f.machine}" for f in flows if links[f.machine] < _SLOW_SHARE * fastest]
        )

    def set_online(self, machine: SimulatedMachine, online: bool) -> None:
        (self.offline.discard if online else self.offline.add)(machine.name)
        self.network.set_online(machine.index, online)
        if online:
            self.planner.set_usable(machine.name, True)
            self._unadvanced[machine] = None

    def notice_silence(self, machines: list[SimulatedMachine]) -> None:
        silent = [machine for machine in machines if machine.name in self.offline]
        for machine in silent:
            self.planner.set_usable(machine.name, False)
        for replica in [replica for machine in silent for replica in self._replicas_on(machine)]:
            if replica.start.state is State.QUEUED:
                self._place_again(replica, [])

    def crash(self, machine: SimulatedMachine, wipe: bool) -> None:
        for replica in self._replicas_on(machine):
            if replica.start.state is not State.QUEUED:
                self._end(replica)
        machine.reboot(wipe)
