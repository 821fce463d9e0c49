"""Gets one answer from whichever controller gives it first."""

import random
import socket
import ssl
import threading
import time
from collections import deque
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from queue import Empty, SimpleQueue
from urllib.parse import urlsplit

import msgspec

from weightline.protocol.config import is_loopback
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import Failure

HEDGE_S = 0.7
"""Short enough that two silent controllers of five still leave time for a third within 3 s."""
BUSY_PATIENCE = 4
RETRY_S = 0.2
MAX_IDLE_CONNECTIONS = 64


@dataclass(frozen=True)
class Call:
    method: str
    path: str
    body: bytes | None
    headers: Mapping[str, str]
    timeout_s: float
    stream: bool = False


class Controller:
    """One controller's address and idle connections."""

    def __init__(self, url: str, tls: ssl.SSLContext | None) -> None:
        self.url = url
        self._tls = tls
        self._host, self._port = _address(url)
        self.idle: deque[HTTPConnection] = deque()

    def connection(self, timeout_s: float) -> HTTPConnection:
        try:
            connection = self.idle.pop()
        except IndexError:
            if self._tls:
                return HTTPSConnection(self._host, self._port, timeout=timeout_s, context=self._tls)
            return HTTPConnection(self._host, self._port, timeout=timeout_s)
        connection.timeout = timeout_s
        if connection.sock:
            connection.sock.settimeout(timeout_s)
        return connection

    def keep(self, connection: HTTPConnection) -> None:
        if len(self.idle) < MAX_IDLE_CONNECTIONS:
            self.idle.append(connection)
        else:
            connection.close()

    def close(self) -> None:
        with suppress(IndexError):
            while True:
                self.idle.pop().close()


class Attempt:
    """One call to one controller, on a thread of its own so that a silent controller blocks nobody."""

    response: HTTPResponse

    def __init__(self, controller: Controller, call: Call, finished: "SimpleQueue[Attempt]") -> None:
        self.controller = controller
        self.connection = controller.connection(call.timeout_s)
        self.body = b""
        self.error: WeightlineError | None = None
        self.retry_after_s: float | None = None
        """Set if another try may succeed."""
        self._abandoned = False
        threading.Thread(target=self._run, args=(call, finished), daemon=True).start()

    @property
    def overloaded(self) -> bool:
        return self.error is not None and self.error.reason.code is Code.OVERLOADED

    def abandon(self) -> None:
        self._abandoned = True
        if sock := self.connection.sock:
            with suppress(OSError):
                socket.socket.shutdown(sock, socket.SHUT_RDWR)

    def _run(self, call: Call, finished: "SimpleQueue[Attempt]") -> None:
        url = self.controller.url
        try:
            self._exchange(call)
        except ssl.SSLCertVerificationError as error:
            self.error = WeightlineError(
                Code.BAD_CONFIG, f"{url} is not trusted ({error.verify_message}); check ca_file"
            )
        except (OSError, HTTPException, msgspec.DecodeError) as error:
            cause = getattr(error, "strerror", None) or str(error) or type(error).__name__
            self.error = WeightlineError(Code.CATALOG_UNAVAILABLE, f"{url}: {cause}")
            self.retry_after_s = RETRY_S
            # Whatever broke this connection has probably broken the idle ones too.
            self.controller.close()
        # A new connection would cost an overloaded controller a handshake.
        if self._abandoned or (self.error and not self.overloaded):
            self.connection.close()
        finished.put(self)

    def _exchange(self, call: Call) -> None:
        if self.connection.sock is None:
            self.connection.connect()
        if self._abandoned:
            return
        self.connection.request(call.method, call.path, call.body, call.headers)
        self.response = response = self.connection.getresponse()
        if response.status == 200 and call.stream:
            return
        self.body = response.read()
        if response.status == 200:
            return
        if response.headers.get_content_type() != "application/json":
            raise HTTPException(f"HTTP {response.status} {response.reason}, not from a Weightline controller")
        reason = msgspec.json.decode(self.body, type=Failure).reason
        self.error = WeightlineError.of(reason)
        if reason.code is Code.CATALOG_UNAVAILABLE:
            self.retry_after_s = RETRY_S
        elif reason.code is Code.OVERLOADED:
            asked = response.getheader("Retry-After", "")
            self.retry_after_s = (int(asked) if asked.isdecimal() else 1) * random.uniform(1, 1.5)


