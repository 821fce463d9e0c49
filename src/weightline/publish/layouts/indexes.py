"""Shards with an index that puts each tensor in a file, as transformers, diffusers and Keras save them."""

import re
from collections import defaultdict
from collections.abc import Collection, Iterator
from typing import Any

import msgspec

from weightline.publish.formats import WEIGHTS
from weightline.publish.formats.base import NO_VALUES
from weightline.publish.layouts.base import IF_LEFT_OVER, Finding, Listing, Verdict, beside
from weightline.publish.sources.base import bad_file
from weightline.records.names import shown

_INDEX = re.compile(r"\.index(\.\w+)?\.json$")
"""Diffusers puts a variant's name, such as fp16, before .json."""
_KERAS_INDEX = ".weights.json"
_KERAS_SHARD = re.compile(r"(.+)_(\d{5})\.weights\.h5")


class _Index(msgspec.Struct):
    weight_map: dict[str, str | list[str]] = {}
    """Keras lists the files of each layer."""
    metadata: Any = None


def is_index(path: str) -> bool:
    return bool(_INDEX.search(path)) or path.endswith(_KERAS_INDEX)


def read(listing: Listing) -> Iterator[Verdict]:
    for path in filter(is_index, listing.texts):
        if (index := listing.parse(path, _Index)) is None:
            if b'"weight_map"' in listing.texts[path] or _INDEX.sub("", path).endswith(WEIGHTS):
                raise bad_file(path, "is a damaged shard index; download it again")
            continue
        tensors: defaultdict[str, set[str]] = defaultdict(set)
        for tensor, names in index.weight_map.items():
            for name in [names] if isinstance(names, str) else names:
                tensors[name].add(tensor)
        shards, findings = {beside(path, name): named for name, named in tensors.items()}, []
        for shard, named in sorted(shards.items()):
            held = listing.headers[shard].tensors if shard in listing.headers else None
            if held is not None and (lost := named - held):
                problem = f"puts {shown(min(lost))} in {shown(shard)}, which has no such tensor"
                findings.append(Finding(path, problem, shard))
        hollow = [s for s in sorted(shards) if s in listing.headers and not listing.headers[s].has_values]
        findings += (Finding(shard, NO_VALUES) for shard in hollow if 2 * len(hollow) > len(shards))
        size = index.metadata.get("total_size") if isinstance(index.metadata, dict) else None
        if shards:
            yield of_shards("shard index", path, shards, listing, findings, size if type(size) is int else 0)


def of_shards(
    layout: str, path: str, shards: Collection[str], listing: Listing, findings: list[Finding], size: int
) -> Verdict:
    """The verdict on a file that names all of a model's shards, which have `size` bytes if that is not 0."""
    if present := sorted(shard for shard in shards if shard in listing.sizes):
        absent = sorted(shard for shard in shards if shard not in listing.sizes)
        lacks = [listing.lack(path, "names the shard", shard) for shard in absent]
        return Verdict(layout, path, (path, *present), (*findings, *lacks))
    if not any(map(listing.selection.wants, shards)):
        return Verdict(layout, path, note="describes weights that the patterns leave out")
    problem = f"names the shard {shown(min(shards))}, which is missing, like all its others{IF_LEFT_OVER}"
    return Verdict(layout, path, findings=(Finding(path, problem),), absent_bytes=size)


def read_keras(listing: Listing) -> Iterator[Verdict]:
    """Keras rewrites its index whenever it closes a shard, so an interrupted save leaves one unnamed.

    Whole checkpoints may have such names too, but they have no index.
    """
    series: defaultdict[str, dict[int, str]] = defaultdict(dict)
    for path in sorted({*listing.sizes, *listing.left_out}):
        if found := _KERAS_SHARD.fullmatch(path):
            series[found[1]][int(found[2])] = path
    for base, shards in series.items():
        index = base + _KERAS_INDEX
        named = [number for number, path in shards.items() if path in listing.claimed]
        if (path := shards.get(max(named, default=-1) + 1, "")) not in listing.sizes:
            continue
        if index in listing.sizes:
            finding = Finding(path, f"is not in {shown(index)}, as after an interrupted save{IF_LEFT_OVER}")
        elif len(shards) == 1 and index not in listing.left_out:
            finding = listing.lack(path, "is named like the first shard of", index)
        else:
            continue
        yield Verdict("Keras shards", path, (path,), (finding,))
