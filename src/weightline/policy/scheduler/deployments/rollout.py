"""The state machine of one deployment. Each pass takes a census, stops, starts, makes room and explains.

These invariants hold after every pass, and `tests/simulation/` checks them under faults.

1. Availability. No serving replica is stopped if that leaves fewer than `replicas - max_unavailable` serving.
   Fewer than `replicas` are left only to make room for a new one, or to drain a machine.
2. Silence. A replica on a machine that does not answer counts as neither serving nor failed. It is stopped
   only when the target release meets the count without it.
3. Surge. No replica is added beyond `replicas + max_surge`, leaving aside those that are silent or stuck.
4. Count. While a new release cannot be placed, has yet to serve or is on trial, the last good one stands in.
5. Retirement. No replica of a retired version is started, and no roll goes back to one.
6. Drain. A running replica gets its `drain_s`. Only a count that comes back may shorten a long one.
7. Blame. Only a server's own failures halt a roll.
8. Reasons. A deployment that is short of its count has replicas under way, or a reason.
9. Room. While it lacks replicas, no other start takes the room that its stopping replicas free.

Only trials read the wall clock. What is kept in memory only delays things, so a new leader does without it.
"""

import math
from collections.abc import Iterable

from msgspec.structs import replace

from weightline.policy.scheduler.claims import Claim
from weightline.policy.scheduler.deployments.census import Census, Condition
from weightline.policy.scheduler.deployments.context import Context
from weightline.policy.scheduler.deployments.crowding import crowding
from weightline.policy.scheduler.deployments.failures import Failures, suspects
from weightline.policy.scheduler.deployments.room import Room, by_machine
from weightline.policy.scheduler.deployments.trial import is_on_trial
from weightline.policy.telemetry import work_on
from weightline.records.deployments import CRASH_LOOP, KEEPS_FAILING, ON_TRIAL, UNPLACEABLE, Deployment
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
_AND_NOW = "; and now: "


