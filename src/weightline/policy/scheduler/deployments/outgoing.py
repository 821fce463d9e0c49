"""Which old replicas go first, and which are stopped early to make room, within `max_unavailable`."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass

from weightline.policy.scheduler.deployments.census import Census, Condition
from weightline.policy.scheduler.deployments.context import Context
from weightline.policy.scheduler.deployments.crowding import crowding
from weightline.policy.scheduler.deployments.room import Room, by_machine
from weightline.policy.telemetry import work_on
from weightline.records.reasons import Code
from weightline.records.starts import Start, StartSpec, State


@dataclass(frozen=True)
class Lack:
    """Replicas of one release that could not be started."""

    spec: StartSpec
    count: int
    shunned: Collection[str] = ()
    """Machines whose room is of no use to them."""


class Outgoing:
    """Lasts for one pass."""

    def __init__(self, context: Context, census: Census, room: Room, awaits_warming: bool) -> None:
        """`awaits_warming`: machines may yet begin to fetch the new version."""
        self._context, self._census, self._room = context, census, room
        self._awaits_warming = awaits_warming

    def in_order(self, staying: int) -> list[Start]:
        """The serving old replicas in the order in which to stop them until `staying` replicas serve."""
        order = [start for group in self._by_machine(self._census.serving_old) for start in group]
        good = self._census.plan.good
        given_up = (start for start in order if good and start.spec != good)
        first = (*filter(self._census.must_go, order), *given_up, *self._crowding(order, staying))
        return list({start.name: start for start in (*first, *order)}.values())

    def clearing(self, lack: Lack) -> dict[str, list[Start]]:
        """The stopping replicas whose end makes room for what is lacking, by machine."""
        groups = by_machine(self._census.leaving).items() if lack.count > 0 else ()
        return {name: group for name, group in groups if self._gain(lack, name, [], group)}

    def in_the_way(self, lack: Lack, stopping: list[Start]) -> list[Start]:
        """The first of these replicas, as far as the lacking ones could use their GPUs."""
        return [each for each in stopping if self._gain(lack, each.machine or "", [], [each])][: lack.count]

    def to_warm(self, replicas: list[Start]) -> dict[str, list[str]]:
        """By copy, the machines of these replicas that should fetch it ahead of the roll."""
        machines: dict[str, list[str]] = {}
        for start in (each for replica in replicas for each in self._context.cache.state.bookings(replica)):
            for copy in self._needed_after(start):
                machines.setdefault(copy, []).append(start.machine or "")
        return machines

    def could_make_room(self, lack: Lack, budget: int) -> bool:
        groups = by_machine(self._census.old).items()
        return bool(self.clearing(lack)) or any(self._gain(lack, name, [], g[:budget]) for name, g in groups)

    def stop_starting(self, lack: Lack, candidates: list[Start], budget: int) -> None:
        """Makes room by stopping replicas that have yet to serve, which costs nothing."""
        self._clear(lack, by_machine(candidates).values(), budget + len(candidates))

    def stop_serving(self, lack: Lack, candidates: list[Start], budget: int) -> int:
        """Makes room, and returns what is left of the budget.

        It begins with those that crowd a machine or rack, and waits for them to get the new version.
        """
        census = self._census
        useful = [
            start
            for group in self._by_machine(candidates)
            if self._context.planner.slots(lack.spec, group[0].machine or "", group[:1])
            for start in group
        ]
        staying = census.available - min(budget, lack.count)
        first = [] if any(map(census.must_go, candidates)) else self._crowding(useful, staying)[:budget]
        budget = self._clear(lack, ([start] for start in first), budget)
        cold = sum(not self._is_warm(start, lack.spec) for start in first)
        left = {start.name for start in census.old}
        rest = [start for start in candidates if start.name in left]
        return cold + self._clear(lack, self._by_machine(rest), budget - cold)

    def _by_machine(self, starts: list[Start]) -> list[list[Start]]:
        """Emptying one machine after another frees disk room soonest."""
        census, new = self._census, self._census.plan.new
        groups = by_machine(sorted(starts, key=lambda start: not census.must_go(start))).values()
        return sorted(
            groups,
            key=lambda group: (not census.must_go(group[0]), not self._is_warm(group[0], new), len(group)),
        )

    def _crowding(self, candidates: list[Start], staying: int) -> list[Start]:
        """Those that crowd a machine or rack. None if the new release needs several on one machine to go."""
        census, slots, new = self._census, self._context.planner.slots, self._census.plan.new
        if census.missing > 0 and any(
            not slots(new, machine, group[:1]) and slots(new, machine, group)
            for machine, group in by_machine(census.serving_old).items()
        ):
            return []
        proven = [start for start in census.current if census.condition(start) is Condition.PROVEN]
        serving = [start for start in (*proven, *census.serving_old) if not census.must_go(start)]
        candidates = [start for start in candidates if not census.must_go(start)]
        return crowding(candidates, serving, staying, self._context.cache.state.machines)

    def _is_warm(self, start: Start, spec: StartSpec) -> bool:
        """Whether its machine has each version of the release, or will not get it while it stays."""
        if start.group:
            return all(self._is_warm(each, spec) for each in self._context.cache.state.bookings(start))
        return spec != self._census.plan.new or all(self._has(start, v) for v in self._needed_after(start))

    def _needed_after(self, start: Start) -> tuple[str, ...]:
        """The copies that the new release would use on its machine. Of parts, each rank gets its own."""
        new = self._census.plan.new
        saved = self._context.cache.state.versions.get(new.version) if new.machines else None
        own = new.for_rank(start.rank, saved.terms) if saved else new
        return own.versions if own is new or (start.member and start.rank < (new.machines or 1)) else ()

    def _has(self, start: Start, version: str) -> bool:
        cache = self._context.cache
        if start.machine in cache.state.holders[version]:
            return True
        fetching = work_on(cache.reports.get(start.machine or ""), version)
        declined = fetching is None or (fetching.reason and fetching.reason.code is Code.NO_DISK_SPACE)
        return bool(declined) and not self._awaits_warming

    def _gain(self, lack: Lack, machine: str, leaving: list[Start], more: list[Start]) -> int:
        return 0 if machine in lack.shunned else self._room.gain(lack.spec, machine, leaving, more)

    def _clear(self, lack: Lack, groups: Iterable[list[Start]], budget: int) -> int:
        """Stops old replicas, one machine's after another's. Returns what is left of the budget."""
        leaving = by_machine(self._census.leaving)
        wanted = lack.count - sum(self._gain(lack, name, [], starts) for name, starts in leaving.items())
        for group in groups:
            machine = group[0].machine or ""
            while group and budget > 0 and wanted > 0:
                victims, gain = self._victims(lack, leaving[machine], group[:budget])
                if not victims:
                    break
                for start in victims:
                    self._census.stop(start, self._census.old)
                leaving[machine] += victims
                group, budget, wanted = group[len(victims) :], budget - len(victims), wanted - gain
        return budget

    def _victims(self, lack: Lack, leaving: list[Start], candidates: list[Start]) -> tuple[list[Start], int]:
        """The fewest candidates whose end is of use, and how many new replicas that stands for."""
        first = candidates[0]
        if self._census.is_drained(first):
            return [first], 1
        if first.state is not State.RUNNING or self._is_warm(first, lack.spec):
            for count in range(1, len(candidates) + 1):
                if gain := self._gain(lack, first.machine or "", leaving, candidates[:count]):
                    return candidates[:count], gain
        return [], 0
