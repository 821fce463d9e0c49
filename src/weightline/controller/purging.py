"""Retiring and purging a version, in every site, and deleting its files unless a cluster still has it."""

from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import AbstractAsyncContextManager, nullcontext, suppress
from functools import partial
from itertools import compress
from typing import Protocol

from msgspec.structs import replace

from weightline.catalog.archive import with_files
from weightline.controller.basics import Basics
from weightline.controller.leader.upkeep import Upkeep
from weightline.controller.mirrors import Mirrors
from weightline.controller.other_fleets import other_fleets
from weightline.controller.promotion import Promotion
from weightline.controller.sessions.shared_files import SharedFiles
from weightline.etcd.lasting import Lasting
from weightline.origin import neighbours
from weightline.origin.tasks import in_parallel
from weightline.policy.needs import refuse_new_purge
from weightline.policy.scheduler.versions import require_retired
from weightline.policy.sites.places import unknown_version
from weightline.records.commands import PurgeVersion, RetireVersion
from weightline.records.deltas import all_stored
from weightline.records.manifests import Manifest
from weightline.records.reasons import Code, WeightlineError
from weightline.records.retention import Retention
from weightline.records.versions import Version
from weightline.records.views import Purged
from weightline.sites.consent import Consents

_MEMBERSHIP_UNKNOWN = "neither the origin nor another site can say that this one is still in the fleet"
Final = Callable[[], AbstractAsyncContextManager[None]]
"""Surrounds the checks that come before a call's command, so that no late copy of a refused call lands."""


class Purger(Basics, Protocol):
    """What deleting takes. It is needed only once the controller runs."""

    consents: Consents
    shared_files: SharedFiles
    mirrors: Mirrors
    upkeep: Upkeep
    promotion: Promotion


async def retire(
    core: Purger,
    name: str,
    force: bool,
    key: str | None = None,
    final: Final = nullcontext,
    rule: Retention | None = None,
) -> tuple[str, ...]:
    """Returns the sites that have yet to hear of it. There are none unless it is forced."""
    await core.barrier()
    core.names.refuse_in_guest("retire a version")
    await core.names.make_known([name])
    if force and not await core.survey.hear_of_removal():
        await core.submit(RetireVersion(name, force))
        message = f"{name} is retired only here, since {_MEMBERSHIP_UNKNOWN}; retry to retire it in all sites"
        raise WeightlineError(Code.CATALOG_UNAVAILABLE, message, "not_yet_lasting")
    command = RetireVersion(name, force, core.names.are_shared, rule)
    if not command.everywhere:
        await core.submit(command, key)
        await core.recovery.secure()
        return ()
    if force:
        await core.submit(command, key)
        return await core.consents.announce(name)
    async with core.consents.retiring(name, rule) as collect_consents:
        async with final():
            _saved(core, name)
            await collect_consents()
        await core.submit(command, key)
    return ()


async def purge(
    core: Purger, name: str, force: bool, key: str | None = None, final: Final = nullcontext
) -> Purged:
    consenting, unheard = await withdraw(core, name, force, key, final)
    return replace(await _clear(core, [_saved(core, name)], force, consenting), unheard=unheard)


async def withdraw(
    core: Purger,
    name: str,
    force: bool,
    key: str | None = None,
    final: Final = nullcontext,
    unattended: bool = False,
) -> tuple[set[str], tuple[str, ...]]:
    """All of a purge but the deletion. Gives the clusters that consented, and the sites yet to hear."""
    core.recovery.refuse_in_drill("purge a version")
    await core.barrier()
    core.names.refuse_in_guest("purge a version")
    await core.names.make_known([name])
    if force and not await core.survey.hear_of_removal():
        raise WeightlineError(Code.ORIGIN_UNAVAILABLE, f"{name} was not purged, since {_MEMBERSHIP_UNKNOWN}")
    state, everywhere, consenting = core.catalog.state, core.names.are_shared, set[str]()
    if name in state.versions and state.versions[name].retired:
        async with final():
            refuse_new_purge(state, name)
    if everywhere and not force:
        async with final():
            require_retired(_saved(core, name))
            if not (name in state.rulings and state.rulings[name].binding):
                await retire(core, name, force=False)
            is_repeat = name in state.rulings and state.rulings[name].purged and not unattended
            with suppress(*[WeightlineError] * is_repeat):
                consenting = await core.consents.to_purge(name, by_rule=unattended)
    await core.submit(PurgeVersion(name, everywhere, force and everywhere, unattended), key)
    if not _saved(core, name).purged:
        raise WeightlineError(Code.CONFLICT, f"{name} was published again meanwhile")
    return consenting, await core.consents.announce(name) if everywhere else ()


async def clear(core: Purger, withdrawn: Sequence[Version]) -> None:
    """Finishes their purges together."""
    # Any gives the clusters' ids. Not always the first, since a site that has gone away may have had that.
    name = core.sites.home.rng.choice(withdrawn).name
    consenting = await core.consents.to_purge(name) if core.names.are_shared else ()
    await _clear(core, withdrawn, False, consenting)


