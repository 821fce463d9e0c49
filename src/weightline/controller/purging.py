"""Retiring and purging a version, in every site, and deleting its files unless a cluster still has it."""

import asyncio
import logging
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import AbstractAsyncContextManager, nullcontext, suppress
from typing import Protocol

from msgspec.structs import replace

from weightline.catalog.archive import with_files
from weightline.controller.basics import Basics
from weightline.controller.leader.upkeep import Upkeep
from weightline.controller.mirrors import Mirrors
from weightline.controller.other_users import Consenting, Users, other_users, outsiders_versions
from weightline.controller.promotion import Promotion
from weightline.controller.proposals import MOST_AT_ONCE, Proposals
from weightline.controller.questioning import Silent, give_up_on_silent
from weightline.controller.roll_call import call_roll, outsiders, silent_among
from weightline.controller.sessions.shared_files import SharedFiles
from weightline.origin.roll import Roll
from weightline.origin.tasks import in_parallel
from weightline.policy.needs import refuse_new_purge
from weightline.policy.scheduler.versions import require_retired
from weightline.policy.sites.consents import awaited, consents_to, member_of
from weightline.policy.sites.places import unknown_version
from weightline.records.commands import LetStand, NoteCleared, Propose, PurgeVersion, RetireVersion
from weightline.records.deltas import all_stored
from weightline.records.levels import CONSENTS_LEVEL, require_format
from weightline.records.manifests import Manifest
from weightline.records.reasons import OUTCOME_UNKNOWN, Code, WeightlineError
from weightline.records.versions import Version
from weightline.records.views import Purged
from weightline.sites.peers import listed

ASK_EVERY_S = 1.0
RETRY_S = 10.0
CALLERS_TURN_S = 6.0
"""A proposal is left to its call for this long, so that the call can say what was freed."""
_MEMBERSHIP_UNKNOWN = "neither the origin nor another site can say that this one is still in the fleet"
Final = Callable[[], AbstractAsyncContextManager[None]]
"""Surrounds the checks that come before a call's command, so that no late copy of a refused call lands."""

log = logging.getLogger(__name__)


class UnheardError(WeightlineError):
    """The files of these versions stay for now. Those of any others have gone."""

    def __init__(self, users: Mapping[str, Users]) -> None:
        self.versions, clusters = users.keys(), sorted({each for u in users.values() for each in u.unheard})
        message = (
            f"{min(users)} is purged, but its files stay, since cluster {', '.join(clusters)} has yet to "
            "confirm that the origin has all of its records; purge again once that cluster is running "
            "a release after 0.9.0, or add --force if it is gone for good"
        )
        super().__init__(Code.ORIGIN_UNAVAILABLE, message, "cluster_unheard")


class Purger(Basics, Protocol):
    """What deleting takes. It is needed only once the controller runs."""

    proposals: Proposals
    shared_files: SharedFiles
    mirrors: Mirrors
    upkeep: Upkeep
    promotion: Promotion


async def retire(
    core: Purger, name: str, force: bool, key: str | None = None, final: Final = nullcontext
) -> tuple[str, ...]:
    """Returns the sites that have yet to hear of it. There are none unless it is forced."""
    await core.barrier()
    core.names.refuse_in_guest("retire a version")
    await core.names.make_known([name])
    if force and not await core.survey.hear_of_removal():
        await core.submit(RetireVersion(name, force))
        message = f"{name} is retired only here, since {_MEMBERSHIP_UNKNOWN}; retry to retire it in all sites"
        raise WeightlineError(Code.CATALOG_UNAVAILABLE, message, "not_yet_lasting")
    if not core.names.are_shared:
        await core.submit(RetireVersion(name, force), key)
        await core.recovery.secure()
        return ()
    if force:
        await core.submit(RetireVersion(name, force, everywhere=True), key)
    else:
        await _propose(core, name, False, key, final)
    told = await core.proposals.announce([name])
    unbound = told.unbound | (set() if core.catalog.state.rulings[name].consented else told.unheard)
    if unbound and not force:
        message = (
            f"{name} is retired here, but not yet in {listed(unbound)}, where it will be once that is "
            "reached and no deployment needs it; retry to learn when"
        )
        raise WeightlineError(Code.CATALOG_UNAVAILABLE, message, "site_unreachable")
    return tuple(sorted(unbound))


