"""Calls about the stores beside the origin."""

from contextlib import suppress
from typing import Annotated

from msgspec import Meta

from weightline.controller.api.context import Api
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.api.viewer import WHOLE_FLEET, Viewer
from weightline.controller.mirrors import VIEWS
from weightline.records.mirrors import MirrorBody, MirrorView
from weightline.records.reasons import WeightlineError
from weightline.records.views import Body, Page

routes = Routes()


class MirrorsQuery(Body):
    progress: Annotated[bool, Meta(description="Whether to count what each mirror lacks.")] = True


@routes("GET /v1/mirrors", "read", Lane.LIST, also=("publish",))
async def list_mirrors(api: Api, query: MirrorsQuery, viewer: Viewer = WHOLE_FLEET) -> Page[MirrorView]:
    """List the mirrors, each with its state and with what it still lacks of the fleet's versions."""
    await api.catch_up()
    mirrors, with_progress = api.core.mirrors, query.progress and not viewer.team
    if with_progress and mirrors.in_use and (other := mirrors.site_in_charge(())):
        with suppress(WeightlineError):
            views = await api.core.sites.ask(other, VIEWS, True)
            if [(each.name, each.url) for each in views] == [
                (each.name, each.url) for each in mirrors.in_use
            ]:
                return Page(views)
    return Page([mirrors.view(each, with_progress) for each in mirrors.in_use])


@routes("PUT /v1/mirrors/{name}", "admin", Lane.LONG)
async def add_mirror(api: Api, name: str, body: MirrorBody, key: str | None) -> MirrorView:
    """Check a store and make it a mirror, which is then filled. With the same URL, change its settings."""
    return api.core.mirrors.view(await api.core.mirrors.add(name, body, key))


@routes("DELETE /v1/mirrors/{name}", "admin", Lane.WRITE)
async def remove_mirror(api: Api, name: str, key: str | None) -> MirrorView:
    """Stop using a mirror. Nothing in it is deleted, and later purges do not reach it."""
    return api.core.mirrors.view(await api.core.mirrors.remove(name, key))
