"""A deployment's desired state. The leader applies each request to the latest record, so none is lost."""

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.deployments import (
    CRASH_LOOP,
    DeletedDeployments,
    Deployment,
    DeploymentChanges,
    RollLimits,
)
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import Start, StartSpec, State

DELETIONS_KEPT = 1_000


def check_etag(known: Deployment | None, name: str, if_match: tuple[str, ...] | None) -> None:
    if if_match is not None and (known is None or not {"*", known.etag}.intersection(if_match)):
        problem = "has changed since it was read; read it again" if known else "does not exist"
        raise WeightlineError(Code.CONFLICT, f"the deployment {name} {problem}", "etag_mismatch")


def merged(
    cache: SchedulerCache, name: str, known: Deployment | None, changes: DeploymentChanges
) -> tuple[StartSpec, int, RollLimits]:
    """The whole desired state after a partial update."""
    if known is None:
        return changes.as_new(name)
    saved = cache.state.versions.get(known.spec.version)
    return changes.applied_to(known.spec, known.replicas, known.limits, saved.gpus if saved else None)


def updated(
    cache: SchedulerCache, name: str, spec: StartSpec, replicas: int, limits: RollLimits
) -> Deployment:
    """The record for this desired state. Only a new release forgets failures and ends a halt."""
    known = cache.state.deployments.get(name)
    if known is None or known.spec != spec:
        _refuse_if_retired(cache, spec)
        fresh = Deployment(name, spec, replicas, limits, cache.now)
        if known is None:
            return fresh
        fresh = replace(fresh, unknown_since=known.unknown_since)
        standing = min(replicas, _standing(cache, known))
        good = _good_release(cache, known)
        previous = None if known.previous in (good, spec) else known.previous
        return replace(fresh, last_good=good, previous=previous, standing=standing, stuck=known.stuck)
    if replicas > known.replicas:
        _refuse_if_retired(cache, known.target)
    changed = (replicas, limits) != (known.replicas, known.limits)
    updated_at = cache.now if changed else known.updated_at
    known = replace(known, standing=min(replicas, known.standing), restored=False, adopted=False)
    return replace(known, replicas=replicas, limits=limits, updated_at=updated_at)


def note_deletion(cache: SchedulerCache, name: str) -> None:
    earlier = [
        each for each in cache.state.deleted_deployments.in_generation(cache.generation) if each != name
    ]
    cache.write(DeletedDeployments(cache.generation, (*earlier, name)[-DELETIONS_KEPT:]))


def was_deleted(cache: SchedulerCache, name: str) -> bool:
    deleted = cache.state.deleted_deployments.in_generation(cache.generation)
    return name in deleted and name not in cache.state.deployments


def adopt_replica(cache: SchedulerCache, name: str, spec: StartSpec) -> None:
    """Counts a replica that was just adopted towards a deployment that the catalog has lost."""
    known = cache.state.deployments.get(name)
    if known is None:
        known = Deployment(name, spec, 0, RollLimits(), cache.now, restored=True, adopted=True)
    if known.adopted:
        cache.write(replace(known, replicas=known.replicas + 1, updated_at=cache.now))


def _running(cache: SchedulerCache, known: Deployment) -> list[Start]:
    replicas = cache.state.starts_of_deployment[known.name].values()
    return [start for start in replicas if start.state is State.RUNNING and start.name not in known.stuck]


def _good_release(cache: SchedulerCache, known: Deployment) -> StartSpec | None:
    looping = known.reason is not None and known.reason.cause == CRASH_LOOP
    if (
        known.previous
        and looping
        and known.last_good == known.target
        and not cache.retirement(known.previous)
    ):
        return known.previous
    return known.last_good or next((start.spec for start in _running(cache, known)), None)


def _standing(cache: SchedulerCache, known: Deployment) -> int:
    """A release that fails to start must not take room from the one that is meant to mend it."""
    failing = known.failures and known.last_good == known.target
    return max(len(_running(cache, known)), 0 if failing else known.standing)


def _refuse_if_retired(cache: SchedulerCache, spec: StartSpec) -> None:
    if reason := cache.retirement(spec):
        raise WeightlineError.of(reason)
