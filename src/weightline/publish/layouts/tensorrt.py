"""TensorRT-LLM's engines and checkpoints. It writes `config.json` first, and then one file for each rank."""

import posixpath
import re
from collections import defaultdict
from collections.abc import Iterator
from typing import Annotated

import msgspec
from msgspec.structs import replace

from weightline.publish.layouts.base import Listing, Verdict, beside

_Count = Annotated[int, msgspec.Meta(ge=1, le=100_000)]
_OF_RANK = re.compile(r"(?:.*_)?rank(\d+)(\.engine|\.safetensors|_managed_weights\.safetensors)")


class _Mapping(msgspec.Struct):
    world_size: _Count
    cp_size: _Count = 1


class _Plugins(msgspec.Struct):
    manage_weights: bool | None = None


class _Section(msgspec.Struct):
    mapping: _Mapping | None = None
    plugin_config: _Plugins = msgspec.field(default_factory=_Plugins)
    tensor_parallel: _Count | None = None
    pipeline_parallel: _Count = 1


class _Config(_Section):
    pretrained_config: _Section = msgspec.field(default_factory=_Section)
    build_config: _Section = msgspec.field(default_factory=_Section)
    builder_config: _Section = msgspec.field(default_factory=_Section)
    """Early releases', whose engines have the model's name before the rank."""


def read(listing: Listing) -> Iterator[Verdict]:
    folders: defaultdict[str, dict[tuple[int, str], str]] = defaultdict(dict)
    for path, found in listing.matching(_OF_RANK):
        if listing.sizes[path]:
            folders[posixpath.dirname(path)][int(found[1]), found[2]] = path
    for path, config in listing.documents("config.json", _Config):
        if config is None:
            continue
        if config.pretrained_config.mapping:
            world, suffixes = config.pretrained_config.mapping.world_size, [".engine"]
            suffixes += ["_managed_weights.safetensors"] * bool(
                config.build_config.plugin_config.manage_weights
            )
        elif (early := config.builder_config).tensor_parallel:
            world, suffixes = early.tensor_parallel * early.pipeline_parallel, [".engine"]
        elif config.mapping:
            # Ranks that divide only the context load the same checkpoint.
            world, suffixes = config.mapping.world_size // config.mapping.cp_size, [".safetensors"]
        else:
            continue
        verdict = _verdict(listing, path, world, suffixes, folders[posixpath.dirname(path)])
        # Which process then loads which file is not stated.
        yield replace(verdict, ranks=()) if config.mapping and config.mapping.cp_size > 1 else verdict


def _verdict(
    listing: Listing, path: str, world: int, suffixes: list[str], found: dict[tuple[int, str], str]
) -> Verdict:
    ranks = tuple(tuple(found[n, s] for s in suffixes if (n, s) in found) for n in range(world))
    files = tuple(file for own in ranks for file in own)
    absent = [beside(path, f"rank{n}{s}") for n in range(world) for s in suffixes if (n, s) not in found]
    if not files and not any(map(listing.selection.wants, absent)):
        return Verdict("TensorRT-LLM", path, note="describes weights that the patterns leave out")
    findings = tuple(listing.lack(path, f"states {world} ranks, and so needs", file) for file in absent)
    return Verdict("TensorRT-LLM", path, (path, *files), findings, ranks, None if files else 0)
