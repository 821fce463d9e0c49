"""Large replies, which stay in memory until their callers have read them."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Hashable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial

from aiohttp import web

PIECE_BYTES = 256 << 10
UNREAD_BYTES = 256 << 20
"""No source may hold more of it than is left, so one alone gets half."""
STALLED_S = 2.0
SLOW_LISTENER_S = 10.0
"""A stream ends if a piece of it is not read for this long."""

_Write = Callable[[web.Request, web.StreamResponse, bytes], Awaitable[None]]
WRITE: "web.RequestKey[_Write]" = web.RequestKey("write")
"""How a stream's handler sends anything, so that it counts against its caller's share."""


@dataclass(eq=False, slots=True)
class _Reply:
    source: Hashable
    transport: asyncio.Transport
    body: bytes
    moved_at: float

    @property
    def size(self) -> int:
        return len(self.body)

    async def write_to(self, response: web.StreamResponse, patience_s: float | None) -> None:
        for first in range(0, self.size, PIECE_BYTES):
            async with asyncio.timeout(patience_s):
                await response.write(self.body[first : first + PIECE_BYTES])
            self.moved_at = time.monotonic()


class UnreadReplies:
    """Keeps them within a budget, by hanging up on the callers that have stopped reading."""

    def __init__(self) -> None:
        self._open: set[_Reply] = set()

    def make_room(self, source: Hashable, size: int) -> bool:
        """Whether a reply of that size fits now. A small one always does."""
        if size <= PIECE_BYTES:
            return True
        total = sum(reply.size for reply in self._open)
        own = sum(reply.size for reply in self._open if reply.source == source)
        for reply in sorted(self._open, key=lambda reply: reply.moved_at):
            if own >= UNREAD_BYTES - total and time.monotonic() - reply.moved_at > STALLED_S:
                total, own = total - reply.size, own - reply.size * (reply.source == source)
                self._open.remove(reply)
                reply.transport.abort()
        return own < UNREAD_BYTES - total

    async def send(
        self, source: Hashable, request: web.Request, whole: web.StreamResponse
    ) -> web.StreamResponse:
        """Sends a large reply piece by piece, and leaves any other to the server."""
        if not isinstance(whole, web.Response) or request.method == "HEAD":
            return whole
        if not isinstance(body := whole.body, bytes) or len(body) <= PIECE_BYTES or request.transport is None:
            return whole
        response = web.StreamResponse(status=whole.status, headers=whole.headers)
        response.content_length = len(body)
        whole.body = body = self._shared(body)
        with suppress(ConnectionError), self._holding(source, request.transport, body) as reply:
            await response.prepare(request)
            await reply.write_to(response, None)
        return response

    def offer(self, source: Hashable, request: web.Request) -> None:
        write: _Write = partial(self.write, source)
        request[WRITE] = write

    async def write(
        self, source: Hashable, request: web.Request, response: web.StreamResponse, body: bytes
    ) -> None:
        """Sends some more of a stream. Raises TimeoutError if the caller is too slow to be served."""
        if request.transport is None or not self.make_room(source, len(body)):
            raise TimeoutError
        body = self._shared(body) if len(body) > PIECE_BYTES else body
        with self._holding(source, request.transport, body) as reply:
            await reply.write_to(response, SLOW_LISTENER_S)

    def _shared(self, body: bytes) -> bytes:
        """Many callers ask for the same list, and then one copy of it does."""
        return next((reply.body for reply in self._open if reply.body == body), body)

    @contextmanager
    def _holding(self, source: Hashable, transport: asyncio.Transport, body: bytes) -> Iterator[_Reply]:
        self._open.add(reply := _Reply(source, transport, body, time.monotonic()))
        try:
            yield reply
        finally:
            self._open.discard(reply)
