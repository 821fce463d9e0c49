"""How often each version is wanted, and how many at a time.

Demand is counted in waves: a version's starts within one fetch time, which only copies made earlier can serve
at once. History fades by the number of waves since, not by the clock, so it suits a fleet of any speed.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from heapq import nlargest

from weightline.policy.planner.entities import VersionState
from weightline.policy.planner.sizes import Sizes
from weightline.records.demand import DEMAND_NAME, Demand

_HALF_LIFE_WAVES_PER_MACHINE = 8
_LEAST_HALF_LIFE_WAVES = 200
_SHARE_STEP = 0.08
"""How far one wave moves its version's share of the model."""
_FORGOTTEN = 0.002
_SAVED_MODELS = 2_000
_LARGE_WAVE = 4
_PRIOR_LARGE_WAVES = 3.0
_EVEN_SHARE = 0.3
"""The share of bursts expected to fall on all models alike, whatever their popularity."""
_LAUNCH_WAVES = 8
"""A release is being launched until it has had this many waves."""
_MOST_LAUNCHES = 200
_LAUNCH_HALF_LIVES = 0.25
_LAUNCH_WEIGHT = 1.5
"""A launch comes sooner than other waves, so its copies are less likely to have lost their GPUs by then."""
_PRIOR_LAUNCHES = 2.0
_LAUNCH_MEMORY = 0.97
_PRIOR_BURSTS = 2.0
_BURST_MEMORY = 0.995
_BURST_MULTIPLES = (16.0, 12.0, 8.0, 6.0, 4.0, 3.4, 2.8, 2.4, 2.0, 1.7, 1.4, 1.2, 1.1)
_PRIOR_BURST_TAIL = 1.5


@dataclass(slots=True)
class _Wave:
    ends_at: float
    rank: int
    """Its place in an unbroken run of waves. Later ones count for less, as fetching ahead can serve them."""
    weight: float
    size: int = 0


@dataclass(slots=True)
class _Model:
    waves: float = 0.0
    large_waves: float = 0.0
    shares: dict[str, float] = field(default_factory=dict)


@dataclass(slots=True)
class _Launch:
    at_wave: int
    waves: int = 0
    largest: int = 0


