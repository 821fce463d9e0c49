"""Making room where replicas span machines, so that no one machine shows what a stop would gain."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from weightline.policy.scheduler.deployments.census import Census
from weightline.policy.scheduler.deployments.context import Context
from weightline.policy.scheduler.deployments.outgoing import Lack, Outgoing
from weightline.policy.scheduler.deployments.room import Room, by_machine
from weightline.records.starts import Start, StartSpec, State


class OutgoingGroups(Outgoing):
    """It counts how many lacking replicas the whole fleet could take, with and without some that run."""

    def __init__(self, context: Context, census: Census, room: Room, awaits_warming: bool) -> None:
        super().__init__(context, census, room, awaits_warming)
        self._free: list[tuple[StartSpec, dict[str, int]]] = []

    def clearing(self, lack: Lack) -> dict[str, list[Start]]:
        """A replica is listed under its first machine. Its other machines have empty lists."""
        leaving, found = self._census.leaving, defaultdict[str, list[Start]](list)
        for start in leaving if lack.count > 0 and self._gain_by(lack, [], leaving) else ():
            for rank, machine in enumerate(start.machines):
                found[machine] += [] if rank else [start]
        return dict(found)

    def could_make_room(self, lack: Lack, budget: int) -> bool:
        """GPUs that have just been freed add nothing to a further stop, since a stand-in takes them first."""
        beyond = Lack(lack.spec, lack.count, [*lack.shunned, *self._room.claimed])
        return bool(self.clearing(lack) or self._fewest(beyond, [], self._census.old, budget))

    def fitting(self, lack: Lack, leaving: Sequence[Start]) -> int:
        """How many would fit once these had ended."""
        state = self._context.cache.state
        freed = by_machine(each for start in leaving for each in state.bookings(start))
        slots = {name: self._room.slots(lack.spec, name, starts) for name, starts in freed.items()}
        pools = defaultdict(list)
        for name, count in (self._free_slots(lack.spec) | slots).items():
            if count and name not in lack.shunned:
                pools[state.machines[name].spec.rack if lack.spec.same else ""].append(count)
        return sum(_groups_in(pool, lack.spec.machines or 1) for pool in pools.values())

    def _free_slots(self, spec: StartSpec) -> dict[str, int]:
        for known, slots in self._free:
            if known == spec:
                return slots
        roomy = self._context.planner.with_free_gpus(spec.gpus or 0)
        self._free.append((spec, slots := {name: self._room.slots(spec, name, ()) for name in roomy}))
        return slots

    def _gain_by(self, lack: Lack, leaving: Sequence[Start], more: Sequence[Start]) -> int:
        return self.fitting(lack, [*leaving, *more]) - self.fitting(lack, leaving) if more else 0

    def _crowding(self, candidates: list[Start], staying: int) -> list[Start]:
        return []

    def _by_machine(self, starts: list[Start]) -> list[list[Start]]:
        must_go, new = self._census.must_go, self._census.plan.new
        order = sorted(starts, key=lambda s: (not must_go(s), not self._is_warm(s, new), sorted(s.machines)))
        return [[start] for start in order]

    def _clear(self, lack: Lack, groups: Iterable[list[Start]], budget: int) -> int:
        census, candidates = self._census, [start for group in groups for start in group]
        wanted = lack.count - self._gain_by(lack, [], census.leaving) if candidates else 0
        while candidates and budget > 0 and wanted > 0:
            ripe = [s for s in candidates if s.state is not State.RUNNING or self._is_warm(s, lack.spec)]
            drained = [*filter(census.is_drained, candidates)][:1]
            if not (victims := drained or self._fewest(lack, census.leaving, ripe, budget)):
                break
            wanted -= 1 if drained else self._gain_by(lack, census.leaving, victims)
            budget -= len(victims)
            for start in victims:
                census.stop(start, census.old)
                candidates.remove(start)
        return budget

    def _fewest(self, lack: Lack, leaving: list[Start], candidates: list[Start], most: int) -> list[Start]:
        """Those whose end lets a replica in. Several are sought within one rack first."""
        machines = self._context.cache.state.machines
        by_rack = defaultdict(list)
        for start in candidates:
            if most > 0 and self._gain_by(lack, leaving, [start]):
                return [start]
            for rack in {machines[name].spec.rack: None for name in start.machines if name in machines}:
                by_rack[rack].append(start)
        for pool in (*by_rack.values(), candidates):
            for count in range(2, min(most, len(pool)) + 1):
                if self._gain_by(lack, leaving, pool[:count]):
                    return pool[:count]
        return []


def _groups_in(slots: list[int], size: int) -> int:
    """No two members of one group share a machine, so a machine is of use once for each group at most."""
    groups = sum(slots) // size
    while (fewer := sum(min(each, groups) for each in slots) // size) < groups:
        groups = fewer
    return groups
