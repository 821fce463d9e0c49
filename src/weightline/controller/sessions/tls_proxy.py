"""A process that does a controller's handshakes and encryption, and passes it the plain bytes in batches.

Run as `python -m weightline.controller.sessions.tls_proxy NODE CREDENTIALS LISTENER_FD LINE_FD`.
"""

import asyncio
import gc
import itertools
import socket
import sys
from typing import cast

from msgspec import msgpack

from weightline.common.node import run_until_stopped
from weightline.net.accept_queue import AcceptQueue
from weightline.net.channel import MAX_MESSAGE_BYTES, Channel, frame
from weightline.net.pki.identity import Credentials
from weightline.net.pki.site_trust import Reception
from weightline.protocol.messages import Heartbeat

Subject = tuple[tuple[tuple[str, str], ...], ...]
Event = tuple[int, dict[str, Subject] | bytes | None]
"""A connection's number, and its certificate (it has opened), some bytes, or None (it has closed)."""

AUTHORITIES = -1
"""In place of a number, from the controller: the bytes give each visitor's authority."""
ECHO = -2
"""Likewise. The proxy sends the bytes back, behind all that it had received by then."""
HEARTBEAT = frame(Heartbeat())
HEARTBEAT_WAIT_S = 0.02
"""Heartbeats are batched for this long, so that thousands a second wake the controller only a few times."""
BATCH_BYTES = 32 * 1024
"""Well within the socket's buffer, so that a commit's orders leave while the rest of it is being applied."""
_decoder = msgpack.Decoder(list[Event])


class ProxyChannel(Channel[list[Event]]):
    """Either end of the private socket between a controller and one of its proxies."""

    max_backlog_bytes = 1024**3

    def __init__(self) -> None:
        super().__init__(_decoder, None)
        self._loop = asyncio.get_running_loop()
        self._batch: list[Event] = []
        self._batch_bytes = 0
        self._hurried = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def post(self, number: int, content: dict[str, Subject] | bytes | None, wait_s: float = 0.0) -> None:
        if wait_s and not self._batch:
            self._loop.call_later(wait_s, self._flush)
        elif not wait_s and not self._hurried:
            self._hurried = True
            self._loop.call_soon(self._flush)
        self._batch.append((number, content))
        self._batch_bytes += len(content or "")
        if self._batch_bytes > BATCH_BYTES:
            self._flush()

    def _flush(self) -> None:
        batch, self._batch, self._batch_bytes, self._hurried = self._batch, [], 0, False
        if batch:
            self.send(batch)


class _Caller(asyncio.Protocol):
    def __init__(self, number: int, line: ProxyChannel, transports: dict[int, asyncio.Transport]) -> None:
        self._number = number
        self._line = line
        self._transports = transports

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transports[self._number] = cast(asyncio.Transport, transport)
        self._line.post(
            self._number, {"subject": Reception.subject_of(transport.get_extra_info("ssl_object"))}
        )

    def data_received(self, data: bytes) -> None:
        self._line.post(self._number, data, HEARTBEAT_WAIT_S if data == HEARTBEAT else 0.0)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._transports.pop(self._number, None):
            self._line.post(self._number, None)


async def serve(credentials: Credentials, listener: socket.socket, to_controller: socket.socket) -> None:
    """Ends when the controller hangs up."""
    transports: dict[int, asyncio.Transport] = {}
    reception = Reception(credentials)

    def deliver(events: list[Event]) -> None:
        for number, content in events:
            if number == AUTHORITIES and isinstance(content, bytes):
                reception.admit(msgpack.decode(content, type=dict[str, str]))
            elif number == ECHO:
                line.post(ECHO, content, HEARTBEAT_WAIT_S)
            transport = transports.get(number)
            if transport is None or transport.is_closing():
                continue
            if not isinstance(content, bytes):
                transport.close()
            elif transport.get_write_buffer_size() > MAX_MESSAGE_BYTES:
                transport.abort()
            else:
                transport.write(content)

    line, hung_up, numbers = ProxyChannel(), asyncio.Event(), itertools.count()
    line.on_message, line.on_close = deliver, hung_up.set
    await asyncio.get_running_loop().connect_accepted_socket(lambda: line, to_controller)
    accept_queue = AcceptQueue(listener, reception.context, lambda: _Caller(next(numbers), line, transports))
    try:
        await hung_up.wait()
    finally:
        accept_queue.close()


if __name__ == "__main__":
    node, folder, *descriptors = sys.argv[1:]
    gc.freeze()
    sockets = [socket.socket(fileno=int(descriptor)) for descriptor in descriptors]
    run_until_stopped(node, lambda: serve(Credentials(folder), *sockets))
