"""Accepting TLS connections at a pace that survives the whole fleet knocking at once."""

import asyncio
import select
import socket
import ssl
from collections import deque
from collections.abc import Callable
from contextlib import suppress

HANDSHAKES_A_TURN = 8
"""Each costs over a millisecond, and heartbeats must be answered in between."""
MAX_UNFINISHED = 100
"""The callers' replies can all arrive in one turn, and each costs another millisecond."""
UNFINISHED_COUNTS_S = 1.0
"""An unfinished handshake counts only for this long, so that stuck callers cannot block others."""
FULL_POLL_S = 0.002
STALE_S = 0.4
"""A caller that has waited this long is about to try another controller."""
HANDSHAKE_TIMEOUT_S = 10.0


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
    ) -> None:
        """`pause_s` gives the time that is left to other work after every HANDSHAKES_A_TURN callers."""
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

    def _accept_all(self) -> None:
        with suppress(OSError):
            while True:
                self._waiting.append((self._loop.time(), self._listener.accept()[0]))
        self._knocked.set()

    async def _admit(self) -> None:
        while await self._knocked.wait():
            now, unfinished = self._loop.time(), self._unfinished
            while unfinished and now - next(iter(unfinished.values())) > UNFINISHED_COUNTS_S:
                del unfinished[next(iter(unfinished))]
            room = min(HANDSHAKES_A_TURN, MAX_UNFINISHED - len(unfinished))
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
            while self._waiting and now - self._waiting[0][0] > self._stale_s:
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


def _has_hung_up(caller: socket.socket) -> bool:
    poll = select.poll()
    poll.register(caller, select.POLLRDHUP)
    return bool(poll.poll(0))
