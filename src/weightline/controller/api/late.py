"""Keeps a long call from falling silent, since a proxy would end it and the caller would begin it again."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from aiohttp import web

from weightline.controller.api.events import STREAM_HEADERS
from weightline.records.views import LATE_HEADER

BEAT_S = 15.0
"""Proxies and load balancers mostly allow 30 or 60 s of silence."""


class LateReply:
    """For a caller that has sent LATE_HEADER. The status goes out early, so the body has the real one."""

    def __init__(self, request: web.Request) -> None:
        self._request = request
        self._begun: web.StreamResponse | None = None

    @contextmanager
    def beating(self) -> Iterator[None]:
        beats = asyncio.create_task(self._beat())
        try:
            yield
        finally:
            beats.cancel()

    async def finish(self, whole: web.StreamResponse) -> web.StreamResponse:
        """The same response if none has begun."""
        if self._begun is None:
            return whole
        assert isinstance(whole, web.Response) and isinstance(whole.body, bytes)
        with suppress(ConnectionError):
            await self._begun.write(b'{"status":%d,"body":%b}' % (whole.status, whole.body))
        return self._begun

    async def _beat(self) -> None:
        await asyncio.sleep(BEAT_S)
        self._begun = web.StreamResponse(headers={**STREAM_HEADERS, LATE_HEADER: "true"})
        self._begun.content_type = "application/json"
        with suppress(ConnectionError):
            await self._begun.prepare(self._request)
            while True:
                await self._begun.write(b"\n")
                await asyncio.sleep(BEAT_S)
