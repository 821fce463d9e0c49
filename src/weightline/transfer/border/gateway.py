"""The port that machines of other sites dial. It joins their connections into bonds."""

import asyncio
import logging
import socket

from weightline.common import threads
from weightline.net.channel import split_address
from weightline.net.listening import listening_socket
from weightline.records.crossings import Visit
from weightline.records.reasons import Code, WeightlineError
from weightline.transfer.border.bond import LANE_WAIT_S, MAGIC, OPENING, Bond
from weightline.transfer.border.visits import Visits
from weightline.transfer.frames import ProtocolError
from weightline.transfer.stream import Stream, Streams
from weightline.transfer.upload import HANDSHAKE_S
from weightline.transfer.wire import KEEPALIVE_S, MAX_MESSAGE_BYTES, message_in

log = logging.getLogger(__name__)

MAX_OPENING = 1024
"""The most connections that have yet to say which bond they belong to."""
FIRST_LANE_S = 2.0
"""How far a lane may overtake the one that begins its bond."""
MAX_STRANGERS = 128
"""The most bonds that have yet to be admitted."""


class Gateway:
    """Use it from the event loop."""

    def __init__(self, streams: Streams, visits: Visits) -> None:
        self._streams = streams
        self._visits = visits
        self._bonds: dict[bytes, Bond] = {}
        self._opening = self._strangers = 0

    def listen(self, address: str) -> None:
        try:
            listener = listening_socket(*split_address(address))
        except WeightlineError as error:
            raise WeightlineError(Code.BAD_CONFIG, f"{error}; change `listen_gateway`") from None
        listener.setblocking(False)
        self._visits.spawn(self._accept(listener))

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
                    self._visits.spawn(self._take(connection))
                else:
                    connection.close()

    async def _take(self, connection: socket.socket) -> None:
        """Adds it to its bond. The first of a bond then sees the visit through."""
        try:
            with connection:
                token, number = await self._opening_of(connection)
                is_new = token not in self._bonds
                if is_new and self._strangers >= MAX_STRANGERS:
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
        self._strangers += 1
        try:
            stream, visit = await threads.in_thread("gateway", self._greet, bond)
            passage = await self._visits.admit(stream, visit)
        finally:
            self._strangers -= 1
        await self._visits.see_through(stream, visit, passage)

    def _greet(self, bond: Bond) -> tuple[Stream, Visit]:
        stream = self._streams.accept_stranger(bond, HANDSHAKE_S)
        try:
            if not isinstance(visit := message_in(stream.receive_one(MAX_MESSAGE_BYTES)), Visit):
                raise ProtocolError(f"unexpected {visit!r}")
        except BaseException:
            stream.close()
            raise
        return stream, visit
