"""Makes a copy again from the files that a machine has left of a version that is lost or stranded."""

from collections.abc import Mapping
from itertools import islice

from weightline.policy.planner.caching.warmer import Warmer
from weightline.policy.planner.index.entities import MachineEntry, Purpose, VersionState
from weightline.policy.planner.index.masks import Mask, members, prefer, without
from weightline.records.custody import CUSTODIANS
from weightline.records.machines import Inventory
from weightline.records.reasons import Code


class Salvage:
    """A fetch keeps the right files that it finds in place, so it may succeed there and nowhere else."""

    def __init__(self, warmer: Warmer, inventories: Mapping[str, Inventory]) -> None:
        self._warmer, self._inventories = warmer, inventories
        self._in_vain: dict[VersionState, set[tuple[str, int]]] = {}
        """Machines, with their incarnations, that lack a lost file. Each try would read all that is left."""

    def left_on(self, host: MachineEntry) -> tuple[str, ...]:
        inventory = self._inventories.get(host.name)
        return (*inventory.remains, *inventory.latent) if inventory else ()

    def stranded_on(self, version: VersionState, doomed: Mask) -> Mask:
        """Those of `doomed` that could make it again, if nobody else has it or its base and deltas."""
        fleet = self._warmer.index.fleet
        if not (doomed and version.startable and fleet.dependable) or version.at_hand & fleet.alive:
            return 0
        left = sum(1 << i for i in members(doomed) if version.name in self.left_on(fleet.hosts[i]))
        others = (name for name, each in self._inventories.items() if version.name in each.latent)
        return left if left and not fleet.mask(others) & fleet.dependable else 0

    def begin(self, version: VersionState, machines: Mask, now: float) -> None:
        """A copy that servers use cannot be made again in its place, so it feeds another machine."""
        warmer, index = self._warmer, self._warmer.index
        fleet, inventories = index.fleet, self._inventories
        intact = sum(
            1 << i for i in members(machines) if version.name in inventories[fleet.hosts[i].name].intact
        )
        if intact:
            others = without(fleet.dependable & fleet.large_enough(version.room_bytes), intact)
            if not version.incoming & others:
                warmer.fetch(
                    version,
                    prefer(warmer.able_to_rescue(version, others), fleet.usable),
                    Purpose.OPERATOR,
                    now,
                )
            return
        for host in (index.fleet.hosts[i] for i in members(warmer.able_to_rescue(version, machines))):
            victims = warmer.values.evictable(host, now, forced=True)
            index.begin_fetch(host, version, Purpose.OPERATOR, now).victims = tuple(victims)

    def steer(self, version: VersionState, now: float) -> bool:
        """Returns whether that of a lost version is under way, or waits for a machine."""
        warmer, index, record = self._warmer, self._warmer.index, version.record
        fleet = index.fleet
        if not (record and record.origin_broken and version.startable) or version.holders & fleet.alive:
            self._in_vain.pop(version, None)
            return False
        in_vain, untried = self._in_vain.setdefault(version, set()), 0
        heard = without(fleet.alive, fleet.silent)
        sharing = {fleet.hosts[i].name for i in members(self._with_lost_file(version))}
        for name, inventory in self._inventories.items():
            if version.name in inventory.remains or version.name in inventory.latent or name in sharing:
                host = fleet.host(name)
                if warmer.stalled.get(version, 0) & host.bit and _lacks_a_lost_file(host, version):
                    warmer.stalled[version] ^= host.bit
                    in_vain.add((name, inventory.incarnation))
                if (name, inventory.incarnation) not in in_vain:
                    untried |= host.bit & heard
        self.begin(version, untried, now)
        return bool(untried)

    def _with_lost_file(self, version: VersionState) -> Mask:
        """A few machines that have it in a copy of a retired version, which is not itself rescued."""
        index, record = self._warmer.index, version.record
        lost = {each.sha256 for each in record.damage} if record else set()
        holders, hashes = 0, set(map(hash, lost))
        for other in index.retired if lost else ():
            if other.holders and other.record and other.record.packed.may_have(hashes):
                files = other.record.manifest.files
                holders |= other.holders if any(file.sha256 in lost for file in files) else 0
        return sum(
            1 << i
            for i in islice(members(without(holders & index.fleet.alive, index.fleet.silent)), CUSTODIANS)
        )


def _lacks_a_lost_file(host: MachineEntry, version: VersionState) -> bool:
    reasons = (work.reason for work in host.report.work if work.version == version.name)
    return any(reason and reason.code is Code.ORIGIN_CHANGED for reason in reasons)
