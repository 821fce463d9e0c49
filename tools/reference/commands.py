"""The command line, from the declarations that also give `--help`."""

import re
from collections.abc import Iterator

from cyclopts import App
from cyclopts.argument import Argument

from tools.reference.text import anchor, code, prose, table
from weightline.cli import COMMANDS, build_app

_SHARED = ("--cluster", "--site", "--json")
_INTRODUCTION = """\
# Commands

`weightline COMMAND --help` prints what this page says of a command, and `weightline --version` prints the
release. Client commands move to another controller when one is slow or down. Sizes, rates and durations take
[units](settings.md#sizes-rates-and-durations)."""
_IN_SCRIPTS = """\
## In scripts

`--json` prints what the [HTTP API](api.md) returns, with a list's pages joined into one. Progress bars appear
only on a terminal. A failure prints one line on standard error, which ends with its [code](reasons.md) in
brackets. A list that is empty because its filter names nothing says so on standard error, and exits 0.

| Exit status | Meaning |
| --- | --- |
| 0 | The command succeeded. |
| 1 | It was refused or failed. After `catalog_unavailable`, a change may or may not have happened. |
| 2 | The command line is wrong. |
| 77 | The cluster refuses the key or the join token of `weightline agent`. |
| 130 | It was interrupted. |"""


def blocks() -> Iterator[str]:
    app = build_app(load_all=True)
    groups = {heading: " ".join(modules.values()).split() for heading, modules in COMMANDS.items()}
    shared = {_row(each): each.name for each in _arguments(app["status"]) if each.name in _SHARED}
    yield _INTRODUCTION
    yield table(("Subject", "Commands"), ((h, ", ".join(map(_link, names))) for h, names in groups.items()))
    yield "## Shared options"
    yield "These may also stand before the command. A folder stands for the `cluster.json` in it."
    yield table(("Option", "Meaning"), shared)
    yield _IN_SCRIPTS
    for heading, names in groups.items():
        yield f"## {heading}"
        for name in names:
            yield from _command(app[name], f"weightline {name}", shared)


def _link(name: str) -> str:
    return f"[`{name}`]({anchor(f'weightline {name}')})"


def _command(app: App, line: str, shared: dict[tuple[str, str], str]) -> Iterator[str]:
    yield f"### {line}"
    yield prose(re.split(r"(?m)^ *(?:Args:|Parameters)$", app.help)[0])
    rows = [_row(each) for each in _arguments(app)] if app.default_command else []
    yield table(("Argument", "Meaning"), (row for row in rows if row not in shared))
    if also := [shared[row] for row in rows if row in shared]:
        yield f"[Shared options](#shared-options): {code(also)}."
    for name in app:
        if not name.startswith("-"):
            yield from _command(app[name], f"{line} {name}", shared)


def _arguments(app: App) -> list[Argument]:
    return [each for each in app.assemble_argument_collection(parse_docstring=True) if each.show]


def _row(argument: Argument) -> tuple[str, str]:
    words = [argument.parameter.help or ""]
    if choices := argument.get_choices():
        words.append(f"Values: {code(choices)}.")
    if argument.required:
        words.append("Required.")
    elif (default := argument.field_info.default) and default is not argument.field_info.empty:
        words.append(f"Default: {default}.")
    return code(name for name in argument.names if not name.startswith("--empty-")), " ".join(words)