async def purge(
    core: Purger, name: str, force: bool, key: str | None = None, final: Final = nullcontext
) -> Purged:
    core.recovery.refuse_in_drill("purge a version")
    await core.barrier()
    core.names.refuse_in_guest("purge a version")
    await core.names.make_known([name])
    if force and not await core.survey.hear_of_removal():
        raise WeightlineError(Code.ORIGIN_UNAVAILABLE, f"{name} was not purged, since {_MEMBERSHIP_UNKNOWN}")
    state, everywhere = core.catalog.state, core.names.are_shared
    if name in state.versions and state.versions[name].retired:
        async with final():
            refuse_new_purge(state, name)
    if everywhere and not force:
        async with final():
            require_retired(_saved(core, name))
            if not (name in state.rulings and state.rulings[name].binding):
                await retire(core, name, force=False)
        await _propose(core, name, True, key, final)
        if not _saved(core, name).purged:  # Another site has ruled it, and this one has yet to obey.
            await core.submit(PurgeVersion(name))
    else:
        await core.submit(PurgeVersion(name, everywhere, force and everywhere), key)
    if not _saved(core, name).purged:
        raise WeightlineError(Code.CONFLICT, f"{name} was published again meanwhile")
    purged = await clear(core, [name], force)
    is_gone = purged.spared_for and await core.origin.is_purged(name)
    return replace(purged, spared_for=()) if is_gone else purged


async def _propose(core: Purger, name: str, purging: bool, key: str | None, final: Final) -> None:
    """Returns once it is ruled for all sites. A refusal has ended the proposal, and no other error has."""
    state, failures = core.catalog.state, dict[str, WeightlineError]()
    done = "purged" if purging else "retired"

    def is_ruled() -> bool:
        ruling, proposal = state.rulings.get(name), state.proposals.get(name)
        if ruling and (ruling.purged if purging else ruling.binding):
            return True
        if proposal and proposal.is_open and proposal.purge == purging and (purging or not proposal.rule):
            return False
        is_resumed = any(each.purge == purging and not each.by_rule for each in consents_to(state, name))
        if not (proposal and proposal.refusal) and (is_resumed or not core.names.are_shared):
            return False  # This site has just been restored or removed.
        why = proposal.refusal.message if proposal and proposal.refusal else "a site has refused"
        raise WeightlineError(Code.CONFLICT, f"{name} was not {done}: {why}", "version_in_use")

    async with final():
        _saved(core, name)
        require_format(core.catalog.format, CONSENTS_LEVEL, "the consent of other sites")
        await core.submit(Propose(name, purging), key and f"{key}/propose", unless_used=key)
        failures = await core.proposals.advance([name], core.sites.others())
        await core.proposals.make_lasting(name)
        is_ruled()
    await core.submit(LetStand(name, purging), key)
    if not is_ruled():
        proposal = state.proposals.get(name)
        sites = (proposal and awaited(state.sites, proposal)) or set(core.sites.others() or state.sites)
        why = next((f" ({failures[site]})" for site in sorted(sites) if site in failures), "")
        message = (
            f"{name} is not {done} yet, for lack of the consent of {listed(sites)}{why}. The request stands, "
            "and takes effect by itself unless a site needs the version; --force overrules any site"
        )
        # A client retries in silence unless the outcome is unknown: for 9 s, or for minutes in a purge.
        is_slow = not purging and all(map(core.sites.is_reachable, sites))
        cause = "site_unreachable" if is_slow else OUTCOME_UNKNOWN
        raise WeightlineError(Code.CATALOG_UNAVAILABLE, message, cause)


async def keep_asking(core: Purger) -> None:
    """Finishes the calls that had to wait for a site. A rule of `retain` sees to its own proposals."""
    state, clear_at = core.catalog.state, 0.0
    while True:
        await asyncio.sleep(ASK_EVERY_S)
        due = [
            each.name
            for each in state.proposals.values()
            if not (each.rule or each.refusal) and abs(core.now() - each.at) > CALLERS_TURN_S
        ]
        if not (due and core.sites.home.leads and core.names.are_shared) or core.catalog.recovering:
            continue
        try:
            # One that is resumed may be of a version that this site lacks, or that its machines serve.
            await core.await_fleet()
            with suppress(WeightlineError):
                await core.names.make_known(due)
            await core.proposals.advance(filter(state.versions.__contains__, due), core.proposals.present())
            if retired := [name for name in due if name not in state.proposals and name in state.rulings]:
                await core.proposals.announce(retired)
            carried = [name for name in due if name in state.proposals and state.proposals[name].is_carried]
            if carried and core.monotonic() >= clear_at:
                await clear(core, carried)
        except UnheardError as error:
            log.warning("%s", error)
            clear_at = core.monotonic() + RETRY_S
        except Exception as error:  # Nothing that the origin answers may stop the controller.
            log.warning("cannot finish a retirement or a purge yet: %s", error)
            await asyncio.sleep(RETRY_S)


