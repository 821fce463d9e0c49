"""What the lasting facts say of deployments, for a catalog that has lost writes. Pure."""

from collections.abc import Iterator, Mapping
from heapq import nlargest

from msgspec.structs import replace

from weightline.etcd.lasting import Detached, Lasting, Setting, latest_detaches, release_digest
from weightline.policy.scheduler.deletions import DELETIONS_KEPT
from weightline.policy.scheduler.deployments.recalling import as_recalled, news_in, with_recalled
from weightline.policy.state import CatalogState
from weightline.records.attachments import Attachment, Target
from weightline.records.commands import RecallDeployments
from weightline.records.deployments import DeletedDeployments, Deployment


def restored_deployments(
    state: CatalogState, facts: Lasting, now: float, awaits_facts: bool
) -> Iterator[Deployment | DeletedDeployments]:
    recall = _recall(state, facts.settings, facts.detached)
    for name, deployment in state.deployments.items():
        restored = deployment.as_restored(now, recall.changed.get(name) or recall.deleted.get(name, ()))
        yield as_recalled(restored, recall)
    yield replace(with_recalled(state, recall), restored=True, unknown_since=now, awaits_facts=awaits_facts)


def detached_among(state: CatalogState, detached: Mapping[str, Detached]) -> set[str]:
    """The attachments on record that a lost write has detached."""
    known = state.attachments
    return {
        name for name, fact in detached.items() if name in known and known[name].revision <= fact.revision
    }


def doubted_among(state: CatalogState, settings: Mapping[str, Setting]) -> Iterator[Attachment]:
    """Those of deployments that may have been made anew, while no ids were given, as in a backup of 0.7.0."""
    for name, each in state.deployments.items():
        if not each.revision and name in settings and settings[name].digest != release_digest(each):
            yield from (replace(asked, in_doubt=True) for asked in state.attached_to(Target(name)))


def late_recalls(state: CatalogState, facts: Lasting, generation: int) -> Iterator[RecallDeployments]:
    """For facts that the restore did not have, as when the origin was away."""
    if state.deleted_deployments.restored:
        settings = {name: fact for name, fact in facts.settings.items() if fact.seen[0] < generation}
        detached = {name: fact for name, fact in facts.detached.items() if fact.seen[0] < generation}
        recall = _recall(state, settings, detached)
        if any(news_in(state, recall)):
            yield recall


def _recall(
    state: CatalogState, settings: Mapping[str, Setting], detached: dict[str, Detached]
) -> RecallDeployments:
    known = state.deployments
    names = nlargest(DELETIONS_KEPT, sorted(settings.keys() - known.keys()), key=settings.__getitem__)
    names += (n for n, each in known.items() if n in settings and settings[n].digest != release_digest(each))
    # A later one has its name, so it was deleted in between.
    succeeded = {n: settings[n].id for n, each in known.items() if n in settings and each.id < settings[n].id}
    names += succeeded
    voided = {*detached_among(state, detached), *latest_detaches(detached, DELETIONS_KEPT)}
    return RecallDeployments(
        {name: settings[name].seen for name in names if settings[name].digest},
        {name: settings[name].seen for name in names if not settings[name].digest} | succeeded,
        detached={name: detached[name].revision for name in sorted(voided)},
    )
