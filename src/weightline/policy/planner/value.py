"""The one measure of a copy's worth, which eviction and warming share.

A copy's value is the number of starts that it can be expected to spare a fetch. A fetch's time and a copy's
room both grow with its size, so this is also the wait saved for each byte of disk.
"""

import math

from weightline.policy.planner.copy_index import CopyIndex
from weightline.policy.planner.entities import MachineEntry, VersionState
from weightline.policy.planner.masks import without
from weightline.policy.planner.popularity import Popularity
from weightline.policy.planner.reserve import Reserve
from weightline.policy.planner.work_budget import VALUATION

_UNSEEN_WAVES = 0.05
"""What a version with no history is credited with, so that rarity alone orders such copies."""
_LEAST_SHARE = 0.05
_KEPT_FETCH_TIMES = 100
"""A value is dropped sooner when the version's copies change, when it is started, or by a sweep."""
_PRESENT_WEIGHT = 0.3
"""How much the GPUs that are free now count, against those that usually are."""


class Values:
    def __init__(self, ledger: CopyIndex, popularity: Popularity, reserve: Reserve) -> None:
        self._ledger = ledger
        self._fleet = ledger.fleet
        self._popularity = popularity
        self._reserve = reserve
        self.expected: dict[VersionState, float] = {}
        """A value below which a version's copies do not fall for now, because an operator asked for them."""

    def of_copy(self, stock: VersionState, now: float) -> float:
        """What is lost with one of its copies."""
        if now >= stock.value_until:
            stock.value = self.marginal(stock, existing=True)
            stock.value_until = now + _KEPT_FETCH_TIMES * self._ledger.fetch_s(stock)
        return max(stock.value, self.expected.get(stock, 0.0)) if self.expected else stock.value

    def marginal(self, stock: VersionState, existing: bool = False) -> float:
        """What one more copy on an idle machine would add, or what the last existing one does."""
        if not stock.startable:
            return 0.0
        self._ledger.effort.spent += VALUATION
        fleet, popularity = self._fleet, self._popularity
        copies = without(stock.holders | stock.incoming, stock.leaving) & fleet.staying
        count = copies.bit_count()
        slots_per_copy = fleet.slots_when_idle(stock)
        usual = max(_LEAST_SHARE * count, self._reserve.usually_free(copies))
        present = fleet.slots(copies, stock.gpus) / slots_per_copy
        # What the other copies offer, in idle machines.
        others = usual + _PRESENT_WEIGHT * (present - usual)
        if existing and count:
            others *= (count - 1) / count
        in_large_waves = slots_per_copy * popularity.waves_larger_than(stock, (others + 0.5) * slots_per_copy)
        busy_share = max(_LEAST_SHARE, 1 - max(_LEAST_SHARE, fleet.free_share))
        others_taken = math.pow(busy_share, min(1.0, others)) / (1 + others) ** 2
        return in_large_waves + (popularity.waves(stock) + _UNSEEN_WAVES) * others_taken

    def eviction_order(self, host: MachineEntry, now: float) -> list[VersionState]:
        copies = [stock for stock in host.held if stock not in host.protected]
        self._ledger.effort.spent += len(copies)
        copies.sort(key=lambda stock: self.of_copy(stock, now))
        return copies

    def victims(
        self, host: MachineEntry, order: list[VersionState], needed_bytes: int
    ) -> list[VersionState] | None:
        """What the agent is likely to evict for these bytes. None if that would not be enough."""
        needed_bytes -= host.free_bytes()
        victims = []
        for stock in order:
            if needed_bytes <= 0:
                break
            if stock not in host.live:
                victims.append(stock)
                needed_bytes -= stock.room_bytes
        return victims if needed_bytes <= 0 else None

    def expect_to_lose(self, host: MachineEntry, victims: list[VersionState]) -> None:
        """Counts them as gone already. Otherwise all the machines of a burst would evict the same version."""
        if victims != host.leaving:
            for stock in (*host.leaving, *victims):
                stock.leaving ^= host.bit
                stock.value_until = 0.0
            host.leaving = victims
