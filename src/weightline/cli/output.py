"""Printing for people and for programs."""

import re
import sys
import time
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import msgspec

from weightline.common.destination import LAST_LIST
from weightline.records.views import Page

_CONTROLS = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f]")


def print_json(value: object) -> None:
    if isinstance(value, Page) and (unanswered := LAST_LIST.unanswered) is not None:
        value = msgspec.structs.replace(value, unanswered=unanswered)
    sys.stdout.flush()
    sys.stdout.buffer.write(msgspec.json.encode(value) + b"\n")


def printable(text: str) -> str:
    """Makes text safe to print, so that control characters in it cannot act on the terminal."""
    return _CONTROLS.sub(lambda match: f"\\x{ord(match[0]):02x}", text)


def print_table(headings: Sequence[str], rows: Iterable[Sequence[object]], items: Sequence[Any] = ()) -> None:
    """If the rows' `items` come from `--site all`, their sites make the first column."""
    sites = [("SITE", *(item.site for item in items))] if items and items[0].site else []
    print_columns([_cells(column) for column in (*sites, *zip(headings, *rows, strict=True))])


def print_columns(texts: Iterable[list[str]]) -> None:
    """Plain columns, which print quickly however many rows there are, and which awk can read."""
    columns = list(map(_printable_cells, texts))
    layout = "".join(f"%-{max(map(len, column))}s  " for column in columns)
    print("\n".join([(layout % line).rstrip() for line in zip(*columns, strict=True)]))


def format_counts(counts: Mapping[Any, int]) -> str:
    return ", ".join(f"{count} {name}" for name, count in counts.items() if count)


def format_time(at: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(at))


def format_seconds(seconds: float) -> str:
    for unit, size in (("d", 86_400), ("h", 3_600), ("m", 60)):
        if seconds >= 2 * size:
            return f"{round(seconds / size)}{unit}"
    return f"{seconds:.3f}s" if seconds < 1 else f"{seconds:.1f}s"


def _cells(column: Iterable[object]) -> list[str]:
    return ["-" if value is None else str(value) or "-" for value in column]


def _printable_cells(cells: list[str]) -> list[str]:
    if "".join(cells).isprintable():
        return cells
    return [printable(cell.replace("\n", " ")) for cell in cells]
