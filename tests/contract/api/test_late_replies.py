"""A long call does not fall silent, and still gives its real outcome."""

import asyncio
from contextlib import asynccontextmanager

import pytest
from aiohttp import ClientSession, web
from aiohttp.test_utils import TestServer

from weightline.client.controllers import Call, Controllers
from weightline.controller.api import late
from weightline.controller.api.errors import failure_response
from weightline.records.reasons import Code, Reason, WeightlineError


@asynccontextmanager
async def behind_a_proxy(outcome: web.Response):
    """The call ends only once the proxy has heard from it three times."""
    heard = asyncio.Event()

    async def long_call(request):
        with (reply := late.LateReply(request)).beating():
            await heard.wait()
        return await reply.finish(outcome)

    async def proxy(request):
        async with ClientSession() as session, session.post(server.make_url("/call")) as reply:
            body = await reply.content.readexactly(3)
            heard.set()
            headers = {name: reply.headers[name] for name in ("Content-Type", late.LATE_HEADER)}
            return web.Response(status=reply.status, headers=headers, body=body + await reply.read())

    app = web.Application()
    app.add_routes([web.post("/call", long_call), web.post("/proxy", proxy)])
    async with TestServer(app) as server:
        controllers = Controllers([str(server.make_url(""))], None)
        yield lambda: asyncio.to_thread(controllers.ask, Call("POST", "/proxy", b"", {}, 60), 60)
        controllers.close()


@pytest.fixture(autouse=True)
def quick_beats(monkeypatch):
    monkeypatch.setattr(late, "BEAT_S", 0.01)


async def test_the_client_gets_the_answer():
    async with behind_a_proxy(web.json_response(body=b'{"items":[]}')) as ask:
        assert (await ask()).body == b'{"items":[]}'


async def test_a_failure_after_the_reply_has_begun_is_still_a_failure():
    async with behind_a_proxy(failure_response(Reason(Code.CONFLICT, "it is in use"))) as ask:
        with pytest.raises(WeightlineError, match="it is in use"):
            await ask()
