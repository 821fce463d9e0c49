"""Serves the declared calls: tokens, admission, deadlines and errors, the same for each."""

import asyncio
import logging
import socket
import time
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import AsyncExitStack, asynccontextmanager, nullcontext, suppress
from functools import cache, partial
from typing import Any
from urllib.parse import urlsplit

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from weightline.common.waiting import CALL_ENDS_AT
from weightline.controller.api import (
    access,
    attachments,
    caches,
    catalog,
    changes,
    cors,
    deployments,
    endpoints,
    estimates,
    events,
    fleet,
    joining,
    kubernetes,
    metrics,
    mirrors,
    retention,
    sites,
    snapshot,
    starts,
    stops,
    teams,
    tokens,
    versions,
    waits,
)
from weightline.controller.api.across.forwarding import Forwarder
from weightline.controller.api.across.merging import Merge
from weightline.controller.api.across.tunnels import Tunnels
from weightline.controller.api.admission import Caller, ConcurrencyLimiter, Programs, RejectionPacer
from weightline.controller.api.connections import Connection, Strangers
from weightline.controller.api.context import Api
from weightline.controller.api.errors import failure_response
from weightline.controller.api.inputs import ALL_SITES, check_conditions, read_arguments, read_site
from weightline.controller.api.late import LateReply
from weightline.controller.api.openapi import describe
from weightline.controller.api.principals import forwarded_by, token_of
from weightline.controller.api.refusals import unsure_after_restore
from weightline.controller.api.replies import UnreadReplies
from weightline.controller.api.routes import ACCEPTED_TOKENS, Lane, Route, Routes
from weightline.controller.api.version_lists import serve_lists
from weightline.controller.api.viewer import Viewer
from weightline.controller.core import Core
from weightline.net.accept_queue import AcceptQueue, unread_s
from weightline.net.channel import split_address
from weightline.net.listening import BACKLOG, listening_socket, listening_sockets
from weightline.net.pki.identity import Credentials
from weightline.policy.balance import spares_leader
from weightline.records.limits import MAX_REQUEST_BYTES
from weightline.records.names import shown
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.teams import Principal
from weightline.records.views import LATE_HEADER, LEADING_HEADER

log = logging.getLogger(__name__)

ANSWER_WITHIN_S = 6.0
"""A call's deadline, from when it reached this host.

A starved machine may need the rest of the promised 10 s to carry the call and its answer.
"""
HANDSHAKE_WITHIN_S = 8.0
"""A caller that has waited this long for its turn is hung up on, so that it hears something within 10 s."""
OPENING_PAUSE_S = 0.5
"""Until the catalog opens, calls can only be refused, and their handshakes must not delay its opening."""
MAX_IN_PROGRESS = {
    Lane.READ: 1024,
    Lane.LIST: 512,
    Lane.WRITE: 512,
    Lane.LONG: 512,
    Lane.STREAM: 1024,
    Lane.METRICS: 64,
}
"""For one caller. All together may have twice as many."""
BEHIND_S = 0.3
MOST_WHILE_STARVED = 4
"""Of a kind, while the host is starved and calls wait BEHIND_S to be read. With more, all would be late."""
OPEN_PATHS = ("/v1/enrolment", "/console", "/readyz")
"""Enrolment checks its own credentials, and the console's static files and /readyz hold no data."""

_ABOUT_A_SERVER = "/v1/starts/{id}/"
"""Such calls go to the site that runs the start."""
_VIEWER = web.RequestKey("viewer", Viewer)
_UNTIMED = (Lane.LONG, Lane.STREAM, Lane.METRICS)
_LATE = Reason(Code.CATALOG_UNAVAILABLE, "no answer in time, so the outcome is unknown; retry")

