"""The API's connections: what they may cost before they show a token, and the answer to invalid HTTP."""

import asyncio
from dataclasses import dataclass
from typing import NamedTuple, cast

from aiohttp import web
from aiohttp.http_exceptions import HttpProcessingError, LineTooLong

from weightline.controller.api.errors import failure_response
from weightline.records.reasons import Code, Reason
from weightline.records.teams import Principal

SWEEP_S = 0.5
STRANGER_IDLE_SWEEPS = 120
"""Counted in sweeps, so that a pause of the controller itself ends no connection."""
STRANGERS_BYTES = 128 << 20
"""What all connections that have shown no token may cost. Each counts for what it has sent, and a base."""
CONNECTION_BYTES = 64 << 10


@dataclass(slots=True)
class _Stranger:
    transport: asyncio.Transport
    cost: int = CONNECTION_BYTES
    sweeps: int = 0
    """Since it opened or last began a call."""
    is_new: bool = True


class Strangers:
    """The connections that have shown no valid token. It hangs up on the idle, and beyond a budget."""

    def __init__(self) -> None:
        self._open: dict[web.RequestHandler, _Stranger] = {}

    def __contains__(self, connection: web.RequestHandler) -> bool:
        return connection in self._open

    def add(self, connection: web.RequestHandler, transport: asyncio.Transport) -> None:
        self._open[connection] = _Stranger(transport)

    def remove(self, connection: web.RequestHandler) -> None:
        self._open.pop(connection, None)

    def charge(self, connection: web.RequestHandler, count: int) -> None:
        if stranger := self._open.get(connection):
            stranger.cost += count

    def note_call(self, connection: web.RequestHandler) -> None:
        self._open[connection].sweeps = 0

    async def run(self) -> None:
        while True:
            await asyncio.sleep(SWEEP_S)
            self.sweep()

    def sweep(self) -> None:
        """A new connection is spared once, since its token may be among the bytes that are yet to be read."""
        settled = [pair for pair in self._open.items() if not pair[1].is_new]
        excess = sum(stranger.cost for _, stranger in settled) - STRANGERS_BYTES
        for connection, stranger in sorted(settled, key=lambda pair: (-pair[1].cost, -pair[1].sweeps)):
            if excess > 0 or stranger.sweeps >= STRANGER_IDLE_SWEEPS:
                excess -= stranger.cost
                self.remove(connection)
                stranger.transport.abort()
        for stranger in self._open.values():
            stranger.sweeps += 1
            stranger.is_new = False


class Forwarded(NamedTuple):
    """The trusted site that vouches for a caller, and who that caller is."""

    site: str
    principal: Principal
    teams: frozenset[str]


class Connection(web.RequestHandler):
    """Bodies are left packed, so that nothing is inflated for a caller who has not been checked."""

    def __init__(self, server: web.Server, strangers: Strangers) -> None:
        loop = asyncio.get_running_loop()
        super().__init__(server, loop=loop, auto_decompress=False, access_log=None)  # type: ignore[arg-type]
        self._strangers = strangers
        self.forwarded: Forwarded | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._strangers.add(self, cast(asyncio.Transport, transport))
        super().connection_made(transport)

    def data_received(self, data: bytes) -> None:
        self._strangers.charge(self, len(data))
        super().data_received(data)

    def connection_lost(self, exc: BaseException | None) -> None:
        self._strangers.remove(self)
        super().connection_lost(exc)

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        if not isinstance(exc, HttpProcessingError):
            return super().handle_error(request, status, exc, message)
        # The parser's message quotes the line, which is often the one with the token.
        cause = (
            "its URL or a header is too long"
            if isinstance(exc, LineTooLong)
            else "look for a stray space or line end in a header, such as after the token"
        )
        response = failure_response(Reason(Code.BAD_REQUEST, f"the request is not valid HTTP: {cause}"))
        response.force_close()
        return response

    def log_exception(self, *args: object, **options: object) -> None:
        """Leaves out a body that cannot be parsed. It is the caller's fault, and may hold its secrets."""
        if not isinstance(options.get("exc_info"), HttpProcessingError | web.RequestPayloadError):
            super().log_exception(*args, **options)
