"""Looking after the catalog's replicas. Most of these calls work without a majority."""

import asyncio
import logging
import secrets
from contextlib import suppress
from pathlib import Path
from time import monotonic

from aiohttp import web
from msgspec.structs import asdict

from weightline.catalog import operations
from weightline.controller.api.context import Api
from weightline.controller.api.routes import Lane, Routes
from weightline.protocol import config
from weightline.records import replicas as views
from weightline.records.commands import SaveVersion
from weightline.records.manifests import Manifest
from weightline.records.names import check_name
from weightline.records.reasons import Code, WeightlineError

routes = Routes()
log = logging.getLogger(__name__)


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
        notices=tuple(replica.notices()),
    )


@routes("GET /v1/catalog/backup", "admin", Lane.LONG, "application/octet-stream")
async def back_up_catalog(api: Api, request: web.Request) -> web.StreamResponse:
    """Download the whole catalog at one revision. It ends with a checksum, which a restore checks."""
    await api.catch_up()
    blocks = await operations.back_up(api.core.catalog)
    response = web.StreamResponse(headers={"Content-Type": "application/octet-stream"})
    await response.prepare(request)
    try:
        async for block in blocks:
            await response.write(block)
    except WeightlineError as error:
        raise ConnectionAbortedError(str(error)) from None
    return response


@routes("POST /v1/catalog/restore", "admin", Lane.LONG)
async def restore_catalog(api: Api, query: views.RestoreQuery, request: web.Request) -> views.NewGeneration:
    """Begin a new generation from the backup in the body. Servers keep running."""
    upload = api.core.replica.disk.folder / f"upload-{secrets.token_hex(4)}"
    try:
        with open(upload, "wb") as file:
            async for block in request.content.iter_any():
                await asyncio.to_thread(file.write, block)
    except BaseException:
        upload.unlink(missing_ok=True)
        raise

    async def restore() -> views.NewGeneration:
        try:
            without = [name for name in query.without.split(",") if name]
            answered = query.answered.split(",") if query.probed or query.answered else None
            saved = await _known_manifests(api)
            await operations.restore(api.core.catalog, upload, query.discard, without, answered, saved)
        finally:
            upload.unlink()
        return await _recover_versions(api)

    # Once begun, it must not end with the caller's connection.
    return await asyncio.shield(restore())


@routes("POST /v1/catalog/accept-loss", "admin", Lane.LONG)
async def accept_loss(api: Api, body: views.AcceptLossBody) -> views.NewGeneration:
    """Go on without the replicas that the catalog is waiting for. Writes that only they held are lost."""

    async def accept() -> views.NewGeneration:
        answered = body.answered if body.probed or body.answered else None
        await operations.accept_loss(api.core.catalog, body.without, answered)
        return await _recover_versions(api)

    return await asyncio.shield(accept())


@routes("PUT /v1/catalog/replicas/{name}", "admin", Lane.WRITE)
async def replace_controller(api: Api, name: str, body: views.ReplacementBody) -> views.CatalogView:
    """Give a controller's place to a new one. The old one votes until the new one has caught up."""
    check_name("controller", body.name)
    try:
        member = config.convert(asdict(body), config.MemberConfig, Path())
    except WeightlineError as error:
        raise WeightlineError(Code.BAD_REQUEST, str(error)) from None
    await api.catch_up()
    await operations.replace_controller(api.core.catalog, name, member)
    return await get_catalog(api)


@routes("POST /v1/catalog/recover-versions", "admin", Lane.LONG)
async def recover_versions(api: Api) -> views.NewGeneration:
    """Save again the versions that only the origin remembers. A restore does this by itself."""
    return await _recover_versions(api)


async def _known_manifests(api: Api) -> list[Manifest]:
    """With every disk lost only the origin knows, and a restore must work without it too."""
    if not api.state.versions:
        with suppress(WeightlineError):
            return [manifest for manifest, _ in await api.core.origin.claims_beyond(())]
    return [version.manifest for version in api.state.versions.values()]


async def _recover_versions(api: Api) -> views.NewGeneration:
    recovered, notices = [], []
    try:
        await api.catch_up()
        for manifest, gpus in await api.core.origin.claims_beyond(set(api.state.versions)):
            await api.core.submit(SaveVersion(manifest, gpus, warm=0))
            recovered.append(manifest.version)
        for manifest, gpus in await api.core.origin.claims_beyond(set(api.state.versions), purged=True):
            await api.core.submit(SaveVersion(manifest, gpus, warm=0, purged=True))
    except WeightlineError as error:
        notices.append(
            f"versions that only the origin remembers may be missing ({error}); "
            "run `weightline catalog recover-versions`"
        )
        log.warning(notices[0])
    return views.NewGeneration(api.core.catalog.generation, tuple(recovered), tuple(notices))
