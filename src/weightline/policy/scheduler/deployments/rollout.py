"""The state machine of one deployment. Each pass takes a census, stops, starts, makes room and explains.

These invariants hold after every pass, and `tests/simulation/` checks them under faults.

1. Availability. No serving replica is stopped if that leaves fewer than `replicas - max_unavailable` serving.
   Fewer than `replicas` are left only to make room for a new one, or to drain a machine.
   Its files must be sure to be had. In a roll or a drain it counts once it has served for `min_ready_s`,
   and while servers keep crashing, once it has outlived them. A restart and a rollback are rolls.
2. Silence. A replica on a machine that does not answer counts as neither serving nor failed. It is stopped
   only when the count is met without it. A group also goes if that gives its replacement room.
3. Surge. No replica is added beyond `replicas + max_surge`, leaving aside those that are silent or stuck.
   Those that drain because the count fell, or for a higher priority, keep no loss from being replaced.
4. Count. While a new release cannot be placed, has yet to serve or is halted, the last good one stands in.
5. Retirement. No replica of a retired version is started, and no roll goes back to one.
6. Drain. A running replica gets its `drain_s`. Only a count that comes back may shorten a long one.
7. Blame. Only a server's own failures halt a roll, and no halt is final.
8. Reasons. A deployment that is short of its count has replicas under way, or a reason.
9. Room. While it lacks replicas, no other start takes the room that its stopping replicas free.
10. Canary. No replica of the new release is added beyond the canary's count, or beyond one during a halt.
    That one is beside the count. With no room there, it gets a good replica's place ever more seldom.
11. Reload. A replica that leaves the endpoints to take a release in place counts as stopped in 1 and 6.
12. Standbys. They count in none of these. One is activated only where its release could be started, or
    within the surge beside a replica that has left the endpoints. To stand down counts as a stop.

Nothing here reads the wall clock. What is kept in memory only delays things, so a new leader does without it.
"""

import dataclasses
import math
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from weightline.policy.scheduler.deployments.ages import Ages
from weightline.policy.scheduler.deployments.broken_groups import BrokenGroups
from weightline.policy.scheduler.deployments.census import Census, Condition, is_drained
from weightline.policy.scheduler.deployments.context import Context
from weightline.policy.scheduler.deployments.explaining import reason_for
from weightline.policy.scheduler.deployments.failures import Failures, fewest_first
from weightline.policy.scheduler.deployments.outgoing import Lack, Outgoing
from weightline.policy.scheduler.deployments.outgoing_groups import OutgoingGroups
from weightline.policy.scheduler.deployments.plan import plan_for
from weightline.policy.scheduler.deployments.reloading import Reloading
from weightline.policy.scheduler.deployments.room import Room, by_machine
from weightline.policy.scheduler.deployments.standbys import Standbys
from weightline.policy.scheduler.deployments.supply import Supply
from weightline.records.deployments import UNPLACEABLE, Deployment
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, StartSpec, State
from weightline.records.teams import owner_of

WARM_GRACE_S = 5.0
"""How long a machine has to begin fetching the next version before its replica may be stopped for room."""
LONG_DRAIN_S = 5.0
LEAST_DRAIN_S = 2.0
"""When the count comes back and needs their GPUs, drains with over LONG_DRAIN_S left end after this long."""
PROBATION_LOOK_S = 10.0
STARTS_PER_STEP = 1_000
"""More would keep the leader from its commits for so long that a follower might take over."""
NO_RETRY = "no_retry"
_NO_SURGE = Reason(Code.CONFLICT, "max_surge is 0")
_PAUSED = Reason(Code.SERVER_EXITED, "its last replicas failed, so it pauses before it starts the next")


