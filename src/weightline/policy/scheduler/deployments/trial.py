"""Tells a bad release from broken machines.

The good release is started where the last one failed. If it gets further, the roll halts. If it fails too,
the failures do not count. Where it cannot be tried, the release takes the blame.
"""

from msgspec.structs import replace

from weightline.policy.scheduler.deployments.census import is_out_of_reach
from weightline.policy.scheduler.deployments.context import Context
from weightline.policy.scheduler.faulty import STRIKES, set_aside
from weightline.records.deployments import Deployment, Trial
from weightline.records.machines import Duty
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, State

LONGEST_SHARED_TRIAL_S = 60.0
"""Nothing else is started during a trial, so only a deployment of one replica can afford a longer one."""


def can_afford(deployment: Deployment, lasts_s: float) -> bool:
    return lasts_s <= LONGEST_SHARED_TRIAL_S or deployment.replicas == 1


def afresh(deployment: Deployment) -> Deployment:
    return replace(deployment, failures=0, crashes=0, rounds=0, failed_on={}, trial=None)


def rolled_back(deployment: Deployment) -> Deployment:
    good, reason = deployment.fallback, deployment.rollback
    if deployment.halted and good and reason:
        message = f"{reason.message}; then to {good.version}, as {deployment.target.version} kept failing too"
        reason = Reason(Code.BAD_RELEASE, message)
    # The good release may yet turn out to be bad, if it has not been steady.
    previous = None if deployment.previous == good else deployment.previous
    halted = replace(afresh(deployment), halted=True, last_good=good, previous=previous)
    return replace(halted, reason=reason, rollback=reason)


def is_on_trial(deployment: Deployment, start: Start) -> bool:
    return deployment.trial is not None and deployment.trial.replica == start.name


def conduct(
    context: Context, deployment: Deployment, trial: Trial, running_since: dict[str, float]
) -> Deployment:
    """Takes the trial one step further."""
    good, state = deployment.fallback, context.cache.state
    machine = state.machines.get(trial.machine)
    if machine is None or good is None or context.cache.retirement(good) or not deployment.replicas:
        return _acquitted(deployment)
    on_duty = machine.duty is Duty.ACTIVE and not (machine.dead or machine.set_aside_until)
    if not on_duty or context.liveness.is_silent(machine.name):
        return _acquitted(deployment)
    if not can_afford(deployment, trial.lasts_s):
        return rolled_back(deployment)
    replicas = state.starts_of_deployment[deployment.name]
    if tried := replicas.get(trial.replica or ""):
        if tried.machine != machine.name:
            return _acquitted(deployment)
        age_s = context.cache.working_s - running_since.get(tried.name, context.cache.working_s)
        has_passed = tried.state is State.RUNNING and age_s >= trial.lasts_s
        return rolled_back(deployment) if has_passed else deployment
    if machine.name not in context.liveness.usable:
        return deployment
    live = [start for start in replicas.values() if not is_out_of_reach(deployment, start, start.reason)]
    # One that was ready earlier has other GPUs, so it shows nothing.
    starting = [
        start
        for start in live
        if (start.machine, start.spec) == (machine.name, good) and start.state in (State.QUEUED, State.PLACED)
    ]
    if not starting and len(live) < deployment.most_replicas:
        starting, _ = context.starts.admit(good, 1, deployment.name, state.machines.keys() - {machine.name})
    if starting:
        return replace(deployment, trial=replace(trial, replica=starting[0].name))
    return deployment if any(start.state is State.STOPPING for start in live) else rolled_back(deployment)


def machine_failed(context: Context, deployment: Deployment, tried: Start) -> Deployment:
    """The deployment after the good release has failed there too. It may be failing everywhere."""
    if (
        tried.machine
        and _has_only_failed(context, deployment, tried.machine)
        and any(
            start.spec == tried.spec
            and start.machine != tried.machine
            and start.state is State.RUNNING
            and start.reason is None
            and start.name not in context.health.outdated
            for start in context.cache.state.starts_of_deployment[deployment.name].values()
        )
    ):
        set_aside(context.cache, tried.machine)
    return _acquitted(deployment)


def _has_only_failed(context: Context, deployment: Deployment, machine: str) -> bool:
    """Whether the trial's is the third failure in a row there, and too few others fail for a common cause."""
    failed_on, starts = deployment.failed_on, context.cache.state.starts_on[machine].values()
    others_start = any((start.running_at or 0) > deployment.updated_at for start in starts)
    return failed_on.get(machine, 0) + 1 >= STRIKES > len(failed_on) and not others_start


def _acquitted(deployment: Deployment) -> Deployment:
    """The pauses go on growing, and a crash is remembered, since the release may be bad all the same."""
    crashes = min(deployment.crashes, 1)
    rollback = deployment.rollback if deployment.halted else None
    return replace(afresh(deployment), crashes=crashes, rounds=deployment.rounds, rollback=rollback)
