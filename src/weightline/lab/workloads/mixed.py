"""Mixed traffic: drifting Zipf popularity, bursts and releases."""

import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import accumulate
from random import Random
from typing import Literal

from msgspec.structs import replace

from weightline.lab.workloads.model import Event, Fleet, Model, Preload, PublishEvent, StartEvent, Workload
from weightline.lab.workloads.parts import fill_disks, make_model, old_models, popularity

DAY_S = 86_400.0
_GPUS = 8
_SIZE_RANGE = 17.5
"""The largest model is this many times the smallest, as 140 GB is of 8 GB."""
_DRIFT_STEPS = 48


@dataclass(frozen=True)
class MixedTraffic:
    """The defaults are a host of 2,000 machines. Counts of starts and releases scale with `machines`."""

    about: str
    machines: int = 2_000
    machines_per_rack: int = 40
    disk_bytes: int = 3_800 * 10**9
    link_bytes_per_s: float = 3e9
    origin_links: float = 25 / 3
    disk_bytes_per_s: float | None = None
    page_cache_bytes_per_s: float | None = None
    page_cache_bytes: int | None = None
    models: int = 400
    smallest_bytes: int = 8 * 10**9
    day_s: float = DAY_S
    warm_up_days: float = 1.0
    days: float = 2.0
    starts_per_machine_day: float = 15.0
    load: float = 0.65
    """The share of GPUs that would be busy if nothing were refused."""
    skew: float = 1.0
    drift: float = 0.5
    """The standard deviation of a day's change in the logarithm of a model's popularity."""
    burst_share: float = 0.4
    burst_sizes: tuple[int, int] = (10, 300)
    burst_spread_s: tuple[float, float] = (30.0, 120.0)
    burst_skew: float = 0.6
    """Bursts go to models in proportion to this power of their popularity."""
    burst_habit: float = 0.0
    """The standard deviation of the logarithm of a model's own tendency to burst."""
    burst_step_s: float = 0.0
    """If set, a burst comes as one request this often, as from an autoscaler."""
    false_bursts_per_day: float = 0.0
    """A few starts of any model in quick succession, and then none."""
    releases_per_day: float = 10.0
    release_uptake: float = 0.9
    history: Literal["counted", "listed", "unused"] = "counted"
    """What disks begin with: a plausible history, as counts of copies that only the simulator lays out;
    the same as `preload`; or versions that nobody starts.
    """

    def generate(self, name: str, rng: Random) -> Workload:
        fleet = Fleet(
            machines=self.machines,
            racks=math.ceil(self.machines / self.machines_per_rack),
            gpus=_GPUS,
            disk_bytes=self.disk_bytes,
            link_bytes_per_s=self.link_bytes_per_s,
            origin_bytes_per_s=round(self.origin_links * self.link_bytes_per_s),
            disk_bytes_per_s=self.disk_bytes_per_s,
            page_cache_bytes_per_s=self.page_cache_bytes_per_s,
            page_cache_bytes=self.page_cache_bytes,
        )
        return _Generator(self, fleet, rng).workload(name)


@dataclass
class _Family:
    name: str
    home: float
    """The logarithm of its long-run popularity."""
    current: Model
    habit: float
    offset: float = 0.0
    previous: Model | None = None
    handover: tuple[float, float] = (0.0, 0.0)
    releases: int = 1

    def version_at(self, at_s: float, rng: Random) -> Model:
        return self.previous if self.previous and at_s < rng.uniform(*self.handover) else self.current


