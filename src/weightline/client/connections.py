"""One controller as a client knows it: its address, its idle connections and how fast it has answered."""

import math
import os
import socket
import ssl
import struct
import time
from collections import deque
from contextlib import suppress
from http.client import HTTPConnection
from urllib.parse import urlsplit

from weightline.common.config import is_loopback
from weightline.net import lookup
from weightline.records.reasons import Code, WeightlineError

MAX_IDLE_CONNECTIONS = 64
SLOW_S = 0.25
"""Answers that are faster than this are no reason to prefer another controller."""
SLOWNESS_KEPT_S = 60.0
FAILURE_KEPT_S = 2.0
"""Short, because all controllers fail together in an outage, and trying a dead one again costs little."""


class Connection(HTTPConnection):
    """An HTTP or HTTPS connection that another thread can cut, even during its handshake."""

    def __init__(self, host: str, port: int | None, tls: ssl.SSLContext | None) -> None:
        self.default_port = 443 if tls else 80
        super().__init__(host, port or self.default_port)
        self._tls = tls
        self._cut = False

    def set_timeout(self, timeout_s: float) -> None:
        self.timeout = timeout_s
        if self.sock:
            self.sock.settimeout(timeout_s)

    def connect(self) -> None:
        assert self.timeout is not None
        self.sock = lookup.connect(self.host, self.port, self.timeout)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.set_busy(True)
        if self._tls:
            self.sock = self._tls.wrap_socket(
                self.sock, server_hostname=self.host, do_handshake_on_connect=False
            )
        if self._cut:
            raise ConnectionAbortedError
        if isinstance(self.sock, ssl.SSLSocket):
            self.sock.do_handshake()

    def set_busy(self, busy: bool) -> None:
        """Closing a busy connection resets it, or the kernel would go on sending a call that was given up."""
        if self.sock:
            self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", busy, 0))

    def cut(self) -> None:
        self._cut = True
        if sock := self.sock:
            with suppress(OSError):
                socket.socket.shutdown(sock, socket.SHUT_RDWR)


class Controller:
    """A controller's address and idle connections, and how long it has lately taken to answer."""

    def __init__(self, url: str, tls: ssl.SSLContext | None) -> None:
        self.url = url
        self.host, self._port, self.path = _address(url)
        """A gateway may serve the API under a path."""
        self._tls = tls
        self._idle: deque[Connection] = deque()
        self._pid = os.getpid()
        self._delays_s = 0.0, 0.0
        self._measured_at = self._failed_at = -math.inf

    @property
    def slowness_s(self) -> float:
        """Zero for a healthy controller. A single slow answer does not count: the call may be a large one."""
        now, delay_s = time.monotonic(), min(self._delays_s)
        if now - self._failed_at < FAILURE_KEPT_S:
            return math.inf
        return delay_s if delay_s > SLOW_S and now - self._measured_at < SLOWNESS_KEPT_S else 0.0

    def note_answer(self, delay_s: float) -> None:
        self._delays_s = self._delays_s[1], delay_s
        self._measured_at, self._failed_at = time.monotonic(), -math.inf

    def note_overtaken(self, after_s: float) -> None:
        """Another controller was asked later and answered sooner."""
        self._delays_s, self._measured_at = (after_s, after_s), time.monotonic()

    def note_failure(self) -> None:
        self._failed_at = time.monotonic()

    def connection(self, timeout_s: float) -> Connection:
        if self._pid != os.getpid():
            # A forked child shares these with its parent, and each would read the other's replies.
            self.close()
            self._pid = os.getpid()
        try:
            connection = self._idle.pop()
        except IndexError:
            connection = Connection(self.host, self._port, self._tls)
        connection.set_timeout(timeout_s)
        connection.set_busy(True)
        return connection

    def keep(self, connection: Connection) -> None:
        connection.set_busy(False)
        if len(self._idle) < MAX_IDLE_CONNECTIONS:
            self._idle.append(connection)
        else:
            connection.close()

    def close(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle.pop().close()


def _address(url: str) -> tuple[str, int | None, str]:
    try:
        parts = urlsplit(url.strip())
        if parts.scheme not in ("http", "https") or not parts.hostname or " " in parts.hostname:
            raise ValueError("write it like https://HOST:PORT")
        if parts.scheme == "http" and not is_loopback(parts.hostname):
            raise ValueError("plain HTTP would expose the token; use https")
        if parts.query or parts.fragment or parts.username is not None:
            raise ValueError("it cannot have a user, a query or a fragment")
        return parts.hostname, parts.port, parts.path.rstrip("/")
    except ValueError as error:
        raise WeightlineError(Code.BAD_CONFIG, f"bad controller URL {url!r}: {error}") from None
