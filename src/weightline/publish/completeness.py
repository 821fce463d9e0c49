"""Finding the parts that a model lacks, from its files' names, its headers and its shard indexes."""

import posixpath
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping
from itertools import count

from weightline.publish.formats import Contents, distributed, is_named_like_a_model
from weightline.records.names import shown

IF_LEFT_OVER = "; if it is left over, delete it or exclude it by its whole name"
_OF_TOTAL = re.compile(r"(.*\D|)(\d+)([-_. ]?of[-_. ]?)(\d+)(\D.*|)", re.IGNORECASE)
"""As in model-00001-of-00003.safetensors, variables.data-00000-of-00002 and model.gguf.part1of3."""
_NO_PARTS = re.compile(r"(?<![a-z\d])(fold|epoch|step)[-_. ]?\d+[-_. ]?of[-_. ]?[1-9]", re.IGNORECASE)
"""Each of these is a whole model. Shards have a padded total."""
_HASH = re.compile(r"[a-z\d]{32,}", re.IGNORECASE)
"""Compile caches name files by such hashes, which can hold something like 3of63 by chance."""
_NUMBER = re.compile(
    r"(?:consolidated|rank|shard|part|split|chunk)[-_.]?(\d+)|\.(\d{3})$|__(\d+)_\d+\.distcp$", re.IGNORECASE
)
"""As in consolidated.01.pth, mp_rank_01_model_states.pt, model.gguf.002 and __1_0.distcp."""
_RANKS = ("mp_rank_", "pp_rank_", "model-rank-", "__")
"""What stands before a number that counts processes, from 0."""
_KERAS_SHARD = re.compile(r"(.+)_(\d{5})\.weights\.h5")
_DOCUMENTS = (".md", ".txt", ".pdf", ".png", ".jpg", ".jpeg", ".svg")
_UNFINISHED = (".aria2", ".crdownload", ".download", ".gstmp", ".incomplete", ".part", ".partial", ".tmp")
"""What download tools add to the name of a file that they are still writing, or put beside it."""
_SURELY_UNFINISHED = re.compile(r"\.(aria2|crdownload|gstmp|incomplete|[\da-f]{8}\.partial)$")
"""No other file is called so, whatever its format."""
_RANDOM_SUFFIX = re.compile(r"\.[\da-f]{8}\.partial$|\.(?!\d+$)[\da-fA-F]{8}$")
"""What rclone adds, and what the AWS tools do. Digits alone are more likely a date."""


