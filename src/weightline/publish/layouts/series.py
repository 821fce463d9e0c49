"""Files whose names are all the metadata that they have: a stated total, or a count with a gap."""

import posixpath
import re
from collections import defaultdict
from collections.abc import Iterator
from itertools import islice

from weightline.publish.formats import WEIGHTS
from weightline.publish.layouts.base import Finding, Listing, Verdict

_OF_TOTAL = re.compile(r"(.*\D|)(\d+)([-_. ]?of[-_. ]?(\d+)(?:\D.*|))", re.IGNORECASE)
"""As in model-00001-of-00003.safetensors, variables.data-00000-of-00002 and model.gguf.part1of3."""
_OF_WORLD = re.compile(r"(.*world_size_(\d+)_rank_)(\d+)(\.pt)")
"""As verl saves FSDP's shards."""
_WRITER = re.compile(r"^shard-\d+-(?=model-)")
"""PyTorch puts the rank before a shard's name. Under pipeline parallelism no one rank has every shard."""
_NO_PARTS = re.compile(
    r"(?<![a-z\d])(fold|epoch|step)[-_. ]?\d+[-_. ]?of[-_. ]?[1-9]|\.(md|txt|pdf|png|jpe?g|svg)$",
    re.IGNORECASE,
)
"""Whole models, and documents. Shards have a padded total."""
_HASH = re.compile(r"[a-z\d]{32,}", re.IGNORECASE)
"""Compile caches name files by such hashes, which can hold something like 3of63 by chance."""
_NUMBER = re.compile(
    r"(?:consolidated|rank|shard|part|split|chunk)[-_.]?(\d+)|\.(\d{3})$|__(\d+)_\d+\.distcp$", re.IGNORECASE
)
_PROCESSES = ("consolidated.", "mp_rank_", "pp_rank_", "__")
"""What Meta's, Megatron's, DeepSpeed's and PyTorch's checkpoints put before a rank, which counts from 0."""
_MOST_NAMED = 1000
"""A name can state any total."""


def read_counted(listing: Listing) -> Iterator[Verdict]:
    series: defaultdict[tuple[str, str, int], dict[str, str]] = defaultdict(dict)
    for path in listing.under(""):
        folder, slash, name = path.rpartition("/")
        if found := _OF_WORLD.fullmatch(name):
            series[folder + slash + found[1], found[4], int(found[2])][path] = found[3]
        elif _OF_TOTAL.fullmatch(_HASH.sub("x", name)) and not _NO_PARTS.search(name):  # noqa: SIM102
            if found := _OF_TOTAL.fullmatch(_WRITER.sub("shard-*-", name)):
                series[folder + slash + found[1], found[3], int(found[4])][path] = found[2]
    for (before, after, total), parts in series.items():
        numbers = set(map(int, parts.values()))
        first = 0 if 0 in numbers or before.endswith("_rank_") else 1
        is_sparsity = numbers == {2} and after.startswith("of4") and not before[-1:].isalpha()
        if max(numbers) <= total and not is_sparsity and not listing.claimed.issuperset(parts):
            digits = len(parts[min(parts)])
            absent = (
                f"{before}{n:0{digits}}{after}" for n in range(first, first + total) if n not in numbers
            )
            yield _verdict(listing, "series with a total", list(parts), absent)


def read_numbered(listing: Listing) -> Iterator[Verdict]:
    """With no total, a gap shows but a lost end does not."""
    series: defaultdict[tuple[str, str], dict[int, str]] = defaultdict(dict)
    ranks_after: defaultdict[str, set[int]] = defaultdict(set)
    for path in listing.under(""):
        name = posixpath.basename(path)
        if any(suffix in name.lower() for suffix in WEIGHTS) and not _OF_TOTAL.fullmatch(name):
            for found in _NUMBER.finditer(path):
                start, end = found.span(found.lastindex or 0)
                series[path[:start], path[end:]][number := int(path[start:end])] = path
                ranks_after[path[:start]].add(number)
    for (before, after), parts in series.items():
        # Numbers that lie far apart are no series.
        is_series = len(parts) > 1 and 2 * len(parts) >= max(parts)
        present, first = set(parts), 0 if 0 in parts else 1
        if before.endswith(_PROCESSES):
            # Ranks may have different files, but each has some.
            present |= ranks_after[before] & {0} if is_series else ranks_after[before]
            is_series, first = True, 0
        elif before.lower().rstrip("-_.").endswith("rank") and 0 not in parts:
            # Adapters have ranks too, but seldom each of 1, 2 and 3.
            is_series, first = parts.keys() >= {1, 2, 3}, 0
        if is_series and not listing.claimed.issuperset(parts.values()):
            digits = len(parts[min(parts)]) - len(before + after)
            absent = (f"{before}{n:0{digits}}{after}" for n in range(first, max(parts)) if n not in present)
            yield _verdict(listing, "series with no total", list(parts.values()), absent)


def _verdict(listing: Listing, layout: str, paths: list[str], absent: Iterator[str]) -> Verdict:
    named = islice(absent, _MOST_NAMED)
    findings = [listing.lack(paths[0], "is one of several parts, like", path) for path in named]
    if any(absent):
        findings.append(
            Finding(paths[0], f"is one of several parts, of which over {_MOST_NAMED} are missing")
        )
    return Verdict(layout, paths[0], tuple(paths), tuple(findings))
