"""Turns docstrings and values into Markdown."""

import ast
import inspect
import re
from collections.abc import Iterable, Sequence
from functools import cache
from itertools import pairwise
from pathlib import Path


def table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    """Empty if there are no rows. A column with nothing in it is left out."""
    rows = list(rows)
    used = [index for index in range(len(header)) if any(row[index] for row in rows)]
    lines = [header, ["---"] * len(header), *rows] if rows else []
    cells = (
        [prose(line[index]).replace("\n\n", " ").replace("|", r"\|") for index in used] for line in lines
    )
    return "\n".join(f"| {' | '.join(line)} |" for line in cells)


def prose(docstring: str | None) -> str:
    """Each paragraph on one line."""
    return "\n\n".join(" ".join(part.split()) for part in re.split(r"\n\s*\n", (docstring or "").strip()))


def code(words: Iterable[object]) -> str:
    return ", ".join(f"`{word}`" for word in words)


def anchor(heading: str) -> str:
    return "#" + re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")


def size(count: int) -> str:
    units = {"TiB": 2**40, "GiB": 2**30, "GB": 10**9, "MiB": 2**20, "KiB": 2**10, "bytes": 1}
    return next(f"{count // unit:,} {name}" for name, unit in units.items() if count % unit == 0)


@cache
def parsed(path: Path) -> ast.Module:
    return ast.parse(path.read_text(encoding="utf-8"))


def definition(kind: type) -> ast.ClassDef:
    module = parsed(Path(inspect.getfile(kind)))
    return next(each for each in module.body if isinstance(each, ast.ClassDef) and each.name == kind.__name__)


def field_docs(kind: type) -> dict[str, str]:
    """The string below each field of a class and its bases, which Python itself does not keep."""
    docs = {}
    for owner in reversed(kind.__mro__):
        if owner.__module__.startswith("weightline."):
            for pair in pairwise(definition(owner).body):
                match pair:
                    case ast.AnnAssign(ast.Name(name)) | ast.Assign([ast.Name(name)]), ast.Expr(doc):
                        docs[name] = prose(ast.literal_eval(doc))
    return docs
