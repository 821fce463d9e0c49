"""Looking after the catalog's replicas. Most of these calls work without a majority."""

import asyncio
import errno
import secrets
from collections.abc import AsyncIterator, Collection
from contextlib import suppress
from pathlib import Path
from time import monotonic

from aiohttp import StreamReader, web
from msgspec import UNSET, convert
from msgspec.structs import asdict, replace

from weightline.catalog import operations
from weightline.common import config
from weightline.controller.api.context import Api
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.recovery import RETRY_S
from weightline.controller.restoring import plan_restore
from weightline.records import replicas as views
from weightline.records.names import check_name
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import Page

_RECOVERY_S = 300.0
_ORIGIN_PATIENCE_S = 10.0
_DISK_ERRORS = (errno.ENOSPC, errno.EDQUOT, errno.EROFS, errno.EIO, errno.EACCES)

STALLED_BACKUP_S = 60.0
"""Compaction waits for a backup, so one that is not being read would let the catalog fill up."""

routes = Routes()


@routes("GET /v1/catalog", "read", Lane.READ)
async def get_catalog(api: Api) -> views.CatalogView:
    """Show the replicas as this controller sees them, and whom they are waiting for."""
    catalog, replica = api.core.catalog, api.core.replica
    try:
        await catalog.barrier(0.5)
        is_open = True
    except WeightlineError:
        is_open = False
    states, leaving = replica.states(), replica.describe().membership.leaving
    return views.CatalogView(
        controller=api.core.config.name,
        open=is_open,
        generation=replica.rejoin.known_generation(monotonic()),
        revision=catalog.revision,
        replicas=tuple(
            views.ReplicaView(state=states[member.name], leaving=member in leaving, **asdict(member))
            for member in replica.members
        ),
        waiting_for=replica.waiting_for,
        notices=(*catalog.notices(), *api.core.recovery.notices()),
        drill=api.core.recovery.is_drill,
        cluster=api.core.recovery.cluster,
    )


@routes("GET /v1/catalog/settings", "admin", Lane.READ)
async def get_shared_settings(api: Api) -> views.SharedSettings:
    """Show the settings that a new controller should take over from this one."""
    return convert(api.core.config, views.SharedSettings, from_attributes=True)


@routes("GET /v1/catalog/backup", "admin", Lane.LONG, "application/octet-stream")
async def back_up_catalog(api: Api, request: web.Request) -> web.StreamResponse:
    """Download the whole catalog at one revision. It ends with a checksum, which a restore checks."""
    await api.catch_up()
    blocks = await operations.back_up(api.core.catalog)
    return await _send(api, request, blocks)


@routes("GET /v1/catalog/backups", "admin", Lane.LONG)
async def list_backups(api: Api) -> Page[views.BackupView]:
    """List the backups that the leader has left in any store, newest first. It needs no open catalog."""
    found, notice = await api.core.backups.readable()
    items = [
        views.BackupView(name, b.taken_at, b.generation, b.revision, sum(sizes.values()))
        for name, (b, sizes) in found.items()
    ]
    return Page(items, notice=notice or UNSET)


@routes("GET /v1/catalog/backups/{name}", "admin", Lane.LONG, "application/octet-stream")
async def download_backup(api: Api, name: str, request: web.Request) -> web.StreamResponse:
    """Download one of those backups, decrypted and ready for a restore."""
    # A damaged one must be named before the reply begins.
    async for _ in await api.core.backups.read(name):
        pass
    return await _send(api, request, await api.core.backups.read(name))


async def _send(api: Api, request: web.Request, blocks: AsyncIterator[bytes]) -> web.StreamResponse:
    response = web.StreamResponse(headers={"Content-Type": "application/octet-stream"})
    await response.prepare(request)
    try:
        async for block in blocks:
            _check_still_admin(api, request)
            async with asyncio.timeout(STALLED_BACKUP_S):
                await response.write(block)
    except (WeightlineError, TimeoutError) as error:
        raise ConnectionAbortedError(str(error)) from None
    return response


