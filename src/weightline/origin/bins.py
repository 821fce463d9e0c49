"""How the own origin groups the keys that grow with the number of versions, on its disk and in memory."""

import re
from collections.abc import Iterable

from weightline.origin import layout

_BY_HASH = (
    layout.FILES,
    layout.USES,
    layout.HOLDS,
    layout.VERSIONS,
    layout.SPARES,
    layout.HINTS,
    layout.UPLOADERS,
)
_BIN = re.compile(
    rf"(?:{'|'.join(_BY_HASH)})/[0-9a-f]{{3}}|{layout.DATA}/[0-9a-f]{{8}}|{layout.SAVED}/[^/]+/[0-9a-f]{{2}}"
)
"""Folders on disk are named by it, so it must never change. An id under data/ begins with its time."""
_END = "\0"


def bin_of(key: str) -> str | None:
    """A bin is named by the start of its keys, and has all keys that start so. Other keys are loose."""
    return found[0] if (found := _BIN.match(key)) else None


def head_of(key: str) -> str:
    """Its bin, or the key itself. Heads sort as their keys do."""
    return bin_of(key) or key


class KeySet:
    """Keys in about as many bytes as they have characters. Any thread may read it while one changes it."""

    def __init__(self, keys: Iterable[str] = ()) -> None:
        """`keys` must all differ."""
        self.count = 0
        self.heads: dict[str, dict[str, str]] = {}
        """By head and next character: the rest of each key, between two of `_END`."""
        for key in keys:
            self._extend(key)

    def __contains__(self, key: str) -> bool:
        head, rest = _split(key)
        return f"{_END}{rest}{_END}" in self.heads.get(head, {}).get(rest[:1], "")

    def add(self, key: str) -> None:
        if key not in self:
            self._extend(key)

    def discard(self, key: str) -> None:
        if key in self:
            head, rest = _split(key)
            groups = self.heads[head]
            groups[rest[:1]] = groups[rest[:1]].replace(f"{_END}{rest}{_END}", _END)
            if all(each == _END for each in groups.values()):
                del self.heads[head]
            self.count -= 1

    def of(self, head: str, prefix: str = "") -> list[str]:
        """At least those of that head's keys that start with `prefix`."""
        groups, wanted = self.heads.get(head, {}).copy(), prefix[len(head) : len(head) + 1]
        chosen = (text for character, text in groups.items() if character.startswith(wanted))
        return [head + rest for text in chosen for rest in text.split(_END)[1:-1]]

    def _extend(self, key: str) -> None:
        head, rest = _split(key)
        groups = self.heads.setdefault(head, {})
        groups[rest[:1]] = f"{groups.get(rest[:1], _END)}{rest}{_END}"
        self.count += 1


def _split(key: str) -> tuple[str, str]:
    return (found[0], key[found.end() :]) if (found := _BIN.match(key)) else (key, "")
