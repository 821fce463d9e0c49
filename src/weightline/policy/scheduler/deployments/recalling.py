"""What follows from word that lost writes gave deployments other releases, or deleted them."""

from collections.abc import Iterator

from msgspec.structs import replace

from weightline.policy.scheduler.deletions import DELETIONS_KEPT
from weightline.policy.state import CatalogState
from weightline.records.attachments import Attachment
from weightline.records.catalog import Change, Deletion
from weightline.records.commands import RecallDeployments
from weightline.records.deployments import DeletedDeployments, Deployment, Tombstone


def news_in(state: CatalogState, recall: RecallDeployments) -> Iterator[Change]:
    """For a catalog that is open already."""
    for name, at in (recall.deleted | recall.changed).items():
        known = state.deployments.get(name)
        if known and "version" not in known.named and max(known.basis, known.copied) < at:
            yield as_recalled(replace(known, restored=True, stale=True, basis=at), recall)
    for name, revision in recall.detached.items():
        # One that is made up from its servers has no revision of its own.
        if (asked := state.attachments.get(name)) and asked.revision <= revision and not asked.adopted:
            yield Deletion(Attachment, name)
    if (unrecorded := with_recalled(state, recall)) != state.deleted_deployments:
        yield unrecorded


def as_recalled(known: Deployment, recall: RecallDeployments) -> Deployment:
    """One that was deleted and made anew takes its successor's id, which voids its attachments."""
    is_succeeded = known.name in recall.changed and known.name in recall.deleted
    return replace(known, id=recall.deleted[known.name]) if is_succeeded else known


def with_recalled(state: CatalogState, recall: RecallDeployments) -> DeletedDeployments:
    known = state.deleted_deployments
    stones = dict(known.tombstones)
    for name, at in recall.deleted.items():
        if (stone := stones.get(name, Tombstone(()))).at < at:
            stones[name] = replace(stone, at=at)
    latest = sorted(stones.items(), key=lambda each: (each[1].at, each[0]))[-DELETIONS_KEPT:]
    changes = {*known.changed_at.items(), *recall.changed.items()}
    lacking = sorted((at, name) for name, at in changes if name not in state.deployments)[-DELETIONS_KEPT:]
    both = sorted((at, name) for name, at in (*known.voided.items(), *recall.detached.items()))
    known = replace(known, voided=dict([*{name: at for at, name in both}.items()][-DELETIONS_KEPT:]))
    known = replace(known, awaits_facts=known.awaits_facts and not recall.is_last)
    return replace(known, tombstones=dict(latest), changed_at={name: at for at, name in lacking})
