"""Serving machines of other sites, each for as long as a controller of this one keeps saying so."""

import asyncio
import logging
import math
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import Future, wait
from contextlib import closing, suppress
from functools import partial

from msgspec.structs import replace

from weightline.common import threads
from weightline.records.crossings import Passage, Visit
from weightline.records.plans import Peer
from weightline.transfer.border.relaying import relay, relay_origin
from weightline.transfer.stream import Stream
from weightline.transfer.upload import HANDSHAKE_S, Upload, Uploads
from weightline.transfer.wire import KEEPALIVE_S, Keepalive, frame_of

log = logging.getLogger(__name__)

MAX_VISITS_OF_A_SITE = 64
RENEW_S = 0.5
PASSAGE_S = 4.0
"""A visit ends if no controller has confirmed it for so long, since its site may have been removed."""
CALL_S = 5.0
ORIGIN_SHUNNED_S = 15.0
"""After a failure at the origin, guests are fed for so long by any other site that holds the version."""

Ask = Callable[[Visit, str, bool], Awaitable[Passage]]
"""Gets a visit, the visitor's credential, and whether it needs no files or source. It may never return."""


class Visits:
    """Use it from the event loop."""

    def __init__(self, uploads: Uploads, ask: Ask) -> None:
        self._uploads = uploads
        self._context = uploads.context
        self._ask = ask
        self._counts = Counter[str]()
        self._awaited: dict[Future[Stream], tuple[str, str]] = {}
        """The site and version of each call that a visit waits for. Whoever removes an entry settles it."""
        self._origin_failed_at: dict[str, float] = {}
        """By version."""
        self._tasks: set[asyncio.Task[None]] = set()

    def spawn(self, work: Coroutine[None, None, None]) -> None:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def call(self, gateway: Peer, version: str) -> None:
        """Dials another site's gateway in order to send, and treats it as a visitor."""
        assert gateway.crossing
        visit = Visit(gateway.crossing.site, version, self._context.config.name)
        try:
            connect = partial(self._context.streams.connect, gateway, CALL_S, version=version)
            stream = await threads.in_thread("gateway", connect)
            await self.see_through(stream, visit, await self.admit(stream, visit))
        except OSError as error:
            log.info("a call to %s ended: %s", gateway.name, error)

    async def admit(self, stream: Stream, visit: Visit) -> Passage:
        """Raises OSError, and has then closed the stream."""
        try:
            # First who it is, since a stranger must not have the controller look for versions.
            await self._passage(stream, Visit(visit.site, ""), True)
            failed_s = time.monotonic() - self._origin_failed_at.get(visit.version, -math.inf)
            visit = replace(visit, origin_failed=failed_s < ORIGIN_SHUNNED_S)
            passage = await self._passage(stream, visit, visit.calling)
            if self._counts[visit.site] >= MAX_VISITS_OF_A_SITE:
                raise ConnectionRefusedError(f"{visit.site} has too many connections")
        except BaseException:
            stream.close()
            raise
        return passage

    async def see_through(self, stream: Stream, visit: Visit, passage: Passage) -> None:
        """Takes over an admitted stream. Raises OSError."""
        stream.bond.on_bytes = self._context.streams.tally.counter(visit.site, sends=not visit.calling)
        stream.bond.pace(visit.bytes_per_s)
        if visit.calling:
            return self._put_through(stream, visit)
        self._counts[visit.site] += 1
        watching = asyncio.create_task(self._watch(stream, visit))
        try:
            return await threads.in_thread("gateway", self._serve, stream, visit, passage)
        finally:
            self._counts[visit.site] -= 1
            watching.cancel()
            stream.abort()

    async def _passage(self, stream: Stream, visit: Visit, again: bool) -> Passage:
        """Raises OSError unless the visitor is who it says, and may have what it asks for."""
        async with asyncio.timeout(PASSAGE_S):
            passage = await self._ask(visit, stream.peer.credential, again)
        if passage.refusal:
            raise PermissionError(passage.refusal)
        stream.check_authority(passage.authority)
        return passage

    async def _watch(self, stream: Stream, visit: Visit) -> None:
        try:
            while True:
                await asyncio.sleep(RENEW_S)
                await self._passage(stream, visit, True)
        except OSError as error:
            log.warning("stopped serving %s: %s", visit.site, str(error) or "no controller confirms it")
        finally:
            stream.abort()

    def _put_through(self, stream: Stream, visit: Visit) -> None:
        for call, wanted in self._awaited.copy().items():
            if wanted == (visit.site, visit.version) and self._awaited.pop(call, None) is not None:
                return call.set_result(stream)
        return stream.close()

    def _serve(self, stream: Stream, visit: Visit, passage: Passage) -> None:
        context, files = self._context, {file.digest: file for file in passage.files}
        with closing(stream):
            if passage.caller:
                with closing(self._await_call(stream, passage.caller, visit.version)) as inner:
                    relay(context, stream, files, inner, "")
            elif passage.source is None:
                relay_origin(context, stream, files, partial(self._note_failure, visit.version))
            elif passage.source.name == context.config.name:
                Upload(self._uploads, stream, files).run()
            else:
                with closing(context.streams.connect(passage.source, HANDSHAKE_S)) as inner:
                    relay(context, stream, files, inner, passage.source.rack)

    def _note_failure(self, version: str) -> None:
        self._origin_failed_at[version] = time.monotonic()

    def _await_call(self, visitor: Stream, site: str, version: str) -> Stream:
        call, deadline = Future[Stream](), time.monotonic() + CALL_S
        self._awaited[call] = site, version
        with suppress(OSError):
            while not wait([call], KEEPALIVE_S).done and time.monotonic() < deadline:
                visitor.send([frame_of(Keepalive(), KEEPALIVE_S)])
        if self._awaited.pop(call, None):
            raise TimeoutError(f"{site} did not call")
        return call.result()
