"""How many replicas of which release a deployment should run now."""

from collections.abc import Iterable
from dataclasses import dataclass

from weightline.records.deployments import Deployment
from weightline.records.starts import Start, StartSpec, State

STEADY_AFTER_S = 600.0
"""A server that ends after this long is simply replaced. One that ends sooner counts against its release."""
OUTLAST_FACTOR = 1.5
OUTLAST_MARGIN_S = 3.0


@dataclass(frozen=True)
class Plan:
    """A roll wants the whole count of the new release, a canary some, and a halt one beside the count."""

    new: StartSpec
    wanted: int
    good: StartSpec | None = None
    """The release that stands in while the new one cannot serve."""
    kept: int = 0
    """How many replicas run the good release, however well the new one does."""
    is_partial: bool = False
    """The good release is to stay, so its replicas are not on their way out."""
    is_retry: bool = False
    ready_s: float = 0.0
    """How long a new replica must serve before it is relied on."""
    lent: int = 0
    """How many of the good release's places the retry may take, if there is no room beside them."""
    holds: bool = False
    """After a restore: whatever was found running stays, and `new` is only what replaces a loss."""
    good_ready_s: float = 0.0
    """How long a replica of the good release must serve before a sound one is stopped for it."""


def plan_for(deployment: Deployment, replicas: Iterable[Start], can_retry: bool, may_displace: bool) -> Plan:
    count, good, ready_s = deployment.replicas, deployment.last_good, deployment.limits.min_ready_s or 0.0
    if deployment.restored:
        live, guessed = [each for each in replicas if each.state is not State.STOPPING], {*deployment.guessed}
        if deployment.stale or any(each.name not in guessed for each in live):
            return _holding(deployment, live)
    if good is None or good == deployment.spec:
        return Plan(deployment.target, count)
    if deployment.halted:
        wanted = min(count, int(can_retry))
        # With no `max_unavailable` nothing is stopped for it, but it may fill a place that is vacant.
        lent = min(count, max(1, deployment.limits.max_unavailable)) if wanted and may_displace else 0
        ready_s = max(ready_s, outlast_s(deployment.lived_s))
        return Plan(deployment.spec, wanted, good, count, True, True, ready_s, lent)
    wanted = min(count, deployment.canary or count)
    return Plan(deployment.spec, wanted, good, count - wanted, deployment.canary is not None, False, ready_s)


def _holding(deployment: Deployment, live: list[Start]) -> Plan:
    count, good, new = deployment.replicas, deployment.last_good, deployment.spec
    if good is None or good == new or deployment.halted:
        return Plan(deployment.target, count, holds=True)
    share = deployment.canary or count * deployment.has_served
    if (lack := share - sum(each.spec.as_of(new) == new for each in live)) <= 0 and share < count:
        return Plan(good, count, holds=True)
    return Plan(new, min(count, len(live) + lack) if share < count else count, holds=True)


def outlast_s(lived_s: float | None) -> float:
    """How long a replica must serve to have done better than the servers that ended."""
    lived_s = STEADY_AFTER_S if lived_s is None else lived_s
    return min(OUTLAST_FACTOR * lived_s + OUTLAST_MARGIN_S, STEADY_AFTER_S)
