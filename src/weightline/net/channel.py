"""Typed messages over a mutually authenticated connection."""

import asyncio
import ssl
from collections.abc import Callable
from typing import Generic, TypeVar, cast

from msgspec import msgpack

from weightline.net import lookup, loss
from weightline.net.pki.identity import Identity, Role

In = TypeVar("In")

MAX_MESSAGE_BYTES = 64 * 1024 * 1024
_encode = msgpack.Encoder().encode


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


def frame(message: object) -> bytes:
    body = _encode(message)
    return len(body).to_bytes(4) + body


class Channel(asyncio.Protocol, Generic[In]):
    """One connection, which carries length-prefixed MessagePack.

    It uses callbacks and not tasks, because a controller holds thousands of these.
    """

    peer: Identity
    max_backlog_bytes = MAX_MESSAGE_BYTES

    def __init__(
        self,
        decoder: "msgpack.Decoder[In]",
        peer_role: Role | None,
        on_open: "Callable[[Channel[In]], None] | None" = None,
    ) -> None:
        self.on_message: Callable[[In], None] = lambda _: None
        self.on_close: Callable[[], None] = lambda: None
        self.closed = False
        self.decoder = decoder
        self._peer_role = peer_role
        self._on_open = on_open
        self._received = bytearray()
        self._ended = False

    def send(self, *messages: object) -> None:
        self.send_framed(b"".join(map(frame, messages)))

    def send_framed(self, frames: bytes) -> None:
        if not self.closed:
            self._write(frames)

    def close(self) -> None:
        if not self.closed:
            self.closed = True
            self._release()
            self.on_close()

    @property
    def arriving_bytes(self) -> int:
        """How much has come of a message that is not yet whole."""
        received = self._received
        return len(received) if len(received) < 4 + int.from_bytes(received[:4]) else 0

    def segment_counts(self) -> loss.Counts:
        """The TCP segments lost and sent. They are known only for a connection that this end dialled."""
        try:
            return loss.counts_of(self._transport.get_extra_info("socket"))
        except (OSError, AttributeError):  # It has just closed.
            return 0, 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.peer = Identity.of_certificate(transport.get_extra_info("peercert"))
        if self._peer_role not in (None, self.peer.role):
            self.close()
        elif self._on_open:
            self._on_open(self)

    def data_received(self, data: bytes) -> None:
        self._received += data
        self._read()

    def connection_lost(self, exc: Exception | None) -> None:
        self._ended = True
        self._read()

    def _read(self) -> None:
        received = self._received
        while len(received) >= 4 and not self.closed:
            end = 4 + int.from_bytes(received[:4])
            if end > MAX_MESSAGE_BYTES:
                return self.close()
            if len(received) < end:
                break
            body = received[4:end]
            del received[:end]
            self.on_message(self.decoder.decode(body))
        if self._ended:
            self.close()
        return None

    def _write(self, frames: bytes) -> None:
        if not self._transport.is_closing():
            self._transport.write(frames)
        # A peer this far behind is stuck. Whatever it missed is sent afresh when it reconnects.
        if not self._ended and self._transport.get_write_buffer_size() > self.max_backlog_bytes:
            self._transport.abort()

    def _release(self) -> None:
        self._transport.close()


async def connect(
    address: str, context: ssl.SSLContext, make: Callable[[], Channel[In]], timeout_s: float = 5.0
) -> Channel[In]:
    """Raises OSError. Reaching the address and the handshake have `timeout_s` each, after the look-up.

    Cancelling a handshake would waste the other side's work, and can make uvloop write to a closed socket.
    """
    loop, channel = asyncio.get_running_loop(), make()
    host, port = split_address(address)
    plain, idle = await _reach(host, port, timeout_s)
    secure = None
    if not plain.is_closing():
        lookup.keep_alive(plain.get_extra_info("socket"))
        secure = await loop.start_tls(
            plain, idle, context, server_hostname=host, ssl_handshake_timeout=timeout_s
        )
    if secure is None or secure.is_closing():
        raise ConnectionResetError(f"{address} closed the connection")
    secure.set_protocol(channel)
    channel.connection_made(secure)
    if channel.closed:
        raise ConnectionError(f"{address} has the wrong role")
    return channel


async def _reach(host: str, port: int, timeout_s: float) -> tuple[asyncio.Transport, asyncio.Protocol]:
    loop, errors = asyncio.get_running_loop(), []
    for address, limit_s in lookup.with_time_limits(await lookup.resolve_async(host), timeout_s):
        try:
            async with asyncio.timeout(limit_s):
                connection = await loop.create_connection(asyncio.Protocol, address, port)
        except OSError as error:
            errors.append(error)
        else:
            lookup.note_reached(host, address)
            return connection
    raise errors[0]
