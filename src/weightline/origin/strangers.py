"""The own origin's connections that have shown no token, and which of them give way to new ones."""

import socket
from collections import Counter
from collections.abc import Container
from itertools import islice

MOST_STRANGERS = 1024
GRACE_S = 5.0
"""A caller has this long to show a token before it can lose its place."""
MOST_OF_AN_ADDRESS = 64
"""An address with more strangers than this has no such grace."""


class Strangers:
    """Safe across threads."""

    def __init__(self) -> None:
        self._arrivals: dict[socket.socket, tuple[str, float]] = {}

    @property
    def are_too_many(self) -> bool:
        return len(self._arrivals) >= MOST_STRANGERS

    def add(self, connection: socket.socket, address: str, now: float) -> None:
        self._arrivals[connection] = address, now

    def discard(self, connection: socket.socket) -> None:
        self._arrivals.pop(connection, None)

    def turn_out(self, spared: Container[socket.socket], now: float) -> list[socket.socket]:
        """Only the oldest quarter, so that a newcomer has time for its handshake even in a flood."""
        arrivals = self._arrivals.copy()
        counts = Counter(address for address, _ in arrivals.values())
        overdue = (
            connection
            for connection, (address, at) in arrivals.items()
            if (counts[address] > MOST_OF_AN_ADDRESS or now > at + GRACE_S) and connection not in spared
        )
        leaving = list(islice(overdue, MOST_STRANGERS // 4))
        for connection in leaving:
            self.discard(connection)
        return leaving
