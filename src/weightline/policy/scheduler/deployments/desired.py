"""A deployment's desired state. The leader applies each request to the latest record, so none is lost."""

from msgspec.structs import asdict, replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.deployments import waits
from weightline.policy.scheduler.versions import refuse_if_retired
from weightline.records.commands import Asker, ChangeDeployment
from weightline.records.deployments import (
    ABSENT,
    CRASH_LOOP,
    Deployment,
    DeploymentChanges,
    Desired,
    Given,
    Release,
)
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import StartSpec, State
from weightline.records.teams import owner_of

RELEASES_KEPT = 10
_OF_EVERY_RELEASE = (
    *("id", "revision", "copied", "stuck", "activations", "saved_s", "shared_cache"),
    *("restored", "basis", "named", "count_is_floor", "unknown_since", "adopted", "guessed", "stale"),
)


def check_etag(known: Deployment | None, name: str, if_match: tuple[str, ...] | None) -> None:
    if if_match is not None and {*if_match}.isdisjoint(("*", known.etag) if known else (ABSENT,)):
        problem = "has changed since it was read; read it again" if known else "does not exist"
        raise WeightlineError(Code.CONFLICT, f"the deployment {name} {problem}", "etag_mismatch")


def merged(cache: SchedulerCache, known: Deployment | None, command: ChangeDeployment) -> Desired:
    """The whole desired state after a partial update."""
    if known is None:
        return command.changes.as_new(command.name, needs_count=command.if_match is None)
    if command.move and (known.stale or known.unknown_since):
        raise release_unknown(known)
    if command.move == "rollback" and known.rolled_back and not known.halted and _is_rolling(cache, known):
        message = f"{known.name} is rolling back to {known.spec.version} already; set a version to end that"
        raise WeightlineError(Code.CONFLICT, message, "rolling_back")
    if command.move == "rollback":
        if (previous := known.previous_release) is None:
            message = f"the deployment {known.name} has no earlier release that has served"
            raise WeightlineError(Code.CONFLICT, message, "no_previous_release")
        its_own = (each.given for each in reversed(known.earlier) if each.spec == previous)
        # Release 0.8.0 did not keep that. A count that is not its version's default still shows it.
        given = next(its_own, None) or Given(
            known.given.gpus and previous.gpus == known.spec.gpus,
            known.given.machines and previous.machines == known.spec.machines,
            known.given.same if previous.same == known.spec.same else previous.same,
        )
        return replace(known.desired, spec=previous, canary=None, given=given)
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
    return changed(cache, known, command.changes)


def changed(cache: SchedulerCache, known: Deployment, changes: DeploymentChanges) -> Desired:
    if saved := cache.state.versions.get(known.spec.version):
        return changes.applied_to(known.desired, saved.gpus, saved.terms.machines)
    return changes.applied_to(known.desired, None)


def is_present(cache: SchedulerCache, known: Deployment, spec: StartSpec) -> bool:
    """Whether a spec, as it was asked for, is the release that the deployment has."""
    if saved := cache.state.versions.get(spec.version):
        spec = spec.with_defaults(saved.gpus, saved.terms.machines)
    return spec.as_of(known.spec) == known.spec


def release_unknown(known: Deployment) -> WeightlineError:
    remedy = "ask again once its machines have reported" if known.unknown_since else "give it a version"
    message = f"the catalog was restored, and does not know the release of {known.name}; {remedy}"
    return WeightlineError(Code.CONFLICT, message, "release_unknown")


def check_access(cache: SchedulerCache, asker: Asker, known: Deployment | None, asked: Deployment) -> None:
    """A team's write may leave another team's version running, but never gives it a further server."""
    grows = known is None or asked.replicas > known.replicas or asked.standby > known.standby
    moves = known is None or (known.spec.as_of(asked.spec), known.canary) != (asked.spec, asked.canary)
    versions = asked.spec.versions if grows or moves else ()
    if grows or (moves and asked.canary):
        versions += asked.needed_versions
    teams = {*cache.state.teams, *asker.others}
    if any(owner_of(version, teams) not in ("", asker.team) for version in versions):
        message = f"this would start a version that belongs to another team than {asker.team}"
        raise WeightlineError(Code.FORBIDDEN, message, "not_its_own")


def write(cache: SchedulerCache, deployment: Deployment) -> None:
    """Gives a wish that has changed a new revision."""
    known = cache.state.deployments.get(deployment.name)
    if deployment == known and deployment.revision:
        return
    if not (
        known and known.revision and (known.wish, known.restored) == (deployment.wish, deployment.restored)
    ):
        deployment = replace(deployment, revision=cache.stamp())
    cache.write(deployment)


