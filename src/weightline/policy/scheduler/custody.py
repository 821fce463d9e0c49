"""Which versions' custody needs a look, from what machines report."""

from collections import Counter, defaultdict
from itertools import islice

from msgspec.structs import replace

from weightline.policy.planner import Planner
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.handover import CustodyReports, Handover
from weightline.policy.scheduler.liveness import Liveness
from weightline.records.catalog import Deletion
from weightline.records.custody import CUSTODIANS, Custody, CustodyReport
from weightline.records.leases import Lease, Purpose, lease_name
from weightline.records.machines import Duty, Inventory, Machine
from weightline.records.parts import copy_names
from weightline.records.versions import Version

VERSIONS_A_STEP = 200
HOLDERS_A_STEP = 10_000
FIRST_REPORTS_S = 4.0
"""A new leader waits this long for machines to report, before it takes custodians to be away."""
FRESH_READ_S = 10.0
"""A version that is lost or has few custodians has its copies marked for this long after one has read it."""
CUSTODY = "the custody of"
_NOTHING = CustodyReport()


class Custodies:
    """Commits custody and the leases of kept copies. It works only while this scheduler leads."""

    def __init__(self, cache: SchedulerCache, planner: Planner, liveness: Liveness) -> None:
        self._cache = cache
        self._planner = planner
        self._liveness = liveness
        self._leading = False
        self._racks = Counter[str]()
        self._reset()
        cache.listen(Inventory, self._inventory_changed)
        cache.listen(Version, self._version_changed)
        cache.listen(Machine, self._machine_changed)

    def _reset(self) -> None:
        self._holders = CustodyReports({}, set(), self._racks, defaultdict(dict), defaultdict(dict))
        self._due: dict[str, None] = {}
        self._unseen: dict[str, None] = {}
        """The versions that this term has yet to look at. They give way to those with news."""
        self._fresh_until: dict[str, float] = {}
        self._searched = 0
        """How many holders the present step has looked through."""
        self._led_from_s = self._cache.working_s
        self._has_decided = False
        """Until then every version is still to be looked at."""

    @property
    def unfinished(self) -> bool:
        return bool(self._due or self._unseen) and self._may_decide()

    def lead(self) -> None:
        state = self._cache.state
        self._reset()
        self._leading = True
        self._unseen = dict.fromkeys((*state.custody, *(name for name, on in state.holders.items() if on)))

    def follow(self) -> None:
        self._leading = False

    def progress_for(self, machine: str) -> int:
        """It changes while a custodian reads a copy whose release this machine is waiting for."""
        reports, custody = self._holders.reports, self._cache.state.custody
        records = filter(None, map(custody.get, reports.get(machine, _NOTHING).pressing))
        readers = {each.machine for record in records for each in record.custodians if each.read}
        return sum(reports.get(reader, _NOTHING).read_bytes for reader in readers)

    def review(self, name: str) -> None:
        """Takes in a machine's news. Call it after its inventory has been written."""
        if not self._leading:
            return
        holders, state = self._holders, self._cache.state
        before, report = holders.reports.get(name), self._report_of(name)
        if report == before:
            return
        was_able = name in holders.answering
        if report is None:
            del holders.reports[name]
        else:
            holders.reports[name] = report
        (holders.answering.add if report and not report.hung else holders.answering.discard)(name)
        if was_able != (name in holders.answering) and self._has_decided:
            self._look_at_all_of(name)
        old, new = before or _NOTHING, report or _NOTHING
        for index, was, now in (
            (holders.sparing, old.spare, new.spare),
            (holders.pressing, old.pressing, new.pressing),
        ):
            for version in sorted({*was} ^ {*now}):
                self._due[version] = None
                if version in now:
                    index[version][name] = None
                else:
                    del index[version][name]
                    if not index[version]:
                        del index[version]
        changed = {*old.proved} ^ {*new.proved} | {*old.doubted} ^ {*new.doubted}
        changed |= {version for version, number in new.read.items() if old.read.get(version) != number}
        self._due |= dict.fromkeys(sorted(filter(state.holdable, changed)))

    def step(self) -> None:
        if not self._may_decide():
            return
        cache, self._has_decided = self._cache, True
        for version in [v for v, until_s in self._fresh_until.items() if until_s <= cache.working_s]:
            del self._fresh_until[version]
            self._due[version] = None
        names = list(islice(self._due, VERSIONS_A_STEP))
        self._searched = 0
        for name in names + list(islice(self._unseen, VERSIONS_A_STEP - len(names))):
            self._decide(name)
            if self._searched > HOLDERS_A_STEP:
                break

    def commit_kept(self) -> None:
        """Makes leases of the planner's choice of kept copies."""
        cache = self._cache
        for machine, version, is_kept in self._planner.take_kept():
            name = lease_name(machine, version, Purpose.KEEP)
            if is_kept != (name in cache.state.leases):
                cache.write(Lease(name, machine, version, Purpose.KEEP) if is_kept else Deletion(Lease, name))

    def _may_decide(self) -> bool:
        cache = self._cache
        is_early = cache.working_s < self._led_from_s + FIRST_REPORTS_S and not self._liveness.settled
        return not is_early

    def look_again(self, version: str) -> None:
        self._due[version] = None

    def _decide(self, name: str) -> None:
        """A version that is set aside keeps its custodians, as it does while nobody leads."""
        self._due.pop(name, None)
        self._unseen.pop(name, None)
        self._cache.defects.attend(CUSTODY, name, self._hand_over, name)

    def _hand_over(self, name: str) -> None:
        cache = self._cache
        old, new = cache.state.custody.get(name), None
        if version := cache.state.holdable(name):
            handover = Handover(cache, self._holders, version)
            if handover.was_just_read:
                self._fresh_until[name] = cache.working_s + FRESH_READ_S
            new = handover.decide(name in self._fresh_until)
            self._searched += handover.searched
            if new and not (new.marks_others or version.origin_broken):
                counted = sum(each.sound or bool(old and old.suspended) for each in new.custodians)
                new = replace(new, suspended=counted >= CUSTODIANS)
        if new != old:
            cache.write(new or Deletion(Custody, name))

    def _report_of(self, name: str) -> CustodyReport | None:
        """Only from a machine that is heard, and whose present agent has listed its disk."""
        state = self._cache.state
        machine, inventory = state.machines.get(name), state.inventories.get(name)
        if machine is None or machine.dead or self._liveness.is_silent(name):
            return None
        if inventory is None or inventory.incarnation != machine.incarnation or not inventory.sequence:
            return None
        return report.custody if (report := self._cache.report_of(machine)) else None

    def _look_at_all_of(self, machine: str) -> None:
        """Its own custody is pressing. Another version may gain a custodian in it."""
        state = self._cache.state
        self._due |= state.custody_on.get(machine, {})
        if inventory := state.inventories.get(machine):
            self._unseen |= dict.fromkeys(inventory.versions)

    def _inventory_changed(self, old: Inventory | None, new: Inventory | None) -> None:
        if self._leading:
            changed = {*(old.versions if old else ())} ^ {*(new.versions if new else ())}
            changed |= {*(old.in_memory if old else ())} ^ {*(new.in_memory if new else ())}
            changed |= {*(old.restorable if old else ())} ^ {*(new.restorable if new else ())}
            self._due |= dict.fromkeys(sorted(changed))

    def _version_changed(self, old: Version | None, new: Version | None) -> None:
        if self._leading and (version := new or old):
            self._due |= dict.fromkeys(copy_names(version))

    def _machine_changed(self, old: Machine | None, new: Machine | None) -> None:
        if new:
            self._racks[new.spec.rack] += 1
        if old:
            self._racks[old.spec.rack] -= 1
            if not self._racks[old.spec.rack]:
                del self._racks[old.spec.rack]
        if self._leading and old and _standing(old) != (new and _standing(new)):
            self._look_at_all_of(old.name)


def _standing(machine: Machine) -> tuple[bool, bool, str]:
    return machine.dead, machine.duty is Duty.DRAINING, machine.spec.rack


def end_custody(cache: SchedulerCache, machines: tuple[str, ...], versions: tuple[str, ...]) -> None:
    """For draining machines, whose copies of these versions a controller has just found to be elsewhere."""
    state = cache.state
    leaving = {each.name for each in cache.machines(machines) if each.duty is Duty.DRAINING}
    for record in filter(None, map(state.custody.get, versions)):
        if not leaving.isdisjoint(record.machines):
            rest = tuple(each for each in record.custodians if each.machine not in leaving)
            proving = tuple(name for name in record.proving if name not in leaving)
            kept = Custody(record.name, record.generation, rest, record.covered, proving, thin=record.thin)
            cache.write(kept if rest else Deletion(Custody, record.name))
