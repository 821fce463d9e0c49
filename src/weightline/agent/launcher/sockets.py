"""What the kernel's table of TCP sockets says of a port."""

import sys
from collections.abc import Iterator
from contextlib import suppress
from ipaddress import ip_address
from typing import NamedTuple

_ESTABLISHED, _LISTEN = "01", "0A"


class Listener(NamedTuple):
    address: str
    user: int
    queued: int
    """How many connections wait to be accepted."""


def listeners(port: int) -> dict[str, Listener]:
    """Each is named as under /proc/PID/fd."""
    return {
        f"socket:[{row[9]}]": Listener(_address(row[1]), int(row[7]), int(row[4].partition(":")[2], 16))
        for row in _rows(port, _LISTEN)
    }


def clients(port: int) -> set[str]:
    """The connections that have been accepted, and that neither side has closed."""
    return {row[9] for row in _rows(port, _ESTABLISHED)} - {"0"}


def _rows(port: int, state: str) -> Iterator[list[str]]:
    for table in ("/proc/self/net/tcp", "/proc/self/net/tcp6"):
        with suppress(FileNotFoundError), open(table) as rows:
            next(rows)
            for row in map(str.split, rows):
                if state == _LISTEN != row[3]:
                    break  # Listeners come first.
                if row[3] == state and int(row[1].partition(":")[2], 16) == port:
                    yield row


def _address(text: str) -> str:
    words = (int(text[i : i + 8], 16) for i in range(0, text.index(":"), 8))
    parsed = ip_address(b"".join(word.to_bytes(4, sys.byteorder) for word in words))
    return str(getattr(parsed, "ipv4_mapped", None) or parsed)
