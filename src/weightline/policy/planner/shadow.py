"""What the disks would hold if copies were only fetched on demand and evicted least recently used first.

Its misses are the yardstick for the warming budget. Our own fetches are no yardstick: warming hides some
misses and, by evicting, causes others.
"""

from collections import defaultdict

from weightline.policy.planner.entities import Host, Stock
from weightline.policy.planner.fleet import Fleet
from weightline.policy.planner.masks import Mask, lowest


class Shadow:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._holders: defaultdict[Stock, Mask] = defaultdict(int)
        self._disks: dict[Host, dict[Stock, None]] = {}

    def seed(self, host: Host) -> None:
        """Until its first start, a machine is taken to hold what it says."""
        if host not in self._disks and host.held:
            self._disks[host] = dict(host.held)
            for stock in host.held:
                self._holders[stock] |= host.bit

    def misses(self, stock: Stock, host: Host, gpus: int) -> bool:
        """Follows a start that is about to take this machine's GPUs."""
        disk = self._disks.setdefault(host, {})
        if stock in disk:
            disk[stock] = disk.pop(stock)
            return False
        # If another machine could have served, the two are taken to have changed places.
        other = self._fleet.tightest(self._holders[stock], gpus)
        if other:
            self._remove(stock, self._fleet.hosts[lowest(other)])
        disk[stock] = None
        self._holders[stock] |= host.bit
        excess = 0 if other else sum([held.bytes for held in disk]) - host.disk_bytes
        for old in list(disk)[:-1] if excess > 0 else ():
            if excess > 0 and old not in host.live:
                excess -= old.bytes
                self._remove(old, host)
        return not other

    def _remove(self, stock: Stock, host: Host) -> None:
        del self._disks[host][stock]
        self._holders[stock] ^= host.bit
