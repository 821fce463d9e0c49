"""A workload's faults, as they look from the scheduler."""

from collections import Counter

from weightline.lab.simulator.clock import VirtualClock
from weightline.lab.simulator.cluster import SimulatedCluster
from weightline.lab.simulator.machine import SimulatedMachine
from weightline.lab.workloads.model import FaultEvent

_SILENT_AFTER_S = 2.0
_FAILOVER_S = 1.5
_RESTART_S = 1.0
_CONTROLLERS = 3


class Faults:
    """Applies a workload's faults to the simulated cluster, and ends them on time."""

    def __init__(self, cluster: SimulatedCluster, racks: int, clock: VirtualClock) -> None:
        self._cluster = cluster
        self._racks = racks
        self._clock = clock
        self._outages: Counter[str] = Counter()
        self._leader = 0
        self._controller_back_at = [0.0] * _CONTROLLERS
        self.catalog_back_at = 0.0
        """Nothing is decided before this time."""

    def inject(self, event: FaultEvent) -> None:
        kind, _, index = event.target.partition(":")
        outage_s = event.for_s + (_RESTART_S if event.kind in ("kill", "wipe") else 0.0)
        if kind in ("machine", "rack"):
            machines = self._cluster.machines
            chosen = [machines[int(index)]] if kind == "machine" else machines[int(index) :: self._racks]
            self._hit_machines(chosen, event, outage_s)
        elif kind == "origin":
            self._hit_origin(event, outage_s)
        elif event.kind != "corrupt":
            self._hit_controller(self._leader if index == "leader" else int(index) % _CONTROLLERS, outage_s)

    def _hit_machines(self, machines: list[SimulatedMachine], event: FaultEvent, outage_s: float) -> None:
        for machine in machines:
            if event.kind == "corrupt":
                # The next re-read finds the flipped bytes. Fetching a chunk for each takes next to no time.
                machine.reboot(wipe=False)
                continue
            self._count_outage(machine, 1)
            self._clock.after(outage_s, self._count_outage, machine, -1)
            if event.kind in ("kill", "wipe"):
                self._cluster.crash(machine, wipe=event.kind == "wipe")
        self._clock.after(_SILENT_AFTER_S, self._cluster.notice_silence, machines)

    def _count_outage(self, machine: SimulatedMachine, change: int) -> None:
        self._outages[machine.name] += change
        self._cluster.set_online(machine, not self._outages[machine.name])

    def _hit_origin(self, event: FaultEvent, outage_s: float) -> None:
        if event.kind != "corrupt":
            self._count_origin_outage(1)
            self._clock.after(outage_s, self._count_origin_outage, -1)
        if event.kind in ("wipe", "corrupt"):
            self._cluster.network.lose_at_origin(self._cluster.state.versions)

    def _count_origin_outage(self, change: int) -> None:
        self._outages["origin"] += change
        self._cluster.network.set_origin_up(not self._outages["origin"])

    def _hit_controller(self, index: int, outage_s: float) -> None:
        now, back_at = self._clock.now, self._controller_back_at
        back_at[index] = max(back_at[index], now + outage_s)
        quorum_at = sorted(back_at)[_CONTROLLERS // 2]
        if index == self._leader or quorum_at > now:
            self._leader = back_at.index(min(back_at))
            self.catalog_back_at = max(now, quorum_at) + _FAILOVER_S