class Rollout:
    """Brings one deployment to one target release, and keeps it there. A new target gets a new Rollout."""

    def __init__(self, context: Context, deployment: Deployment, running_since: dict[str, float]) -> None:
        self.target = deployment.target
        self.failures = Failures(context, deployment)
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
        self._scaled_down: dict[str, int] = {}
        """The count for which each surplus replica was stopped, until it has gone."""

    def advance(self, deployment: Deployment) -> Deployment:
        """Makes one pass, and returns the deployment's record as it should now be."""
        if self._deployment.trial and not deployment.trial and deployment.unsound:
            self.failures.reason = None  # The machines have taken the blame.
        context, self._deployment = self._context, deployment
        census = self._census = Census(
            deployment, self.running_since, self._cache, context.liveness, context.health
        )
        self.running_since = census.running_since
        room = self._room = Room(context, deployment)
        room.collect()
        stopping = {start.name for start in census.stopping}
        self._scaled_down = {name: count for name, count in self._scaled_down.items() if name in stopping}
        standing = max(
            deployment.standing, sum(s.state is State.RUNNING for s in (*census.old, *census.absent))
        )
        has_served = deployment.has_served or census.proven > 0
        self._deployment = replace(
            deployment, standing=min(deployment.replicas, standing), has_served=has_served
        )

        self.unfinished = False
        self._lacking_stand_ins = 0
        self._stand_in_refusal: Reason | None = None
        for start in list(census.stranded):
            # Asking again for its replacement gives the deployment a reason, and its turn for room.
            self._stop(start, census.stranded)
        self._stop_surplus()
        self._stop_replaced()
        refusal = self._start_missing()
        if not self.unfinished:
            self._make_room(refusal)

        awaited = self._awaiting_room(refusal)
        self.waits_for_room = awaited is not None
        self._claim_room(refusal)
        context.planner.hold_back(deployment.name, None if room.clearing else awaited)
        self.to_warm = [start.machine or "" for start in census.serving_old if not census.is_evicted(start)]
        return replace(self._conclude(refusal), room_due=room.due)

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
            unsure = sum(census.condition(start) is Condition.UNREACHABLE for start in census.current[:keep])
            if keep and census.condition(census.current[keep - 1]) is Condition.UNREACHABLE:
                # Even the last one to be kept is of unknown health, so a better one may be among the rest.
                # None is stopped whose machine has yet to report to this scheduler.
                keep = max(
                    [keep, *(i + 1 for i, start in enumerate(census.current) if census.is_awaited(start))]
                )
            surplus, census.current = census.current[keep:], census.current[:keep]
            # A replica that is starting may be the replacement of one that does not answer.
            for start in census.starting(surplus)[:unsure]:
                surplus.remove(start)
                census.current.append(start)
            for start in list(surplus):
                self._scaled_down[start.name] = self._deployment.replicas
                self._stop(start, surplus)

    def _stop_replaced(self) -> None:
        """Stops the old replicas without which the count is met, and those that will never be of use."""
        census, deployment = self._census, self._deployment
        spare = census.available - deployment.replicas
        for start in self._serving_old_by_spread(deployment.replicas)[:spare] if spare > 0 else ():
            self._stop(start, census.old)
        tried = [
            s for s in census.old if is_on_trial(deployment, s) and census.condition(s) is Condition.PROVEN
        ]
        if tried and census.available >= deployment.replicas:
            # It is as good as a doubted replica, and may have the only place under `max_surge`.
            for start in list(filter(census.is_doubted, census.serving_old))[:1]:
                self._stop(start, census.old)
        short = deployment.replicas - census.available + sum(map(census.is_evicted, census.serving_old))
        replaced = census.proven >= deployment.replicas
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
            if not (useful or is_on_trial(deployment, start)):
                self._stop(start, census.old)
        for start in list(census.absent) if replaced else ():
            if not census.is_wanted(start) or not (deployment.replicas or census.is_spared(start)):
                self._stop(start, census.absent)

    def _serving_old_by_spread(self, staying: int) -> list[Start]:
        """The old replicas in the order in which to stop them until `staying` replicas serve."""
        order = [start for group in self._serving_old_by_machine() for start in group]
        first = (*filter(self._census.is_evicted, order), *self._crowding(order, staying))
        return list({start.name: start for start in (*first, *order)}.values())

    def _crowding(self, candidates: list[Start], staying: int) -> list[Start]:
        """Those that crowd a machine or rack. None if the target needs several on one machine to go."""
        census, slots = self._census, self._context.planner.slots
        if self._missing > 0 and any(
            not slots(self.target, machine, group[:1]) and slots(self.target, machine, group)
            for machine, group in by_machine(census.serving_old).items()
        ):
            return []
        new = [start for start in census.current if census.condition(start) is Condition.PROVEN]
        serving = [start for start in (*new, *census.serving_old) if not census.is_evicted(start)]
        candidates = [start for start in candidates if not census.is_evicted(start)]
        return crowding(candidates, serving, staying, self._cache.state.machines)

    def _serving_old_by_machine(self) -> list[list[Start]]:
        """The old replicas in the order in which to stop them.

        Emptying one machine after another frees disk room soonest.
        """
        census = self._census
        return sorted(
            by_machine(census.serving_old).values(),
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
        return bool(self._deployment.trial) or self._cache.working_s < self.failures.of_target.until_s

    def _headroom(self, spec: StartSpec, after_drains: bool = False) -> int:
        """How many replicas `max_surge` allows to be added. Outside a roll, draining ones do not count."""
        census, allowed = self._census, self._deployment.most_replicas
        rolling = (
            spec != self.target or census.old or any(start.spec != self.target for start in census.leaving)
        )
        draining = len(census.leaving) if rolling or self._lacking_stand_ins else 0
        return allowed - len(census.current) - len(census.old) - (0 if after_drains else draining)

    def _start_missing(self) -> Reason | None:
        """Returns why there is no room for more of the target."""
        census, deployment = self._census, self._deployment
        if self._stand_in and not (census.target_serves or deployment.has_served or deployment.restored):
            # Until the target serves, losses are not entrusted to it. It may use `max_unavailable` to start.
            floor = min(deployment.standing, deployment.replicas - deployment.limits.max_unavailable)
            self._give_way(floor - len(census.old))
            self._start_stand_ins(
                (floor if self._missing > 0 else deployment.standing) - len(census.staying_old)
            )
        if self._missing <= 0:
            return None
        refusal = self._lasting_refusal()
        if refusal is None and not self._paused:
            refusal = self._start_target()
        if refusal or self._paused:
            # A deployment that wakes from 0 waits for room instead of bringing an old release back.
            fills = refusal is not None and (deployment.standing > 0 or refusal.cause == UNPLACEABLE)
            goal = deployment.replicas if fills or deployment.trial else deployment.standing
            claims = self._room.clearing.values() if _is_placeable(refusal) else ()
            coming = sum(len(claim.leaving) for claim in claims)
            self._start_stand_ins(goal - len(census.current) - len(census.staying_old) - coming)
        return refusal

    def _start_target(self) -> Reason | None:
        for shunned in suspects(self._deployment):
            self._start(self.target, self._missing, self._census.current, shunned)
            if self.unfinished:
                break
        return None if self.unfinished else self._start(self.target, self._missing, self._census.current)

    def _lasting_refusal(self) -> Reason | None:
        reason = self._cache.retirement(self.target) or self._context.planner.could_ever_place(self.target)
        return reason and Reason(reason.code, reason.message, UNPLACEABLE)

    @property
    def _stand_in(self) -> StartSpec | None:
        """The release that replaces losses while the target cannot, if it may be tried now."""
        good, paused = self._deployment.last_good, self._cache.working_s < self.failures.of_stand_ins.until_s
        return None if paused or good is None or good == self.target or self._cache.retirement(good) else good

    def _start_stand_ins(self, count: int) -> None:
        if (good := self._stand_in) and count > 0:
            old, before = self._census.old, len(self._census.old)
            # Room that is only partly free is being cleared for a larger replica.
            clearing = [machine for machine, claim in self._room.clearing.items() if not claim.due]
            # The planner spreads each release apart, and the old replicas may be of several.
            groups = by_machine(self._census.staying_old).items()
            crowded = [name for name, group in groups if 2 * len(group) >= self._deployment.replicas]
            # Room that it has kept is safer than a machine where the target has failed.
            failed_on = self._deployment.failed_on
            doubtful = failed_on if self._room.due.keys() - failed_on.keys() else ()
            if shunned := [*crowded, *doubtful, *self._deployment.unsound]:
                self._start(good, count, old, clearing + shunned)
            self._stand_in_refusal = self._start(good, count - (len(old) - before), old, clearing)
            self._lacking_stand_ins = count - (len(old) - before)

    def _give_way(self, stand_ins: int) -> None:
        """Stops starting replicas that leave stand-ins no place under `max_surge`, as after a scale-down."""
        census, good = self._census, self._stand_in
        if (
            good is None
            or stand_ins <= 0
            or (excess := stand_ins - self._headroom(good, after_drains=True)) <= 0
        ):
            return
        if not isinstance(self._context.starts.find_spot(good, deployment=self._deployment.name), Reason):
            for start in census.starting(census.current_by_worth()[1:])[-excess:]:
                self._stop(start, census.current)

    def _start(
        self, spec: StartSpec, count: int, group: list[Start], avoid: list[str] | None = None
    ) -> Reason | None:
        context, name = self._context, self._deployment.name
        if count <= 0:
            return None
        if (count := min(count, self._headroom(spec))) <= 0:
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
        budget = census.available - deployment.replicas + deployment.limits.max_unavailable
        if self._missing <= 0 or self._paused or not _is_placeable(refusal):
            # The target needs no room now, but a drain may be waiting for a stand-in that has no place.
            evicted = list(filter(census.is_evicted, census.serving_old))
            for start in evicted[: max(0, min(budget, self._lacking_stand_ins))]:
                self._stop(start, census.old)
            return
        if refusal:
            self._shorten_drains()
        if not census.old or self._headroom(self.target, after_drains=True) < 0:
            return
        # Stand-ins that have yet to serve go first, since that costs nothing.
        starting = census.starting(census.staying_old)
        if starting:
            self._clear(by_machine(starting).values(), budget + len(starting))
        if any(start.state is State.QUEUED and start not in census.old for start in starting):
            self._start_target()
        if budget > 0:
            budget = self._clear_serving(budget)
        if refusal is None and budget > 0 and not self._is_under_way() and census.serving_old:
            # Only `max_surge` is in the way, so stopping any replica lets a new one start elsewhere.
            self._stop(self._serving_old_by_spread(census.available - 1)[0], census.old)
            self._room.reserve(self.target)

    def _clear_serving(self, budget: int) -> int:
        """Begins with those that crowd a machine or rack, and waits for them to get the new version."""
        census, slots = self._census, self._context.planner.slots
        useful = [
            start
            for group in self._serving_old_by_machine()
            if slots(self.target, group[0].machine or "", group[:1])
            for start in group
        ]
        staying = census.available - min(budget, self._missing)
        drains = any(map(census.is_evicted, census.serving_old))
        first = [] if drains else self._crowding(useful, staying)[:budget]
        budget = self._clear(([start] for start in first), budget)
        cold = sum(not self._is_warm(start) for start in first)
        return cold + self._clear(self._serving_old_by_machine(), budget - cold)

    def _clear(self, groups: Iterable[list[Start]], budget: int) -> int:
        """Stops old replicas, one machine's after another's. Returns what is left of the budget."""
        leaving, gain_of = by_machine(self._census.leaving), self._room.gain
        wanted = self._missing - sum(
            gain_of(self.target, name, [], starts) for name, starts in leaving.items()
        )
        for group in groups:
            machine = group[0].machine or ""
            while group and budget > 0 and wanted > 0:
                victims, gain = self._victims(machine, leaving[machine], group[:budget])
                if not victims:
                    break
                for start in victims:
                    self._stop(start, self._census.old)
                leaving[machine] += victims
                group, budget, wanted = group[len(victims) :], budget - len(victims), wanted - gain
        return budget

    def _victims(
        self, machine: str, leaving: list[Start], candidates: list[Start]
    ) -> tuple[list[Start], int]:
        """The fewest candidates whose end is of use, and how many new replicas that stands for."""
        if self._census.is_evicted(candidates[0]):
            return candidates[:1], 1
        if candidates[0].state is not State.RUNNING or self._is_warm(candidates[0]):
            for count in range(1, len(candidates) + 1):
                if gain := self._room.gain(self.target, machine, leaving, candidates[:count]):
                    return candidates[:count], gain
        return [], 0

    def _awaiting_room(self, refusal: Reason | None) -> StartSpec | None:
        """The release that waits for room. During a trial, the good one makes up the count."""
        if self._deployment.trial and self._stand_in_refusal:
            return self._deployment.last_good
        return self.target if refusal and _is_placeable(refusal) else None

    def _claim_room(self, refusal: Reason | None) -> None:
        # While the good release takes over, the deployment needs room only for that.
        missing = 0 if self._deployment.is_taken_over else self._missing
        specs = [self.target] if missing > 0 and _is_placeable(refusal) else []
        if self._lacking_stand_ins and (good := self._stand_in):
            specs.append(good)
        claims = self._room.to_go_on(specs, max(missing, self._lacking_stand_ins), self._paused)
        self._room.claim(self._with_way_back(claims, refusal))

    def _with_way_back(self, claims: dict[str, Claim], refusal: Reason | None) -> dict[str, Claim]:
        """A roll that dips may have traded a sound machine for a broken one, until its new replicas serve."""
        census, deployment, good = self._census, self._deployment, self._deployment.last_good
        if good is None or good == self.target or self._cache.retirement(good):
            return claims
        replicas = (*census.current, *census.staying_old)
        unproven = [
            start.machine or ""
            for start in replicas
            if census.condition(start) is not Condition.PROVEN or is_on_trial(deployment, start)
        ]
        dip = deployment.standing - len(replicas) + len(unproven)
        if dip <= 0 or not deployment.limits.max_unavailable or (refusal and not unproven):
            return claims
        return self._room.with_way_back(claims, good, dip, unproven)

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
        pause_s = 0.0 if census.leaving or not settled else PROBATION_LOOK_S if on_probation else math.inf
        self.next_look_s = self._cache.working_s + pause_s
        reason = self._reason(refusal) if deployment.replicas else self._cache.retirement(self.target)
        if held_back and reason is None:
            message = "the catalog was restored, so no replica is stopped until this deployment is set again"
            reason = Reason(Code.CONFLICT, message)
        if deployment.halted and not self._cache.retirement(self.target):
            rollback = deployment.rollback or _rollback_in(deployment.reason)
            return replace(deployment, rollback=rollback, reason=_beside(rollback, reason))
        if deployment.trial and deployment.is_suspended:
            reason = _beside(deployment.rollback, self._on_trial(deployment.trial.machine))
        return replace(deployment, reason=reason)

    def _on_trial(self, machine: str) -> Reason:
        message = "the roll goes on by itself if the good release ends on the same machines"
        if self._context.liveness.is_silent(machine):
            message += f"; {machine} is silent, and the trial waits for it"
        if self._stand_in_refusal:
            message += f"; the good release waits for room: {self._stand_in_refusal.message}"
        return Reason(Code.BAD_RELEASE, message, ON_TRIAL)

    def _reason(self, refusal: Reason | None) -> Reason | None:
        census, health = self._census, self._context.health
        if retired := self._cache.retirement(self.target):
            message = retired.message
            if retired.code is Code.VERSION_RETIRED:
                message += ", so no replica can be replaced; roll to another version"
            return Reason(retired.code, message, refusal.cause if refusal else None)
        if refusal and (refusal.cause == UNPLACEABLE or not census.old):
            return refusal
        failure, blocked = self.failures.reason, refusal is not None and not self._is_under_way()
        if failure and (failure.cause in (KEEPS_FAILING, CRASH_LOOP) or not blocked):
            return failure
        replicas = (*census.current, *census.old)
        if census.proven < self._deployment.replicas:
            replicas += tuple(census.absent)
        if troubled := [start for start in replicas if start.name in health.troubles]:
            first = health.troubles[troubled[0].name]
            message = f"{len(troubled)} of its replicas do not count as serving: {first.message}"
            no_room = f"; and there is no room for more: {refusal.message}" if refusal else ""
            return Reason(first.code, message + no_room, first.cause)
        if refusal and blocked:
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


def _is_placeable(refusal: Reason | None) -> bool:
    return refusal is None or refusal.cause != UNPLACEABLE


def _rollback_in(reason: Reason | None) -> Reason | None:
    """A leader of 0.5.0 keeps only `reason`, which may also tell of trouble that has passed since."""
    return reason and Reason(reason.code, reason.message.partition(_AND_NOW)[0])


def _beside(rollback: Reason | None, present: Reason | None) -> Reason | None:
    """A rollback's reason, with what is wrong with the good release now."""
    if rollback is None or present is None:
        return rollback or present
    return Reason(
        rollback.code, f"{rollback.message}{_AND_NOW}{present.message}", present.cause or str(present.code)
    )
