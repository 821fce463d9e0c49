"""Keeps a version's ready slots ahead of its burst: spare receivers, fetching ahead and re-reading ahead."""

import math
from dataclasses import dataclass
from random import Random

from weightline.policy.planner.budget import Budget
from weightline.policy.planner.bursts import Arrivals
from weightline.policy.planner.copy_index import CopyIndex
from weightline.policy.planner.entities import Fetch, Purpose, VersionState
from weightline.policy.planner.masks import shun, without
from weightline.policy.planner.placement import NEGLIGIBLE_SHARE
from weightline.policy.planner.popularity import Popularity
from weightline.policy.planner.rereads import keep_fresh
from weightline.policy.planner.reserve import Reserve
from weightline.policy.planner.settings import Feature
from weightline.policy.planner.value import Values
from weightline.policy.planner.warming import Warmer

_SPARE_SHARE = 0.1
_NEARLY_DONE_SHARE = 0.25
_HORIZON_FETCH_TIMES = 1.5
_MEMORY_FETCH_TIMES = 2.0
_LAGGING_FETCH_TIMES = 1.5
_LEAST_LAG_S = 5.0
"""A shorter wait is within the noise of reports, and not worth a second copy."""
_BURST_WORTH = 1_000.0
"""Starts that are seconds away outweigh any forecast from history, but not an operator's request."""
_LOST_SHARE = 0.5
"""Of a fetch that is begun for starts that never come, before it is called off."""
_LEAST_CHANCE = 0.05
_HIGHEST_PRICE = 1.0


@dataclass(slots=True)
class _Burst:
    starts: int
    chance_needed: float
    """Settled at its outset, so that its own fetches do not price it out."""


