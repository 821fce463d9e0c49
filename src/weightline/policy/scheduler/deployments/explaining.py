"""Words a deployment's `reason`."""

from weightline.policy.scheduler.deployments.census import Census
from weightline.policy.scheduler.deployments.context import Context
from weightline.records.deployments import CRASH_LOOP, KEEPS_FAILING, UNPLACEABLE, Deployment
from weightline.records.reasons import Code, Reason
from weightline.records.starts import RELOADING, Start


def reason_for(
    context: Context, deployment: Deployment, census: Census, refusal: Reason | None, failure: Reason | None
) -> Reason | None:
    """`refusal` says why a replica could not be started, and `failure` how one last ended."""
    if retired := context.cache.retirement(deployment.target):
        message = retired.message
        if retired.code is Code.VERSION_RETIRED:
            message += ", so no replica can be started; roll to another version"
        return Reason(retired.code, message, refusal.cause if refusal else None)
    present = _of_restore(deployment, census, _trouble(context, deployment, census, refusal, failure))
    halt = deployment.why_halted if deployment.halted else None
    if halt is None or present is None:
        return halt or present
    return Reason(
        halt.code, f"{halt.message}; and now: {present.message}", present.cause or str(present.code)
    )


def _is_its_turn(context: Context, replica: Start) -> bool:
    """Whether nothing but a reload keeps it from serving."""
    troubles = (context.health.troubles.get(each.name) for each in context.cache.state.bookings(replica))
    return replica.has_turn and all(trouble == RELOADING for trouble in troubles)


def _of_restore(deployment: Deployment, census: Census, trouble: Reason | None) -> Reason | None:
    if deployment.stale:
        message = (
            "the catalog was restored, and this deployment was changed or deleted after the backup, "
            "so no replica is started or replaced until its version is set again"
        )
        return Reason(Code.CONFLICT, message)
    others = (each for each in census.current if each.spec.as_of(deployment.spec) != deployment.target)
    is_rolling = census.plan.holds and not deployment.canary and any(others)
    is_from_machines = deployment.superseded and not deployment.named
    differs = is_rolling or is_from_machines or len(census.current) > deployment.replicas
    if trouble is None and census.plan.holds and differs:
        message = "the catalog was restored, so no replica is stopped until this deployment is set again"
        return Reason(Code.CONFLICT, message)
    return trouble


def _trouble(
    context: Context, deployment: Deployment, census: Census, refusal: Reason | None, failure: Reason | None
) -> Reason | None:
    health, plan = context.health, census.plan
    if not deployment.replicas:
        return None
    replaceable = any(map(census.must_go, census.old)) if plan.is_retry else bool(census.old)
    if plan.is_partial and census.available < deployment.replicas - deployment.limits.max_unavailable:
        replaceable = False
    if refusal and (refusal.cause == UNPLACEABLE or not replaceable):
        return refusal
    blocked = refusal is not None and not census.is_under_way
    if failure and (failure.cause in (KEEPS_FAILING, CRASH_LOOP) or not blocked):
        return failure
    replicas = (*census.current, *census.old, *(() if census.is_replaced else census.absent))
    if troubled := [
        start for start in replicas if health.troubles.get(start.name) and not _is_its_turn(context, start)
    ]:
        first = health.troubles[troubled[0].name]
        message = f"{len(troubled)} of its replicas do not count as serving: {first.message}"
        no_room = f"; and there is no room for more: {refusal.message}" if refusal else ""
        return Reason(first.code, message + no_room, first.cause)
    if refusal and blocked:
        message = (
            f"no room for a replacement beside the old replicas ({refusal.message}); "
            "raise max_unavailable so that enough of them can be stopped first"
        )
        return Reason(refusal.code, message, refusal.cause)
    if outdated := sum(start.name in health.outdated for start in census.current):
        message = (
            f"{outdated} of its replicas began before their runtime was last edited; "
            "`scale --restart` replaces them"
        )
        return Reason(Code.CONFLICT, message, "runtime_changed")
    return None
