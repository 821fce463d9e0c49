"""Where the replacements go when machines vanish or lose power, and when they are made.

1. A replica whose machine is silent gets a spare machine at once, which fetches the copies. It is replaced
   there once the silence has lasted, so the wait for that decision and the fetch overlap.
2. A replica that ended because its machine restarted is replaced on that machine, if the copy has survived.
3. A machine that lost power with others that are back is probably booting. Nothing is fetched for its
   replicas, and unless a holder has room, they wait longer for it by as much as a fetch would take.
4. While most agents restart, the few that are back would fetch for all the rest. So none gets a spare yet.

`broken_groups` does the same for the members of groups.
"""

from collections.abc import Collection
from itertools import filterfalse

from msgspec.structs import replace

from weightline.policy.planner import Planner
from weightline.policy.planner.placement.spare_room import Wish
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.liveness import Liveness
from weightline.records.reasons import Code
from weightline.records.starts import Start, StartSpec, State


class Spares:
    def __init__(self, cache: SchedulerCache, planner: Planner, liveness: Liveness) -> None:
        self.to_warm: dict[str, list[str]] = {}
        """By copy, the spare machines that are to have it."""
        self.priorities: dict[str, list[int]] = {}
        """By copy, those of the replicas that it is for."""
        self._cache, self._planner, self._liveness = cache, planner, liveness
        self._spares: dict[str, str] = {}
        self._replaced: set[str] = set()
        """The replicas whose spare has been offered to their deployment."""
        self._vacated: dict[str, list[str]] = {}
        cache.end_listeners.append(self._ended)

    def lead(self) -> None:
        self._spares, self._replaced, self._vacated = {}, set(), {}

    def gives_up(self, start: Start) -> bool:
        """Whether its machine has been silent for so long that it is to be replaced."""
        if self._liveness.given_up_s(machine := start.machine or "") is None:
            return False
        has_spare = start.name in self._spares or start.name in self._replaced
        return has_spare or start.state is State.QUEUED or not self.is_worth_awaiting(machine, start.spec)

    def is_worth_awaiting(self, machine: str, spec: StartSpec) -> bool:
        is_booting = self._liveness.is_booting(machine)
        return is_booting and (self._liveness.given_up_s(machine) or 0.0) < self._planner.fetch_s(spec)

    def take(self, deployment: str) -> list[str]:
        """The machines for those of its replicas that have become due for replacement since the last call."""
        replicas: Collection[Start] = self._cache.state.starts_of_deployment[deployment].values()
        due = (
            [s.name for s in replicas if s.name in self._spares and self.gives_up(s)] if self._spares else []
        )
        self._replaced.update(due)
        return self._vacated.pop(deployment, []) + [self._spares.pop(name) for name in due]

    def review(self) -> None:
        state, wishes, replaced = self._cache.state, [], set()
        for machine in filterfalse(self._liveness.is_only_restarting, self._liveness.undecided):
            may_fetch = not self._liveness.is_booting(machine)
            for start in state.starts_on[machine].values():
                deployment = state.deployments.get(start.deployment or "")
                if deployment is None or deployment.stale or start.member or start.stands_aside:
                    continue
                if start.name not in self._spares and self.gives_up(start):
                    replaced.add(start.name)
                elif start.state in (State.PLACED, State.RUNNING):
                    is_settled = deployment.has_served and not deployment.canary
                    spec = deployment.target if is_settled or deployment.halted else start.spec
                    wishes.append(Wish(replace(start, spec=spec), may_fetch))
        self._replaced, self.to_warm, self.priorities = replaced, {}, {}
        self._spares = self._planner.find_spares(wishes, self._spares, self._cache.now)
        for replica, _ in wishes:
            for copy in replica.spec.versions if replica.name in self._spares else ():
                self.to_warm.setdefault(copy, []).append(self._spares[replica.name])
                self.priorities.setdefault(copy, []).append(replica.spec.priority)

    def _ended(self, start: Start) -> None:
        restarted = start.reason is not None and start.reason.code is Code.MACHINE_RESTARTED
        if (
            restarted
            and start.machine
            and start.deployment in self._cache.state.deployments
            and not (start.member or start.stands_aside)
        ):
            self._vacated.setdefault(start.deployment, []).append(start.machine)
