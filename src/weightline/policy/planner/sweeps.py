"""Looks over all busy versions, once enough has happened to change what they need."""

import heapq
import math
from collections.abc import Iterator

from weightline.policy.planner.copy_index import CopyIndex
from weightline.policy.planner.entities import VersionState
from weightline.policy.planner.popularity import Popularity
from weightline.policy.planner.reserve import Reserve
from weightline.policy.planner.settings import Feature
from weightline.policy.planner.standing import BackgroundWarmer
from weightline.policy.planner.surges import BurstPrefetcher
from weightline.policy.planner.value import Values

_CONSIDERED_MODELS = 500
_LEAST_PAUSE_S = 0.5
_MACHINES_PER_WAVE = 50
"""A sweep is due after one wave for this many machines."""
_FRESH_SHARE = 0.03
"""The share of machines that keep a busy version's copy verified between bursts."""


class Sweeps:
    def __init__(
        self,
        ledger: CopyIndex,
        popularity: Popularity,
        values: Values,
        reserve: Reserve,
        standing: BackgroundWarmer,
        surges: BurstPrefetcher,
        levers: frozenset[Feature],
    ) -> None:
        self._ledger = ledger
        self._effort = ledger.effort
        self._popularity = popularity
        self._values = values
        self._reserve = reserve
        self._standing = standing
        self._surges = surges
        self._levers = levers
        self._releases: dict[VersionState, None] = {}
        self._steps: Iterator[None] | None = None
        self._now = 0.0
        self._due_at = 0.0
        self._due_at_wave = 0

    def released(self, stock: VersionState) -> None:
        self._releases[stock] = None
        self._due_at_wave = 0

    def retired(self, stock: VersionState) -> None:
        self._releases.pop(stock, None)

    def next_at(self) -> float:
        if self._steps:
            return -math.inf
        return self._due_at if self._levers and self._popularity.wave_count >= self._due_at_wave else math.inf

    def advance(self, now: float) -> bool:
        """Carries on while there is effort left. Returns whether a sweep has ended."""
        if self.next_at() > now:
            return False
        self._now = now
        self._steps = self._steps or self._sweep()
        for _ in self._steps:
            if not self._effort.left:
                return False
        self._steps = None
        pause_s = self._popularity.typical_bytes / self._ledger.rates.link / 2
        self._due_at = now + max(_LEAST_PAUSE_S, pause_s)
        return True

    def _sweep(self) -> Iterator[None]:
        """Yields wherever it may be put off to the next call."""
        ledger, popularity = self._ledger, self._popularity
        self._due_at_wave = popularity.wave_count + 1 + ledger.fleet.size // _MACHINES_PER_WAVE
        releases, self._releases = self._releases, {}
        busiest = [ledger.stock(name) for name in popularity.busiest(_CONSIDERED_MODELS)]
        self._effort.spent += popularity.model_count // 2
        gains = {}
        for stock in busiest:
            yield
            stock.value_until = 0.0
            gains[stock] = self._values.marginal(stock)
        if Feature.RESERVE in self._levers:
            yield from self._reserve.appraise(gains)
        if Feature.STANDING not in self._levers:
            gains = {stock: gains[stock] for stock in releases if stock in gains}
        offers = self._standing.offers(gains, self._now)
        # Each offer gets one try. One that fails waits until new starts have changed what copies are worth.
        while self._standing.warm_best(offers, self._now):
            yield
        if offers and self._standing.links_busy:
            self._releases |= releases
            self._due_at_wave = 0
        if Feature.REREAD in self._levers:
            self._keep_fresh(busiest)

    def _keep_fresh(self, busiest: list[VersionState]) -> None:
        ledger = self._ledger
        count = math.ceil(_FRESH_SHARE * ledger.fleet.size) if ledger.rates.read < math.inf else 0
        fresh = dict.fromkeys(heapq.nlargest(count, busiest, key=self._popularity.waves))
        ledger.stirred |= self._surges.kept_fresh | fresh
        self._surges.kept_fresh = fresh
