"""Tells a bad release from broken machines.

The good release is started where the last one failed. If it gets further, the roll halts. If it fails too,
the failures do not count. Where it cannot be tried, the release takes the blame.

If the servers had been ready, that takes as long as they lasted, and is done on each of their machines.
So the good release takes over meanwhile, as in a rollback, and only the verdict waits.
"""

from msgspec.structs import replace

from weightline.policy.scheduler.deployments.census import PROVEN_AFTER_S, is_out_of_reach
from weightline.policy.scheduler.deployments.context import Context
from weightline.policy.scheduler.faulty import STRIKES, set_aside
from weightline.records.deployments import Deployment, Trial
from weightline.records.machines import Duty
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, State

LONGEST_SHARED_TRIAL_S = 60.0
"""Nothing takes over in a deployment that has halted already, so a longer one is for a lone replica only."""
MACHINES_REMEMBERED = 32


def _can_afford(deployment: Deployment, lasts_s: float) -> bool:
    return not deployment.halted or lasts_s <= LONGEST_SHARED_TRIAL_S or deployment.replicas == 1


def begun(deployment: Deployment, machine: str, lasts_s: float) -> Deployment:
    """The deployment with a trial, or rolled back if none can be held."""
    # If the good release has not been steady either, its failing on several machines would show nothing.
    unsteady = deployment.previous is not None and deployment.fallback != deployment.previous
    several = len(deployment.failed_on) > 1
    if lasts_s and ((several and (unsteady or deployment.halted)) or not _can_afford(deployment, lasts_s)):
        return rolled_back(deployment)
    after_roll = deployment.last_good == deployment.target and not deployment.halted
    trial = deployment.trial or Trial(machine, after_roll=after_roll)
    suspends = trial.suspends or (several and lasts_s > 0)
    trial = replace(trial, lasts_s=trial.lasts_s or lasts_s, suspends=suspends)
    deployment = replace(deployment, trial=trial, shows_halt=deployment.shows_halt or suspends)
    return deployment if deployment.halted else _gone_back(deployment)


def _gone_back(deployment: Deployment) -> Deployment:
    """With the release to go back to as `last_good`. It may yet turn out bad, if it has not been steady."""
    good = deployment.fallback
    return replace(
        deployment, last_good=good, previous=None if deployment.previous == good else deployment.previous
    )


def without_trial(deployment: Deployment) -> Deployment:
    return replace(deployment, trial=None, shows_halt=deployment.halted)


def afresh(deployment: Deployment) -> Deployment:
    return replace(without_trial(deployment), failures=0, crashes=0, rounds=0, failed_on={}, trials_s={})


def rolled_back(deployment: Deployment) -> Deployment:
    good, reason = deployment.fallback, deployment.rollback
    if deployment.halted and good and reason:
        message = f"{reason.message}; then to {good.version}, as {deployment.target.version} kept failing too"
        reason = Reason(Code.BAD_RELEASE, message)
    return replace(afresh(_gone_back(deployment)), shows_halt=True, reason=reason, rollback=reason)


def is_on_trial(deployment: Deployment, start: Start) -> bool:
    return deployment.trial is not None and deployment.trial.replica == start.name


def ran_s(context: Context, start: Start, running_since: dict[str, float]) -> float:
    """Only its time stamp tells how long it ran before this term, so that no failover bends a trial."""
    cache = context.cache
    in_term_s = cache.working_s - running_since.get(start.name, cache.working_s)
    return max(in_term_s, cache.now - (start.running_at or cache.now))


