"""Ranks machines by what their disks are worth, so that the best stocked ones stay idle for bursts.

A copy is of use only while its machine has free GPUs. Starts take the lowest tier that will do, and
background warming stocks the highest. Each keeps the other true, and a new leader finds it all on the disks.
"""

from bisect import bisect_left
from collections.abc import Iterator, Mapping

from weightline.policy.planner.entities import MachineEntry, VersionState
from weightline.policy.planner.fleet import Fleet
from weightline.policy.planner.masks import Mask, first_overlap, shun, without
from weightline.policy.planner.work_budget import WorkBudget

_MOST_TIERS = 4
_LEAST_TIER_MACHINES = 16
"""A smaller tier would leave best fit and the spread over racks too little choice."""
_SWEEPS_PER_RANKING = 25
_FREE_SHARE_STEP = 0.02


class Reserve:
    def __init__(self, fleet: Fleet, effort: WorkBudget) -> None:
        self._fleet = fleet
        self._effort = effort
        self._sweeps = 0
        self._upper_tiers: list[Mask] = []
        """Lowest first. Any other machine, such as a new one, is in the tier below these."""
        self._ranked_up: Mask = 0
        self._free_shares: list[float] = []
        """The share of each tier's GPUs that is usually free."""

    def least_missed(self, machines: Mask, stock: VersionState) -> Mask:
        """The lowest tier, unless that would break up an idle machine or crowd the version into a rack."""
        machines = shun(machines, self._fleet.idle)
        poorest = self._poorest(machines)
        if stock.spread and poorest != machines:
            twice_its_share = 2 * stock.live // max(1, len(self._fleet.racks))
            crowded = stock.spread.with_more_than(min(stock.live // 2, twice_its_share + 1))
            return without(poorest, crowded) or self._poorest(shun(machines, crowded))
        return poorest

    def _poorest(self, machines: Mask) -> Mask:
        return without(machines, self._ranked_up) or first_overlap(self._upper_tiers, machines)

    def richest(self, machines: Mask) -> Mask:
        return first_overlap(reversed(self._upper_tiers), machines) or machines

    def usually_free(self, machines: Mask) -> float:
        """How many whole machines' worth of their GPUs can be expected to be free."""
        count = machines.bit_count()
        if not self._upper_tiers:
            return count * self._fleet.free_share
        lowest, *upper = self._free_shares
        tiers = zip(self._upper_tiers, upper, strict=True)
        return count * lowest + sum([(machines & tier).bit_count() * (free - lowest) for tier, free in tiers])

    def appraise(self, values: Mapping[VersionState, float]) -> Iterator[None]:
        """Part of every sweep. It ranks in the first, and then now and again."""
        if self._sweeps % _SWEEPS_PER_RANKING == 0:
            worths = {}
            for host in list(self._fleet.by_name.values()):
                yield
                worths[host] = sum([values.get(stock, 0.0) * stock.bytes for stock in host.held])
                self._effort.spent += 2 + len(host.held) // 2
            self._rank(worths)
        self._sweeps += 1
        self._follow_free_shares()

    def _rank(self, worths: dict[MachineEntry, float]) -> None:
        order = sorted(
            (host for host in worths if host.machine and not host.machine.dead), key=worths.__getitem__
        )
        count = min(_MOST_TIERS, len(order) // _LEAST_TIER_MACHINES)
        # Machines of equal worth share a tier, so an idle or uniform fleet has only one.
        floors = sorted({worths[order[len(order) * tier // count - 1]] for tier in range(1, count)})
        tiers = [0] * (len(floors) + 1)
        for host in order:
            tiers[bisect_left(floors, worths[host])] |= host.bit
        self._upper_tiers = [tier for tier in tiers[1:] if tier]
        self._ranked_up = sum(self._upper_tiers)
        self._effort.spent += len(order)

    def _follow_free_shares(self) -> None:
        fleet = self._fleet
        tiers = without(fleet.alive, self._ranked_up), *self._upper_tiers
        now = [fleet.slots(tier, 1) / max(1.0, tier.bit_count() * fleet.gpus_each) for tier in tiers]
        before = self._free_shares if len(self._free_shares) == len(now) else now
        self._free_shares = [
            old + _FREE_SHARE_STEP * (new - old) for old, new in zip(before, now, strict=True)
        ]
