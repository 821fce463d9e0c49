"""Serving machines of other sites, each for as long as a controller of this one keeps saying so."""

import asyncio
import logging
import socket
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress

from weightline.common import threads
from weightline.net.channel import split_address
from weightline.net.listening import listening_socket
from weightline.records.crossings import Passage, Visit
from weightline.records.reasons import Code, WeightlineError
from weightline.transfer.border.bond import LANE_WAIT_S, MAGIC, OPENING, Bond
from weightline.transfer.border.relaying import relay_origin, relay_peer
from weightline.transfer.frames import ProtocolError
from weightline.transfer.stream import Stream
from weightline.transfer.upload import HANDSHAKE_S, Upload, Uploads
from weightline.transfer.wire import KEEPALIVE_S, MAX_MESSAGE_BYTES, message_in

log = logging.getLogger(__name__)

MAX_OPENING = 1024
"""The most connections that have yet to say which bond they belong to."""
FIRST_LANE_S = 2.0
"""How far a lane may overtake the one that begins its bond."""
MAX_STRANGERS = 128
"""The most bonds that have yet to show a certificate."""
MAX_VISITS_OF_A_SITE = 64
RENEW_S = 0.5
PASSAGE_S = 4.0
"""A visit ends if no controller has confirmed it for so long, since its site may have been removed."""

Ask = Callable[[Visit, str, bool], Awaitable[Passage]]
"""Gets a visit, the visitor's credential, and whether it has been admitted before. It may never return."""


class Gateway:
    """Use it from the event loop."""

    def __init__(self, uploads: Uploads, ask: Ask) -> None:
        self._uploads = uploads
        self._context = uploads.context
        self._ask = ask
        self._bonds: dict[bytes, Bond] = {}
        self._visits = Counter[str]()
        self._opening = 0
        self._tasks: set[asyncio.Task[None]] = set()

    def listen(self, address: str) -> None:
        try:
            listener = listening_socket(*split_address(address))
        except WeightlineError as error:
            raise WeightlineError(Code.BAD_CONFIG, f"{error}; change `listen_gateway`") from None
        listener.setblocking(False)
        self._spawn(self._accept(listener))

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _spawn(self, work: Awaitable[None]) -> None:
        self._tasks.add(task := asyncio.ensure_future(work))
        task.add_done_callback(self._tasks.discard)

    async def _accept(self, listener: socket.socket) -> None:
        with listener:
            while True:
                try:
                    connection, _ = await asyncio.get_running_loop().sock_accept(listener)
                except OSError as error:
                    log.warning("cannot accept a machine of another site: %s", error)
                    await asyncio.sleep(KEEPALIVE_S)
                    continue
                if self._opening < MAX_OPENING:
                    self._opening += 1
                    self._spawn(self._take(connection))
                else:
                    connection.close()

    async def _take(self, connection: socket.socket) -> None:
        """Adds it to its bond. The first of a bond then sees the visit through."""
        try:
            with connection:
                token, number = await self._opening_of(connection)
                is_new = token not in self._bonds
                if is_new and len(self._bonds) - self._visits.total() >= MAX_STRANGERS:
                    return
                bond = Bond() if is_new else self._bonds[token]
                bond.add(number, socket.socket(fileno=connection.detach()))
            if is_new:
                bond.start()
                self._bonds[token] = bond
                try:
                    await self._host(bond)
                finally:
                    del self._bonds[token]
        except PermissionError as error:
            log.warning("refused a machine of another site: %s", error)
        except OSError as error:
            log.debug("a connection from another site ended: %s", error)

    async def _opening_of(self, connection: socket.socket) -> tuple[bytes, int]:
        data = b""
        try:
            async with asyncio.timeout(LANE_WAIT_S):
                while lacking := OPENING.size - len(data):
                    if not (more := await asyncio.get_running_loop().sock_recv(connection, lacking)):
                        raise ConnectionResetError("the connection was closed")
                    data += more
            magic, token, number = OPENING.unpack(data)
            if magic != MAGIC:
                raise ProtocolError("it is not an agent")
            async with asyncio.timeout(FIRST_LANE_S):
                while number and token not in self._bonds:
                    await asyncio.sleep(FIRST_LANE_S / 50)
        finally:
            self._opening -= 1
        return token, number

    async def _host(self, bond: Bond) -> None:
        stream, visit = await threads.in_thread("gateway", self._greet, bond)
        try:
            passage = await self._passage(stream, visit, False)
            if self._visits[visit.site] >= MAX_VISITS_OF_A_SITE:
                raise ConnectionRefusedError(f"{visit.site} has too many connections")
        except BaseException:
            stream.close()
            raise
        bond.on_bytes = lambda _, sent_bytes: self._context.streams.tally.add(visit.site, 0, sent_bytes)
        self._visits[visit.site] += 1
        watching = asyncio.create_task(self._watch(stream, visit))
        try:
            await threads.in_thread("gateway", self._serve, stream, passage)
        finally:
            self._visits[visit.site] -= 1
            watching.cancel()
            stream.abort()

    def _greet(self, bond: Bond) -> tuple[Stream, Visit]:
        stream = self._context.streams.accept_stranger(bond, HANDSHAKE_S)
        try:
            if not isinstance(visit := message_in(stream.receive_one(MAX_MESSAGE_BYTES)), Visit):
                raise ProtocolError(f"unexpected {visit!r}")
        except BaseException:
            stream.close()
            raise
        return stream, visit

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
            with suppress(OSError):
                while True:
                    await asyncio.sleep(RENEW_S - time.monotonic() % RENEW_S)
                    await self._passage(stream, visit, True)
        finally:
            stream.abort()

    def _serve(self, stream: Stream, passage: Passage) -> None:
        files = {file.digest: file for file in passage.files}
        with closing(stream):
            if passage.source is None:
                relay_origin(self._context, stream, files)
            elif passage.source.name == self._context.config.name:
                Upload(self._uploads, stream, files).run()
            else:
                relay_peer(self._context, stream, files, passage.source)
