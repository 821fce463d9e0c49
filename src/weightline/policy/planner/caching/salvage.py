"""Makes a copy again from the files that a machine has left of a version that the origin has lost."""

from collections.abc import Mapping

from weightline.policy.planner.caching.warmer import Warmer
from weightline.policy.planner.index.entities import MachineEntry, Purpose, VersionState
from weightline.policy.planner.index.masks import members, without
from weightline.records.machines import Inventory
from weightline.records.reasons import Code


class Salvage:
    """A fetch keeps the right files that it finds in place, so it may succeed there and nowhere else."""

    def __init__(self, warmer: Warmer, inventories: Mapping[str, Inventory]) -> None:
        self._warmer, self._inventories = warmer, inventories
        self._in_vain: dict[VersionState, set[tuple[str, int]]] = {}
        """Machines, with their incarnations, that lack a lost file. Each try would read all that is left."""

    def steer(self, version: VersionState, now: float) -> bool:
        """Returns whether it is under way, or waits for a machine."""
        warmer, index, record = self._warmer, self._warmer.index, version.record
        fleet = index.fleet
        if not (record and record.origin_broken and version.startable) or version.holders & fleet.alive:
            self._in_vain.pop(version, None)
            return False
        in_vain, untried = self._in_vain.setdefault(version, set()), 0
        heard = without(fleet.alive, fleet.silent)
        for name, inventory in self._inventories.items():
            if version.name in inventory.remains or version.name in inventory.latent:
                host = fleet.host(name)
                if warmer.stalled.get(version, 0) & host.bit and _lacks_a_lost_file(host, version):
                    warmer.stalled[version] ^= host.bit
                    in_vain.add((name, inventory.incarnation))
                if (name, inventory.incarnation) not in in_vain:
                    untried |= host.bit & heard
        for host in (fleet.hosts[i] for i in members(warmer.able_to_rescue(version, untried))):
            victims = warmer.values.evictable(host, now, forced=True)
            index.begin_fetch(host, version, Purpose.OPERATOR, now).victims = tuple(victims)
        return bool(untried)


def _lacks_a_lost_file(host: MachineEntry, version: VersionState) -> bool:
    reasons = (work.reason for work in host.report.work if work.version == version.name)
    return any(reason and reason.code is Code.ORIGIN_CHANGED for reason in reasons)
