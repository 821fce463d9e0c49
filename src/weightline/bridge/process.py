"""Runs the bridge's parts together."""

import asyncio
import gc
import logging
import threading
from contextlib import AsyncExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from aiohttp import web

from weightline.bridge import discovery
from weightline.bridge.directory import Directory
from weightline.bridge.last_list import LastList
from weightline.bridge.rules import Scaling
from weightline.bridge.scaler import Scaler
from weightline.bridge.waker import Waker
from weightline.client import Client
from weightline.common.node import announce_ready
from weightline.net.listening import listening_socket

FIRST_LIST_S = 2.0
"""How long the catalog has before the saved list is used. That may be far older than the routers' own."""

log = logging.getLogger(__name__)


@dataclass
class Bridge:
    client: Client
    last_list: LastList
    scaling: Scaling
    listen: tuple[str, int]
    advertised: str
    dns: tuple[str, int] | None
    endpoints_dir: Path | None

    async def run(self) -> None:
        directory, loop = Directory(), asyncio.get_running_loop()
        waker = Waker(self.client, directory, self.scaling)
        threading.Thread(target=directory.follow, args=(self.client, loop), daemon=True).start()
        async with AsyncExitStack() as given_ports, AsyncExitStack() as stack:
            # These come before the waker's free ports, which could otherwise be the same.
            listener = given_ports.enter_context(listening_socket(*self.listen))
            if self.dns:
                from weightline.bridge.name_server import NameServer

                await given_ports.enter_async_context(NameServer(directory).listening(*self.dns))
            earlier = self.last_list.saved.stand_ins
            await stack.enter_async_context(waker.listening(self.listen[0], self.advertised, earlier))
            # The next bridge needs them while the waker is still finishing its requests.
            stack.push_async_callback(given_ports.aclose)
            tasks = await stack.enter_async_context(asyncio.TaskGroup())
            tasks.create_task(Scaler(self.client, directory, self.scaling, waker.is_in_use).run())
            await self._first_list(directory)
            tasks.create_task(self.last_list.keep(directory))
            if self.endpoints_dir:
                tasks.create_task(discovery.write_files(directory, self.endpoints_dir))
            runner = web.AppRunner(discovery.application(directory), access_log=None, shutdown_timeout=1)
            await runner.setup()
            stack.push_async_callback(runner.cleanup)
            await web.SockSite(runner, listener).start()
            log.info("listening on %s:%d", *self.listen)
            announce_ready()
            # Large answers would otherwise set off full collections, of 20 ms each.
            gc.freeze()
            gc.set_threshold(50_000, 20, 100)
            await asyncio.Future()

    async def _first_list(self, directory: Directory) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(FIRST_LIST_S):
                while not directory.is_known:
                    await directory.changed.wait()
        self.last_list.fill_in(directory)
        if directory.refusal and not directory.is_known:
            raise directory.refusal
