"""Server-sent events."""

import asyncio
import time
from contextlib import suppress

from aiohttp import web

from weightline.controller.api.context import Api
from weightline.controller.api.eventlog import Position
from weightline.controller.api.routes import ACCEPTED_TOKENS, Lane, Routes
from weightline.records.reasons import Code, WeightlineError

TICK_S = 0.25
CUT_OFF_S = 3.0
"""The scheduler commits several times a second, so a mirror that is still for this long is cut off."""
SLOW_LISTENER_S = 10.0

routes = Routes()


@routes("GET /v1/events", "read", Lane.STREAM, "text/event-stream")
async def stream_events(api: Api, request: web.Request) -> web.StreamResponse:
    """Follow changes to starts.

    Each `event: start` carries a Start. Send the last `id` as the Last-Event-ID header to resume, on any
    controller. 410 `events_expired` means that events were missed: connect without it, then list the starts.
    """
    last_id = request.headers.get("Last-Event-ID")
    resume = Position.parse(last_id) if last_id else None
    await api.catch_up()
    position = resume or api.events.newest
    if not api.events.covers(position):
        await api.recall_events(position)
    if not api.events.covers(position):
        raise WeightlineError(
            Code.EVENTS_EXPIRED,
            f"the events after {position} are no longer kept; "
            "connect without Last-Event-ID, then list the starts to see what was missed",
        )
    response = web.StreamResponse(headers={"Cache-Control": "no-store", "Last-Event-ID": str(position)})
    response.content_type = "text/event-stream"
    with suppress(ConnectionError):
        await response.prepare(request)
        try:
            await _follow(api, request, response, position)
        except TimeoutError:
            if request.transport:
                request.transport.abort()
    return response


async def _follow(api: Api, request: web.Request, response: web.StreamResponse, position: Position) -> None:
    log = api.events
    await response.write(_tick(position))
    moved_at = checked_at = time.monotonic()
    while log.covers(position) and not api.closing:
        events, reached = log.read(position)
        now = time.monotonic()
        if now > checked_at + TICK_S:
            checked_at = now
            if not _may_read(api, request):
                return
        if reached != position:
            position, moved_at = reached, now
            async with asyncio.timeout(SLOW_LISTENER_S):
                await response.write(b"".join(events) or _tick(position))
        elif now > moved_at + CUT_OFF_S:
            return
        if position == log.newest:
            await log.wait(TICK_S)
        else:
            await api.pacer.yield_turn()


def _may_read(api: Api, request: web.Request) -> bool:
    try:
        return api.role_of(request) in ACCEPTED_TOKENS["read"]
    except WeightlineError:
        return False


def _tick(position: Position) -> bytes:
    """Shows that the stream is current, and keeps a quiet listener's place from expiring."""
    return f": current\nid: {position}\n\n".encode()
