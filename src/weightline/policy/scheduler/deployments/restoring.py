"""A deployment whose setting came from a backup, and may be out of date, until it is set again.

It waits for the machines to say what runs today, and stops none of that. It replaces losses with the backup's
release, but notes each such replica as a guess. Once a replica of another release is heard of, the guesses
stop and no more are made, so that two releases never serve on the backup's word. Where the
controllers' lasting facts already say that the release has changed, it opens as stale and makes none.
"""

from collections.abc import Container, Iterable

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.deployments.context import Context
from weightline.policy.scheduler.machines import is_only_enrolled
from weightline.records.deployments import Deployment
from weightline.records.reports import UP, Holding, Phase
from weightline.records.starts import Start, State


def not_yet_known(cache: SchedulerCache, names: Iterable[str]) -> Container[str]:
    """Those of the deployments that were restored, and may have replicas which are still to be adopted."""
    state = cache.state
    restored = {each.name for each in filter(None, map(state.deployments.get, names)) if each.unknown_since}
    if restored and any(is_only_enrolled(state, name) for name in state.enrolments):
        return restored
    unadopted: list[str | None] = []
    for machine in (each for each in state.machines.values() if not each.dead) if restored else ():
        if (report := cache.report_of(machine)) is None:
            return restored
        unadopted += (held.deployment for held in report.holdings if _is_unrecorded(cache, held))
    # Any server that is still to be adopted may count against a quota.
    bound = (name for name in restored if unadopted and state.quotas.binds(state.deployments[name]))
    return restored.intersection(unadopted).union(bound)


def check_guesses(context: Context, deployment: Deployment) -> Deployment:
    """Stops the guesses if the backup has turned out to be stale."""
    state = context.cache.state
    replicas = state.starts_of_deployment[deployment.name]

    def is_heard(start: Start) -> bool:
        machines = filter(None, map(state.machines.get, start.machines))
        return start.state in (State.PLACED, State.RUNNING) and any(map(context.cache.report_of, machines))

    guessed = tuple(name for name in deployment.guessed if name in replicas)
    others = (each for each in replicas.values() if each.spec.ranked_as(deployment.spec) != deployment.target)
    stale = deployment.stale or any(map(is_heard, others))
    for name in guessed if stale else ():
        if replicas[name].state is not State.STOPPING:
            context.starts.stop(replicas[name])
    return replace(deployment, guessed=guessed, stale=stale)


def _is_unrecorded(cache: SchedulerCache, held: Holding) -> bool:
    if (start := cache.state.starts.get(held.start_id)) is None:
        return held.phase in UP
    return held.phase is Phase.READY and start.state is State.PLACED