class Popularity:
    def __init__(self) -> None:
        self._unit = 1.0
        """What one wave adds. It grows, so that old counts fade without being touched."""
        self._half_life_waves = _LEAST_HALF_LIFE_WAVES
        self._models: defaultdict[str, _Model] = defaultdict(_Model)
        self._sizes = Sizes()
        self._open: dict[VersionState, _Wave] = {}
        self._launches: dict[VersionState, _Launch] = {}
        self._launch_sizes = Sizes()
        """Each recent release's largest wave."""
        self._burst_sizes = Sizes()
        self._releases = 0.0
        self.wave_count = 0
        self.typical_bytes = 0.0

    @property
    def model_count(self) -> int:
        return len(self._models)

    def record(self, stock: VersionState, count: int, fetch_s: float, machines: int, now: float) -> None:
        wave = self._open.get(stock)
        if wave is None or now > wave.ends_at:
            self._half_life_waves = max(_LEAST_HALF_LIFE_WAVES, _HALF_LIFE_WAVES_PER_MACHINE * machines)
            length_s = fetch_s * max(1.0, self.typical_bytes / max(1, stock.bytes))
            rank = wave.rank + 1 if wave and wave.size >= _LARGE_WAVE and now < wave.ends_at + length_s else 1
            wave = self._open[stock] = _Wave(now + length_s, rank, 1 / rank**2)
            self._count_wave(stock, wave.weight)
        size, weight = wave.size, wave.weight * self._unit
        wave.size += count
        self._sizes.grow(size, wave.size, weight)
        if size < _LARGE_WAVE <= wave.size:
            self._models[stock.model].large_waves += weight
        if launch := self._launches.get(stock):
            launch.waves += not size
            if launch.waves > _LAUNCH_WAVES:
                del self._launches[stock]
            elif size + count > launch.largest:
                self._launch_sizes.grow(launch.largest, size + count, 1.0)
                launch.largest = size + count

    def _count_wave(self, stock: VersionState, weight: float) -> None:
        self.wave_count += 1
        self.typical_bytes += (stock.bytes - self.typical_bytes) / min(
            len(self._models) + self.wave_count, 100
        )
        self._unit *= 2 ** (1 / self._half_life_waves)
        if self._unit > 1e6:
            self._rescale()
        model = self._models[stock.model]
        model.waves += weight * self._unit
        step = max(_SHARE_STEP, weight * self._unit / model.waves)
        model.shares = {
            name: share * (1 - step) for name, share in model.shares.items() if share > _FORGOTTEN
        }
        model.shares[stock.name] = model.shares.get(stock.name, 0.0) + step

    def _rescale(self) -> None:
        for model in self._models.values():
            model.waves /= self._unit
            model.large_waves /= self._unit
        for name in [name for name, model in self._models.items() if 0 < model.waves < _FORGOTTEN]:
            del self._models[name]
        self._sizes.fade(1 / self._unit)
        self._unit = 1.0

    def released(self, stock: VersionState) -> None:
        """A new version inherits its model's demand, as far as earlier releases were taken up."""
        model = self._models.get(stock.model)
        if model and stock.name not in model.shares:
            uptake = (self._launch_sizes.larger_than(0) + 1) / (self._releases + 1)
            model.shares = {name: share for name, share in model.shares.items() if share > _FORGOTTEN}
            model.shares[stock.name] = min(1.0, uptake) ** 2
            self._launches = {
                other: launch
                for other, launch in list(self._launches.items())[-_MOST_LAUNCHES:]
                if self._youth(launch) > _FORGOTTEN
            }
            self._launches[stock] = _Launch(self.wave_count)
            self._launch_sizes.fade(_LAUNCH_MEMORY)
            self._releases = _LAUNCH_MEMORY * self._releases + 1

    def retired(self, stock: VersionState) -> None:
        self._open.pop(stock, None)
        self._launches.pop(stock, None)
        if model := self._models.get(stock.model):
            model.shares.pop(stock.name, None)

    def _youth(self, launch: _Launch) -> float:
        return math.pow(
            0.5, (self.wave_count - launch.at_wave) / (_LAUNCH_HALF_LIVES * self._half_life_waves)
        )

    def was_started(self, stock: VersionState) -> bool:
        return stock in self._open

    def recurs(self, stock: VersionState) -> bool:
        """Whether its model has been wanted more than once: the least that a forecast can rest on."""
        return stock.model in self._models and self._models[stock.model].waves > 1.1 * self._unit

    def waves(self, stock: VersionState) -> float:
        """Recent waves, and so about as many as are to come before the history has turned over."""
        model = self._models.get(stock.model)
        return model.waves / self._unit * model.shares.get(stock.name, 0.0) if model else 0.0

    def waves_larger_than(self, stock: VersionState, starts: float) -> float:
        """How many of its coming waves can be expected to have more starts than this."""
        model, sizes = self._models.get(stock.model), self._sizes
        if model is None or stock.name not in model.shares:
            return 0.0
        total, large = sizes.larger_than(0) + self._unit, sizes.larger_than(_LARGE_WAVE - 1)
        expected = model.waves / self._unit * sizes.larger_than(starts) / total
        if large and starts >= _LARGE_WAVE - 1:
            # A Gamma-Poisson estimate: what is usual for its popularity, corrected by its own record.
            usual = large * ((1 - _EVEN_SHARE) * model.waves / total + _EVEN_SHARE / len(self._models))
            prior = _PRIOR_LARGE_WAVES * self._unit
            bursts = usual * (model.large_waves + prior) / (usual + prior) / self._unit
            expected = bursts * sizes.larger_than(starts) / large
        expected *= model.shares[stock.name]
        if (launch := self._launches.get(stock)) and launch.largest < _LARGE_WAVE:
            like_a_burst = min(1.0, sizes.larger_than(starts) / large) if large else 0.0
            launches = self._launch_sizes.larger_than(starts) + _PRIOR_LAUNCHES * like_a_burst
            expected += _LAUNCH_WEIGHT * self._youth(launch) * launches / (self._releases + _PRIOR_LAUNCHES)
        return expected

    def burst_ended(self, starts: int) -> None:
        self._burst_sizes.fade(_BURST_MEMORY)
        self._burst_sizes.grow(0, starts, 1.0)

    def burst_may_grow_by(self, starts: int, chance: float) -> float:
        """How many more starts a burst that has had this many still has this chance to bring."""
        sizes = self._burst_sizes
        reached = sizes.larger_than(starts - 1) + _PRIOR_BURSTS
        for multiple in _BURST_MULTIPLES:
            # Until bursts have been seen, their sizes are taken to follow a power law.
            prior = _PRIOR_BURSTS / math.pow(multiple, _PRIOR_BURST_TAIL)
            if sizes.larger_than(multiple * starts) + prior >= chance * reached:
                break
        return (multiple - 1) * starts

    def _busiest(self, count: int) -> list[tuple[str, _Model]]:
        return nlargest(count, self._models.items(), key=lambda item: item[1].waves)

    def busiest(self, models: int) -> list[str]:
        """The versions in use of the busiest models."""
        return [name for _, model in self._busiest(models) for name in model.shares]

    def save(self, now: float) -> Demand:
        models = self._busiest(_SAVED_MODELS)
        return Demand(
            DEMAND_NAME,
            now,
            waves={name: round(model.waves / self._unit, 3) for name, model in models},
            large_waves={name: round(model.large_waves / self._unit, 3) for name, model in models},
            shares={name: round(share, 3) for _, model in models for name, share in model.shares.items()},
            wave_sizes=tuple(count / self._unit for count in self._sizes.counts),
            launch_sizes=tuple(self._launch_sizes.counts),
            burst_sizes=tuple(self._burst_sizes.counts),
            releases=self._releases,
            typical_bytes=self.typical_bytes,
        )

    def restore(self, demand: Demand) -> None:
        self._unit = 1.0
        self._models.clear()
        for name, waves in demand.waves.items():
            self._models[name] = _Model(waves, demand.large_waves.get(name, 0.0))
        for name, share in demand.shares.items():
            self._models[name.rpartition(":")[0]].shares[name] = share
        self._sizes, self._launch_sizes = Sizes(demand.wave_sizes), Sizes(demand.launch_sizes)
        self._burst_sizes, self._releases = Sizes(demand.burst_sizes), demand.releases
        self.typical_bytes = demand.typical_bytes
