"""Joins the real scheduler to simulated machines, carries out what it commits and times each replica."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from itertools import count
from random import Random

from msgspec.structs import replace

from weightline.common.chunks import chunk_bytes_for
from weightline.lab.baseline import Baseline, Serverless, chooser_for
from weightline.lab.simulator.attaching import Attaching
from weightline.lab.simulator.clock import VirtualClock
from weightline.lab.simulator.custody import Dispatcher
from weightline.lab.simulator.deltas import SiteDeltas, modelled_delta
from weightline.lab.simulator.machine import SimulatedMachine, World
from weightline.lab.simulator.network import Network, Uplink
from weightline.lab.simulator.standbys import SimulatedStandbys, StandbyScheduler
from weightline.lab.simulator.updating import SimulatedDeployment
from weightline.lab.workloads.model import AttachEvent, Awaited, Fleet, Model, StartEvent, UpdateEvent
from weightline.lab.workloads.summary import Sample
from weightline.policy.agent.layout import DiskBudget
from weightline.policy.planner import Planner, PlannerSettings
from weightline.policy.scheduler import SchedulerSettings
from weightline.policy.scheduler.scheduler import SWEEP_S
from weightline.records import commands
from weightline.records.anywhere import Offer
from weightline.records.attachments import Target
from weightline.records.guidance import Guidance
from weightline.records.levels import LEVEL
from weightline.records.loads import Ability, Prestart
from weightline.records.machines import Inventory, Machine, MachineSpec
from weightline.records.manifests import MANIFEST_FORMAT, FileEntry, Manifest
from weightline.records.names import version_of
from weightline.records.parts import part_manifests
from weightline.records.reasons import Code, Reason
from weightline.records.reports import ALIVE, Holding, Meeting, Phase, Presence, Report
from weightline.records.sites import Site
from weightline.records.starts import PREEMPTED, EndedStart, Start, StartSpec, State
from weightline.records.versions import Terms

LAUNCH_S = 0.04
"""Commits, messages and the start of the server's process, as `bench` measures them."""
_ASK_AGAIN_S = 0.02
_SLOW_SHARE = 0.6
_SLOW_NOTICED_S = 2.0
_RUNTIME = "checksum"
_MOST_ROUNDS = 2_000


@dataclass(slots=True, eq=False)
class SimulatedReplica:
    """One start, as its machine's agent would see it. A group has one too, beside its members'."""

    event: StartEvent
    start: Start
    at_s: float
    until_s: float = math.inf
    """When its hold ends."""
    machine: SimulatedMachine | None = None
    phase: Phase = Phase.WAITING
    reason: Reason | None = None
    fetch_wait_s: float = 0.0
    loaded_at: float = 0.0
    has_gpus_at: float = math.inf
    """When a prestart can have begun."""
    ready: bool = False
    estimate_s: float | None = None


class _WantsOnly:
    """Takes the place of the scheduler's guide, since the simulated network needs no fan-out plan."""

    unfinished = False

    def __init__(self, planner: Planner, clock: VirtualClock) -> None:
        self._planner = planner
        self._clock = clock

    def resend(self, machine: str) -> None:
        """Does nothing, since simulated guidance is never lost."""

    def review(self, name: str) -> None:
        """Does nothing, since simulated fetches have no plan to keep current."""

    def step(self, behind: bool = False) -> dict[str, Guidance]:
        return {
            name: Guidance(0, 0, wants, {}) for name, wants in self._planner.wants(self._clock.now).items()
        }


def _manifest(name: str, model: Model) -> Manifest:
    files = (
        FileEntry(file.path, file.bytes, "", chunk_bytes_for(file.bytes), f"{file.content}-{file.bytes}")
        for file in model.files
    )
    return Manifest(MANIFEST_FORMAT, name, tuple(sorted(files, key=lambda file: file.path)))


def _gives_way(start: Start) -> bool:
    return start.reason is not None and start.reason.cause == PREEMPTED


