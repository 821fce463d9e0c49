"""What is where: copies, fetches and live starts, kept in step with the catalog and with reports."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable
from functools import partial
from operator import attrgetter
from random import Random

from msgspec.structs import replace

from weightline.policy.planner.index.entities import Fetch, MachineEntry, Purpose, Spread, VersionState
from weightline.policy.planner.index.fleet import EFFORT_PER_CALL, Fleet
from weightline.policy.planner.index.masks import Mask, assign, members, sample, without
from weightline.policy.planner.index.rates import NEGLIGIBLE_SHARE, Rates
from weightline.policy.planner.index.refusals import Refusals
from weightline.policy.planner.index.shared_files import SharedFiles
from weightline.policy.state import CatalogState
from weightline.records.names import copy_name, part_of, version_of
from weightline.records.reasons import Code
from weightline.records.reports import CopyWork, Phase, Report
from weightline.records.starts import BEHIND_STANDBYS, Start, State
from weightline.records.versions import Version

COMPARED_MACHINES = 4
_PRIOR_SHARE = 0.15
"""A fetch's rate is estimated as if it had first run at full speed for this share of a fetch time."""

SLOW_FOR_S = 600.0
"""A machine whose link was slow until its fetch ended is avoided for at least this long."""
MANY_COPIES = 200