@dataclass
class _Generator:
    """Draws the models and the events of one mixed workload."""

    traffic: MixedTraffic
    fleet: Fleet
    rng: Random
    models: list[Model] = field(default_factory=list)
    publishes: list[PublishEvent] = field(default_factory=list)
    requests: list[tuple[float, Model, int, float]] = field(default_factory=list)
    """Time, version, replicas and a relative hold."""

    def workload(self, name: str) -> Workload:
        traffic = self.traffic
        families = [self._family(rank) for rank in range(traffic.models)]
        events: list[Event] = []
        preload = self._fill_disks(families)
        step_s = traffic.day_s / _DRIFT_STEPS
        steps = math.ceil((traffic.warm_up_days + traffic.days) * _DRIFT_STEPS)
        for step in range(steps):
            self._play_step(families, step * step_s, step_s)
        gpu_holds = sum(model.gpus * replicas * hold for _, model, replicas, hold in self.requests)
        hold_s = traffic.load * traffic.machines * _GPUS * steps * step_s / max(1.0, gpu_holds)
        events += self.publishes
        events += [
            StartEvent(round(at, 3), m.version, n, round(h * hold_s, 1)) for at, m, n, h in self.requests
        ]
        events.sort(key=lambda event: event.at_s)
        measure_from_s = traffic.warm_up_days * traffic.day_s
        return Workload(name, self.fleet, tuple(self.models), tuple(events), measure_from_s, preload=preload)

    def _family(self, rank: int) -> _Family:
        size_class = self.rng.random()
        size = int(self.traffic.smallest_bytes * _SIZE_RANGE**size_class)
        gpus = 1 if size_class < 0.35 else 2 if size_class < 0.6 else 4 if size_class < 0.8 else 8
        name = f"model-{rank}"
        model = make_model(f"{name}:1", size, gpus, self.rng)
        habit = self.rng.gauss(0, self.traffic.burst_habit) if self.traffic.burst_habit else 0.0
        return _Family(name, -self.traffic.skew * math.log(rank + 1), model, habit)

    def _fill_disks(self, families: list[_Family]) -> tuple[Preload, ...]:
        traffic, machines, disk_bytes = self.traffic, range(self.fleet.machines), self.fleet.disk_bytes
        if traffic.history == "unused":
            old = old_models(40, disk_bytes / 40, disk_bytes / 4, self.rng)
            self.models = [*old, *(family.current for family in families)]
            return fill_disks(machines, disk_bytes, old, popularity(len(old)), self.rng)
        pool = self._history(families)
        if traffic.history == "counted":
            self.models = self._with_copies(pool)
            return ()
        self.models = [model for model, _ in pool]
        return fill_disks(machines, disk_bytes, self.models, [weight for _, weight in pool], self.rng)

    def _history(self, families: list[_Family]) -> list[tuple[Model, float]]:
        """Versions, and how common weeks of fetching on demand leave them: a third is superseded versions."""
        pool = [
            (family.current, math.exp(family.home * 0.7) * family.current.gpus**0.5) for family in families
        ]
        for family, (model, weight) in zip(families, list(pool), strict=True):
            pool.append((make_model(f"{family.name}:0", model.bytes, model.gpus, self.rng), weight / 2))
        return pool

    def _with_copies(self, pool: list[tuple[Model, float]]) -> list[Model]:
        machines = self.traffic.machines
        low, high = 0.0, 1e12
        for _ in range(60):
            scale = (low + high) / 2
            stored = sum(model.bytes * machines * -math.expm1(-scale * weight) for model, weight in pool)
            low, high = (scale, high) if stored < 0.9 * machines * self.fleet.disk_bytes else (low, scale)
        return [replace(model, copies=round(machines * -math.expm1(-low * weight))) for model, weight in pool]

    def _times(self, per_day: float, begin_s: float, length_s: float) -> Iterator[float]:
        at_s = begin_s
        while (
            per_day
            and (at_s := at_s + self.rng.expovariate(per_day / self.traffic.day_s)) < begin_s + length_s
        ):
            yield at_s

    def _play_step(self, families: list[_Family], begin_s: float, length_s: float) -> None:
        traffic, rng = self.traffic, self.rng
        for family in families:
            family.offset = family.offset * (1 - 0.1 / _DRIFT_STEPS) + rng.gauss(
                0, traffic.drift / _DRIFT_STEPS**0.5
            )
        steady = list(accumulate(math.exp(f.home + f.offset) for f in families))
        bursty = list(
            accumulate(math.exp((f.home + f.offset) * traffic.burst_skew + f.habit) for f in families)
        )
        starts_per_day = traffic.starts_per_machine_day * traffic.machines
        least, most = traffic.burst_sizes
        mean_size = (most - least) / math.log(most / least)
        for at_s in self._times(traffic.releases_per_day, begin_s, length_s):
            self._release(rng.choices(families, cum_weights=bursty)[0], at_s)
        for at_s in self._times(starts_per_day * (1 - traffic.burst_share), begin_s, length_s):
            model = rng.choices(families, cum_weights=steady)[0].version_at(at_s, rng)
            self.requests.append((at_s, model, 1, self._hold()))
        for at_s in self._times(starts_per_day * traffic.burst_share / mean_size, begin_s, length_s):
            model = rng.choices(families, cum_weights=bursty)[0].version_at(at_s, rng)
            self._burst(model, at_s, self._burst_size(), rng.uniform(*traffic.burst_spread_s))
        for at_s in self._times(traffic.false_bursts_per_day, begin_s, length_s):
            model = rng.choice(families).version_at(at_s, rng)
            self._burst(model, at_s, rng.randint(4, 12), traffic.burst_spread_s[0] / 5)

    def _hold(self) -> float:
        return self.rng.lognormvariate(0, 0.6)

    def _burst_size(self) -> int:
        least, most = self.traffic.burst_sizes
        return round(least * math.pow(most / least, self.rng.random()))

    def _burst(self, model: Model, at_s: float, replicas: int, spread_s: float) -> None:
        hold = self._hold() / 2
        if step_s := self.traffic.burst_step_s:
            steps = Counter(self.rng.uniform(0, spread_s) // step_s for _ in range(replicas))
            self.requests += [(at_s + step * step_s, model, count, hold) for step, count in steps.items()]
            return
        for _ in range(replicas):
            self.requests.append(
                (at_s + self.rng.uniform(0, spread_s), model, 1, hold * self.rng.uniform(0.7, 1.3))
            )

    def _release(self, family: _Family, at_s: float) -> None:
        """Traffic moves over later, half the time with a burst. One release in ten keeps the weights."""
        traffic, rng, old = self.traffic, self.rng, family.current
        if at_s < family.handover[1]:
            return
        family.releases += 1
        new = make_model(f"{family.name}:{family.releases}", old.bytes, old.gpus, rng)
        if rng.random() < 0.1:
            new = replace(new, files=old.files[:-2] + new.files[-2:])
        self.models.append(new)
        self.publishes.append(PublishEvent(round(at_s, 3), new.version))
        if rng.random() < traffic.release_uptake:
            begins_s = at_s + 0.01 + rng.expovariate(1 / max(traffic.day_s / 72, traffic.burst_spread_s[1]))
            family.previous, family.current = old, new
            family.handover = begins_s, begins_s + traffic.day_s / 24
            if rng.random() < 0.5:
                self._burst(new, begins_s, self._burst_size(), rng.uniform(*traffic.burst_spread_s))
