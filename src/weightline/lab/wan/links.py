"""Passes one connection between two places, as a long and narrow path would."""

import asyncio
import math
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from weightline.common.rate_limiter import RateLimiter
from weightline.lab.cuts.switch import POLL_S, PartitionSwitch
from weightline.net.channel import split_address

_TURN_S = 0.005
"""Connections take turns of this long on a link, so that a message waits little behind bulk traffic."""
_TURN_BYTES = (4 * 1024, 256 * 1024)
_BUFFER_BYTES = 128 * 1024
"""For each socket and direction. More would let a sender run further ahead of a narrow link."""
_MOST_IN_FLIGHT_BYTES = 64 * 1024 * 1024


@dataclass(frozen=True)
class Place:
    """A site, or the origin."""

    name: str
    bytes_per_s: float | None
    outbound: RateLimiter
    inbound: RateLimiter
    switch: PartitionSwitch | None
    """The origin has none here, since it obeys its own."""


class Direction:
    """One direction of one connection."""

    def __init__(
        self, sender: Place, receiver: Place, flow_bytes_per_s: float | None, delay_s: float
    ) -> None:
        self.delay_s = delay_s
        self.on_read: Callable[[bytes], None] = lambda data: None
        self.on_delivered: Callable[[int], None] = lambda count: None
        self._sender, self._receiver = sender, receiver
        self._limiters = (RateLimiter(flow_bytes_per_s), sender.outbound, receiver.inbound)
        rate = min(filter(None, (flow_bytes_per_s, sender.bytes_per_s, receiver.bytes_per_s, math.inf)))
        self._turn_bytes = int(min(max(rate * _TURN_S, _TURN_BYTES[0]), _TURN_BYTES[1]))
        # Enough to keep the path full. Beyond that, a receiver that does not read holds up the sender.
        self._window_bytes = min(2 * rate * (delay_s + 4 * _TURN_S), _MOST_IN_FLIGHT_BYTES) + _BUFFER_BYTES
        self._in_flight: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()
        self._in_flight_bytes = 0
        self._delivered = asyncio.Event()

    async def travel(self) -> None:
        """Takes as long as a packet does."""
        await asyncio.sleep(self.delay_s)
        await self._until_open()

    async def carry(self, source: socket.socket, target: socket.socket) -> None:
        """Returns once the end of the stream has been delivered. Raises OSError if the target has gone."""
        sending = asyncio.create_task(self._send(source))
        try:
            await self._deliver(target)
        finally:
            sending.cancel()
            await asyncio.gather(sending, return_exceptions=True)

    async def _send(self, source: socket.socket) -> None:
        loop, data = asyncio.get_running_loop(), b"."
        while data:
            while self._in_flight_bytes > self._window_bytes:
                self._delivered.clear()
                await self._delivered.wait()
            try:
                data = await loop.sock_recv(source, self._turn_bytes)
            except OSError:
                data = b""
            self.on_read(data)
            await self._until_open()
            sent_at = max(time.monotonic(), *(limiter.reserve(len(data)) for limiter in self._limiters))
            self._in_flight.put_nowait((sent_at + self.delay_s, data))
            self._in_flight_bytes += len(data)
            # One turn is booked ahead, so that a late wake-up leaves the link no gap.
            await asyncio.sleep(max(0.0, sent_at - _TURN_S - time.monotonic()))

    async def _deliver(self, target: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        while True:
            arrives_at, data = await self._in_flight.get()
            while (early_s := arrives_at - time.monotonic()) > 0:
                # The loop's timers count whole milliseconds.
                await asyncio.sleep(max(early_s, 0.001))
            await self._until_open()
            if not data:
                target.shutdown(socket.SHUT_WR)
                return
            await loop.sock_sendall(target, data)
            self.on_delivered(len(data))
            self._in_flight_bytes -= len(data)
            self._delivered.set()

    async def _until_open(self) -> None:
        """A cut holds bytes, and the news of a close, as a network that drops packets does."""
        sender, receiver = self._sender.switch, self._receiver.switch
        while (sender and not sender.can_send) or (receiver and not receiver.can_receive):
            await asyncio.sleep(POLL_S)


def new_socket() -> socket.socket:
    """A listening one hands its settings on to those that it accepts."""
    made = socket.socket()
    made.setblocking(False)
    made.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
        made.setsockopt(socket.SOL_SOCKET, option, _BUFFER_BYTES)
    return made


async def connect(caller: socket.socket, address: str, there: Direction, back: Direction) -> None:
    """Carries the caller's connection to `address` until it ends, and closes it."""
    with caller, new_socket() as callee, suppress(OSError):
        # TCP's own handshake, which the caller has had with the carrier alone.
        await there.travel()
        await back.travel()
        await asyncio.get_running_loop().sock_connect(callee, split_address(address))
        # If one end has gone, what it sent before that is still delivered.
        await asyncio.gather(there.carry(caller, callee), back.carry(callee, caller), return_exceptions=True)
