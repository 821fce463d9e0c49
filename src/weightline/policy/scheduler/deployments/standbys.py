"""A deployment's standbys: further replicas that are ready on idle GPUs, and that count for nothing else.

The rollout activates one wherever it would have started a replica of that release, and offers the replicas
that it has too many of. The rest of a pass never sees them. Each is in one of three stages:

1. *Standing down.* It has left the endpoints, and drains like a replica that is stopped.
2. *Starting.* It was made as a standby, or was taken over before it had served.
3. *Ready.* Only its reason keeps it out of the endpoints. If its deployment reloads, so does it.
"""

import math
from collections.abc import Iterator
from functools import partial
from itertools import chain

from msgspec.structs import replace

from weightline.policy.scheduler import roles
from weightline.policy.scheduler.deployments.ages import Ages
from weightline.policy.scheduler.deployments.context import Context
from weightline.policy.scheduler.deployments.failures import BackOff
from weightline.policy.scheduler.deployments.plan import STEADY_AFTER_S, Plan
from weightline.policy.scheduler.deployments.shares import release_of_standbys, standbys_allowed
from weightline.records.deployments import UNPLACEABLE, Deployment
from weightline.records.levels import STANDBYS_LEVEL
from weightline.records.loads import Ability, Goal
from weightline.records.machines import Duty, Machine
from weightline.records.reasons import Code, Reason
from weightline.records.starts import UNKILLABLE, Role, Start, StartSpec, State

LOOK_AGAIN_S = 2.0
"""How often a deployment that lacks standbys looks for idle GPUs."""
SPREAD_AGAIN_S = 10.0
"""How often one whose standbys crowd a machine or rack looks for another."""
STARTS_PER_PASS, CHANGES_PER_PASS = 100, 500
"""Both count each member of a group. More would keep the leader from its commits for too long."""
_FURTHEST_FIRST = (State.RUNNING, State.PLACED, State.QUEUED)
_SHARED_OUT = Reason(Code.NO_CAPACITY, "its share of the idle GPUs has room for no more")


