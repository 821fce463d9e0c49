"""How many standbys a deployment may have, and which of them may begin to serve."""

from weightline.policy.planner.placement.sharing import Claim
from weightline.policy.scheduler.deployments.context import Context
from weightline.records.deployments import Deployment
from weightline.records.starts import Start


def standbys_allowed(context: Context, deployment: Deployment) -> int:
    """How many it may have now, counting those that are starting. Never above its `standby`."""
    state = context.cache.state

    def claim_of(each: Deployment) -> Claim:
        return Claim(each.name, each.spec, each.standby, state.standbys_of.get(each.name, {}).values())

    def claims() -> list[Claim]:
        return [claim_of(each) for each in state.deployments.values() if each.standby]

    return context.planner.standby_share(claim_of(deployment), claims, context.cache.now)


def may_activate(context: Context, standby: Start) -> bool:
    """Quotas bound the deployment's count, and so its activations too."""
    return context.planner.could_activate(standby)
