"""Has the site that a call names answer it, under the caller's name and key."""

import re
import secrets
from collections.abc import AsyncGenerator, Mapping
from contextlib import aclosing, suppress
from urllib.parse import unquote

from aiohttp import web
from msgspec import DecodeError, json
from msgspec.structs import replace
from prometheus_client import Counter

from weightline.controller.api.across.tunnels import HOLD_S, Tunnels
from weightline.controller.api.context import Api
from weightline.controller.api.inputs import SITE, unpacked
from weightline.controller.api.replies import WRITE
from weightline.controller.api.routes import Route
from weightline.records.anywhere import SITE_UNREACHABLE
from weightline.records.limits import MAX_REQUEST_BYTES
from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import Site
from weightline.records.teams import Team
from weightline.records.views import PUBLISHING_HEADER, RETRY_HEADER
from weightline.sites.forwarded_calls import PULL, HttpCall, Piece, Pull

PULL_TIMEOUT_S = HOLD_S + 3.0
MAX_REPLY_BYTES = 64 << 20

_JSON = "application/json"
_CALL_HEADERS = (
    "Idempotency-Key",
    "If-Match",
    "Last-Event-ID",
    "User-Agent",
    "Host",
    "Accept",
    PUBLISHING_HEADER,
    RETRY_HEADER,
)
_REPLY_HEADERS = ("ETag", "Retry-After", "Last-Event-ID", "Cache-Control", "X-Accel-Buffering")
"""A guest must not set cookies or serve pages under this site's name."""
_ONLY_AT_HOME = ("/v1/catalog/restore", "/v1/catalog/accept-loss")
"""They end the term of the leader that would carry their replies."""
_PREFIX = re.compile(r"(?<![\w.-])([\w.-]++)/")
_SHOWING_STARTS = {"GET": ("/v1/starts",), "POST": ("/v1/lookups",)}

FORWARDED = Counter("weightline_forwarded_calls", "Calls sent on to another site.", ["site", "outcome"])


class Forwarder:
    def __init__(self, api: Api, tunnels: Tunnels) -> None:
        self._api = api
        self._sites = api.core.sites
        self._tunnels = tunnels
        self._sites.serve(PULL, self._answer)

    async def _answer(self, sender: Site, pull: Pull) -> Piece:
        if pull.call:
            hearsay = self._api.core.names.hearsay
            await hearsay.record(*pull.call.concerned)
            if pull.call.principal.team and not await hearsay.learn_owners(sender.name):
                message = f"this guest could not ask {sender.name} which of its names are teams'; retry"
                raise WeightlineError(Code.CATALOG_UNAVAILABLE, message, SITE_UNREACHABLE)
        return await self._tunnels.pull(sender.name, pull)

    async def forward(
        self, site: str, route: Route, request: web.Request, call: HttpCall
    ) -> web.StreamResponse:
        if site not in self._sites.others():
            await self._api.catch_up()
        if site not in self._sites.others() and site != self._api.render.site:
            message = f"there is no site called {shown(site)}; `weightline sites` lists them"
            raise WeightlineError(Code.NOT_FOUND, message, "unknown_site")
        async with aclosing(self.pieces(site, call)) as pieces:
            first = await anext(pieces)
            given = {name: first.headers.get(name.lower(), "") for name in _REPLY_HEADERS}
            headers = {name: value for name, value in given.items() if value and value.isprintable()}
            headers["Content-Type"] = route.content_type if first.status == 200 else _JSON
            if "content-length" in first.headers or headers["Content-Type"] == _JSON:
                return web.Response(status=first.status, headers=headers, body=await whole(first, pieces))
            response = web.StreamResponse(headers=headers)
            await response.prepare(request)
            with suppress(WeightlineError, TimeoutError, ConnectionError):
                async for piece in pieces:
                    if self._api.closing or self._api.role_of(request) not in route.accepted:
                        break
                    await request[WRITE](request, response, piece.data)
                else:
                    return response
            if request.transport:
                request.transport.abort()
            return response

    async def call_of(self, route: Route, request: web.Request) -> HttpCall:
        if (me := self._sites.me) and me.guest:
            raise WeightlineError(
                Code.FORBIDDEN, f"{me.name} is a guest, and forwards no calls", "guest_site"
            )
        if route.path in _ONLY_AT_HOME:
            raise WeightlineError(
                Code.BAD_REQUEST, "this cannot be forwarded; use that site's own cluster file"
            )
        headers = {name: request.headers[name] for name in _CALL_HEADERS if request.headers.get(name)}
        if not all(value.isprintable() for value in (*headers.values(), request.raw_path)):
            raise WeightlineError(Code.BAD_REQUEST, "the URL or a header holds characters that are not text")
        if "key" in route.takes:
            # The call is sent again if a leader changes on its way.
            headers.setdefault("Idempotency-Key", secrets.token_hex(16))
        target = request.rel_url.without_query_params(SITE).raw_path_qs
        body = bytes(await unpacked(request, MAX_REQUEST_BYTES))
        principal = self._api.principals.require(request)
        if principal.role == "gate":
            raise WeightlineError(Code.FORBIDDEN, "a gate token is only for its own site")
        return HttpCall(principal, request.method, target, headers, body)

    async def pieces(self, site: str, call: HttpCall) -> AsyncGenerator[Piece, None]:
        if call.target.startswith(_SHOWING_STARTS.get(call.method, ())):
            await self._api.catch_up()
            await self._api.remotes.require_stops_taken(site)
        if (known := self._api.state.sites.get(site)) and known.guest:
            await self._api.catch_up()
            call = replace(call, concerned=teams_in(call, self._api.state.teams))
        elif known and call.principal.team:
            call = replace(call, teams=frozenset(self._api.state.teams))
        pull = Pull(secrets.token_hex(12), 0, call)
        while True:
            piece = await self._pull(site, pull)
            pull = Pull(pull.id, pull.number + piece.is_ready)
            if piece.is_ready:
                yield piece
                if piece.is_last:
                    return

    async def _pull(self, site: str, pull: Pull) -> Piece:
        if site == (self._api.render.site or ""):
            return await self._tunnels.pull(site, pull)
        try:
            piece = await self._sites.ask(site, PULL, pull, PULL_TIMEOUT_S)
            if piece.is_ready and not pull.number and not (piece.status == 200 or 400 <= piece.status < 600):
                raise WeightlineError(
                    Code.CATALOG_UNAVAILABLE, f"{site} gave no valid reply", SITE_UNREACHABLE
                )
        except WeightlineError:
            FORWARDED.labels(site, "unanswered").inc()
            raise
        if piece.is_ready and not pull.number:
            FORWARDED.labels(site, "answered").inc()
        return piece


def teams_in(call: HttpCall, teams: Mapping[str, Team]) -> tuple[Team, ...]:
    """The caller's, and those that own a name in it."""
    text = unquote(call.target)
    with suppress(DecodeError, UnicodeError, RecursionError):
        text += json.encode(json.decode(call.body)).decode()  # Without the caller's own escapes.
    return tuple(filter(None, map(teams.get, sorted({call.principal.team, *_PREFIX.findall(text)}))))


async def whole(first: Piece, rest: AsyncGenerator[Piece, None]) -> bytes:
    parts, size = [first.data], len(first.data)
    async for piece in rest:
        if (size := size + len(piece.data)) > MAX_REPLY_BYTES:
            raise WeightlineError(Code.TOO_LARGE, f"the other site's reply is over {MAX_REPLY_BYTES:,} bytes")
        parts.append(piece.data)
    return b"".join(parts)
