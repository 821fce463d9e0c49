"""Listening sockets that keep accepting while the event loop is busy."""

import socket

from weightline.records.reasons import Code, WeightlineError

BACKLOG = 4096
ACCEPTS_A_TURN = 32


def listening_sockets(host: str, port: int) -> list[socket.socket]:
    """Copies of one socket, each to be served. uvloop accepts only one connection from each in a turn."""
    with listening_socket(host, port) as listener:
        return [listener.dup() for _ in range(ACCEPTS_A_TURN)]


def listening_socket(host: str, port: int) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        return socket.create_server((host, port), family=family, backlog=BACKLOG)
    except OSError as error:
        raise WeightlineError(Code.BAD_CONFIG, f"cannot listen on {host}:{port}: {error}") from None
