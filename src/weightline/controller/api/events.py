"""Server-sent events."""

import time
from collections.abc import Callable
from contextlib import suppress

from aiohttp import web

from weightline.controller.api.context import Api
from weightline.controller.api.eventlog import Position
from weightline.controller.api.replies import WRITE
from weightline.controller.api.routes import ACCEPTED_TOKENS, Lane, Routes
from weightline.controller.api.starts import States, states_in
from weightline.controller.api.viewer import WHOLE_FLEET, Viewer
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import Start
from weightline.records.views import Body

TICK_S = 0.25
CUT_OFF_S = 3.0
"""The scheduler commits several times a second, so an image that is still for this long is cut off."""
EVENT_STREAM = "text/event-stream"
STREAM_HEADERS = {"Cache-Control": "no-store", "X-Accel-Buffering": "no"}
"""Without the second, nginx holds a reply back until its buffer is full."""

Reader = Callable[[Position], tuple[list[bytes], Position]]

routes = Routes()


class EventsQuery(Body):
    version: str | None = None
    state: States | None = None
    machine: str | None = None
    deployment: str | None = None


@routes("GET /v1/events", "read", Lane.STREAM, EVENT_STREAM)
async def stream_events(
    api: Api, query: EventsQuery, request: web.Request, viewer: Viewer = WHOLE_FLEET
) -> web.StreamResponse:
    """Follow changes to starts. The filters are those of the list, and apply to each start as it has become.

    Each `event: start` carries a Start. Send the last `id` as the Last-Event-ID header to resume, on any
    controller. 410 `events_expired` means that events were missed: connect without it, then list the starts.
    """
    states = states_in(query.state)

    def is_wanted(start: Start) -> bool:
        return (
            start.state in states
            and viewer.has(start)
            and query.version in (None, start.spec.version)
            and query.deployment in (None, start.deployment)
            and (query.machine is None or (query.machine in start.machines and not start.site))
        )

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
    return await stream(api, request, viewer, position, lambda after: api.events.read(after, is_wanted), [])


async def stream(
    api: Api, request: web.Request, viewer: Viewer, position: Position, read: Reader, first: list[bytes]
) -> web.StreamResponse:
    """Sends and empties `first`, and then sends what `read` makes of the log from that position on."""

    def censored(after: Position) -> tuple[list[bytes], Position]:
        events, reached = read(after)
        return [viewer.censor(b"".join(events))], reached

    response = web.StreamResponse(headers={**STREAM_HEADERS, "Last-Event-ID": str(position)})
    response.content_type = EVENT_STREAM
    with suppress(ConnectionError):
        await response.prepare(request)
        try:
            while first:
                await request[WRITE](request, response, viewer.censor(first.pop(0)))
            await request[WRITE](request, response, _tick(position))
            await _follow(api, request, response, position, censored)
        except TimeoutError:
            if request.transport:
                request.transport.abort()
    return response


async def _follow(
    api: Api, request: web.Request, response: web.StreamResponse, position: Position, read: Reader
) -> None:
    log = api.events
    moved_at = checked_at = resumed_at = time.monotonic()
    while log.covers(position) and not api.closing:
        events, reached = read(position)
        now = time.monotonic()
        if now > checked_at + TICK_S:
            checked_at = now
            if not _may_read(api, request):
                return
        if reached != position:
            position, moved_at = reached, now
            await request[WRITE](request, response, b"".join(events) or _tick(position))
        elif now > moved_at + CUT_OFF_S:
            return
        if position == log.newest:
            await log.wait(TICK_S)
        elif time.monotonic() < resumed_at + api.pacer.slice_s:
            continue  # With one read a turn, it would fall behind just when the turns are long.
        else:
            await api.pacer.yield_turn()
        resumed_at = time.monotonic()


def _may_read(api: Api, request: web.Request) -> bool:
    try:
        return api.role_of(request) in ACCEPTED_TOKENS["read"]
    except WeightlineError:
        return False


def _tick(position: Position) -> bytes:
    """Shows that the stream is current, and keeps a quiet listener's place from expiring."""
    return f": current\nid: {position}\n\n".encode()
