"""The codes and causes of reasons. Causes are found in the source, and causes.toml says what each means."""

import ast
import re
import tomllib
from collections.abc import Iterator
from importlib import import_module
from pathlib import Path

import weightline
from tools.reference.text import field_docs, parsed, table
from weightline.controller.api.errors import STATUSES
from weightline.records.reasons import Code

_INTRODUCTION = """\
# Reasons

Every error has a reason, and so has a start or a deployment that is refused, fails or waits. A reason has a
`code`, a `message` for people, and sometimes a finer `cause`. Later releases may add codes and causes, so let
your programs accept values that they do not know.

## Codes

The status is that of a call that fails with the code. The codes without one are mostly found on starts, and a
call that fails with one of them gets 409."""
_MEANINGS = Path(__file__).with_name("causes.toml")


def blocks() -> Iterator[str]:
    docs = field_docs(Code)
    statuses = {each: ", ".join(str(s) for s, codes in STATUSES.items() if each in codes) for each in Code}
    yield _INTRODUCTION
    yield table(("Code", "Status", "Meaning"), ((f"`{c}`", statuses[c], docs[c.name]) for c in sorted(Code)))
    meanings, causes = tomllib.loads(_MEANINGS.read_text(encoding="utf-8")), _causes()
    if causes != meanings.keys():
        lacking, needless = sorted(causes - meanings.keys()), sorted(meanings.keys() - causes)
        raise ValueError(f"in {_MEANINGS}, add {lacking} and remove {needless}, and then run make docs")
    yield "## Causes"
    yield table(("Cause", "Meaning"), ((f"`{cause}`", meanings[cause]) for cause in sorted(causes)))


def _causes() -> set[str]:
    found: set[object] = set()
    package = Path(weightline.__file__).parent
    for path in package.rglob("*.py"):
        if "records.reasons" not in path.read_text(encoding="utf-8"):
            continue
        module = ".".join(path.relative_to(package.parent).with_suffix("").parts).removesuffix(".__init__")
        for given in _given_as_cause(parsed(path)):
            for node in ast.walk(given):
                if isinstance(node, ast.Constant):
                    found.add(node.value)
                elif isinstance(node, ast.Name) and node.id.isupper():
                    found.add(getattr(import_module(module), node.id))
    return {each for each in found if isinstance(each, str) and re.fullmatch(r"[a-z_]+", each)}


def _given_as_cause(module: ast.Module) -> Iterator[ast.expr]:
    """The causes of the reasons that a module makes, followed back through a variable called `cause`."""
    nodes = list(ast.walk(module))
    yield from filter(None, map(_cause_of, nodes))
    for function in (each for each in nodes if isinstance(each, ast.FunctionDef | ast.AsyncFunctionDef)):
        given = map(ast.unparse, filter(None, map(_cause_of, ast.walk(function))))
        if not any(re.match(r"cause\b", each) for each in given):
            continue
        for node in ast.walk(function):
            if isinstance(node, ast.Assign) and re.search(r"\bcause\b", ast.unparse(node.targets[0])):
                yield node.value
        if "cause" in (parameters := [each.arg for each in function.args.args if each.arg != "self"]):
            yield from function.args.defaults
            for node in nodes:
                if (
                    isinstance(node, ast.Call)
                    and ast.unparse(node.func).removeprefix("self.") == function.name
                ):
                    yield from node.args[parameters.index("cause") :][:1]


def _cause_of(node: ast.AST) -> ast.expr | None:
    match node:
        case (
            ast.keyword("cause", cause)
            | ast.Call(ast.Name("Reason" | "WeightlineError"), [_, _, cause])
            | ast.Call(args=[ast.Attribute(ast.Name("Code")), _, *_, ast.Constant() as cause])
        ):
            return cause
    return None
