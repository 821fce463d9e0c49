"""A deployment's live replicas, sorted by the part that each plays in it."""

from collections import Counter
from collections.abc import Callable
from enum import IntEnum
from operator import countOf

from weightline.policy.scheduler import roster
from weightline.policy.scheduler.deployments.ages import Ages
from weightline.policy.scheduler.deployments.context import Context
from weightline.policy.scheduler.deployments.plan import Plan
from weightline.policy.state import CatalogState
from weightline.records.deployments import Deployment
from weightline.records.machines import Duty
from weightline.records.reasons import Code, Reason
from weightline.records.starts import UNKILLABLE, Start, StartSpec, State

PROVEN_AFTER_S = 3.0
"""Whatever `min_ready_s` says, no old replica is stopped on the strength of one that is younger."""


class Condition(IntEnum):
    """How a replica is doing. The lower ones are kept when there are too many."""

    PROVEN = 0
    SERVING = 1
    UNREACHABLE = 2
    """Its machine does not answer. It may well be serving, but nothing may rely on that."""
    LOADING = 3
    QUEUED = 4
    UNHEALTHY = 5


def is_out_of_reach(deployment: Deployment, start: Start, trouble: Reason | None) -> bool:
    """Whether nobody can wait for this replica, since its machine is silent or its processes will not end.

    Any other trouble passes or ends the server, so a replica that has one still counts against every limit.
    """
    lasting = trouble is not None and (trouble.code is Code.MACHINE_SILENT or trouble.cause == UNKILLABLE)
    return lasting or start.name in deployment.stuck


def is_drained(state: CatalogState, start: Start) -> bool:
    """Whether a drain must replace it. In a drain, a queued start moves away and a pin stays."""
    if start.group:
        return any(is_drained(state, each) for each in state.bookings(start))
    machine = state.machines.get(start.machine or "")
    if machine is None or machine.duty is not Duty.DRAINING or start.state is State.QUEUED:
        return False
    return not start.serves_an_outside_server(machine.spec.default_runtime)


