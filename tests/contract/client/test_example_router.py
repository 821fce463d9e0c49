"""The example router passes a request on as its caller sent it, and keeps what it knows."""

import runpy
from unittest.mock import Mock

import aiohttp
from aiohttp import test_utils, web

from tests.support.paths import REPOSITORY


async def test_it_adds_neither_another_callers_cookie_nor_an_encoding():
    async def answer(request: web.BaseRequest) -> web.Response:
        return web.json_response(dict(request.headers), headers={"Set-Cookie": "caller=first"})

    router, app = runpy.run_path(str(REPOSITORY / "examples/router.py"))["Router"](Mock()), web.Application()
    app.cleanup_ctx.append(router.connections)
    app.router.add_get("/{deployment}/{path:.*}", router.route)
    async with test_utils.RawTestServer(answer) as server, test_utils.TestServer(app) as front:
        router._take([Mock(deployment="chat", endpoint=f"localhost:{server.port}")])
        for _ in range(2):
            url = front.make_url("/chat/")
            async with aiohttp.request("GET", url, skip_auto_headers=["Accept-Encoding"]) as reply:
                seen = await reply.json()
    assert not seen.keys() & {"Cookie", "Accept-Encoding"}


async def test_a_busy_answer_drops_no_lost_replica_and_a_reader_erases_no_demand():
    statuses = iter((503, 200))

    async def answer(_: web.BaseRequest) -> web.Response:
        return web.Response(status=next(statuses))

    client = Mock(machines=lambda state: [dead])
    router, app = runpy.run_path(str(REPOSITORY / "examples/router.py"))["Router"](client), web.Application()
    app.cleanup_ctx.append(router.connections)
    app.add_routes([web.get("/", router.demand), web.get("/{deployment}/{path:.*}", router.route)])
    async with test_utils.RawTestServer(answer) as server, test_utils.TestServer(app) as front:
        dead = Mock()
        router._take([Mock(deployment="chat", endpoint=f"localhost:{server.port}", machine=dead.name)])
        router._take([])
        for expected in (503, 200):
            async with aiohttp.request("GET", front.make_url("/chat/")) as reply:
                assert reply.status == expected
        for _ in range(2):
            async with aiohttp.request("GET", front.make_url("/")) as reply:
                assert (await reply.json()).get("chat")
