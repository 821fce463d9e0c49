"""What the lasting facts say of deployments, for a catalog that has lost writes. Pure."""

from collections.abc import Iterator, Mapping
from heapq import nlargest

from msgspec.structs import replace

from weightline.etcd.lasting import Setting, release_digest
from weightline.policy.scheduler.deletions import DELETIONS_KEPT
from weightline.policy.scheduler.deployments.recalling import news_in, with_recalled
from weightline.policy.state import CatalogState
from weightline.records.commands import RecallDeployments
from weightline.records.deployments import DeletedDeployments, Deployment


def restored_deployments(
    state: CatalogState, settings: Mapping[str, Setting], now: float, awaits_facts: bool
) -> Iterator[Deployment | DeletedDeployments]:
    recall = _recall(state, settings)
    for name, deployment in state.deployments.items():
        yield deployment.as_restored(now, recall.changed.get(name) or recall.deleted.get(name, ()))
    yield replace(with_recalled(state, recall), restored=True, unknown_since=now, awaits_facts=awaits_facts)


def late_recalls(
    state: CatalogState, settings: Mapping[str, Setting], generation: int
) -> Iterator[RecallDeployments]:
    """For facts that the restore did not have, as when the origin was away."""
    if state.deleted_deployments.restored:
        recall = _recall(state, {name: fact for name, fact in settings.items() if fact.seen[0] < generation})
        if any(news_in(state, recall)):
            yield recall


def _recall(state: CatalogState, settings: Mapping[str, Setting]) -> RecallDeployments:
    known = state.deployments
    names = nlargest(DELETIONS_KEPT, sorted(settings.keys() - known.keys()), key=settings.__getitem__)
    names += (n for n, each in known.items() if n in settings and settings[n].digest != release_digest(each))
    return RecallDeployments(
        {name: settings[name].seen for name in names if settings[name].digest},
        {name: settings[name].seen for name in names if not settings[name].digest},
    )