class Census:
    """Each live replica is in exactly one of `current`, `old`, `absent`, `stranded` and `stopping`."""

    def __init__(self, context: Context, ages: Ages, deployment: Deployment, plan: Plan) -> None:
        self.plan = plan
        self.current: list[Start] = []
        """Of the new release, on a machine where it can stay."""
        self.old: list[Start] = []
        """Of another release, or one that must go."""
        self.absent: list[Start] = []
        """It no longer counts, since it is stuck or giving way, or its machine has long been silent."""
        self.stranded: list[Start] = []
        """Queued with no machine, or on one that has long been silent, because there is no other room."""
        self.stopping: list[Start] = []
        self.moving: dict[str, StartSpec] = {}
        """The old replicas that are to take a release in place, each with that release."""
        self.helpers = 0
        """How many replicas run above the count, so that those can take turns."""
        self._deployment, self._ages, self._starts = deployment, ages, context.starts
        self._cache, self._health, self._liveness = context.cache, context.health, context.liveness
        self._attachments = context.attachments
        self._guessed, self._spares = set(deployment.guessed), context.spares
        self._conditions: dict[str, Condition] = {}
        self._with_deadline: set[str] = set()
        for start in self._cache.state.starts_of_deployment[deployment.name].values():
            self._conditions[start.name] = self._examine(start)
            if context.deadlines.concern(start):
                self._with_deadline.add(start.name)
            if start.state is State.STOPPING:
                self.stopping.append(start)
            elif self._is_away(start):
                (self.stranded if start.state is State.QUEUED else self.absent).append(start)
            elif start.name in deployment.stuck or start.yields_to:
                self.absent.append(start)
            else:
                (self.current if self._is_wanted(start) else self.old).append(start)
        placed = (start for start in self.current if start.state is not State.QUEUED)
        found = [start.spec.as_of(plan.new) for start in placed] if deployment.stale else []
        self._is_undecided = deployment.replicas > 0 and any(spec != found[0] for spec in found)
        if plan.is_partial and len(self.current) > plan.wanted:
            # The good release takes the surplus over, so it goes only as that comes to serve.
            by_worth = self.current_by_worth()
            self.current, self.old = by_worth[: plan.wanted], self.old + by_worth[plan.wanted :]
        self.old.sort(key=self._has_closed_gpu)

    def _has_closed_gpu(self, start: Start) -> bool:
        """Its end frees too little, so it must not stand before those whose end would make room."""
        machine = self._cache.state.machines.get(start.machine or "")
        return machine is not None and not machine.closed_gpus.isdisjoint(start.gpus)

    def stop(
        self, start: Start, group: list[Start], is_kept: Callable[[Start], bool] = lambda _: False
    ) -> None:
        """`is_kept` may take it over as a standby instead."""
        group.remove(start)
        if not self._attachments.may_stop(start):
            # This pass plans as if it were stopping, and a later one stops it.
            self.stopping.append(start)
        elif not is_kept(start) and (stopping := self._starts.stop(start)).state is State.STOPPING:
            self.stopping.append(stopping)

    def add(self, activated: list[Start], group: list[Start]) -> None:
        group += activated
        self._conditions |= {start.name: self._examine(start) for start in activated}

    def condition(self, start: Start) -> Condition:
        return self._conditions.get(start.name, Condition.QUEUED)

    def _is_away(self, start: Start) -> bool:
        if start.group:
            members = *self._cache.state.bookings(start), *roster.unheard(self._cache, start.name)
            return any(map(self._is_away, members))
        machine = self._cache.state.machines.get(start.machine or "")
        return machine is None or machine.dead or self._spares.gives_up(start)

    def _is_wanted(self, start: Start) -> bool:
        is_new = start.name == self._deployment.retry if self.plan.is_retry else start.spec == self.plan.new
        return (is_new or self.plan.holds) and not self.is_drained(start)

    def may_return(self, start: Start) -> bool:
        """Whether an absent replica would be of use if its machine came back."""
        is_kept = self.plan.is_partial and not self.must_go(start)
        return (self._is_wanted(start) or is_kept) and bool(
            self._deployment.replicas or self.is_spared(start)
        )

    def is_spared(self, start: Start) -> bool:
        """Whether the replica must be left running because the deployment's count came from a backup.

        Such a count may be out of date, so it must not scale down what serves today.
        Nor may any count choose among releases, while nothing says which of them is meant.
        """
        holds_count = self.plan.holds and (self._is_undecided or "replicas" not in self._deployment.named)
        return holds_count and start.state is not State.QUEUED and start.name not in self._guessed

    def is_drained(self, start: Start) -> bool:
        return is_drained(self._cache.state, start)

    def has_deadline(self, start: Start) -> bool:
        """Whether it will be stopped even if nothing has replaced it."""
        return start.name in self._with_deadline

    def must_go(self, start: Start) -> bool:
        """Whether this old replica is to be replaced even if the new release never serves."""
        return (self.plan.is_partial and start.spec != self.plan.good) or self.is_drained(start)

    def is_young(self, start: Start) -> bool:
        """Whether it is of the new release and serves, but has yet to do so for `min_ready_s`."""
        is_new = start.spec == self.plan.new and self.condition(start) is Condition.SERVING
        return is_new and self.plan.ready_s > 0 and not self.plan.is_retry

    def is_awaited(self, start: Start) -> bool:
        """Whether its machine is not silent, but has yet to report to this scheduler."""
        silent = any(map(self._liveness.is_silent, start.machines))
        return self.condition(start) is Condition.UNREACHABLE and not silent

    def starting(self, starts: list[Start]) -> list[Start]:
        return [start for start in starts if self.condition(start) in (Condition.LOADING, Condition.QUEUED)]

    @property
    def proven(self) -> int:
        return sum(self.condition(start) is Condition.PROVEN for start in self.current)

    @property
    def ailing(self) -> tuple[int, int]:
        """How many current replicas may get a standby beside them, and how many of those are silent."""
        if not self._deployment.standby or self.plan.is_partial or self.plan.holds:
            return 0, 0
        running = (start.name for start in self.current if start.state is State.RUNNING)
        troubles = list(filter(None, map(self._health.troubles.get, running)))
        return len(troubles), sum(each.code is Code.MACHINE_SILENT for each in troubles)

    @property
    def restarting(self) -> int:
        """A canary's places whose replica a restart has yet to stop. The good release takes each first."""
        if not self.plan.is_partial or self.plan.is_retry:
            return 0
        new = self.plan.new
        marked = (s for s in self.old if s.spec != new == s.spec.as_of(new) and not self.is_drained(s))
        count = sum(self.condition(s) is not Condition.UNREACHABLE or self.is_awaited(s) for s in marked)
        return max(0, min(count, self.plan.wanted - len(self.current)))

    @property
    def missing(self) -> int:
        """How many more replicas of the new release the plan wants."""
        moving = countOf(self.moving.values(), self.plan.new)
        return self.plan.wanted - len(self.current) - moving - self.restarting

    def not_moving(self, starts: list[Start]) -> list[Start]:
        return [start for start in starts if start.name not in self.moving] if self.moving else starts

    @property
    def serving_old(self) -> list[Start]:
        return [s for s in self.old if self.condition(s) <= Condition.SERVING and not self.is_young(s)]

    @property
    def staying_old(self) -> list[Start]:
        """The old replicas that can serve for as long as the new release cannot."""
        return [start for start in self.old if start.name in self.moving or not self.must_go(start)]

    @property
    def has_kept(self) -> bool:
        """Whether the good release serves its share."""
        return self._serving_good >= self.plan.kept

    @property
    def is_replaced(self) -> bool:
        """Whether the replicas that are to stay meet the count by themselves."""
        return self.proven + min(self._serving_good, self.plan.kept) >= self._deployment.replicas

    @property
    def _serving_good(self) -> int:
        return sum(not self.must_go(start) for start in self.serving_old) if self.plan.is_partial else 0

    @property
    def is_under_way(self) -> bool:
        """Whether replicas are starting or stopping, so that waiting will change something."""
        starting = (Condition.SERVING, Condition.LOADING, Condition.QUEUED)
        if self.moving and any(start.has_turn for start in self.old):
            return True
        stand_ins = self.starting(self.old) if self.plan.is_partial or self.moving else ()
        return bool(self.leaving or stand_ins) or any(self.condition(s) in starting for s in self.current)

    def headroom(self, after_drains: bool = False, stands_in: bool = False) -> int:
        """How many replicas `max_surge` allows to be added. Outside a roll, draining ones do not count.

        Nor do those with a deadline, so that all their replacements begin at once.
        Up to the count, nor do those that a lower count has shed.
        """
        old, leaving = self.old, [] if after_drains else self.leaving
        if self._with_deadline:
            old, leaving = ([s for s in each if not self.has_deadline(s)] for each in (old, leaving))
        rolling = stands_in or old or any(start.spec != self.plan.new for start in leaving)
        deployment, live = self._deployment, len(self.current) + len(old)
        room = deployment.most_replicas - live - len(leaving) * bool(rolling)
        return max(room, min(room + deployment.shed, deployment.replicas - live))

    @property
    def new_serves(self) -> bool:
        """By the catalog's last word, where a machine has yet to report."""
        return any(
            start.state is State.RUNNING and start.reason is None and start.name not in self._health.troubles
            for start in self.current
        )

    @property
    def available(self) -> int:
        """How many replicas the deployment can rely on."""
        return self.proven + len(self.serving_old)

    @property
    def dependable(self) -> int:
        """How many of those count when a serving one is to be stopped. A halted release waits for none."""
        plan, serving = self.plan, self.serving_old if self.plan.is_partial else []
        going = filter(self.must_go, serving)
        if not any(not plan.is_retry or self._is_irreplaceable(s) for s in going):
            return self.available
        return self.available - sum(
            self.condition(start) is not Condition.PROVEN or self._ages.served_s(start) < plan.good_ready_s
            for start in serving
            if not self.must_go(start)
        )

    def _is_irreplaceable(self, start: Start) -> bool:
        """Whether it began before a restart or an edit of its runtime, so that no other would be like it."""
        return start.spec.edition != self.plan.new.edition or start.name in self._health.outdated

    @property
    def just_reloaded(self) -> int:
        """How many more the next turn may rely on. They were proven before, so only `min_ready_s` applies."""
        return sum(
            self.condition(start) is Condition.SERVING and self._ages.served_s(start) >= self.plan.ready_s
            for start in self.current
            if start.reloaded
        )

    @property
    def leaving(self) -> list[Start]:
        """The stopping replicas whose GPUs will soon be free."""
        return list(filter(self._is_leaving, self.stopping))

    def _is_leaving(self, start: Start) -> bool:
        if start.group and start.name not in self._deployment.stuck:
            return any(map(self._is_leaving, self._cache.state.bookings(start)))
        return not (
            self._liveness.is_silent(start.machine or "")
            or is_out_of_reach(self._deployment, start, self._health.troubles.get(start.name))
        )

    def current_by_worth(self) -> list[Start]:
        """Those to keep come first: by condition, then so that they stay spread, then the oldest."""
        share = -(-self._deployment.replicas // 2)
        on_machine: Counter[str | None] = Counter()
        in_rack: Counter[str | None] = Counter()
        worth = {}
        for start in sorted(self.current, key=lambda start: (self.condition(start), start.name)):
            machines = filter(None, map(self._cache.state.machines.get, start.machines))
            racks = {machine.spec.rack for machine in machines}
            crowds = (
                any(on_machine[name] >= share for name in start.machines),
                any(in_rack[rack] >= share for rack in racks),
            )
            on_machine.update(start.machines)
            in_rack.update(racks)
            # Of unreachable ones, only the catalog's last word is known.
            doubts = start.state is not State.RUNNING, start.reason is not None
            outdated = start.name in self._health.outdated
            is_plain = not self._attachments.has_what_others_cannot_get(start)
            worth[start.name] = self.condition(start), doubts, is_plain, outdated, crowds, start.name
        return sorted(self.current, key=lambda start: worth[start.name])

    def _examine(self, start: Start) -> Condition:
        if start.state is State.QUEUED:
            return Condition.QUEUED
        for name in start.machines:
            machine = self._cache.state.machines.get(name)
            if machine is None or self._liveness.is_silent(name) or not self._cache.report_of(machine):
                return Condition.UNREACHABLE
        if start.state is State.PLACED:
            return Condition.LOADING
        if start.name in self._health.troubles:
            return Condition.UNHEALTHY
        proven = self._ages.ran_s(start) >= PROVEN_AFTER_S and start.name not in self._health.unchecked
        if start.spec == self.plan.new and self._ages.served_s(start) < self.plan.ready_s:
            proven = False
        return Condition.PROVEN if proven else Condition.SERVING
