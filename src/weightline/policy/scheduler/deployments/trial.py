"""Tells a bad release from a broken machine when the release could be tried on that one machine alone.

The last good release is started there. If it gets ready, the roll halts. If it fails too, the failures do not
count. Where it cannot be tried, the release takes the blame.
"""

from msgspec.structs import replace

from weightline.policy.scheduler.deployments.context import Context
from weightline.policy.scheduler.faulty import set_aside
from weightline.records.deployments import Deployment
from weightline.records.machines import Duty
from weightline.records.starts import Start, State


def afresh(deployment: Deployment) -> Deployment:
    return replace(deployment, failures=0, crashes=0, rounds=0, failed_on={}, trial=None)


def rolled_back(deployment: Deployment) -> Deployment:
    return replace(afresh(deployment), halted=True, previous=None, reason=deployment.rollback)


def is_on_trial(deployment: Deployment, start: Start) -> bool:
    return (
        start.machine is not None and start.machine == deployment.trial and start.spec == deployment.last_good
    )


def doubted_machine(context: Context, deployment: Deployment) -> str | None:
    """The one machine on which the release never got ready, unless the good release serves there."""
    if deployment.crashes or len(deployment.failed_on) != 1:
        return None
    (machine,) = deployment.failed_on
    sound = {start.machine for start in _sound_replicas(context, deployment)}
    return None if machine in sound else machine


def conduct(context: Context, deployment: Deployment) -> Deployment:
    """Takes the trial one step further."""
    good, state = deployment.last_good, context.cache.state
    machine = state.machines.get(deployment.trial or "")
    if machine is None or good is None or context.cache.retirement(good) or not deployment.replicas:
        return _acquitted(deployment)
    on_duty = machine.duty is Duty.ACTIVE and not (machine.dead or machine.set_aside_until)
    if not on_duty or context.liveness.is_silent(machine.name):
        return _acquitted(deployment)
    replicas = [
        s for s in state.starts_of_deployment[deployment.name].values() if s.name not in deployment.stuck
    ]
    tried = [start.state for start in replicas if is_on_trial(deployment, start)]
    if State.RUNNING in tried:
        return rolled_back(deployment)
    if tried or machine.name not in context.liveness.usable:
        return deployment
    if len(replicas) < deployment.most_replicas:
        others = state.machines.keys() - {machine.name}
        if context.starts.admit(good, 1, deployment.name, others)[0]:
            return deployment
    return rolled_back(deployment)


def machine_failed(context: Context, deployment: Deployment) -> Deployment:
    """The deployment after the good release has failed there too."""
    if not _sound_replicas(context, deployment):
        # It may fail everywhere, so the machine stays in use and the pauses go on growing.
        return replace(_acquitted(deployment), rounds=deployment.rounds)
    set_aside(context.cache, deployment.trial or "")
    return _acquitted(deployment)


def _acquitted(deployment: Deployment) -> Deployment:
    return replace(afresh(deployment), rollback=None)


def _sound_replicas(context: Context, deployment: Deployment) -> list[Start]:
    """Those of the good release that show how a new one of it would do."""
    return [
        start
        for start in context.cache.state.starts_of_deployment[deployment.name].values()
        if start.spec == deployment.last_good
        and start.state is State.RUNNING
        and start.reason is None
        and start.name not in context.health.outdated
    ]
