"""The stand-in origin as a process."""

import asyncio
import logging
import sys
import threading
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from urllib.parse import urlsplit

from weightline.common.config import OriginConfig
from weightline.common.node import announce_ready, run_until_stopped
from weightline.common.threads import in_thread
from weightline.net.listening import listening_socket
from weightline.net.pki.identity import Credentials
from weightline.origin.folders import answering
from weightline.origin.http_server import HttpServer
from weightline.origin.server import StandIn
from weightline.records.reasons import Code, WeightlineError

log = logging.getLogger(__name__)


def run(config: OriginConfig, kind: type[StandIn] = StandIn) -> None:
    # Each thread that waits for the interpreter lock wakes this often, and a thousand would fill the cores.
    sys.setswitchinterval(0.05)
    run_until_stopped("origin", lambda: _run(config, kind))


async def _run(config: OriginConfig, kind: type[StandIn]) -> None:
    async with serve(config, kind) as url:
        log.info("serving", extra={"url": url})
        announce_ready()
        await asyncio.Event().wait()


@asynccontextmanager
async def serve(config: OriginConfig, kind: type[StandIn] = StandIn) -> AsyncIterator[str]:
    """Yields the URL, which has the real port if the configuration says 0."""
    address = urlsplit(f"//{config.listen}")
    # The port first: a second process must not clear the drafts of one that is running.
    with listening_socket(address.hostname or "", address.port or 0) as listener:
        try:
            tls = Credentials(config.credentials).https_context() if config.credentials else None
            server = HttpServer(listener, tls, await in_thread("origin", answering, config, kind))
        except OSError as error:
            raise WeightlineError(Code.BAD_CONFIG, f"cannot start the origin: {error}") from None
        stop = threading.Event()
        serving = asyncio.create_task(in_thread("origin", server.serve, stop))
        try:
            host = config.listen.rpartition(":")[0]
            yield f"{'https' if tls else 'http'}://{host}:{listener.getsockname()[1]}"
        finally:
            stop.set()
            await serving
