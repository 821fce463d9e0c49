"""An HTTP server with a thread for each connection.

Threads send files and encrypt without the interpreter lock, so one process can use many cores.
An event loop could use only one.
"""

import fcntl
import io
import logging
import os
import select
import socket
import ssl
import struct
import termios
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import AbstractContextManager, suppress
from functools import partial
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from typing import Any, NamedTuple
from urllib.parse import parse_qsl, unquote

from weightline.common.config import is_loopback
from weightline.common.threads import try_to_start
from weightline.origin.buffers import LEAST_BYTES, Buffers
from weightline.origin.strangers import Strangers

log = logging.getLogger(__name__)

BLOCK_BYTES = 2 * 1024 * 1024
SEND_BYTES = 8 * 1024 * 1024
"""Each call takes a turn at the interpreter lock, and those turns are what limits the rate."""
HEAD_BYTES = 32 * 1024
IDLE_S = 300.0
"""A connection that has made no progress for this long is closed."""
MOST_BRIEF, _BRIEF_BYTES = 64, 1024 * 1024
"""With so many listings and small writes under way, most new connections are left in the kernel's queue.

Each would add a thread and a handshake to the delay, and a caller that gives up comes back with another.
"""
MOST_CONNECTIONS = 4096
"""Beyond these it takes one only as another ends, so whatever its threads have piled up behind can drain."""
_STUCK_S = 10.0
"""Such a request that takes longer is waiting for its disk, and no longer holds up those of another."""
_POLL_S = 0.1
_ACCEPTING_THREADS = 16
_DISCARD_S = 10.0
_PASSING_BYTES = SEND_BYTES // 8
_sending = Buffers({SEND_BYTES: 16, _PASSING_BYTES: 112, _PASSING_BYTES // 8: 768})
_passing = Buffers({_PASSING_BYTES: 64})
"""For bytes that the socket has room for. No slow reader keeps one, so a few serve any number."""
_receiving = Buffers({BLOCK_BYTES: 32, BLOCK_BYTES // 16: 256})
_decrypting = threading.Lock()
"""Reading TLS takes the interpreter lock for every 16 KiB, which is far slower if threads compete for it."""


class Reply(NamedTuple):
    status: int = 200
    body: bytes = b""
    headers: Mapping[str, str] = {}


class Refusal(Exception):
    """Raised by a handler to answer with an HTTP error."""

    def __init__(self, status: HTTPStatus, message: str) -> None:
        super().__init__(message)
        self.status = status


class _HeadTooLong(Exception):
    pass


class _Reader(io.BufferedReader):
    """Only a request's head is read by lines, and that is read before any token is looked at."""

    room = HEAD_BYTES

    def readline(self, size: int | None = -1, /) -> bytes:
        line = super().readline(self.room + 1)
        self.room -= len(line)
        if self.room < 0:
            raise _HeadTooLong
        return line


class Request(BaseHTTPRequestHandler):
    """One connection, and the request that it is at. `answer` returns a reply, or None if it has sent one."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    connection: socket.socket
    rfile: _Reader
    query: dict[str, str]
    body_bytes: int

    def __init__(
        self,
        connection: socket.socket,
        answer: Callable[["Request"], Reply | None],
        alive: Callable[[], None],
        brief: dict["Request", float],
        trust: Callable[[], None],
    ) -> None:
        self.trust = trust
        """Call it once the caller has shown a valid token."""
        self._brief = brief
        self._answer = answer
        self._alive = alive
        self._unread_bytes = 0
        no_server: Any = None
        super().__init__(connection, ("", 0), no_server)

    def setup(self) -> None:
        super().setup()
        # The first block of a body must be able to take all that was read along with the head.
        self.rfile = _Reader(self.rfile.detach(), LEAST_BYTES)

    def handle_one_request(self) -> None:
        self.rfile.room, self.command = HEAD_BYTES, ""
        try:
            super().handle_one_request()
        except _HeadTooLong:
            self.close_connection = True
            self.send_head(HTTPStatus.REQUEST_HEADER_FIELDS_TOO_LARGE, {"connection": "close"}, 0)

    def do_GET(self) -> None:
        self._alive()
        path, _, query = self.path.partition("?")
        self.path, self.query = unquote(path), dict(parse_qsl(query, keep_blank_values=True))
        length = self.headers.get("content-length", "0")
        if "transfer-encoding" in self.headers or not (length.isdecimal() and len(length) < 19):
            self.send_error(HTTPStatus.LENGTH_REQUIRED, "give a Content-Length")
            return
        self.body_bytes = self._unread_bytes = int(length)
        if (self.command != "GET" or self.query) and self.body_bytes < _BRIEF_BYTES:
            self._brief[self] = time.monotonic()
        try:
            reply = self._answer(self)
        finally:
            self._brief.pop(self, None)
        if reply:
            self.send_head(reply.status, reply.headers, len(reply.body), reply.body)
        # A client reads a refusal only once it has sent its whole body.
        give_up_at = time.monotonic() + _DISCARD_S
        for _ in self.blocks(LEAST_BYTES):
            if time.monotonic() > give_up_at:
                raise TimeoutError
        self._alive()

    do_HEAD = do_PUT = do_POST = do_DELETE = do_GET

    def log_message(self, format: str, *args: Any) -> None:
        pass

    @property
    def is_closed(self) -> bool:
        hung_up = select.poll()
        hung_up.register(self.connection, select.POLLRDHUP)
        return bool(hung_up.poll(0))

    def blocks(self, most_bytes: int = BLOCK_BYTES) -> Iterator[memoryview]:
        """The body. Each block is valid until the next."""
        while self._unread_bytes:
            with _receiving.lent(min(self._unread_bytes, most_bytes)) as block:
                # Some of the body may have been read along with the head.
                begun = self.rfile.read1(len(block)) if self._unread_bytes == self.body_bytes else b""
                block[: len(begun)] = begun
                filled = len(begun)
                while filled < len(block):
                    filled += self._receive(block[filled:])
                    self._alive()
                self._unread_bytes -= filled
                yield block

    def send_head(self, status: int, headers: Mapping[str, str], length: int, body: bytes = b"") -> None:
        lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        head = f"HTTP/1.1 {status} {HTTPStatus(status).phrase}\r\n{lines}content-length: {length}\r\n\r\n"
        self.connection.sendall(head.encode() + (b"" if self.command == "HEAD" else body))

    def send_file(self, descriptor: int, offset: int, count: int) -> int:
        """Returns how many bytes it sent, which is 0 at the file's end. `count` is at most SEND_BYTES."""
        self._alive()
        if isinstance(self.connection, ssl.SSLSocket):
            return self._encrypt(descriptor, offset, count)
        return os.sendfile(self.connection.fileno(), descriptor, offset, count)

    def _encrypt(self, descriptor: int, offset: int, count: int) -> int:
        sent = 0
        # Or each record of 16 KiB would be a packet of its own.
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        while sent < count:
            with self._buffer_for(count - sent) as buffer:
                if not (read := os.preadv(descriptor, [buffer], offset + sent)):
                    break
                self.connection.sendall(buffer[:read])
            sent += read
            self._alive()
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
        return sent

    def _buffer_for(self, count: int) -> AbstractContextManager[memoryview]:
        if _sending.longest < min(count, _PASSING_BYTES):
            # The kernel counts its own records of the packets against that size.
            size = self.connection.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) * 7 // 8
            if size > _PASSING_BYTES:
                (unsent,) = struct.unpack("i", fcntl.ioctl(self.connection, termios.TIOCOUTQ, bytes(4)))
                if _sending.longest < min(size - unsent, _passing.longest):
                    return _passing.lent(min(count, size - unsent))
        return _sending.lent(count)

    def _receive(self, into: memoryview) -> int:
        if isinstance(self.connection, ssl.SSLSocket):
            return self._decrypt(into)
        if count := self.connection.recv_into(into, 0, socket.MSG_WAITALL):
            return count
        raise ConnectionResetError

    def _decrypt(self, into: memoryview) -> int:
        """Takes what has arrived. It waits only outside the lock, so a slow client holds up no other."""
        filled = 0
        self.connection.setblocking(False)
        try:
            with _decrypting, suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError):
                while filled < len(into):
                    if not (count := self.connection.recv_into(into[filled:])):
                        raise ConnectionResetError
                    filled += count
        except ssl.SSLError:
            raise ConnectionResetError from None
        finally:
            self.connection.setblocking(True)
        if filled < len(into):
            arrived = select.poll()
            arrived.register(self.connection, select.POLLIN)
            arrived.poll()
        return filled


class HttpServer:
    """Accepts connections, and closes those that have gone quiet. Their sockets block with no time limit.

    Each thread accepts the connection that it serves. A single one that accepted them all would get no more
    turns at the interpreter lock and at a busy core than any other.
    """

    def __init__(
        self, listener: socket.socket, tls: ssl.SSLContext | None, answer: Callable[[Request], Reply | None]
    ) -> None:
        self._listener = listener
        self._tls = tls
        self._answer = answer
        self._alive_at: dict[socket.socket, float] = {}
        self._brief: dict[Request, float] = {}
        """When each began."""
        self._strangers = Strangers()
        self._answering: set[socket.socket] = set()
        self._closing = threading.Lock()
        self._vacancies = deque(range(_ACCEPTING_THREADS))
        """Not a semaphore, whose lock a thread may hold while it waits for the interpreter's."""

    def serve(self, stop: threading.Event) -> None:
        self._listener.setblocking(True)
        if is_loopback(self._listener.getsockname()[0]):
            # Connections inherit it. BBR would wake a reader for every few packets that it paces.
            with suppress(OSError):
                self._listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        sweep_at = 0.0
        self._add_acceptors(stop, _ACCEPTING_THREADS)
        while not stop.wait(_POLL_S):
            self._make_room()
            self._add_acceptors(stop, _ACCEPTING_THREADS)
            if (now := time.monotonic()) > sweep_at:
                sweep_at = now + min(IDLE_S, _STUCK_S) / 10
                self._sweep(now)
        self._listener.shutdown(socket.SHUT_RDWR)
        self._hang_up_on_quiet(float("inf"))

    def _sweep(self, now: float) -> None:
        self._hang_up_on_quiet(now - (IDLE_S if len(self._alive_at) < MOST_CONNECTIONS else IDLE_S / 10))
        for request, began_at in self._brief.copy().items():
            if now > began_at + _STUCK_S:
                self._brief.pop(request, None)

    def _add_acceptors(self, stop: threading.Event, most: int) -> None:
        while (most := most - 1) >= 0 and self._take_vacancy():
            if not try_to_start("origin", partial(self._accept, stop)):
                self._vacancies.append(0)

    @property
    def _is_full(self) -> bool:
        return len(self._alive_at) >= MOST_CONNECTIONS or self._strangers.are_too_many

    def _make_room(self) -> None:
        if self._is_full:
            self._hang_up(self._strangers.turn_out(self._answering, time.monotonic()))

    def _take_vacancy(self) -> bool:
        with suppress(IndexError):
            return not self._is_full and self._vacancies.pop() is not None
        return False

    def _accept(self, stop: threading.Event) -> None:
        while True:
            try:
                try:
                    connection, (address, *_) = self._listener.accept()
                finally:
                    self._vacancies.append(0)
                if self._tls:
                    connection = self._tls.wrap_socket(
                        connection, server_side=True, do_handshake_on_connect=False
                    )
            except OSError as error:
                log.debug("cannot accept a connection: %s", error)
                stop.wait(_POLL_S / 10)
            else:
                self._note_alive(connection)
                if stop.is_set():
                    return self._close(connection)
                self._strangers.add(connection, address, time.monotonic())
                self._add_acceptors(stop, 2 if len(self._brief) < MOST_BRIEF else 0)
                self._converse(connection)
            if stop.is_set() or not self._take_vacancy():
                return None

    def _converse(self, connection: socket.socket) -> None:
        try:
            with suppress(OSError):
                if isinstance(connection, ssl.SSLSocket):
                    connection.do_handshake()
                alive = partial(self._note_alive, connection)
                trust = partial(self._strangers.discard, connection)
                Request(connection, self._answer_in_peace, alive, self._brief, trust)
        finally:
            self._close(connection)

    def _answer_in_peace(self, request: Request) -> Reply | None:
        """A stranger whose token is being looked at keeps its place."""
        self._answering.add(request.connection)
        try:
            return self._answer(request)
        finally:
            self._answering.discard(request.connection)

    def _note_alive(self, connection: socket.socket) -> None:
        self._alive_at[connection] = time.monotonic()

    def _close(self, connection: socket.socket) -> None:
        self._strangers.discard(connection)
        with self._closing:
            del self._alive_at[connection]
        connection.close()

    def _hang_up_on_quiet(self, since: float) -> None:
        self._hang_up([each for each, alive_at in self._alive_at.copy().items() if alive_at < since])

    def _hang_up(self, connections: list[socket.socket]) -> None:
        with self._closing:
            for connection in filter(self._alive_at.__contains__, connections):
                with suppress(OSError):
                    # SSLSocket's own method would also drop the TLS state that its thread is using.
                    socket.socket.shutdown(connection, socket.SHUT_RDWR)
