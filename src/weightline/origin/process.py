"""The stand-in origin as a process."""

import asyncio
import logging
import signal
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager
from urllib.parse import urlsplit

import uvloop
from aiohttp import web

from weightline.origin.server import BLOCK_BYTES, StandIn
from weightline.protocol import logs
from weightline.protocol.config import OriginConfig
from weightline.protocol.identity import Credentials
from weightline.records.reasons import Code, WeightlineError

log = logging.getLogger(__name__)

_DISK_THREADS = 48
"""They mostly wait for the disk, and syncs that wait together share one journal commit."""


def run(config: OriginConfig) -> None:
    logs.configure("origin")
    uvloop.run(_run(config))


async def _run(config: OriginConfig) -> None:
    loop = asyncio.get_running_loop()
    loop.set_default_executor(ThreadPoolExecutor(_DISK_THREADS))
    stopping = asyncio.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(number, stopping.set)
    async with serve(config) as url:
        log.info("serving", extra={"url": url})
        await stopping.wait()


@asynccontextmanager
async def serve(config: OriginConfig) -> AsyncIterator[str]:
    """Yields the URL, which has the real port if the configuration says 0."""
    address = urlsplit(f"//{config.listen}")
    try:
        tls = Credentials(config.credentials).https_context() if config.credentials else None
        server = web.Server(StandIn(config).handle, access_log=None, read_bufsize=BLOCK_BYTES)
        runner = web.ServerRunner(server, shutdown_timeout=0.2)
        await runner.setup()
        await web.TCPSite(runner, address.hostname, address.port, ssl_context=tls, backlog=2048).start()
    except OSError as error:
        raise WeightlineError(
            Code.BAD_CONFIG, f"cannot serve {config.dir} on {config.listen}: {error}"
        ) from None
    try:
        yield f"{'https' if tls else 'http'}://{config.listen.rpartition(':')[0]}:{runner.addresses[0][1]}"
    finally:
        await runner.cleanup()
