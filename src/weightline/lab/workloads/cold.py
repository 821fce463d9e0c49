"""Bursts of a version that no machine holds, onto disks that are at their caps with different contents."""

from dataclasses import dataclass
from random import Random

from weightline.lab.workloads.fleet import ORIGIN, Fleet, SlowMachine
from weightline.lab.workloads.model import Event, FaultEvent, Model, Preload, StartEvent, Values, Workload
from weightline.lab.workloads.parts import fill_disks, make_model, old_models, popularity

_GPUS = 8
_NOTICED_S = 5.0
_HOLD_FLOORS = 20
"""No replica may end while another waits, or the later ones would find warm machines."""


@dataclass(frozen=True)
class ColdBurst:
    """The defaults are the standard burst: a 2,000-machine host's, with bytes and rates scaled 1:1000."""

    about: str
    machines: int = 330
    racks: int = 10
    model_bytes: int = 128 * 2**20
    link_bytes_per_s: float = 6.25e6
    busy_share: float = 300 / 330
    """The replicas of all bursts, as a share of the machines."""
    bursts: int = 1
    floors_apart: float = 0.0
    """The time from one burst to the next."""
    in_turn: bool = False
    """Each burst takes `busy_share` itself, and frees its GPUs a floor after it is ready."""
    over_s: float = 0.0
    steps: int = 0
    """If set, the replicas come in this many equal requests, evenly over `over_s`."""
    stops_at_share: float = 1.0
    slow_share: float = 0.0
    killed_share: float = 0.0
    uplink_links: int | None = None
    steady_per_s: float = 0.0
    far_origin: bool = False
    origin_away: bool = False
    """It is cut off shortly before the first start, and a mirror stays."""
    values: Values = "random"
    disk_size: float = 1.25
    """In newcomers. A real disk holds dozens, but the lab keeps every machine's in one host's memory."""
    disk_over_link: float = 1.0
    memory_size: float = 1.1
    old_versions: int = 40
    old_sizes: tuple[float, float] = (0.03, 0.12)
    """In newcomers. As on a real disk, the newcomer fits beside any two that must stay."""
    sole: int = 0
    """Each machine instead holds so many versions that no other has."""
    sole_size: float = 1.0
    """In newcomers."""
    quiet_floors: float = 0.5
    """How long the fleet is left alone before the first start."""

    @property
    def floor_s(self) -> float:
        return self.model_bytes / self.link_bytes_per_s / min(1.0, self.disk_over_link)

    def generate(self, name: str, rng: Random) -> Workload:
        fleet, floor_s = self._fleet(rng), self.floor_s
        others, preload = self._history(fleet, rng)
        begin_s = round(self.quiet_floors * floor_s, 3)
        events: list[Event] = []
        if self.steady_per_s:
            # Some come before the bursts, to show what a start takes without them.
            at_s, begin_s = begin_s, begin_s + 10
            while (
                at_s := at_s + rng.expovariate(self.steady_per_s)
            ) < begin_s + self.over_s + 1.25 * floor_s:
                [other] = rng.choices(others, popularity(len(others)))
                events.append(StartEvent(round(at_s, 3), other.version, 1, 1.0, label="steady"))
        models = [
            make_model(f"cold-{n}:1", self.model_bytes, _GPUS, rng, 0, self.values)
            for n in range(self.bursts)
        ]
        until_s = self.over_s * self.stops_at_share + (5 if self.slow_share else 2) * floor_s
        for n, model in enumerate(models):
            label = f"burst-{n + 1}" if self.bursts > 1 else "burst"
            for at_s, replicas, hold_s in self._requests(rng):
                at_s += begin_s + n * self.floors_apart * floor_s
                events.append(
                    StartEvent(round(at_s, 3), model.version, replicas, round(hold_s, 3), label=label)
                )
        if self.killed_share:
            targets = [f"machine:{index}" for index in self._some_machines(self.killed_share, rng)]
            for target in (*targets, "catalog:leader"):
                events.append(FaultEvent(round(begin_s + floor_s / 2, 3), "kill", target, round(until_s, 3)))
        if self.origin_away:
            events.append(FaultEvent(begin_s - _NOTICED_S, "cut", ORIGIN, round(_HOLD_FLOORS * floor_s, 3)))
        events.sort(key=lambda event: event.at_s)
        return Workload(name, fleet, (*others, *models), tuple(events), round(begin_s, 3), preload=preload)

    def _requests(self, rng: Random) -> list[tuple[float, int, float]]:
        """One burst's times, replicas and holds."""
        replicas = max(1, round(self.busy_share * self.machines / (1 if self.in_turn else self.bursts)))
        until_s = self.over_s * self.stops_at_share + _HOLD_FLOORS * self.floor_s
        if self.steps:
            times = [self.over_s * step / (self.steps - 1) for step in range(self.steps)]
            return [(at_s, replicas // self.steps, until_s) for at_s in times]
        if self.over_s:
            times = sorted(rng.uniform(0, self.over_s) for _ in range(replicas))
            return [
                (at_s, 1, until_s - at_s) for at_s in times[: max(1, round(self.stops_at_share * replicas))]
            ]
        return [(0.0, replicas, self.floor_s if self.in_turn else until_s)]

    def _history(self, fleet: Fleet, rng: Random) -> tuple[list[Model], tuple[Preload, ...]]:
        if self.sole:
            size = self.sole_size * self.model_bytes
            models = old_models(fleet.machines * self.sole, size, size, rng)
            names = [model.version for model in models]
            return models, tuple(Preload(n, tuple(names[n :: fleet.machines])) for n in range(fleet.machines))
        least, most = (share * self.model_bytes for share in self.old_sizes)
        models = old_models(self.old_versions, least, most, rng)
        return models, fill_disks(
            range(fleet.machines), fleet.disk_bytes, models, popularity(len(models)), rng
        )

    def _fleet(self, rng: Random) -> Fleet:
        link = self.link_bytes_per_s
        return Fleet(
            machines=self.machines,
            racks=min(self.racks, self.machines),
            gpus=_GPUS,
            disk_bytes=int(self.disk_size * self.model_bytes),
            link_bytes_per_s=link,
            origin_bytes_per_s=4 * link,
            disk_bytes_per_s=self.disk_over_link * link,
            page_cache_bytes=int(self.memory_size * self.model_bytes),
            far_origin=self.far_origin,
            mirror=self.origin_away,
            rack_bytes_per_s=self.uplink_links * link if self.uplink_links else None,
            slow=tuple(SlowMachine(index, link / 4) for index in self._some_machines(self.slow_share, rng)),
        )

    def _some_machines(self, share: float, rng: Random) -> list[int]:
        return sorted(rng.sample(range(self.machines), max(1, round(share * self.machines)) if share else 0))
