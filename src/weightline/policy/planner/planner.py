"""The planner's face to the scheduler and the simulator."""

import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from functools import reduce
from operator import and_
from random import Random

from weightline.policy.planner.advice import Advisor
from weightline.policy.planner.caching.background import BackgroundWarmer
from weightline.policy.planner.caching.budget import Budget
from weightline.policy.planner.caching.bursts import BurstPrefetcher
from weightline.policy.planner.caching.demand import Histories
from weightline.policy.planner.caching.newcomers import Newcomers
from weightline.policy.planner.caching.requests import Requests
from weightline.policy.planner.caching.salvage import Salvage
from weightline.policy.planner.caching.value import Values
from weightline.policy.planner.caching.warmer import Warmer
from weightline.policy.planner.index.copies import CopyIndex
from weightline.policy.planner.index.entities import REMEMBERED, MachineEntry, Purpose, VersionState
from weightline.policy.planner.index.fleet import EFFORT_PER_CALL, Fleet
from weightline.policy.planner.index.gpus import free_gpus, gpus_of, pick_soundest
from weightline.policy.planner.index.masks import assign, members, without
from weightline.policy.planner.index.rates import NEGLIGIBLE_SHARE, Rates
from weightline.policy.planner.placement import filters
from weightline.policy.planner.placement.filters import Need
from weightline.policy.planner.placement.grouping import Grouping
from weightline.policy.planner.placement.outlook import outlook
from weightline.policy.planner.placement.placer import Assignment, Moves, Placer
from weightline.policy.planner.placement.queue import Queue
from weightline.policy.planner.placement.reserving import Reserving
from weightline.policy.planner.placement.soonest import ChooserFactory, SoonestReady
from weightline.policy.planner.placement.spare_room import SpareRoom, Wish
from weightline.policy.planner.placement.yielding import Yielding
from weightline.policy.planner.settings import Feature, PlannerSettings
from weightline.policy.state import CatalogState
from weightline.records import leases
from weightline.records.anywhere import Tier
from weightline.records.attachments import Binding
from weightline.records.catalog import MirroredRecord
from weightline.records.demand import Demand
from weightline.records.deployments import Deployment
from weightline.records.guidance import Wants
from weightline.records.leases import Lease
from weightline.records.limits import MAX_REPLICAS
from weightline.records.machines import Inventory, Machine
from weightline.records.names import part_of, version_of
from weightline.records.parts import copy_names
from weightline.records.pods import PodGroup
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Report
from weightline.records.starts import CopySource, Start, StartSpec, State
from weightline.records.versions import Version

_NEWS_S = 10.0
"""A record that is older than this is being loaded from the catalog, and does not count as an event."""
_STEPS = (State.QUEUED, State.PLACED), (State.PLACED, State.RUNNING)


