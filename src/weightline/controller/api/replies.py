"""Large replies, which stay in memory until their callers have read them."""

import asyncio
import time
from dataclasses import dataclass

from aiohttp import web

PIECE_BYTES = 256 << 10
UNREAD_BYTES = 128 << 20
STALLED_S = 2.0


@dataclass(eq=False, slots=True)
class _Reply:
    transport: asyncio.Transport
    size: int
    moved_at: float


class UnreadReplies:
    """Keeps them within a budget, by hanging up on the callers that have stopped reading."""

    def __init__(self) -> None:
        self._open: set[_Reply] = set()

    def make_room(self, size: int) -> bool:
        """Whether a reply of that size fits now. A small one always does, and so does the only one."""
        if size <= PIECE_BYTES:
            return True
        excess = size + sum(reply.size for reply in self._open) - UNREAD_BYTES
        for reply in sorted(self._open, key=lambda reply: reply.moved_at):
            if excess > 0 and time.monotonic() - reply.moved_at > STALLED_S:
                excess -= reply.size
                self._open.remove(reply)
                reply.transport.abort()
        return excess <= 0 or not self._open

    async def send(self, request: web.Request, whole: web.StreamResponse) -> web.StreamResponse:
        """Sends a large reply piece by piece, and leaves any other to the server."""
        body = whole.body if isinstance(whole, web.Response) and request.method != "HEAD" else None
        if not isinstance(body, bytes) or len(body) <= PIECE_BYTES or request.transport is None:
            return whole
        response = web.StreamResponse(status=whole.status, headers=whole.headers)
        response.content_length = len(body)
        self._open.add(reply := _Reply(request.transport, len(body), time.monotonic()))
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
