"""Bursts of a version that no machine holds, onto disks that are 90% full."""

from dataclasses import dataclass
from random import Random

from weightline.lab.workloads.model import Event, FaultEvent, Fleet, SlowMachine, StartEvent, Values, Workload
from weightline.lab.workloads.parts import fill_disks, make_model

_GPUS = 8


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
    over_s: float = 0.0
    steps: int = 0
    """If set, the replicas come in this many equal requests, evenly over `over_s`."""
    stops_at_share: float = 1.0
    slow_share: float = 0.0
    killed_share: float = 0.0
    uplink_links: int | None = None
    steady_per_s: float = 0.0
    far_origin: bool = False
    values: Values = "random"

    def generate(self, name: str, rng: Random) -> Workload:
        fleet = self._fleet(rng)
        others, filling, filled_s = fill_disks(fleet, rng)
        begin_s = filled_s
        floor_s = self.model_bytes / self.link_bytes_per_s
        events: list[Event] = list(filling)
        if self.steady_per_s:
            # Some come before the bursts, to show what a warm start takes without them.
            at_s, begin_s = begin_s, begin_s + 10
            while (at_s := at_s + rng.expovariate(self.steady_per_s)) < begin_s + 1.25 * floor_s:
                events.append(StartEvent(round(at_s, 3), others[-1].version, 1, 1.0))
        models = [
            make_model(f"cold-{n}:1", self.model_bytes, _GPUS, rng, 0, self.values)
            for n in range(self.bursts)
        ]
        replicas = max(1, round(self.busy_share * self.machines / self.bursts))
        # No replica may end while another waits, or the later ones would find warm machines.
        until_s = self.over_s * self.stops_at_share + (5 if self.slow_share else 2) * floor_s
        for model in models:
            if self.steps:
                times = [self.over_s * step / (self.steps - 1) for step in range(self.steps)]
                events += [
                    StartEvent(begin_s + at, model.version, replicas // self.steps, until_s) for at in times
                ]
            elif self.over_s:
                times = sorted(rng.uniform(0, self.over_s) for _ in range(replicas))
                for at_s in times[: max(1, round(self.stops_at_share * replicas))]:
                    events.append(
                        StartEvent(round(begin_s + at_s, 3), model.version, 1, round(until_s - at_s, 3))
                    )
            else:
                events.append(StartEvent(begin_s, model.version, replicas, round(until_s - floor_s, 3)))
        if self.killed_share:
            targets = [f"machine:{index}" for index in self._some_machines(self.killed_share, rng)]
            for target in (*targets, "catalog:leader"):
                events.append(FaultEvent(round(begin_s + floor_s / 2, 3), "kill", target, round(until_s, 3)))
        events.sort(key=lambda event: event.at_s)
        return Workload(name, fleet, (*others, *models), tuple(events), begin_s, filled_s)

    def _fleet(self, rng: Random) -> Fleet:
        link = self.link_bytes_per_s
        return Fleet(
            machines=self.machines,
            racks=min(self.racks, self.machines),
            gpus=_GPUS,
            disk_bytes=self.model_bytes * 5 // 4,
            link_bytes_per_s=link,
            origin_bytes_per_s=4 * link,
            far_origin=self.far_origin,
            rack_bytes_per_s=self.uplink_links * link if self.uplink_links else None,
            slow=tuple(SlowMachine(index, link / 4) for index in self._some_machines(self.slow_share, rng)),
        )

    def _some_machines(self, share: float, rng: Random) -> list[int]:
        return sorted(rng.sample(range(self.machines), max(1, round(share * self.machines)) if share else 0))
