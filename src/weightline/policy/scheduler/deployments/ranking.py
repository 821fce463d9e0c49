"""A deployment's `priority` and `preemptible`. They make no release, so a change restarts nothing."""

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.deployments import Deployment
from weightline.records.starts import StartSpec


def rank_replicas(cache: SchedulerCache, deployment: Deployment) -> None:
    model = deployment.spec
    for replica in cache.state.with_standbys(deployment.name):
        if _differs(replica.spec, model):
            for start in (*cache.state.bookings(replica), replica) if replica.group else (replica,):
                cache.write(replace(start, spec=start.spec.ranked_as(model)))


def ranked_as(deployment: Deployment, model: StartSpec, now: float) -> Deployment:
    """Its record with those of `model` in every release."""
    if not _differs(deployment.spec, model):
        return deployment
    return replace(deployment.with_releases(lambda spec: spec.ranked_as(model)), updated_at=now)


def _differs(spec: StartSpec, model: StartSpec) -> bool:
    return (spec.priority, spec.preemptible) != (model.priority, model.preemptible)
