"""The caps on this machine's traffic."""

from weightline.protocol.config import AgentConfig
from weightline.protocol.limiter import Limiter


class Direction:
    """One direction of the machine's link, and of its rack's uplink."""

    def __init__(self, config: AgentConfig, *, inbound: bool) -> None:
        self.total_bytes = 0
        self.cross_rack_bytes = 0
        self._rack = config.rack
        self._machine = Limiter(config.link_bytes_per_s)
        self._uplink = (
            Limiter.shared(config.rack_bytes_per_s, config.rack_link_file, slot=inbound)
            if config.rack_bytes_per_s and config.rack_link_file
            else Limiter(None)
        )

    def reserve(self, count: int, other_rack: str | None) -> float:
        """The monotonic time at which `count` bytes have passed. The origin is in no rack."""
        self.total_bytes += count
        due = self._machine.reserve(count)
        if other_rack == self._rack:
            return due
        self.cross_rack_bytes += count
        return max(due, self._uplink.reserve(count))
