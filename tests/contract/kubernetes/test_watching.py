"""Following objects on an API server that sends odd ones, or whose connections vanish."""

import asyncio
import json
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any

from aiohttp import web
from aiohttp.test_utils import TestServer
from lightkube import ALL_NS, KubeConfig
from lightkube.config.models import Cluster, User
from lightkube.resources.core_v1 import Pod

from weightline.kubernetes.gate.transport import Connection
from weightline.kubernetes.gate.watching import follow


def pod(name: str, **spec: Any) -> dict[str, Any]:
    return {"metadata": {"name": name, "uid": name}, "spec": {"containers": []} | spec}


@asynccontextmanager
async def following(pods: list[dict[str, Any]], events: list[dict[str, Any]]) -> AsyncIterator[asyncio.Queue]:
    """Gives the names that were seen. Each watch sends `events`, and then never speaks or ends."""

    async def answer(request: web.Request) -> web.StreamResponse:
        if "watch" not in request.query:
            return web.json_response({"metadata": {"resourceVersion": "1"}, "items": pods})
        reply = web.StreamResponse()
        await reply.prepare(request)
        for each in events:
            await reply.write(
                json.dumps({"type": "ADDED", "object": each}, ensure_ascii=False).encode() + b"\n"
            )
        return await asyncio.Future()

    application, seen = web.Application(), asyncio.Queue[str]()
    application.router.add_get("/api/v1/pods", answer)
    async with TestServer(application) as server:
        config = KubeConfig.from_one(cluster=Cluster(server=str(server.make_url(""))), user=User(token="t"))
        async with Connection(config).client as kube:

            def put(each: Pod) -> None:
                seen.put_nowait(each.metadata.name)

            task = asyncio.create_task(
                follow(kube, Pod, put, lambda *_: None, asyncio.Event(), namespace=ALL_NS)
            )
            yield seen
            task.cancel()


async def test_an_object_that_cannot_be_read_holds_up_no_other() -> None:
    listed, watched = [pod("odd", nodeName=7), pod("listed")], [pod("odder", volumes=7), pod("watched")]
    async with following(listed, watched) as seen, asyncio.timeout(20):
        assert [await seen.get(), await seen.get()] == ["listed", "watched"]


async def test_text_with_a_unicode_line_break_does_not_end_a_watch() -> None:
    watched = [pod("odd", hostname="a\x85b"), pod("watched")]
    async with following([], watched) as seen, asyncio.timeout(20):
        assert [await seen.get(), await seen.get()] == ["odd", "watched"]


async def test_a_watch_whose_connection_has_vanished_is_given_up() -> None:
    pods = [pod("before")]
    async with following(pods, []) as seen, asyncio.timeout(20):
        assert await seen.get() == "before"
        pods[:] = [pod("after")]
        assert await seen.get() == "after"
