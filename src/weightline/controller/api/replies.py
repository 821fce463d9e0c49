"""Large replies, which stay in memory until their callers have read them."""

import asyncio
import time
from collections.abc import Hashable
from dataclasses import dataclass

from aiohttp import web

PIECE_BYTES = 256 << 10
UNREAD_BYTES = 256 << 20
"""No source may hold more of it than is left, so one alone gets half."""
STALLED_S = 2.0


@dataclass(eq=False, slots=True)
class _Reply:
    source: Hashable
    transport: asyncio.Transport
    body: bytes
    moved_at: float

    @property
    def size(self) -> int:
        return len(self.body)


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
        # Many callers ask for the same list, and then one copy of it does.
        whole.body = body = next((reply.body for reply in self._open if reply.body == body), body)
        self._open.add(reply := _Reply(source, request.transport, body, time.monotonic()))
        try:
            await response.prepare(request)
            for first in range(0, len(body), PIECE_BYTES):
                await response.write(body[first : first + PIECE_BYTES])
                reply.moved_at = time.monotonic()
        except ConnectionError:
            pass
        finally:
            self._open.discard(reply)
        return response