ROUTES = Routes(
    route
    for part in (
        starts,
        stops,
        estimates,
        versions,
        retention,
        mirrors,
        deployments,
        caches,
        attachments,
        endpoints,
        fleet,
        events,
        metrics,
        snapshot,
        waits,
        catalog,
        joining,
        teams,
        tokens,
        changes,
        sites,
        kubernetes,
    )
    for route in part.routes
)
_STREAM_OF = {route.pattern.removesuffix("/stream"): route for route in ROUTES if route.lane is Lane.STREAM}
"""By the path of the list that it follows."""


@ROUTES("GET /v1/openapi.json", "read", Lane.READ)
async def read_openapi(api: Api) -> dict[str, Any]:
    """This document."""
    return openapi_document()


@cache
def openapi_document() -> dict[str, Any]:
    return describe(ROUTES)


@asynccontextmanager
async def serve(core: Core, others: Iterable[web.AbstractRouteDef] = ()) -> AsyncIterator[None]:
    """`others` are further routes. They need the read token unless they are at `/` or in OPEN_PATHS."""
    config = core.config
    url = urlsplit(config.member.api)
    secure = url.scheme == "https"
    host, port = (
        split_address(config.listen_api)
        if config.listen_api
        else (url.hostname or "", url.port or (443 if secure else 80))
    )
    api = Api(core)
    serve_lists(api)
    tunnels = Tunnels(lambda: connect())
    front = _Front(api, Forwarder(api, tunnels))
    app = front.application(others)
    # A caller that has gone, say because it hedged, must not have its work done late.
    runner = web.AppRunner(app, handler_cancellation=True, shutdown_timeout=0.5)
    await runner.setup()
    assert runner.server
    connect: Callable[[], Connection] = partial(Connection, runner.server, front.strangers)
    async with AsyncExitStack() as stack:
        stack.push_async_callback(runner.cleanup)
        stack.callback(api.close)
        stack.callback(tunnels.close)
        stack.callback(asyncio.create_task(front.strangers.run()).cancel)
        if secure:
            accept_queue = AcceptQueue(
                listening_socket(host, port),
                Credentials(config.credentials).https_context(),
                connect,
                HANDSHAKE_WITHIN_S,
                lambda: 0.0 if core.catalog.loaded else OPENING_PAUSE_S,
                core.is_starved,
            )
            stack.callback(accept_queue.close)
            front.waited_s = accept_queue.waited_s
        else:
            for listener in listening_sockets(host, port):
                site = await asyncio.get_running_loop().create_server(connect, sock=listener, backlog=BACKLOG)
                stack.callback(site.close)
        yield


