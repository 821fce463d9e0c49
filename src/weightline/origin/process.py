"""The stand-in origin as a process."""

import asyncio
import logging
import sys
import threading
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from html import escape
from http import HTTPStatus
from pathlib import Path
from urllib.parse import urlsplit

from msgspec.structs import replace

from weightline.common.config import OriginConfig
from weightline.common.node import announce_ready, run_until_stopped
from weightline.common.threads import in_thread
from weightline.net.listening import listening_socket
from weightline.net.pki.identity import Credentials
from weightline.origin.http_server import HttpServer, Reply, Request
from weightline.origin.known_stores import FOLDER_NOTE
from weightline.origin.server import StandIn, error_reply
from weightline.records.mirrors import SECOND_FOLDER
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


def _answering(config: OriginConfig, kind: type[StandIn]) -> Callable[[Request], Reply | None]:
    """With two folders, one that has lost its disk does not take the other along."""
    if config.mirror_dir is None:
        return kind(config).answer
    if Path(config.mirror_dir).resolve() == Path(config.dir).resolve():
        raise WeightlineError(Code.BAD_CONFIG, "`mirror_dir` is the same folder as `dir`; name another")

    def opened(folder: str, note: str) -> Callable[[Request], Reply | None]:
        try:
            return kind(replace(config, dir=folder), note).answer
        except (OSError, WeightlineError) as error:
            log.error("cannot serve %s: %s", folder, error)
            failures.append(error)
            refusal = error_reply(HTTPStatus.SERVICE_UNAVAILABLE, escape(str(error)))
            return lambda _: refusal

    failures: list[Exception] = []
    first, second = opened(config.dir, FOLDER_NOTE), opened(config.mirror_dir, "mirror-folder")
    if failures[1:]:
        raise failures[0]

    def answer(request: Request) -> Reply | None:
        if not request.path.startswith(f"{SECOND_FOLDER}/"):
            return first(request)
        request.path = request.path.removeprefix(SECOND_FOLDER)
        return second(request)

    return answer


@asynccontextmanager
async def serve(config: OriginConfig, kind: type[StandIn] = StandIn) -> AsyncIterator[str]:
    """Yields the URL, which has the real port if the configuration says 0."""
    address = urlsplit(f"//{config.listen}")
    # The port first: a second process must not clear the drafts of one that is running.
    with listening_socket(address.hostname or "", address.port or 0) as listener:
        try:
            tls = Credentials(config.credentials).https_context() if config.credentials else None
            server = HttpServer(listener, tls, _answering(config, kind))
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
