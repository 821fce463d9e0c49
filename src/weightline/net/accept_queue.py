"""Accepting TLS connections at a pace that survives the whole fleet knocking at once."""

import asyncio
import select
import socket
import ssl
import struct
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress

HANDSHAKES_A_TURN = 8
"""The handshakes begun in one turn of the loop.

Each costs over a millisecond, and heartbeats must be answered in between.
"""
MAX_UNFINISHED = 100
"""The most handshakes under way.

The callers' replies can all arrive in one turn, and each costs another millisecond.
"""
UNFINISHED_COUNTS_S = 1.0
"""An unfinished handshake counts only for this long, so that stuck callers cannot block others."""
FULL_POLL_S = 0.002
STALE_S = 0.4
"""A caller that has waited this long is about to try another controller."""
STARVED_STALE_S = 2.0
"""The handshake and the answer will take seconds more."""
HANDSHAKE_TIMEOUT_S = 10.0
_TCP_INFO = struct.Struct("=44xI4xI")
"""`tcpi_last_data_sent` and `tcpi_last_data_recv`, each in milliseconds ago."""


class AcceptQueue:
    """A queue of TLS callers. It serves the newest first, and drops those that are stale or have hung up.

    First come, first served collapses: each handshake would be for a caller that has given up.
    """

    def __init__(
        self,
        listener: socket.socket,
        context: ssl.SSLContext,
        make: Callable[[], asyncio.Protocol],
        stale_s: float | None = None,
        pause_s: Callable[[], float] = lambda: 0.0,
        is_starved: Callable[[], bool] = lambda: False,
    ) -> None:
        """`pause_s` gives the time that is left to other work after every HANDSHAKES_A_TURN callers.

        While `is_starved`, the process gets little of a core, so it shakes one hand in each turn.
        """
        self._is_starved = is_starved
        self._stale_s = stale_s or STALE_S
        self._pause_s = pause_s
        self._listener = listener
        listener.setblocking(False)
        self._context = context
        self._make = make
        self._loop = asyncio.get_running_loop()
        self._waiting: deque[tuple[float, socket.socket]] = deque()
        self._unfinished: dict[socket.socket, float] = {}
        """When each recent handshake began, oldest first."""
        self._arrived_at: dict[int, float] = {}
        """By descriptor, when each connection reached this host. It is kept until the first request."""
        self._knocked = asyncio.Event()
        self._tasks = {asyncio.create_task(self._admit())}
        self._loop.add_reader(listener, self._accept_all)

    def close(self) -> None:
        if self._listener.fileno() >= 0:
            self._loop.remove_reader(self._listener)
            self._listener.close()
        for task in self._tasks:
            task.cancel()
        while self._waiting:
            self._waiting.pop()[1].close()

    def waited_s(self, caller: socket.socket) -> float:
        """Like `unread_s`, but a connection's first request has also waited for the handshake."""
        if (arrived_at := self._arrived_at.pop(caller.fileno(), None)) is None:
            return unread_s(caller)
        sent_s, received_s = _since_last_data_s(caller)
        # The caller's own pause between the handshake and its request does not count.
        return time.monotonic() - arrived_at - max(0.0, sent_s - received_s)

    def _accept_all(self) -> None:
        with suppress(OSError):
            while True:
                caller = self._listener.accept()[0]
                self._arrived_at[caller.fileno()] = time.monotonic() - unread_s(caller)
                self._waiting.append((self._loop.time(), caller))
        self._knocked.set()

    async def _admit(self) -> None:
        while await self._knocked.wait():
            now, unfinished = self._loop.time(), self._unfinished
            while unfinished and now - next(iter(unfinished.values())) > UNFINISHED_COUNTS_S:
                del unfinished[next(iter(unfinished))]
            most, stale_s = (1, STARVED_STALE_S) if self._is_starved() else (HANDSHAKES_A_TURN, self._stale_s)
            room = min(most, MAX_UNFINISHED - len(unfinished))
            begun = 0
            while self._waiting and begun < room:
                _, caller = self._waiting.pop()
                if _has_hung_up(caller):
                    caller.close()
                    continue
                begun += 1
                unfinished[caller] = now
                task = asyncio.create_task(self._shake_hands(caller))
                self._tasks.add(task)
                task.add_done_callback(self._tasks.discard)
            while self._waiting and now - self._waiting[0][0] > stale_s:
                self._waiting.popleft()[1].close()
            if not self._waiting:
                self._knocked.clear()
            await asyncio.sleep(self._pause_s() * begun / HANDSHAKES_A_TURN if room else FULL_POLL_S)

    async def _shake_hands(self, caller: socket.socket) -> None:
        with suppress(OSError):
            caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await self._loop.connect_accepted_socket(
                self._make, caller, ssl=self._context, ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S
            )
        self._unfinished.pop(caller, None)


def unread_s(caller: socket.socket) -> float:
    """How long ago the caller's latest bytes reached this host. A busy process reads them much later."""
    return _since_last_data_s(caller)[1]


def _since_last_data_s(caller: socket.socket) -> tuple[float, float]:
    try:
        info = caller.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    except OSError:  # It has just closed.
        return 0.0, 0.0
    sent_ms, received_ms = _TCP_INFO.unpack(info)
    return sent_ms / 1000, received_ms / 1000


def _has_hung_up(caller: socket.socket) -> bool:
    poll = select.poll()
    poll.register(caller, select.POLLRDHUP)
    return bool(poll.poll(0))
