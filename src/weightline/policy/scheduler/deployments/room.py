"""How a deployment books room. The rest of the roll only says what it lacks.

The GPUs that a deployment's replicas free are its own until its next pass, which keeps as many as it has
a use for, and any idle ones beside them that a wider replica needs. The claims are in the deployment's
record, so a new leader honours them.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from weightline.policy.planner.index.gpus import gpus_of
from weightline.policy.scheduler.deployments.context import Context
from weightline.records.deployments import Deployment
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
        self._claims = context.starts.claims

    @property
    def claimed(self) -> dict[str, int]:
        return dict(self._claims.of(self._name))

    def gain(self, spec: StartSpec, machine: str, leaving: Sequence[Start], more: Sequence[Start]) -> int:
        """How many more replicas the machine could take if `more` ended too."""
        return self._slots(spec, machine, [*leaving, *more]) - self._slots(spec, machine, leaving)

    def note_freed(self, start: Start) -> None:
        self._claims.add(self._name, start.machine or "", gpus_of(start))

    def claim_a_spot(self, spec: StartSpec) -> None:
        """Claims free room, for the sake of which a replica was stopped."""
        spot = self._context.starts.find_spot(spec, deployment=self._name)
        if not isinstance(spot, Reason):
            self._claims.add(self._name, spot.machine, len(spot.gpus))

    def keep(self, needs: Iterable[tuple[StartSpec, int]], awaited: StartSpec | None) -> None:
        """Keeps room for so many replicas of any one of these releases, and gives up the rest.

        `awaited` is a release for which no room is in sight, so that a machine may have to empty for it.
        """
        context, claimed = self._context, self._claims.of(self._name)
        replicas = context.cache.state.starts_of_deployment[self._name].values()
        stuck, failed_on = self._deployment.stuck, self._deployment.failed_on
        stopping = by_machine(s for s in replicas if s.state is State.STOPPING and s.name not in stuck)
        machines = sorted(dict.fromkeys([*claimed, *stopping]), key=lambda name: failed_on.get(name, 0))
        gpus: dict[str, int] = {}
        disks = set()
        for spec, count in needs:
            for machine in machines:
                if count > 0:
                    kept, replicas_kept = self._kept_on(machine, spec, count, stopping[machine])
                    gpus[machine] = max(gpus.get(machine, 0), kept)
                    count -= replicas_kept
                    if replicas_kept and not context.planner.has_disk_room(spec, machine):
                        disks.add(machine)
        self._claims.set(self._name, {machine: count for machine, count in gpus.items() if count}, disks)
        context.planner.hold_back(self._name, awaited)

    def _kept_on(self, machine: str, spec: StartSpec, most: int, stopping: list[Start]) -> tuple[int, int]:
        """How many of the machine's free GPUs to keep, and for how many replicas that is."""
        free, width = self._claims.of(self._name).get(machine, 0), spec.gpus or 0
        if machine not in self._context.liveness.usable:
            # It may take starts again soon, as when it has yet to report to a new leader.
            record = self._context.cache.state.machines.get(machine)
            return (min(free, most * width) if record and not record.dead else 0), 0
        coming = sum(map(gpus_of, stopping))
        paid_for = -(-(free + coming) // width) if width else len(stopping)
        replicas = min(most, paid_for, self._slots(spec, machine, stopping))
        return max(min(free, replicas * width), replicas * width - coming), replicas

    def _slots(self, spec: StartSpec, machine: str, leaving: Sequence[Start]) -> int:
        planner = self._context.planner
        slots = planner.slots(spec, machine, leaving)
        if not (spec.gpus and slots):
            return slots
        free = self._claims.open_gpus(self._name, machine)
        if planner.held_back_for(machine) not in (None, self._name):
            free = min(free, self._claims.of(self._name).get(machine, 0))
        return min(slots, (free + sum(map(gpus_of, leaving))) // spec.gpus)