async def _clear(core: Purger, purged: Sequence[Version], force: bool, consenting: Collection[str]) -> Purged:
    known, whole = core.catalog.state.current, [await with_files(core.catalog, each) for each in purged]
    first, *more = manifests = [all_stored(each.manifest, each.delta) for each in whole]
    hashes = {hash(file.sha256) for manifest in manifests for file in manifest.files}
    others = [
        all_stored(v.manifest if v.packed.may_have(hashes) else Manifest(first.format, v.name, ()), v.delta)
        for v in known.values()
        if not v.purged
    ]
    if core.names.are_shared:
        # The origin may have lost the holds of other sites' versions.
        files = tuple(file for manifest in manifests for file in manifest.files)
        uses = await core.shared_files.uses_of(frozenset(file.sha256 for file in files), files)
        others += [replace(first, version="", files=each.needed) for each in uses]
    await core.stores.find_promotion(core.mirrors.in_use)
    with core.promotion.one_origin(deleting=True):
        deleted = await delete_files(core, first, others, force, consenting, *more)
    uncleared = await core.upkeep.after_purge([each.name for each in purged])
    return deleted if deleted.spared_for else replace(deleted, uncleared=uncleared)


def _saved(core: Purger, name: str) -> Version:
    if version := core.catalog.state.versions.get(name):
        return version
    raise WeightlineError.of(unknown_version(name, core.sites.me))


async def delete_files(
    core: Purger,
    manifest: Manifest,
    others: list[Manifest],
    force: bool,
    consenting: Collection[str] = (),
    *more: Manifest,
) -> Purged:
    """For versions that the catalog shows as purged, and with the `others` that it has. Safe to repeat.

    Each side writes before it looks. So of two clusters that purge at once, one sees that the other has. And
    a cluster that saves the version meanwhile is seen by the second look, or is refused.
    """
    manifests = {each.version: each for each in (manifest, *more)}
    await core.recovery.secure()
    users = await _other_users(core, list(manifests), force, consenting)
    await in_parallel(core.origin.announce_purge, free := [name for name in users if not users[name]])
    users |= await _other_users(core, free, force, consenting)
    freed = 0
    if doomed := [manifests[name] for name in users if not users[name]]:
        spared = [*others, *(manifests[name] for name in users if users[name])]
        freed = await core.origin.purge(doomed[0], spared, *doomed[1:])
    return Purged(manifest.version, freed, users[manifest.version])


async def _other_users(
    core: Purger, versions: list[str], force: bool, consenting: Collection[str]
) -> dict[str, tuple[str, ...]]:
    """Force overrules all but a fleet from which this site was removed."""
    if ((me := core.sites.me) is None and force) or not versions:
        return dict.fromkeys(versions, ())
    told = await neighbours.read(core.origin.bucket)
    revived, facts = told[neighbours.OUTLIVED], core.recovery.facts
    own = core.recovery.saver_ids().union(consenting)
    own -= {cluster for cluster, heirs in revived.items() if heirs & own}
    taken_over = facts.predecessors.union(told[neighbours.TAKEN_OVER]) - {facts.cluster}
    savers = dict(zip(versions, await in_parallel(core.origin.savers_of, versions), strict=True))
    lists = await core.recovery.lists_at_origin(but=own - taken_over)
    # Before 0.8.0, which brought `has_noted_all` too, a cluster that came back to work did not say so.
    mute = {name for name in lists.keys() & (taken_over | _lost(lists, {})) if not lists[name].has_noted_all}
    own, revived = own - mute, {name: set[str]() for name in mute} | revived
    lists = {name: each for name, each in lists.items() if name not in own}
    if unnoted := {name for name, each in lists.items() if not each.has_noted_all} - _lost(lists, revived):
        doubts = await in_parallel(partial(neighbours.may_lack_notes, core.origin), versions)
        savers |= {version: savers[version] | unnoted for version in compress(versions, doubts)}
    living = {name: lists[name] for name in lists.keys() - _lost(lists, revived)}
    fleets = other_fleets(me, living, core.origin.bucket, told[neighbours.REMOVED])

    async def users_beside(version: str) -> tuple[str, ...]:
        noted, users = users_of(version, savers[version], lists, own, revived), set[str]()
        for fleet in (each for each in fleets if each.is_former or not force):
            has_it = await fleet.has(core.catalog.state.versions[version])
            users.update(cluster for cluster in fleet.lists if has_it or cluster in noted)
        return tuple(sorted(users.union(() if force else noted)))

    return dict(zip(versions, await in_parallel(users_beside, versions), strict=True))


def users_of(
    version: str,
    savers: set[str],
    lists: Mapping[str, Lasting],
    own: set[str],
    revived: Mapping[str, set[str]] = {},
) -> tuple[str, ...]:
    """The other clusters that have saved or inherited it, have not purged it, and are not lost."""
    heirs = {name for name, each in lists.items() if savers & {"", *each.predecessors}}
    done = {name for name, each in lists.items() if version in each.purged}
    return tuple(sorted((savers | heirs) - done - _lost(lists, revived) - own))


def _lost(lists: Mapping[str, Lasting], revived: Mapping[str, set[str]]) -> set[str]:
    """Those that were taken over, and have not been at work since."""
    return {name for each in lists.values() for name in each.predecessors} - revived.keys()
