"""The state machine of one deployment. Each pass takes a census, stops, starts, makes room and explains.

These invariants hold after every pass, and `tests/simulation/rollouts.py` checks them under faults.

1. Availability. No serving replica is stopped if that leaves fewer than `replicas - max_unavailable` serving.
   Fewer than `replicas` are left only to make room for a new one, or to drain a machine.
2. Silence. A replica on a machine that does not answer counts as neither serving nor failed. It is stopped
   only when the target release meets the count without it.
3. Surge. No replica is added beyond `replicas + max_surge`, leaving aside those on silent machines.
4. Count. While a new release cannot be placed or has yet to serve, the last good one replaces what is lost.
5. Retirement. No replica of a retired version is started, and no roll goes back to one.
6. Drain. A running replica gets its `drain_s`. Only a count that comes back may shorten a long one.
7. Blame. Only a server's own failures halt a roll.
8. Reasons. A deployment that is short of its count has replicas under way, or a reason.

No decision reads the wall clock. What is kept in memory only delays things, so a new leader does without it.
"""

import math
from collections import defaultdict
from dataclasses import dataclass

from msgspec.structs import replace

from weightline.policy.planner import Planner
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.deployments.census import Census, Condition
from weightline.policy.scheduler.deployments.failures import Failures
from weightline.policy.scheduler.drains import Drains
from weightline.policy.scheduler.health import Health
from weightline.policy.scheduler.liveness import Liveness
from weightline.policy.scheduler.starts import Starts
from weightline.policy.telemetry import work_on
from weightline.records.deployments import UNPLACEABLE, Deployment
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, StartSpec, State

WARM_GRACE_S = 5.0
"""How long a machine has to begin fetching the next version before its replica may be stopped for room."""
LONG_DRAIN_S = 5.0
LEAST_DRAIN_S = 2.0
"""When the count comes back and needs their GPUs, drains with over LONG_DRAIN_S left end after this long."""
PROBATION_LOOK_S = 10.0
STARTS_PER_STEP = 1_000
"""More would keep the leader from its commits for so long that a standby might take over."""


@dataclass(frozen=True)
class Context:
    """The parts of the scheduler that every rollout uses."""

    cache: SchedulerCache
    planner: Planner
    starts: Starts
    drains: Drains
    liveness: Liveness
    health: Health


