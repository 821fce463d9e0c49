"""Making room where replicas span machines, so that no one machine shows what a stop would gain."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from itertools import chain, filterfalse, islice

from weightline.policy.scheduler.deployments.census import Census
from weightline.policy.scheduler.deployments.context import Context
from weightline.policy.scheduler.deployments.group_room import GroupRoom
from weightline.policy.scheduler.deployments.outgoing import Lack, Outgoing
from weightline.policy.scheduler.deployments.room import Room, by_machine
from weightline.records.starts import Start, StartSpec, State

QUESTIONS_A_PASS = 5_000
"""After so many, further stops are left to the next pass."""


class OutgoingGroups(Outgoing):
    """It counts how many lacking replicas the whole fleet could take, with and without some that run."""

    def __init__(self, context: Context, census: Census, room: Room, awaits_warming: bool) -> None:
        super().__init__(context, census, room, awaits_warming)
        self._free: list[tuple[StartSpec, dict[str, int]]] = []

    def clearing(self, lack: Lack) -> dict[str, list[Start]]:
        """A replica is listed under its first machine. The others, and those claimed, have empty lists."""
        leaving, found = self._census.leaving, defaultdict[str, list[Start]](list)
        for start in leaving if lack.count > 0 and self.room_after(lack).gain(leaving) else ():
            for rank, machine in enumerate(start.machines):
                found[machine] += [] if rank else [start]
        return {name: [] for name in self._room.claimed} | found if found else {}

    def in_the_way(self, lack: Lack, stopping: list[Start]) -> list[Start]:
        if not stopping:
            return []
        room, left = self.room_after(lack), {start.name: start for start in stopping}
        while room.fitting < lack.count and (found := self.fewest(room, left.values(), len(left))):
            room.count_on([left.pop(start.name) for start in found])
        return [start for start in stopping if start.name not in left]

    def could_make_room(self, lack: Lack, budget: int) -> bool:
        """GPUs that have just been freed add nothing to a further stop, since a stand-in takes them first."""
        beyond = Lack(lack.spec, lack.count, [*lack.shunned, *self._room.claimed])
        return bool(self.clearing(lack) or self.fewest(self.room_after(beyond), self._census.old, budget))

    def room_after(self, lack: Lack, leaving: Sequence[Start] = ()) -> GroupRoom:
        room = GroupRoom(self._context.cache.state, self._room, lack, self._free_slots(lack.spec))
        room.count_on(leaving)
        return room

    def _free_slots(self, spec: StartSpec) -> dict[str, int]:
        for known, slots in self._free:
            if known == spec:
                return slots
        roomy = self._room.machines_for(spec)
        self._free.append((spec, slots := {name: self._room.slots(spec, name, ()) for name in roomy}))
        return slots

    def _crowding(self, candidates: list[Start], staying: int) -> list[Start]:
        return []

    def _by_machine(self, starts: list[Start]) -> list[list[Start]]:
        must_go, new = self._census.must_go, self._census.plan.new
        order = sorted(starts, key=lambda s: (not must_go(s), not self._is_warm(s, new), sorted(s.machines)))
        return [[start] for start in order]

    def _clear(self, lack: Lack, groups: Iterable[list[Start]], budget: int) -> int:
        census, candidates = self._census, [start for group in groups for start in group]
        if not candidates:
            return budget
        room = self.room_after(lack)
        wanted = lack.count - room.count_on(census.leaving)
        ripe = {s.name: s for s in candidates if s.state is not State.RUNNING or self._is_warm(s, lack.spec)}
        drained = [*filter(census.is_drained, reversed(candidates))]
        while budget > 0 and wanted > 0:
            must_go = [drained.pop()] if drained else []
            if not (victims := must_go or self.fewest(room, ripe.values(), budget)):
                break
            if gain := room.count_on(victims):
                self.claim_beside(lack, victims)
            wanted -= 1 if must_go else gain
            budget -= len(victims)
            for start in victims:
                census.stop(start, census.old)
                ripe.pop(start.name, None)
        return budget

    def claim_beside(self, lack: Lack, victims: list[Start], preferred: Iterable[str] = ()) -> None:
        """Claims the free machines that a replica needs beside theirs, before others take those."""
        state, spec, width = self._context.cache.state, lack.spec, lack.spec.gpus or 0
        freed = by_machine(each for start in victims for each in state.bookings(start))
        own = [name for name, starts in freed.items() if self._room.slots(spec, name, starts)]
        free, racks = self._free_slots(spec), {state.machines[name].spec.rack for name in own}
        first = dict.fromkeys(preferred)
        others = (
            name
            for name in chain(first, filterfalse(first.__contains__, free))
            if name not in freed and name not in lack.shunned
            if free.get(name, 0) * width > self._room.claimed.get(name, 0)
            if not spec.same or state.machines[name].spec.rack in racks
        )
        for name in islice(others, max(0, (spec.machines or 1) - len(own))):
            self._room.claim(name, width)

    def fewest(self, room: GroupRoom, candidates: Collection[Start], most: int) -> list[Start]:
        """Those whose end lets a replica in. Several are sought within one rack first."""
        if most <= 0 or room.questions > QUESTIONS_A_PASS:
            return []
        machines = self._context.cache.state.machines
        if alone := next((start for start in candidates if room.gain([start])), None):
            return [alone]
        by_rack, candidates = defaultdict(list), room.cheapest_first(candidates)
        for start in candidates:
            for rack in {machines[name].spec.rack: None for name in start.machines if name in machines}:
                by_rack[rack].append(start)
        return next(
            filter(None, (_shortest(room, pool[:most]) for pool in (*by_rack.values(), [*candidates]))), []
        )


def _shortest(room: GroupRoom, pool: list[Start]) -> list[Start]:
    """The fewest from the front whose end lets a replica in."""
    if not room.gain(pool):
        return []
    return pool[: bisect_left(range(len(pool)), 1, key=lambda count: room.gain(pool[:count]))]
