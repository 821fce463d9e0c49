"""The one measure of a copy's worth, which eviction and warming share.

A copy's value is the number of starts that it can be expected to spare a fetch. A fetch's time and a copy's
room both grow with its size, so this is also the wait saved for each byte of disk.
"""

import math

from weightline.policy.planner.entities import Host, Stock
from weightline.policy.planner.ledger import Ledger
from weightline.policy.planner.masks import without
from weightline.policy.planner.popularity import Popularity

_UNSEEN_WAVES = 0.05
"""What a version with no history is credited with, so that rarity alone orders such copies."""
_LEAST_SHARE = 0.05


class Values:
    def __init__(self, ledger: Ledger, popularity: Popularity) -> None:
        self._ledger = ledger
        self._fleet = ledger.fleet
        self._popularity = popularity
        self.valuations = 0
        """A count of the costly step, by which callers bound their work."""
        self.expected: dict[Stock, float] = {}
        """A value below which a version's copies do not fall for now, because an operator asked for them."""

    def of_copy(self, stock: Stock, now: float) -> float:
        """What is lost with one of its copies."""
        if now >= stock.value_until:
            self.valuations += 1
            stock.value = self.marginal(stock, existing=True)
            stock.value_until = now + self._ledger.fetch_s(stock)
        return max(stock.value, self.expected.get(stock, 0.0)) if self.expected else stock.value

    def marginal(self, stock: Stock, existing: bool = False) -> float:
        """What one more copy on an idle machine would add, or what the last existing one does."""
        if not stock.startable:
            return 0.0
        fleet = self._fleet
        copies = without(stock.holders | stock.incoming, stock.leaving) & fleet.staying
        slots_per_copy = max(1.0, fleet.gpus / max(1, fleet.size) // stock.gpus)
        # The supply is between what is free now and what these copies will offer once their starts end.
        count, free_share = copies.bit_count(), max(_LEAST_SHARE, fleet.free_gpus / max(1, fleet.gpus))
        supply = (fleet.slots(copies, stock.gpus) + count * slots_per_copy * free_share) / 2
        if existing and count:
            supply *= (count - 1) / count
        popularity = self._popularity
        in_large_waves = slots_per_copy * popularity.waves_larger_than(stock, supply + slots_per_copy / 2)
        others = supply / slots_per_copy
        others_taken = math.pow(max(_LEAST_SHARE, 1 - free_share), min(1.0, others)) / (1 + others) ** 3
        return in_large_waves + (popularity.waves(stock) + _UNSEEN_WAVES) * others_taken

    def eviction_order(self, host: Host, now: float) -> list[Stock]:
        copies = [stock for stock in host.held if stock not in host.protected]
        copies.sort(key=lambda stock: self.of_copy(stock, now))
        return copies

    def victims(self, host: Host, order: list[Stock], needed_bytes: int) -> list[Stock] | None:
        """What the agent is likely to evict for these bytes. None if that would not be enough."""
        needed_bytes -= host.free_bytes()
        victims = []
        for stock in order:
            if needed_bytes <= 0:
                break
            if stock not in host.live:
                victims.append(stock)
                needed_bytes -= stock.bytes
        return victims if needed_bytes <= 0 else None

    def expect_to_lose(self, host: Host, victims: list[Stock]) -> None:
        """Counts them as gone already. Otherwise all the machines of a burst would evict the same version."""
        if victims != host.leaving:
            for stock in (*host.leaving, *victims):
                stock.leaving ^= host.bit
                stock.value_until = 0.0
            host.leaving = victims
