"""The Python client, from its signatures and docstrings. The page begins with client.md.in."""

import ast
import re
from collections.abc import Iterator
from pathlib import Path

from tools.reference.text import definition, field_docs, prose, table
from weightline.client import Client, Endpoints, Tracker
from weightline.client.calls.base import Caller
from weightline.client.calls.starts import StartOptions
from weightline.client.calls.versions import PublishOptions
from weightline.client.catalog import CatalogClient
from weightline.client.differences import Difference
from weightline.client.events import Stream


def blocks() -> Iterator[str]:
    yield Path(__file__).with_name("client.md.in").read_text(encoding="utf-8").strip()
    yield "## Making a client"
    yield from _members(Caller, "Client")
    for subject in sorted(Client.__bases__, key=lambda each: each.__doc__ or ""):
        yield f"## {prose(subject.__doc__).rstrip('.')}"
        yield from _members(subject, "Client")
    yield "## A fleet in a file"
    yield from _members(Client, "Client")
    for kind in (Difference, StartOptions, PublishOptions, Tracker, Stream, Endpoints, CatalogClient):
        yield f"## {kind.__name__}"
        yield f"{prose(kind.__doc__)} It is in `{kind.__module__}`."
        yield from _members(kind, kind.__name__)


def _members(kind: type, owner: str) -> Iterator[str]:
    body, docs = definition(kind).body, field_docs(kind)
    fields = {ast.unparse(each.target): each.annotation for each in body if isinstance(each, ast.AnnAssign)}
    rows = [
        (f"`{n}`", f"`{ast.unparse(hint)}`", docs.get(n, "")) for n, hint in fields.items() if n[0] != "_"
    ]
    yield table(("Name", "Type", "Meaning"), rows)
    # Of a method's overloads, the last is the one that runs.
    for name, method in {each.name: each for each in body if isinstance(each, ast.FunctionDef)}.items():
        arguments = re.sub(r"^(self|cls)(, )?", "", ast.unparse(method.args)).replace("=", " = ")
        if name == "__init__" and kind is Caller:
            yield _python(f"{owner}({arguments})")
        elif not name.startswith("_") and method.returns:
            call = "" if isinstance(vars(kind)[name], property) else f"({arguments})"
            yield f"### {owner}.{name}"
            yield _python(f"{name}{call} -> " + ast.unparse(method.returns).strip("'"))
            yield prose(ast.get_docstring(method))


def _python(signature: str) -> str:
    lines = [""]
    for piece in re.split(r"(?<=,) (?=\*|\w+:)", signature.replace("views.", "")):
        if len(lines[-1]) + len(piece) > 100:
            lines.append(f"    {piece}")
        else:
            lines[-1] += f" {piece}"
    return "\n".join(["```python", "\n".join(lines).strip(), "```"])
