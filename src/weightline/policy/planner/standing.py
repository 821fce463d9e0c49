"""Background warming: swaps idle machines' least valuable copies for ones worth much more."""

import heapq

from weightline.policy.planner.budget import Budget
from weightline.policy.planner.entities import Purpose, Stock
from weightline.policy.planner.ledger import Ledger
from weightline.policy.planner.popularity import Popularity
from weightline.policy.planner.value import Values
from weightline.policy.planner.warming import Warmer

_CONSIDERED_MODELS = 500
_MARGIN = 3.0
"""A new copy must be worth this many times what it evicts, so that the two never swap back."""
_MOST_TRIED_AT_ONCE = 100


class Standing:
    def __init__(
        self,
        ledger: Ledger,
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

    def busiest(self) -> list[Stock]:
        return [self._ledger.stock(name) for name in self._popularity.busiest(_CONSIDERED_MODELS)]

    def rebalance(self, stocks: list[Stock], now: float) -> bool:
        """Warms the most valuable copies first. Returns whether it left some that are worth making."""
        ledger, fleet, warmer = self._ledger, self._ledger.fleet, self._warmer
        price = self._budget.price(now)
        gains = [
            (-gain, stock.name)
            for stock in stocks
            if self._may_warm(stock) and (gain := self._values.marginal(stock)) > price
        ]
        heapq.heapify(gains)
        for _ in range(_MOST_TRIED_AT_ONCE):
            if not gains:
                return False
            if ledger.fetching.bit_count() >= self._share * fleet.size:
                return True
            negated, name = heapq.heappop(gains)
            stock = ledger.stocks[name]
            if -negated < self._budget.price(now):
                return False
            candidates = warmer.candidates(stock) & warmer.suited(stock) & fleet.with_free_gpus(stock.gpus)
            if warmer.origin_has_room(stock) and warmer.begin(
                stock, fleet.emptiest(candidates), Purpose.STANDING, -negated / _MARGIN, now
            ):
                ledger.stirred[stock] = None
                heapq.heappush(gains, (-self._values.marginal(stock), name))
        return True

    def _may_warm(self, stock: Stock) -> bool:
        """An explicit `--warm` settles how many copies there are until the version is first started."""
        version = stock.version
        if version is None or version.retired or not self._popularity.recurs(stock):
            return False
        return version.warm is None or self._popularity.was_started(stock)
