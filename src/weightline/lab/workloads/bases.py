"""The version that each of a workload's publishes names as its `--base`."""

from collections import Counter
from collections.abc import Sequence

from weightline.lab.workloads.model import Model


def bases_first(models: Sequence[Model]) -> list[Model]:
    """In the given order, except that each comes after one with the files that its own were changed from."""
    first: dict[tuple[int | None, int], Model] = {
        content: model for model in reversed(models) for content in model.distinct_files()
    }
    ordered, seen, todo = dict[str, Model](), set[str](), list(reversed(models))
    while todo:
        if (model := todo[-1]).version in seen:
            ordered.setdefault(model.version, todo.pop())
        else:
            seen.add(model.version)
            older = filter(None, (first.get((file.base, file.bytes)) for file in model.files))
            todo += [each for each in older if each.version not in seen]
    return list(ordered.values())


def bases_of(models: Sequence[Model]) -> dict[str, Model]:
    """By version, the earlier model that has most of the bytes which its files were changed from."""
    earlier: dict[str, Model] = {}
    holders: dict[tuple[int | None, int], list[str]] = {}
    bases = {}
    for model in bases_first(models):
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
