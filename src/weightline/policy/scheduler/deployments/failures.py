"""Judges a release by how its replicas fail: when to pause, when to say so, and when to roll back."""

from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from weightline.policy.scheduler.deployments import trial
from weightline.policy.scheduler.deployments.census import PROVEN_AFTER_S, Census
from weightline.policy.scheduler.deployments.context import Context
from weightline.records.deployments import CRASH_LOOP, KEEPS_FAILING, Deployment
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, StartSpec, State

HALT_AFTER_FAILURES = 3
MAX_PAUSE_S = 60.0
MAX_RESUMED_PAUSE_S = 10.0
"""A new scheduler cannot tell how much of a pause is over, so it begins it again, up to this length."""
STEADY_AFTER_S = 600.0
"""A server that ends after this long is simply replaced. One that ends sooner counts against its release."""
ROUNDS_TO_SAY_SO = 4
TRIAL_FACTOR = 1.5
TRIAL_MARGIN_S = 3.0

_SERVER_FAULTS = (Code.SERVER_EXITED, Code.NOT_READY)
_MACHINE_FAULTS = (Code.MACHINE_RESTARTED, Code.MACHINE_SILENT, Code.MACHINE_DEAD)


@dataclass
class BackOff:
    """A pause that doubles with each round of failures. Replicas that existed together are one round."""

    rounds: int = 0
    until_s: float = 0.0
    _same_round: frozenset[str] = frozenset()

    def failed(self, start: Start, others: Iterable[str], healthy: int, since_s: float) -> None:
        if start.name not in self._same_round:
            self.rounds, self._same_round = self.rounds + 1, frozenset(others)
            # One bad machine among many healthy replicas should not slow the repair of the rest.
            self.until_s = since_s + _pause_s(self.rounds // (1 + healthy))


def _pause_s(rounds: int) -> float:
    return min(MAX_PAUSE_S, 0.5 * 2.0 ** min(rounds, 10))


def suspects(deployment: Deployment) -> Iterator[list[str]]:
    """Machines to try last, so that it shows whether the fault is theirs or the release's.

    Each list is for when the one before leaves no room, and lets in those with the fewest failures.
    """
    failed_on = deployment.failed_on
    for allowed in sorted({1, *failed_on.values()}):
        worse = [machine for machine, count in failed_on.items() if count > allowed]
        if worse or (allowed == 1 and deployment.unsound):
            yield [*deployment.unsound, *worse]


class Failures:
    """What one deployment's failures have shown since its target last changed."""

    def __init__(self, context: Context, deployment: Deployment) -> None:
        cache = self._cache = context.cache
        self._context = context
        self.of_target, self.of_stand_ins = BackOff(deployment.rounds), BackOff()
        if deployment.failures:
            self.of_target.until_s = cache.working_s + min(MAX_RESUMED_PAUSE_S, _pause_s(deployment.rounds))
        failing = (deployment.failures or deployment.crashes) and not deployment.halted
        self.reason = deployment.reason if failing and not deployment.is_suspended else None
        """The latest failure, while it still matters."""
        self._crashed_s = cache.working_s
        self._rounds_s: deque[float] = deque(maxlen=ROUNDS_TO_SAY_SO)
        """When the latest rounds of failures began."""

    def record(self, deployment: Deployment, start: Start, running_since: dict[str, float]) -> Deployment:
        """The deployment after this replica of it has failed."""
        cache, reason, now_s = self._cache, start.reason, self._cache.working_s
        since_s = running_since.get(start.name, now_s)
        if reason is None or now_s - since_s >= STEADY_AFTER_S or self._is_fault_of_machine(start, reason):
            return deployment
        if deployment.trial and trial.is_on_trial(deployment, start):
            if reason.code not in (*_SERVER_FAULTS, Code.DISK_ERROR):
                return trial.rolled_back(deployment)
            return trial.machine_failed(self._context, deployment, deployment.trial, start)
        others = cache.state.starts_of_deployment[deployment.name]
        healthy_since = {
            name: running_since[name]
            for name, other in others.items()
            if other.spec == start.spec
            and now_s - running_since.get(name, now_s) >= PROVEN_AFTER_S
            and name not in deployment.stuck
        }
        healthy = len(healthy_since)
        # The time that it ran counts towards the pause, which only has to prevent a busy loop.
        back_off = self.of_target if start.spec == deployment.target else self.of_stand_ins
        back_off.failed(start, others, healthy, since_s)
        if back_off is self.of_stand_ins:
            return deployment
        if back_off.rounds > deployment.rounds:
            self._rounds_s.append(now_s)
        deployment = replace(deployment, rounds=back_off.rounds)
        if not self._shows_crash_loop:
            self.reason = reason
            if back_off.rounds >= ROUNDS_TO_SAY_SO and self._can_none_come_up(deployment, healthy_since):
                message = f"its replicas keep failing: {reason.message}"
                self.reason = Reason(reason.code, message, KEEPS_FAILING)
        if reason.code not in _SERVER_FAULTS:
            return deployment
        if now_s - since_s < PROVEN_AFTER_S:
            deployment = replace(deployment, failures=deployment.failures + 1)
        else:
            deployment, self._crashed_s = replace(deployment, crashes=deployment.crashes + 1), now_s
        machine, failed_on = start.machine or "", deployment.failed_on
        if machine in failed_on or len(failed_on) < trial.MACHINES_REMEMBERED:
            deployment = replace(deployment, failed_on=failed_on | {machine: failed_on.get(machine, 0) + 1})
        trial_s = self._length_of_trial(deployment, start, running_since)
        deployment = self._with_length(deployment, start, trial_s, running_since)
        return self._judge(deployment, start, reason, max(HALT_AFTER_FAILURES, healthy / 4), trial_s)

    def _length_of_trial(
        self, deployment: Deployment, start: Start, running_since: dict[str, float]
    ) -> float:
        """Long enough to outlast this server, and those that ended on its machine before."""
        ran_s = trial.ran_s(self._context, start, running_since)
        own_s, earlier_s = _trial_s(start, ran_s), deployment.trials_s.get(start.machine or "", 0.0)
        # The first servers to end may have run long only because the trouble began late. So they count only
        # if this one ran for a while but far less, and if the halt shows during the trial.
        is_far_less = ran_s >= PROVEN_AFTER_S and TRIAL_FACTOR * own_s < earlier_s
        recalls = deployment.rounds > 2 or (is_far_less and len(deployment.failed_on) > 1)
        return max(own_s, earlier_s) if recalls and not deployment.halted else own_s

    def _with_length(
        self, deployment: Deployment, start: Start, trial_s: float, running_since: dict[str, float]
    ) -> Deployment:
        trials_s = dict(deployment.trials_s)
        if trial_s and (start.machine or "") in deployment.failed_on:
            trials_s[start.machine or ""] = trial_s
        for other in self._live(deployment, start.spec) if len(deployment.failed_on) > 1 else ():
            # A server that still runs may have outlasted those that ended on its machine.
            if other.machine in trials_s and other.name not in (start.name, *deployment.stuck):
                other_s = _trial_s(other, trial.ran_s(self._context, other, running_since))
                trials_s[other.machine] = max(trials_s[other.machine], other_s)
        return replace(deployment, trials_s=trials_s)

    def forgive(self, deployment: Deployment, census: Census) -> Deployment:
        """The deployment now that its target serves at full count."""
        quiet = self._cache.working_s - self._crashed_s >= STEADY_AFTER_S
        crashes = 0 if quiet else deployment.crashes
        if not crashes:
            self.of_target = BackOff()
        if not (crashes and self._shows_crash_loop):
            self.reason = None
        previous = deployment.previous if deployment.last_good == deployment.target else deployment.last_good
        if 2 * sum(census.age_s(start) >= STEADY_AFTER_S for start in census.current) > len(census.current):
            previous = None
        return replace(
            trial.without_trial(deployment),
            last_good=deployment.target,
            previous=previous,
            failures=0,
            crashes=crashes,
            rounds=self.of_target.rounds,
            failed_on=deployment.failed_on if crashes else {},
            trials_s=deployment.trials_s if crashes else {},
            unsound=deployment.unsound if crashes else (),
            standing=deployment.replicas,
        )

    def _can_none_come_up(self, deployment: Deployment, healthy_since: dict[str, float]) -> bool:
        """Whether the latest rounds all failed. Replicas from before them do not show that one can start."""
        failed_on = deployment.failed_on
        starting = [s for s in self._live(deployment, deployment.target) if s.name not in healthy_since]
        if 0 < len(failed_on) < HALT_AFTER_FAILURES and any(s.machine not in failed_on for s in starting):
            # Only those machines may be at fault.
            return False
        if not healthy_since:
            return True
        return len(self._rounds_s) == ROUNDS_TO_SAY_SO and max(healthy_since.values()) < self._rounds_s[0]

    @property
    def _shows_crash_loop(self) -> bool:
        return self.reason is not None and self.reason.cause == CRASH_LOOP

    def _is_fault_of_machine(self, start: Start, reason: Reason) -> bool:
        """Whether to blame the machine and not the release.

        A server that ends across a restart of its agent was most likely ended with that agent.
        """
        machine = self._cache.state.machines.get(start.machine or "")
        restarted = machine is None or machine.incarnation != start.incarnation
        return reason.code in _MACHINE_FAULTS or (start.placed_at is not None and restarted)

    def _excused(self, deployment: Deployment) -> int:
        """How many failures to put down to machines, since the release runs or is being tried elsewhere."""
        state, failed_on = self._cache.state, deployment.failed_on
        if not any(
            start.machine not in failed_on and start.reason is None
            for start in self._live(deployment, deployment.target)
        ):
            return 0
        in_use = [
            count
            for name, count in failed_on.items()
            if not (name in state.machines and state.machines[name].set_aside_until)
        ]
        # Failures on several machines are the release's, but one broken machine must not tip the balance.
        blamed = sum(in_use) - max(in_use) + 1 if len(in_use) >= HALT_AFTER_FAILURES else 0
        return sum(failed_on.values()) - blamed

    def _live(self, deployment: Deployment, spec: StartSpec) -> list[Start]:
        replicas = self._cache.state.starts_of_deployment[deployment.name].values()
        return [start for start in replicas if start.spec == spec and start.state is not State.STOPPING]

    def _can_go_back(self, deployment: Deployment, fallback: StartSpec) -> bool:
        """A release that can no longer be placed is worth going back to only while some of it runs."""
        if self._cache.retirement(fallback):
            return False
        return self._context.planner.could_ever_place(fallback) is None or bool(
            self._live(deployment, fallback)
        )

    def _judge(
        self, deployment: Deployment, start: Start, reason: Reason, limit: float, trial_s: float
    ) -> Deployment:
        rolling = deployment.last_good != deployment.target
        total = deployment.failures + deployment.crashes
        limit += self._excused(deployment)
        # One event can end every server at once. It is a loop only if their replacements end too.
        repeats = self.of_target.rounds > 1 and total >= limit
        # Replacements that end at once, as under traffic, continue the loop that the first crash began.
        looping = repeats and deployment.crashes > 0
        if looping and start.running_at is not None:
            message = f"its servers keep ending soon after they are ready: {reason.message}"
            self.reason = Reason(reason.code, message, CRASH_LOOP)
        bad = looping or (rolling and (deployment.failures >= limit or repeats))
        fallback = deployment.fallback
        if not bad or fallback is None or not self._can_go_back(deployment, fallback):
            return deployment
        message = (
            f"rolled back to {fallback.version}, as {total} replicas of {deployment.spec.version} failed: "
            f"{reason.message}"
        )
        if not deployment.halted:
            deployment = replace(deployment, rollback=Reason(Code.BAD_RELEASE, message))
        if start.machine is None:
            return trial.rolled_back(deployment)
        machine = start.machine
        if trial_s and len(deployment.failed_on) > 1:
            # Any one machine can show that the release is bad, so the quickest is tried first.
            # It must be much quicker, since this machine is sure to have room.
            quicker = [(s, name) for name, s in deployment.trials_s.items() if s < trial_s / 2]
            quicker = [each for each in quicker if each[1] in deployment.failed_on]
            trial_s, machine = min(quicker, default=(trial_s, machine))
        return trial.begun(deployment, machine, trial_s)


def _trial_s(failed: Start, ran_s: float) -> float:
    """How long the good release must run to have outlasted that server."""
    longest_s = STEADY_AFTER_S - TRIAL_MARGIN_S
    return 0.0 if failed.running_at is None else min(TRIAL_FACTOR * ran_s + TRIAL_MARGIN_S, longest_s)
