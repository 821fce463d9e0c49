"""Paces a release whose servers fail, halts it while the good one can serve instead, and lifts the halt."""

import math
from collections import Counter, deque
from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from weightline.policy.scheduler import roster
from weightline.policy.scheduler.cancelling import cancel
from weightline.policy.scheduler.deployments.ages import Ages
from weightline.policy.scheduler.deployments.census import PROVEN_AFTER_S, Census
from weightline.policy.scheduler.deployments.context import Context
from weightline.policy.scheduler.deployments.plan import STEADY_AFTER_S, outlast_s
from weightline.policy.scheduler.faulty import SERVER_FAULTS
from weightline.records.deployments import CRASH_LOOP, KEEPS_FAILING, Deployment
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, StartSpec, State

HALT_AFTER_FAILURES = 3
MAX_PAUSE_S = 60.0
MAX_RESUMED_PAUSE_S = 10.0
"""A new scheduler cannot tell how much of a pause is over, so it begins it again, up to this length."""
ROUNDS_TO_SAY_SO = 4
DISPLACE_AFTER_S = 300.0
"""After so long with no retry, one may take a good replica's place. It doubles each time that one fails."""
MACHINES_REMEMBERED = 32

_MACHINE_FAULTS = (Code.MACHINE_RESTARTED, Code.MACHINE_SILENT, Code.MACHINE_DEAD)


