"""One simulated site: a cluster of its own, with the part of the fleet that lies in it."""

import math
from random import Random

from msgspec.structs import replace

from weightline.lab.simulator.clock import VirtualClock
from weightline.lab.simulator.cluster import SimulatedCluster
from weightline.lab.simulator.faults import Faults
from weightline.lab.simulator.network import Origin, Uplink
from weightline.lab.workloads.fleet import ORIGIN, Fleet, Site, SlowMachine, round_trips_s
from weightline.lab.workloads.model import Workload
from weightline.policy.planner import PlannerSettings

_MOST_CONNECTIONS = 320
"""How many an agent opens to the origin, if each is slow."""


class SimulatedSite:
    """Its machines are numbered from 0. Its planner is told the nominal rates, as `up` does."""

    def __init__(
        self,
        workload: Workload,
        site: Site,
        settings: PlannerSettings,
        origin: Origin,
        clock: VirtualClock,
        seed: int,
    ) -> None:
        whole, fleet = workload.fleet, _part_of(workload.fleet, site)
        self.name, self.indexes = site.name, site.indexes
        caps = (site.wan_bytes_per_s, _MOST_CONNECTIONS * (whole.flow_bytes_per_s or math.inf))
        round_trip_s = round_trips_s(whole.round_trips).get(frozenset((site.name, ORIGIN)), 0.0)
        uplink = Uplink(origin, min(filter(None, caps)), round_trip_s, site.name)
        from_origin = min(fleet.origin_bytes_per_s, site.wan_bytes_per_s or math.inf)
        told = replace(settings, link_bytes_per_s=fleet.link_bytes_per_s, origin_bytes_per_s=from_origin)
        self.cluster = SimulatedCluster(fleet, told, uplink, clock, Random(seed))
        if whole.sites:
            self.cluster.name_site(site.name, site.region or "")
        self.faults = Faults(self.cluster, site.indexes, whole, clock)
        self.sweep_at = math.inf
        """When its scheduler needs a step even if nothing happens in it."""


def _part_of(fleet: Fleet, site: Site) -> Fleet:
    first = site.indexes.start
    return replace(
        fleet,
        machines=site.machines,
        link_bytes_per_s=site.link_bytes_per_s,
        slow=tuple(
            SlowMachine(s.machine - first, s.link_bytes_per_s)
            for s in fleet.slow
            if s.machine in site.indexes
        ),
        sites=(),
        flow_bytes_per_s=None,
        round_trips=(),
    )