class SimulatedCluster:
    """Plays the catalog, whose commits take no time, and each agent's part in the life of a start."""

    def __init__(
        self,
        fleet: Fleet,
        settings: PlannerSettings,
        uplink: Uplink,
        clock: VirtualClock,
        rng: Random,
    ) -> None:
        self._fleet = fleet
        self._clock = clock
        self._scheduler = StandbyScheduler(
            SchedulerSettings(planner=settings, chooser=chooser_for(settings)), rng
        )
        self.state, self.planner = self._scheduler.state, self._scheduler.planner
        self.network = Network(fleet, clock, self._has_source, uplink)
        self.manifests: dict[str, Manifest] = {}
        self.saved: Mapping[str, Model] = {}
        """What any site has saved."""
        self.bases: Mapping[str, str] = {}
        """For those of them that were published with one."""
        self._deltas = SiteDeltas(self.state, self._is_held)
        self._sizes: dict[str, int] = {}
        self.on_lost: Callable[[StartEvent, float], None] = lambda event, until_s: None
        """A replica has ended before its hold."""
        self.on_unattached: Callable[[AttachEvent], None] = lambda event: None
        """It has no replica yet, or has lost it."""
        self.updated: set[str] = set()
        """The labels whose starts are played as deployments."""
        self._deployments: dict[str, SimulatedDeployment] = {}
        self.served: set[int] = set()
        """The `id` of each event with `expect` of which a replica became ready."""
        verifies = not isinstance(settings, Baseline)
        self._dispatcher = Dispatcher(len(fleet.sites) > 1) if verifies else None
        reports_memory = verifies or isinstance(settings, Serverless)
        world = World(
            fleet,
            clock,
            self.network,
            self.manifests,
            self._sizes,
            self._copies_changed,
            self._hear,
            self._fetch_begun,
            verifies,
            reports_memory,
            self._deltas,
            lambda name: any(start.standby for start in self.state.starts_on[name].values()),
        )
        self.machines = [SimulatedMachine(index, world) for index in range(fleet.machines)]
        self._by_name = {machine.name: machine for machine in self.machines}
        self._attaching = Attaching(clock, self._by_name, self._submit, self._load_moved, self._attached)
        self._replicas: dict[str, SimulatedReplica] = {}
        self._replicas_on: defaultdict[str, dict[str, SimulatedReplica]] = defaultdict(dict)
        self._unadvanced: dict[SimulatedMachine, None] = {}
        self._unordered: dict[str, None] = {}
        self._reports: dict[str, Report] = {}
        self._unreported: dict[str, None] = {}
        self._inventories: dict[str, Inventory] = {}
        self._sequence = count(1)
        self._revision = 0
        self._undecided = False
        """The scheduler has news that no step has seen."""
        self.places: set[str] = set()
        self.offline: set[str] = set()
        self.samples: list[Sample] = []
        self.unready = 0
        self.violations = 0
        self.used_copies: set[tuple[str, str]] = set()
        store_bytes = DiskBudget.of_cap(fleet.disk_bytes).store_bytes
        self._prestarts = fleet.prestart and verifies
        prestarts = [Ability.PRESTART] * self._prestarts
        for machine in self.machines:
            rack = f"r{machine.index % fleet.racks}"
            spec = MachineSpec(rack, fleet.gpus, store_bytes, fleet.disk_bytes, "", {_RUNTIME: ()}, _RUNTIME)
            spec = replace(spec, memory_bytes=machine.memory.capacity if reports_memory else 0, level=LEVEL)
            spec = replace(spec, abilities={_RUNTIME: (Ability.ATTACH, Ability.RELOAD, *prestarts)})
            self._scheduler.observe(record := Machine(machine.name, spec, 1, ""), clock.now)
            if self._dispatcher:
                self._dispatcher.apply([record])
            self._scheduler.set_presence(machine.name, Presence.HEARD, clock.now)
            machine.report()
        self._scheduler.lead(1, clock.now, _WantsOnly(self.planner, clock))
        self.launches = 0
        fixed = settings.spare_replicas if isinstance(settings, Baseline) else None
        self.standbys = SimulatedStandbys(
            self._scheduler, clock, fleet.standby, fixed, self._standby_launched, self._stop
        )

    def publish(self, name: str, model: Model) -> None:
        manifest, terms = _manifest(name, model), Terms(model.machines, model.parts, model.only_in)
        for each in (manifest, *part_manifests(manifest, terms.parts)):
            self.manifests[each.version] = each
            self._sizes[each.version] = sum(file.bytes for file in each.distinct_files().values())
        delta = None
        if base := self.bases.get(name):
            delta = modelled_delta(model, manifest, self.saved[base], _manifest(base, self.saved[base]))
        self._submit(commands.SaveVersion(manifest, model.gpus, model.warm, terms=terms, delta=delta))

    def learn(self, name: str) -> None:
        """Imports a version at its first use here, with the releases that lead to it."""
        while name not in self.manifests and name in self.saved:
            self.publish(name, replace(self.saved[name], warm=0))
            name = self.bases.get(name, name)

    def name_site(self, name: str, region: str) -> None:
        self.places = {name, region}
        self._submit(commands.MergeSites((Site(name, region, own=True),)))

    def retire(self, version: str) -> bool:
        self.learn(version)
        return self._submit(commands.RetireVersion(version)).refusal is None

    def purge(self, version: str) -> bool:
        return self._submit(commands.PurgeVersion(version)).refusal is None

    def request(self, event: StartEvent, replicas: int, at_s: float, until_s: float = math.inf) -> None:
        self.refuse(event, replicas - self.admit(event, [None] * replicas, at_s, until_s), at_s)

    def admit(self, event: StartEvent, estimates_s: list[float | None], at_s: float, until_s: float) -> int:
        """Asks for a replica for each estimate, and returns how many were queued."""
        self.learn(event.version)
        spec = StartSpec(event.version, priority=event.priority, preemptible=event.preemptible)
        if event.label in self.updated:
            return self._deploy(event, spec, len(estimates_s), at_s)
        activated = self.standbys.activate(spec, len(estimates_s))
        for start in activated:
            replica, self._undecided = self._replicas[start.name], True
            replica.event, replica.at_s, replica.until_s, replica.fetch_wait_s = event, at_s, until_s, 0.0
            replica.start = replace(replica.start, standby=False)
            if start.state is State.RUNNING or replica.phase is Phase.READY:
                self._clock.after(LAUNCH_S, self._serve, replica)
        lack = len(estimates_s) - len(activated)
        starts = self._submit(commands.CreateStarts("", spec, lack)).starts if lack else ()
        queued = [start for start in starts if start.state is State.QUEUED]
        for start, estimate_s in zip(queued, estimates_s[len(activated) :], strict=False):
            self._replicas[start.name] = SimulatedReplica(event, start, at_s, until_s, estimate_s=estimate_s)
        self.unready += len(activated) + len(queued)
        return len(activated) + len(queued)

    def _standby_launched(self, start: Start) -> None:
        event = StartEvent(start.created_at, start.spec.version, 1, 0.0)
        self._replicas[start.name], self._undecided = SimulatedReplica(event, start, start.created_at), True

    def _deploy(self, event: StartEvent, spec: StartSpec, replicas: int, at_s: float) -> int:
        room = sum(tier.replicas for tier in self._scheduler.anywhere.offer("", spec).tiers)
        name = f"d{len(self._deployments)}"
        deployment = self._deployments[name] = SimulatedDeployment(
            name, event, self._clock, self._submit, self._note
        )
        deployment.create(spec, min(replicas, room), at_s)
        self.unready += deployment.waits
        return deployment.count

    def update(self, event: UpdateEvent) -> None:
        for deployment in self._deployments.values():
            if deployment.count and deployment.event.label == event.of:
                self.learn(event.version)
                if deployment.update(event, not self.state.holding_any(event.version)):
                    self.unready += deployment.count
                else:
                    self.refuse(event, deployment.count, event.at_s)

    def _follow_deployments(self) -> None:
        for name, deployment in self._deployments.items():
            if deployment.count:
                before = deployment.waits
                deployment.see(self.state.starts_of_deployment[name])
                self.unready += deployment.waits - before

    def attach(self, event: AttachEvent) -> None:
        """Gives the version to a running replica with that label, by choice one that holds it."""
        self.learn(event.version)
        holders = self.state.holding_any(event.version)
        labelled = [
            r.start for r in self._replicas.values() if r.event.label == event.of and not r.start.member
        ]
        serving = (start for start in labelled if start.is_serving)
        chosen = min(
            serving,
            key=lambda s: (
                s.machines[0] not in holders,
                len(self.state.attachments_of.get(Target(s.name, True), ())),
            ),
            default=None,
        )
        if chosen and self._attaching.request(event, chosen.name):
            self.unready += 1
        elif labelled and not chosen:
            self.unready += 1
            self._clock.after(_ASK_AGAIN_S, self._attached, event, None)
        else:
            self.refuse(event, 1, event.at_s)

    def _attached(self, event: AttachEvent, sample: Sample | None) -> None:
        self.unready -= 1
        if sample is None:
            self.on_unattached(event)
        else:
            self._note(event, sample)

    def _note(self, event: Awaited, sample: Sample) -> None:
        self.samples.append(sample)
        if event.expect and sample.wait_s is not None:
            self.served.add(id(event))

    def _load_moved(self, machine: SimulatedMachine) -> None:
        self._unreported[machine.name] = self._unadvanced[machine] = None
        self.used_copies.update((machine.name, version) for version in machine.pinned)

    def offer(self, site: str, version: str) -> Offer:
        self.learn(version)
        return self._scheduler.anywhere.offer(site, StartSpec(version))

    def gpus_of(self, version: str) -> int:
        return self.saved[version].gpus * self.saved[version].machines if version in self.saved else 0

    def refuse(self, event: Awaited, replicas: int, at_s: float) -> None:
        self.samples += [Sample(event.version, at_s, None, refused=True, label=event.label)] * replicas

    def _submit(self, command: commands.Command) -> commands.Outcome:
        self._undecided = True
        return self._scheduler.submit(command, self._clock.now)

    def next_step_at(self) -> float:
        """When the scheduler needs its next step if nothing else happens.

        Its deadlines run only while it takes steps.
        """
        timed = self.unready or self.offline
        sweep_at = self._clock.now + SWEEP_S if timed else math.inf
        return (
            -math.inf if self._undecided or self._unreported else min(self.planner.next_call_at(), sweep_at)
        )

    def step(self) -> None:
        """Commits batches until the machines have nothing more to say at this instant."""
        now = self._clock.now
        for _ in range(_MOST_ROUNDS):
            for name in list(self._unreported):
                self._hear(self._reports[name])
            self._unreported.clear()
            self.standbys.tend()
            self._undecided = False
            step = self._scheduler.step(now)
            self._revision += 1
            self._undecided = step.unfinished
            self._scheduler.committed(0, self._revision, now)
            # Guidance is sent at once, so it reaches an agent before the orders that wait for the commit.
            for name, guidance in step.guidance.items():
                self._by_name[name].wish(guidance.wants)
            self._unordered |= self._dispatcher.apply(step.changes) if self._dispatcher else {}
            while self._unordered and not step.unfinished:
                self._send_orders(self._by_name[self._unordered.popitem()[0]])
            for change in step.changes:
                if isinstance(change, Start):
                    self._obey(self._replicas.get(change.name) or self._new_replica(change), change)
                elif isinstance(change, EndedStart) and change.name in self._replicas:
                    self._ended(self._replicas.pop(change.name))
                elif isinstance(change, Inventory):
                    newest = set(map(version_of, change.versions[-4:]))
                    for version in [v for v in self.network.of_version if version_of(v) in newest]:
                        self.network.review_source(version)
                else:
                    self._attaching.obey(change)
            for name, guidance in step.guidance.items():
                self._by_name[name].guide(guidance.wants)
            while self._unadvanced:
                next(iter(self._unadvanced)).advance()
            if not (self._undecided or self._unreported):
                self._follow_deployments()
                return
        raise RuntimeError(f"the scheduler and its machines never come to rest at {now} s")

    def _send_orders(self, machine: SimulatedMachine) -> None:
        if self._dispatcher and machine.is_online and machine.obey(self._dispatcher.orders_for(machine.name)):
            self._unadvanced[machine] = None

    def _new_replica(self, start: Start) -> SimulatedReplica:
        """A group's member, or a deployment's replica."""
        owner = self._deployments[start.deployment] if start.deployment else self._replicas[start.replica_id]
        replica = self._replicas[start.name] = SimulatedReplica(owner.event, start, start.created_at)
        return replica

    def has_label(self, label: str) -> bool:
        return any(each.event.label == label for each in self._replicas.values())

    def machines_of(self, label: str) -> list[int]:
        """The indexes of the machines that the starts with this label have now."""
        return [
            each.machine.index
            for each in self._replicas.values()
            if each.machine and each.event.label == label
        ]

    def _obey(self, replica: SimulatedReplica, start: Start) -> None:
        before, replica.start = replica.start, start
        if (before.attempt, before.gpus) != (start.attempt, start.gpus) or math.isinf(replica.has_gpus_at):
            replica.has_gpus_at = self._clock.now
        if start.group:
            if start.state is State.RUNNING and not replica.ready:
                members = (self._replicas[each.name] for each in self.state.bookings(start))
                replica.fetch_wait_s = max(member.fetch_wait_s for member in members)
                self._serve(replica)
        elif replica.machine is None or (before.machine, before.attempt) != (start.machine, start.attempt):
            self._leave(replica)
            if start.machine:
                self._arrive(replica, self._by_name[start.machine])
        elif start.state is State.PLACED and replica.phase is Phase.PINNED:
            self._check_gpus(start)
            replica.phase = Phase.STARTING
            self.launches += not start.rank
            began_at = replica.has_gpus_at if self._prestarts else self._clock.now
            up_at = max(self._clock.now, began_at + self._fleet.startup_s)
            self._clock.at(max(up_at, replica.loaded_at) + LAUNCH_S, self._ready, replica)
        elif start.state is State.STOPPING and self._fleet.exit_s and replica.phase in ALIVE:
            if replica.phase is not Phase.STOPPING:
                replica.phase = Phase.STOPPING
                self._clock.after(self._fleet.exit_s, self._release, replica, Phase.EXITED)
        elif start.state is State.STOPPING:
            self._release(replica, Phase.EXITED)
        elif (start.reload or before.reload) and replica.phase is Phase.READY:
            if start.spec.copy != before.spec.copy:
                replica.machine.pinned[start.spec.copy] += 1
                replica.machine.unpin(before.spec.copy)
            self._attaching.reload(start.name, start.reload, replica.machine)

    def _check_gpus(self, start: Start) -> None:
        others = (
            other for other in self.state.starts_on[start.machine or ""].values() if other.name != start.name
        )
        taken = {gpu for other in others for gpu in other.gpus}
        own = start.booked_gpus if start.state is State.QUEUED else start.gpus
        self.violations += len(own) != start.spec.gpus or not taken.isdisjoint(start.gpus)

    def _arrive(self, replica: SimulatedReplica, machine: SimulatedMachine) -> None:
        start, version = replica.start, replica.start.spec.copy
        self._check_gpus(start)
        replica.machine, replica.phase, replica.reason = machine, Phase.WAITING, None
        self._replicas_on[machine.name][start.name] = replica
        machine.awaited[version] += 1
        if machine.store.listed(version) and machine.name not in self.offline:
            self._pin(replica, machine, is_warm=True)
        else:
            self._unadvanced[machine] = None

    def _pin(self, replica: SimulatedReplica, machine: SimulatedMachine, is_warm: bool = False) -> None:
        start, version = replica.start, replica.start.spec.copy
        machine.awaited -= Counter((version,))
        replica.fetch_wait_s = self._clock.now - start.created_at if start.fetched else 0.0
        replica.phase = Phase.PINNED
        self._unreported[machine.name] = None
        self.used_copies.add((machine.name, version))
        replica.loaded_at = machine.pin(version, is_warm)

    def _ready(self, replica: SimulatedReplica) -> None:
        if replica.machine and replica.phase is Phase.STARTING:
            replica.phase = Phase.READY
            self._unreported[replica.machine.name] = None
            if not replica.start.member:
                self._serve(replica)

    def _serve(self, replica: SimulatedReplica) -> None:
        event, start = replica.event, replica.start
        if start.standby or replica.ready or start.name not in self._replicas:
            return
        replica.ready = True
        if start.deployment:
            return
        self.unready -= 1
        wait_s, moved = self._clock.now - replica.at_s, start.attempt > 1
        self.samples.append(
            Sample(
                event.version,
                replica.at_s,
                wait_s,
                replica.fetch_wait_s,
                start.fetched and replica.at_s <= start.created_at,
                moved=moved,
                estimate_s=replica.estimate_s,
                label=event.label,
            )
        )
        if event.expect:
            self.served.add(id(event))
        replica.until_s = min(replica.until_s, self._clock.now + event.hold_s)
        self._clock.at(replica.until_s, self._end_hold, replica)

    def holds_beyond(self, time: float) -> bool:
        return any(replica.ready and replica.until_s > time for replica in self._replicas.values())

    def _end_hold(self, replica: SimulatedReplica) -> None:
        start = self.state.starts.get(replica.start.name)
        if start and (standby := self.standbys.take(start)):
            replica.start, replica.ready, self._undecided = standby, False, True
        else:
            self._stop(replica.start.name)

    def _stop(self, name: str) -> None:
        if name in self._replicas:
            self._submit(commands.StopStarts((name,)))

    def _release(self, replica: SimulatedReplica, phase: Phase, reason: Reason | None = None) -> None:
        """Its machine stops waiting for the copy, or drops the pin."""
        machine, version = replica.machine, replica.start.spec.copy
        if machine is None or replica.phase in (Phase.EXITED, Phase.REJECTED):
            return
        if replica.phase is Phase.WAITING:
            machine.awaited -= Counter((version,))
            self._unadvanced[machine] = None
        else:
            machine.unpin(version)
        self._attaching.server_ended(replica.start.name)
        replica.phase, replica.reason = phase, reason
        self._unreported[machine.name] = None

    def _leave(self, replica: SimulatedReplica) -> None:
        if replica.machine:
            self._release(replica, Phase.REJECTED)
            del self._replicas_on[replica.machine.name][replica.start.name]
            replica.machine = None

    def _ended(self, replica: SimulatedReplica) -> None:
        self._leave(replica)
        self._attaching.server_ended(replica.start.name)
        if replica.start.member or replica.start.deployment:
            return
        event, fetched = replica.event, replica.start.fetched
        if replica.start.standby:
            self.standbys.look_at(replica.start.spec.version)
            self._undecided = True
        elif not replica.ready:
            self.unready -= 1
            self.samples.append(Sample(event.version, replica.at_s, None, fetched=fetched, label=event.label))
        elif self._clock.now < replica.until_s and not _gives_way(replica.start):
            self.on_lost(event, replica.until_s)

    def _copies_changed(self, machine: SimulatedMachine) -> None:
        self._unadvanced.pop(machine, None)
        if machine.name in self.offline:
            return
        inventory, store = machine.inventory(), machine.store
        if self._inventories.get(machine.name) != inventory:
            self._inventories[machine.name], self._undecided = inventory, True
            self._scheduler.hear(replace(inventory, sequence=next(self._sequence)), self._clock.now)
        self.violations += store.usage.used_bytes - store.usage.short_bytes > store.usage.capacity_bytes
        self.violations += any(not store.listed(version) for version in machine.pinned)
        failures, store.failures = store.failures, {}
        for replica in self._replicas_on[machine.name].values() if machine.awaited else ():
            self._attaching.copies_changed(replica.start.name, failures)
            if replica.phase is Phase.WAITING and store.listed(replica.start.spec.copy):
                self._pin(replica, machine)
            elif replica.phase is Phase.WAITING and replica.start.spec.copy in failures:
                self._release(replica, Phase.REJECTED, failures[replica.start.spec.copy])

    def _hear(self, report: Report) -> None:
        """Adds the machine's starts to what it says of its disk."""
        name, before = report.machine, self._reports.get(report.machine)
        self._reports[name] = report
        if name in self.offline:
            return
        self._undecided |= before is not None and before.custody != report.custody
        if name in self._unreported:
            del self._unreported[name]
            self._undecided = True
        holdings = [
            Holding(
                id,
                each.start.attempt,
                each.start.spec.of_copy(copy) if (copy := self._attaching.reloaded(id)) else each.start.spec,
                each.start.gpus,
                each.phase,
                reason=each.reason,
                meeting=Meeting(name, 1) if each.start.member else None,
                loads=self._attaching.loads_of(id),
                prestart=Prestart(self._fleet.startup_s) if self._prestarts else None,
            )
            for id, each in self._replicas_on[name].items()
        ]
        self._scheduler.hear(
            replace(report, revision=self._revision, holdings=tuple(holdings)), self._clock.now
        )

    def _has_source(self, version: str) -> bool:
        return self._is_held(version) or self._deltas.can_feed(version)

    def _is_held(self, version: str) -> bool:
        return any(name not in self.offline for name in self.state.sources(version))

    def _is_slow(self, index: int) -> bool:
        return self.network.links[index] < _SLOW_SHARE * self._fleet.link_bytes_per_s

    def _fetch_begun(self, machine: SimulatedMachine, version: str) -> None:
        if self._is_slow(machine.index):
            self._clock.after(_SLOW_NOTICED_S, self._notice_slow, version)

    def _notice_slow(self, version: str) -> None:
        """Stands in for the fan-out, which sees that a receiver falls short of a healthy link."""
        flows = self.network.of_version.get(version, {})
        self.planner.set_slow(version, [f"m{flow.machine}" for flow in flows if self._is_slow(flow.machine)])

    def set_online(self, machine: SimulatedMachine, online: bool) -> None:
        (self.offline.discard if online else self.offline.add)(machine.name)
        self.network.set_online(machine.index, online)
        machine.is_online = online
        if online:
            self._send_orders(machine)
            self._scheduler.set_presence(machine.name, Presence.HEARD, self._clock.now)
            self._unadvanced[machine] = None

    def notice_silence(self, machines: list[SimulatedMachine]) -> None:
        for machine in machines:
            if machine.name in self.offline:
                self._scheduler.set_presence(machine.name, Presence.SILENT, self._clock.now)

    def crash(self, machine: SimulatedMachine, wipe: bool) -> None:
        for replica in self._replicas_on[machine.name].values():
            if replica.phase is not Phase.WAITING:
                self._release(replica, Phase.EXITED, Reason(Code.MACHINE_RESTARTED, "its machine restarted"))
        machine.reboot(wipe)
