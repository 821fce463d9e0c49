"""Saving a new version: its name is claimed at the origin, and then its manifest is committed.

A claim cannot be taken back, since it is what keeps a name's bytes through a restore. So whatever could
refuse the version is checked before it, the call's key is reserved at the leader, and whoever meets a claim
that was never committed commits it. The origin may be set back, so a site also needs a majority's votes.
"""

import asyncio
from collections.abc import Awaitable, Sequence
from contextlib import suppress
from typing import NoReturn

from msgspec import DecodeError, json, msgpack
from msgspec.structs import replace

from weightline.controller.api.context import Api
from weightline.controller.lost_names import identities_of
from weightline.controller.pass_holders import origin_as_seen_by
from weightline.controller.submitter import INTENT
from weightline.origin.layout import Claim, holds_folder, new_id, version_key
from weightline.origin.tasks import together
from weightline.policy.retention import time_of_save
from weightline.policy.sites.membership import own_site
from weightline.policy.sites.places import check_places
from weightline.records.commands import SaveVersion, StopStarts
from weightline.records.deltas import delta_of
from weightline.records.keys import OUT_OF_TIME
from weightline.records.limits import MAX_COMMIT_BYTES
from weightline.records.manifests import Manifest, check_files
from weightline.records.names import shown
from weightline.records.parts import check_parts, check_repeats, in_order
from weightline.records.reasons import Code, WeightlineError
from weightline.records.teams import owner_of
from weightline.records.versions import Terms, Version, without_secrets
from weightline.records.views import VersionBody
from weightline.sites.witnesses import Offer

LOOK_S = 1.0
"""How long the origin may hold up the answer that a version is unknown."""


async def terms_of(api: Api, body: VersionBody) -> Terms:
    """In one form, so that the same request in another order has the same terms."""
    check_parts([file.path for file in body.files], body.machines, body.parts)
    return Terms(
        machines=body.machines,
        parts=in_order(body.parts),
        only_in=tuple(sorted({*body.only_in})),
        guests=tuple(sorted({*body.allow_guest})),
        in_memory=body.in_memory,
    )


def check_stated_terms(api: Api, stated: str) -> None:
    try:
        terms = json.decode(stated.encode(errors="replace"), type=Terms)
    except DecodeError as error:
        raise WeightlineError(Code.BAD_REQUEST, f"the terms cannot be read: {error}") from None
    check_places(terms, api.state.sites)
    api.core.stores.require_place_for(terms.only_in)


async def save_new(
    api: Api,
    version: str,
    files: Sequence[tuple[str, int, str]],
    body: VersionBody,
    terms: Terms,
    key: str | None,
    team: str,
) -> None:
    """`team` is that of the caller's token."""
    origin, hold, site = api.core.origin, new_id(), own_site(api.state.sites)
    names, epoch = api.core.names, api.core.stores.epoch
    check_repeats(len(files), terms.parts)
    check_places(terms, api.state.sites)
    api.core.stores.require_place_for(terms.only_in)
    if version in api.core.recovery.facts.retired and version not in api.state.versions:
        message = f"{version} was retired before the catalog and the origin lost it; publish under a new tag"
        raise WeightlineError(Code.VERSION_RETIRED, message)
    base = await _base_of(api, body)
    patches = [(patch.path, patch.bytes, patch.sha256) for patch in body.patches]
    # A team could otherwise name any file whose hash it knows, and then use its own version to read that.
    as_team = await origin_as_seen_by(api.core, team)
    in_sight = {*await as_team.entries(files), *await as_team.entries(patches)} if as_team else None
    manifest = await origin.complete_manifest(
        version, files, body.folders, hold, [each[2] for each in patches]
    )
    patch_files = await origin.entries(patches) if base else ()
    if in_sight is not None and not in_sight.issuperset((*manifest.files, *patch_files)):
        await origin.bucket.delete(f"{holds_folder(version)}/{hold}")
        raise WeightlineError(Code.CONFLICT, "a file that was left in place does not have the stated SHA-256")
    await api.core.survey.precede_save(version.rpartition(":")[0], terms.guests)
    cluster, now = api.core.catalog.cluster, time_of_save(api.state, version, api.core.now())
    member = site.name if site and not site.removed else ""
    claim = Claim(
        manifest, body.gpus, body.warm, cluster, terms, member, now, team=owner_of(version, api.state.teams)
    )
    if intent := INTENT.get():
        claim = replace(claim, published_by=intent.change.by.name or intent.change.by.role)
    claim = replace(claim, published_from=without_secrets(body.published_from or ""))
    if base:
        bases = {patch.path: patch.bases for patch in body.patches}
        with_delta = replace(claim, delta=delta_of(manifest, base, patch_files, bases))
        if len(msgpack.encode(with_delta.to_save(body.warm))) <= MAX_COMMIT_BYTES:
            claim = with_delta
    await _refuse_as_the_leader_would(api, claim.to_save(body.warm), key)
    if names.is_taken_by_another(claim) or await api.core.lost_names.had_other_bytes(manifest, terms.parts):
        await _give_way(api, version, hold)
    if names.are_shared:
        offer = Offer(version, identities_of(manifest, terms.parts))
        if objection := await api.core.witnesses.objection_to(offer):
            await origin.bucket.delete(f"{holds_folder(version)}/{hold}")
            raise WeightlineError.of(objection)
    try:
        claim = await origin.claim(own := claim)
    except WeightlineError as error:
        if error.reason.code is Code.VERSION_RETIRED:
            await origin.bucket.delete(f"{holds_folder(version)}/{hold}")
        if error.reason.code is Code.VERSION_CONFLICT and not await finish_save(api, version):
            message = (
                f"the origin ties {version} to other bytes, from another cluster or an interrupted publish; "
                "publish under a new tag, or save those with `weightline catalog recover-versions --all`"
            )
            raise WeightlineError(Code.VERSION_CONFLICT, message) from None
        raise
    # A rival may have saved it since this call looked, and the origin have lost that claim already.
    if member and not await names.consult_register(version) and names.is_taken_by_another(claim):
        await origin.bucket.delete(version_key(version))
        await _give_way(api, version, hold)
    if names.are_shared and not await names.quorum.agree_on(claim.taken, origin):
        await _give_way(api, version, hold)
    announcing = asyncio.create_task(names.announce(claim.taken))
    try:
        records = [origin.leave_note(version, cluster), names.registrar.enter(claim.taken)] if member else []
        await together(origin.confirm_hold(version, hold), origin.keep_spare(claim), *records)
        save = replace(claim.to_save(body.warm), epoch=epoch)
        save = replace(save, is_new=True) if claim is own else replace(save, republished_at=now)
        await api.core.submit(save, key)
    except WeightlineError as error:
        if error.reason.code in (Code.VERSION_CONFLICT, Code.CATALOG_UNAVAILABLE, Code.ORIGIN_UNAVAILABLE):
            raise
        message = f"{error}; the name is claimed, so the outcome is unknown; retry"
        raise WeightlineError(Code.CATALOG_UNAVAILABLE, message) from None
    finally:
        await announcing


