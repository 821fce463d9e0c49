"""Models whose own headers call for other files: split GGUF, and ONNX with external data."""

import posixpath
import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping

from weightline.publish.formats.distributed import METADATA
from weightline.publish.layouts.base import Finding, Listing, Verdict, beside, first_missing


def read_external_data(listing: Listing) -> Iterator[Verdict]:
    for path, header in listing.headers.items():
        if header.needs and not METADATA.search(path):
            needs = sorted(beside(path, name) for name in header.needs)
            present = [needed for needed in needs if needed in listing.sizes]
            lacks = [listing.lack(path, "keeps its weights in", n) for n in needs if n not in listing.sizes]
            yield Verdict("ONNX with external data", path, (path, *present), tuple(lacks))


def read_split_gguf(listing: Listing) -> Iterator[Verdict]:
    splits: defaultdict[int, dict[str, int]] = defaultdict(dict)
    for path, header in listing.headers.items():
        if header.part:
            splits[header.part[1]][path] = header.part[0]
    for total, numbers in splits.items():
        for paths in _sets_of_parts(numbers, total):
            # Sets that their names do not tell apart must at least have each part equally often.
            [(commonest, most)] = (counts := Counter(numbers[path] for path in paths)).most_common(1)
            missing = first_missing([number for number in counts if counts[number] == most])
            path = max(path for path in paths if numbers[path] == commonest)
            gap = Finding(path, f"is one of {total} parts, and part {missing + 1} is missing")
            yield Verdict("split GGUF", min(paths), tuple(paths), (gap,) if missing < total else ())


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
            yield paths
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
