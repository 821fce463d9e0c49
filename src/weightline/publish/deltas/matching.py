"""Which of the base's bytes each byte of a new file is likely to resemble."""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from os.path import commonprefix

from weightline.publish.formats.base import Tensor
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.parts import Parts, part_manifests
from weightline.transfer.delta_files import ZEROS, Counterpart, Span

_MOST_NAMESAKES = 3


class Matcher:
    def __init__(
        self, base: Manifest, tensors: Mapping[str, Sequence[Tensor]], old: Parts, new: Parts
    ) -> None:
        """`tensors` are those of the base's files, by digest. The base's parts are `old`."""
        self._files = {file.path: file for file in base.files if file.bytes}
        self._digests = {file.digest for file in base.files}
        self._ranks: list[tuple[set[str], set[str]]] = []
        """For each, its own new paths, and the digests in its part of the base."""
        if len(old) == len(new):
            held = ({file.digest for file in part.files} for part in part_manifests(base, old))
            self._ranks = list(zip(map(set, new), held, strict=True))
        self._places: defaultdict[tuple[str, int], list[tuple[FileEntry, int]]] = defaultdict(list)
        for file in base.files:
            for name, start, end in tensors.get(file.digest, ()):
                self._places[name, end - start].append((file, start))

    def usable_for(self, path: str) -> set[str]:
        """The digests of the base's files that every rank which needs this path has."""
        owners = [held for own, held in self._ranks if path in own] or [held for _, held in self._ranks]
        return set.intersection(*owners) if owners else self._digests

    def guesses(self, path: str, size: int, tensors: Sequence[Tensor]) -> list[Counterpart]:
        """By its tensors' names. Failing that, whole files like it, lined up at their starts or ends."""
        usable = self.usable_for(path)
        by_name = Counterpart(_joined(self._by_name(path, size, tensors, usable)))
        if any(span.digest != ZEROS for span in by_name.spans):
            return [by_name]
        if (same := self._files.get(path)) and same.digest in usable:
            files = [same]
        else:
            files = [file for file in self._files.values() if file.digest in usable]
            files.sort(key=lambda file: (abs(file.bytes - size) * 100 // size, -_likeness(file.path, path)))
        return [
            Counterpart(_clipped(file, start, size))
            for file in files[:_MOST_NAMESAKES]
            for start in dict.fromkeys((0, file.bytes - size))
        ]

    def _by_name(
        self, path: str, size: int, tensors: Sequence[Tensor], usable: Collection[str]
    ) -> Iterator[Span]:
        """What lies before a tensor, such as a header, goes with it. So does what follows the last."""
        done = 0
        for number, (name, start, end) in enumerate(tensors, 1):
            places = [
                place for place in self._places.get((name, end - start), ()) if place[0].digest in usable
            ]
            length = (size if number == len(tensors) else end) - done
            if places:
                file, offset = max(places, key=lambda place: _likeness(place[0].path, path))
                yield from _clipped(file, offset - (start - done), length)
            else:
                yield Span(ZEROS, 0, length)
            done += length


def _likeness(one: str, other: str) -> int:
    """How many characters two paths share at their ends. A rank's or a shard's number may be at either."""
    return sum(map(len, map(commonprefix, ([one, other], [one[::-1], other[::-1]]))))


def _clipped(file: FileEntry, start: int, length: int) -> list[Span]:
    """A range that overlaps the file, with zeros where it juts out."""
    first, end = max(0, start), min(file.bytes, start + length)
    return [
        Span(ZEROS, 0, first - start),
        Span(file.digest, first, end - first),
        Span(ZEROS, 0, start + length - end),
    ]


def _joined(spans: Iterator[Span]) -> list[Span]:
    joined: list[Span] = []
    for span in (span for span in spans if span.length):
        last = joined[-1] if joined else None
        if (
            last
            and last.digest == span.digest
            and (span.digest == ZEROS or last.offset + last.length == span.offset)
        ):
            joined[-1] = last._replace(length=last.length + span.length)
        else:
            joined.append(span)
    return joined
