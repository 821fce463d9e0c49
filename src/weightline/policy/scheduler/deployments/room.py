"""How a deployment books room. The rest of the roll only says what it lacks.

The GPUs that a deployment's replicas free are its own until its next pass, which keeps as many as it has
a use for, and any idle ones beside them that a wider replica needs. Its entry in the queue is committed in
its record, so a new leader honours that.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from weightline.policy.planner.index.gpus import gpus_of
from weightline.policy.scheduler.deployments.context import Context
from weightline.records.deployments import Deployment
from weightline.records.machines import Duty
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, StartSpec, State


def by_machine(starts: Iterable[Start]) -> defaultdict[str, list[Start]]:
    groups: defaultdict[str, list[Start]] = defaultdict(list)
    for start in starts:
        groups[start.machine or ""].append(start)
    return groups


def lacks_room(deployment: Deployment) -> bool:
    reason = deployment.reason
    return reason is not None and bool({reason.code, reason.cause} & {Code.NO_CAPACITY, Code.NO_DISK_SPACE})


class Room:
    """One deployment's view of it."""

    def __init__(self, context: Context, deployment: Deployment) -> None:
        self._context, self._deployment, self._name = context, deployment, deployment.name
        self._queue = context.planner.queue
        self._entry = self._queue.entries[deployment.name]

    @property
    def claimed(self) -> Mapping[str, int]:
        return self._entry.kept

    def recorded(self, waits: bool, has_had_turn: bool) -> Deployment:
        """Its record with its entry. One that has just started replicas goes to the back of its priority."""
        if has_had_turn or not waits:
            self._queue.step_out(self._name)
        if waits:
            self._queue.join(self._name)
        entry = self._entry
        if not entry.kept:
            self._queue.set_after_failure(entry, False)
        return replace(
            self._deployment,
            turn=entry.turn,
            room_due={**entry.kept},
            room_after_failure=entry.after_failure,
            room_awaited={**entry.awaited},
            room_lent=entry.lent,
        )

    def slots(self, spec: StartSpec, machine: str, leaving: Sequence[Start]) -> int:
        return self._context.planner.slots(spec, machine, leaving, self._name)

    def machines_for(self, spec: StartSpec) -> list[str]:
        return self._context.planner.with_gpus_for(spec, self._name)

    def gain(self, spec: StartSpec, machine: str, leaving: Sequence[Start], more: Sequence[Start]) -> int:
        """How many more replicas the machine could take if `more` ended too."""
        return self.slots(spec, machine, [*leaving, *more]) - self.slots(spec, machine, leaving)

    def set_replacing(self, replaces: bool) -> None:
        self._entry.replaces = replaces

    def note_freed(self, start: Start) -> None:
        if start.machine and not (start.yields_to or start.awaited_gpus or start.standby):
            self._queue.keep_more(self._name, start.machine, gpus_of(start))

    def note_failure(self) -> None:
        """What it keeps through the pause that follows is not kept from a higher priority."""
        self._queue.set_after_failure(self._entry, True)

    def claim(self, machine: str, gpus: int) -> None:
        self._queue.keep_more(self._name, machine, gpus)

    def claim_a_spot(self, spec: StartSpec) -> None:
        """Claims free room, for the sake of which a replica was stopped."""
        spots = self._context.starts.find_spots(spec, deployment=self._name)
        for spot in () if isinstance(spots, Reason) else spots:
            self._queue.keep_more(self._name, spot.machine, 0 if spot.preempts else len(spot.gpus))

    def keep(
        self, needs: Iterable[tuple[StartSpec, int]], awaited: StartSpec | None, refused: StartSpec | None
    ) -> None:
        """Keeps room for so many replicas of any one of these releases, and gives up the rest.

        `awaited` is a release for which no room is in sight, so that a machine may have to empty for it.
        `refused` is a stand-in for which none is in sight either.
        """
        context, claimed = self._context, self.claimed
        replicas = context.cache.state.starts_of_deployment[self._name].values()
        stuck, failed_on = self._deployment.stuck, self._deployment.failed_on
        leaving = (s for s in replicas if s.state is State.STOPPING and s.name not in stuck)
        stopping = by_machine(each for start in leaving for each in context.cache.state.bookings(start))
        machines = sorted(dict.fromkeys([*claimed, *stopping]), key=lambda name: failed_on.get(name, 0))
        gpus: dict[str, int] = {}
        disks = set()
        for spec, lacking in needs:
            size, seats = spec.machines or 1, []
            count = lacking * size
            for machine in machines:
                if count > 0:
                    kept, members = self._kept_on(machine, spec, min(count, lacking), stopping[machine])
                    seats.append((machine, kept, members))
                    count -= members
            names = (name for name, _, members in seats if members or self._is_back_soon(name))
            if size > 1 and (awaited or spec == refused) and self._most_together(spec, names) < size:
                # Two groups that each kept a part of their room could wait for each other.
                continue
            for machine, kept, members in seats:
                gpus[machine] = max(gpus.get(machine, 0), kept)
                if members and not context.planner.has_disk_room(spec, machine):
                    disks.add(machine)
        self._queue.keep(self._name, gpus, disks)
        context.planner.wait_for_room(self._name, awaited)

    def _is_back_soon(self, name: str) -> bool:
        """Whether it takes no starts only because it has yet to report, or has just fallen silent."""
        liveness, state = self._context.liveness, self._context.cache.state
        machine = state.machines.get(name)
        if machine is None or machine.dead or machine.duty is not Duty.ACTIVE or state.is_set_aside(name):
            return False
        return name not in liveness.usable and liveness.given_up_s(name) is None

    def _most_together(self, spec: StartSpec, names: Iterable[str]) -> int:
        """How many of these machines one group could use."""
        machines = self._context.cache.state.machines
        return max(Counter(spec.same and machines[name].spec.rack for name in names).values(), default=0)

    def _kept_on(self, machine: str, spec: StartSpec, most: int, stopping: list[Start]) -> tuple[int, int]:
        """How many of the machine's free GPUs to keep, and for how many replicas that is."""
        free, width = self.claimed.get(machine, 0), spec.gpus or 0
        if machine not in self._context.liveness.usable:
            # It may take starts again soon, as when it has yet to report to a new leader.
            record = self._context.cache.state.machines.get(machine)
            return (min(free, most * width) if record and not record.dead else 0), 0
        closed = sum(1 << gpu for gpu in self._context.cache.state.machines[machine].closed_gpus)
        coming = sum(gpus_of(start, closed) for start in stopping)
        paid_for = -(-(free + coming) // width) if width else len(stopping)
        replicas = min(most, paid_for, self.slots(spec, machine, stopping))
        return max(min(free, replicas * width), replicas * width - coming), replicas
