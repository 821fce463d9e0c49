"""How many standbys a deployment may have, and which of them may begin to serve."""

from weightline.policy.scheduler.deployments.context import Context
from weightline.records.deployments import Deployment
from weightline.records.machines import Duty
from weightline.records.starts import Start


def standbys_allowed(context: Context, deployment: Deployment) -> int:
    """How many it may have now, counting those that are starting. Never above its `standby`."""
    return deployment.standby


def may_activate(context: Context, standby: Start) -> bool:
    """Whether a new replica of its deployment could be given this standby's GPUs."""
    state = context.cache.state
    machines = [state.machines.get(each.machine or "") for each in state.bookings(standby)]
    return not state.winners_over(standby) and all(each and each.duty is Duty.ACTIVE for each in machines)
