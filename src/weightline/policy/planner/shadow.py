"""The same starts on an imagined fleet that only fetches on demand: a copy first, best fit, and LRU eviction.

Its misses are the yardstick for the warming budget. Our own fetches are no yardstick: warming hides some
misses and, by evicting, causes others.
"""

from collections import defaultdict
from random import Random

from weightline.policy.planner.entities import MachineEntry, VersionState
from weightline.policy.planner.fleet import Fleet
from weightline.policy.planner.masks import Mask, any_member, first_overlap, without
from weightline.records.starts import Start


class _Machine:
    __slots__ = ("busy_gpus", "disk", "free_gpus", "starts")

    def __init__(self) -> None:
        self.disk: dict[VersionState, None] = {}
        """Least recently used first."""
        self.starts: dict[str, tuple[VersionState, int]] = {}
        self.busy_gpus = self.free_gpus = 0


class Shadow:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._rng = Random(0)
        """Its own, so that keeping track changes no decision."""
        self._machines: defaultdict[MachineEntry, _Machine] = defaultdict(_Machine)
        self._holders: defaultdict[VersionState, Mask] = defaultdict(int)
        self._by_free_gpus: list[Mask] = [0]
        self._placed: dict[str, MachineEntry] = {}

    def seed(self, host: MachineEntry) -> None:
        """Until its first start, a machine is taken to hold what it says."""
        machine = self._machines[host]
        if not machine.disk:
            machine.disk = dict(host.held)
            for stock in host.held:
                self._holders[stock] |= host.bit

    def reindex(self, host: MachineEntry) -> None:
        machine, levels = self._machines[host], self._by_free_gpus
        levels[machine.free_gpus] = without(levels[machine.free_gpus], host.bit)
        machine.free_gpus = max(0, host.spec.gpus - machine.busy_gpus) if host.spec else 0
        levels += [0] * (machine.free_gpus + 1 - len(levels))
        levels[machine.free_gpus] |= host.bit

    def forget(self, host: MachineEntry) -> None:
        machine = self._machines.pop(host, _Machine())
        self._by_free_gpus[machine.free_gpus] = without(self._by_free_gpus[machine.free_gpus], host.bit)
        for stock in machine.disk:
            self._holders[stock] ^= host.bit
        for start in machine.starts:
            del self._placed[start]

    def misses(self, start: Start, stock: VersionState) -> bool:
        """Places a new start. Returns whether that took a fetch."""
        fleet = self._fleet
        levels, suited = self._by_free_gpus[len(start.gpus) :], fleet.suited(start.spec) & fleet.usable
        warm = first_overlap(levels, suited & self._holders[stock])
        machines = warm or first_overlap(levels, suited)
        if machines:
            self.add(start, stock, fleet.hosts[any_member(machines, self._rng)])
        return bool(machines) and not warm

    def add(self, start: Start, stock: VersionState, host: MachineEntry) -> None:
        machine = self._machines[host]
        self._placed[start.name] = host
        machine.starts[start.name] = stock, len(start.gpus)
        machine.busy_gpus += len(start.gpus)
        self.reindex(host)
        new = stock not in machine.disk
        machine.disk[stock] = machine.disk.pop(stock, None)
        if new:
            self._holders[stock] |= host.bit
            self._evict(machine, host)

    def end(self, start: Start) -> None:
        if host := self._placed.pop(start.name, None):
            machine = self._machines[host]
            machine.busy_gpus -= machine.starts.pop(start.name)[1]
            self.reindex(host)

    def _evict(self, machine: _Machine, host: MachineEntry) -> None:
        excess = sum([stock.bytes for stock in machine.disk]) - host.disk_bytes
        pinned = {stock for stock, _ in machine.starts.values()}
        for stock in list(machine.disk):
            if excess <= 0:
                break
            if stock not in pinned:
                excess -= stock.bytes
                del machine.disk[stock]
                self._holders[stock] ^= host.bit
