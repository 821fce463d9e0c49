"""Which replicas of a deployment move to their release in place, and whose turn it is.

A replica that is *moving* stays among the old ones until it serves the release, but its place is spoken for:
none is started for it, and it is not stopped. Every other replica is left to the ordinary roll.
"""

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.deployments.census import Census, Condition
from weightline.policy.scheduler.deployments.context import Context
from weightline.records.deployments import NO_SOURCE, Deployment, Desired
from weightline.records.loads import Ability, Goal
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.starts import Start, StartSpec, State

WRITES_PER_PASS = 500
"""More would hold up the leader's commits."""


class Reloading:
    """Lasts for one pass."""

    def __init__(self, context: Context, deployment: Deployment, census: Census) -> None:
        self._context, self._reloads = context, context.reloads
        self._deployment, self._census = deployment, census
        self._writes_left = WRITES_PER_PASS

    @property
    def unfinished(self) -> bool:
        return self._writes_left <= 0

    def choose(self, can_start_good: bool) -> None:
        """Fills `census.moving` and `census.helpers`, and tells the machines what to fetch.

        With no `max_unavailable`, a turn needs *helpers*: replicas of the good release above the count.
        """
        census, deployment, plan = self._census, self._deployment, self._census.plan
        may_dip = deployment.limits.max_unavailable > 0
        if deployment.reload and not (deployment.restored or self._hook_is_broken):
            if not plan.is_retry and (may_dip or can_start_good):
                self._choose_for(plan.new, census.missing, census.old)
            if plan.good and plan.is_partial and may_dip:
                staying = sum(start.name not in census.moving for start in census.staying_old)
                self._choose_for(plan.good, plan.kept - staying, list(filter(census.must_go, census.old)))
        if not may_dip:
            census.helpers = min(len(census.moving), deployment.most_replicas - deployment.replicas)
        for group in (census.current, census.old, census.absent):
            group[:] = [self._with_orders(s) if s.reload or s.name in census.moving else s for s in group]

    @property
    def _hook_is_broken(self) -> bool:
        """Whether it keeps failing, and more often than it works. Restarts then finish the roll."""
        return self._deployment.failed_loads > max(1, sum(bool(s.reloaded) for s in self._census.current))

    def _choose_for(self, spec: StartSpec, count: int, candidates: list[Start]) -> None:
        census = self._census
        cache = self._context.cache
        if count > 0 and not (cache.retirement(spec) or cache.state.deleted_deployments.awaits_facts):
            able = [s for s in candidates if s.name not in census.moving and self._can_move(s, spec)]
            able.sort(key=lambda s: (not s.has_turn, not census.must_go(s), s.reload is None, s.name))
            census.moving |= {start.name: spec for start in able[:count]}

    def _can_move(self, start: Start, spec: StartSpec) -> bool:
        census, machines = self._census, self._context.cache.state.machines
        if not start.spec.reloads_to(spec):
            return False
        if start.is_loading:
            return True
        gave_up = start.reload and (start.reload.version, start.reload.goal) == (spec.version, Goal.GONE)
        is_ill = census.condition(start) is Condition.UNHEALTHY and not start.has_turn
        return not (gave_up or is_ill or start.spec == spec or census.is_drained(start)) and all(
            name in machines and machines[name].spec.can(Ability.RELOAD, spec.runtime)
            for name in start.machines
        )

    def _with_orders(self, start: Start) -> Start:
        spec, ordered = self._census.moving.get(start.name), start.reload
        if start.is_loading or start.state is not State.RUNNING:
            return start
        if spec is None:
            # One that has given up remembers that, until it is replaced.
            is_void = ordered is not None and ordered.goal is Goal.STAGED
            return self._reloads.withdraw(start) if is_void and self._may_write(start) else start
        if (ordered and ordered.version == spec.version) or not self._may_write(start):
            return start
        return self._reloads.stage(start, spec)

    def _may_write(self, start: Start) -> bool:
        may = not self.unfinished
        self._writes_left -= len(start.machines)
        return may

    def give_turns(self, paused: set[str]) -> None:
        """`paused` has the versions whose servers have just failed."""
        census, reloads, limits = self._census, self._reloads, self._deployment.limits
        attachments = self._context.attachments
        spare = census.available + census.just_reloaded - self._deployment.replicas + limits.max_unavailable
        waiting = [s for s in census.old if s.name in census.moving and s.reload and not s.is_loading]
        # If releases come faster than a roll ends, every replica still gets its share of them.
        waiting.sort(key=lambda s: (s.reloaded.position if s.reloaded else (0, 0), s.name))
        waiting.sort(key=lambda s: (not s.has_turn, not attachments.is_handing_over(s)))
        spare += sum(start.has_turn for start in waiting)
        for start in waiting:
            version = census.moving[start.name].version
            condition = census.condition(start)
            is_fit = condition is not Condition.UNREACHABLE if start.has_turn else start.reason is None
            goes = (
                spare > 0
                and is_fit
                and (start.has_turn or condition <= Condition.SERVING)
                and start.reload is not None
                and start.reload.version == version
                and version not in paused
                and (reloads.is_staged(start) or reloads.keeps_turn(start))
            )
            spare -= goes or (start.has_turn and not is_fit)
            if goes and not attachments.may_stop(start):
                continue
            has_drained = reloads.has_drained(start) or not limits.drain_s
            if goes and has_drained and reloads.is_staged(start) and attachments.may_reload(start.name):
                if self._may_write(start):
                    reloads.load(start)
            elif goes != start.has_turn and self._may_write(start):
                reloads.set_turn(start, goes)
        live = self._context.cache.state.starts
        census.old[:] = (live.get(start.name, start) for start in census.old)

    def hindrance(self) -> Reason | None:
        moving = (start for start in self._census.old if start.name in self._census.moving)
        if not (found := [(s, reason) for s in moving if (reason := self._reloads.hindrance(s))]):
            return None
        start, first = found[0]
        message = f"{len(found)} of its replicas wait for the release, as {start.name} does: {first.message}"
        return Reason(first.code, message, NO_SOURCE if first.code is Code.ORIGIN_CHANGED else first.cause)


def refuse_impossible(cache: SchedulerCache, known: Deployment | None, asked: Desired) -> None:
    """Refuses a `reload` that would restart every server."""
    spec = asked.spec
    if known and not any(each and each.reloads_to(spec) for each in (known.spec, known.last_good)):
        others = (
            name.removesuffix("_versions")
            for name in StartSpec.__struct_fields__
            if name != "version" and getattr(spec, name) != getattr(known.spec, name)
        )
        message = f"a reload changes only the version, and this release also changes `{next(others)}`"
        raise WeightlineError(Code.BAD_REQUEST, message, "cannot_reload")
    machines = [each.spec for each in cache.state.machines.values() if not each.dead]
    defining = [each for each in machines if (spec.runtime or each.default_runtime) in each.runtimes]
    if defining and not any(each.can(Ability.RELOAD, spec.runtime) for each in defining):
        runtime = spec.runtime or defining[0].default_runtime
        message = f"the runtime {runtime} has no `on_load`, so its servers cannot reload"
        raise WeightlineError(Code.BAD_REQUEST, message, "cannot_reload")
