"""Opening a TCP connection to a peer, in a way that can be given up at any moment."""

import errno
import os
import select
import socket
import time
from collections.abc import Callable
from concurrent.futures import Future, wait
from contextlib import ExitStack, suppress

from weightline.common.threads import try_to_start
from weightline.net import lookup
from weightline.net.channel import split_address

LOOK_UP_S = 12.0
"""The time limit for a look-up. It lets a resolver give up on two name servers and ask the third."""
NEXT_ADDRESS_S = 0.25
"""How long one address has before the next is tried beside it, as in RFC 8305."""
POLL_S = 0.05
_LOOPBACK = ("127.", "::1")


def prefetch(address: str) -> None:
    """Resolves its name in the background, for a later `dial`."""
    _look_up(split_address(address)[0])


def dial(
    address: str, timeout_s: float, cancelled: Callable[[], bool], packet_bytes: int = 0
) -> socket.socket:
    """Connects to a peer. The timeout begins once the name is resolved. Raises OSError.

    `packet_bytes` limits the packets of a connection that crosses a link, which is only possible beforehand.
    """
    name, port = split_address(address)
    found, deadline = _look_up(name), time.monotonic() + LOOK_UP_S
    while not wait([found], POLL_S).done:
        _check(cancelled, deadline, "its name could not be looked up in time")
    deadline = time.monotonic() + timeout_s
    untried, next_at = found.result()[::-1], 0.0
    trying: dict[int, socket.socket] = {}
    connected, failure = select.poll(), OSError()
    with ExitStack() as attempts:
        while untried or trying:
            _check(cancelled, deadline, "connecting timed out")
            if untried and (not trying or time.monotonic() >= next_at):
                host = untried.pop()
                try:
                    attempt = attempts.enter_context(
                        socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
                    )
                    attempt.setblocking(False)
                    if packet_bytes and not host.startswith(_LOOPBACK):
                        attempt.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, packet_bytes)
                    with suppress(BlockingIOError):
                        attempt.connect((host, port))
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


def _look_up(name: str) -> Future[list[str]]:
    found = Future[list[str]]()

    def resolve() -> None:
        try:
            found.set_result(lookup.resolve(name))
        except OSError as error:
            found.set_exception(error)

    if ":" in name or name.replace(".", "").isdigit():
        found.set_result([name])
    elif not try_to_start("lookup", resolve):
        found.set_exception(BlockingIOError(errno.EAGAIN, "no thread can be started"))
    return found


def _check(cancelled: Callable[[], bool], deadline: float, problem: str) -> None:
    if cancelled():
        raise ConnectionAbortedError("the connection was given up")
    if time.monotonic() > deadline:
        raise TimeoutError(problem)