class Rollout:
    """Brings one deployment to the release that was asked for. A new release gets a new Rollout."""

    def __init__(self, context: Context, ages: Ages, deployment: Deployment) -> None:
        self.spec = deployment.spec
        self.failures = Failures(context, ages, deployment)
        self.standbys = Standbys(context, ages, deployment)
        self.to_warm: dict[str, list[str]] = {}
        """By copy, the machines that should fetch the new release while their old replicas still serve."""
        self.waits_for_room = False
        self.unfinished = False
        """The last pass left replicas for the next to start or change."""
        self.next_look_s = 0.0
        """When it needs a pass even if nothing changes."""
        self._context, self._cache, self._ages = context, context.cache, ages
        self._warming_since_s, self._warming_for = context.cache.working_s, deployment.canary
        self._scaled_down: dict[str, int] = {}
        """The lower count for which a replica was stopped, until it has gone."""
        self.broken = BrokenGroups(context)
        self._supply = Supply(context)
        self._has_displaced = False

    def advance(self, deployment: Deployment) -> Deployment:
        """Makes one pass, and returns the deployment's record as it should now be."""
        self._take_census(deployment)
        if self._plan.is_retry and self.failures.has_served(self._census):
            self._take_census(self.failures.lift_halt(deployment))
        elif self._has_displaced and self._census.has_kept and not self._census.current:
            # The place went back to the good release. Whatever the cause, it is not taken again at once.
            self.failures.end_turn(deployment)
            self._take_census(deployment)
        census = self._census
        for start in list(census.stranded):
            # Asking again for its replacement gives the deployment a reason, and its turn for room.
            census.stranded.remove(start)
            self.failures.give_up(start)
        if isinstance(self._outgoing, OutgoingGroups):
            self.broken.review(census, self._outgoing)
        reloading = Reloading(self._context, self._deployment, census)
        good, good_keeps_failing = self._plan.good, self.failures.of_stand_ins.rounds > 1
        reloading.choose(good is not None and not (good_keeps_failing or self._cache.retirement(good)))
        self._stop_surplus()
        self._stop_replaced()
        refusal = None if deployment.stale else self._start_missing()
        self._overtake(None if self._plan.is_retry else self._plan.new, census.current)
        self._overtake(self._plan.good, census.old)
        self.unfinished |= self.standbys.unfinished
        if not (self.unfinished or deployment.stale):
            self._make_room(refusal)
        self._keep_room(refusal)
        self._warm_ahead()
        if census.moving:
            specs = filter(None, (self._plan.new, self._plan.good))
            reloading.give_turns({spec.version for spec in specs if self.failures.is_paused(spec)})
        self.unfinished |= reloading.unfinished
        after = self._conclude(refusal, reloading.hindrance() if census.moving else None)
        is_paused = self._paused and not self._plan.is_partial
        after = self.standbys.tend(
            after, may_launch=not (self.waits_for_room or self.unfinished or is_paused)
        )
        self.unfinished |= self.standbys.unfinished
        return after

    @property
    def lack(self) -> int:
        """How many more replicas the last pass would have started, with room for them and no pause."""
        census = self._census
        steps = 0 if self._plan.is_retry else min(census.missing, census.headroom(after_drains=True))
        short = self._deployment.replicas - len(census.current) - len(census.old)
        return max(short, max(0, steps) + max(0, self._lacking_stand_ins))

    def _take_census(self, deployment: Deployment) -> None:
        context, now_s = self._context, self._cache.working_s
        self._bar_to_retry = self._lasting_refusal(deployment.spec) if deployment.halted else None
        replicas = self._cache.state.starts_of_deployment[deployment.name].values()
        plan = plan_for(
            deployment, replicas, self._bar_to_retry is None, self.failures.may_displace(deployment)
        )
        ready_s = max(deployment.limits.min_ready_s or 0.0, self.failures.to_outlast_s(deployment))
        live = (start for start in replicas if start.state is not State.STOPPING)
        if ready_s and any(start.spec != plan.new or is_drained(self._cache.state, start) for start in live):
            plan = dataclasses.replace(plan, ready_s=max(ready_s, plan.ready_s), good_ready_s=ready_s)
        self._plan = plan
        census = self._census = Census(context, self._ages, deployment, plan)
        running_old = sum(start.state is State.RUNNING for start in (*census.old, *census.absent))
        self._deployment = replace(
            deployment,
            standing=min(deployment.replicas, max(deployment.standing, running_old)),
            has_served=deployment.has_served or (census.proven > 0 and not plan.holds),
        )
        self.standbys.prepare(self._deployment, plan)
        self._has_displaced &= plan.lent > 0
        rests = deployment.halted and not plan.lent
        if rests or deployment.canary != self._warming_for:
            self._warming_since_s, self._warming_for = now_s, deployment.canary
        awaits_warming = not rests and now_s - self._warming_since_s <= WARM_GRACE_S
        self._room = Room(context, deployment)
        self._room.set_replacing(deployment.replicas <= self._deployment.standing)
        spans = any(spec and (spec.machines or 1) > 1 for spec in (plan.new, plan.good))
        outgoing = OutgoingGroups if spans or any(start.group for start in replicas) else Outgoing
        self._outgoing = outgoing(context, census, self._room, awaits_warming)
        stopping = {start.name for start in census.stopping}
        self._scaled_down = {name: count for name, count in self._scaled_down.items() if name in stopping}
        self.unfinished = False
        self._shunned: Collection[str] = ()
        self._lacking_stand_ins = 0
        self._stand_in_refusal: Reason | None = None

    # Stopping

    def _stop_surplus(self) -> None:
        census = self._census
        keep = max(self._plan.wanted, sum(map(census.is_spared, census.current)))
        ailing, silent = census.ailing
        if ailing and len(census.current) - ailing <= keep and not self._deployment.shed:
            # Each recovers or fails by itself, and a failure must count.
            keep = min(keep + ailing, self._deployment.most_replicas + silent)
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
                if len(self._scaled_down) < self._deployment.shed:
                    self._scaled_down[start.name] = self._deployment.replicas
                census.stop(start, surplus, self.standbys.take)

    def _stop_replaced(self) -> None:
        """Stops the old replicas without which the count is met, and those that will never be of use."""
        census = self._census
        count = self._deployment.replicas + census.helpers
        if (spare := census.dependable - count) > 0:
            order = census.not_moving(self._outgoing.in_order(count))
            if self._deployment.reload:
                # Beside a canary, it is the helpers that go.
                order.sort(key=lambda start: (census.must_go(start), start.name), reverse=True)
            for start in order[:spare]:
                census.stop(start, census.old, self.standbys.take)
        short = count - census.available + sum(map(census.must_go, census.serving_old))
        replaced = census.is_replaced
        for start in sorted(census.not_moving(census.old), key=census.condition):
            condition = census.condition(start)
            if condition is Condition.UNREACHABLE:
                useful = not replaced
            elif condition > Condition.UNREACHABLE:
                stands_in = start.spec == self._plan.good and not census.must_go(start)
                useful = short > 0 and (stands_in or condition is Condition.UNHEALTHY)
                short -= useful
            else:
                useful = not census.is_young(start) or census.available < count
            if not useful:
                census.stop(start, census.old)
        for start in list(census.absent) if replaced else ():
            if not census.may_return(start):
                census.stop(start, census.absent)

    # Starting

    @property
    def _paused(self) -> bool:
        return self.failures.is_paused(self._plan.new)

    @property
    def _presses(self) -> bool:
        """Whether the new release has a right to room. A retry beside the count takes only what is spare."""
        return not self._plan.is_retry or self._plan.lent > 0

    def _start_missing(self) -> Reason | None:
        """Returns why there is no room for more of the new release."""
        census, deployment, plan = self._census, self._deployment, self._plan
        goal = plan.kept - plan.lent + census.restarting
        if not (plan.is_retry or census.new_serves or deployment.has_served):
            # Until the new release serves, it is entrusted with no loss. It may use `max_unavailable`.
            floor = min(deployment.standing, deployment.replicas - deployment.limits.max_unavailable)
            goal = max(goal, floor if census.missing > 0 else deployment.standing)
            self._give_way(floor - len(census.old), census.current_by_worth()[1:])
        elif plan.is_retry:
            self._give_way(goal - len(census.staying_old), census.current)
        if census.moving and not plan.is_retry:
            goal = max(goal, deployment.replicas + census.helpers - len(census.current) - census.missing)
        self._start_stand_ins(goal)
        if not plan.is_retry:
            self._activate()
        if census.missing <= 0 or not (self._presses or census.has_kept):
            self._start_stand_ins(deployment.replicas if plan.is_retry else 0)
            return None
        refusal = self._lasting_refusal(plan.new)
        if refusal is None and not self._paused:
            refusal = self._start_new()
        if refusal or self._paused:
            # A deployment that wakes from 0 waits for room instead of bringing an old release back.
            fills = refusal is not None and (deployment.standing > 0 or refusal.cause == UNPLACEABLE)
            full = deployment.replicas if fills or plan.is_retry else deployment.standing
            coming = sum(map(len, self._clearing(refusal).values()))
            self._start_stand_ins(max(goal, full - len(census.current) - coming), self._clearing(refusal))
        return refusal

    def _activate(self) -> None:
        """A pause only prevents a busy loop, so it holds back no standby that is ready."""
        census, new, state = self._census, self._plan.new, self._cache.state
        if self._deployment.name in state.standbys_of:
            stands_in = self._lacking_stand_ins > 0
            count = min(census.missing, census.headroom(stands_in=stands_in))
            census.add(self.standbys.activate(new, count, only_ready=self._paused), census.current)
            ailing, silent = census.ailing
            if census.missing <= 0 < (count := min(census.missing + ailing, census.headroom() + silent)):
                count, _ = state.quotas.fit(owner_of(self._deployment.name, state.teams), new, count)
                census.add(self.standbys.activate(new, count, only_ready=True), census.current)

    def _overtake(self, spec: StartSpec | None, group: list[Start]) -> None:
        """Ready standbys change places with replicas that have yet to serve."""
        census = self._census
        if spec and not self._plan.holds and self._deployment.name in self._cache.state.standbys_of:
            slow = [start for start in census.starting(group) if start.spec == spec]
            slow.sort(key=lambda start: (census.condition(start), start.name), reverse=True)
            for start, ready in zip(slow, self.standbys.activate(spec, len(slow), True), strict=False):
                self._cache.write(ready := replace(ready, wanted_at=start.waits_from))
                census.stop(start, group, self.standbys.take)
                census.add([ready], group)

    def _start_new(self) -> Reason | None:
        census, deployment, new = self._census, self._deployment, self._plan.new
        # Room can be made on a sound machine, so there is no need to go back to one that keeps failing.
        worn = [name for name, count in deployment.failed_on.items() if count > 1]
        if (worn := [*worn, *deployment.unsound]) and self._presses and census.old:
            lack, budget = Lack(new, census.missing, worn), deployment.limits.max_unavailable
            if self._plan.good is None:
                # Nothing stands in for the replicas that it lacks, so they have used the budget up.
                budget = max(0, budget - max(0, deployment.replicas - len(census.current) - len(census.old)))
            if self._outgoing.could_make_room(lack, min(budget, 1) if self._plan.is_retry else budget):
                self._shunned = worn
        # A first failure costs a machine its turn only if it may count towards a halt, since it has the copy.
        ranks = fewest_first(deployment.failed_on, deployment.unsound, 0 if deployment.fallback else 1)
        refusal = self._start(new, census.missing, census.current, ranks, self._shunned)
        if self._plan.is_retry and census.current:
            self._deployment = replace(self._deployment, retry=census.current[0].name)
        return refusal

    def _lasting_refusal(self, spec: StartSpec) -> Reason | None:
        reason = self._cache.retirement(spec) or self._context.planner.could_ever_place(spec)
        return reason and Reason(reason.code, reason.message, UNPLACEABLE)

    def _clearing(self, refusal: Reason | None) -> dict[str, list[Start]]:
        """The stopping replicas that make room for the new release, by machine."""
        count = self._census.missing if self._presses and _is_placeable(refusal) else 0
        return self._outgoing.clearing(Lack(self._plan.new, count, self._shunned))

    @property
    def _stand_in(self) -> StartSpec | None:
        """The good release, if it may be started now."""
        good = self._plan.good
        return None if good is None or self.failures.is_paused(good) or self._cache.retirement(good) else good

    def _start_stand_ins(self, goal: int, clearing: Collection[str] = ()) -> None:
        """Brings the old replicas that stay up to the goal. Room that is `clearing` is not for them."""
        census, deployment = self._census, self._deployment
        if self._plan.good is None or (count := goal - len(census.staying_old)) <= 0:
            return
        most = min(count, census.headroom(stands_in=True))
        census.add(self.standbys.activate(self._plan.good, most, self._stand_in is None), census.old)
        if (count := goal - len(census.staying_old)) <= 0:
            self._lacking_stand_ins = 0
            return
        if good := self._stand_in:
            # The planner spreads each release apart, and the old replicas may be of several.
            bookings = self._cache.state.bookings
            groups = by_machine(each for start in census.staying_old for each in bookings(start)).items()
            crowded = [name for name, group in groups if 2 * len(group) >= deployment.replicas]
            # Room that it has kept is safer than a machine where the new release has failed.
            doubtful = deployment.failed_on if self._room.claimed.keys() - deployment.failed_on.keys() else ()
            ranks = list(fewest_first(self.failures.stand_ins_failed_on, deployment.unsound, 0))
            ranks.insert(0, [*crowded, *doubtful, *(ranks[0] if ranks else ())])
            self._stand_in_refusal = self._start(good, count, census.old, ranks, clearing)
        self._lacking_stand_ins = goal - len(census.staying_old)

    def _give_way(self, stand_ins: int, candidates: list[Start]) -> None:
        """Stops starting replicas that leave stand-ins no place, as after a scale-down or beside a retry."""
        census, good = self._census, self._stand_in
        if good is None or stand_ins <= 0 or not (starting := census.starting(candidates)):
            return
        if isinstance(self._context.starts.find_spot(good, deployment=self._deployment.name), Reason):
            frees_room = self._room.gain(good, starting[0].machine or "", [], starting)
            excess = int(self._plan.is_retry and frees_room > 0)
        else:
            excess = stand_ins - census.headroom(after_drains=True)
        for start in starting[-excess:] if excess > 0 else ():
            census.stop(start, census.current)

    def _start(
        self,
        spec: StartSpec,
        count: int,
        group: list[Start],
        ranks: Iterable[list[str]],
        never: Collection[str],
    ) -> Reason | None:
        """Avoids each of `ranks` in turn, for as long as that leaves room, and always avoids `never`."""
        if self.standbys.unfinished:
            return None
        context, name = self._context, self._deployment.name
        stands_in = spec != self._plan.new or self._lacking_stand_ins > 0
        count -= self.broken.awaited(spec)
        if (count := min(count, self._census.headroom(stands_in=stands_in))) <= 0:
            spot = context.starts.find_spot(spec, never, name)
            return spot if isinstance(spot, Reason) else None
        most = STARTS_PER_STEP // (spec.machines or 1)
        for avoid, preempts in self._tries(spec, ranks):
            owed = self._deployment.standing - len(self._census.current) - len(self._census.staying_old)
            admitted, refusal = context.starts.admit(
                spec, min(count, most), name, [*avoid, *never], self.broken.vacated, preempts, owed
            )
            # A group that is rebuilt around its survivors shows no demand for further copies.
            added = len(admitted) - len(self.broken.vacated)
            del self.broken.vacated[: len(admitted)]
            self.unfinished |= len(admitted) == most < count
            if added > 0:
                context.planner.requested(spec, added, self._cache.now)
            group += admitted
            if (count := count - len(admitted)) <= 0 or self.unfinished:
                break
        return refusal

    def _tries(self, spec: StartSpec, ranks: Iterable[list[str]]) -> list[tuple[list[str], bool]]:
        """What to avoid, and whether to preempt. Free GPUs go first, unless it keeps failing there."""
        if not (tries := [*filter(None, ranks), []])[1:]:
            return [([], True)]
        failed_on = self._deployment.failed_on if spec == self.spec else self.failures.stand_ins_failed_on
        worn = [name for name, count in failed_on.items() if count > 1]
        return [([*avoid, *worn], False) for avoid in tries] + [(avoid, True) for avoid in tries]

    # Making room

    def _make_room(self, refusal: Reason | None) -> None:
        """Stops replicas within `max_unavailable`, but only where that lets a lacking one start."""
        census, plan = self._census, self._plan
        lacks = census.missing > 0 and self._presses and not self._paused and _is_placeable(refusal)
        if lacks and self._supply.is_sure(plan.new, census):
            if refusal:
                self._shorten_drains(census.missing)
            lack = Lack(plan.new, census.missing, self._shunned)
            # Stand-ins that have yet to serve go first, since that costs nothing.
            spare = max(0, len(census.staying_old) - plan.kept)
            if (
                starting := census.starting(census.not_moving(census.staying_old))[:spare]
            ) and self._is_within_surge:
                self._outgoing.stop_starting(lack, starting, self._budget)
                if any(start.state is State.QUEUED and start not in census.old for start in starting):
                    self._start_new()
            lack, above_kept = Lack(plan.new, census.missing, self._shunned), len(census.old) - plan.kept
            self._dip(lack, census.serving_old, min(self._budget, above_kept + plan.lent), refusal)
            self._has_displaced |= plan.lent > 0 and len(census.old) - plan.kept < above_kept
        if (good := self._stand_in) and self._lacking_stand_ins > 0 and not self._supply.hindrance(good):
            is_short = len(census.staying_old) < plan.kept + census.restarting
            goes = census.must_go if is_short else census.is_drained
            candidates = list(filter(goes, census.serving_old))
            self._dip(Lack(good, self._lacking_stand_ins), candidates, self._budget, self._stand_in_refusal)

    @property
    def _budget(self) -> int:
        """How many more serving replicas may be stopped."""
        return self._census.dependable - self._deployment.replicas + self._deployment.limits.max_unavailable

    @property
    def _is_within_surge(self) -> bool:
        return self._census.headroom(after_drains=True) >= 0

    def _dip(self, lack: Lack, candidates: list[Start], budget: int, refusal: Reason | None) -> None:
        census = self._census
        candidates = census.not_moving(candidates)
        if lack.count <= 0 or budget <= 0 or not (candidates and self._is_within_surge):
            return
        budget = self._outgoing.stop_serving(lack, candidates, budget)
        if refusal is None and budget > 0 and not census.is_under_way:
            # Only `max_surge` is in the way, so stopping any replica lets a new one start elsewhere.
            for start in [s for s in self._outgoing.in_order(census.available - 1) if s in candidates][:1]:
                census.stop(start, census.old)
                self._room.claim_a_spot(lack.spec)

    def _shorten_drains(self, most: int) -> None:
        """Shortens the drains of a scale-down once the count has risen again.

        A start never goes back to `running`, so a count that comes back needs new starts on these GPUs.
        """
        drains, count = self._context.drains, self._deployment.replicas
        scaled_down = [
            start for start in self._census.leaving if self._scaled_down.get(start.name, count) < count
        ]
        scaled_down.sort(key=drains.remaining_s)
        for start in self._outgoing.in_the_way(Lack(self._plan.new, most, self._shunned), scaled_down):
            if drains.remaining_s(start) > LONG_DRAIN_S and drains.elapsed_s(start) >= LEAST_DRAIN_S:
                drains.end(start)

    def _keep_room(self, refusal: Reason | None) -> None:
        census, deployment, plan = self._census, self._deployment, self._plan
        needs, awaited = [], None
        if self._presses and _is_placeable(refusal) and not deployment.stale:
            needs.append((plan.new, min(census.missing, census.headroom(after_drains=True))))
            awaited = plan.new if refusal else None
        if plan.good and not self._cache.retirement(plan.good):
            # A roll that dips may have traded a sound machine for a broken one, until its replicas serve.
            relied_on = sum(census.condition(start) is Condition.PROVEN for start in census.current)
            dip = deployment.standing - relied_on - len(census.staying_old)
            needs.append(
                (plan.good, max(self._lacking_stand_ins, dip if deployment.limits.max_unavailable else 0))
            )
            if plan.is_partial and self._stand_in_refusal:
                awaited = plan.good
        self.waits_for_room = awaited is not None
        is_coming = awaited is not None and self._outgoing.clearing(Lack(awaited, 1))
        is_refused = plan.good and self._stand_in_refusal and not self._outgoing.clearing(Lack(plan.good, 1))
        self._room.keep(needs, None if is_coming else awaited, plan.good if is_refused else None)

    def _warm_ahead(self) -> None:
        """A canary warms only as many machines as it may yet need, and a retry only for a place it takes."""
        census, plan = self._census, self._plan
        replicas = [start for start in census.not_moving(census.serving_old) if not census.is_drained(start)]
        most = (max(0, census.missing) if self._presses else 0) if plan.is_partial or census.moving else None
        self.to_warm = self._outgoing.to_warm(replicas[:most])
        if isinstance(self._outgoing, OutgoingGroups):
            self.broken.warm_spares(census, self.to_warm)

    # Concluding

    def _conclude(self, refusal: Reason | None, hindrance: Reason | None) -> Deployment:
        census, deployment, plan = self._census, self._deployment, self._plan
        is_full = census.has_kept if plan.is_retry else census.is_replaced and len(census.old) == plan.kept
        settled = is_full and not (deployment.stale or any(map(census.must_go, census.old)))
        if settled and deployment.replicas:
            deployment = self.failures.forgive(deployment, census)
        elif refusal and census.proven and not census.is_under_way:
            # It has all the replicas that there is room for.
            deployment = self.failures.note_served(deployment, census)
        self.next_look_s = self._next_look_s(deployment, settled)
        if plan.is_retry:
            refusal = self._why_no_retry(refusal) if census.has_kept else None
        if plan.is_partial and plan.good and self._lacking_stand_ins > 0:
            refusal = self._lasting_refusal(plan.good) or self._stand_in_refusal or refusal
        if census.helpers and census.available <= deployment.replicas:
            refusal = refusal or self._stand_in_refusal
        failure = self._stand_in_failure() if plan.is_partial else None
        if not plan.is_retry:
            pause = _PAUSED if self._paused and census.missing > 0 else None
            failure = self.failures.of_new.reason or failure or pause
        is_held = census.missing > 0 and census.old and not plan.is_retry and _is_placeable(refusal)
        if is_held and (unsupplied := self._supply.reason(plan.new, census)):
            refusal, failure = None, failure or unsupplied
        reason = reason_for(self._context, deployment, census, refusal, failure) or hindrance
        above = max(0, len(census.current) + len(census.old) - deployment.replicas)
        return replace(deployment, reason=reason, shed=min(deployment.shed, len(census.stopping) + above))

    def _next_look_s(self, deployment: Deployment, settled: bool) -> float:
        census, plan, now_s = self._census, self._plan, self._cache.working_s
        if (
            census.leaving
            or not settled
            or (census.current if plan.is_retry else census.proven < plan.wanted)
        ):
            return now_s
        if plan.is_retry:
            return min(now_s + PROBATION_LOOK_S, self.failures.of_new.until_s if self._paused else math.inf)
        on_probation = deployment.replicas and (deployment.previous or deployment.crashes)
        return now_s + PROBATION_LOOK_S if on_probation else math.inf

    def _why_no_retry(self, refusal: Reason | None) -> Reason | None:
        if bar := self._bar_to_retry:
            return Reason(bar.code, f"it is not tried again: {bar.message}", NO_RETRY)
        if self._deployment.limits.max_surge == 0:
            refusal = refusal or _NO_SURGE
        if refusal is None:
            return None
        message = f"it has no room to be tried again beside the count: {refusal.message}"
        budget = self._deployment.limits.max_unavailable
        if refusal is _NO_SURGE or self._outgoing.could_make_room(Lack(self._plan.new, 1), budget):
            return Reason(
                refusal.code, f"{message}; so now and then it takes a replica's place", "retry_waits"
            )
        return Reason(refusal.code, f"{message}; raise max_unavailable to let it take a place", NO_RETRY)

    def _stand_in_failure(self) -> Reason | None:
        """A good release most likely fails because of its machines, so this says if it can have no others."""
        failure, good = self.failures.of_stand_ins.reason, self._plan.good
        if not (failure and good and self._lacking_stand_ins):
            return failure
        spot = self._context.starts.find_spot(good, self.failures.stand_ins_failed_on, self._deployment.name)
        return (
            replace(failure, message=f"{failure.message}; {spot.message}")
            if isinstance(spot, Reason)
            else failure
        )


def _is_placeable(refusal: Reason | None) -> bool:
    return refusal is None or refusal.cause != UNPLACEABLE
