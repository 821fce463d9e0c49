"""A restart gives all of a deployment's releases a new edition, and so begins a roll.

Nothing can start a server of an earlier edition, so that roll has no way back. `rollback` goes where it did.
"""

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.deployments.desired import release_unknown
from weightline.policy.scheduler.versions import refuse_if_retired
from weightline.records.deployments import Deployment
from weightline.records.levels import RESTART_LEVEL, require_format

_A_GENERATION = 2**20
"""Each generation of the catalog has its own editions, so that a restore repeats none that it has lost."""
_BEFORE_ALL = -1


def restarted(cache: SchedulerCache, deployment: Deployment) -> Deployment:
    """It ends the release's probation, since crashes from now on say nothing of the release before."""
    require_format(cache.format, RESTART_LEVEL, "`restart`")
    if deployment.restored or deployment.unknown_since:
        raise release_unknown(deployment)
    refuse_if_retired(cache, deployment.target)
    edition = max(deployment.spec.edition + 1, cache.generation * _A_GENERATION)
    return replace(at_least(deployment, edition), previous=None)


def at_least(deployment: Deployment, edition: int) -> Deployment:
    if edition <= deployment.spec.edition:
        return deployment
    return deployment.with_releases(lambda spec: replace(spec, edition=edition))


def carry_over(cache: SchedulerCache, name: str) -> None:
    """Takes up a restart that 0.9.0 has begun. Its marks stay, since such a controller may lead again."""
    for start in cache.state.with_standbys(name):
        if start.to_replace and start.spec.edition != _BEFORE_ALL:
            cache.write(replace(start, spec=replace(start.spec, edition=_BEFORE_ALL)))
