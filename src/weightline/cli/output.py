"""Printing for people and for programs."""

import re
import sys
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import msgspec

_CONTROLS = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f]")


def print_json(value: object) -> None:
    sys.stdout.flush()
    sys.stdout.buffer.write(msgspec.json.encode(value) + b"\n")


def printable(text: str) -> str:
    """Keeps other people's text from steering the terminal."""
    return _CONTROLS.sub(lambda match: f"\\x{ord(match[0]):02x}", text)


def print_table(headings: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Plain columns, which print quickly however many rows there are, and which awk can read."""
    lines = [list(headings), *([_cell(value) for value in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    print(printable("\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines)))


def format_counts(counts: Mapping[Any, int]) -> str:
    return ", ".join(f"{count} {name}" for name, count in counts.items() if count)


def format_seconds(seconds: float) -> str:
    for unit, size in (("d", 86_400), ("h", 3_600), ("m", 60)):
        if seconds >= 2 * size:
            return f"{seconds / size:.0f}{unit}"
    return f"{seconds:.3f}s" if seconds < 1 else f"{seconds:.1f}s"


def _cell(value: object) -> str:
    return "-" if value is None or value == "" else str(value).replace("\n", " ")
