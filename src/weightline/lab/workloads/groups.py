"""Cold bursts of replicas that span machines, each of which needs only its part."""

from dataclasses import dataclass
from random import Random

from msgspec.structs import replace

from weightline.lab.workloads.cold import ColdBurst
from weightline.lab.workloads.model import Event, FaultEvent, Model, ModelFile, StartEvent, Workload

_SHARDS_A_RANK = 2


@dataclass(frozen=True)
class GroupBurst(ColdBurst):
    """`model_bytes` is the size of one part, and the disks are measured in parts."""

    members: int = 16
    common_share: float = 0.2
    """Of a part: the files that every rank needs, such as embeddings."""
    loses_member: bool = False
    """Once all are ready, one member's machine is wiped."""

    def generate(self, name: str, rng: Random) -> Workload:
        # With fewer links than parts, the origin would set the floor.
        origin_bytes_per_s = 1.25 * self.members * self.link_bytes_per_s
        fleet = replace(self._fleet(rng), origin_bytes_per_s=origin_bytes_per_s)
        others, preload = self._history(fleet, rng)
        common = round(self.common_share * self.model_bytes)
        shard = (self.model_bytes - common) // _SHARDS_A_RANK
        files = [
            ModelFile(f"rank-{rank}-{number}.safetensors", shard, rng.getrandbits(48), self.values, rank=rank)
            for rank in range(self.members)
            for number in range(_SHARDS_A_RANK)
        ]
        files.append(ModelFile("common.safetensors", common, rng.getrandbits(48), self.values))
        model = Model("large:1", fleet.gpus, tuple(files), 0, machines=self.members)
        begin_s, replicas = round(self.quiet_floors * self.floor_s, 3), self.busy_share * self.machines
        hold_s = round(self.floor_s * (3 if self.loses_member else 20) + 20 * self.loses_member, 3)
        events: list[Event] = [
            StartEvent(begin_s, model.version, max(1, round(replicas) // self.members), hold_s, label="burst")
        ]
        if self.loses_member:
            events.append(FaultEvent(round(begin_s + 2 * self.floor_s, 3), "wipe", "member:burst"))
        return Workload(name, fleet, (*others, model), tuple(events), begin_s, preload=preload)