async def _give_way(api: Api, version: str, hold: str) -> NoReturn:
    await api.core.origin.bucket.delete(f"{holds_folder(version)}/{hold}")
    message = f"{version} has been saved with other bytes or terms, and never changes; choose a new tag"
    raise WeightlineError(Code.VERSION_CONFLICT, message)


async def _base_of(api: Api, body: VersionBody) -> Manifest | None:
    """Checks the body's patches. None if there are none, or if the base has been purged meanwhile."""
    if not body.patches:
        return None
    if body.base is None:
        raise WeightlineError(Code.BAD_REQUEST, "`patches` need a `base`")
    check_files(body.base, [(patch.path, patch.bytes, patch.sha256) for patch in body.patches])
    await api.core.names.make_known([body.base])
    if (base := api.version(body.base)).purged:
        return None
    if unknown := {patch.path for patch in body.patches}.difference(file.path for file in body.files):
        raise WeightlineError(Code.BAD_REQUEST, f"a patch is for {shown(min(unknown))}, which is not a file")
    read = {path for patch in body.patches for path in patch.bases}
    if unknown := read.difference(file.path for file in base.manifest.files):
        raise WeightlineError(
            Code.BAD_REQUEST, f"a patch reads {shown(min(unknown))}, which {base.name} lacks"
        )
    return base.manifest


async def take_key(api: Api, version: str, key: str) -> None:
    """For a save of a version that is saved already. Like any write, it leaves its key to no other."""
    await _unless_key_is_spent(_reserve(api, version, key))


async def save_again(api: Api, saved: Version, key: str | None) -> None:
    """Logs a publish of a saved version. This cluster's first of another's claim places the tag."""
    save = Claim.of(saved).to_save(0, saved.retired, saved.purged)
    is_anothers = saved.claimant.cluster not in api.core.recovery.saver_ids()
    if is_first := is_anothers and not (saved.republished_at or saved.retired or saved.origin_broken):
        save = replace(save, republished_at=time_of_save(api.state, saved.name, api.core.now()))
    await _unless_key_is_spent(api.core.submit(save, key))
    if is_first:
        await api.core.recovery.try_to_secure()


async def _unless_key_is_spent(commit: Awaitable[object]) -> None:
    try:
        await commit
    except WeightlineError as error:
        if error.reason.code is not Code.KEY_CONFLICT and error.reason.cause != OUT_OF_TIME:
            raise


async def finish_save(api: Api, version: str) -> bool:
    """Commits the version if this cluster or any site has claimed it. Returns whether the catalog has it."""
    catalog = api.core.catalog
    await api.core.names.make_known([version])
    if not (api.core.names.are_shared or version in api.state.versions or catalog.recovering):
        claim, epoch = None, api.core.stores.epoch
        with suppress(TimeoutError, WeightlineError):
            async with asyncio.timeout(LOOK_S):
                claim = await api.core.origin.claim_of(version)
        if claim and claim.cluster and claim.cluster == catalog.cluster:
            await api.core.submit(replace(claim.to_save(claim.warm), epoch=epoch))
    return version in api.state.versions


async def _refuse_as_the_leader_would(api: Api, command: SaveVersion, key: str | None) -> None:
    await api.catch_up()
    if command.manifest.version in api.state.versions:
        return
    if (size := len(msgpack.encode(command))) > MAX_COMMIT_BYTES:
        raise WeightlineError(Code.TOO_LARGE, f"this takes {size:,} bytes; the limit is {MAX_COMMIT_BYTES:,}")
    if shortage := api.core.catalog.shortage:
        raise WeightlineError(Code.OVERLOADED, shortage, "catalog_full")
    if key is not None:
        try:
            await _reserve(api, command.manifest.version, key)
        except WeightlineError:
            # Another copy of the call may have got further.
            if not await finish_save(api, command.manifest.version):
                raise


async def _reserve(api: Api, version: str, key: str) -> None:
    """After this, no other write can use the key up, and the commit is not refused for its time."""
    await api.core.submit(StopStarts(), f"{key}/{new_id()}", unless_used=key, saving=version)
