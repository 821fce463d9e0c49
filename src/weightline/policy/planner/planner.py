"""The planner's face to the scheduler and the simulator."""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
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
from weightline.policy.planner.index.entities import REMEMBERED, Fetch, MachineEntry, Purpose, VersionState
from weightline.policy.planner.index.fleet import Fleet
from weightline.policy.planner.index.masks import assign, members, without
from weightline.policy.planner.index.rates import Rates
from weightline.policy.planner.placement import filters
from weightline.policy.planner.placement.capacity import Capacity
from weightline.policy.planner.placement.filters import Need
from weightline.policy.planner.placement.moving import Moving
from weightline.policy.planner.placement.needs import Needs
from weightline.policy.planner.placement.placer import Moves, Placer
from weightline.policy.planner.placement.placing import Placing
from weightline.policy.planner.placement.queue import Queue
from weightline.policy.planner.placement.reserving import Reserving
from weightline.policy.planner.placement.sharing import Sharing
from weightline.policy.planner.placement.soonest import ChooserFactory, SoonestReady
from weightline.policy.planner.placement.spare_room import SpareRoom, Wish
from weightline.policy.planner.placement.standing_by import StandingBy
from weightline.policy.planner.placement.yielding import Yielding
from weightline.policy.planner.settings import Feature, PlannerSettings
from weightline.policy.planner.steering import Steering
from weightline.policy.state import CatalogState
from weightline.records import leases
from weightline.records.attachments import Binding
from weightline.records.catalog import LiveRecord
from weightline.records.demand import Demand
from weightline.records.deployments import Deployment
from weightline.records.leases import Lease
from weightline.records.machines import Inventory, Machine
from weightline.records.names import version_of
from weightline.records.parts import copy_names
from weightline.records.pods import PodGroup
from weightline.records.reasons import Reason
from weightline.records.reports import Report
from weightline.records.starts import Start, StartSpec, State
from weightline.records.versions import Version

_NEWS_S = 10.0
"""A record that is older than this is being loaded from the catalog, and does not count as an event."""
_STEPS = (State.QUEUED, State.PLACED), (State.PLACED, State.RUNNING)


