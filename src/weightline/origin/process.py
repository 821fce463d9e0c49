"""The stand-in origin as a process."""

import asyncio
import logging
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager
from urllib.parse import urlsplit

from aiohttp import web

from weightline.common.config import OriginConfig
from weightline.common.node import announce_ready, run_until_stopped
from weightline.net.listening import BACKLOG, listening_sockets
from weightline.net.pki.identity import Credentials
from weightline.origin.server import BLOCK_BYTES, StandIn
from weightline.records.reasons import Code, WeightlineError

log = logging.getLogger(__name__)

_DISK_THREADS = 48
"""They mostly wait for the disk, and syncs that wait together share one journal commit."""


def run(config: OriginConfig) -> None:
    run_until_stopped("origin", lambda: _run(config))


async def _run(config: OriginConfig) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_DISK_THREADS))
    async with serve(config) as url:
        log.info("serving", extra={"url": url})
        announce_ready()
        await asyncio.Event().wait()


@asynccontextmanager
async def serve(config: OriginConfig) -> AsyncIterator[str]:
    """Yields the URL, which has the real port if the configuration says 0."""
    address = urlsplit(f"//{config.listen}")
    # The port first: a second process must not clear the drafts of one that is running.
    listeners = listening_sockets(address.hostname or "", address.port or 0)
    try:
        tls = Credentials(config.credentials).https_context() if config.credentials else None
        server = web.Server(StandIn(config).handle, access_log=None, read_bufsize=BLOCK_BYTES)
    except OSError as error:
        raise WeightlineError(Code.BAD_CONFIG, f"cannot start the origin: {error}") from None
    runner = web.ServerRunner(server, shutdown_timeout=0.2)
    await runner.setup()
    for listener in listeners:
        await web.SockSite(runner, listener, ssl_context=tls, backlog=BACKLOG).start()
    try:
        yield f"{'https' if tls else 'http'}://{config.listen.rpartition(':')[0]}:{runner.addresses[0][1]}"
    finally:
        await runner.cleanup()
