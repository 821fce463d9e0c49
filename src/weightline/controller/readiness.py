"""`GET /readyz`, for a kubelet's probe or a load balancer. It tells nothing else, so it needs no token."""

from aiohttp import web

from weightline.controller.core import Core


def routes(core: Core) -> list[web.RouteDef]:
    async def answer(request: web.Request) -> web.Response:
        votes = core.catalog.loaded and core.controllers().get(core.config.name) == "voting"
        return web.Response(text="voting\n") if votes else web.Response(status=503, text="not voting\n")

    return [web.get("/readyz", answer)]
