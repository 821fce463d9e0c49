"""Include and exclude patterns."""

from collections.abc import Iterable
from fnmatch import fnmatchcase


class Selection:
    """A pattern matches a path, a file's or folder's name, or a folder that holds the path. `*` spans `/`."""

    def __init__(self, include: Iterable[str] | str = (), exclude: Iterable[str] | str = ()) -> None:
        self._include, self._exclude = _patterns(include), _patterns(exclude)

    def wants(self, path: str) -> bool:
        return (not self._include or _matches(path, self._include)) and not self.excludes(path)

    def excludes(self, path: str) -> bool:
        return _matches(path, self._exclude)


def _patterns(given: Iterable[str] | str) -> list[str]:
    words = [given] if isinstance(given, str) else given
    return [word.removeprefix("./").removeprefix("**/").strip("/") for word in words]


def _matches(path: str, patterns: list[str]) -> bool:
    if not patterns:
        return False
    parts = path.split("/")
    names = {*parts, *("/".join(parts[: end + 1]) for end in range(len(parts)))}
    return any(name == pattern or fnmatchcase(name, pattern) for pattern in patterns for name in names)
