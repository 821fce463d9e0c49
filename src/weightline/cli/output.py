"""Printing for people and for programs."""

import re
import sys
from collections.abc import Iterable, Sequence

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


def _cell(value: object) -> str:
    return "-" if value is None or value == "" else str(value).replace("\n", " ")
