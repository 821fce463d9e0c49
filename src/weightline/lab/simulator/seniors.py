"""What it takes a simulated site to give up a last copy on the word of other sites' custodians."""

import math
from collections.abc import Mapping

from weightline.lab.simulator.site import SimulatedSite
from weightline.lab.workloads.fleet import Fleet, round_trips_s
from weightline.policy.sites.seniority import SENIORS_ASKED, seniors
from weightline.records.sites import Site


class Seniors:
    def __init__(self, fleet: Fleet, sites: Mapping[str, SimulatedSite]) -> None:
        self._clusters = {name: site.cluster for name, site in sites.items()}
        self._round_trips_s = round_trips_s(fleet.round_trips)
        self._disk_bytes_per_s = fleet.disk_bytes_per_s or math.inf

    def reliance_s(self, site: str, copy: str) -> float | None:
        """None if they cannot vouch. A custodian's read takes its time, but slows nothing on its disk."""
        linked = {name: each for name, each in self._clusters.items() if not each.network.is_cut}
        holding = [name for name, each in linked.items() if each.state.holders.get(copy)]
        asked = seniors(Site(site), copy, holding)[:SENIORS_ASKED] if site in linked else []
        records = filter(None, (linked[name].state.custody.get(copy) for name in asked))
        if not any(each.sound for record in records if record.covered for each in record.custodians):
            return None
        trip_s = max(self._round_trips_s.get(frozenset((site, name)), 0.0) for name in asked)
        read_s = trip_s + linked[site].manifests[copy].bytes / self._disk_bytes_per_s
        return trip_s + read_s