class Controllers:
    """Safe to share between threads."""

    def __init__(self, urls: Sequence[str], ca_file: str | None) -> None:
        if not urls:
            raise WeightlineError(Code.BAD_CONFIG, "no controller given; list their URLs under `api`")
        tls = _trust(ca_file) if any(url.startswith("https:") for url in urls) else None
        self._all = [Controller(url, tls if url.startswith("https:") else None) for url in urls]
        self._preferred = random.randrange(len(urls))

    def close(self) -> None:
        for controller in self._all:
            controller.close()

    def avoid(self, controller: Controller) -> None:
        if self._all[self._preferred] is controller:
            self._preferred = (self._preferred + 1) % len(self._all)

    def ask(self, call: Call, hedge_s: float = HEDGE_S) -> Attempt:
        """Tries the next controller when one fails or is slow, until one answers or the time is up."""
        began = time.monotonic()
        deadline = began + call.timeout_s
        order = self._all[self._preferred :] + self._all[: self._preferred]
        free_at = dict.fromkeys(order, began)
        running: list[Attempt] = []
        errors: dict[Controller, WeightlineError] = {}
        finished: SimpleQueue[Attempt] = SimpleQueue()
        hedge_at = began
        only_refused = True
        try:
            while (now := time.monotonic()) < deadline:
                wake_at = deadline
                if free_at:
                    controller = min(free_at, key=free_at.__getitem__)
                    wake_at = min(deadline, max(hedge_at, free_at[controller]))
                    if wake_at <= now:
                        del free_at[controller]
                        running.append(Attempt(controller, call, finished))
                        # A silent majority means that all are busy, and more copies would make it worse.
                        hedge_at = now + hedge_s * (1 if 2 * len(running) <= len(order) else BUSY_PATIENCE)
                        continue
                try:
                    attempt = finished.get(timeout=wake_at - now)
                except Empty:
                    continue
                running.remove(attempt)
                if attempt.error is None or attempt.retry_after_s is None:
                    return self._answered(attempt, call)
                errors[attempt.controller] = attempt.error
                only_refused = only_refused and attempt.overloaded
                if attempt.overloaded:
                    attempt.controller.keep(attempt.connection)
                hedge_at = time.monotonic()
                free_at[attempt.controller] = hedge_at + attempt.retry_after_s
        finally:
            for attempt in running:
                attempt.abandon()
        if only_refused and errors and not running:
            # No controller can have acted on it.
            raise next(iter(errors.values()))
        raise _gave_up(order, errors, call.timeout_s)

    def _answered(self, attempt: Attempt, call: Call) -> Attempt:
        self._preferred = self._all.index(attempt.controller)
        if attempt.error:
            raise attempt.error
        if not call.stream:
            attempt.controller.keep(attempt.connection)
        return attempt


def _gave_up(
    order: Sequence[Controller], errors: Mapping[Controller, WeightlineError], timeout_s: float
) -> WeightlineError:
    causes = dict.fromkeys(str(errors.get(each) or f"{each.url}: no answer") for each in order)
    return WeightlineError(
        Code.CATALOG_UNAVAILABLE, f"no controller could serve this in {timeout_s:g} s ({'; '.join(causes)})"
    )


def _trust(ca_file: str | None) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise WeightlineError(Code.BAD_CONFIG, f"cannot use ca_file {ca_file}: {error}") from None


def _address(url: str) -> tuple[str, int | None]:
    try:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise ValueError("write it like https://HOST:PORT")
        if parts.scheme == "http" and not is_loopback(parts.hostname):
            raise ValueError("plain HTTP would expose the token; use https")
        return parts.hostname, parts.port
    except ValueError as error:
        raise WeightlineError(Code.BAD_CONFIG, f"bad controller URL {url!r}: {error}") from None
