"""How many replicas of several machines the whole fleet could take, once some that run have ended."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping

from weightline.policy.scheduler.deployments.outgoing import Lack
from weightline.policy.scheduler.deployments.room import Room, by_machine
from weightline.policy.state import CatalogState
from weightline.records.starts import Start


class GroupRoom:
    """A question costs only as much as the replicas that it names, since a roll asks one for each."""

    def __init__(self, state: CatalogState, room: Room, lack: Lack, free_slots: Mapping[str, int]) -> None:
        self._state, self._room, self._lack = state, room, lack
        self._freed: defaultdict[str, list[Start]] = defaultdict(list)
        self._slots: dict[str, int] = {}
        self._pools: defaultdict[str, Counter[int]] = defaultdict(Counter)
        """For each set of machines that a replica may span: how many have each number of slots."""
        self.fitting = self.questions = 0
        self._set(free_slots)

    def count_on(self, replicas: Iterable[Start]) -> int:
        """Takes these to have ended, and returns how many more then fit."""
        before, freed = self.fitting, self._by_machine(replicas)
        self._set(self._slots_without(freed))
        for name, starts in freed.items():
            self._freed[name] += starts
        return self.fitting - before

    def gain(self, replicas: Iterable[Start]) -> int:
        self.questions += 1
        slots = self._slots_without(self._by_machine(replicas))
        before, as_they_were = self.fitting, {name: self._slots.get(name, 0) for name in slots}
        self._set(slots)
        gain = self.fitting - before
        self._set(as_they_were)
        return gain

    def cheapest_first(self, replicas: Collection[Start]) -> list[Start]:
        """Those on one machine together, from the machine that gains a slot by the fewest stops."""
        spec, batches = self._lack.spec, []
        for name, starts in self._by_machine(replicas).items():
            starts.sort(key=lambda start: -len(start.booked_gpus))
            had = self._slots.get(name, 0)
            for count in range(1, len(starts) + 1):
                if self._room.slots(spec, name, self._freed[name] + starts[:count]) > had:
                    batches.append((had, count, [start.replica_id for start in starts[:count]]))
                    break
        self.questions += len(replicas)
        by_name = {replica.name: replica for replica in replicas}
        first = (name for _, _, names in sorted(batches) for name in names)
        return [by_name[name] for name in dict.fromkeys((*first, *by_name))]

    def _by_machine(self, replicas: Iterable[Start]) -> dict[str, list[Start]]:
        return by_machine(each for replica in replicas for each in self._state.bookings(replica))

    def _slots_without(self, freed: dict[str, list[Start]]) -> dict[str, int]:
        slots, spec = self._room.slots, self._lack.spec
        return {name: slots(spec, name, self._freed[name] + starts) for name, starts in freed.items()}

    def _set(self, slots: Mapping[str, int]) -> None:
        spec, size = self._lack.spec, self._lack.spec.machines or 1
        before: dict[str, int] = {}
        for name, count in slots.items():
            if count != (had := self._slots.get(name, 0)) and name not in self._lack.shunned:
                rack = self._state.machines[name].spec.rack if spec.same else ""
                if rack not in before:
                    before[rack] = _groups_in(self._pools[rack], size)
                self._pools[rack].update({had: -1, count: 1})
                self._slots[name] = count
        self.fitting += sum(_groups_in(self._pools[rack], size) - had for rack, had in before.items())


def _groups_in(machines_by_slots: Counter[int], size: int) -> int:
    """No two members of one group share a machine, so a machine is of use once for each group at most."""
    counts = machines_by_slots.items()
    groups = sum(slots * machines for slots, machines in counts) // size
    while (fewer := sum(min(slots, groups) * machines for slots, machines in counts) // size) < groups:
        groups = fewer
    return groups
