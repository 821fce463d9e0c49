"""Background warming: swaps idle machines' least valuable copies for ones worth much more."""

import heapq
from collections.abc import Mapping

from weightline.policy.planner.budget import Budget
from weightline.policy.planner.copy_index import CopyIndex
from weightline.policy.planner.entities import Purpose, VersionState
from weightline.policy.planner.popularity import Popularity
from weightline.policy.planner.value import Values
from weightline.policy.planner.warming import Warmer
from weightline.policy.planner.work_budget import MACHINE

_MARGIN = 2.0
"""A new copy must be worth this many times what it evicts, so that the two never swap back."""

Offers = list[tuple[float, str]]
"""A heap of versions, by the negated value of one more copy."""


class BackgroundWarmer:
    def __init__(
        self,
        ledger: CopyIndex,
        popularity: Popularity,
        values: Values,
        warmer: Warmer,
        budget: Budget,
        share: float,
    ) -> None:
        self._ledger = ledger
        self._popularity = popularity
        self._values = values
        self._warmer = warmer
        self._budget = budget
        self._share = share

    @property
    def links_busy(self) -> bool:
        return 0 < self._share * self._ledger.fleet.size <= self._ledger.fetching.bit_count()

    def offers(self, gains: Mapping[VersionState, float], now: float) -> Offers:
        price = self._budget.price(now)
        return sorted(
            (-gain, stock.name) for stock, gain in gains.items() if gain > price and self._may_warm(stock)
        )

    def warm_best(self, offers: Offers, now: float) -> bool:
        """Returns whether to go on. The offers that remain are still worth taking."""
        ledger, fleet, warmer = self._ledger, self._ledger.fleet, self._warmer
        if offers and -offers[0][0] < self._budget.price(now):
            offers.clear()
        if not offers or ledger.fetching.bit_count() >= self._share * fleet.size:
            return False
        ledger.effort.spent += MACHINE
        negated, name = heapq.heappop(offers)
        stock = ledger.stocks[name]
        candidates = warmer.candidates(stock) & warmer.suited(stock) & fleet.with_free_gpus(stock.gpus)
        if (
            self._may_warm(stock)
            and warmer.origin_has_room(stock)
            and warmer.begin(stock, fleet.emptiest(candidates), Purpose.STANDING, -negated / _MARGIN, now)
        ):
            ledger.stirred[stock] = None
            heapq.heappush(offers, (-self._values.marginal(stock), name))
        return True

    def _may_warm(self, stock: VersionState) -> bool:
        """An explicit `--warm` settles how many copies there are until the version is first started."""
        version = stock.version
        if version is None or version.retired or not self._popularity.recurs(stock):
            return False
        return version.warm is None or self._popularity.was_started(stock)
