"""How many standbys a deployment may have, and which of them may begin to serve."""

from weightline.policy.scheduler.deployments.context import Context
from weightline.records.deployments import Deployment
from weightline.records.starts import Start, State


def standbys_allowed(context: Context, deployment: Deployment) -> int:
    """How many it may have now, counting those that are starting. Never above its `standby`."""
    return deployment.standby


def may_activate(context: Context, standby: Start) -> bool:
    """Whether a new replica of its deployment could be given this standby's GPUs.

    Quotas bound the deployment's count, and so its activations too.
    """
    state = context.cache.state
    members = state.bookings(standby)
    if len(members) < (standby.spec.machines or 1) or state.winners_over(standby):
        return False
    is_leaving = any(each.state is State.STOPPING or each.yields_to for each in (standby, *members))
    return not is_leaving and all(map(context.planner.could_activate, members))