class BurstPrefetcher:
    def __init__(
        self,
        ledger: CopyIndex,
        popularity: Popularity,
        values: Values,
        reserve: Reserve,
        warmer: Warmer,
        budget: Budget,
        levers: frozenset[Feature],
        rng: Random,
    ) -> None:
        self._ledger = ledger
        self._fleet = ledger.fleet
        self._popularity = popularity
        self._values = values
        self._reserve = reserve
        self._warmer = warmer
        self._budget = budget
        self._levers = levers
        self._rng = rng
        self._arrivals: dict[VersionState, Arrivals] = {}
        self._bursting: dict[VersionState, _Burst] = {}
        self.kept_fresh: dict[VersionState, None] = {}
        """Versions so busy that one copy is always kept freshly verified."""

    def record(self, stock: VersionState, count: int, now: float) -> None:
        if stock not in self._arrivals:
            self._arrivals[stock] = Arrivals()
        if stock in self._bursting:
            self._bursting[stock].starts += count
        self._arrivals[stock].add(count, self._ledger.fetch_s(stock), now)

    def steer(self, stock: VersionState, now: float) -> bool:
        """Returns whether it must be steered again soon."""
        fetch_s = self._ledger.fetch_s(stock)
        expected = self._forecast(stock, _HORIZON_FETCH_TIMES * fetch_s, now)
        if expected:
            if stock not in self._bursting:
                self._bursting[stock] = _Burst(
                    self._arrivals[stock].latest(3), self._chance_needed(stock, now)
                )
            burst = self._bursting[stock]
            expected = min(expected, self._popularity.burst_may_grow_by(burst.starts, burst.chance_needed))
        # Arrivals are about Poisson, so one standard deviation is added.
        ahead = round(expected + math.sqrt(expected)) if Feature.AHEAD in self._levers else 0
        self._steer_fetches(stock, ahead, now)
        if Feature.REREAD in self._levers:
            self._steer_rereads(stock, now)
        if not stock.startable:
            self._arrivals.pop(stock, None)
        if not expected and stock in self._bursting:
            self._popularity.burst_ended(self._bursting.pop(stock).starts)
        return bool(expected or stock.fetches)

    def _price(self, now: float) -> float:
        return min(_HIGHEST_PRICE, self._budget.price(now))

    def _chance_needed(self, stock: VersionState, now: float) -> float:
        """How likely a fetch ahead must be to be used, to pay as well as a copy made in the background."""
        loss = _LOST_SHARE * self._price(now)
        return max(_LEAST_CHANCE, loss / (loss + self._fleet.slots_when_idle(stock)))

    def _forecast(self, stock: VersionState, horizon_s: float, now: float) -> float:
        arrivals = self._arrivals.get(stock)
        if arrivals is None or not stock.startable:
            return 0.0
        memory_s = (
            _MEMORY_FETCH_TIMES * max(stock.bytes, self._popularity.typical_bytes) / self._ledger.rates.link
        )
        return arrivals.forecast(horizon_s, memory_s, now)

    def _steer_fetches(self, stock: VersionState, expected: int, now: float) -> None:
        if not (expected or stock.fetches):
            return
        fleet, warmer = self._fleet, self._warmer
        suited = warmer.suited(stock)
        spares, late_spares = self._spares(stock, now)
        supply = fleet.slots(without(stock.holders | stock.incoming, stock.slow) & suited, stock.gpus)
        # While no machine can get it, more receivers would only evict.
        stuck = not stock.holders and any(fetch.blocked for fetch in stock.fetches.values())
        wanted = 0 if stuck else max(expected, late_spares)
        fitting = suited & fleet.with_free_gpus(stock.gpus)
        while supply < wanted and self._ledger.effort.left and self._budget.allows_burst(stock.bytes, now):
            # Idle machines give the most slots for a copy.
            candidates = fleet.emptiest(
                warmer.candidates(stock) & fitting or warmer.yielding(stock) & fitting
            )
            for other in self._bursting:
                candidates = shun(candidates, other.holders)
            host = warmer.begin(stock, candidates, Purpose.BURST, _BURST_WORTH, now)
            if host is None:
                break
            supply += host.slots(stock)
        if not expected:
            self._trim(stock, supply - spares, now)

    def _spares(self, stock: VersionState, now: float) -> tuple[int, int]:
        """Spare slots to keep for the starts that wait, and how many of them are still worth beginning."""
        if Feature.SPARES not in self._levers:
            return 0, 0
        fetch_s = self._ledger.fetch_s(stock)
        awaited = [fetch for fetch in stock.fetches.values() if fetch.waiting and not fetch.blocked]
        early = sum(fetch.ready_at - now > 0.8 * fetch_s for fetch in awaited)
        lag_s = max(_LEAST_LAG_S, _LAGGING_FETCH_TIMES * fetch_s) if self._ledger.rates.known else math.inf
        lagging = sum(fetch.ready_at - now > lag_s for fetch in awaited)
        if not awaited:
            return 0, 0
        slots_each = max(len(fetch.waiting) for fetch in awaited)
        # A spare for a lone start would double its cost, so it gets one only once it is seen to lag.
        keep, begin = (max(round(_SPARE_SHARE * n), min(1, lagging)) for n in (len(awaited), early))
        return max(1, keep) * slots_each, begin * slots_each

    def _trim(self, stock: VersionState, surplus: int, now: float) -> None:
        """Ends the newest fetches that nothing needs now, unless a copy is worth the bytes that it lacks."""
        ledger = self._ledger
        for fetch in reversed(list(stock.fetches.values())):
            slots = fetch.host.slots(stock)
            # A machine that is not usable may only be between controllers, and may be needed as a spare.
            unneeded = not fetch.waiting and fetch.serves_burst and (fetch.host.usable or not stock.live)
            if unneeded and slots <= max(0, surplus) and not self._worth_finishing(fetch, now):
                surplus -= slots
                ledger.end_fetch(fetch, now)

    def _worth_finishing(self, fetch: Fetch, now: float) -> bool:
        stock, left = fetch.stock, self._ledger.share_left(fetch, now)
        return left <= _NEARLY_DONE_SHARE or (
            self._popularity.recurs(stock)
            and self._budget.allows_burst(stock.bytes, now)
            and self._values.of_copy(stock, now) >= left * self._price(now)
        )

    def _steer_rereads(self, stock: VersionState, now: float) -> None:
        ledger = self._ledger
        reread_s = ledger.reread_s(stock)
        wanted = 0
        if reread_s > NEGLIGIBLE_SHARE * ledger.fetch_s(stock):
            expected = self._forecast(stock, _HORIZON_FETCH_TIMES * reread_s, now)
            wanted = max(round(expected), int(stock in self.kept_fresh))
        if wanted or stock.rereading:
            keep_fresh(ledger, self._reserve, stock, wanted, self._warmer.suited(stock), self._rng)