class Rollout:
    """Brings one deployment to one target release, and keeps it there. A new target gets a new Rollout."""

    def __init__(self, context: Context, deployment: Deployment, running_since: dict[str, float]) -> None:
        self.target = deployment.target
        self.failures = Failures(context.cache, deployment)
        self.running_since = running_since
        self.to_warm: list[str] = []
        """Machines that should fetch the target while their old replicas still serve."""
        self.waits_for_room = False
        self.unfinished = False
        """The last pass left replicas for the next to start."""
        self.next_look_s = 0.0
        """When it needs a pass even if nothing changes."""
        self._context, self._cache = context, context.cache
        self._deployment = deployment
        self._began_s = context.cache.working_s
        self._most_old = 0
        self._clearing: dict[str, str] = {}
        """The machine of each replica that was stopped for lack of room, until it has gone."""
        self._scaled_down: dict[str, int] = {}
        """The count for which each surplus replica was stopped, until it has gone."""

    def advance(self, deployment: Deployment) -> Deployment:
        """Makes one pass, and returns the deployment's record as it should now be."""
        context, self._deployment = self._context, deployment
        census = self._census = Census(
            deployment, self.running_since, self._cache, context.liveness, context.health
        )
        self.running_since = census.running_since
        leaving = {start.name for start in census.leaving}
        self._clearing = {name: machine for name, machine in self._clearing.items() if name in leaving}
        self._scaled_down = {name: count for name, count in self._scaled_down.items() if name in leaving}

        self.unfinished = False
        self._stop_surplus()
        self._stop_replaced()
        refusal = self._start_missing()
        if not self.unfinished:
            self._make_room(refusal)

        self.waits_for_room = refusal is not None and refusal.cause != UNPLACEABLE
        context.starts.reserve(deployment.name, self._clearing.values())
        context.planner.hold_back(
            deployment.name, self.target if self.waits_for_room and not self._clearing else None
        )
        self.to_warm = [start.machine or "" for start in census.serving_old if not census.is_evicted(start)]
        return self._conclude(refusal)

    # Stopping

    def _stop(self, start: Start, group: list[Start]) -> None:
        group.remove(start)
        stopping = self._context.starts.stop(start)
        if stopping.state is State.STOPPING:
            self._census.stopping.append(stopping)

    def _stop_surplus(self) -> None:
        census = self._census
        keep = max(self._deployment.replicas, sum(map(census.is_spared, census.current)))
        if len(census.current) > keep:
            census.current = sorted(census.current_by_worth(), key=lambda start: not census.is_spared(start))
            if keep and census.condition(census.current[keep - 1]) is Condition.UNREACHABLE:
                # Even the last one to be kept is of unknown health, so a better one may be among the rest.
                # None is stopped whose machine has yet to report to this scheduler.
                keep = max(
                    [keep, *(i + 1 for i, start in enumerate(census.current) if census.is_awaited(start))]
                )
            surplus, census.current = census.current[keep:], census.current[:keep]
            for start in list(surplus):
                self._scaled_down[start.name] = self._deployment.replicas
                self._stop(start, surplus)

    def _stop_replaced(self) -> None:
        """Stops the old replicas without which the count is met, and those that will never be of use."""
        census, deployment = self._census, self._deployment
        spare = census.available - deployment.replicas
        by_machine = self._serving_old_by_machine() if spare > 0 else []
        for start in [start for group in by_machine for start in group][:spare]:
            self._stop(start, census.old)
        short, replaced = -spare, census.proven >= deployment.replicas
        for start in sorted(census.old, key=census.condition):
            condition = census.condition(start)
            if condition is Condition.UNREACHABLE:
                useful = not replaced
            elif condition > Condition.UNREACHABLE:
                stands_in = start.spec == deployment.last_good and not census.is_evicted(start)
                useful = short > 0 and (stands_in or condition is Condition.UNHEALTHY)
                short -= useful
            else:
                useful = True
            if not useful:
                self._stop(start, census.old)
        for start in list(census.absent) if replaced else ():
            if not census.is_wanted(start) or not (deployment.replicas or census.is_spared(start)):
                self._stop(start, census.absent)
        self._most_old = min(deployment.replicas, max(self._most_old, len(census.old) + len(census.absent)))

    def _serving_old_by_machine(self) -> list[list[Start]]:
        """The old replicas in the order in which to stop them.

        Emptying one machine after another frees disk room soonest.
        """
        census = self._census
        groups: defaultdict[str | None, list[Start]] = defaultdict(list)
        for start in census.serving_old:
            groups[start.machine].append(start)
        return sorted(
            groups.values(),
            key=lambda group: (not census.is_evicted(group[0]), not self._is_warm(group[0]), len(group)),
        )

    def _is_warm(self, start: Start) -> bool:
        """Whether its machine has each version of the target, or will not get it while it stays."""
        return all(self._is_warm_for(start, version) for version in self.target.versions)

    def _is_warm_for(self, start: Start, version: str) -> bool:
        cache = self._cache
        if start.machine in cache.state.holders[version]:
            return True
        fetching = work_on(cache.reports.get(start.machine or ""), version)
        declined = fetching is None or (fetching.reason and fetching.reason.code is Code.NO_DISK_SPACE)
        return bool(declined) and cache.working_s - self._began_s > WARM_GRACE_S

    # Starting

    @property
    def _missing(self) -> int:
        return self._deployment.replicas - len(self._census.current)

    @property
    def _paused(self) -> bool:
        return self._cache.working_s < self.failures.of_target.until_s

    def _headroom(self, after_drains: bool = False) -> int:
        """How many replicas `max_surge` allows to be added. Outside a roll, draining ones do not count."""
        census, count, surge = self._census, self._deployment.replicas, self._deployment.limits.max_surge
        draining = sum(start.spec != self.target or bool(census.old) for start in census.leaving)
        allowed = count + (-(-count // 4) if surge is None else surge)
        return allowed - len(census.current) - len(census.old) - (0 if after_drains else draining)

    def _start_missing(self) -> Reason | None:
        """Returns why there is no room for more of the target."""
        census, deployment = self._census, self._deployment
        if self._missing <= 0 and not census.old:
            return None
        if census.current and all(start.state is not State.RUNNING for start in census.current):
            # Some replicas are already trying the target. Until one serves, losses are not entrusted to it.
            floor = deployment.replicas - deployment.limits.max_unavailable
            self._start_stand_ins(min(self._most_old, floor) - len(census.old))
        if self._missing <= 0:
            return None
        refusal = self._lasting_refusal()
        if refusal is None and not self._paused:
            refusal = self._start(self.target, self._missing, census.current)
        if refusal or self._paused:
            # A deployment that wakes from 0 waits for room instead of bringing an old release back.
            fills = refusal is not None and (self._most_old > 0 or refusal.cause == UNPLACEABLE)
            goal = deployment.replicas if fills else self._most_old
            self._start_stand_ins(goal - len(census.current) - len(census.old) - len(self._clearing))
        return refusal

    def _lasting_refusal(self) -> Reason | None:
        reason = self._cache.retirement(self.target) or self._context.planner.could_ever_place(self.target)
        return reason and Reason(reason.code, reason.message, UNPLACEABLE)

    def _start_stand_ins(self, count: int) -> None:
        good = self._deployment.last_good
        if good and good != self.target and self._cache.working_s >= self.failures.of_stand_ins.until_s:
            self._start(good, count, self._census.old, avoid=list(self._clearing.values()))

    def _start(
        self, spec: StartSpec, count: int, group: list[Start], avoid: list[str] | None = None
    ) -> Reason | None:
        context, name = self._context, self._deployment.name
        if count <= 0:
            return None
        if (count := min(count, self._headroom())) <= 0:
            spot = context.starts.find_spot(spec, deployment=name)
            return spot if isinstance(spot, Reason) else None
        admitted, refusal = context.starts.admit(spec, min(count, STARTS_PER_STEP), name, avoid or ())
        self.unfinished |= len(admitted) == STARTS_PER_STEP < count
        if admitted:
            context.planner.requested(spec, len(admitted), self._cache.now)
        group += admitted
        return refusal

    # Making room

    def _make_room(self, refusal: Reason | None) -> None:
        """Stops serving replicas within `max_unavailable`, but only where that lets a new one start."""
        census, deployment = self._census, self._deployment
        if self._missing <= 0 or self._paused or (refusal and refusal.cause == UNPLACEABLE):
            return
        if refusal:
            self._shorten_drains()
        budget = census.available - deployment.replicas + deployment.limits.max_unavailable
        if budget <= 0 or not census.old or self._headroom(after_drains=True) < 0:
            return
        leaving: defaultdict[str, list[Start]] = defaultdict(list)
        for start in census.leaving:
            leaving[start.machine or ""].append(start)
        wanted = self._missing - sum(self._gain(machine, [], starts) for machine, starts in leaving.items())
        for group in self._serving_old_by_machine():
            machine = group[0].machine or ""
            while group and budget > 0 and wanted > 0:
                victims, gain = self._victims(machine, leaving[machine], group[:budget])
                if not victims:
                    break
                for start in victims:
                    self._stop(start, census.old)
                    if refusal and not census.is_evicted(start):
                        self._clearing[start.name] = machine
                leaving[machine] += victims
                group, budget, wanted = group[len(victims) :], budget - len(victims), wanted - gain
        if refusal is None and budget > 0 and not self._is_under_way() and census.serving_old:
            # Only `max_surge` is in the way, so stopping any replica lets a new one start elsewhere.
            self._stop(self._serving_old_by_machine()[0][0], census.old)

    def _victims(
        self, machine: str, leaving: list[Start], candidates: list[Start]
    ) -> tuple[list[Start], int]:
        """The fewest candidates whose end is of use, and how many new replicas that stands for."""
        if self._census.is_evicted(candidates[0]):
            return candidates[:1], 1
        if self._is_warm(candidates[0]):
            for count in range(1, len(candidates) + 1):
                if gain := self._gain(machine, leaving, candidates[:count]):
                    return candidates[:count], gain
        return [], 0

    def _gain(self, machine: str, leaving: list[Start], more: list[Start]) -> int:
        slots = self._context.planner.slots
        return slots(self.target, machine, [*leaving, *more]) - slots(self.target, machine, leaving)

    def _shorten_drains(self) -> None:
        """Shortens the drains of a scale-down once the count has risen again.

        A start never goes back to `running`, so a count that comes back needs new starts on these GPUs.
        """
        drains, count = self._context.drains, self._deployment.replicas
        scaled_down = [
            start for start in self._census.leaving if self._scaled_down.get(start.name, count) < count
        ]
        for start in sorted(scaled_down, key=drains.remaining_s)[: self._missing]:
            if drains.remaining_s(start) > LONG_DRAIN_S and drains.elapsed_s(start) >= LEAST_DRAIN_S:
                drains.end(start)

    # Explaining

    def _is_under_way(self) -> bool:
        """Whether replicas are starting or stopping, so that waiting will change something."""
        census = self._census
        starting = (Condition.SERVING, Condition.LOADING, Condition.QUEUED)
        return bool(census.leaving) or any(census.condition(start) in starting for start in census.current)

    def _conclude(self, refusal: Reason | None) -> Deployment:
        census, deployment = self._census, self._deployment
        settled = census.proven >= deployment.replicas and not census.old
        held_back = deployment.restored and (
            len(census.current) > deployment.replicas or any(s.spec != self.target for s in census.current)
        )
        if settled and census.current and not held_back:
            deployment = self.failures.forgive(deployment, census)
        on_probation = bool(deployment.replicas and (deployment.previous or deployment.crashes))
        pause_s = 0.0 if not settled else PROBATION_LOOK_S if on_probation else math.inf
        self.next_look_s = self._cache.working_s + pause_s
        if deployment.halted and not self._cache.retirement(self.target):
            return deployment
        reason = self._reason(refusal) if deployment.replicas else None
        if held_back and reason is None:
            message = "the catalog was restored, so no replica is stopped until this deployment is set again"
            reason = Reason(Code.CONFLICT, message)
        return replace(deployment, reason=reason)

    def _reason(self, refusal: Reason | None) -> Reason | None:
        census, health = self._census, self._context.health
        if retired := self._cache.retirement(self.target):
            message = f"{retired.message}, so no replica can be replaced; roll to another version"
            return Reason(retired.code, message, refusal.cause if refusal else None)
        if refusal and (refusal.cause == UNPLACEABLE or not census.old):
            return refusal
        if self.failures.reason:
            return self.failures.reason
        replicas = (*census.current, *census.old)
        if census.proven < self._deployment.replicas:
            replicas += tuple(census.absent)
        if troubled := [start for start in replicas if start.name in health.troubles]:
            first = health.troubles[troubled[0].name]
            message = f"{len(troubled)} of its replicas do not count as serving: {first.message}"
            return Reason(first.code, message, first.cause)
        if refusal and not self._is_under_way():
            message = (
                f"no room for a replacement beside the old replicas ({refusal.message}); "
                "raise max_unavailable so that enough of them can be stopped first"
            )
            return Reason(refusal.code, message, refusal.cause)
        if outdated := sum(start.name in health.outdated for start in census.current):
            message = (
                f"{outdated} of its replicas began before their runtime was last edited; "
                "stop them one at a time to have them replaced"
            )
            return Reason(Code.CONFLICT, message, "runtime_changed")
        return None
