"""Opening a TCP connection to a peer, over either address family and however slow the name servers are."""

import errno
import os
import select
import socket
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import chain, zip_longest
from typing import Any

from weightline.protocol.channel import split_address
from weightline.protocol.threads import try_to_start

LOOK_UP_S = 12.0
"""Enough for a resolver to give up on two name servers and ask the third."""
REFRESH_S = 30.0
NEXT_ADDRESS_S = 0.25
"""How long one address has before the next is tried beside it, as in RFC 8305."""
POLL_S = 0.05

Endpoint = tuple[socket.AddressFamily, Any]


@dataclass(slots=True)
class _Name:
    endpoints: list[Endpoint] = field(default_factory=list)
    error: OSError | None = None
    refresh_at: float = 0.0
    looked_up: threading.Event = field(default_factory=threading.Event)


class Dialer:
    """Remembers what names resolved to, and refreshes that in the background. Safe across threads."""

    def __init__(self) -> None:
        self._names: dict[str, _Name] = {}
        self._lock = threading.Lock()

    def prefetch(self, address: str) -> _Name:
        """Begins any look-up that is due, without waiting for it."""
        now = time.monotonic()
        with self._lock:
            name = self._names.setdefault(address, _Name())
            if now < name.refresh_at:
                return name
            name.refresh_at = now + REFRESH_S
            name.looked_up.clear()
        with suppress(socket.gaierror, UnicodeError):
            name.endpoints = _resolve(address, socket.AI_NUMERICHOST)
            return name
        if not try_to_start("look-up", partial(self._look_up, address, name)):
            name.error, name.refresh_at = OSError(errno.EAGAIN, "no thread can be started"), 0.0
            name.looked_up.set()
        return name

    def dial(self, address: str, timeout_s: float, cancelled: Callable[[], bool]) -> socket.socket:
        """The timeout begins once the name is resolved. Raises OSError."""
        name, deadline = self.prefetch(address), time.monotonic() + LOOK_UP_S
        while not name.endpoints and not name.looked_up.wait(POLL_S):
            _check(cancelled, deadline, "its name could not be looked up in time")
        if not name.endpoints:
            raise name.error or OSError("its name has no address")
        try:
            return _connect_first(name.endpoints, time.monotonic() + timeout_s, cancelled)
        except OSError:
            if name.looked_up.is_set():  # The machine may have moved.
                name.refresh_at = 0.0
            raise

    @staticmethod
    def _look_up(address: str, name: _Name) -> None:
        try:
            name.endpoints = _resolve(address, 0)
        except (OSError, UnicodeError) as error:
            name.error = error if isinstance(error, OSError) else OSError("its name is not valid")
            name.refresh_at = 0.0
        name.looked_up.set()


def _resolve(address: str, flags: int) -> list[Endpoint]:
    """The families take turns, so that a broken one delays a connection only once."""
    families: dict[socket.AddressFamily, list[Endpoint]] = {}
    for family, *_, target in socket.getaddrinfo(
        *split_address(address), type=socket.SOCK_STREAM, flags=flags
    ):
        families.setdefault(family, []).append((family, target))
    return [each for each in chain(*zip_longest(*families.values())) if each]


def _connect_first(
    endpoints: list[Endpoint], deadline: float, cancelled: Callable[[], bool]
) -> socket.socket:
    untried, next_at = endpoints[::-1], 0.0
    trying: dict[int, socket.socket] = {}
    connected, failure = select.poll(), OSError()
    with ExitStack() as attempts:
        while untried or trying:
            _check(cancelled, deadline, "connecting timed out")
            if untried and (not trying or time.monotonic() >= next_at):
                family, target = untried.pop()
                try:
                    attempt = attempts.enter_context(socket.socket(family))
                    attempt.setblocking(False)
                    with suppress(BlockingIOError):
                        attempt.connect(target)
                except OSError as error:
                    failure = error
                    continue
                trying[attempt.fileno()], next_at = attempt, time.monotonic() + NEXT_ADDRESS_S
                connected.register(attempt, select.POLLOUT)
            for descriptor, _ in connected.poll(POLL_S * 1000):
                connected.unregister(descriptor)
                attempt = trying.pop(descriptor)
                if not (number := attempt.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)):
                    return socket.socket(fileno=attempt.detach())
                failure = OSError(number, os.strerror(number))
    raise failure


def _check(cancelled: Callable[[], bool], deadline: float, problem: str) -> None:
    if cancelled():
        raise ConnectionAbortedError("the connection was given up")
    if time.monotonic() > deadline:
        raise TimeoutError(problem)
