"""Deleting a purged version's files, unless another cluster on the origin still has the version."""

from collections.abc import Mapping

from weightline.controller.core import Core
from weightline.controller.recovery import savers_of
from weightline.etcd.lasting import Lasting
from weightline.publish.abandoned import abort_old_uploads
from weightline.records.manifests import Manifest
from weightline.records.views import Purged


async def delete_files(core: Core, manifest: Manifest, others: list[Manifest], force: bool) -> Purged:
    """For a version that the catalog shows as purged, and with the `others` that it has. Safe to repeat.

    Each side writes before it looks. So of two clusters that purge at once, one sees that the other has. And
    a cluster that saves the version meanwhile is seen by the second look, or is refused.
    """
    name = manifest.version
    await core.recovery.secure()
    if not force and (users := await _other_users(core, name)):
        return Purged(name, 0, users)
    await core.origin.announce_purge(name)
    if not force and (users := await _other_users(core, name)):
        return Purged(name, 0, users)
    freed = await core.origin.purge(manifest, others, core.now())
    await abort_old_uploads(core.origin.bucket.access, core.now())
    return Purged(name, freed)


async def _other_users(core: Core, version: str) -> tuple[str, ...]:
    own = savers_of(core.recovery.facts) | core.catalog.predecessors | {core.catalog.cluster}
    savers = await core.origin.savers_of(version)
    return users_of(version, savers, await core.recovery.lists_at_origin(but=own), own)


def users_of(version: str, savers: set[str], lists: Mapping[str, Lasting], own: set[str]) -> tuple[str, ...]:
    """The other clusters that have saved or inherited it, have not purged it, and were not taken over."""
    heirs = {name for name, each in lists.items() if savers & {"", *each.predecessors}}
    done = {name for name, each in lists.items() if version in each.purged}
    lost = {name for each in lists.values() for name in each.predecessors}
    return tuple(sorted((savers | heirs) - done - lost - own))
