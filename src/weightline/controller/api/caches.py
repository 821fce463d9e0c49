"""Calls that read a replica's compile cache, and give one to a deployment."""

from msgspec import msgpack

from weightline.controller.api.context import Api
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.api.starts import ask_server, known_starts
from weightline.protocol.messages import ReadCache
from weightline.records.commands import ShareCache
from weightline.records.levels import SHARED_CACHES_LEVEL, require_format
from weightline.records.reasons import Code, WeightlineError
from weightline.records.shared_caches import MOST_READ_BYTES, SharedCache, Span
from weightline.records.views import CacheBytes, CacheListing, CacheReadBody, DeploymentView, SharedCacheBody

routes = Routes()


@routes("GET /v1/starts/{id}/cache", "admin", Lane.READ)
async def list_cache(api: Api, id: str) -> CacheListing:
    """List the files of a running server's `{cache_dir}`, if that is sealed. A group's is that of rank 0."""
    return msgpack.decode(await _ask(api, id, ()), type=CacheListing)


@routes("POST /v1/starts/{id}/cache", "admin", Lane.READ)
async def read_cache(api: Api, id: str, body: CacheReadBody) -> CacheBytes:
    """Read parts of those files, end to end. They are right if a later listing has the earlier one's seal."""
    if sum(each.length for each in body.spans) > MOST_READ_BYTES:
        raise WeightlineError(Code.TOO_LARGE, f"one call reads at most {MOST_READ_BYTES} bytes")
    return CacheBytes(await _ask(api, id, body.spans))


@routes("PUT /v1/deployments/{name}/cache", "start", Lane.WRITE)
async def share_cache(api: Api, name: str, body: SharedCacheBody, key: str | None) -> DeploymentView:
    """Have later replicas begin with a version's files as their cache. It begins no roll."""
    await api.catch_up()
    require_format(api.core.catalog.format, SHARED_CACHES_LEVEL, "shared caches")
    await api.core.names.make_known([body.version])
    cache = SharedCache(
        body.version, (await api.whole_version(body.version)).digest, body.made_for, body.runtime
    )
    await api.core.submit(ShareCache(name, cache), key)
    return api.render.deployment(api.deployment(name))


async def _ask(api: Api, id: str, spans: tuple[Span, ...]) -> bytes:
    [start] = await known_starts(api, [id])
    require_format(api.core.catalog.format, SHARED_CACHES_LEVEL, "shared caches")
    machine = api.state.machines.get(start.machines[0]) if start.machines else None
    if not (machine and machine.spec.level >= SHARED_CACHES_LEVEL):
        raise WeightlineError(Code.CONFLICT, f"{id} is on no machine whose agent is of 0.9.0 or later")
    return (await ask_server(api, start, 0, lambda server: ReadCache(server, spans))).data
