"""This machine's traffic: its totals, its caps, and how much the link is known to carry."""

import math

from weightline.common.config import AgentConfig
from weightline.common.rate_limiter import RateLimiter
from weightline.transfer.caps import Cap
from weightline.transfer.native import Shared, fields, library

LEAST_LINK_BYTES_PER_S = 1_250_000
"""The rate that is assumed of a link until it has shown more."""
SAMPLE_S = 0.5
PEAK_MEMORY_S = 600.0
LONG_SAMPLE_S = 3.0
"""The span of a sustained rate. It is long, so that it matters little when chunks happen to end."""
FEW_PACKETS_BYTES_PER_S = 18e6
"""Below this rate, a stripe's window holds fewer than six of the largest packets that IP allows."""
SMALL_PACKET_BYTES = 16_000
"""The packet limit on a slow link.

It exceeds Ethernet's jumbo frames, so it affects only tunnels and the like.
"""
UNMEASURED_PACKET_BYTES = 32_000
RUNS_PER_S = 100
"""How many runs a second all of an agent's stripes aim for together.

A run costs as much of the interpreter's time whatever its length, so runs grow with the rate.
"""
MAX_RUN_BYTES = 32 * 1024 * 1024
_SAME_RACK, _OTHER_RACK, _AT_ORIGIN = range(3)


class Direction(Shared):
    """One direction of the machine's link, and of its rack's uplink. It is caps.h's `Link`."""

    _fields_ = [
        ("machine", Cap),
        ("uplink", Cap),
        *fields("wire_bytes plain_bytes cross_rack_bytes origin_bytes"),
    ]
    wire_bytes: int
    plain_bytes: int
    cross_rack_bytes: int
    origin_bytes: int

    def __init__(self, config: AgentConfig, *, inbound: bool) -> None:
        self.is_capped = bool(config.link_bytes_per_s or config.rack_bytes_per_s)
        self._rack = config.rack
        uplink = (
            RateLimiter.shared(config.rack_bytes_per_s, config.rack_link_file, slot=inbound)
            if config.rack_bytes_per_s and config.rack_link_file
            else RateLimiter(None)
        )
        self._caps = Cap(RateLimiter(config.link_bytes_per_s)), Cap(uplink)
        super().__init__(*self._caps)

    def other_end(self, rack: str | None) -> int:
        """`rack` is None for the origin."""
        return _AT_ORIGIN if rack is None else _SAME_RACK if rack == self._rack else _OTHER_RACK

    def reserve(self, wire_bytes: int, plain_bytes: int, other_rack: str | None) -> float:
        """Counts a piece against the caps, and returns the monotonic time at which they let it pass."""
        other_end = self.other_end(other_rack)
        return float(library(keep_gil=True).link_reserve(self.address, wire_bytes, plain_bytes, other_end))


class Inbound(Direction):
    """The receiving direction, which also knows what one stripe can expect of the link."""

    def __init__(self, config: AgentConfig) -> None:
        super().__init__(config, inbound=True)
        self.readers: set[object] = set()
        """The stripes, of all fetches, that have a source open."""
        self._configured_bytes_per_s = config.link_bytes_per_s
        self._sample = self._long_sample = -math.inf, 0
        self._sustained_bytes_per_s = 0.0
        self._peak = -math.inf, 0.0

    def least_s(self, size: int) -> float:
        """How long the link needs for so many bytes, or 0 if its rate is not configured."""
        return size / (self._configured_bytes_per_s or math.inf)

    def run_bytes(self, bytes_per_s: float) -> int:
        """How much a stripe of that rate should take at a time."""
        readers = max(len(self.readers), 1)
        return min(int(bytes_per_s * readers / RUNS_PER_S), MAX_RUN_BYTES)

    @property
    def packet_bytes(self) -> int:
        """The largest packet that a new connection should get, or 0 for no limit.

        A window of only four or five packets cannot be shared evenly, and leaves links idle between them.
        Smaller packets cost more processor time, so a faster link gets no limit.
        """
        if bytes_per_s := self._configured_bytes_per_s or self._sustained_bytes_per_s:
            return SMALL_PACKET_BYTES if bytes_per_s < FEW_PACKETS_BYTES_PER_S else 0
        return UNMEASURED_PACKET_BYTES

    def share_bytes_per_s(self, now: float) -> float:
        """An even share of the configured rate, or else of the best that was seen lately. Call it often."""
        sampled_at, wire_bytes = self._sample
        if now >= sampled_at + SAMPLE_S:
            self._sample = now, self.wire_bytes
            bytes_per_s = (self.wire_bytes - wire_bytes) / (now - sampled_at)
            if bytes_per_s > self._peak[1] or now > self._peak[0] + PEAK_MEMORY_S:
                self._peak = now, bytes_per_s
        sampled_at, wire_bytes = self._long_sample
        if now >= sampled_at + LONG_SAMPLE_S:
            self._long_sample = now, self.wire_bytes
            if now < sampled_at + LONG_SAMPLE_S + SAMPLE_S:  # Otherwise it spans a pause between fetches.
                bytes_per_s = (self.wire_bytes - wire_bytes) / (now - sampled_at)
                self._sustained_bytes_per_s = max(self._sustained_bytes_per_s, bytes_per_s)
        link_bytes_per_s = self._configured_bytes_per_s or max(self._peak[1], LEAST_LINK_BYTES_PER_S)
        return link_bytes_per_s / max(len(self.readers), 1)
