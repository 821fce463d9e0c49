"""What the generators have in common."""

from random import Random

from weightline.lab.workloads.model import Fleet, Model, ModelFile, StartEvent, Values

_SHARDS = 4
_SMALL_FILES = {"config.json": 700, "tokenizer.json": 20_000}
# A version, its GPUs and its share of a disk. The GPUs add up to 8, so every machine of 8 gets one of each.
_FILLERS = (("other-a:1", 5, 0.45), ("other-b:1", 2, 0.35), ("other-c:1", 1, 0.10))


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


def fill_disks(fleet: Fleet, rng: Random) -> tuple[list[Model], list[StartEvent], float]:
    """Models and starts that leave every disk 90% full, and the time by which all their servers have gone."""
    models = [make_model(name, int(share * fleet.disk_bytes), gpus, rng, 0) for name, gpus, share in _FILLERS]
    fill_s = 0.9 * fleet.disk_bytes / min(fleet.link_bytes_per_s, fleet.origin_bytes_per_s)
    slowest_s = max([fill_s, *(0.9 * fleet.disk_bytes / slow.link_bytes_per_s for slow in fleet.slow)])
    # A replica keeps its GPUs until the last machine is filled, or a queued start would move onto them.
    events = [
        StartEvent(float(index), model.version, fleet.machines, round(slowest_s - 0.2 * fill_s + 2, 1))
        for index, model in enumerate(models)
    ]
    return models, events, round(slowest_s * 2.1 + 8)
