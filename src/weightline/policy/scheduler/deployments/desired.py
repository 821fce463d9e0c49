"""A deployment's desired state. The leader applies each request to the latest record, so none is lost."""

from msgspec.structs import asdict, replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.versions import refuse_if_retired
from weightline.records.commands import ChangeDeployment
from weightline.records.deployments import (
    CRASH_LOOP,
    DeletedDeployments,
    Deployment,
    Desired,
    Release,
    RollLimits,
)
from weightline.records.levels import SITES_LEVEL, require_format
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import Start, StartSpec, State

DELETIONS_KEPT = 1_000
RELEASES_KEPT = 10


def check_etag(known: Deployment | None, name: str, if_match: tuple[str, ...] | None) -> None:
    if if_match is not None and (known is None or not {"*", known.etag}.intersection(if_match)):
        problem = "has changed since it was read; read it again" if known else "does not exist"
        raise WeightlineError(Code.CONFLICT, f"the deployment {name} {problem}", "etag_mismatch")


def merged(cache: SchedulerCache, known: Deployment | None, command: ChangeDeployment) -> Desired:
    """The whole desired state after a partial update."""
    if known is None:
        return command.changes.as_new(command.name)
    if command.move == "rollback":
        if (previous := known.previous_release) is None:
            message = f"the deployment {known.name} has no earlier release that has served"
            raise WeightlineError(Code.CONFLICT, message, "no_previous_release")
        return replace(known.desired, spec=previous, canary=None)
    if command.move == "promote":
        if known.canary is None:
            message = f"the deployment {known.name} has no canary to promote"
            raise WeightlineError(Code.CONFLICT, message, "no_canary")
        if known.halted:
            message = (
                f"the canary of the deployment {known.name} keeps failing; "
                "promote it once the halt has cleared, or use `rollback`"
            )
            raise WeightlineError(Code.CONFLICT, message, "halted")
        return replace(known.desired, canary=None)
    if saved := cache.state.versions.get(known.spec.version):
        return command.changes.applied_to(known.desired, saved.gpus, saved.terms.machines)
    return command.changes.applied_to(known.desired, None)


def updated(cache: SchedulerCache, asked: Desired) -> Deployment:
    """The record for this desired state. Only a new release forgets failures and ends a halt."""
    if asked.canary or asked.limits.min_ready_s:
        require_format(cache.format, SITES_LEVEL, "`canary` and `min_ready_s`")
    if asked.reload:
        require_format(cache.format, SITES_LEVEL, "`reload`")
    known, asked = cache.state.deployments.get(asked.name), replace(asked, updated_at=cache.now)
    if known is None or known.spec != asked.spec:
        refuse_if_retired(cache, asked.spec)
        deployment = Deployment(**asdict(asked), released_at=cache.now)
        deployment = _following(cache, known, deployment) if known else deployment
    else:
        if asked.replicas > known.replicas:
            refuse_if_retired(cache, known.target)
        if replace(asked, updated_at=known.updated_at) == known.desired:
            asked = known.desired
        confirmed = replace(known, restored=False, adopted=False, guessed=(), stale=False)
        deployment = replace(confirmed, **asdict(asked), standing=min(asked.replicas, known.standing))
    if deployment.canary and not (known and (known.canary, known.spec) == (asked.canary, asked.spec)):
        _check_canary(cache, deployment)
    return deployment


def _following(cache: SchedulerCache, known: Deployment, fresh: Deployment) -> Deployment:
    """The record of a new release, with what it inherits from the one before."""
    good = _good_release(cache, known)
    earlier = [*known.history, Release(known.spec, known.released_at, good == known.spec)]
    # The releases that a rollback may go to outlast any number that never served.
    lasting = [index for index, each in enumerate(earlier) if each.served][-2:]
    first = len(earlier) - RELEASES_KEPT
    return replace(
        fresh,
        last_good=good,
        previous=None if known.previous in (good, fresh.spec) else known.previous,
        earlier=tuple(each for index, each in enumerate(earlier) if index >= first or index in lasting),
        standing=min(fresh.replicas, _standing(cache, known)),
        stuck=known.stuck,
        unknown_since=known.unknown_since,
    )


def _check_canary(cache: SchedulerCache, deployment: Deployment) -> None:
    good = deployment.last_good
    if good is None or good == deployment.spec:
        message = (
            f"a canary runs beside an earlier release, and the deployment {deployment.name} has none "
            "to keep; give it together with a new release, once the present one serves"
        )
        raise WeightlineError(Code.CONFLICT, message, "no_previous_release")
    refuse_if_retired(cache, good)


def note_deletion(cache: SchedulerCache, name: str) -> None:
    earlier = [
        each for each in cache.state.deleted_deployments.in_generation(cache.generation).names if each != name
    ]
    cache.write(DeletedDeployments(cache.generation, (*earlier, name)[-DELETIONS_KEPT:]))


def was_deleted(cache: SchedulerCache, name: str) -> bool:
    deleted = cache.state.deleted_deployments.in_generation(cache.generation).names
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