@dataclass
class BackOff:
    """A pause that doubles with each round of failures. Replicas that existed together are one round."""

    rounds: int = 0
    until_s: float = 0.0
    failed_s: float = 0.0
    reason: Reason | None = None
    """The latest failure, while it still matters."""
    first_round: frozenset[str] = frozenset()
    """The replicas from before the first failure. All others are replacements."""
    _same_round: frozenset[str] = frozenset()

    def failed(self, start: Start, others: Iterable[str], healthy: int, since_s: float) -> None:
        if start.name not in self._same_round:
            self.rounds, self._same_round = self.rounds + 1, frozenset(others)
            self.first_round = self._same_round if self.rounds == 1 else self.first_round
            # One bad machine among many healthy replicas should not slow the repair of the rest.
            self.until_s = since_s + _pause_s(self.rounds // (1 + healthy))


def _pause_s(rounds: int) -> float:
    return min(MAX_PAUSE_S, 0.5 * 2.0 ** min(rounds, 10))


def fewest_first(failed_on: Mapping[str, int], last: Collection[str], excused: int) -> Iterator[list[str]]:
    """Lists of machines to avoid. Each is for when the one before leaves no room, and lets some more in."""
    for allowed in sorted({excused, *(count for count in failed_on.values() if count > excused)}):
        yield [*last, *(machine for machine, count in failed_on.items() if count > allowed)]


class Failures:
    """What one deployment's failures have shown since its release last changed."""

    def __init__(self, context: Context, ages: Ages, deployment: Deployment) -> None:
        cache = self._cache = context.cache
        self._context, self._ages, self._spec = context, ages, deployment.spec
        self.of_new = BackOff(deployment.rounds, failed_s=cache.working_s)
        self.of_stand_ins = BackOff()
        self.stand_ins_failed_on: Counter[str] = Counter()
        if deployment.failures or deployment.halted:
            self.of_new.until_s = cache.working_s + min(MAX_RESUMED_PAUSE_S, _pause_s(deployment.rounds))
        if (deployment.failures or deployment.crashes) and not deployment.halted:
            self.of_new.reason = deployment.reason
        self._rounds_s: deque[float] = deque(maxlen=ROUNDS_TO_SAY_SO)
        """When the latest rounds of failures began."""
        self._displace_after_s, self._last_tried_s = DISPLACE_AFTER_S, cache.working_s
        self._good_could_not_start_s = math.inf
        self._given_up = ""
        self._crashed_s = cache.working_s
        self._stand_ins_lived_s: deque[float] = deque(maxlen=HALT_AFTER_FAILURES)
        self.good_failed_too = False
        """Since the last retry, and wherever the halted release has. Nothing then speaks against that."""

    def may_displace(self, deployment: Deployment) -> bool:
        is_overdue = self._cache.working_s - self._last_tried_s >= self._displace_after_s
        return self.good_failed_too or (is_overdue and deployment.limits.max_unavailable > 0)

    def to_outlast_s(self, deployment: Deployment) -> float:
        """How long a replica must serve before it takes an old one's place. It is 0 unless crashes repeat.

        One that began no earlier than the latest to crash, and has served for so long, ends the wait for all.
        """
        if deployment.crashes + len(self._stand_ins_lived_s) < 2:
            return 0.0
        lived_s = max([deployment.lived_s or 0.0, *self._stand_ins_lived_s])
        wait_s, oldest_s = outlast_s(lived_s), self._cache.working_s - self._crashed_s + lived_s
        replicas = self._cache.state.starts_of_deployment[deployment.name].values()
        has_mended = any(
            wait_s <= self._ages.served_s(s) and self._ages.ran_s(s) <= oldest_s for s in replicas
        )
        return 0.0 if has_mended else wait_s

    def end_turn(self, deployment: Deployment) -> None:
        if self.may_displace(deployment) and not self.good_failed_too:
            self._displace_after_s *= 2
        self._last_tried_s, self.good_failed_too = self._cache.working_s, False

    def is_paused(self, spec: StartSpec) -> bool:
        return self._cache.working_s < (self.of_new if spec == self._spec else self.of_stand_ins).until_s

    def give_up(self, replica: Start) -> None:
        """Fails a queued replica that has nowhere to go. That is not held against its release."""
        self._given_up, members = replica.name, self._cache.state.bookings(replica)
        is_silent = self._context.liveness.is_silent
        if culprit := next((each for each in members if is_silent(each.machine or "")), None):
            message = f"machine {culprit.machine} stopped answering, and no other has room"
            reason = Reason(Code.MACHINE_SILENT, message)
        else:
            reason = (culprit := members[0]).reason or Reason(Code.NO_CAPACITY, "no machine has room for it")
        cancel(self._cache, culprit, reason)
        if replica.group:
            for member in self._cache.state.bookings(replica):
                if member.state is State.QUEUED:
                    cancel(self._cache, member)
            roster.refresh(self._cache, replica.name)

    def record(self, deployment: Deployment, start: Start) -> Deployment:
        """The deployment after this replica of it has failed."""
        if start.name == self._given_up:
            return deployment
        if start.group:
            seat = start.group.seats[start.group.culprit]
            start = replace(start, machine=seat.machine, incarnation=seat.incarnation)
        reason, ran_s, now_s = start.reason, self._ages.ran_s(start), self._cache.working_s
        if start.reload and start.is_loading:
            spec = replace(start.spec, version=start.reload.version)
            start, ran_s = replace(start, spec=spec, running_at=None), 0.0
            is_own_fault = reason is not None and reason.code in SERVER_FAULTS
            deployment = replace(deployment, failed_loads=deployment.failed_loads + is_own_fault)
        is_steady = ran_s >= max(STEADY_AFTER_S, deployment.limits.min_ready_s or 0.0)
        if reason is None or is_steady or self._is_fault_of_machine(start, reason):
            return deployment
        if reason.code in SERVER_FAULTS and ran_s >= PROVEN_AFTER_S:
            self._crashed_s = now_s
            self._stand_ins_lived_s += [ran_s] * (deployment.spec != start.spec == deployment.last_good)
        others = self._cache.state.starts_of_deployment[deployment.name]
        running = (s for s in others.values() if s.spec == start.spec and s.state is State.RUNNING)
        ages_s = {each.name: self._ages.ran_s(each) for each in running}
        healthy_s = {n: s for n, s in ages_s.items() if s >= PROVEN_AFTER_S and n not in deployment.stuck}
        if start.spec != deployment.spec:
            if start.spec == deployment.last_good:
                # The time that it ran counts towards the pause, which only has to prevent a busy loop.
                self.of_stand_ins.failed(start, others, len(healthy_s), now_s - ran_s)
                self._good_could_not_start_s = math.inf if start.running_at else now_s
                return self._stand_in_failed(deployment, start, reason)
            return deployment
        if not deployment.halted:
            self.of_new.failed(start, others, len(healthy_s), now_s - ran_s)
            self._note(deployment, reason, healthy_s)
        elif start.name == deployment.retry:
            self.of_new.failed(start, (), 0, now_s)
            self.end_turn(deployment)
        deployment = replace(deployment, rounds=self.of_new.rounds)
        if reason.code not in SERVER_FAULTS:
            return deployment
        deployment = self._counted(deployment, start, ran_s)
        return deployment if deployment.halted else self._judge(deployment, start, reason, len(healthy_s))

    def has_served(self, census: Census) -> bool:
        """Whether the retry has. After an outage in which no release could start, coming up is enough."""
        if self.good_failed_too and not census.old and census.new_serves:
            served_s = self._ages.served_s(census.current[0])
            if PROVEN_AFTER_S <= served_s < self._cache.working_s - self._good_could_not_start_s:
                return True
        return census.proven > 0

    def lift_halt(self, deployment: Deployment) -> Deployment:
        """The deployment once its retry has served. What failed before is put down to the machines."""
        sound = self._cache.state.starts[deployment.retry or ""].machines
        unsound = [
            name for name in dict.fromkeys((*deployment.unsound, *deployment.failed_on)) if name not in sound
        ]
        self.of_new = BackOff()
        return replace(without_halt(deployment), unsound=tuple(unsound[-MACHINES_REMEMBERED:]))

    def forgive(self, deployment: Deployment, census: Census) -> Deployment:
        """The deployment now that it runs as planned, at full count."""
        now_s, plan = self._cache.working_s, census.plan
        if self.of_stand_ins.reason and deployment.limits.max_unavailable:
            self._give_the_halted_release_a_turn(deployment)  # Its machines have just been mended.
        self.of_stand_ins.reason = None
        if now_s - self.of_stand_ins.failed_s >= STEADY_AFTER_S:
            self.of_stand_ins, self.stand_ins_failed_on = BackOff(), Counter()
            self._stand_ins_lived_s.clear()
        if deployment.halted or census.proven < plan.wanted:
            return deployment
        if not deployment.crashes or now_s - self.of_new.failed_s >= STEADY_AFTER_S:
            self.of_new = BackOff()
            deployment = replace(deployment, crashes=0, failed_on={}, lived_s=None)
        elif not self._shows_crash_loop:
            self.of_new.reason = None
        deployment = replace(deployment, failures=0, rounds=self.of_new.rounds, standing=deployment.replicas)
        return self.note_served(deployment, census)

    def note_served(self, deployment: Deployment, census: Census) -> Deployment:
        """The deployment with its release as the good one, if that serves alone."""
        spec, replicas = deployment.spec, (*census.current, *census.old, *census.absent)
        is_alone = all(start.spec.as_of(spec) == spec for start in replicas)
        if not is_alone or deployment.canary or deployment.halted:
            return deployment
        if 2 * sum(self._ages.ran_s(start) >= STEADY_AFTER_S for start in census.current) > len(
            census.current
        ):
            return replace(deployment, last_good=spec, previous=None, unsound=())
        return deployment.having_served

    def _is_fault_of_machine(self, start: Start, reason: Reason) -> bool:
        """A server that ends across a restart of its agent was most likely ended with that agent."""
        machine = self._cache.state.machines.get(start.machine or "")
        restarted = machine is None or machine.incarnation != start.incarnation
        return reason.code in _MACHINE_FAULTS or (start.placed_at is not None and restarted)

    def _counted(self, deployment: Deployment, start: Start, ran_s: float) -> Deployment:
        machine, failed_on = start.machine or "", deployment.failed_on
        if machine in failed_on or len(failed_on) < MACHINES_REMEMBERED:
            failed_on = failed_on | {machine: failed_on.get(machine, 0) + 1}
        deployment = replace(deployment, failed_on=failed_on, lived_s=max(deployment.lived_s or 0.0, ran_s))
        if ran_s < PROVEN_AFTER_S:
            return replace(deployment, failures=deployment.failures + 1)
        self.of_new.failed_s = self._cache.working_s
        return replace(deployment, crashes=deployment.crashes + 1)

    # Saying so

    @property
    def _shows_crash_loop(self) -> bool:
        return self.of_new.reason is not None and self.of_new.reason.cause == CRASH_LOOP

    def _note(self, deployment: Deployment, reason: Reason, healthy_s: dict[str, float]) -> None:
        if self.of_new.rounds > deployment.rounds:
            self._rounds_s.append(self._cache.working_s)
        if not self._shows_crash_loop:
            if self.of_new.rounds >= ROUNDS_TO_SAY_SO and self._can_none_come_up(deployment, healthy_s):
                reason = Reason(reason.code, f"its replicas keep failing: {reason.message}", KEEPS_FAILING)
            self.of_new.reason = reason

    def _can_none_come_up(self, deployment: Deployment, healthy_s: dict[str, float]) -> bool:
        """Whether the latest rounds all failed. Replicas from before them do not show that one can start."""
        failed_on = deployment.failed_on
        starting = [s for s in self._live(deployment, deployment.spec) if s.name not in healthy_s]
        if 0 < len(failed_on) < HALT_AFTER_FAILURES and any(
            failed_on.keys().isdisjoint(s.machines) for s in starting
        ):
            # Only those machines may be at fault.
            return False
        if not healthy_s:
            return True
        youngest_since_s = self._cache.working_s - min(healthy_s.values())
        return len(self._rounds_s) == ROUNDS_TO_SAY_SO and youngest_since_s < self._rounds_s[0]

    # Falling back

    def _judge(self, deployment: Deployment, start: Start, reason: Reason, healthy: int) -> Deployment:
        limit = max(HALT_AFTER_FAILURES, healthy / 4) + self._excused(deployment)
        total = deployment.failures + deployment.crashes
        # One event can end every server at once. It is a loop only if their replacements end too.
        repeats = self.of_new.rounds > 1 and total >= limit and start.name not in self.of_new.first_round
        # Replacements that end at once, as under traffic, continue the loop that the first crash began.
        looping = repeats and deployment.crashes > 0
        if looping and start.running_at is not None:
            message = f"its servers keep ending soon after they are ready: {reason.message}"
            self.of_new.reason = Reason(reason.code, message, CRASH_LOOP)
        rolling = deployment.last_good != deployment.spec
        good = deployment.fallback
        bad = looping or (rolling and (deployment.failures >= limit or repeats))
        if not bad or good is None or not self._can_go_back(deployment, good):
            return deployment
        now_s, rounds = self._cache.working_s, max(self.of_new.rounds, ROUNDS_TO_SAY_SO)
        self.of_new = BackOff(rounds, now_s + _pause_s(rounds))
        self._last_tried_s, self.good_failed_too = now_s, False
        settings = " with its earlier settings" if good.version == deployment.spec.version else ""
        message = (
            f"rolled back to {good.version}{settings} until a retry serves, "
            f"as {total} replicas of {deployment.spec.version} failed: {reason.message}"
        )
        if 0 < len(deployment.failed_on) < HALT_AFTER_FAILURES:
            message += f"; it had room only on {' and '.join(deployment.failed_on)}, which may be at fault"
        return replace(
            _gone_back(deployment, good),
            halted=True,
            why_halted=Reason(Code.BAD_RELEASE, message),
            rounds=rounds,
        )

    def _excused(self, deployment: Deployment) -> int:
        """How many failures to put down to machines, since the release runs or can be tried elsewhere."""
        state, failed_on = self._cache.state, deployment.failed_on
        tried = {*failed_on, *deployment.unsound}
        live = self._live(deployment, deployment.spec)
        if not any(
            tried.isdisjoint(start.machines) and start.reason is None for start in live
        ) and isinstance(self._context.starts.find_spot(deployment.spec, tried, deployment.name), Reason):
            return 0
        in_use = [
            count
            for name, count in failed_on.items()
            if name not in deployment.unsound and not state.is_set_aside(name, deployment.spec.models)
        ]
        # Failures on several machines are the release's, but one broken machine must not tip the balance.
        blamed = sum(in_use) - max(in_use) + 1 if len(in_use) >= HALT_AFTER_FAILURES else 0
        return sum(failed_on.values()) - blamed

    def _stand_in_failed(self, deployment: Deployment, start: Start, reason: Reason) -> Deployment:
        """A good release that had yet to run for ten minutes may turn out bad as well."""
        back_off, earlier, halt = self.of_stand_ins, deployment.previous, deployment.why_halted
        back_off.failed_s, back_off.reason = self._cache.working_s, reason
        if reason.code not in SERVER_FAULTS:
            return deployment
        self.stand_ins_failed_on[start.machine or ""] += 1
        self._give_the_halted_release_a_turn(deployment)
        is_bad = back_off.rounds > 1 and self.stand_ins_failed_on.total() >= HALT_AFTER_FAILURES
        if not (is_bad and halt and earlier and self._can_go_back(deployment, earlier)):
            return deployment
        self.of_stand_ins, self.stand_ins_failed_on = BackOff(), Counter()
        message = f"{halt.message}; then to {earlier.version}, as {start.spec.version} kept failing too"
        releases = tuple(replace(r, served=r.served and r.spec != start.spec) for r in deployment.earlier)
        return replace(
            _gone_back(deployment, earlier), why_halted=Reason(halt.code, message), earlier=releases
        )

    def _give_the_halted_release_a_turn(self, deployment: Deployment) -> None:
        """It goes first when the pause ends. If it fails again, the good release follows at once."""
        is_excused = deployment.halted and deployment.failed_on.keys() <= self.stand_ins_failed_on.keys()
        if is_excused and (deployment.limits.max_unavailable or deployment.crashes):
            self.good_failed_too, self.of_new.until_s = True, self.of_stand_ins.until_s

    def _live(self, deployment: Deployment, spec: StartSpec) -> list[Start]:
        replicas = self._cache.state.starts_of_deployment[deployment.name].values()
        return [start for start in replicas if start.spec == spec and start.state is not State.STOPPING]

    def _can_go_back(self, deployment: Deployment, good: StartSpec) -> bool:
        """A release that can no longer be placed is worth going back to only while some of it runs."""
        is_a_guess = deployment.stale or (deployment.restored and good != deployment.last_good)
        if is_a_guess or self._cache.retirement(good):
            return False
        if good != deployment.last_good and self._served_before_an_edit(deployment):
            return False
        return self._context.planner.could_ever_place(good) is None or bool(self._live(deployment, good))

    def _served_before_an_edit(self, deployment: Deployment) -> bool:
        """Whether the good release still serves from before a restart or an edit, which is then to blame."""
        good, outdated = deployment.last_good or deployment.spec, self._context.health.outdated
        replicas = self._cache.state.starts_of_deployment[deployment.name].values()
        serving = (s for s in replicas if s.is_serving and s.spec.as_of(good) == good)
        return any(start.spec != good or start.name in outdated for start in serving)


def _gone_back(deployment: Deployment, good: StartSpec) -> Deployment:
    previous = None if deployment.previous == good else deployment.previous
    return replace(deployment, last_good=good, previous=previous, has_served=False)


def without_halt(deployment: Deployment) -> Deployment:
    return replace(
        deployment, halted=False, why_halted=None, retry=None, failures=0, crashes=0, rounds=0, failed_on={}
    )