def updated(cache: SchedulerCache, known: Deployment | None, asked: Desired) -> Deployment:
    """The record for this desired state. Only a new release forgets failures and ends a halt."""
    asked = replace(asked, updated_at=cache.now)
    if known is None or known.spec != asked.spec:
        refuse_if_retired(cache, asked.spec)
        deployment = Deployment(**asdict(asked), released_at=cache.now)
        deployment = _following(cache, known, deployment) if known else _first(cache, deployment)
    else:
        if asked.replicas > known.replicas:
            refuse_if_retired(cache, known.target)
        if replace(asked, updated_at=known.updated_at, given=known.given) == known.desired:
            asked = replace(asked, updated_at=known.updated_at)
        deployment = replace(known, **asdict(asked), standing=min(asked.replicas, known.standing))
        if known.replicas and not asked.replicas:
            deployment = _emptied(cache, deployment)
    if known:
        deployment = replace(deployment, shed=known.shed + max(0, known.replicas - asked.replicas))
    return deployment


def as_rolled_back(known: Deployment, after: Deployment) -> Deployment:
    """A canary or a failing release has been given up, but another `rollback` takes any other up again."""
    is_given_up = known.canary or known.needs_operator or _is_looping(known)
    *earlier, left = after.earlier
    left = replace(left, interrupted=not (left.served or is_given_up))
    return replace(after, rolled_back=True, earlier=(*earlier, left))


def _emptied(cache: SchedulerCache, deployment: Deployment) -> Deployment:
    """Records which release served, while there are still replicas to tell that by."""
    if deployment.restored or (good := _good_release(cache, deployment)) == deployment.last_good:
        return deployment
    if good == deployment.spec:
        return deployment.having_served
    return replace(deployment, last_good=good, previous=None)


def _first(cache: SchedulerCache, fresh: Deployment) -> Deployment:
    """Just after a restore, it may be one that runs already."""
    return replace(fresh, id=cache.stamp(), unknown_since=cache.state.deleted_deployments.unknown_since)


def _following(cache: SchedulerCache, known: Deployment, fresh: Deployment) -> Deployment:
    """The record of a new release, with what it inherits from the one before."""
    good = _good_release(cache, known)
    earlier = [*known.history, Release(known.spec, known.released_at, good == known.spec, known.given)]
    # The releases that a rollback may go to outlast any number that never served.
    lasting = [index for index, each in enumerate(earlier) if each.served][-2:]
    first = len(earlier) - RELEASES_KEPT
    return replace(
        fresh,
        last_good=good,
        previous=None if known.previous in (good, fresh.spec) else known.previous,
        earlier=tuple(each for index, each in enumerate(earlier) if index >= first or index in lasting),
        standing=min(fresh.replicas, _standing(cache, known)),
        wanted=waits.for_next_release(known, len(_running(cache, known))),
        **{name: getattr(known, name) for name in _OF_EVERY_RELEASE},
    )


def check_canary(cache: SchedulerCache, deployment: Deployment) -> None:
    good = deployment.last_good
    if good is None or good == deployment.spec:
        message = (
            f"a canary runs beside an earlier release, and the deployment {deployment.name} has none "
            "to keep; give it together with a new release, once the present one serves"
        )
        raise WeightlineError(Code.CONFLICT, message, "no_previous_release")
    refuse_if_retired(cache, good)


def _running(cache: SchedulerCache, known: Deployment) -> list[StartSpec]:
    """The release of each replica that runs."""
    replicas = cache.state.starts_of_deployment[known.name].values()
    return [
        s.spec.as_of(known.spec) for s in replicas if s.state is State.RUNNING and s.name not in known.stuck
    ]


def _is_rolling(cache: SchedulerCache, known: Deployment) -> bool:
    return any(spec != known.spec for spec in _running(cache, known))


def _is_looping(known: Deployment) -> bool:
    return known.reason is not None and known.reason.cause == CRASH_LOOP


def _good_release(cache: SchedulerCache, known: Deployment) -> StartSpec | None:
    looping = _is_looping(known)
    if (
        known.previous
        and looping
        and known.last_good == known.target
        and not cache.retirement(known.previous)
    ):
        return known.previous
    is_back = known.rolled_back and any(each.served and each.spec == known.spec for each in known.history)
    if is_back and not (known.canary or known.needs_operator or looping):
        return known.spec  # The release before it has been given up, even if it still serves.
    running = _running(cache, known)
    serves_alone = running and all(spec == known.spec for spec in running)
    if serves_alone and known.has_served and not (known.canary or known.halted or looping):
        return known.spec
    return known.last_good or next(iter(running), None)


def _standing(cache: SchedulerCache, known: Deployment) -> int:
    """A release that fails to start must not take room from the one that is meant to mend it."""
    failing = known.failures and known.last_good == known.target
    return max(len(_running(cache, known)), 0 if failing else known.standing)
