"""Which release a deployment's standbys run, and how many it may have."""

from weightline.policy.planner.placement.sharing import Claim
from weightline.policy.scheduler.deployments.context import Context
from weightline.records.deployments import Deployment
from weightline.records.starts import StartSpec


def release_of_standbys(context: Context, deployment: Deployment) -> StartSpec:
    """The one that the next replica would run, or that would replace a loss."""
    spec, good = deployment.spec, deployment.last_good
    if good is None or good == spec:
        return spec
    if deployment.halted or deployment.canary:
        return good
    is_untried = not deployment.has_served and (deployment.standing or context.planner.could_ever_place(spec))
    return good if is_untried else spec


def standbys_allowed(context: Context, deployment: Deployment) -> int:
    """How many it may have now, counting those that are starting. Never above its `standby`."""
    state = context.cache.state

    def claim_of(each: Deployment) -> Claim:
        standbys = state.standbys_of.get(each.name, {}).values()
        return Claim(each.name, release_of_standbys(context, each), each.standby, standbys)

    def claims() -> list[Claim]:
        return [claim_of(each) for each in state.deployments.values() if each.standby]

    return context.planner.standby_share(claim_of(deployment), claims, context.cache.now)
