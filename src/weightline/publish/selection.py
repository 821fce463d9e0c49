"""Which of a source's files a version takes."""

import re
from collections.abc import Iterable, Sequence
from fnmatch import fnmatchcase
from glob import glob
from itertools import chain

from weightline.common.files import full_path
from weightline.publish.typos import near_misses

_MOST_DOUBLE_STARS = 8
_PARTS_OF_MODELS = (
    ".gitattributes",
    ".metadata",
    ".snapshot_metadata",
    ".zarray",
    ".zattrs",
    ".zgroup",
    ".zmetadata",
)
"""Files that are hidden by name only: a hub's repository, and PyTorch's and Zarr's checkpoints, need them."""


class Selection:
    """The patterns of `--include` and `--exclude`.

    A pattern matches a path, a file's or folder's name, or a folder that holds the path. `*` spans `/`.
    One that begins with `/` matches only from the top of the source.
    """

    def __init__(
        self,
        source: str,
        include: Iterable[str] | str = (),
        exclude: Iterable[str] | str = (),
        saved: Iterable[str] = (),
    ) -> None:
        """`saved` are the paths that the version has already, so hiding them would protect nothing."""
        self._include_words = readings_of(include, source)
        self._include = list(chain(*self._include_words.values()))
        self._exclude_words = readings_of(exclude, source)
        self._exclude = list(chain(*self._exclude_words.values()))
        self._named = source.partition("?")[0].rpartition("/")[2]
        self._saved = {above for path in saved for above in way_to(path)}

    def wants(self, path: str) -> bool:
        return self.allows(path) and self.hidden_at(path) is None

    def allows(self, path: str) -> bool:
        """By the patterns alone, even if it is hidden."""
        return (not self._include or matches(path, self._include)) and not self.excludes(path)

    def would_take(self, path: str) -> bool:
        """For a file that is absent. A source that names one file of settings is meant to have no others."""
        return self.wants(path) and not self._named.endswith(".json")

    def excludes(self, path: str) -> bool:
        return matches(path, self._exclude)

    def dismisses(self, path: str) -> bool:
        """Whether an exclude spells this very file out. A wildcard does not say that anybody has seen it."""
        return any(spelt in self._exclude for spelt in (path, f"/{path}", path.rpartition("/")[2]))

    def awaits(self, part: str, whole: str, replaces: bool) -> bool:
        """Whether a download's part is of a wanted file. One that `replaces` a file would leave a mix."""
        return self.wants(whole) and not (self.dismisses(part) if replaces else self.excludes(part))

    def unmet_includes(self, paths: Sequence[str]) -> list[str]:
        return _unmet(self._include_words, paths)

    def unmet_excludes(self, paths: Sequence[str]) -> list[str]:
        return _unmet(self._exclude_words, paths)

    def probably_meant(self, word: str, paths: Iterable[str]) -> str | None:
        """A path that this word of an include or exclude all but matches."""
        guesses = [near_misses(pattern) for pattern in (self._include_words | self._exclude_words)[word]]
        return next(
            (path for path in paths if any(guess.match(name) for guess in guesses for name in _names(path))),
            None,
        )

    def hidden_at(self, path: str) -> str | None:
        """What hides this file: itself, or a folder. As in a shell, `*` does not reveal a dotted name."""
        if path in self._saved:
            return None
        patterns = [pattern for pattern in self._include if matches(path, [pattern])]
        place = _first_hidden(path, patterns)
        return None if place == path and path.rpartition("/")[2] in _PARTS_OF_MODELS else place

    def hides_folder(self, path: str) -> bool:
        """Whether all that it may hold is hidden."""
        return path not in self._saved and _first_hidden(path, self._include) is not None


def _unmet(words: dict[str, list[str]], paths: Sequence[str]) -> list[str]:
    return [word for word, patterns in words.items() if not any(matches(path, patterns) for path in paths)]


def _first_hidden(path: str, patterns: list[str]) -> str | None:
    dotted = [
        way for pattern in patterns for way in way_to(pattern) if way.rpartition("/")[2].startswith(".")
    ]
    for name, above in zip(path.split("/"), way_to(path), strict=True):
        # `.` and `..` hide nothing, and are refused later.
        hidden = name.startswith(".") and name not in (".", "..")
        if hidden and not any(_fits(above if "/" in way else name, way.lstrip("/")) for way in dotted):
            return above
    return None


def readings_of(given: Iterable[str] | str, source: str) -> dict[str, list[str]]:
    """Each word as a pattern. One that begins with the source, as shells complete it, also means the rest.

    Not if it names something as it stands: a folder `model` may hold another `model`.
    """
    root = _absolute(source).rstrip("/") + "/"
    readings = {}
    for word in [given] if isinstance(given, str) else given:
        typed = word.removeprefix("./").strip("/")
        top = "/" if typed and word.startswith(("./", "/")) else ""
        readings[word] = [top + each for each in _with_and_without_folders(typed)]
        whole = _absolute(word)
        if "/" in word and whole.startswith(root) and not glob(typed, root_dir=root, include_hidden=True):
            readings[word] += [f"/{each}" for each in _with_and_without_folders(whole.removeprefix(root))]
    return readings


def _with_and_without_folders(pattern: str) -> list[str]:
    """As in Git, `**/` stands for any number of folders, or none."""
    first, *rest = re.split(r"(?<![^/])(?:\*\*/)+", pattern, maxsplit=_MOST_DOUBLE_STARS)
    readings = [first]
    for part in rest:
        readings = [before + folders + part for before in readings for folders in ("", "*/")]
    return readings


def _absolute(place: str) -> str:
    return place.rstrip("/") if "://" in place else full_path(place)


def way_to(path: str) -> list[str]:
    parts = path.split("/")
    return ["/".join(parts[: end + 1]) for end in range(len(parts))]


def matches(path: str, patterns: list[str]) -> bool:
    if not patterns:
        return False
    names, from_top = _names(path), [f"/{above}" for above in way_to(path)]
    return any(_fits(name, each) for each in patterns for name in (from_top if each[:1] == "/" else names))


def _names(path: str) -> set[str]:
    return {*path.split("/"), *way_to(path)}


def _fits(name: str, pattern: str) -> bool:
    return name == pattern or fnmatchcase(name, pattern)
