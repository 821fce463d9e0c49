"""Serves the calls that other sites forward.

Each is played to this controller's own HTTP server over a socket pair, so it meets the same checks, limits
and handlers as any other.
"""

import asyncio
import socket
from collections.abc import AsyncGenerator, Callable
from http.client import parse_headers
from io import BytesIO

from weightline.controller.api.connections import Connection, Forwarded
from weightline.records.reasons import Code, WeightlineError
from weightline.sites.forwarded_calls import HttpCall, Piece, Pull

PIECE_BYTES = 4 << 20
HOLD_S = 2.0
"""The longest that a pull waits for its piece."""
ABANDONED_S = 10.0

_BROKEN = "the reply was broken off, so the outcome is unknown; retry"


class _Tunnel:
    def __init__(self, pieces: AsyncGenerator[Piece, None], on_end: Callable[[], object]) -> None:
        self.number = 0
        self.piece: asyncio.Future[Piece | None] = asyncio.get_running_loop().create_future()
        self._taken = asyncio.Event()
        self._task = asyncio.create_task(self._run(pieces))
        self._on_end = on_end
        self._timer = asyncio.get_running_loop().call_later(ABANDONED_S, self.close)

    def turn_to(self, number: int) -> None:
        loop = asyncio.get_running_loop()
        self._timer.cancel()
        self._timer = loop.call_later(ABANDONED_S, self.close)
        if number == self.number + 1 and self.piece.done():
            self.number, self.piece = number, loop.create_future()
            self._taken.set()

    def close(self) -> None:
        self._timer.cancel()
        self._task.cancel()
        self._on_end()

    async def _run(self, pieces: AsyncGenerator[Piece, None]) -> None:
        try:
            async for piece in pieces:
                self._taken.clear()
                self.piece.set_result(piece)
                if not piece.is_last:
                    await self._taken.wait()
        except (OSError, asyncio.IncompleteReadError):
            self.piece.set_result(None)
        finally:
            await pieces.aclose()


class Tunnels:
    def __init__(self, connect: Callable[[], Connection]) -> None:
        self._connect = connect
        self._open: dict[tuple[str, str], _Tunnel] = {}

    def close(self) -> None:
        for tunnel in list(self._open.values()):
            tunnel.close()

    async def pull(self, site: str, pull: Pull) -> Piece:
        key = site, pull.id
        if pull.call and key not in self._open:
            _check(pull.call)
            self._open[key] = _Tunnel(self._play(site, pull.call), lambda: self._open.pop(key, None))
        if tunnel := self._open.get(key):
            tunnel.turn_to(pull.number)
        if tunnel is None or tunnel.number != pull.number:
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, _BROKEN)
        await asyncio.wait([awaited := tunnel.piece], timeout=HOLD_S)
        piece = awaited.result() if awaited.done() else Piece()
        if piece is None or piece.is_last:
            tunnel.close()
        if piece is None:
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, _BROKEN)
        return piece

    async def _play(self, site: str, call: HttpCall) -> AsyncGenerator[Piece, None]:
        near, far = socket.socketpair()
        connection = self._connect()
        connection.forwarded = Forwarded(site, call.principal, call.teams)
        reader, writer = await asyncio.open_connection(sock=near, limit=PIECE_BYTES)
        try:
            await asyncio.get_running_loop().connect_accepted_socket(lambda: connection, far)
            # Under HTTP/1.0 a stream is not cut into chunks, and ends with its connection.
            lines = [f"{call.method} {call.target} HTTP/1.0", f"Content-Length: {len(call.body)}"]
            lines += [f"{name}: {value}" for name, value in call.headers.items()]
            writer.write("\r\n".join([*lines, "", ""]).encode() + call.body)
            status_line, _, fields = (await reader.readuntil(b"\r\n\r\n")).partition(b"\r\n")
            status = int(status_line.split()[1])
            headers = {name.lower(): value for name, value in parse_headers(BytesIO(fields)).items()}
            if "content-length" in headers:
                left = int(headers["content-length"])
                while left > PIECE_BYTES:
                    yield Piece(True, status, headers, await reader.readexactly(PIECE_BYTES))
                    left -= PIECE_BYTES
                yield Piece(True, status, headers, await reader.readexactly(left), is_last=True)
                return
            yield Piece(True, status, headers)
            while data := await reader.read(PIECE_BYTES):
                yield Piece(True, data=data)
            yield Piece(True, is_last=True)
        finally:
            writer.transport.abort()


def _check(call: HttpCall) -> None:
    texts = call.method, call.target, *call.headers, *call.headers.values()
    if not all(text.isprintable() for text in texts):
        raise WeightlineError(Code.BAD_REQUEST, "a forwarded call has a header that cannot be used")
