"""Requests for a deployment at zero are held and passed on as they came."""

import asyncio
import gzip
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import test_utils, web

from tests.support.bridge.scripted import ScriptedClient, deployment, directory_of, until
from weightline.bridge.rules import Rule, Scaling
from weightline.bridge.waker import Waker
from weightline.records.reasons import Code, WeightlineError


@pytest.fixture
async def bridge() -> AsyncIterator[SimpleNamespace]:
    client, directory = ScriptedClient(deployment(0), deployment(0, "brief")), directory_of({})
    rules = {"chat": Rule(max=1, min=0), "brief": Rule(max=1, min=0, hold_s=0.1), "other": Rule(max=1)}
    waker = Waker(client, directory, Scaling(deployments=rules))
    async with AsyncExitStack() as stack, aiohttp.ClientSession() as http:
        await stack.enter_async_context(waker.listening("127.0.0.1", "127.0.0.1", {}))
        urls = {name: f"http://{each.endpoint}" for name, each in directory.stand_ins.items()}
        assert urls.keys() == {"chat", "brief"}
        yield SimpleNamespace(client=client, directory=directory, stack=stack, http=http, **urls)


def serve(bridge: SimpleNamespace, *ports: int | None) -> None:
    directory_of({"chat": [f"127.0.0.1:{port}" for port in ports]}, bridge.directory)


async def test_a_burst_outlasts_an_outage_and_a_shutdown_and_wakes_once(bridge):
    async def echo(request: web.BaseRequest) -> web.Response:
        seen = [request.raw_path, request.headers["Authorization"], len(await request.content.read())]
        return web.json_response(seen, status=201)

    async def ask() -> tuple[int, object]:
        headers = {"Authorization": "own", "Content-Encoding": "gzip"}
        body = gzip.compress(bytes(900_000), compresslevel=0)
        async with bridge.http.post(f"{bridge.chat}/a%20b?c=d", data=body, headers=headers) as reply:
            return reply.status, await reply.json()

    bridge.client.error = WeightlineError(Code.CATALOG_UNAVAILABLE, "away")
    burst = asyncio.gather(*(ask() for _ in range(20)))
    await until(lambda: bridge.client.reads > 2)
    shutdown = asyncio.create_task(bridge.stack.aclose())
    bridge.client.error = None
    await until(lambda: bridge.client.writes)
    async with test_utils.RawTestServer(echo) as server:
        serve(bridge, test_utils.unused_port(), server.port)
        assert await burst == [(201, ["/a%20b?c=d", "own", 900_000])] * 20
    await shutdown
    assert bridge.client.writes == [("chat", 1)]


async def test_an_answer_is_streamed_and_half_of_one_is_an_error(bridge):
    first_was_read = asyncio.Event()

    async def answer(request: web.BaseRequest) -> web.StreamResponse:
        await (response := web.StreamResponse()).prepare(request)
        await response.write(b"first\n")
        await first_was_read.wait()
        request.transport.abort()
        return response

    async with test_utils.RawTestServer(answer) as server:
        serve(bridge, server.port)
        async with bridge.http.get(bridge.chat) as reply:
            assert await reply.content.readline() == b"first\n"
            first_was_read.set()
            with pytest.raises(aiohttp.ClientError):
                await reply.read()


async def test_probes_wake_nothing(bridge):
    for method, path in (("GET", "/metrics"), ("GET", "/health?x=1"), ("HEAD", "/"), ("OPTIONS", "/")):
        async with bridge.http.request(method, bridge.chat + path) as reply:
            assert reply.status == 200
    assert bridge.client.reads == 0


async def test_a_refusal_and_a_long_wait_are_told(bridge):
    async with bridge.http.get(bridge.brief) as reply:
        assert reply.status == 504
    bridge.client.error = WeightlineError(Code.FORBIDDEN, "the token may only read")
    async with bridge.http.get(bridge.chat) as reply:
        assert (reply.status, await reply.text()) == (503, "chat cannot be woken [forbidden]\n")


async def test_long_lines_pass_both_ways(bridge):
    long = "x" * 20_000

    async def echo(request: web.BaseRequest) -> web.Response:
        return web.Response(text=request.query["q"], headers={"Set-Cookie": request.headers["Cookie"]})

    limits = {"max_line_size": 30_000, "max_field_size": 30_000}
    await (server := test_utils.RawTestServer(echo)).start_server(**limits)
    bridge.stack.push_async_callback(server.close)
    serve(bridge, server.port)
    async with bridge.http.get(f"{bridge.chat}?q={long}", headers={"Cookie": long}, **limits) as reply:
        assert (await reply.text(), reply.headers["Set-Cookie"]) == (long, long)