class Planner:
    """Decides where starts go, and what each machine should fetch, load, keep and evict.

    It is pure: the time comes in as `now`, durations as `working_s` and chance as `rng`.
    On a follower it only keeps track.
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
        background = BackgroundWarmer(warmer, settings)
        self._newcomers = Newcomers(warmer, settings)
        self._requests = Requests(warmer, Salvage(warmer, state.inventories), working_s)
        self._yielding = Yielding(state, fleet)
        self._placer = Placer(index, chooser(index, values), self._yielding)
        self.prestart_s = self._placer.prestart_s
        self.queue = Queue(fleet)
        self._reserving = Reserving(state, fleet, self.queue, working_s)
        self._advisor = Advisor(index, values)
        self._state = state
        self._needs = needs = Needs(state, index, self.queue, self._yielding)

        placing = Placing(fleet, needs, self._placer)
        self.place = placing.place
        self.place_replica = placing.place_replica
        self.place_alike = placing.place_alike

        sharing = self._sharing = Sharing(
            fleet, needs, None if Feature.DEMAND in settings.without else histories
        )
        standing_by = StandingBy(state, warmer, needs, placing, self.queue, sharing, self._placer.spreading)
        self.place_standby = standing_by.place
        self.has_standby_on = standing_by.has_one_on
        self.looseness = standing_by.looseness
        self.in_spread_order = standing_by.in_spread_order
        self.overfull = standing_by.overfull
        self.could_activate = standing_by.could_activate
        self.standby_share = sharing.share

        moving = self._moving = Moving(fleet, needs, self._placer)
        self.place_again = moving.place_again
        self.place_on_free_gpus = moving.place_on_free_gpus

        capacity = Capacity(index, needs, self._placer, self.queue)
        self.outlook = capacity.outlook
        self.fetch_s = capacity.fetch_s
        self.read_s = capacity.read_s
        self.could_ever_place = capacity.could_ever_place
        self.suits = capacity.suits
        self.too_large = capacity.too_large
        self.slots = capacity.slots
        self.with_gpus_for = capacity.with_gpus_for
        self.has_disk_room = capacity.has_disk_room
        self.soundest_gpus = capacity.soundest_gpus

        steering = self._steering = Steering(
            index, warmer, self._requests, self._bursts, background, self._newcomers, self._advisor
        )
        self.fits_only_in_memory = self._requests.fits_only_in_memory
        self.wants = steering.wants
        self.next_call_at = steering.next_call_at

    def changed(self, old: LiveRecord | None, new: LiveRecord | None, now: float) -> None:
        record, index = new or old, self._index
        if isinstance(record, Machine | Version | PodGroup) or len(self._needs.latest) > REMEMBERED:
            self._needs.latest.clear()
        if isinstance(record, Start):
            self.start_changed(old if isinstance(old, Start) else None, record if new else None, now)
        elif isinstance(record, Inventory):
            index.set_in_memory(host := self._fleet.host(record.name), record.in_memory if new else ())
            index.set_inventory(host, record.versions if new else (), now)
            host.has_failed_store = bool(new and record.failure)
            if new and not record.versions and (old is None or not self._fleet.alive & host.bit):
                self._newcomers.joined(host, now)
            if unlisted := {*record.remains, *record.latent}:
                index.dirty_versions |= {v: None for v in self._requests.in_force if v.name in unlisted}
            self._requests.machine_changed(host)
            if new is None:
                self._forget_if_gone(host, now)
        elif isinstance(record, Machine):
            self._fleet.describe(host := self._fleet.host(record.name), record if new else None)
            index.review_warm(host)
            self._yielding.machine_changed(host)
            self._requests.machine_changed(host)
            self.queue.forget_masks()
            self._placer.spreading.review(host, self._state.starts_on.get(host.name, {}).values())
            index.dirty_versions |= self._requests.in_force
            self._forget_if_gone(host, now)
        elif isinstance(record, Version):
            for name in copy_names(record):
                self._version_changed(
                    index.version(name), self._state.parts.get(name, record) if new else None, now
                )
            if record.purged and record.archived:
                self._forget_purged([index.versions[name] for name in copy_names(record)])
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
                if host.standbys:
                    self._index.review_standbys(host)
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

    def _forget_purged(self, copies: list[VersionState]) -> None:
        in_force = self._requests.in_force
        if not any(each.holders or each.fetches or each.leased or each in in_force for each in copies):
            for version in copies:
                self._bursts.forget(version)
                self._fleet.thinned.pop(version, None)
                self._index.dirty_versions.pop(version, None)
                self._index.retired.pop(version, None)
                del self._index.versions[version.name]

    def _forget_if_gone(self, host: MachineEntry, now: float) -> None:
        if host.record is None and not (host.held or host.live):
            self._advisor.sent.pop(host, None)
            self._newcomers.forget(host)
            self._requests.forget(host.bit)
            self.queue.forget_masks()
            self._index.forget(host, now)
            self._index.refusals.forget(host)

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
        has_new_role = ((old and old.standby) or (new and new.standby)) and self._standby_changed(
            old, new, now
        )
        if old and new and not has_new_role and _has_only_moved_on(old, new):
            if self._fleet.by_name[new.machine or ""].fetches:
                index.set_start(old, new, now, True)
            return
        is_news = new and old is None and now - new.created_at < _NEWS_S
        if new and is_news and not (index.leading or new.rank or new.standby):
            self.requested(new.spec, 1, now)
        stays = (
            old
            and new
            and not has_new_role
            and (old.machine, old.booked_gpus, old.spec) == (new.machine, new.booked_gpus, new.spec)
        )
        for start in old, new:
            if start and (start.spec.preemptible or start.awaited_gpus):
                self._yielding.start_changed(start)
        if old and old.machine and old.gpus and not (stays or old.is_dispensable):
            self._reserving.gpus_freed(self._fleet.host(old.machine))
        if not stays or (
            old
            and new
            and (
                State.STOPPING in (old.state, new.state)
                or (old.reason, old.stands_down) != (new.reason, new.stands_down)
            )
        ):
            spreading.count(old, -1)
            spreading.count(new, 1)
        if stays or not (new and new.machine):
            index.set_start(old, new, now, bool(stays))
            for name in old.spec.versions if old and old.running_at and not new else ():
                self._histories.record_end(index.version(name), now)
            return
        host = self._fleet.host(new.machine)
        if index.leading and self.queue.reserving and not new.standby:
            self.queue.booked(new, host.name)
        for version in map(index.version, new.spec.versions) if index.leading else ():
            begun = version in host.held or version in host.fetches
            self._budget.used(host, version, 0 if begun else index.missing_bytes(host, version))
            if host.load not in (None, version) and not version.verified & host.bit:
                index.set_load(host, None)
        index.set_start(old, new, now, False)
        if host.fetches and self._fleet.awaited & host.bit:
            self._warmer.make_way(host, now)

    def _standby_changed(self, old: Start | None, new: Start | None, now: float) -> bool:
        """Says whether its GPUs have ceased or begun to count as free. An activation counts as demand."""
        for start in old, new:
            if start and start.machine:
                self._index.review_standbys(self._fleet.host(start.machine))
        if new and new.yields_to:
            self._sharing.gave_way(new.spec.version, now)
        if old and new and not (new.standby or new.rank):
            self.requested(new.spec.whole, 1, now)
        return bool(old and new and old.is_dispensable != new.is_dispensable)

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
            for fetch in host.fetches.values() if silent else ():
                fetch.left_when_silent_s = fetch.remaining_s(max(fetch.advanced_at, fetch.began_at))
            self._placer.spreading.review(host, self._state.starts_on.get(machine, {}).values())
            self._index.dirty_versions |= self._requests.in_force

    def set_crowded(self, machine: str, team: str, crowded: bool) -> None:
        by_team = self._fleet.crowded
        if machines := assign(by_team.pop(team, 0), self._fleet.mask([machine]), crowded):
            by_team[team] = machines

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
        need = self._needs.of(spec)
        if isinstance(need, Reason) or count < 1 or not need.possible:
            return
        copies = dict.fromkeys(need.versions, 1)
        if spec.machines:
            copies = Counter(
                v for rank in range(spec.machines) for v in self._needs.for_rank(need, rank).versions
            )
        for version, each in copies.items():
            if not version.startable:
                continue
            version.gpus = max(1, need.gpus)
            if spec.machine is None:
                self._warmer.latest_spec[version.model] = spec
            self._histories.record(version, count * each, now)
            self._bursts.record(version, count * each, now)
            self._index.dirty_versions[version] = self._fleet.thinned[version] = None

    def find_spares(self, wishes: Sequence[Wish], before: Mapping[str, str], now: float) -> dict[str, str]:
        return SpareRoom(self._warmer, self._placer, self._needs.of).find(wishes, before, now)

    @property
    def free_gpus(self) -> int:
        return self._fleet.slots(self._fleet.usable, 1)

    def wait_for_room(self, deployment: str, spec: StartSpec | None) -> None:
        """Reserves GPUs for one replica of `spec` as they come free. None gives them up.

        Call it again for as long as the replica waits.
        """
        entry = self.queue.entries[deployment]
        if isinstance(need := spec and self._needs.of(spec, deployment), Need):
            self.queue.join(deployment)
            self._reserving.reserve(entry, self._needs.preempting(need))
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
        need, known = self._needs.of(spec, deployment), self._fleet.by_name
        if isinstance(need, Reason):
            return dict.fromkeys(machines, need.message)
        self._requests.protect_on_follower()
        return filters.explain(
            self._fleet, self._needs.preempting(need), [known[name] for name in machines if name in known]
        )

    def notices(self, now: float) -> list[str]:
        self._requests.protect_on_follower()
        slow = sorted(self._fleet.hosts[i].name for i in members(self._fleet.slow_disks & self._fleet.usable))
        named = ", ".join(slow[:10]) + (" and more" if slow[10:] else "")
        notice = f"disks are slow on {named}; starts go there only if no other machine has room"
        return [notice] * bool(slow) + self._index.refusals.notices(now) + self._requests.notices()

    def moves(self, now: float, avoid: Callable[[Start], Collection[str]] = lambda start: ()) -> Moves:
        """Queued starts that would be ready sooner elsewhere. Apply each before taking the next."""
        versions = self._steering.take_movable()
        yield from self._moving.moves(versions if self._by_seconds else (), now, avoid)

    def take_kept(self) -> list[tuple[str, str, bool]]:
        """Machines and versions whose lease may be out of date, each with whether the copy is to be kept."""
        changes, self._index.kept_changes = self._index.kept_changes, {}
        hosts, version = self._fleet.by_name, self._index.version
        return [(name, v, name in hosts and version(v) in hosts[name].protected) for name, v in changes]

    def awaited_by_servers(self, machine: str) -> list[str]:
        """The copies on their way there for attachments and reloads."""
        host = self._fleet.by_name.get(machine)
        return [each.name for each in host.fetches if each in host.given] if host and host.given else []

    def is_awaited_on(self, machine: str) -> bool:
        """Whether a start waits for one of its fetches."""
        return bool(self._fleet.awaited & self._fleet.mask([machine]))

    def fetch_of(self, machine: str, copy: str) -> Fetch | None:
        host, version = self._fleet.by_name.get(machine), self._index.versions.get(copy)
        return host.fetches.get(version) if host and version else None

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

    def lead(self, now: float) -> None:
        """Fetches in reports were adopted as they were heard. All wants will now be sent again."""
        index = self._index
        # No machine may be told anything before its protected copies are known.
        self._requests.protect_on_follower()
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
        self._index.refusals.expire(now)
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
