"""Which of a source's files a version takes."""

from collections.abc import Iterable
from fnmatch import fnmatchcase

_PARTS_OF_MODELS = (
    ".gitattributes",
    ".metadata",
    ".snapshot_metadata",
    ".zarray",
    ".zattrs",
    ".zgroup",
    ".zmetadata",
)
"""Hidden by name only: a hub's repository, and PyTorch's and Zarr's checkpoints, are not whole without."""


class Selection:
    """A pattern matches a path, a file's or folder's name, or a folder that holds the path. `*` spans `/`."""

    def __init__(
        self, include: Iterable[str] | str = (), exclude: Iterable[str] | str = (), saved: Iterable[str] = ()
    ) -> None:
        """`saved` are the paths that the version has already, so hiding them would protect nothing."""
        self._include, self._exclude = _patterns(include), _patterns(exclude)
        ways = (above for pattern in self._include for above in _way_to(pattern))
        self._revealed = [*_PARTS_OF_MODELS, *(way for way in ways if way.rpartition("/")[2].startswith("."))]
        self._saved = {above for path in saved for above in _way_to(path)}

    def wants(self, path: str) -> bool:
        included = not self._include or _matches(path, self._include)
        return included and not self.excludes(path) and self.hidden_at(path) is None

    def excludes(self, path: str) -> bool:
        return _matches(path, self._exclude)

    def hidden_at(self, path: str) -> str | None:
        """The file or folder that hides this path. As in a shell, `*` does not reveal a dotted name."""
        if path in self._saved:
            return None
        for name, above in zip(path.split("/"), _way_to(path), strict=True):
            # `.` and `..` hide nothing, and are refused later.
            if name.startswith(".") and name not in (".", "..") and not self._reveals(name, above):
                return above
        return None

    def _reveals(self, name: str, path: str) -> bool:
        return any(_fits(path if "/" in pattern else name, pattern) for pattern in self._revealed)


def _patterns(given: Iterable[str] | str) -> list[str]:
    words = [given] if isinstance(given, str) else given
    return [word.removeprefix("./").removeprefix("**/").strip("/") for word in words]


def _way_to(path: str) -> list[str]:
    parts = path.split("/")
    return ["/".join(parts[: end + 1]) for end in range(len(parts))]


def _matches(path: str, patterns: list[str]) -> bool:
    if not patterns:
        return False
    names = {*path.split("/"), *_way_to(path)}
    return any(_fits(name, pattern) for pattern in patterns for name in names)


def _fits(name: str, pattern: str) -> bool:
    return name == pattern or fnmatchcase(name, pattern)
