"""Finds the paths and programs that a text or a compiled program names.

Keepers run it, and `re` is slow to import.
"""

import os
import struct

from weightline.agent.launcher.machine_tree import read

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator

_BETWEEN_WORDS = str.maketrans("=,;|&<>([`", " " * 10)
_QUOTES = str.maketrans("", "", "\"'")
_ENDS_OF_PATHS = str.maketrans("{}$*?%\\)]", "\0" * 9)
"""What follows one of these is not known yet, or is no part of the path."""
_AROUND_NAMES = str.maketrans("$.{})\"'", " " * 7)
_OWN_FILE = ("__file__", "0", "BASH_SOURCE")
_ELF_64 = b"\x7fELF\x02\x01"
_LOADED, _DYNAMIC = 1, 2
_STRINGS, _RPATH, _RUNPATH = 5, 15, 29


def named_in(text: str, home: str) -> "Iterator[tuple[str, bool]]":
    """Each absolute path or bare name, and whether it is in a list such as PATH, where it may be absent."""
    if home:
        text = text.replace("${HOME}", home).replace("$HOME", home)
    # Only a path that exists can be told from several words.
    for whole in (text, text.partition("=")[2], *text.split('"')[1::2], *text.split("'")[1::2]):
        if whole.startswith("/") and len(_words(whole.replace(":", " "))) > 1 and os.path.lexists(whole):
            yield whole, False
            text = text.replace(whole, " ")
    for word in _words(text.replace('":', '" ').replace(":///", " /").replace("\\ ", "\1")):
        for part in (parts := word.split(":")):
            if name := _bare(part, home):
                yield name.replace("\1", " "), len(parts) > 1


def relative_in(text: str) -> "Iterator[str]":
    """Each word that may be a relative path, less a beginning such as `$HERE/` or `$(dirname $0)/`."""
    heights = dict.fromkeys(_OWN_FILE, 0)
    for line in text.splitlines():
        words = _words(line.replace(":", " ").translate(_QUOTES))
        if words[1:] and words[0] in ("import", "from"):
            yield words[1].replace(".", "/") + ".py"
        if ("dirname" in line or ".parent" in line) and (height := _height_in(line, heights)):
            heights[words[0]] = height
            if height > 1:
                yield "/".join([".."] * (height - 1))
        for word in words:
            _, is_computed, word = word.replace(")/", "}/").rpartition("}/")
            if word.startswith("$") and not is_computed:
                word = word.partition("/")[2]
            word = word.translate(_ENDS_OF_PATHS).partition("\0")[0]
            if word[:1] not in ("", "/", "~", "-") and word != ".":
                yield word.removeprefix("./")


def _height_in(line: str, heights: dict[str, int]) -> int:
    """How far a line climbs from its script's file without a `..`, given how far each variable has."""
    known = [heights[name] for name in _words(line.translate(_AROUND_NAMES)) if name in heights]
    index = line.partition(".parents[")[2][:1]
    steps = line.count("dirname") + line.count(".parent") + int(index.isdecimal() and index)
    return min(known) + steps if known else 0


def library_folders(program: str) -> list[str]:
    """The search path that was linked into a compiled program."""
    header = read(program, 64)
    try:
        start, size, count = struct.unpack("<32xQ14xHH6x", header if header.startswith(_ELF_64) else b"")
        segments = [*struct.iter_unpack("<I4xQQ8xQ16x", read(program, size * count, start))]
        tables = (read(program, min(size, 1 << 16), at) for kind, at, _, size in segments if kind == _DYNAMIC)
        tags = dict(struct.iter_unpack("<qQ", next(tables, b"")))
    except struct.error:
        return []
    if (entry := tags.get(_RUNPATH, tags.get(_RPATH))) is None:
        return []
    address = tags.get(_STRINGS, 0) + entry
    for kind, at, loaded_at, size in segments:
        if kind == _LOADED and 0 <= address - loaded_at < size:
            text = os.fsdecode(read(program, 1 << 16, at + address - loaded_at).partition(b"\0")[0])
            return (
                text.replace("${ORIGIN}", "$ORIGIN").replace("$ORIGIN", os.path.dirname(program)).split(":")
            )
    return []


def _words(text: str) -> list[str]:
    return text.translate(_BETWEEN_WORDS).split()


def _bare(word: str, home: str) -> str | None:
    if word[1:3] in ('"/', "'/") or (word[:1] == "-" and word[2:3] == "/"):
        word = word[2:]  # As in f"/path" and -I/path.
    word = word.translate(_QUOTES)
    if word.startswith(("@/", "-/")):
        word = word[1:]  # As in @/file and ${NAME:-/path}.
    if word.startswith("~/") and home:
        word = home + word[1:]
    if word.startswith("/") and not word.startswith("//"):
        return word.translate(_ENDS_OF_PATHS).partition("\0")[0]
    return word if word[:1].isalpha() and "/" not in word else None
