"""Noticing that this host's own link loses packets, from what its kernel retransmits."""

import socket
import struct
from collections import deque
from collections.abc import Mapping

WINDOW_S = 4.0
LOSSY_SHARE = 0.03
LEAST_RETRANSMITS = 2
HOLD_S = 5.0
"""Loss comes at random, so a verdict stands for this long after it was last true."""

_TCP_INFO = struct.Struct("=100xI52xI56xI")
"""`tcpi_total_retrans`, `tcpi_data_segs_out` and `tcpi_dsack_dups`."""

Counts = tuple[int, int]
"""The segments that a connection has lost, and all that it has sent."""


def counts_of(connection: socket.socket) -> Counts:
    """A connection's lost and sent segments.

    Those that the peer got twice do not count as lost, since the kernel repeats up to a sixth while a peer is
    slow to read.
    """
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    retransmitted, sent, duplicated = _TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0"))
    return retransmitted - duplicated, sent


class LossWatch:
    """Judges whether this host's link loses packets.

    Loss towards one peer may be that peer's fault, but loss towards most of them is this host's.
    """

    def __init__(self) -> None:
        self._samples: dict[object, deque[tuple[float, Counts]]] = {}
        self._lossy_until = 0.0

    def is_lossy(self, connections: Mapping[object, Counts], peers: int, now: float) -> bool:
        """Whether this host's link loses packets.

        Call it several times a second, with the one connection to each peer that has one.
        """
        self._samples = {key: self._samples.get(key, deque()) for key in connections}
        losing = 0
        for key, samples in self._samples.items():
            samples.append((now, connections[key]))
            while samples[0][0] < now - WINDOW_S:
                samples.popleft()
            retransmitted, sent = (new - old for old, new in zip(samples[0][1], samples[-1][1], strict=True))
            losing += retransmitted >= max(LEAST_RETRANSMITS, LOSSY_SHARE * sent)
        if losing > max(1, peers / 2):
            self._lossy_until = now + HOLD_S
        return now < self._lossy_until