async def clear(core: Purger, names: Sequence[str], force: bool = False) -> Purged:
    """Finishes the purges of these versions together. The result is the first one's."""
    state, consenting, unheard = core.catalog.state, Consenting(), set[str]()
    if core.names.are_shared:
        agreed = frozenset.intersection(
            *(p.agreed if p else frozenset() for p in map(state.proposals.get, names))
        )
        told = await core.proposals.announce(names)
        members = {name: site for name, site in core.sites.others().items() if member_of(site) in agreed}
        heard = (told.bound[name] for name, site in members.items() if name in told.bound and not site.guest)
        consenting = Consenting(
            frozenset[str]().union(*(each.clusters for each in heard)),
            frozenset(member_of(site) for name, site in members.items() if name in told.unheard),
        )
        unheard = told.unheard | told.unbound
    try:
        purged = await _clear(core, [_saved(core, name) for name in names], force, consenting)
    except UnheardError as error:
        await _note_cleared(core, [name for name in names if name not in error.versions])
        raise
    await _note_cleared(core, names)
    return replace(purged, unheard=tuple(sorted(unheard)))


async def _note_cleared(core: Purger, names: Sequence[str]) -> None:
    uncleared = [name for name in names if _saved(core, name).uncleared]
    for first in range(0, len(uncleared), MOST_AT_ONCE):
        await core.submit(NoteCleared(tuple(uncleared[first : first + MOST_AT_ONCE])))


async def _clear(core: Purger, purged: Sequence[Version], force: bool, consenting: Consenting) -> Purged:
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
        unaware = {name for name, site in core.sites.others().items() if member_of(site) in consenting.absent}
        uses = await core.shared_files.uses_of(frozenset(file.sha256 for file in files), files, unaware)
        others += [replace(first, version="", files=each.needed) for each in uses]
    await core.stores.find_promotion(core.mirrors.in_use)
    with core.promotion.one_origin(deleting=True):
        deleted = await delete_files(core, first, others, force, consenting, *more)
    uncleared = await core.upkeep.after_purge([each.name for each in purged], force)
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
    consenting: Consenting = Consenting(),  # noqa: B008
    *more: Manifest,
) -> Purged:
    """For versions that the catalog shows as purged, and with the `others` that it has. Safe to repeat.

    Each side writes before it looks. So of two clusters that purge at once, one sees that the other has. And
    a cluster that saves the version meanwhile is seen by the second look, or is refused.
    """
    manifests, origin = {each.version: each for each in (manifest, *more)}, core.origin

    async def look(names: Iterable[str], silent: Silent) -> tuple[dict[str, Users], Roll]:
        called = (await call_roll(core))._replace(silent=silent)
        claimants = {name: _saved(core, name).claimant for name in names}
        return await other_users(core, origin, called, claimants, force, consenting), called.roll

    await core.recovery.secure()
    (users, roll), freed, silent = await look(manifests, {}), 0, Silent()
    apart = outsiders(core, roll, roll.seals, core.recovery.saver_ids() | consenting.clusters)
    if force:
        await give_up_on_silent(core, origin.bucket, roll)
    elif apart and (free := [name for name in users if not users[name].keep_it]):
        silent = await silent_among(core, origin, roll, apart)
        users |= (await look(free, silent))[0]
    if free := [name for name in users if not users[name].keep_it]:
        await in_parallel(origin.announce_purge, free)
        latest, roll = await look(free, silent)
        users |= latest
        if doomed := [manifests[name] for name in free if not users[name].keep_it]:
            spared = [*others, *(manifests[name] for name in users if users[name].keep_it)]
            beside = await outsiders_versions(core, origin, roll)
            freed = await origin.purge(doomed[0], spared, *doomed[1:], beside=beside)
    if waiting := {name: each for name, each in users.items() if each.unheard and not each.known}:
        raise UnheardError(waiting)
    return Purged(manifest.version, freed, users[manifest.version].known)