@routes("POST /v1/catalog/restore", "admin", Lane.LONG)
async def restore_catalog(
    api: Api, query: views.RestoreQuery, upload: StreamReader, request: web.Request
) -> views.NewGeneration:
    """Begin a new generation from the backup in the body. Servers keep running.

    Another cluster's backup needs `drill` or `take_over`.
    """
    received = api.core.replica.disk.folder / f"upload-{secrets.token_hex(4)}"
    try:
        with open(received, "wb") as file:
            async for block in upload.iter_any():
                await asyncio.to_thread(file.write, block)
        _check_still_admin(api, request)
    except BaseException as error:
        with suppress(OSError):
            received.unlink()
        if isinstance(error, OSError) and error.errno in _DISK_ERRORS:
            why = f"it cannot write to {received.parent}: {error.strerror}"
            raise operations.cannot_restore(api.core.catalog, why) from None
        raise

    async def restore() -> views.NewGeneration:
        try:
            without = [name for name in query.without.split(",") if name]
            answered = query.answered.split(",") if query.probed or query.answered else None
            plan = await plan_restore(api.core, received, query.drill, query.take_over)
            await operations.restore(
                api.core.catalog,
                received,
                query.discard,
                without,
                answered,
                plan.facts,
                plan.lost_keys,
                query.stopped,
                plan.may_lack_facts,
            )
            api.core.recovery.remember(plan.facts)
        finally:
            received.unlink()
        return await _recover_versions(api, plan.versions)

    # Once begun, it must not end with the caller's connection.
    return await asyncio.shield(restore())


@routes("POST /v1/catalog/accept-loss", "admin", Lane.LONG)
async def accept_loss(api: Api, body: views.AcceptLossBody) -> views.NewGeneration:
    """Go on without the replicas that the catalog is waiting for. Writes that only they held are lost."""

    async def accept() -> views.NewGeneration:
        answered = body.answered if body.probed or body.answered else None
        await operations.accept_loss(api.core.catalog, body.without, answered, body.stopped)
        return await _recover_versions(api, set(api.state.versions))

    return await asyncio.shield(accept())


@routes("PUT /v1/catalog/replicas/{name}", "admin", Lane.WRITE)
async def replace_controller(api: Api, name: str, body: views.ReplacementBody) -> views.CatalogView:
    """Give a controller's place to a new one. The old one votes until the new one has caught up."""
    await api.catch_up()
    await operations.replace_controller(api.core.catalog, name, _member(body))
    await api.core.recovery.beacon.tell()
    return await get_catalog(api)


@routes("POST /v1/catalog/replicas", "admin", Lane.WRITE)
async def add_controller(api: Api, body: views.ReplacementBody) -> views.CatalogView:
    """Add a controller. It votes once it has started and caught up."""
    await api.catch_up()
    await operations.add_controller(api.core.catalog, _member(body))
    await api.core.recovery.beacon.tell()
    return await get_catalog(api)


@routes("POST /v1/catalog/recover-versions", "admin", Lane.LONG)
async def recover_versions(api: Api, query: views.RecoverQuery) -> views.NewGeneration:
    """Save again the versions that only the origin remembers. After a restore this happens by itself."""
    await api.catch_up()
    before = set(api.state.versions)
    if query.force:
        await api.core.recovery.accept_lost_facts()
    foreign = await api.core.recovery.recover(query.all)
    notice = (
        f"{len(foreign)} versions at the origin are other clusters' ({', '.join(foreign[:3])}); "
        "`weightline catalog recover-versions --all` saves them here too"
    )
    result = _new_generation(api, before)
    return replace(result, notices=result.notices + (notice,) * bool(foreign))


def _check_still_admin(api: Api, request: web.Request) -> None:
    """A transfer lasts as long as its caller likes, which may be beyond the withdrawal of its token."""
    if api.role_of(request) != "admin":
        raise WeightlineError(Code.UNAUTHORIZED, "the token was withdrawn during this call")


def _member(body: views.ReplacementBody) -> config.MemberConfig:
    check_name("controller", body.name)
    try:
        return config.convert(asdict(body), config.MemberConfig, Path())
    except WeightlineError as error:
        raise WeightlineError(Code.BAD_REQUEST, str(error)) from None


async def _recover_versions(api: Api, before: Collection[str]) -> views.NewGeneration:
    """Waits for as long as only the catalog is in the way. The leader goes on trying after that."""
    give_up_at = monotonic() + _RECOVERY_S
    await api.core.recovery.beacon.announce_generation()
    while api.core.catalog.recovering and monotonic() < give_up_at:
        try:
            await api.core.recovery.recover()
        except WeightlineError as error:
            if error.reason.code is not Code.CATALOG_UNAVAILABLE:
                give_up_at = min(give_up_at, monotonic() + _ORIGIN_PATIENCE_S)
            await asyncio.sleep(RETRY_S)
    await api.core.recovery.try_to_secure()
    return _new_generation(api, before)


def _new_generation(api: Api, before: Collection[str]) -> views.NewGeneration:
    recovered = (name for name, each in api.state.versions.items() if name not in before and not each.purged)
    notices = tuple(api.core.recovery.notices())
    return views.NewGeneration(api.core.catalog.generation, tuple(sorted(recovered)), notices)
