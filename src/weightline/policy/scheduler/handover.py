"""The rules of custody for one version: who takes it, who is let go, and who must read.

A machine that gives up its copy is released at once if another custodian stays, and otherwise on the origin's
proof. One that drains, or whose version the origin has lost, is released only once another custodian has just
read its copy. A custodian counts only once it has answered the order that made it one, so no two machines can
rely on each other.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection
from typing import NamedTuple
from zlib import crc32

from msgspec.structs import replace

from weightline.policy.keepers import keeper_rank
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.custody import CUSTODIANS, Custodian, Custody, CustodyReport, Read
from weightline.records.leases import Purpose, lease_name
from weightline.records.machines import Duty
from weightline.records.versions import Version

MOST_COMPARED = 24
MOST_OF_A_RACK = 8


class CustodyReports(NamedTuple):
    """What the machines that are heard have said of custody."""

    reports: dict[str, CustodyReport]
    answering: set[str]
    """Those whose disks answer too."""
    racks: Counter[str]
    """How many machines each has."""
    sparing: defaultdict[str, dict[str, None]]
    """By version: the machines that are giving it up."""
    pressing: defaultdict[str, dict[str, None]]
    """By version: those that need another holder's word for that."""


class Handover:
    """One look at one version's custody."""

    def __init__(self, cache: SchedulerCache, holders: CustodyReports, version: Version) -> None:
        self.searched = 0
        """How many holders it has looked at."""
        self._cache, self._state, self._known, self._version = cache, cache.state, holders, version
        self._name = name = version.name
        self._holders: Collection[str] = self._state.holders.get(name, ())
        self._sparing: Collection[str] = holders.sparing.get(name, ())
        self._just_read: str | None = None
        self._custodians: dict[str, Custodian] = {}
        old = self._state.custody.get(name)
        for each in old.custodians if old else ():
            machine = self._state.machines.get(each.machine)
            if old and machine and not machine.dead and self._holds(each.machine):
                is_restored = old.generation != cache.generation
                self._custodians[each.machine] = Custodian(each.machine) if is_restored else self._heard(each)
        self._pressing = {
            **holders.pressing.get(name, {}),
            **dict.fromkeys(filter(self._drains, self._custodians)),
        }

    @property
    def was_just_read(self) -> bool:
        """It counts only if somebody needs it, since the origin serves the rest."""
        return self._just_read is not None and bool(self._pressing or self._version.origin_broken)

    def decide(self, lately_read: bool) -> Custody | None:
        """`lately_read`: by a custodian."""
        self._let_go()
        if not self._version.purged:
            self._appoint()
        covered = bool(self._firm()) and (lately_read or not self._version.origin_broken)
        thin = covered and not lately_read and len(self._firm()) < CUSTODIANS
        waiting = [name for name in self._pressing if name in self._custodians or thin or not covered]
        if not self._version.purged:
            self._ask_for_reads(waiting)
        readers = {name for name, each in self._custodians.items() if each.read}
        proving = [
            name for name in waiting if self._version.purged or not readers or readers == {*waiting} == {name}
        ]
        custodians = tuple(self._custodians.values())
        is_sole = len(custodians) == 1 and self._is_alone(custodians[0].machine)
        record = Custody(
            self._name, self._cache.generation, custodians, covered, tuple(sorted(proving)), is_sole, thin
        )
        return record if custodians else None

    def _heard(self, custodian: Custodian) -> Custodian:
        name, read = custodian.machine, custodian.read
        if name in self._known.reports and self._name in self._known.reports[name].doubted:
            return Custodian(name)
        if read is None:
            return custodian
        if not self._answers(name):
            # It is asked anew when it is back, since its answer might be old by then.
            return Custodian(name, custodian.sound)
        if self._known.reports[name].read.get(self._name) != read.number:
            return custodian
        if read.fresh and not self._drains(name):
            self._just_read = name
        return Custodian(name, sound=True)

    def _let_go(self) -> None:
        firm = self._firm()
        if len(self._custodians) <= CUSTODIANS and not any(map(self._is_leaving, self._custodians)):
            return
        for name in sorted(self._custodians, key=self._eagerness, reverse=True):
            others = len([other for other in firm if other != name and other in self._custodians])
            is_taking_over = self._custodians[name].read is not None and not self._is_leaving(name)
            is_relieved = name in self._pressing and self._just_read in self._custodians.keys() - {name}
            is_relieved |= name in self._sparing and bool(others) and not self._needs_a_read(name)
            has_proved = self._is_leaving(name) and self._is_proved_by(name)
            if (others >= CUSTODIANS and not is_taking_over) or is_relieved or has_proved:
                del self._custodians[name]

    def _appoint(self) -> None:
        """Holders that mean to keep their copies come first. Others serve if there would be too few."""
        custodians = self._custodians
        # One that is away is replaced only if somebody is waiting, since most are soon back.
        is_asked = bool(self._pressing) or (bool(self._sparing) and not any(map(self._answers, custodians)))
        counted = [n for n in custodians if self._answers(n) or not (is_asked or n in self._known.reports)]
        willing = [name for name in counted if not self._is_leaving(name)]
        racks = {self._rack(name) for name in willing}
        if len(willing) < CUSTODIANS:
            self._take(CUSTODIANS - len(willing), counted, self._is_leaving)
            unpressed = [name for name in counted if name not in self._pressing]
            self._take(bool(self._pressing) - len(unpressed), counted, self._pressing.__contains__)
            self._take(
                1 - len([name for name in counted if not self._drains(name)]), counted, lambda _: False
            )
        elif len(racks) < min(CUSTODIANS, len(self._known.racks)) and len(self._firm()) == len(custodians):
            self._take(1, counted, lambda name: self._rack(name) in racks or self._is_leaving(name))

    def _take(self, count: int, counted: list[str], is_passed_over: Callable[[str], bool]) -> None:
        """Appoints up to so many holders, and adds them to `counted`."""
        able = self._some_holders(is_passed_over) if count > 0 else []
        for _ in range(min(count, len(able))):
            racks = {self._rack(name) for name in counted if not self._is_leaving(name)}
            best = min(
                able, key=lambda name: (self._backlog(name), self._rack(name) in racks, *self._burden(name))
            )
            able.remove(best)
            counted.append(best)
            self._custodians[best] = Custodian(best)

    def _some_holders(self, is_passed_over: Callable[[str], bool]) -> list[str]:
        """A few that could take custody. The search begins anywhere, since there may be thousands."""
        holders, found, in_rack = list(self._holders), [], Counter[str]()
        first = crc32(f"{self._name} {self._cache.revision}".encode()) % max(1, len(holders))
        for name in holders[first:] + holders[:first]:
            rack, self.searched = self._rack(name), self.searched + 1
            if in_rack[rack] < MOST_OF_A_RACK and not is_passed_over(name) and self._can_take(name):
                found.append(name)
                in_rack[rack] += 1
                if len(found) == MOST_COMPARED:
                    break
        return found

    def _ask_for_reads(self, waiting: list[str]) -> None:
        custodians = self._custodians
        able = [name for name in custodians if self._answers(name) and not self._drains(name)]
        for name in able:
            if not (custodians[name].sound or custodians[name].read):
                self._ask(name, fresh=False)
        # Each of these leaves fewer than three behind, or is a copy of what the origin has lost.
        needy = [n for n in custodians if n in self._pressing and len(set(able) - {n}) < CUSTODIANS]
        needy += [
            n
            for n in waiting
            if n not in custodians and (self._version.origin_broken or len(able) < CUSTODIANS)
        ]
        if needy and not any(each.read and each.read.fresh for each in custodians.values()):
            reader = min(able, key=self._eagerness, default=None)
            if reader and needy != [reader]:
                self._ask(reader, fresh=True)
        for name, each in custodians.items() if waiting else ():
            if each.read:
                custodians[name] = replace(each, read=replace(each.read, urgent=True))

    def _ask(self, name: str, fresh: bool) -> None:
        read = Read(self._cache.revision + 1, self._version.packed.identity, fresh)
        self._custodians[name] = replace(self._custodians[name], read=read)

    def _firm(self) -> list[str]:
        """The custodians that can be relied on just now."""
        sound = (name for name, each in self._custodians.items() if each.sound)
        return [name for name in sound if self._answers(name) and not self._drains(name)]

    def _needs_a_read(self, name: str) -> bool:
        """Whether its machine would not wait for a proof or a read by itself, or no proof can be had."""
        return self._version.origin_broken or self._drains(name)

    def _is_proved_by(self, name: str) -> bool:
        return name in self._known.reports and self._name in self._known.reports[name].proved

    def _is_alone(self, name: str) -> bool:
        others = (other for other in self._holders if other != name and self._answers(other))
        return not any(not self._drains(other) and self._holds(other) for other in others)

    def _holds(self, name: str) -> bool:
        """Nothing relies on a copy that a reboot would take."""
        return name in self._holders and self._state.inventories[name].outlasts_reboot(self._name)

    def _can_take(self, name: str) -> bool:
        if name in self._custodians or not self._answers(name) or self._drains(name):
            return False
        return self._holds(name) and not self._is_proved_by(name)

    def _eagerness(self, name: str) -> tuple[object, ...]:
        """The highest is let go first, and the lowest reads for it."""
        racks = [self._rack(other) for other in self._custodians]
        wish = name in self._pressing, name in self._sparing, not self._answers(name)
        delay = self._custodians[name].read is None, self._backlog(name)
        return *wish, *delay, racks.count(self._rack(name)), *self._burden(name)

    def _backlog(self, name: str) -> int:
        """The reads that would come first on its disk, if a start is waiting."""
        held = map(self._state.custody.get, self._state.custody_on.get(name, ()) if self._pressing else ())
        own = (record.of(name) for record in held if record and record.name != self._name)
        return sum(each.read.urgent for each in own if each and each.read)

    def _burden(self, name: str) -> tuple[bool, bool, int, tuple[int, str]]:
        """A copy that is kept anyway costs nothing. Otherwise custody is spread, so that each has room.

        A machine that waits to evict other copies may be about to evict this one too.
        """
        is_kept = lease_name(name, self._name, Purpose.KEEP) in self._state.leases
        evicts = name in self._known.reports and bool(self._known.reports[name].spare)
        return not is_kept, evicts, len(self._state.custody_on.get(name, ())), keeper_rank(name, self._name)

    def _answers(self, name: str) -> bool:
        return name in self._known.answering and self._name not in self._known.reports[name].doubted

    def _is_leaving(self, name: str) -> bool:
        return name in self._pressing or name in self._sparing

    def _drains(self, name: str) -> bool:
        return self._state.machines[name].duty is Duty.DRAINING

    def _rack(self, name: str) -> str:
        machine = self._state.machines.get(name)
        return machine.spec.rack if machine else ""
