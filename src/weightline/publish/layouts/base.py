"""What the readers of all layouts are given, and what they answer."""

import json
import posixpath
import re
from bisect import bisect_left
from collections.abc import Collection, Iterator, Mapping
from itertools import count
from typing import TypeVar

import msgspec

from weightline.publish.formats import Contents
from weightline.publish.selection import Selection
from weightline.records.base import Data
from weightline.records.names import shown

T = TypeVar("T")

IF_LEFT_OVER = "; if it is left over, delete it or exclude it by its whole name"


class Finding(Data):
    """A sign that a model is not whole. It could also be a choice, so the user may accept it."""

    path: str
    problem: str
    """Completes a sentence that begins with the path."""
    lacks: str = ""
    """The other file that it is about, if any. Either path accepts the finding."""


class Verdict(Data):
    """What a reader says of one model. It is whole if there are no findings."""

    layout: str
    path: str
    """The file that says what the model consists of."""
    files: tuple[str, ...] = ()
    findings: tuple[Finding, ...] = ()
    ranks: tuple[tuple[str, ...], ...] = ()
    """The files that each process loads alone, by rank, if the layout divides them so."""
    absent_bytes: int | None = None
    """Set if none of its weights is there: their size, or 0 if that is not stated."""
    note: str = ""


class Listing:
    """A source as the readers see it."""

    def __init__(
        self,
        sizes: Mapping[str, int],
        left_out: Collection[str],
        selection: Selection,
        headers: Mapping[str, Contents],
        texts: Mapping[str, bytes],
    ) -> None:
        """`sizes` are of the files that are taken. `left_out` are those that the patterns leave out."""
        self.sizes, self.left_out, self.selection = sizes, left_out, selection
        self.headers, self.texts = headers, texts
        self.claimed: set[str] = set()
        """By the readers so far."""
        self.stated: set[str] = set()
        """Claimed on the word of metadata, and not of their own names."""
        self._taken, self._left = sorted(sizes), sorted(left_out)

    def under(self, folder: str, left_out: bool = False) -> list[str]:
        """The files that are taken, or else left out, at any depth."""
        paths = self._left if left_out else self._taken
        return paths[bisect_left(paths, f"{folder}/") : bisect_left(paths, f"{folder}0")] if folder else paths

    def matching(self, name: re.Pattern[str]) -> Iterator[tuple[str, re.Match[str]]]:
        return ((path, found) for path in self._taken if (found := name.fullmatch(posixpath.basename(path))))

    def documents(self, name: str, kind: type[T]) -> Iterator[tuple[str, T | None]]:
        return ((path, self.parse(path, kind)) for path in self.texts if posixpath.basename(path) == name)

    def parse(self, path: str, kind: type[T]) -> T | None:
        """None if it is not JSON of that kind. Loaders use Python's reader, which also takes NaN."""
        try:
            return msgspec.convert(json.loads(self.texts[path]), kind, strict=False)
        except (ValueError, msgspec.ValidationError, RecursionError):
            return None

    def lack(self, path: str, problem: str, absent: str) -> Finding:
        why = "the patterns leave out" if absent in self.left_out else "is missing"
        why = "is empty" if absent in self.sizes else why
        return Finding(path, f"{problem} {shown(absent)}, which {why}", absent)


def beside(path: str, name: str) -> str:
    return posixpath.normpath(posixpath.join(posixpath.dirname(path), name))


def first_missing(numbers: Collection[int], first: int = 0) -> int:
    return next(number for number in count(first) if number not in numbers)
