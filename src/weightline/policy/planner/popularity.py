"""How often each version is wanted, and how many at a time.

Demand is counted in waves: a version's starts within one fetch time, which only copies made earlier can serve
at once. History fades by the number of waves since, not by the clock, so it suits a fleet of any speed.
"""

import math
from collections import defaultdict
from heapq import nlargest

from weightline.policy.planner.entities import Stock
from weightline.records.demand import DEMAND_NAME, Demand

_HALF_LIFE_WAVES_PER_MACHINE = 8
_LEAST_HALF_LIFE_WAVES = 200
_SHARE_STEP = 0.08
"""How far one wave moves its version's share of the model."""
_FORGOTTEN = 0.002
_SAVED_MODELS = 2_000
_SIZE_CLASSES = 14


class Popularity:
    def __init__(self) -> None:
        self._unit = 1.0
        """What one wave adds. It grows, so that old counts fade without being touched."""
        self._waves: defaultdict[str, float] = defaultdict(float)
        self._shares: defaultdict[str, dict[str, float]] = defaultdict(dict)
        self._sizes = [0.0] * _SIZE_CLASSES
        self._tail: list[float] | None = None
        self._open: dict[Stock, tuple[float, int]] = {}
        self._unstarted: set[str] = set()
        self._releases = 0.0
        self._releases_started = 0.0
        self.wave_count = 0
        self.typical_bytes = 0.0

    def record(self, stock: Stock, count: int, fetch_s: float, machines: int, now: float) -> None:
        ends_at, size = self._open.get(stock, (-math.inf, 0))
        if now > ends_at:
            ends_at, size = now + fetch_s, 0
            self._count_wave(stock, machines)
        self._open[stock] = ends_at, size + count
        before, after = (min(n.bit_length(), _SIZE_CLASSES) - 1 for n in (size, size + count))
        if before != after:
            if size:
                self._sizes[before] = max(0.0, self._sizes[before] - self._unit)
            self._sizes[after] += self._unit
            if after or self.wave_count % 16 == 1:
                self._tail = None

    def _count_wave(self, stock: Stock, machines: int) -> None:
        self.wave_count += 1
        self.typical_bytes += (stock.bytes - self.typical_bytes) / min(self.wave_count, 100)
        self._unit *= 2 ** (1 / max(_LEAST_HALF_LIFE_WAVES, _HALF_LIFE_WAVES_PER_MACHINE * machines))
        if self._unit > 1e6:
            self._rescale()
        self._waves[stock.model] += self._unit
        step = max(_SHARE_STEP, self._unit / self._waves[stock.model])
        shares = {name: s * (1 - step) for name, s in self._shares[stock.model].items() if s > _FORGOTTEN}
        shares[stock.name] = shares.get(stock.name, 0.0) + step
        self._shares[stock.model] = shares
        if stock.name in self._unstarted:
            self._unstarted.remove(stock.name)
            self._releases_started += 1

    def _rescale(self) -> None:
        unit, self._unit = self._unit, 1.0
        self._waves = defaultdict(float, {model: waves / unit for model, waves in self._waves.items()})
        self._sizes = [count / unit for count in self._sizes]

    def released(self, stock: Stock) -> None:
        """A new version inherits its model's demand, as far as earlier releases were taken up."""
        if stock.model in self._waves and stock.name not in self._shares[stock.model]:
            uptake = (self._releases_started + 1) / (self._releases + 1)
            self._shares[stock.model][stock.name] = min(1.0, uptake) ** 2
            self._unstarted.add(stock.name)
            self._releases = 0.97 * self._releases + 1
            self._releases_started *= 0.97

    def was_started(self, stock: Stock) -> bool:
        return stock in self._open

    def waves(self, stock: Stock) -> float:
        """Recent waves, and so about as many as are to come before the history has turned over."""
        if stock.model not in self._waves:
            return 0.0
        return self._waves[stock.model] / self._unit * self._shares[stock.model].get(stock.name, 0.0)

    def larger_than(self, slots: float) -> float:
        """The share of waves with more starts than this."""
        if self._tail is None:
            total = sum(self._sizes) + self._unit
            self._tail = [sum(self._sizes[index:]) / total for index in range(_SIZE_CLASSES + 1)]
        position = math.log2(slots + 1)
        index = int(position)
        if index >= _SIZE_CLASSES:
            return 0.0
        return self._tail[index] + (self._tail[index + 1] - self._tail[index]) * (position - index)

    def busiest(self, models: int) -> list[str]:
        """The versions in use of the busiest models."""
        busiest = nlargest(models, self._waves, key=self._waves.__getitem__)
        return [name for model in busiest for name in self._shares[model]]

    def save(self, now: float) -> Demand:
        models = nlargest(_SAVED_MODELS, self._waves, key=self._waves.__getitem__)
        return Demand(
            DEMAND_NAME,
            now,
            waves={model: round(self._waves[model] / self._unit, 3) for model in models},
            shares={name: round(s, 3) for model in models for name, s in self._shares[model].items()},
            wave_sizes=tuple(round(count / self._unit, 3) for count in self._sizes),
            releases=self._releases,
            releases_started=self._releases_started,
        )

    def restore(self, demand: Demand) -> None:
        self._unit, self._tail = 1.0, None
        self._waves = defaultdict(float, {model: waves for model, waves in demand.waves.items() if waves > 0})
        self._shares.clear()
        for name, share in demand.shares.items():
            self._shares[name.rpartition(":")[0]][name] = share
        self._sizes = [*demand.wave_sizes, *[0.0] * _SIZE_CLASSES][:_SIZE_CLASSES]
        self._releases, self._releases_started = demand.releases, demand.releases_started
