"""Looking up host names, and connecting to them over either address family.

A look-up takes 5 s or more while the first name server is down. So it runs on a thread of its own, callers
share it, it counts towards no time limit for connecting, and the last answer is used while a new one is slow.
"""

import asyncio
import ipaddress
import os
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, wait
from contextlib import suppress
from dataclasses import dataclass
from itertools import chain, zip_longest

KEEPALIVE_S = 25
FRESH_S = 5.0
REFRESH_WAIT_S = 0.1
"""How long a caller waits for a new answer when there is an older one."""
NEXT_ADDRESS_S = 1.5
"""The time limit for an address that is not the host's last. A whole family often drops packets."""


@dataclass
class _Name:
    addresses: tuple[str, ...] = ()
    found_at: float = 0.0
    reached: str | None = None
    """The address that last took a connection, which is tried first."""
    query: Future[None] | None = None


_names: dict[str, _Name] = {}
_lock = threading.Lock()


def _drop_queries() -> None:
    """A forked child lacks the threads that would answer them."""
    global _lock
    _lock = threading.Lock()
    for name in _names.values():
        name.query = None


os.register_at_fork(after_in_child=_drop_queries)


def resolve(host: str) -> list[str]:
    """The host's numeric addresses, the most promising first. Blocks, and raises OSError."""
    if is_numeric(host):
        return [host]
    name, query = _refresh(host)
    if query:
        wait([query], REFRESH_WAIT_S if name.addresses else None)
    return _answer(name, query)


async def resolve_async(host: str) -> list[str]:
    """`resolve` for an event loop."""
    if is_numeric(host):
        return [host]
    name, query = _refresh(host)
    if query:
        waiter = asyncio.wrap_future(query)
        waiter.add_done_callback(lambda done: done.exception())
        await asyncio.wait([waiter], timeout=REFRESH_WAIT_S if name.addresses else None)
    return _answer(name, query)


def last_answer(host: str) -> tuple[str, ...]:
    """The host's last known addresses, with no wait.

    If they are missing or old, a later call will have new ones.
    """
    return _refresh(host)[0].addresses


def connect(host: str, port: int, timeout_s: float) -> socket.socket:
    """Like `socket.create_connection`, but one dead address costs little and is not tried first again."""
    errors = []
    for address, limit_s in with_time_limits(resolve(host), timeout_s):
        try:
            connection = socket.create_connection((address, port), limit_s)
        except OSError as error:
            errors.append(error)
        else:
            note_reached(host, address)
            connection.settimeout(timeout_s)
            keep_alive(connection)
            return connection
    raise errors[0]


def keep_alive(connection: socket.socket) -> None:
    """A NAT gateway or firewall forgets a quiet connection within minutes, and tells neither end."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    # macOS, where clients may run, has another name for it.
    idle = getattr(socket, "TCP_KEEPIDLE", None) or vars(socket)["TCP_KEEPALIVE"]
    connection.setsockopt(socket.IPPROTO_TCP, idle, KEEPALIVE_S)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_S)


def with_time_limits(addresses: list[str], timeout_s: float) -> Iterator[tuple[str, float]]:
    for address in addresses[:-1]:
        yield address, min(timeout_s, NEXT_ADDRESS_S)
    yield addresses[-1], timeout_s


def note_reached(host: str, address: str) -> None:
    if name := _names.get(host):
        name.reached = address


def is_numeric(host: str) -> bool:
    with suppress(ValueError):
        return bool(ipaddress.ip_address(host).version)
    return False


def _refresh(host: str) -> tuple[_Name, Future[None] | None]:
    """What is known of a name, and the query to wait for unless that is fresh."""
    with _lock:
        name = _names.setdefault(host, _Name())
        if name.addresses and time.monotonic() - name.found_at < FRESH_S:
            return name, None
        if name.query is None or name.query.done():
            name.query = Future()
            name.query.set_running_or_notify_cancel()
            threading.Thread(target=_ask, args=(host, name, name.query), name="lookup", daemon=True).start()
        return name, name.query


def _ask(host: str, name: _Name, query: Future[None]) -> None:
    try:
        found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError) as error:
        cause = getattr(error, "strerror", None) or error
        query.set_exception(socket.gaierror(socket.EAI_NONAME, f"cannot look up {host}: {cause}"))
        return
    families: dict[int, list[str]] = {}
    for family, *_, address in found:
        families.setdefault(family, []).append(str(address[0]))
    alternating = filter(None, chain(*zip_longest(*families.values())))
    name.addresses, name.found_at = tuple(dict.fromkeys(alternating)), time.monotonic()
    query.set_result(None)


def _answer(name: _Name, query: Future[None] | None) -> list[str]:
    if query and not name.addresses:
        query.result()
    return sorted(name.addresses, key=lambda address: address != name.reached)
