"""The version that each of a workload's publishes names as its `--base`."""

from collections import Counter
from collections.abc import Iterable

from weightline.lab.workloads.model import Model


def bases_of(models: Iterable[Model]) -> dict[str, Model]:
    """By version, the earlier model that has most of the bytes which its files were changed from."""
    earlier: dict[str, Model] = {}
    holders: dict[tuple[int | None, int], list[str]] = {}
    bases = {}
    for model in models:
        shared = Counter[str]()
        for file in model.files:
            is_changed = (file.content, file.bytes) not in holders
            for version in reversed(holders.get((file.base, file.bytes), [])) if is_changed else ():
                shared[version] += file.bytes
        for version, _ in shared.most_common(1):
            bases[model.version] = earlier[version]
        earlier[model.version] = model
        for content in model.distinct_files():
            holders.setdefault(content, []).append(model.version)
    return bases
