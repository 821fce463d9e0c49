"""vLLM's sharded state: `model-rank-R-part-P`, or for a pipeline `model-pp-S-tp-R-part-P`.

All count from 0. No file states how many there are.
"""

import posixpath
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator

import msgspec

from weightline.publish.layouts.base import Listing, Verdict, first_missing

_PART = re.compile(r"model-(?:rank|pp-(\d{1,3})-tp)-(\d{1,4})-part-(\d{1,5})(\.safetensors|\.bin)")
_LAYER = re.compile(r"(?:language_model\.)?(?:model\.layers|transformer\.h)\.(\d{1,5})\.")

_Stage = dict[int, dict[int, str]]
"""Paths by rank and part."""


class _Config(msgspec.Struct):
    num_attention_heads: int = 0
    n_head: int = 0
    n_heads: int = 0
    num_hidden_layers: int = 0
    text_config: "_Config | None" = None
    llm_config: "_Config | None" = None
    language_config: "_Config | None" = None


def read(listing: Listing) -> Iterator[Verdict]:
    states: defaultdict[tuple[str, str], dict[int, _Stage]] = defaultdict(dict)
    for path, found in listing.matching(_PART):
        form = ("model-pp-{0}-tp" if found[1] else "model-rank") + "-{1}-part-{2}" + found[4]
        stage = states[posixpath.dirname(path), form].setdefault(int(found[1] or 0), {})
        stage.setdefault(int(found[2]), {})[int(found[3])] = path
    configs = dict(listing.documents("config.json", _Config))
    for (folder, form), stages in states.items():
        config = configs.get(posixpath.join(folder, "config.json")) or _Config()
        config = config.text_config or config.llm_config or config.language_config or config
        width = max(map(max, stages.values())) + 1
        # vLLM divides the heads evenly, which shows most losses of a last rank.
        width += bool((config.num_attention_heads or config.n_head or config.n_heads) % width)
        last = (file for parts in stages[max(stages)].values() for file in parts.values())
        depth = max(stages) + 1 + ("-pp-" in form and _ends_early(_tensors(listing, last), config))
        grid = [[stages.get(n, {}).get(rank, {}) for rank in range(width)] for n in range(depth)]
        ranks = tuple(tuple(parts.values()) for row in grid for parts in row)
        files = tuple(file for own in ranks for file in own)
        findings = tuple(
            listing.lack(
                next(iter(row[rank].values()), files[0]),
                "is one of several parts, like",
                posixpath.join(folder, form.format(number, rank, part)),
            )
            for number, row in enumerate(grid)
            for rank, part in _gaps(listing, row)
        )
        yield Verdict("vLLM sharded state", files[0], files, findings, ranks)


def _gaps(listing: Listing, stage: list[dict[int, str]]) -> Iterator[tuple[int, int]]:
    """The rank and the number of each missing part."""
    tensors = [_tensors(listing, parts.values()) for parts in stage]
    fullest = max(range(len(stage)), key=lambda rank: (len(tensors[rank]), len(stage[rank])))
    for rank, parts in enumerate(stage):
        if gaps := [number for number in range(max(parts, default=0)) if number not in parts]:
            yield from ((rank, number) for number in gaps)
        # Every rank has its slice of every tensor, which shows that a last part is lost.
        elif not parts or (len(parts) < len(stage[fullest]) and tensors[rank] < tensors[fullest]):
            yield rank, first_missing(parts)


def _ends_early(tensors: set[str], config: _Config) -> bool:
    layers = [int(found[1]) for name in tensors if (found := _LAYER.match(name))]
    return bool(layers) and max(layers) + 1 < config.num_hidden_layers


def _tensors(listing: Listing, files: Iterable[str]) -> set[str]:
    return {name for file in files if file in listing.headers for name in listing.headers[file].tensors or ()}