class Standbys:
    """Those of one Rollout. What it remembers only delays launches, so a new leader does without it."""

    def __init__(self, context: Context, ages: Ages, deployment: Deployment) -> None:
        self._context, self._cache, self._ages = context, context.cache, ages
        self._rewrite = context.health.rewrite
        self._deployment, self._release = deployment, deployment.spec
        self._allowed, self._crowds, self._saved_s = 0, 0, list[float]()
        self._back_off, self._failed_on = BackOff(), dict[str, None]()
        self._next_look_s = math.inf
        self._fit: list[int] | None = None
        """How many it would keep in each state, once a pass has had to know."""
        self._changes_left = CHANGES_PER_PASS
        self.unfinished = False
        """This pass has left changes to the next, so no replica is to be started in a standby's place."""

    @property
    def is_due(self) -> bool:
        """Whether it needs a pass, although none of its records has changed."""
        if self._next_look_s <= self._cache.working_s:
            return True
        known = self._cache.state.deployments.get(self._deployment.name) if self._deployment.standby else None
        return known is not None and (
            standbys_allowed(self._context, known) != self._allowed or len(self._overfull) != self._crowds
        )

    @property
    def _overfull(self) -> list[Iterator[str]]:
        return self._context.planner.overfull(self._deployment.name, self._release)

    def prepare(self, deployment: Deployment, plan: Plan) -> None:
        self._deployment, self._fit = deployment, None
        self._changes_left, self.unfinished = CHANGES_PER_PASS, False
        is_planned = plan.holds or not deployment.standby
        self._release = plan.new if is_planned else release_of_standbys(self._context, deployment)

    def activate(self, spec: StartSpec, count: int, only_ready: bool = False) -> list[Start]:
        """Returns at most so many replicas of that release, which serve from this commit on or once ready."""
        if count <= 0 or not self._live or self._bar_to(spec):
            return []
        cache, self._fit = self._cache, None
        able = [start for start in self._best_first() if start.spec == spec]
        ready = list(filter(self._is_ready, able))
        starting = [] if only_ready else [start for start in able if start.running_at is None]
        order = self._context.planner.in_spread_order(ready) if len(ready) > count else ready
        change, activated = partial(_active, role=Role(False, cache.stamp()), now=cache.now), list[Start]()
        # Each takes GPUs, and what it leaves on its machine may be reserved for others.
        for start in filter(self._may_serve, chain(order, starting)):
            if not self._may_change(start):
                break
            activated.append(self._rewrite(start, change))
            if start.standby:
                self._saved_s.append(max(0.0, (start.running_at or cache.now) - start.created_at))
            if len(activated) == count:
                break
        return activated

    def take(self, replica: Start) -> bool:
        """Keeps a replica that would be stopped, unless it has enough that are as far.

        That costs no launch, so only its limit counts, and not its share.
        """
        if not (limit := self._deployment.standby) or replica.reason or replica.state is State.QUEUED:
            return False
        if self._fit is None:
            states = [each.state for each in self._live if not self._is_unfit(each)]
            self._fit = list(map(states.count, _FURTHEST_FIRST))
        rivals = sum(self._fit[: _progress(replica) + 1])
        if rivals >= limit or self._is_unfit(replica) or not self._is_heard(replica):
            return False
        self._fit[_progress(replica)] += 1
        if self._may_change(replica):  # Otherwise it serves until the next pass.
            self._rewrite(replica, partial(roles.in_role, role=Role(True, self._cache.stamp())))
        return True

    def _may_change(self, start: Start) -> bool:
        self.unfinished |= self._changes_left <= 0
        self._changes_left -= len(start.machines)
        return not self.unfinished

    def tend(self, deployment: Deployment, may_launch: bool) -> Deployment:
        """Ends the pass, and returns the deployment's record with what there is to say of its standbys."""
        if not (deployment.standby or deployment.why_fewer_standbys or self._live or self._saved_s):
            self._next_look_s = math.inf
            return deployment
        known, kept = self._cache.state.deployments[deployment.name], 0
        self._allowed = standbys_allowed(self._context, known) if known.standby else 0
        for start in self._best_first():
            if start.stands_down and not self._is_heard(start):
                continue  # After a restore it may be serving.
            if kept >= self._allowed or (self._is_unfit(start) and not self._reloads(start)):
                if self._may_change(start):
                    self._context.starts.stop(start)
                continue
            kept += 1
            if start.stands_down and start.stop_at is None and self._may_change(start):
                self._drain(start)
        if (lack := self._allowed - kept) <= 0 and all(map(self._is_ready, self._live)):
            self._back_off.reason = None
        why = self._launch(lack) if lack > 0 and may_launch and not self.unfinished else None
        why = why or (_SHARED_OUT if self._allowed < deployment.standby else None)
        before, saved_s, self._saved_s = deployment.why_fewer_standbys, self._saved_s, []
        is_changing = any(not (start.standby and self._is_ready(start)) for start in self._live)
        bar = self._bar_at_rest()
        wait_s = LOOK_AGAIN_S if lack > 0 or is_changing or bar else self._spread_out(may_launch)
        self._next_look_s, self._crowds = self._cache.working_s + wait_s, len(self._overfull)
        return replace(
            deployment,
            reason=deployment.reason or bar,
            # A refusal's wording may change at each look, which is not worth a commit.
            why_fewer_standbys=before if before and why and _kind(before) == _kind(why) else why,
            activations=deployment.activations + len(saved_s),
            saved_s=deployment.saved_s + sum(saved_s),
        )

    def _bar_at_rest(self) -> Reason | None:
        """At 0 replicas, why no machine could run the release that has been set, unlike the good one."""
        deployment, bar_to = self._deployment, self._context.planner.could_ever_place
        if deployment.replicas or self._release == deployment.spec or bar_to(self._release):
            return None
        return (bar := bar_to(deployment.spec)) and Reason(bar.code, bar.message, UNPLACEABLE)

    def _spread_out(self, may_launch: bool) -> float:
        """Moves a standby from an overfull machine or rack. Returns how soon to look again."""
        wait_s, starts, name = math.inf, self._context.starts, self._deployment.name
        may_launch &= self._allowed == self._deployment.standby and not (
            self.unfinished or self._deployment.restored
        )
        for machines in map(set, self._overfull):
            there = (
                s for s in reversed(self._live) if s.spec == self._release and machines.issuperset(s.machines)
            )
            if standby := next(there, None):
                wait_s, avoid = SPREAD_AGAIN_S, [*machines, *self._suspects]
                if may_launch and starts.admit(self._release, 1, name, avoid, standby=True)[0]:
                    starts.stop(standby)
                    break
        return wait_s

    def failed(self, start: Start) -> None:
        """Pauses the launches, for longer with each round."""
        now_s, ran_s = self._cache.working_s, self._ages.ran_s(start)
        if now_s - self._back_off.failed_s >= STEADY_AFTER_S:
            self._back_off, self._failed_on = BackOff(), {}
        if start.spec == self._release and start.reason:
            self._back_off.failed(start, (each.name for each in self._live), 0, now_s - ran_s)
            message = f"a standby has failed: {start.reason.message}"
            self._back_off.failed_s, self._back_off.reason = now_s, replace(start.reason, message=message)
            self._failed_on |= dict.fromkeys(start.machines)

    @property
    def _live(self) -> list[Start]:
        starts = self._cache.state.standbys_of.get(self._deployment.name)
        return [each for each in starts.values() if each.state is not State.STOPPING] if starts else []

    def _best_first(self) -> list[Start]:
        """Of equals, one that has only just left the endpoints comes first, since its caches are warm."""
        bound, looseness = self._cache.state.bindings_on, self._context.planner.looseness

        def rank(start: Start) -> tuple[object, ...]:
            arriving = any(each.is_arriving for each in bound.get(start.name, {}).values())
            return (
                _progress(start),
                start.trouble is not None,
                arriving,
                start.standby,
                looseness(start),
                start.name,
            )

        return sorted(self._live, key=rank)

    def _bar_to(self, spec: StartSpec) -> bool:
        is_unknown = self._deployment.stale or self._cache.state.deleted_deployments.awaits_facts
        return is_unknown or self._cache.retirement(spec) is not None

    def _machines_of(self, start: Start) -> list[Machine | None]:
        state = self._cache.state
        return [state.machines.get(each.machine or "") for each in state.bookings(start)]

    def _is_heard(self, start: Start) -> bool:
        machines, is_silent = self._machines_of(start), self._context.liveness.is_silent
        return len(machines) == (start.spec.machines or 1) and all(
            each and self._cache.report_of(each) and not is_silent(each.name) for each in machines
        )

    def _is_ready(self, start: Start) -> bool:
        trouble = self._context.health.troubles.get(start.name)
        return start.state is State.RUNNING and replace(start, reason=trouble).trouble is None

    def _may_serve(self, start: Start) -> bool:
        is_sound = self._is_heard(start) and not (self._is_spent(start) or start.reload)
        # One that still drains has not given up its GPUs.
        return is_sound and (start.stands_down or self._context.planner.could_activate(start))

    def _is_unfit(self, start: Start) -> bool:
        is_other = start.spec != self._release or start.reload is not None
        return is_other or self._bar_to(start.spec) or self._is_spent(start)

    def _is_spent(self, start: Start) -> bool:
        """Whether it could not be activated where it is, or would not be what is started today."""
        context, is_stuck = self._context, start.reason is not None and start.reason.cause == UNKILLABLE
        gives_way = start.yields_to or self._cache.state.winners_over(start)
        is_outdated = start.name in context.health.outdated
        return bool(is_stuck or gives_way or is_outdated) or not all(
            each
            and each.duty is Duty.ACTIVE
            and each.spec.level >= STANDBYS_LEVEL
            and context.liveness.given_up_s(each.name) is None
            and context.planner.suits(start.spec, each.name)
            and each.closed_gpus.isdisjoint(member.gpus)
            and not self._cache.state.store_failure(each.name)
            and not start.serves_an_outside_server(each.spec.default_runtime)
            for member, each in zip(self._cache.state.bookings(start), self._machines_of(start), strict=True)
        )

    def _reloads(self, start: Start) -> bool:
        """Takes it a step towards the release in place, if it can be. It has no requests to drain."""
        context, release, ordered = self._context, self._release, start.reload
        is_asked = self._deployment.reload and not (self._deployment.restored or self._bar_to(release))
        is_able = start.spec.reloads_to(release) and all(
            each and each.spec.can(Ability.RELOAD, release.runtime) for each in self._machines_of(start)
        )
        if not (is_asked and is_able and start.standby and start.running_at) or self._is_spent(start):
            return False
        if start.is_loading:
            return True
        if start.spec == release:
            context.reloads.withdraw(start)
        elif ordered is None or ordered.version != release.version:
            context.reloads.stage(start, release)
        elif context.reloads.is_staged(start) and context.attachments.may_reload(start.name):
            context.reloads.load(start)
        return ordered is None or ordered.goal is not Goal.GONE

    def _drain(self, start: Start) -> None:
        """Begins its drain, or makes it a standby once that is over."""
        drain_s, now = self._deployment.limits.drain_s, self._cache.now
        if start.state is State.RUNNING and drain_s and start.drain_s is None:
            self._rewrite(
                start, lambda s: s if s.rank else replace(s, stop_at=now + drain_s, drain_s=drain_s)
            )
        else:
            self._rewrite(start, lambda each: replace(each, standby=True, stands_down=False, drain_s=None))

    @property
    def _suspects(self) -> list[str]:
        return [*self._failed_on, *self._deployment.failed_on]

    def _launch(self, count: int) -> Reason | None:
        """Returns why it has started fewer."""
        spec, name, refusal = self._release, self._deployment.name, None
        if self._cache.working_s < self._back_off.until_s:
            return self._back_off.reason
        count = 0 if self._deployment.stale else min(count, max(1, STARTS_PER_PASS // (spec.machines or 1)))
        for avoid in [self._suspects, []] if self._suspects else [[]]:
            admitted, refusal = self._context.starts.admit(spec, count, name, avoid, standby=True)
            count -= len(admitted)
        return refusal and (self._back_off.reason or refusal)


def _progress(start: Start) -> int:
    return _FURTHEST_FIRST.index(start.state)


def _active(start: Start, role: Role, now: float) -> Start:
    start = replace(start, activated_at=now, wanted_at=None) if start.standby else start
    return roles.in_role(start, role)


def _kind(reason: Reason) -> tuple[Code, str | None, bool]:
    return reason.code, reason.cause, reason == _SHARED_OUT