class CopyIndex:
    """The state that all parts of the planner share, and the only place that changes it."""

    def __init__(self, state: CatalogState, fleet: Fleet, rates: Rates, rng: Random) -> None:
        self.state, self.rng = state, rng
        self.rates = rates
        self.fleet = fleet
        self.shared_files = SharedFiles()
        self.refusals = Refusals(fleet)
        self.versions: dict[str, VersionState] = {}
        self.retired: dict[VersionState, None] = {}
        self.leading = False
        self.fetching: Mask = 0
        self.reading: Mask = 0
        self.pinning: Mask = 0
        """Reading a copy that a start waits for. Any other read gives way to a start."""
        self.effort = EFFORT_PER_CALL
        """How many more machines may be compared before the planner's next call."""
        self.clearing: Mask = 0
        """The machines on which a fetch waits for the room of standbys' copies."""
        self.spares_standbys = True
        """Off during an estimate, or a start could go to another site for a standby's sake."""
        self.caches: defaultdict[tuple[str | None, str], Mask] = defaultdict(int)
        """By runtime and version: the machines that have its `{cache_dir}`."""
        self.in_flight: dict[VersionState, None] = {}
        self.dirty_machines: dict[MachineEntry, None] = {}
        """Those whose agents may have to be told of a change."""
        self.kept_changes: dict[tuple[str, str], None] = {}
        """Machines and versions whose lease may have to be written or deleted."""
        self.dirty_versions: dict[VersionState, None] = {}
        """Those whose fetches should be looked at again."""
        self._slow_until: dict[MachineEntry, float] = {}
        self._lately_slow: Mask = 0

    def version(self, name: str) -> VersionState:
        if (version := self.versions.get(name)) is None:
            whole = None if (part := part_of(name)) is None else self.version(version_of(name))
            version = self.versions[name] = VersionState(
                name, copy_name(name.rpartition(":")[0], part), whole
            )
            if whole:
                whole.parts.append(version)
        return version

    def some_of(self, machines: Mask) -> list[MachineEntry]:
        """A few to compare. Only one once the call's effort is spent, since a start has to go somewhere."""
        spent = self.effort <= 0 < machines
        chosen = [machines.bit_length() - 1] if spent else sample(machines, COMPARED_MACHINES, self.rng)
        self.effort -= len(chosen)
        return [self.fleet.hosts[index] for index in chosen]

    def memory_bytes(self, host: MachineEntry) -> int:
        """Its memory for copies. 0 if re-reads take no time to speak of, since its disk is then as good."""
        return host.spec.memory_bytes if self.rates.reads_matter else 0

    def review_warm(self, host: MachineEntry) -> None:
        """A copy is warm if it is in memory or on its way there. One too large for that is warm on disk."""
        self.fleet.set_warm(host, [*self._warm_among(host, host.held), *host.fetches])

    def _warm_among(self, host: MachineEntry, held: Iterable[VersionState]) -> list[VersionState]:
        memory, needed = self.memory_bytes(host), {*host.live, *host.reads}
        return [v for v in held if v.bytes >= memory or v in needed or v.verified & host.bit]

    def set_version(self, version: VersionState, record: Version | None) -> None:
        if record and record.terms.parts:
            # What an operator asks for is met by copies of each part.
            record = replace(record, warm=0, keep=0)
        first, version.record, version.footprint = version.record is None, record, None
        if record and record.retired:
            self.retired[version] = None
        else:
            self.retired.pop(version, None)
        if record and first:
            version.bytes, version.gpus = record.packed.distinct_bytes, max(1, record.gpus)
        if record and record.delta:
            version.bases = partial(self._bases_of, version.name)
        self.shared_files.review(version)

    def _bases_of(self, name: str) -> list[tuple[VersionState, int]]:
        ways = self.state.lineage.ways(name)
        return [(base, way.bytes) for way in ways if (base := self.versions.get(way.base)) and base.at_hand]

    def set_inventory(self, host: MachineEntry, names: tuple[str, ...], now: float) -> None:
        before, host.held = host.held, dict.fromkeys(map(self.version, names))
        changed = [v for v in host.held if v not in before] + [v for v in before if v not in host.held]
        starts_of: dict[str, list[Start]] = {version.name: [] for version in changed if version in host.live}
        for start in self.state.starts_on[host.name].values() if starts_of else ():
            for name in start.spec.versions:
                if name in starts_of:
                    starts_of[name].append(start)
        for version in changed:
            version.holders ^= host.bit
            self.shared_files.review(version)
            version.footprint = version.footprint if version.holders else None
            if version.fetches or (version.record and (version.record.keep or version.record.origin_broken)):
                self.dirty_versions[version] = None
            if version in host.held and version in host.fetches:
                self.end_fetch(host.fetches[version], now)
            for start in starts_of.get(version.name, ()):
                self._await_copy(host, version, start, now)
        self.set_load(host, host.load if host.load in host.held else None)

    def set_in_memory(self, host: MachineEntry, names: tuple[str, ...]) -> None:
        for version in map(self.version, sorted({*host.in_memory} ^ {*names})):
            version.in_memory ^= host.bit
        host.in_memory = names

    def on_disk(self, version: VersionState) -> Mask:
        """Its holders, but for those that have it in memory alone."""
        return without(version.holders, version.in_memory)

    def lasting(self, version: VersionState) -> Mask:
        """Its holders, but for those that would lose it in a reboot."""
        inventories, on_disk = self.state.inventories, self.on_disk(version)
        others = (self.fleet.hosts[i] for i in members(without(version.holders, on_disk)))
        return on_disk | sum(
            host.bit for host in others if inventories[host.name].outlasts_reboot(version.name)
        )

    def custody_on(self, host: MachineEntry) -> Collection[str]:
        return self.state.custody_on.get(host.name, ())

    def forget(self, host: MachineEntry, now: float) -> None:
        """Takes a machine that has no record, copy or start out of every set, so its bit can be reused."""
        for fetch in list(host.fetches.values()):
            self.end_fetch(fetch, now)
        self.hear(Report(host.name, 0, 0, 0, 0), now)
        for lease in self.state.leases_on.get(host.name, {}).values():
            self.version(lease.version).leased = without(self.version(lease.version).leased, host.bit)
        for version in list(host.protected):
            self.set_protected(host, version, False)
        for version in self.in_flight:
            self.set_slow(version, without(version.slow, host.bit))
        self._forgive(host)
        self.dirty_machines.pop(host, None)
        self.fleet.remove(host)

    def set_start(self, old: Start | None, new: Start | None, now: float, stays: bool) -> None:
        """`stays`: it has the same machine, GPUs and spec as before."""
        awaited = new.spec.versions if new and new.state is State.QUEUED else ()
        if new and new.machine:
            if not stays:
                self._count_start(self.fleet.host(new.machine), new, 1)
            for name in awaited:
                self._await_copy(self.fleet.host(new.machine), self.version(name), new, now)
        if old and old.machine:
            host = self.fleet.host(old.machine)
            if not stays:
                self._count_start(host, old, -1)
            for fetch in filter(None, (host.fetches.get(self.version(name)) for name in old.spec.versions)):
                still = new and new.machine == old.machine and fetch.version.name in awaited
                if not still and old.name in fetch.waiting:
                    del fetch.waiting[old.name]
                    self._reindex_fetches(host)
                    self.dirty_versions[fetch.version] = None

    def review_standbys(self, host: MachineEntry) -> None:
        host.standbys = [each for each in self.state.starts_on[host.name].values() if each.is_dispensable]
        host.given_to_standbys = [name for each in host.standbys for name in self.given_to(each)]
        self.fleet.reindex(host)
        self.fleet.room_changed(host)

    def given_to(self, start: Start) -> list[str]:
        """The copies that its attachments and its reload keep on its machine."""
        bindings = self.state.bindings_on.get(start.replica_id, {}).values()
        names = [name for each in bindings for machine, name in each.leases if machine == start.machine]
        return [*names, start.reload.version] if start.reload else names

    def count_given(self, host: MachineEntry, version: VersionState, change: int, now: float) -> None:
        """Notes that a running server is to be given the version, or with -1 that it no longer is."""
        for counts in (host.live, host.given):
            if (count := counts.pop(version, 0) + change) > 0:
                counts[version] = count
        self.fleet.room_changed(host)
        if change > 0 and version not in host.held and version not in host.fetches and version.record:
            self.begin_fetch(host, version, Purpose.BURST, now)
        if version in host.fetches:
            self._reindex_fetches(host)
            self.dirty_versions[version] = None

    def _count_start(self, host: MachineEntry, start: Start, change: int) -> None:
        for gpu in () if start.standby and start.is_dispensable else start.booked_gpus:
            users = host.gpu_users[gpu] = host.gpu_users.get(gpu, 0) + change
            host.busy_gpus = assign(host.busy_gpus, 1 << gpu, users > 0)
        if start.owner:
            host.pod_gpus += change * (start.spec.gpus or 0)
            host.busy_gpus = (1 << host.pod_gpus) - 1
        self.fleet.reindex(host)
        for version in map(self.version, start.spec.versions):
            if (count := host.live.pop(version, 0) + change) > 0:
                host.live[version] = count
            if count <= 0 or count == change or host.standbys:
                self.fleet.room_changed(host)
            unread = self.memory_bytes(host) and not version.verified & host.bit
            if version in host.held and (unread or version not in host.warm):
                self._warm_changed(host)
            spread = version.spread or Spread()
            spread.count(host.spec.rack, self.fleet.having("rack", host.spec.rack), change)
            version.spread = spread if spread.total else None

    def _await_copy(self, host: MachineEntry, version: VersionState, start: Start, now: float) -> None:
        if version not in host.held and start.state is State.QUEUED:
            fetch = host.fetches.get(version) or self.begin_fetch(host, version, Purpose.BURST, now)
            if not fetch.waiting:
                self.dirty_machines[host] = None
            fetch.waiting[start.name] = start
            self.fleet.awaited |= host.bit
            self.dirty_versions[version] = None

    def missing_bytes(self, host: MachineEntry, version: VersionState) -> int:
        relatives = self.shared_files.relatives(version)
        return version.bytes - max((size for other, size in relatives if other in host.held), default=0)

    def _time_to_fetch_s(self, host: MachineEntry, version: VersionState) -> float:
        for base, delta_bytes in version.bases():
            if base.at_hand & host.bit:
                return self.rates.rebuild_s(version, delta_bytes)
        return self.rates.fetch_s(version) * self.missing_bytes(host, version) / max(1, version.bytes)

    def begin_fetch(self, host: MachineEntry, version: VersionState, purpose: Purpose, now: float) -> Fetch:
        ready_at = now + self._time_to_fetch_s(host, version)
        fetch = Fetch(host, version, purpose, began_at=now, ready_at=ready_at, advanced_at=now)
        host.fetches[version] = version.fetches[host] = fetch
        version.incoming |= host.bit
        self.in_flight[version] = None
        self._reindex_fetches(host)
        return fetch

    def end_fetch(self, fetch: Fetch, now: float) -> None:
        host, version = fetch.host, fetch.version
        del host.fetches[version], version.fetches[host]
        version.incoming ^= host.bit
        version.roomless = without(version.roomless, host.bit)
        for other in [each for each, until in self._slow_until.items() if now >= until]:
            self._forgive(other)
        if version.slow & host.bit:
            self._slow_until[host], self._lately_slow = now + SLOW_FOR_S, self._lately_slow | host.bit
        if not version.fetches:
            del self.in_flight[version]
            self.set_slow(version, 0)
        if version not in host.held:
            host.called_off.add(version.name)
        elif version.holders == host.bit:  # A quick fetch shows in no report.
            self.refusals.served(fetch, now)
        self._reindex_fetches(host)

    def _reindex_fetches(self, host: MachineEntry) -> None:
        self.fetching = assign(self.fetching, host.bit, bool(host.fetches))
        awaited = any(fetch.is_awaited for fetch in host.fetches.values())
        self.fleet.awaited = assign(self.fleet.awaited, host.bit, awaited)
        self.set_load(host, host.load)

    def set_load(self, host: MachineEntry, version: VersionState | None) -> None:
        self._set_reads(host, version)
        self._warm_changed(host)

    def _set_reads(self, host: MachineEntry, version: VersionState | None) -> set[VersionState]:
        """Returns the copies whose reads have begun or ended."""
        reads = {*map(self.version, _reads(host.report)), *([version] if version else [])}
        for each in (changed := reads ^ host.reads):
            each.loading ^= host.bit
        host.load, host.reads = version, reads
        self.reading = assign(self.reading, host.bit, bool(reads))
        self.pinning = assign(self.pinning, host.bit, not reads.isdisjoint(host.live))
        self.fleet.freed[host] = None
        return changed

    def _hear_of_memory(self, host: MachineEntry, last: Report) -> None:
        """Looks only at the copies that have come into memory or left it, or whose reads have changed."""
        resident = host.report.resident
        changed = {*map(self.version, {*resident} ^ {*last.resident})}
        for version in changed:
            version.verified ^= host.bit
        self.dirty_machines[host] = None
        changed |= self._set_reads(host, None if host.load and host.load.name in resident else host.load)
        held = sorted((v for v in changed if v in host.held), key=attrgetter("name"))
        warm = self._warm_among(host, held)
        for version in held:
            self.fleet.set_one_warm(host, version, version in warm or version in host.fetches)

    def _warm_changed(self, host: MachineEntry) -> None:
        """A machine with very many copies, or one of very many, is reviewed with its advice in a moment."""
        self.dirty_machines[host] = None
        is_one_of_many = self.leading and len(self.dirty_machines) > EFFORT_PER_CALL
        if len(host.held) + len(host.fetches) <= MANY_COPIES and not is_one_of_many:
            self.review_warm(host)

    def set_slow(self, version: VersionState, slow: Mask) -> None:
        self.fleet.slow = without(self.fleet.slow, version.slow) | slow | self._lately_slow
        version.slow = slow

    def _forgive(self, host: MachineEntry) -> None:
        if self._slow_until.pop(host, None) is not None:
            self._lately_slow ^= host.bit
            self.fleet.slow = without(self.fleet.slow, host.bit)

    def set_protected(self, host: MachineEntry, version: VersionState, wanted: bool) -> None:
        version.protected = assign(version.protected, host.bit, wanted)
        if self.leading:
            self.kept_changes[host.name, version.name] = None
        host.protected = {v: None for v in (*host.protected, version) if v.protected & host.bit}
        self.dirty_machines[host] = None
        self.fleet.room_changed(host)

    def hear(self, report: Report, now: float) -> None:
        host = self.fleet.host(report.machine)
        last, host.report = host.report, report
        for fetch in host.fetches.values() if 0 < last.incarnation != report.incarnation else ():
            # Nobody knows yet how much of it has outlasted the restart.
            fetch.done_bytes, fetch.first_done_bytes, fetch.advanced_at = 0, None, now
            fetch.is_resumed = True
            self._time_anew(fetch, now)
        if report.slow_disk != last.slow_disk:
            self.fleet.slow_disks ^= host.bit
            self.dirty_versions |= dict.fromkeys(host.fetches)
        if last.origin_refuses and not report.origin_refuses:
            self.refusals.forget(host)
        if (custody := report.custody) != last.custody:
            self.fleet.set_room(host, "ready", custody.ready_bytes if custody else None)
            self.fleet.set_room(host, "shared", custody.shared_bytes if custody else None)
        if report.read_bytes_per_s not in (0.0, last.read_bytes_per_s):
            mattered = self.rates.reads_matter
            self.rates.saw_read(host.name, report.read_bytes_per_s)
            if mattered != self.rates.reads_matter:
                self.dirty_machines |= dict.fromkeys(self.fleet.by_name.values())
        if report.caches != last.caches:
            for runtime, name in set(report.caches).symmetric_difference(last.caches):
                default = host.record is None or runtime == host.spec.default_runtime or not report.caches
                for key in ((runtime, name), (None, name))[: 1 + default]:
                    self.caches[key] = assign(self.caches[key], host.bit, (runtime, name) in report.caches)
        for name in {*report.protected} ^ {*last.protected} if report.protected != last.protected else ():
            self.version(name).reported_protected ^= host.bit
        if report.resident != last.resident or _reads(report) != _reads(last):
            self._hear_of_memory(host, last)
        if host.standbys or host.clearing_for:
            # A new standby would pin the victim again, which may take long to be checked and evicted.
            awaited = {*(work.version for work in report.work), *(each.name for each in host.fetches)}
            behind = {work.version for work in report.work if work.reason == BEHIND_STANDBYS}
            host.clearing_for = behind | awaited.intersection(host.clearing_for)
            self.clearing = assign(self.clearing, host.bit, bool(host.clearing_for))
        if report.work or host.fetches or host.called_off:
            self._hear_of_fetches(host, {work.version: work for work in report.work}, now)

    def _hear_of_fetches(self, host: MachineEntry, shown: dict[str, CopyWork], now: float) -> None:
        fetching = [name for name, work in shown.items() if work.phase is Phase.FETCHING]
        host.called_off.intersection_update(fetching)
        for version in map(self.version, fetching):
            if not (version in host.fetches or version in host.held or version.name in host.called_off):
                self.begin_fetch(host, version, Purpose.ADOPTED, now)
                self.dirty_versions[version] = None
        for version, fetch in list(host.fetches.items()):
            work = shown.get(version.name)
            reason = work.reason if work else None
            was_roomless = fetch.roomless
            fetch.roomless = reason.code if reason and reason.cause == "last_copy" else None
            version.roomless = assign(version.roomless, host.bit, fetch.roomless is not None)
            if fetch.roomless or was_roomless:
                # The wait for room says nothing of the fetch's rate.
                self._time_anew(fetch, now)
            if fetch.roomless and fetch.waiting:
                self.dirty_versions[version] = None
            if work is None:
                if not fetch.is_awaited and (fetch.purpose is Purpose.ADOPTED or not self.leading):
                    self.end_fetch(fetch, now)
                    host.called_off.discard(version.name)
            elif work.phase is Phase.FETCHING:
                self._note_progress(fetch, work, now)
            elif work.phase is Phase.VERIFYING and work.done_bytes != fetch.checked_bytes:
                fetch.checked_bytes, fetch.advanced_at = work.done_bytes, now
                if fetch.has_advanced or fetch.done_bytes >= work.total_bytes:
                    # All its bytes have arrived, and are being written back.
                    fetch.ready_at, fetch.left_when_silent_s = now, 0.0
                else:
                    # It reads what an earlier try has left, which may all be wrong.
                    fetch.is_resumed = True
                    self._time_anew(fetch, now)
            elif work.reason and (work.reason.code, work.reason.cause) == (Code.STALLED, "last_copy"):
                # What it replaces is being read elsewhere.
                fetch.advanced_at = now
            elif work.reason and work.reason != BEHIND_STANDBYS and not fetch.is_awaited:
                # The agent has declined it, which counts as having stalled.
                fetch.advanced_at, self.dirty_versions[version] = -math.inf, None

    def _time_anew(self, fetch: Fetch, now: float) -> None:
        fetch.began_at, fetch.left_when_silent_s = now, 0.0
        fetch.ready_at = now + self._time_to_fetch_s(fetch.host, fetch.version)

    def _note_progress(self, fetch: Fetch, work: CopyWork, now: float) -> None:
        version = fetch.version
        if fetch.left_when_silent_s:
            fetch.began_at, fetch.left_when_silent_s, fetch.first_done_bytes = now, 0.0, None
        if fetch.first_done_bytes is None:
            if fetch.stands_in_line:
                self.dirty_versions[version] = None
            fetch.first_done_bytes = work.done_bytes
        fetch.has_room = not work.head_start
        self.refusals.hear(fetch, work, now)
        if work.done_bytes != fetch.done_bytes:
            fetch.done_bytes, fetch.advanced_at = work.done_bytes, now
        fetch.blocked = work.reason is not None
        received, elapsed_s = max(0, work.done_bytes - fetch.first_done_bytes), max(0.0, now - fetch.began_at)
        alone = len(fetch.host.fetches) == 1
        is_measured = work.bytes_per_s and alone and received >= NEGLIGIBLE_SHARE * work.total_bytes
        if is_measured and work.base:
            self.rates.saw_rebuild(fetch.host.name, work.bytes_per_s)
        elif is_measured and not work.falls_back:
            self.rates.saw_fetch(fetch.host.name, work.bytes_per_s)
            if elapsed_s and received >= _PRIOR_SHARE * work.total_bytes:
                sustained = min(work.bytes_per_s, received / elapsed_s)
                version.fetch_bytes_per_s = max(version.fetch_bytes_per_s, sustained)
        whole_s = self._time_to_fetch_s(fetch.host, version) if work.base else 0.0
        prior_s = _PRIOR_SHARE * (whole_s or self.rates.fetch_s(version))
        prior_bytes = _PRIOR_SHARE * max(1, version.bytes)
        fastest = max(prior_bytes / prior_s, work.bytes_per_s) if fetch.is_resumed else math.inf
        rate = min((received + prior_bytes) / (elapsed_s + prior_s), fastest)
        fetch.ready_at = now + max(0, work.total_bytes - work.done_bytes) / rate


def _reads(report: Report) -> list[str]:
    return [work.version for work in report.work if work.phase is Phase.VERIFYING]
