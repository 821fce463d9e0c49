"""A machine's replicas stay listed until it is declared dead, so a router must get past all of them."""

import asyncio
from pathlib import Path

from aiohttp import test_utils, web

from tests.support.bridge.running import Edge, request
from tests.support.bridge.scripted import directory_of
from tests.support.clusters.local import eventually
from tests.support.publish.stores import free_port
from weightline.bridge.name_server import NameServer


async def test_haproxy_does_not_spend_its_tries_on_the_idle_dead(tmp_path: Path) -> None:
    arrived, released = asyncio.Event(), asyncio.Event()

    async def answer(asked: web.BaseRequest) -> web.Response:
        if asked.path == "/long":
            arrived.set()
            await released.wait()
        return web.Response()

    edge = Edge(tmp_path, tmp_path / "cluster.json")

    def status(path: str = "/") -> int:
        return request(edge.ports["haproxy"], path)[0]

    async with test_utils.RawTestServer(answer) as server:
        ports = [server.port, *(free_port() for _ in range(4))]
        directory = directory_of({"chat": [f"127.0.0.1:{port}" for port in ports]})
        async with NameServer(directory).listening("127.0.0.1", edge.ports["dns"]):
            with edge.haproxy():
                await asyncio.to_thread(eventually, lambda: status() == 200)
                long = asyncio.create_task(asyncio.to_thread(status, "/long"))
                await asyncio.wait([long, asyncio.create_task(arrived.wait())], return_when="FIRST_COMPLETED")
                statuses = [await asyncio.to_thread(status) for _ in range(20)]
                released.set()
                assert [*statuses, await long] == [200] * 21