def conduct(
    context: Context, deployment: Deployment, trial: Trial, running_since: dict[str, float]
) -> Deployment:
    """Takes the trial one step further."""
    good, state = deployment.fallback, context.cache.state
    machine, replicas = state.machines.get(trial.machine), state.starts_of_deployment[deployment.name]
    if good is None or context.cache.retirement(good):
        # Like any halt, one that has been shown lasts while the retired release runs.
        runs = any(start.spec == good and start.state is not State.STOPPING for start in replicas.values())
        return deployment if trial.suspends and runs else _acquitted(deployment)
    tried = replicas.get(trial.replica or "")
    is_gone = machine is None or machine.dead or machine.duty is not Duty.ACTIVE
    has_moved = tried is not None and tried.machine != trial.machine
    is_unheard = (
        machine is None or context.liveness.is_silent(machine.name) or not context.cache.report_of(machine)
    )
    if tried and is_unheard and tried.name in running_since:
        # It may have ended unseen, so it must be heard of for a moment before it counts as having lasted.
        running_since[tried.name] = context.cache.working_s
    if trial.suspends:
        # A halt that has been shown is lifted only by evidence against every machine.
        is_gone = is_gone or bool(
            machine and machine.set_aside_until and machine.name not in deployment.unsound
        )
        if is_gone or not deployment.replicas or context.cache.retirement(deployment.spec):
            return rolled_back(deployment)
        if context.liveness.is_silent(trial.machine):
            return replace(deployment, trial=replace(trial, replica=None)) if has_moved else deployment
        if has_moved:
            return rolled_back(deployment)
    if not deployment.replicas:
        return _acquitted(deployment)
    is_out = is_gone or has_moved or context.liveness.is_silent(trial.machine)
    if machine is None or machine.set_aside_until or is_out:
        after = _at_next_machine(deployment, trial)
        return conduct(context, after, after.trial, running_since) if after.trial else after
    if not _can_afford(deployment, trial.lasts_s):
        return rolled_back(deployment)

    def has_lasted(start: Start) -> bool:
        return start.state is State.RUNNING and ran_s(context, start, running_since) >= trial.lasts_s

    if tried:
        heard_s = context.cache.working_s - running_since.get(tried.name, context.cache.working_s)
        has_passed = has_lasted(tried) and heard_s >= min(trial.lasts_s, PROVEN_AFTER_S)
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
    # Its own replicas may have the room. Those that have yet to serve would go in a rollback too.
    young = [start for start in live if start.machine == machine.name and not has_lasted(start)]
    young = [start for start in young if start.state is not State.STOPPING]
    if starting := starting or [start for start in young if start.spec == good]:
        return replace(deployment, trial=replace(trial, replica=starting[0].name))
    for start in young:
        if start.state is not State.RUNNING and not deployment.restored:
            context.starts.stop(start)
    waits = young or any(start.state is State.STOPPING for start in live)
    return deployment if waits else rolled_back(deployment)


def _at_next_machine(deployment: Deployment, trial: Trial) -> Deployment:
    """One broken machine must not bring back a release that also ends on sound ones."""
    rest = {name: count for name, count in deployment.failed_on.items() if name != trial.machine}
    if not (trial.lasts_s and rest):
        return _acquitted(deployment)
    lasts_s, machine = min((deployment.trials_s.get(name, trial.lasts_s), name) for name in rest)
    trial = replace(trial, machine=machine, replica=None, lasts_s=lasts_s)
    return replace(deployment, failed_on=rest, trial=trial)


def machine_failed(context: Context, deployment: Deployment, trial: Trial, tried: Start) -> Deployment:
    """The deployment after the good release has failed there too. It may be failing everywhere."""
    if (
        tried.machine
        and _has_only_failed(context, deployment, tried.machine)
        and any(
            start.spec == tried.spec
            and start.machine != tried.machine
            and start.state is State.RUNNING
            and start.reason is None
            and not (trial.lasts_s and start.created_at >= tried.created_at)
            and start.name not in context.health.outdated
            for start in context.cache.state.starts_of_deployment[deployment.name].values()
        )
    ):
        set_aside(context.cache, tried.machine)
    if trial.lasts_s and trial.machine not in deployment.unsound:
        deployment = replace(deployment, unsound=(*deployment.unsound, trial.machine)[-MACHINES_REMEMBERED:])
    return _at_next_machine(deployment, trial)


def _has_only_failed(context: Context, deployment: Deployment, machine: str) -> bool:
    """Whether the trial's is the third failure in a row there, and too few others fail for a common cause."""
    failed_on, starts = deployment.failed_on, context.cache.state.starts_on[machine].values()
    others_start = any((start.running_at or 0) > deployment.updated_at for start in starts)
    return (
        failed_on.get(machine, 0) + 1 >= STRIKES > len({*failed_on, *deployment.unsound}) and not others_start
    )


def _acquitted(deployment: Deployment) -> Deployment:
    """The pauses go on growing, and a crash is remembered, since the release may be bad all the same."""
    if deployment.trial and deployment.trial.after_roll:
        deployment = replace(deployment, last_good=deployment.spec, previous=deployment.last_good)
    crashes = min(deployment.crashes, 1)
    rollback = deployment.rollback if deployment.halted else None
    return replace(afresh(deployment), crashes=crashes, rounds=deployment.rounds, rollback=rollback)