class _Front:
    def __init__(self, api: Api, forwarder: Forwarder) -> None:
        self._forwarder = forwarder
        self.waited_s: Callable[[socket.socket], float] = unread_s
        self.strangers = Strangers()
        self._api = api
        self._places = {lane: ConcurrencyLimiter(2 * most) for lane, most in MAX_IN_PROGRESS.items()}
        self._programs = Programs()
        self._rejections = RejectionPacer()
        self._unread = UnreadReplies()
        message = f"{api.core.config.name} has too many calls of this kind; nothing was changed"
        self._overloaded = Reason(Code.OVERLOADED, message)
        self._refused = {
            route.handler: metrics.REQUESTS.labels(route.handler.__name__, 429) for route in ROUTES
        }
        self._route_of: dict[web.AbstractRoute, Route] = {}
        for lane, places in self._places.items():
            metrics.IN_PROGRESS.labels(lane).set_function(partial(getattr, places, "taken"))

    def application(self, others: Iterable[web.AbstractRouteDef]) -> web.Application:
        app = web.Application(middlewares=[self._guard], client_max_size=MAX_REQUEST_BYTES)
        for route in ROUTES:
            self._route_of[app.router.add_route(route.method, route.pattern, self._answer)] = route
        app.add_routes(others)
        app.on_response_prepare.append(partial(cors.add_headers, self._api.core))
        app.on_response_prepare.append(self._say_if_leading)
        return app

    async def _say_if_leading(self, request: web.Request, response: web.StreamResponse) -> None:
        core = self._api.core
        is_spared = spares_leader(len(core.catalog.state.machines), len(core.catalog.members))
        if is_spared and core.leader() == core.config.name:
            response.headers[LEADING_HEADER] = "true"

    @web.middleware
    async def _guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.protocol in self.strangers:
            self._recognise(request)
        if request.method == "OPTIONS" and cors.is_from_console(self._api.core, request):
            return web.Response(status=204)
        route = self._route_for(request) if request.match_info.route in self._route_of else None
        waited_s = self._waited_s(route, request) if route else 0.0
        team = self._api.principals.team_of(request)
        caller = self._programs.identify(_caller(request, team))
        if route and not self._admits(route, caller, waited_s):
            await self._rejections.pass_through()
            self._refused[route.handler].inc()
            return failure_response(self._overloaded)
        began = time.monotonic()
        self._unread.offer(caller.source, request)
        late = LateReply(request)
        is_long = route and route.lane is Lane.LONG and route.content_type == "application/json"
        try:
            if not (route or request.path == "/" or request.path.startswith(OPEN_PATHS)):
                await self._authorise(request, None)
            with late.beating() if is_long and LATE_HEADER in request.headers else nullcontext():
                response = await (
                    self._answer(request, caller, waited_s) if route else _in_time(handler, request)
                )
            self._make_room(caller, request, response)
        except WeightlineError as error:
            if error.reason.code is Code.OVERLOADED:
                await self._rejections.pass_through()
            response = failure_response(error.reason)
        except web.HTTPMethodNotAllowed as error:
            allowed = ", ".join(sorted(error.allowed_methods))
            message = f"{shown(request.path)} takes {allowed}, not {request.method}"
            response = failure_response(Reason(Code.METHOD_NOT_ALLOWED, message))
            response.headers["Allow"] = allowed
        except web.HTTPNotFound:
            message = f"there is nothing at {shown(request.path)}; /v1/openapi.json lists the calls"
            response = failure_response(Reason(Code.NOT_FOUND, message))
        except (web.HTTPException, ConnectionError):
            raise
        except Exception:
            log.exception("%s %s failed", request.method, shown(request.path))
            message = f"{self._api.core.config.name} failed unexpectedly; its log has the details"
            response = failure_response(Reason(Code.INTERNAL, message))
        if (viewer := request.get(_VIEWER)) and isinstance(response, web.Response):
            _censor(response, viewer)
        call = route.handler.__name__ if route else "other"
        metrics.REQUESTS.labels(call, response.status).inc()
        if route and route.lane is not Lane.STREAM:
            metrics.SECONDS.labels(call).observe(time.monotonic() - began)
        return await self._unread.send(caller.source, request, await late.finish(response))

    def _route_for(self, request: web.Request) -> Route:
        route = self._route_of[request.match_info.route]
        if route.pattern in _STREAM_OF and events.EVENT_STREAM in request.headers.get("Accept", ""):
            return _STREAM_OF[route.pattern]
        return route

    def _make_room(self, caller: Caller, request: web.Request, response: web.StreamResponse) -> None:
        """A write has been done by now, so it gets its answer in any case."""
        size = response.content_length if isinstance(response, web.Response) else 0
        if not self._unread.make_room(caller.source, size or 0) and request.method == "GET":
            raise WeightlineError.of(self._overloaded)

    def _recognise(self, request: web.Request) -> None:
        self.strangers.note_call(request.protocol)
        with suppress(WeightlineError):
            if self._api.role_of(request):
                self.strangers.remove(request.protocol)

    def _waited_s(self, route: Route, request: web.Request) -> float:
        """How much of its deadline the call has spent before it was read."""
        connection = request.get_extra_info("socket")
        waited_s = self.waited_s(connection) if connection and not forwarded_by(request) else 0.0
        return 0.0 if route.lane in _UNTIMED else waited_s

    def _admits(self, route: Route, caller: Caller, waited_s: float) -> bool:
        places = self._places[route.lane]
        swamped = waited_s > BEHIND_S and places.taken >= MOST_WHILE_STARVED and self._api.core.is_starved()
        return waited_s < ANSWER_WITHIN_S and not swamped and places.has_room_for(caller)

    async def _authorise(self, request: web.Request, route: Route | None) -> Principal:
        principal = await self._api.principals.identify(request)
        if principal.role not in (accepted := route.accepted if route else ACCEPTED_TOKENS["read"]):
            least = route.role if route else "read"
            needed = " or the ".join(accepted) if least == "admin" else least
            raise WeightlineError(
                Code.FORBIDDEN, f"this needs the {needed} token, not the {principal.role} token"
            )
        if principal.team and not request.match_info.http_exception:
            access.require_open(route, principal.team)
        return principal

    async def _answer(
        self, request: web.Request, caller: Caller | None = None, waited_s: float = 0.0
    ) -> web.StreamResponse:
        route = self._route_for(request)
        until = asyncio.get_running_loop().time() + ANSWER_WITHIN_S - waited_s
        principal = await self._authorise(request, route)
        check_conditions(route, request)
        site = read_site(request)
        site = None if site == self._api.render.site else site
        try:
            with self._places[route.lane].held_by(caller or _caller(request, "")) as backlog:
                async with asyncio.timeout_at(until) as deadline:
                    if principal.name:
                        await self._api.principals.confirm(request)
                    if principal.team:
                        request[_VIEWER] = self._api.principals.viewer(request, principal.team)
                    if site == ALL_SITES:
                        return _json(await Merge(self._api, self._forwarder, route, request).page())
                    if not site and route.pattern.startswith(_ABOUT_A_SERVER):
                        is_needed = route.handler is not starts.explain_start
                        site = await self._api.remotes.site_of(request.match_info["id"], is_needed)
                    if site:
                        call = await self._forwarder.call_of(route, request)
                        if route.lane in _UNTIMED:
                            deadline.reschedule(None)
                        return await self._forwarder.forward(site, route, request, call)
                    arguments = await read_arguments(route, request)
                    if principal.team:
                        await access.confine(self._api, route, request[_VIEWER], arguments)
                    if "backlog" in route.takes:
                        arguments["backlog"] = backlog
                    if route.lane in _UNTIMED:
                        deadline.reschedule(None)
                    CALL_ENDS_AT.set(deadline.when() or 0.0)
                    with (
                        unsure_after_restore(self._api, request.headers)
                        if "key" in route.takes
                        else nullcontext()
                    ):
                        reply = await self._handle(route, principal, arguments, backlog)
        except TimeoutError:
            raise WeightlineError.of(_LATE) from None
        return reply if isinstance(reply, web.StreamResponse) else _json(reply)

    async def _handle(
        self, route: Route, principal: Principal, arguments: dict[str, Any], backlog: int
    ) -> object:
        if route.handler.__name__ not in changes.ACTIONS:
            return await route.handler(self._api, **arguments)
        async with changes.logged(self._api, route, principal, arguments, backlog):
            return await route.handler(self._api, **arguments)


def _censor(response: web.Response, viewer: Viewer) -> None:
    if isinstance(response.body, bytes) and response.content_type == "application/json":
        response.body = viewer.censor(response.body)


def _json(reply: object) -> web.Response:
    headers = {"ETag": f'"{reply.etag}"'} if hasattr(reply, "etag") else None
    return web.Response(body=msgspec.json.encode(reply), headers=headers, content_type="application/json")


async def _in_time(handler: Handler, request: web.Request) -> web.StreamResponse:
    """Answers a call that is not declared, such as enrolment, within the same deadline."""
    try:
        async with asyncio.timeout(ANSWER_WITHIN_S):
            return await handler(request)
    except TimeoutError:
        raise WeightlineError.of(_LATE) from None


def _caller(request: web.Request, team: str) -> Caller:
    """Tells programs apart, for fairness. Only a token's holder gets as far as holding a place."""
    source = forwarded_by(request) or (request.remote, token_of(request))
    return Caller.of(team, source, request.headers.get("User-Agent"))