class Planner:
    """Decides where starts go, and what each machine should fetch, load, keep and evict.

    It is pure: the time comes in as `now`, durations as `working_s` and chance as `rng`.
    On a standby it only keeps track.
    """

    def __init__(
        self,
        state: CatalogState,
        settings: PlannerSettings,
        rng: Random,
        chooser: ChooserFactory = SoonestReady,
        working_s: Callable[[], float] = lambda: 0.0,
    ) -> None:
        self._by_seconds = Feature.SECONDS not in settings.without
        self._fleet = fleet = Fleet()
        self._index = index = CopyIndex(state, fleet, Rates(settings), rng)
        self._histories = histories = Histories(index)
        self._budget = budget = Budget(settings.warming_writes_per_day, fleet)
        values = Values(index, histories, Feature.VALUE not in settings.without)
        self._warmer = warmer = Warmer(index, values, budget)
        self._bursts = BurstPrefetcher(warmer, settings.without)
        self._background = BackgroundWarmer(warmer, settings)
        self._newcomers = Newcomers(warmer, settings)
        self._requests = Requests(warmer, Salvage(warmer, state.inventories), working_s)
        self._yielding = Yielding(state, fleet)
        self._placer = Placer(index, chooser(index, values), self._yielding)
        self.prestart_s = self._placer.prestart_s
        self._grouping = Grouping(fleet, self._placer)
        self.queue = Queue(fleet)
        self._reserving = Reserving(state, fleet, self.queue, working_s)
        self._advisor = Advisor(index, values)
        self._state = state
        self._needs: dict[str, Need] = {}
        """The latest for each version. They hold until a machine, a version or a group of Pods changes."""
        self._review_at: dict[VersionState, float] = {}
        self._movable: dict[VersionState, None] = {}

    def changed(self, old: MirroredRecord | None, new: MirroredRecord | None, now: float) -> None:
        record, index = new or old, self._index
        if isinstance(record, Machine | Version | PodGroup) or len(self._needs) > REMEMBERED:
            self._needs.clear()
        if isinstance(record, Start):
            self.start_changed(old if isinstance(old, Start) else None, record if new else None, now)
        elif isinstance(record, Inventory):
            index.set_inventory(host := self._fleet.host(record.name), record.versions if new else (), now)
            if new and not record.versions and (old is None or not self._fleet.alive & host.bit):
                self._newcomers.joined(host, now)
            if record.remains:
                index.dirty_versions |= {v: None for v in self._requests.in_force if v.name in record.remains}
            if new is None:
                self._forget_if_gone(host, now)
        elif isinstance(record, Machine):
            self._fleet.describe(host := self._fleet.host(record.name), record if new else None)
            index.review_warm(host)
            self._yielding.machine_changed(host)
            self.queue.forget_masks()
            self._placer.spreading.review(host, self._state.starts_on.get(host.name, {}).values())
            index.dirty_versions |= self._requests.in_force
            self._forget_if_gone(host, now)
        elif isinstance(record, Version):
            for name in copy_names(record):
                self._version_changed(
                    index.version(name), self._state.parts.get(name, record) if new else None, now
                )
        elif isinstance(record, Lease) and record.purpose is leases.Purpose.KEEP:
            if known := (self._fleet.host if new else self._fleet.by_name.get)(record.machine):
                version = index.version(record.version)
                version.leased = assign(version.leased, known.bit, new is not None)
        elif isinstance(record, Binding):
            self._given(old.leases if isinstance(old, Binding) else [], record.leases if new else [], now)
        elif isinstance(new, Deployment):
            self.queue.follow(new, index.leading)
            if new.restored != (isinstance(old, Deployment) and old.restored):
                self._yielding.deployment_changed(new.name)
        elif isinstance(old, Deployment):
            self.queue.remove(old.name)
            self._yielding.deployment_changed(old.name)
            self._reserving.forget(old.name)
        elif isinstance(record, PodGroup):
            self._fleet.set_group(record.name, record.machines if new else ())
        elif isinstance(new, Demand) and not index.leading:
            self._histories.restore(new, now)

    def _given(self, before: list[tuple[str, str]], after: list[tuple[str, str]], now: float) -> None:
        """Follows the machines and copies of one attachment or reload."""
        for change, copies in ((1, after), (-1, before)) if before != after else ():
            for machine, name in copies:
                host, version = self._fleet.host(machine), self._index.version(name)
                self._index.count_given(host, version, change, now)
                if change > 0 and version in host.fetches:
                    self._warmer.make_way(host, now)
                self._forget_if_gone(host, now)

    def _version_changed(self, version: VersionState, record: Version | None, now: float) -> None:
        index, is_new = self._index, version.record is None
        index.set_version(version, record)
        self._requests.version_changed(version, now)
        if not (version.record and version.startable):
            self._histories.of.pop(version, None)
            index.dirty_machines |= {self._fleet.hosts[i]: None for i in members(version.holders)}
        elif is_new and version.record.warm is None and now - version.record.published_at < _NEWS_S:
            self._histories.inherit(version)
            self._fleet.thinned[version] = None
        if version in self._requests.in_force or version.fetches:
            index.dirty_versions[version] = None

    def _forget_if_gone(self, host: MachineEntry, now: float) -> None:
        if host.record is None and not (host.held or host.live):
            self._advisor.sent.pop(host, None)
            self._requests.forget(host.bit)
            self.queue.forget_masks()
            self._index.forget(host, now)

    def start_changed(self, old: Start | None, new: Start | None, now: float) -> None:
        index, spreading = self._index, self._placer.spreading
        if (new and new.group) or (old and old.group):
            return  # Its members hold the GPUs and copies.
        if (old and old.reload) or (new and new.reload):
            before, after = (
                [(each.machine, each.reload.version)] if each and each.machine and each.reload else []
                for each in (old, new)
            )
            self._given(before, after, now)
        if old and new and _has_only_moved_on(old, new):
            if self._fleet.by_name[new.machine or ""].fetches:
                index.set_start(old, new, now, True)
            return
        if new and old is None and not (index.leading or new.rank) and now - new.created_at < _NEWS_S:
            self.requested(new.spec, 1, now)
        stays = (
            old
            and new
            and (old.machine, old.booked_gpus, old.spec) == (new.machine, new.booked_gpus, new.spec)
        )
        for start in old, new:
            if start and (start.spec.preemptible or start.awaited_gpus):
                self._yielding.start_changed(start)
        if old and old.machine and old.gpus and not stays:
            self._reserving.gpus_freed(self._fleet.host(old.machine))
        if not stays or (
            old and new and (State.STOPPING in (old.state, new.state) or old.reason != new.reason)
        ):
            spreading.count(old, -1)
            spreading.count(new, 1)
        if stays or not (new and new.machine):
            index.set_start(old, new, now, bool(stays))
            for name in old.spec.versions if old and old.running_at and not new else ():
                self._histories.record_end(index.version(name), now)
            return
        host = self._fleet.host(new.machine)
        if index.leading and self.queue.reserving:
            self.queue.booked(new, host.name)
        for version in map(index.version, new.spec.versions) if index.leading else ():
            begun = version in host.held or version in host.fetches
            self._budget.used(host, version, 0 if begun else index.missing_bytes(host, version))
            if host.load not in (None, version) and not version.verified & host.bit:
                index.set_load(host, None)
        index.set_start(old, new, now, False)
        if host.fetches and self._fleet.awaited & host.bit:
            self._warmer.make_way(host, now)

    def heard(self, report: Report, now: float) -> None:
        self._index.hear(report, now)

    def set_usable(self, machine: str, usable: bool) -> None:
        if usable or machine in self._fleet.by_name:
            host = self._fleet.host(machine)
            host.usable = usable
            self._fleet.reindex(host)

    def set_silent(self, machine: str, silent: bool) -> None:
        host = self._fleet.by_name.get(machine)
        if host and silent != bool(self._fleet.silent & host.bit):
            self._fleet.silent ^= host.bit
            self._placer.spreading.review(host, self._state.starts_on.get(machine, {}).values())
            self._index.dirty_versions |= self._requests.in_force

    def set_crowded(self, machine: str, crowded: bool) -> None:
        self._fleet.crowded = assign(self._fleet.crowded, self._fleet.mask([machine]), crowded)

    def set_slow(self, name: str, machines: Collection[str]) -> None:
        version = self._index.version(name)
        # One that was slow and has been relieved of its fetch must not be given it again.
        relieved = without(version.slow, version.incoming | version.holders)
        slow = self._fleet.mask(machines) & version.incoming | relieved
        if slow != version.slow and self._by_seconds:
            self._index.set_slow(version, slow)
            self._index.dirty_versions[version] = None

    def warm_on(self, name: str, machines: Collection[str]) -> None:
        """Asks for copies on these very machines, in place of those asked for before."""
        self._requests.asked_on[version := self._index.version(name)] = self._fleet.mask(machines)
        self._index.dirty_versions[version] = None

    def requested(self, spec: StartSpec, count: int, now: float) -> None:
        """Counts towards demand, also if there is no room now. What no machine could ever run does not."""
        need = self._need(spec)
        if isinstance(need, Reason) or count < 1 or not need.possible:
            return
        copies = dict.fromkeys(need.versions, 1)
        if spec.machines:
            copies = Counter(v for rank in range(spec.machines) for v in self._for_rank(need, rank).versions)
        for version, each in copies.items():
            if not version.startable:
                continue
            version.gpus = max(1, need.gpus)
            if spec.machine is None:
                self._warmer.latest_spec[version.model] = spec
            self._histories.record(version, count * each, now)
            self._bursts.record(version, count * each, now)
            self._index.dirty_versions[version] = self._fleet.thinned[version] = None

    def place(
        self, spec: StartSpec, now: float, avoid: Collection[str] = (), deployment: str | None = None
    ) -> Assignment | Reason:
        """Where a replica's first rank would go."""
        spots = self.place_replica(spec, now, avoid, deployment)
        return spots if isinstance(spots, Reason) else spots[0]

    def place_replica(
        self,
        spec: StartSpec,
        now: float,
        avoid: Collection[str] = (),
        deployment: str | None = None,
        suspects: Collection[str] = (),
        survivors: Mapping[int, str] = {},
    ) -> list[Assignment] | Reason:
        """A machine for every rank, or for none. It books nothing: the caller applies the starts.

        `suspects` are tried last. `survivors` has the machines of the group that this one replaces, by rank.
        """
        wish, fleet, size = self._need(spec, deployment, avoid), self._fleet, spec.machines or 1
        if isinstance(wish, Reason):
            return wish
        if survivors and size == 1:
            wish = wish._replace(
                near=fleet.mask(survivors.values()) & (wish.version.holders | wish.version.incoming)
            )
        for need in self._ways_to_meet(wish, suspects):
            if size > 1:
                needs = [self._for_rank(need, rank) for rank in range(size)]
                bits = {rank: fleet.mask([machine]) for rank, machine in survivors.items()}
                if choices := self._grouping.choose(needs, bits, now):
                    return list(map(self._placer.assignment, needs, choices))
            elif choice := self._placer.choose(need, fleet.registered, now):
                return [self._placer.assignment(need, choice)]
        if reason := filters.refusal(fleet, need, size=size):
            return reason
        if size > 1:
            return Reason(Code.NO_DISK_SPACE, f"too few machines with free GPUs have room for {need.names}")
        raise RuntimeError(f"no machine was chosen for {spec.version}, although one passes every rule")

    def place_alike(self, spec: StartSpec, last: Assignment, now: float) -> Assignment | None:
        """Spares a search, if the start that has just been booked at `last` leaves as good a place there."""
        need = self._need(spec) if last.is_ideal else None
        return self._placer.alike(need, last, now) if isinstance(need, Need) else None

    def place_again(
        self, start: Start, now: float, avoid: Collection[str], suspects: Collection[str]
    ) -> Assignment | Reason:
        """Another machine for a queued start. The rest of its group stays where it is."""
        wish = self._need_to_move(start, avoid, keeps_rack=bool(start.spec.same))
        if isinstance(wish, Reason):
            return wish
        for need in self._ways_to_meet(wish, suspects):
            if choice := self._placer.choose(need, self._fleet.registered, now):
                return self._placer.assignment(need, choice)
        if reason := filters.refusal(self._fleet, need):
            return reason
        raise RuntimeError(f"no machine was chosen for {start.name}, although one passes every rule")

    def find_spares(self, wishes: Sequence[Wish], before: Mapping[str, str], now: float) -> dict[str, str]:
        return SpareRoom(self._warmer, self._placer, self._need).find(wishes, before, now)

    def fetch_s(self, spec: StartSpec) -> float:
        """How long one machine takes to fetch all that it needs for such a start."""
        need = self._need(spec)
        return sum(map(self._index.rates.fetch_s, need.versions)) if isinstance(need, Need) else 0.0

    def place_beside_copies(self, start: Start, now: float, avoid: Collection[str]) -> Assignment | None:
        """Free GPUs at which a queued start would fetch nothing, so that it need not preempt."""
        if isinstance(need := self._need_to_move(start, avoid), Reason):
            return None
        holders = reduce(and_, [version.at_hand for version in need.versions], need.possible)
        choice = self._placer.choose(need._replace(possible=holders), holders, now)
        return self._placer.assignment(need, choice) if choice else None

    def _ways_to_meet(self, need: Need, suspects: Collection[str]) -> Iterator[Need]:
        """Free GPUs go before preemption, and in each case sound machines before suspects."""
        cautious = need.avoided | self._fleet.mask(suspects) if suspects else 0
        if cautious:
            yield need._replace(avoided=cautious)
        yield need
        if (need := self._preempting(need)).gains:
            if cautious:
                yield need._replace(avoided=cautious)
            yield need

    def _preempting(self, need: Need) -> Need:
        return need._replace(gains=self._yielding.gains(need.spec.priority)) if need.gpus else need

    def _for_rank(self, need: Need, rank: int) -> Need:
        spec = need.spec.for_rank(rank, self._state.versions[need.spec.version].terms)
        if spec is need.spec:
            return need
        return need._replace(spec=spec, versions=tuple(map(self._index.version, spec.versions)))

    def _need_to_move(self, start: Start, avoid: Collection[str], keeps_rack: bool = True) -> Need | Reason:
        need, fleet = self._need(start.spec, start.deployment, avoid), self._fleet
        if start.member is None or isinstance(need, Reason):
            return need
        others = [m.machine for m in self._state.fellows(start) if m.machine and m.name != start.name]
        near = sum(fleet.having("rack", rack) for rack in {fleet.host(name).spec.rack for name in others})
        far = without(fleet.registered, near) if keeps_rack else 0
        return need._replace(avoided=need.avoided | fleet.mask(others) | far, near=near)

    def outlook(self, spec: StartSpec, now: float) -> list[Tier] | Reason:
        """How many replicas there is room for and how soon, or why there is none."""
        if isinstance(need := self._need(spec), Reason):
            return need
        need, size = self._preempting(need), spec.machines or 1
        effort, self._index.effort = self._index.effort, EFFORT_PER_CALL
        first = (
            None if size > 1 else self._placer.choose(need._replace(gains={}), self._fleet.registered, now)
        )
        self._index.effort = effort
        tiers = outlook(self._index, [self._for_rank(need, rank) for rank in range(size)], first, now)
        cramped = Reason(Code.NO_DISK_SPACE, f"too few machines with free GPUs have room for {need.names}")
        return tiers or filters.refusal(self._fleet, need, size=size) or cramped

    def read_s(self, start: Start) -> float:
        """How long its machine is taken to have read the copy before the pin."""
        index, host = self._index, self._fleet.by_name.get(start.machine or "")
        version = index.version(start.spec.versions[0])
        is_read = start.source is CopySource.DISK or (host and 0 < index.memory_bytes(host) < version.bytes)
        return index.rates.read_s(version) if is_read else 0.0

    @property
    def free_gpus(self) -> int:
        return self._fleet.slots(self._fleet.usable, 1)

    def could_ever_place(self, spec: StartSpec) -> Reason | None:
        """None if it could be placed once machines were ready and empty. Otherwise, why not."""
        need, size = self._need(spec), spec.machines or 1
        return need if isinstance(need, Reason) else filters.refusal(self._fleet, need, filters.LASTING, size)

    def suits(self, spec: StartSpec, machine: str) -> bool:
        """Whether the machine passes the rules that no waiting changes."""
        need, host = self._need(spec), self._fleet.by_name.get(machine)
        return isinstance(need, Need) and host is not None and bool(need.possible & host.bit)

    def too_large(self, copy: str) -> Reason | None:
        """Says so if there are machines, and no copy would fit on any of their disks."""
        need = self._fleet.registered and self._need(StartSpec(version_of(copy), part=part_of(copy)))
        return filters.refusal(self._fleet, need, (filters.DISK_SIZE,)) if isinstance(need, Need) else None

    def slots(
        self, spec: StartSpec, machine: str, leaving: Collection[Start] = (), deployment: str | None = None
    ) -> int:
        """How many starts of this spec the machine could take, once these of its starts had ended.

        With a deployment, it leaves out what others have reserved against that.
        """
        need, host, fleet = self._need(spec), self._fleet.by_name.get(machine), self._fleet
        if isinstance(need, Reason) or host is None:
            return 0
        ending = Counter(name for start in leaving for name in start.spec.versions)
        pinned = [version for version, starts in host.live.items() if starts > ending[version.name]]
        roomy = fleet.has_room(host, need.versions) or host.has_room(need.versions, pinned)
        if not (roomy and need.possible & fleet.usable & host.bit):
            return 0
        if not need.gpus:
            return MAX_REPLICAS
        free = host.level or 0
        if deployment:
            kept = min(free, self.queue.entries[deployment].kept.get(machine, 0))
            free = max(kept, free - self.queue.reserved_on(machine, spec, deployment))
        awaited = sum(host.gpu_users.get(gpu, 0) > 1 for start in leaving for gpu in start.booked_gpus)
        return (free + sum(map(gpus_of, leaving)) - awaited) // need.gpus

    def with_free_gpus(self, gpus: int) -> list[str]:
        return [self._fleet.hosts[index].name for index in members(self._fleet.with_free_gpus(gpus))]

    def has_disk_room(self, spec: StartSpec, machine: str) -> bool:
        need, host = self._need(spec), self._fleet.by_name.get(machine)
        return isinstance(need, Need) and host is not None and self._fleet.has_room(host, need.versions)

    def soundest_gpus(self, machine: str, count: int, failures: Mapping[int, int]) -> tuple[int, ...]:
        """Those of the machine's free GPUs that have had the fewest failures. There must be enough."""
        host = self._fleet.by_name[machine]
        free = free_gpus(host.spec.gpus, host.spec.gpu_indexes, host.busy_gpus)
        return pick_soundest(free, count, failures)

    def wait_for_room(self, deployment: str, spec: StartSpec | None) -> None:
        """Reserves GPUs for one replica of `spec` as they come free. None gives them up.

        Call it again for as long as the replica waits.
        """
        entry = self.queue.entries[deployment]
        if isinstance(need := spec and self._need(spec, deployment), Need):
            self.queue.join(deployment)
            self._reserving.reserve(entry, self._preempting(need))
        else:
            self.queue.set_awaited(entry, {})
            self._reserving.forget(deployment)

    @property
    def openings(self) -> int:
        """Changes whenever GPUs come free, by whatever means."""
        return self._fleet.openings

    def explain(
        self, spec: StartSpec, machines: Iterable[str], now: float, deployment: str | None = None
    ) -> dict[str, str]:
        """For each machine, why it is ruled out or what it lacks."""
        need, known = self._need(spec, deployment), self._fleet.by_name
        if isinstance(need, Reason):
            return dict.fromkeys(machines, need.message)
        self._requests.protect_on_standby()
        return filters.explain(
            self._fleet, self._preempting(need), [known[name] for name in machines if name in known]
        )

    def notices(self, now: float) -> list[str]:
        self._requests.protect_on_standby()
        slow = sorted(self._fleet.hosts[i].name for i in members(self._fleet.slow_disks & self._fleet.usable))
        named = ", ".join(slow[:10]) + (" and more" if slow[10:] else "")
        notice = f"disks are slow on {named}; starts go there only if no other machine has room"
        return [notice] * bool(slow) + self._requests.notices()

    def _need(
        self, spec: StartSpec, deployment: str | None = None, avoid: Collection[str] = ()
    ) -> Need | Reason:
        need = self._needs.get(spec.version)
        if need is None or need.spec != spec:
            if unknown := [name for name in spec.versions if not self._state.holdable(name)]:
                return Reason(Code.UNKNOWN_VERSION, f"{unknown[0]} is not a saved version")
            gpus = self._state.versions[spec.version].gpus if spec.gpus is None else spec.gpus
            versions = tuple(map(self._index.version, spec.versions))
            need = Need(versions, spec, gpus, self._fleet.registered)
            if spec.part is None and spec.machines:
                # A replica in parts is judged by the largest, since no machine needs room for the whole.
                ranks = (self._for_rank(need, rank) for rank in range(spec.machines))
                need = max(ranks, key=lambda each: each.version.room_bytes)._replace(spec=spec)
            need = need._replace(possible=filters.passing(self._fleet, need, filters.LASTING))
            self._needs[spec.version] = need
        if deployment or avoid or self.queue.reserving:
            avoided, reserved = self._fleet.mask(avoid), self.queue.against(spec, deployment)
            return need._replace(deployment=deployment, avoided=avoided, reserved=reserved)
        return need

    def moves(self, now: float, avoid: Callable[[Start], Collection[str]] = lambda start: ()) -> Moves:
        """Queued starts that would be ready sooner elsewhere. Apply each before taking the next."""
        versions = [version for version in self._movable | self._index.dirty_versions if version.fetches]
        self._movable = {}

        def need_of(start: Start) -> Need | Reason:
            need = self._need_to_move(start, avoid(start))
            return self._preempting(need) if start.awaited_gpus and isinstance(need, Need) else need

        for version in versions if self._by_seconds else ():
            yield from self._placer.moves(version, need_of, now)

    def wants(self, now: float, behind: bool = False) -> dict[str, Wants]:
        """What has changed since the last call. A leader that is `behind` begins no fetch on a guess."""
        index, dirty = self._index, self._index.dirty_versions
        index.effort = EFFORT_PER_CALL
        self._fleet.count_slots()
        for version in [version for version, at in self._review_at.items() if at <= now]:
            del self._review_at[version]
            dirty[version] = self._movable[version] = None
        for version in list(dirty):
            index.effort -= 1 + len(version.fetches) // 50
            self._warmer.call_off_hopeless(version, now)
            if self._requests.steer(version, now) | self._bursts.steer(version, now, behind):
                pause_s = 2 * NEGLIGIBLE_SHARE * max(1.0, index.rates.fetch_s(version))
                self._review_at.setdefault(version, now + pause_s)
            dirty.pop(version, None)
            if index.effort <= 0:
                # It may have been cut short. It goes on at the next call, after the others.
                dirty[version] = None
                break
        if not behind:
            self._background.advance(now)
            self._newcomers.advance(now)
        index.effort = EFFORT_PER_CALL
        return self._advisor.changes(now)

    def take_kept(self) -> list[tuple[str, str, bool]]:
        """Machines and versions whose lease may be out of date, each with whether the copy is to be kept."""
        changes, self._index.kept_changes = self._index.kept_changes, {}
        hosts, version = self._fleet.by_name, self._index.version
        return [(name, v, name in hosts and version(v) in hosts[name].protected) for name, v in changes]

    def awaited_by_servers(self, machine: str) -> list[str]:
        """The copies on their way there for attachments and reloads."""
        host = self._fleet.by_name.get(machine)
        return [each.name for each in host.fetches if each in host.given] if host and host.given else []

    def origin_is_awaited(self) -> bool:
        """Whether a start waits for a version that only the origin has."""
        cold = (version for version in self._index.in_flight if not version.holders)
        return any(fetch.is_awaited for version in cold for fetch in version.fetches.values())

    def is_awaited_on(self, machine: str) -> bool:
        """Whether a start waits for one of its fetches."""
        return bool(self._fleet.awaited & self._fleet.mask([machine]))

    def unheld(self) -> list[VersionState]:
        """The copies that are being fetched, and that no machine which answers has."""
        heard = without(self._fleet.alive, self._fleet.silent)
        return [version for version in self._index.in_flight if not version.at_hand & heard]

    def receivers_of(self, versions: Collection[str]) -> list[str]:
        copies = (each for each in self._index.in_flight if version_of(each.name) in versions)
        return [host.name for copy in copies for host in copy.fetches] if versions else []

    def owes_wants(self, machine: str) -> bool:
        """Whether a later call of `wants` has yet to look at that machine."""
        return self._fleet.by_name.get(machine) in self._index.dirty_machines

    def next_call_at(self) -> float:
        """When `moves` and `wants` next have work, if nothing happens meanwhile. For the simulator."""
        if self._index.dirty_versions or self._index.dirty_machines or self._movable:
            return -math.inf
        return min(self._background.next_at(), *self._review_at.values(), math.inf)

    def lead(self, now: float) -> None:
        """Fetches in reports were adopted as they were heard. All wants will now be sent again."""
        index = self._index
        # No machine may be told anything before its protected copies are known.
        self._requests.protect_on_standby()
        self._follow_queue()
        index.leading = True
        kept = (each for each in self._state.leases.values() if each.purpose is leases.Purpose.KEEP)
        index.kept_changes = {(lease.machine, lease.version): None for lease in kept}
        index.kept_changes |= {
            (h.name, v.name): None for h in self._fleet.by_name.values() for v in h.protected
        }
        index.dirty_versions |= index.in_flight | self._requests.in_force
        for fetch in [fetch for version in index.in_flight for fetch in version.fetches.values()]:
            fetch.advanced_at = now
        self._advisor.sent.clear()
        hosts = sorted(self._fleet.by_name.values(), key=lambda host: not (host.fetches or host.protected))
        index.dirty_machines = dict.fromkeys(hosts)

    def follow(self) -> None:
        """Another controller leads now, so what was being warmed is known only from reports."""
        self._index.leading = False
        self._requests.asked_on.clear()
        self._follow_queue()
        for fetch in [fetch for version in self._index.in_flight for fetch in version.fetches.values()]:
            fetch.purpose = Purpose.ADOPTED

    def _follow_queue(self) -> None:
        """Drops what was reserved and never committed."""
        for deployment in self._state.deployments.values():
            self.queue.follow(deployment, leading=False)
            self._reserving.forget(deployment.name)

    def demand(self, now: float) -> Demand:
        """Called about once a minute, so it also does what needs doing now and then."""
        self._index.dirty_versions |= self._requests.in_force
        self._warmer.stalled.clear()
        self._budget.forget()
        return self._histories.save(now)


def _has_only_moved_on(old: Start, new: Start) -> bool:
    """Whether it has been placed or come to run, which changes nothing but the fetches that it waits for."""
    return (
        (old.state, new.state) in _STEPS
        and bool(new.gpus)
        and (old.machine, old.gpus, old.spec, old.reason) == (new.machine, new.gpus, new.spec, new.reason)
        and not new.spec.preemptible
    )
