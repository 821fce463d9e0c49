"""Fleets whose GPUs are busy: a burst that has to preempt, and groups among small starts."""

from dataclasses import dataclass
from dataclasses import replace as with_fields
from random import Random
from statistics import fmean

from msgspec.structs import replace

from weightline.lab.workloads.cold import ColdBurst
from weightline.lab.workloads.mixed import MixedTraffic
from weightline.lab.workloads.model import StartEvent, Workload
from weightline.lab.workloads.parts import make_model

_BATCH_REPLICAS_EACH = 2
_GROUP_MACHINES = (1, 2, 2, 4, 4, 8, 16, 18)
_GROUP_HOLD_DAYS = 1 / 12
_GROUP_BYTES = 17.5
"""In smallest models, for each machine."""


@dataclass(frozen=True)
class PreemptingBurst(ColdBurst):
    """A cold burst onto a fleet whose every GPU has preemptible work."""

    quiet_floors: float = 2.0

    def generate(self, name: str, rng: Random) -> Workload:
        burst = super().generate(name, rng)
        fleet, hold_s = burst.fleet, burst.measure_from_s + self.over_s + 10 * self.floor_s
        size = int(self.old_sizes[1] * self.model_bytes)
        model = make_model("batch:1", size, fleet.gpus // _BATCH_REPLICAS_EACH, rng, 0)
        replicas = _BATCH_REPLICAS_EACH * fleet.machines
        batch = StartEvent(0.0, model.version, replicas, hold_s, priority=-1, preemptible=True, label="batch")
        return replace(burst, models=(*burst.models, model), events=(batch, *burst.events))


@dataclass(frozen=True)
class GroupsAmidTraffic(MixedTraffic):
    """Mixed traffic, labelled `small`, in which groups of whole machines make up a share of the load."""

    groups_share: float = 0.25

    def generate(self, name: str, rng: Random) -> Workload:
        small = MixedTraffic.generate(with_fields(self, load=self.load * (1 - self.groups_share)), name, rng)
        events = [replace(each, label="small") for each in small.events]
        size, gpus = int(_GROUP_BYTES * self.smallest_bytes), small.fleet.gpus
        models = [
            replace(make_model(f"group-{index}:1", size, gpus, rng), machines=min(machines, self.machines))
            for index, machines in enumerate(_GROUP_MACHINES)
        ]
        hold_s, at_s = _GROUP_HOLD_DAYS * self.day_s, 0.0
        per_s = self.groups_share * self.load * self.machines / fmean(_GROUP_MACHINES) / hold_s
        while (
            per_s and (at_s := at_s + rng.expovariate(per_s)) < (self.warm_up_days + self.days) * self.day_s
        ):
            model, held_s = rng.choice(models), round(rng.expovariate(1 / hold_s), 1)
            events.append(StartEvent(round(at_s, 3), model.version, 1, held_s, label=f"of-{model.machines}"))
        events.sort(key=lambda event: event.at_s)
        return replace(small, models=(*small.models, *models), events=tuple(events))
