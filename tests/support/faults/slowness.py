"""Faults that leave a node running but slow. They last long enough for the promised times to be judged."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager, AsyncExitStack, asynccontextmanager
from random import Random

from tests.support.faults.hosts import Hosts
from tests.support.faults.load import Load
from tests.support.faults.record import Entry

LASTS_S = (12, 25)
ROUND_TRIPS_MS = [100, 300, 600, 900, 2000]
LOSS_PERCENTS = [2, 10, 30]
# A hundredth of a machine's link here, and of 1 Gbit/s.
SLOW_BYTES_PER_S = [150_000, 1_250_000]
# From within a handshake to within the largest model.
TRICKLE_AFTER_BYTES = [1, 2_000, 100_000, 700_000, 2_500_000]


class Slowness:
    def __init__(self, hosts: Hosts, load: Load, rng: Random) -> None:
        self._hosts = hosts
        self._caller = load.caller
        self._rng = rng

    async def delay(self, nodes: list[str]) -> None:
        ms = self._rng.choice(ROUND_TRIPS_MS)
        step_ms, links = self._rng.choice([100, 100, ms]), self._hosts.links
        await self._suffer(
            "delay", nodes, lambda node: links[node].delayed(ms, step_ms), round_trip_ms=ms, step_ms=step_ms
        )

    async def loss(self, nodes: list[str]) -> None:
        share = self._rng.choice(LOSS_PERCENTS)
        await self._suffer("loss", nodes, lambda node: self._hosts.links[node].lossy(share), percent=share)

    async def slow_link(self, nodes: list[str]) -> None:
        rate = self._rng.choice(SLOW_BYTES_PER_S)
        await self._suffer("slow-link", nodes, lambda node: self._hosts.links[node].slow(rate), rate=rate)

    async def slow_disk(self, nodes: list[str]) -> None:
        await self._suffer("slow-disk", nodes, self._hosts.slow_disk)

    async def trickle(self, nodes: list[str]) -> None:
        after = self._rng.choice(TRICKLE_AFTER_BYTES)
        links = self._hosts.links
        async with self._applied(
            "trickle", nodes, lambda node: links[node].trickling(after), after_bytes=after
        ):
            await asyncio.sleep(max(LASTS_S))

    async def firewall(self, nodes: list[str]) -> None:
        """Peers cannot reach these machines. It notes which were dialled early on, and the last notices."""
        links = self._hosts.links
        async with self._applied("firewall", nodes, lambda node: links[node].firewalled()) as facts:
            await asyncio.sleep(10)
            # One dial is sent again after 1, 2, 3... seconds, for as long as its caller waits.
            facts["dialled"] = [node for node in nodes if await links[node].dropped_dials() >= 4]
            await asyncio.sleep(15)
            facts["notices"] = (await self._caller.insist("GET", "/v1/status"))["reply"]["notices"]

    async def _suffer(
        self,
        action: str,
        nodes: list[str],
        apply: Callable[[str], AbstractAsyncContextManager[None]],
        **details: object,
    ) -> None:
        async with self._applied(action, nodes, apply, **details):
            await asyncio.sleep(self._rng.uniform(*LASTS_S))

    @asynccontextmanager
    async def _applied(
        self,
        action: str,
        nodes: list[str],
        apply: Callable[[str], AbstractAsyncContextManager[None]],
        **details: object,
    ) -> AsyncIterator[Entry]:
        with self._caller.recorder.fault(action, *nodes, **details) as facts:
            async with AsyncExitStack() as faults:
                for node in nodes:
                    await faults.enter_async_context(apply(node))
                facts["in_effect"] = time.time()
                yield facts
                facts["mending"] = time.time()
