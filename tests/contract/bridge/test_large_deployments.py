"""The real routers and Prometheus, set up as the guide says, in front of a large deployment."""

import asyncio
import re
import resource
import socket
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, closing, suppress
from pathlib import Path

import pytest
from aiohttp import test_utils

from tests.support.bridge.running import Edge, request
from tests.support.bridge.scripted import ScriptedClient, deployment, directory_of, until
from tests.support.clusters.local import PATIENCE_S
from weightline.bridge import discovery
from weightline.bridge.directory import Directory
from weightline.bridge.name_server import NameServer
from weightline.bridge.rules import Rule, Scaling
from weightline.bridge.scaler import Scaler


class Scene:
    """Each replica is an address that answers with its own address, and has the metric `busy`."""

    def __init__(self, edge: Edge, stack: AsyncExitStack) -> None:
        self.edge, self.directory, self._stack = edge, Directory(), stack
        self.unscraped: set[str] = set()

    async def _answer(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        own = "{}:{}".format(*writer.get_extra_info("sockname"))
        with closing(writer), suppress(OSError, EOFError):
            is_scrape = (await reader.readuntil(b"\r\n\r\n")).startswith(b"GET /metrics")
            if own not in self.unscraped:
                writer.write(b"HTTP/1.0 200 OK\r\n\r\n" + (b"busy 1\n" if is_scrape else own.encode()))

    async def replicas(self, count: int) -> list[str]:
        """They share one port, so that they take none that another test has just found free."""
        port = self._stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
        hosts = [f"127.9.{n // 250}.{1 + n % 250}" for n in range(count)]
        for host in hosts:
            self._stack.callback((await asyncio.start_server(self._answer, host, port)).close)
        return [f"{host}:{port}" for host in hosts]

    async def start(self, program: str, endpoints: list[str], **how: str) -> None:
        directory_of({"chat": endpoints}, self.directory)
        self._port = self.edge.ports[program]
        await asyncio.to_thread(lambda: self._stack.enter_context(getattr(self.edge, program)(**how)))

    async def round(self, count: int) -> set[str]:
        return await asyncio.to_thread(
            lambda: {request(self._port, "/chat/")[1].decode() for _ in range(count)}
        )

    async def until_it_reaches(self, endpoints: list[str]) -> None:
        """A router may begin its turns anew with each list, so the rounds add up."""
        reached: set[str] = set()
        async with asyncio.timeout(PATIENCE_S):
            while reached != set(endpoints):
                latest = await self.round(len(endpoints))
                reached = reached | latest if latest <= set(endpoints) else set()


@pytest.fixture
async def scene(tmp_path: Path) -> AsyncIterator[Scene]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    async with AsyncExitStack() as stack:
        scene = Scene(edge := Edge(tmp_path, tmp_path), stack)
        await stack.enter_async_context(NameServer(scene.directory).listening("127.0.0.1", edge.ports["dns"]))
        lists = test_utils.TestServer(discovery.application(scene.directory), port=edge.ports["bridge"])
        await stack.enter_async_context(lists)
        yield scene


@pytest.mark.parametrize("router", ["haproxy", "nginx", "traefik"])
async def test_each_of_a_thousand_replicas_gets_requests_also_through_a_roll(scene: Scene, router: str):
    endpoints = await scene.replicas(1500)
    await scene.start(router, endpoints[:40])
    for serving in endpoints[:40], endpoints[:1250], endpoints[500:]:
        directory_of({"chat": serving}, scene.directory)
        await scene.until_it_reaches(serving)


async def test_parts_reach_more_replicas_than_one_answer_holds(scene: Scene):
    def in_parts(line: re.Match[str]) -> str:
        return "".join(line[0].replace("replica", f"p{n}-").replace("_tcp", f"_{n}-of-3") for n in (1, 2, 3))

    settings = re.sub(".*server-template.*\n", in_parts, scene.edge.from_guide("defaults"))
    await scene.start("haproxy", endpoints := await scene.replicas(2500), settings=settings)
    await scene.until_it_reaches(endpoints)


async def test_an_answer_that_is_too_small_has_the_replicas_that_fit(scene: Scene, caplog):
    settings = scene.edge.from_guide("defaults").replace("65535", "8192")
    await scene.start("haproxy", endpoints := await scene.replicas(300), settings=settings)
    async with asyncio.timeout(PATIENCE_S):
        while len(await scene.round(300) & set(endpoints)) < 200:
            await asyncio.sleep(0.1)
    assert sum("of the 300 replicas" in each for each in caplog.messages) == 1


async def test_the_count_falls_only_once_prometheus_has_scraped_every_replica(scene: Scene):
    endpoints, client = await scene.replicas(300), ScriptedClient(deployment(300))
    scene.unscraped = set(endpoints[:3])
    await scene.start("prometheus", endpoints)
    rules = {"chat": Rule(max=300, query="sum by (deployment) (busy)", target=3, calm_s=0.1)}
    scaling = Scaling(f"http://127.0.0.1:{scene.edge.ports['prometheus']}", 0.1, deployments=rules)

    def demand() -> bytes:
        return request(scene.edge.ports["prometheus"], "/api/v1/query?query=sum(busy)")[1]

    async with asyncio.timeout(PATIENCE_S):
        while b'"297"' not in await asyncio.to_thread(demand):
            await asyncio.sleep(0.1)
    scaling_task = asyncio.create_task(Scaler(client, Directory(), scaling, lambda _: False).run())
    try:
        await until(lambda: client.reads > 10)
        assert client.writes == []
        scene.unscraped = set()
        await until(lambda: client.writes)
        assert client.writes[0] == ("chat", 100)
    finally:
        scaling_task.cancel()


async def test_nginx_finds_a_deployment_whose_name_has_a_dot(scene: Scene):
    await scene.start("nginx", [], name="llama-3.1")
    directory_of({"llama-3.1": (endpoints := await scene.replicas(2))}, scene.directory)
    await scene.until_it_reaches(endpoints)
