"""What the generators have in common."""

from collections.abc import Iterable, Sequence
from itertools import accumulate
from random import Random

from weightline.lab.workloads.model import Model, ModelFile, Preload, Values
from weightline.policy.agent.layout import DiskBudget
from weightline.policy.footprint import BLOCK_BYTES

_SHARDS = 4
_SMALL_FILES = {"config.json": 700, "tokenizer.json": 20_000}
_BOOKKEEPING_BYTES = 32 * BLOCK_BYTES
"""At least what an agent books for such a model's folder, manifest and last blocks."""
_CHUNK_LIST_SHARE = 1 / 2048
_SKEW = 0.7
_MOST_RANKED, _DRAWS = 5_000, 100
"""Of more models than the first, each machine considers only as many as the second."""


def make_model(
    version: str, size: int, gpus: int, rng: Random, warm: int | None = None, values: Values = "random"
) -> Model:
    """Four shards and some small files, `size` bytes in all."""
    shard, odd = divmod(size - sum(_SMALL_FILES.values()), _SHARDS)
    sizes = {f"model-{n + 1:05}-of-{_SHARDS:05}.safetensors": shard + (n < odd) for n in range(_SHARDS)}
    files = (
        ModelFile(path, length, rng.getrandbits(48), values if path in sizes else "random")
        for path, length in (sizes | _SMALL_FILES).items()
    )
    return Model(version, gpus, tuple(files), warm)


def old_models(count: int, least_bytes: float, most_bytes: float, rng: Random) -> list[Model]:
    """Versions to fill disks with. Their names say nothing of their sizes or their order."""
    return [
        make_model(f"old-{label}:1", int(least_bytes * (most_bytes / least_bytes) ** rng.random()), 1, rng, 0)
        for label in rng.sample(range(10 * count), count)
    ]


def popularity(count: int) -> list[float]:
    """Weights for so many versions, of which the first few are far more common than the rest."""
    return [rank**-_SKEW for rank in range(1, count + 1)]


def fill_disks(
    machines: Iterable[int], disk_bytes: int, models: Sequence[Model], weights: Sequence[float], rng: Random
) -> tuple[Preload, ...]:
    """Gives each machine its own draw from the models, until no further one fits under its cap."""
    costs = [model.bytes * (1 + _CHUNK_LIST_SHARE) + _BOOKKEEPING_BYTES for model in models]
    disks, summed = [], list(accumulate(weights))
    for machine in machines:
        room: float = DiskBudget.of_cap(disk_bytes).store_bytes
        held = []
        if len(models) > _MOST_RANKED:
            order = list(dict.fromkeys(rng.choices(range(len(models)), cum_weights=summed, k=_DRAWS)))
        else:
            order = sorted(range(len(models)), key=lambda index: rng.expovariate(weights[index]))
        for index in order:
            if costs[index] <= room:
                room -= costs[index]
                held.append(models[index].version)
        disks.append(Preload(machine, tuple(reversed(held))))
    return tuple(disks)