class Completeness:
    """Finds the parts that a model lacks.

    Each method yields a path and what is wrong with it. Any of these gaps could also be a choice.
    """

    def __init__(self, sizes: Mapping[str, int], left_out: Collection[str]) -> None:
        """`sizes` are of the files that are taken. `left_out` are those that the patterns leave out."""
        self._sizes = sizes
        self._left_out = left_out
        self._indexed: set[str] = set()

    def of_index(self, path: str, shards: Collection[str]) -> Iterator[tuple[str, str]]:
        if all(shard in self._left_out for shard in shards):
            return  # It is the index of a second format.
        self._indexed.update(shards)
        for shard in sorted(set(shards).difference(self._sizes)):
            yield path, f"names the shard {self._absent(shard)}"

    def of_headers(self, contents: Mapping[str, Contents]) -> Iterator[tuple[str, str]]:
        splits: defaultdict[int, dict[str, int]] = defaultdict(dict)
        for path, content in contents.items():
            needs = [beside(path, name) for name in content.needs]
            if distributed.METADATA.search(path):
                yield from self.of_index(path, needs)
            elif absent := [needed for needed in needs if needed not in self._sizes]:
                yield path, f"keeps its weights in {self._absent(absent[0])}"
            if content.part:
                splits[content.part[1]][path] = content.part[0]
        for total, numbers in splits.items():
            for paths in _sets_of_parts(numbers, total):
                # Sets that their names do not tell apart must at least have each part equally often.
                [(commonest, most)] = (counts := Counter(numbers[path] for path in paths)).most_common(1)
                if (missing := _first_missing([n for n in counts if counts[n] == most], 0)) < total:
                    path = max(path for path in paths if numbers[path] == commonest)
                    yield path, f"is one of {total} parts, and part {missing + 1} is missing"

    def of_checkpoints(self) -> Iterator[tuple[str, str]]:
        """PyTorch writes a distributed checkpoint's metadata last, and can load none of it without that."""
        for path in sorted(self._sizes):
            names = [beside(path, name) for name in distributed.metadata_for(posixpath.basename(path))]
            if names and path not in self._indexed and not any(map(self._sizes.get, names)):
                name = next((n for n in names if n in self._sizes or n in self._left_out), names[0])
                lack = f"{shown(name)}, which is empty" if name in self._sizes else self._absent(name)
                yield path, f"cannot be loaded without {lack}"

    def of_keras(self) -> Iterator[tuple[str, str]]:
        """Keras rewrites its index whenever it closes a shard, so an interrupted save leaves one unnamed.

        Call it after `of_index`. Whole checkpoints may have such names too, but they have no index.
        """
        series: defaultdict[str, dict[int, str]] = defaultdict(dict)
        for path in sorted({*self._sizes, *self._left_out}):
            if found := _KERAS_SHARD.fullmatch(path):
                series[found[1]][int(found[2])] = path
        for base, shards in series.items():
            index = f"{base}.weights.json"
            named = [number for number, path in shards.items() if path in self._indexed]
            if (path := shards.get(max(named, default=-1) + 1, "")) not in self._sizes:
                continue
            if index in self._sizes:
                yield path, f"is not in {shown(index)}, as after an interrupted save{IF_LEFT_OVER}"
            elif len(shards) == 1 and index not in self._left_out:
                yield path, f"is named like the first shard of {self._absent(index)}"

    def of_names(self, weights: tuple[str, ...]) -> Iterator[tuple[str, str]]:
        """Finds missing shards by the files' names.

        Call it after `of_index`, since an index knows better which shards there are.
        """
        totalled: defaultdict[tuple[str, str, int], dict[int, str]] = defaultdict(dict)
        numbered: defaultdict[tuple[str, str], dict[int, str]] = defaultdict(dict)
        for path in self._sizes:
            folder, slash, name = path.rpartition("/")
            is_weights = any(suffix in name.lower() for suffix in weights)
            may_be_part = _OF_TOTAL.fullmatch(_HASH.sub("x", name)) and not name.lower().endswith(_DOCUMENTS)
            if may_be_part and (found := _OF_TOTAL.fullmatch(name)):
                rest = found[3] + found[4] + found[5]
                totalled[folder + slash + found[1], rest, int(found[4])][int(found[2])] = path
            elif is_weights:
                for found in _NUMBER.finditer(path):
                    start, end = found.span(found.lastindex or 0)
                    numbered[path[:start], path[end:]][int(path[start:end])] = path
        for (before, after, total), parts in totalled.items():
            first = 0 if 0 in parts else 1
            is_series = max(parts) <= total and not _NO_PARTS.search(posixpath.basename(parts[max(parts)]))
            if is_series and (missing := _first_missing(parts, first)) < first + total:
                yield from self._gap(before, after, parts, missing)
        yield from self._of_numbered(numbered)

    def _of_numbered(self, numbered: Mapping[tuple[str, str], dict[int, str]]) -> Iterator[tuple[str, str]]:
        """The series are given by what stands before and after the number."""
        numbers_after: defaultdict[str, set[int]] = defaultdict(set)
        for (before, _), parts in numbered.items():
            numbers_after[before].update(parts)
        for (before, after), parts in numbered.items():
            # Numbers that lie far apart are no series.
            is_series = len(parts) > 1 and 2 * len(parts) >= max(parts)
            present, first = set(parts), 0 if 0 in parts else 1
            if before.endswith("consolidated."):
                is_series, first = True, 0
            elif before.endswith(_RANKS):
                # Ranks may have different files, but each has some.
                present = present | (numbers_after[before] & {0}) if is_series else numbers_after[before]
                is_series, first = True, 0
            elif before.lower().rstrip("-_.").endswith("rank"):
                # Adapters are named rank2 and rank4.
                is_series, first = is_series and any(number.bit_count() != 1 for number in parts), 0
            if is_series and (missing := _first_missing(present, first)) < max(parts):
                yield from self._gap(before, after, parts, missing)

    def of_downloads(self, awaits: Callable[[str, str, bool], bool]) -> Iterator[tuple[str, str]]:
        for path in sorted({*self._sizes, *self._left_out}):
            stem, suffix = posixpath.splitext(_RANDOM_SUFFIX.sub(".partial", path))
            # aria2 gives the file its name and its full size at once, and keeps its progress beside it.
            taken = path in self._sizes or (suffix == ".aria2" and stem in self._sizes)
            whole = stem.rstrip("_")
            is_part = suffix in _UNFINISHED and (
                is_named_like_a_model(whole) or _SURELY_UNFINISHED.search(path)
            )
            if is_part and (taken or awaits(path, whole, whole in self._sizes)):
                yield path, f"shows that a download is unfinished{IF_LEFT_OVER}"

    def _gap(self, before: str, after: str, parts: dict[int, str], number: int) -> Iterator[tuple[str, str]]:
        if not self._indexed.issuperset(parts.values()):
            path = parts[min(parts)]
            digits = len(path) - len(before) - len(after)
            yield path, f"is one of several parts, like {self._absent(f'{before}{number:0{digits}}{after}')}"

    def _absent(self, path: str) -> str:
        return f"{shown(path)}, which {'the patterns leave out' if path in self._left_out else 'is missing'}"


def _sets_of_parts(numbers: Mapping[str, int], total: int) -> Iterator[list[str]]:
    """Sorts the parts of split models, given with their numbers from 0, into the models.

    A set's paths differ only in the part's number. Where they have none, each folder is one set.
    """
    left = dict(numbers)
    series: defaultdict[tuple[str, str, int], list[str]] = defaultdict(list)
    for path, number in numbers.items():
        for found in re.finditer(r"\d+", path):
            if (first := int(found[0]) - number) in (0, 1):
                series[path[: found.start()], path[found.end() :], first].append(path)
    for paths in series.values():
        if len(paths) == total:
            left = {path: number for path, number in left.items() if path not in paths}
    folders: defaultdict[str, list[str]] = defaultdict(list)
    for path in left:
        folders[posixpath.dirname(path)].append(path)
    for paths in folders.values():
        # If each has its number at the same place, they are what is left of several series.
        places = defaultdict[tuple[int, int], set[str]](set)
        for (before, _, first), members in series.items():
            places[len(re.findall(r"\d+", before)), first].update(members)
        if any(members.issuperset(paths) for members in places.values()):
            yield max((members for members in series.values() if not set(members).isdisjoint(paths)), key=len)
        else:
            yield paths


def beside(path: str, name: str) -> str:
    return posixpath.normpath(posixpath.join(posixpath.dirname(path), name))


def _first_missing(numbers: Collection[int], first: int) -> int:
    return next(number for number in count(first) if number not in numbers)
