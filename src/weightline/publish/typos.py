"""What a pattern that matches nothing may have been meant to match."""

import re
from collections.abc import Iterator
from fnmatch import translate

_FEWEST_LETTERS = 4
"""Shorter words are one slip from too many others: `*.pt` and `*.pth` are both meant."""
_FEWEST_BEFORE_STAR = 7
"""Part of a name is closer still: `*test*` to `best_model.bin`."""
_LONGEST_PATTERN = 200
_OWN_WORDS = re.compile(r"json[lc]|bf16|fp16|q\d_[01k]", re.IGNORECASE)
"""Formats and precisions that are one slip from another, as `*.jsonl` is from `config.json`."""


def near_misses(pattern: str) -> re.Pattern[str]:
    """Matches the names that it would, but for case, one slip of the finger or another tool's syntax."""
    guesses = [guess for part in _listed(pattern.replace("\\", "/")) for guess in (part, *_slips(part))]
    return re.compile("|".join(map(translate, [pattern, *guesses])), re.IGNORECASE)


def _listed(pattern: str) -> list[str]:
    """`a,b`, `a b` and `*.{a,b}` as two patterns each, and `.bin` as an extension."""
    braces = re.fullmatch(r"(.*)\{(.*)\}(.*)", pattern)
    before, inside, after = braces.groups() if braces else ("", pattern, "")
    parts = [f"{before}{part}{after}".strip("/") for part in re.split(r"""[\s,;|'"]+""", inside) if part]
    return [pattern, *parts, *(f"*{part}" for part in parts if part.startswith("."))]


def _slips(pattern: str) -> Iterator[str]:
    """Another digit is another shard or precision, and no slip."""
    fewest = _FEWEST_BEFORE_STAR if re.search(r"[^/]\*$", pattern) else _FEWEST_LETTERS
    if (
        sum(map(str.isalpha, pattern)) < fewest
        or len(pattern) > _LONGEST_PATTERN
        or _OWN_WORDS.search(pattern)
    ):
        return
    for at in range(len(pattern) + 1):
        before, letter, after = pattern[:at], pattern[at : at + 1], pattern[at + 1 :]
        yield f"{before}[!0-9]{letter}{after}"
        if letter.isalpha() or letter in ("-", "_"):
            yield f"{before}{after}"
            yield f"{before}[!0-9]{after}"
            yield f"{before}{after[:1]}{letter}{after[1:]}"
