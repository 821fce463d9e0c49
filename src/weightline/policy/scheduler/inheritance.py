"""Which earlier release's `{cache_dir}` a new release may begin with.

A cache only passes forwards in time, and to a replica only from a release that its deployment is known to
have served and not gone back from. The history is short, so what it lacks may have been rolled back.
Any other start gets none from a release that some deployment has gone back from.
"""

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.deployments import Deployment
from weightline.records.names import model_of
from weightline.records.starts import Start


def cache_to_inherit(cache: SchedulerCache, start: Start, machine: str) -> str | None:
    """The newest version of the same model that suits, among those whose caches the machine has."""
    report, state = cache.reports.get(machine), cache.state
    if not (report and report.caches):
        return None
    runtime = start.spec.runtime or state.machines[machine].spec.default_runtime
    own = state.versions.get(start.spec.version)
    if own is None or (runtime, own.model) not in report.caches:
        return None
    deployment = state.deployments.get(start.deployment or "")
    proven = _proven(deployment) if deployment else None

    def suits(name: str) -> bool:
        return name not in state.rolled_back_by if proven is None else name in proven

    earlier = [
        (version.published_at, name)
        for its_runtime, name in report.caches
        if (its_runtime, model_of(name)) == (runtime, own.model) and suits(name)
        if (version := state.versions.get(name)) and version.published_at < own.published_at
    ]
    return max(earlier)[1] if earlier else None


def _proven(deployment: Deployment) -> set[str]:
    served = {release.spec.version for release in deployment.history if release.served}
    return served.difference(deployment.gone_back_from)
