"""A deployment whose setting came from a backup or a machine, and may be out of date, until it is confirmed.

It waits for the machines to say what runs today, and stops none of that. It replaces losses, but notes each
such replica as a guess. Once a replica is heard of that its setting cannot account for, it is stale: the
guesses stop and no more are made, so that two releases never serve on the backup's word. Where the
controllers' lasting facts already say that the release has changed, it opens as stale.

A write that names the version confirms the release. One that names only the count confirms no guess.
"""

from collections.abc import Container, Iterable

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.deletions import was_deleted
from weightline.policy.scheduler.deployments import editions, naming, ranking
from weightline.policy.scheduler.deployments.context import Context
from weightline.policy.scheduler.deployments.failures import without_halt
from weightline.policy.scheduler.machines import is_only_enrolled, is_unheard
from weightline.records.deployments import Deployment
from weightline.records.reports import UP, Holding, Phase
from weightline.records.starts import StartSpec, State


def not_yet_known(cache: SchedulerCache, names: Iterable[str]) -> Container[str]:
    """Those of the deployments that were restored, and may have replicas which are still to be adopted."""
    state = cache.state
    restored = {each.name for each in filter(None, map(state.deployments.get, names)) if each.unknown_since}
    if not restored or (unadopted := _unadopted(cache)) is None:
        return restored
    # Any server that is still to be adopted may count against a quota.
    bound = (name for name in restored if unadopted and state.quotas.binds(state.deployments[name]))
    return restored.intersection(unadopted).union(bound)


def awaits_any(cache: SchedulerCache) -> bool:
    """Whether a deployment of which there is no record may yet be found."""
    return (unadopted := _unadopted(cache)) is None or any(unadopted)


def _unadopted(cache: SchedulerCache) -> list[str | None] | None:
    """The deployment of each server that is still to be adopted. None until all machines have reported."""
    state = cache.state
    if any(is_only_enrolled(state, name) or is_unheard(state, name) for name in state.unforgotten):
        return None
    unadopted: list[str | None] = []
    for machine in (each for each in state.machines.values() if not each.dead):
        if (report := cache.report_of(machine)) is None:
            return None
        unadopted += (held.deployment for held in report.holdings if _is_unrecorded(cache, held))
    return unadopted


def reviewed(context: Context, deployment: Deployment) -> Deployment:
    """Stops the guesses that have turned out to be wrong, and ends the holding back if nothing is a guess."""
    cache = context.cache
    replicas, found = cache.state.starts_of_deployment[deployment.name], _found(cache, deployment)
    share = None if deployment.is_vouched_for else 1 if deployment.halted else deployment.canary
    has_spread = share is not None and found.count(deployment.spec) > share
    stale = deployment.stale or has_spread or not all(map(deployment.accounts_for, found))
    guessed = tuple(name for name in deployment.guessed if name in replicas)
    for start in [replicas[name] for name in guessed]:
        if (stale or not deployment.may_run(start.spec)) and start.state is not State.STOPPING:
            context.starts.stop(start)
    deployment = confirmed(cache, replace(deployment, guessed=guessed, stale=stale))
    if not deployment.restored:
        ranking.rank_replicas(cache, deployment)
    return deployment


def confirmed(cache: SchedulerCache, deployment: Deployment) -> Deployment:
    """The record without the marks of the restore, if the writes since then allow that."""
    named, is_vouched_for, found = deployment.named, deployment.is_vouched_for, _found(cache, deployment)
    if "version" not in named:
        is_known = "replicas" in named and (is_vouched_for or (found and cache.have_all_reported))
        if deployment.stale or not (is_known or naming.RELEASE in named):
            return deployment
    if deployment.stale:
        deployment = _as_found(deployment, found)
    if deployment.canary and deployment.last_good in (None, deployment.spec):
        return replace(deployment, stale=True)
    if "replicas" not in named and not is_vouched_for and len(found) > deployment.replicas:
        deployment = replace(deployment, replicas=len(found), updated_at=cache.now)
    if deployment.id and was_deleted(cache, deployment.name, deployment.id):
        deployment = replace(deployment, id=cache.stamp())
    # A restart may be among the lost writes.
    for start in cache.state.starts_of_deployment[deployment.name].values():
        deployment = editions.at_least(deployment, start.spec.edition)
    return replace(deployment, restored=False, adopted=False, guessed=(), stale=False)


def _as_found(deployment: Deployment, found: list[StartSpec]) -> Deployment:
    """Without what the backup says of its roll. The good release is the one that most replicas run."""
    canary = deployment.canary if "canary" in deployment.named else None
    others = [spec for spec in found if not canary or spec != deployment.spec]
    good = max({repr(spec): spec for spec in others}.values(), key=others.count, default=None)
    return replace(
        without_halt(deployment),
        canary=canary,
        reload=deployment.reload and "reload" in deployment.named,
        last_good=good,
        previous=None,
        earlier=tuple(replace(each, served=each.spec == good) for each in deployment.earlier),
        standing=min(deployment.replicas, len(found)),
        has_served=False,
    )


def _found(cache: SchedulerCache, deployment: Deployment) -> list[StartSpec]:
    """The releases of the replicas that its machines have reported, other than the guesses."""
    state, guessed = cache.state, set(deployment.guessed)
    return [
        start.spec.as_of(deployment.spec)
        for start in state.starts_of_deployment[deployment.name].values()
        if start.state in (State.PLACED, State.RUNNING)
        and start.name not in guessed
        and any(map(cache.report_of, filter(None, map(state.machines.get, start.machines))))
    ]


def _is_unrecorded(cache: SchedulerCache, held: Holding) -> bool:
    if (start := cache.state.starts.get(held.start_id)) is None:
        return held.phase in UP
    return held.phase is Phase.READY and start.state is State.PLACED
