"""Calls about the stores beside the origin."""

from typing import Annotated

from msgspec import Meta

from weightline.controller.api.context import Api
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.api.versions import ForceQuery
from weightline.controller.api.viewer import WHOLE_FLEET, Viewer
from weightline.records.mirrors import MirrorBody, MirrorView
from weightline.records.views import Body, Page

routes = Routes()


class MirrorsQuery(Body):
    progress: Annotated[bool, Meta(description="Whether to count what each mirror lacks.")] = True


@routes("GET /v1/mirrors", "read", Lane.LIST, also=("publish",))
async def list_mirrors(api: Api, query: MirrorsQuery, viewer: Viewer = WHOLE_FLEET) -> Page[MirrorView]:
    """List the mirrors, each with its state and with what it still lacks of the fleet's versions."""
    await api.catch_up()
    return Page(await api.core.mirrors.views(query.progress and not viewer.team))


@routes("PUT /v1/mirrors/{name}", "admin", Lane.LONG)
async def add_mirror(api: Api, name: str, body: MirrorBody, key: str | None) -> MirrorView:
    """Check a store and make it a mirror, which is then filled. With the same URL, change its settings."""
    return api.core.mirrors.view(await api.core.mirrors.add(name, body, key))


@routes("DELETE /v1/mirrors/{name}", "admin", Lane.WRITE)
async def remove_mirror(api: Api, name: str, key: str | None) -> MirrorView:
    """Stop using a mirror. Nothing in it is deleted, and later purges do not reach it."""
    return api.core.mirrors.view(await api.core.mirrors.remove(name, key))


@routes("POST /v1/mirrors/{name}/promote", "admin", Lane.LONG)
async def promote_mirror(api: Api, name: str, query: ForceQuery) -> MirrorView:
    """Make a mirror the origin, which must be gone. With `force`, even if the mirror lacks some versions."""
    return api.core.mirrors.view(await api.core.promotion.promote(name, query.force))
