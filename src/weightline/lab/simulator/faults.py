"""A workload's faults, as they look from the scheduler."""

from collections import Counter
from collections.abc import Iterable

from weightline.lab.simulator.clock import VirtualClock
from weightline.lab.simulator.cluster import SimulatedCluster
from weightline.lab.simulator.machine import SimulatedMachine
from weightline.lab.simulator.network import Origin
from weightline.lab.workloads.fleet import Fleet
from weightline.lab.workloads.model import FaultEvent

_SILENT_AFTER_S = 2.0
_FAILOVER_S = 1.5
_RESTART_S = 1.0


def outage_s(event: FaultEvent) -> float:
    return event.for_s + (_RESTART_S if event.kills else 0.0)


def hit_origin(origin: Origin, versions: Iterable[str], event: FaultEvent, clock: VirtualClock) -> None:
    if event.kind != "corrupt":
        origin.count_outage(1)
        clock.after(outage_s(event), origin.count_outage, -1)
    if event.kind in ("wipe", "corrupt"):
        origin.lose(versions)


class Faults:
    """Applies a workload's faults to one site, and ends them on time. A one-way cut is a whole one."""

    def __init__(self, cluster: SimulatedCluster, indexes: range, fleet: Fleet, clock: VirtualClock) -> None:
        self._cluster = cluster
        self._indexes = indexes
        self._racks = fleet.racks
        self._clock = clock
        self._outages: Counter[str] = Counter()
        self._leader = 0
        self._controller_back_at = [0.0] * fleet.controllers_per_site
        self.catalog_back_at = 0.0
        """Nothing is decided before this time."""

    def inject(self, event: FaultEvent) -> None:
        kind, _, which = event.target.partition(":")
        machines, network = self._cluster.machines, self._cluster.network
        controllers = range(0 if event.kind == "corrupt" else len(self._controller_back_at))
        if kind == "machine":
            self._hit_machines([machines[self._indexes.index(int(which))]], event)
        elif kind == "rack":
            self._hit_machines(
                machines[(int(which) - self._indexes.start) % self._racks :: self._racks], event
            )
        elif kind == "site" and event.kind.startswith("cut"):
            network.count_cut(1)
            self._clock.after(event.for_s, network.count_cut, -1)
        elif kind == "site":
            self._hit_machines(machines, event)
            for index in controllers:
                self._hit_controller(index, outage_s(event))
        elif controllers:
            index = self._leader if which == "leader" else int(which) % len(controllers)
            self._hit_controller(index, outage_s(event))

    def _hit_machines(self, machines: list[SimulatedMachine], event: FaultEvent) -> None:
        for machine in machines:
            if event.kind == "corrupt":
                # The next re-read finds the flipped bytes. Fetching a chunk for each takes next to no time.
                machine.reboot(wipe=False)
                continue
            self._count_outage(machine, 1)
            self._clock.after(outage_s(event), self._count_outage, machine, -1)
            if event.kills:
                self._cluster.crash(machine, wipe=event.kind == "wipe")
        self._clock.after(_SILENT_AFTER_S, self._cluster.notice_silence, machines)

    def _count_outage(self, machine: SimulatedMachine, change: int) -> None:
        self._outages[machine.name] += change
        self._cluster.set_online(machine, not self._outages[machine.name])

    def _hit_controller(self, index: int, away_s: float) -> None:
        now, back_at = self._clock.now, self._controller_back_at
        back_at[index] = max(back_at[index], now + away_s)
        quorum_at = sorted(back_at)[len(back_at) // 2]
        if index == self._leader or quorum_at > now:
            self._leader = back_at.index(min(back_at))
            self.catalog_back_at = max(now, quorum_at) + _FAILOVER_S
