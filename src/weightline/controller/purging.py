"""Retiring and purging a version, in every site, and deleting its files unless a cluster still has it."""

from collections.abc import Callable, Collection, Mapping
from contextlib import AbstractAsyncContextManager, nullcontext

from msgspec.structs import replace

from weightline.catalog.archive import with_files
from weightline.controller.core import Core
from weightline.etcd.lasting import Lasting
from weightline.policy.scheduler.versions import require_retired
from weightline.policy.sites.membership import news_in, own_site
from weightline.policy.sites.places import unknown_version
from weightline.publish.abandoned import abort_old_uploads
from weightline.records.commands import PurgeVersion, RetireVersion
from weightline.records.deltas import all_stored
from weightline.records.manifests import Manifest
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import Site
from weightline.records.versions import Version
from weightline.records.views import Purged

Final = Callable[[], AbstractAsyncContextManager[None]]
"""Surrounds the checks that come before a call's command, so that no late copy of a refused call lands."""


async def retire(
    core: Core, name: str, force: bool, key: str | None = None, final: Final = nullcontext
) -> tuple[str, ...]:
    """Returns the trusted sites that have yet to hear of it. There are none unless it is forced."""
    await core.barrier()
    core.names.refuse_in_guest("retire a version")
    await core.names.make_known([name])
    command = RetireVersion(name, force, everywhere=core.names.are_shared)
    if not command.everywhere:
        await core.submit(command, key)
        await core.recovery.secure()
        return ()
    if force:
        await core.submit(command, key)
        return await core.consents.announce(name)
    async with core.consents.retiring(name) as collect_consents:
        async with final():
            _saved(core, name)
            await collect_consents()
        await core.submit(command, key)
    return ()


async def purge(
    core: Core, name: str, force: bool, key: str | None = None, final: Final = nullcontext
) -> Purged:
    core.recovery.refuse_in_drill("purge a version")
    await core.barrier()
    core.names.refuse_in_guest("purge a version")
    await core.names.make_known([name])
    state, everywhere, consenting = core.catalog.state, core.names.are_shared, set[str]()
    if everywhere and not force:
        async with final():
            require_retired(_saved(core, name))
            if not (name in state.rulings and state.rulings[name].binding):
                await retire(core, name, force=False)
            consenting = await core.consents.to_purge(name)
    await core.submit(PurgeVersion(name, everywhere, force and everywhere), key)
    if not (version := _saved(core, name)).purged:
        raise WeightlineError(Code.CONFLICT, f"{name} was published again meanwhile")
    unheard = await core.consents.announce(name) if everywhere else ()
    others = [all_stored(each.manifest, each.delta) for each in state.versions.values() if not each.purged]
    version = await with_files(core.catalog, version)
    manifest = all_stored(version.manifest, version.delta)
    if everywhere:
        # The origin may have lost the holds of other sites' versions.
        uses = await core.shared_files.uses_of(frozenset(f.sha256 for f in manifest.files), manifest.files)
        others += [replace(manifest, version="", files=each.needed) for each in uses]
    return replace(await delete_files(core, manifest, others, force, consenting), unheard=unheard)


def _saved(core: Core, name: str) -> Version:
    if version := core.catalog.state.versions.get(name):
        return version
    raise WeightlineError.of(unknown_version(name, core.sites.me))


async def delete_files(
    core: Core, manifest: Manifest, others: list[Manifest], force: bool, consenting: Collection[str] = ()
) -> Purged:
    """For a version that the catalog shows as purged, and with the `others` that it has. Safe to repeat.

    Each side writes before it looks. So of two clusters that purge at once, one sees that the other has. And
    a cluster that saves the version meanwhile is seen by the second look, or is refused.
    """
    name = manifest.version
    await core.recovery.secure()
    if users := await _other_users(core, name, force, consenting):
        return Purged(name, 0, users)
    await core.origin.announce_purge(name)
    if users := await _other_users(core, name, force, consenting):
        return Purged(name, 0, users)
    freed = await core.origin.purge(manifest, others, core.now())
    await abort_old_uploads(core.origin.bucket.access, core.now())
    return Purged(name, freed)


async def _other_users(core: Core, version: str, force: bool, consenting: Collection[str]) -> tuple[str, ...]:
    """Force overrules all but a fleet from which this site was removed."""
    if (me := core.sites.me) is None and force:
        return ()
    own = core.recovery.saver_ids().union(consenting)
    savers, lists = await core.origin.savers_of(version), await core.recovery.lists_at_origin(but=own)
    users, fleet = set(users_of(version, savers, lists, own)), former_fleet(me, lists) if me else {}
    if fleet and core.catalog.state.versions[version].claimant.site:
        # It is the fleet's, even if no other site has used it yet.
        rulings = filter(None, (each.rulings.get(version) for each in fleet.values()))
        users.update(() if any(ruling.purged for ruling in rulings) else fleet)
    return tuple(sorted(users & fleet.keys() if force else users))


def former_fleet(me: Site, lists: Mapping[str, Lasting]) -> dict[str, Lasting]:
    """The lists of the sites that go on without this one, which may not have heard of its removal."""
    known = {me.name: me}
    known |= {s.name: s for s in news_in(known, (s for each in lists.values() for s in each.sites.values()))}
    members = {(site.fleet, site.name, site.tenure) for site in known.values() if not site.removed}
    return {
        cluster: each
        for cluster, each in (lists.items() if known[me.name].removed else ())
        if (site := own_site(each.sites)) and (site.fleet, site.name, site.tenure) in members
    }


def users_of(version: str, savers: set[str], lists: Mapping[str, Lasting], own: set[str]) -> tuple[str, ...]:
    """The other clusters that have saved or inherited it, have not purged it, and were not taken over."""
    heirs = {name for name, each in lists.items() if savers & {"", *each.predecessors}}
    done = {name for name, each in lists.items() if version in each.purged}
    lost = {name for each in lists.values() for name in each.predecessors}
    return tuple(sorted((savers | heirs) - done - lost - own))
