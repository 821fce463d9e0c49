"""Finds the paths and programs that a text names. Keepers run it, and `re` is slow to import."""

import os

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator

_BETWEEN_WORDS = str.maketrans("=,;|&<>([`", " " * 10)
_QUOTES = str.maketrans("", "", "\"'")
_ENDS_OF_PATHS = str.maketrans("{}$*?%\\)]", "\0" * 9)
"""What follows one of these is not known yet, or is no part of the path."""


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
