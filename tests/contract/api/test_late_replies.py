"""A long call does not fall silent, and still gives its real outcome."""

import asyncio
from contextlib import asynccontextmanager
from unittest.mock import MagicMock

import pytest
from aiohttp import ClientSession, web
from aiohttp.test_utils import RawTestServer, TestServer

from tests.support.clusters.local import PATIENCE_S
from weightline.client.controllers import Call, Controllers
from weightline.controller.api import late, server
from weightline.records.reasons import Code, WeightlineError

PATH = "/v1/verifications"


@asynccontextmanager
async def behind_a_proxy(outcome: web.Response | WeightlineError):
    """The call ends only once the proxy has heard from it three times."""
    heard = asyncio.Event()

    async def verify(*_):
        await asyncio.wait_for(heard.wait(), PATIENCE_S)
        if isinstance(outcome, WeightlineError):
            raise outcome
        return outcome

    async def relay(request):
        asking = {late.LATE_HEADER: request.headers[late.LATE_HEADER]}
        async with ClientSession() as session, session.post(api.make_url(PATH), headers=asking) as reply:
            body = await reply.content.readexactly(3)
            heard.set()
            headers = {name: reply.headers[name] for name in ("Content-Type", late.LATE_HEADER)}
            return web.Response(status=reply.status, headers=headers, body=body + await reply.read())

    front = server._Front(MagicMock(), MagicMock())
    front._answer = verify
    async with TestServer(front.application([])) as api, RawTestServer(relay) as proxy:
        controllers = Controllers([str(proxy.make_url(""))], None)
        yield lambda: asyncio.to_thread(controllers.ask, Call("POST", PATH, b"", {}, PATIENCE_S), PATIENCE_S)
        controllers.close()


@pytest.fixture(autouse=True)
def quick_beats(monkeypatch):
    monkeypatch.setattr(late, "BEAT_S", 0.01)


async def test_the_client_gets_the_answer():
    async with behind_a_proxy(web.json_response(body=b'{"items":[]}')) as ask:
        assert (await ask()).body == b'{"items":[]}'


async def test_a_failure_after_the_reply_has_begun_is_still_a_failure():
    async with behind_a_proxy(WeightlineError(Code.CONFLICT, "it is in use")) as ask:
        with pytest.raises(WeightlineError, match="it is in use"):
            await ask()
