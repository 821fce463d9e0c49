"""Listening sockets that keep accepting while the event loop is busy."""

import socket

from weightline.net import lookup
from weightline.records.reasons import Code, WeightlineError

BACKLOG = 4096
ACCEPTS_A_TURN = 32


def listening_sockets(host: str, port: int) -> list[socket.socket]:
    """Copies of one socket, each to be served. uvloop accepts only one connection from each in a turn."""
    with listening_socket(host, port) as listener:
        return [listener.dup() for _ in range(ACCEPTS_A_TURN)]


def listening_socket(host: str, port: int) -> socket.socket:
    """`::` is every interface in both address families. Of a name's addresses, an IPv4 one is preferred."""
    try:
        if host == "::" and socket.has_dualstack_ipv6():
            return socket.create_server(
                (host, port), family=socket.AF_INET6, backlog=BACKLOG, dualstack_ipv6=True
            )
        own = "0.0.0.0" if host in ("::", "") else min(lookup.resolve(host), key=lambda each: ":" in each)
        family = socket.AF_INET6 if ":" in own else socket.AF_INET
        return socket.create_server((own, port), family=family, backlog=BACKLOG)
    except OSError as error:
        raise WeightlineError(Code.BAD_CONFIG, f"cannot listen on {host}:{port}: {error}") from None
