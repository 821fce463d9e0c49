"""The `weightline` command. Each command's module is imported only when it runs."""

import io
import math
import os
import re
import signal
import sys
from collections.abc import Sequence
from decimal import Decimal
from importlib import import_module
from typing import Any, NoReturn

from cyclopts import App, CycloptsError, Group, Parameter, Token, convert

from weightline.cli.usage import UsageError
from weightline.records.reasons import Code, WeightlineError

COMMANDS = {
    "Models": {
        "publish": "publish pull purge",
        "versions": "versions copies warm retire verify",
        "retention": "retain",
    },
    "Servers": {
        "starts": "start stop starts explain logs",
        "estimates": "estimate",
        "deployments": "scale promote rollback deployments releases share-cache",
        "fleet_file": "apply export",
        "attachments": "attach detach attachments endpoints",
        "bridge": "bridge",
    },
    "Machines": {"machines": "status machines cordon uncordon drain declare-dead forget", "leave": "leave"},
    "Real clusters": {
        "nodes": "init controller agent origin",
        "trust": "join-token authorities",
        "catalog": "catalog",
        "mirrors": "mirror mirrors",
    },
    "Teams": {"teams": "team teams", "tokens": "token tokens", "changes": "changes"},
    "Several sites": {"sites": "sites site"},
    "Kubernetes": {"csi": "node-agent csi", "gate": "gate pod-controller"},
    "Local lab": {"lab": "demo up down fault bench", "simulate": "simulate workload"},
}
"""Heading, module and commands. A command is the function, or App, of that name in the module."""


def convert_exactly(kind: Any, tokens: Sequence[Token]) -> object:
    """cyclopts would round a fraction that is given for a count, and take `nan` for a number."""
    value = convert(kind, tokens)
    if type(value) is int and re.search(r"\.|[eE]-", tokens[0].value) and Decimal(tokens[0].value) != value:
        raise ValueError("it must be a whole number")
    if isinstance(value, float) and not math.isfinite(value):
        raise ValueError("it must be a finite number")
    return value


def build_app(load_all: bool) -> App:
    app = App(
        name="weightline",
        help="Keeps model weights on each machine's disk and starts servers only on a pinned, verified copy.",
        default_parameter=Parameter(negative_iterable=(), converter=convert_exactly),
        result_action="return_value",
        # After a command, `--version` names a model version.
        version_flags=(),
    )
    for position, (heading, modules) in enumerate(COMMANDS.items()):
        group = Group(heading, sort_key=position)
        for module, commands in modules.items():
            for command in commands.split():
                path, name = f"weightline.cli.{module}", command.replace("-", "_")
                if not load_all:
                    app.command(f"{path}:{name}", name=command)
                elif isinstance(target := getattr(import_module(path), name), App):
                    target.group = group
                    app.command(target, name=command)
                else:
                    app.command(target, name=command, group=group)
    return app


def main() -> None:
    if sys.argv[1:] == ["--version"]:
        from importlib.metadata import version

        print(version("weightline"))
        return
    if isinstance(sys.stdout, io.TextIOWrapper):
        # A name that the locale cannot encode is printed with escapes, so that the rest still appears.
        sys.stdout.reconfigure(errors="backslashreplace")
    words = _command_first(sys.argv[1:])
    try:
        # The overview shows each command's docstring.
        app = build_app(load_all=words[:1] in ([], ["--help"], ["-h"]))
        status = app(words, exit_on_error=False, print_error=False)
        sys.stdout.flush()
    except WeightlineError as error:
        # By this status, systemd knows not to restart an agent whose key or join token is refused.
        refused = words[:1] == ["agent"] and error.reason.code is Code.UNAUTHORIZED
        _fail(
            f"{error} [{error.reason.code}]", os.EX_NOPERM if refused else 1 + isinstance(error, UsageError)
        )
    except CycloptsError as error:
        _fail(f"{error} [{Code.BAD_REQUEST}]", 2)
    except KeyboardInterrupt:
        _fail("interrupted", 128 + signal.SIGINT)
    except BrokenPipeError:
        # The reader has all that it wants; keep Python from failing on its last flush.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        sys.exit(128 + signal.SIGPIPE)
    except OSError as error:
        _fail(str(error), 1)
    sys.exit(status if isinstance(status, int) else 0)


def _command_first(words: list[str]) -> list[str]:
    """Lets `--cluster FILE`, `--site NAME` and `--json` stand before the command too."""
    first = 0
    while first < len(words) and words[first].partition("=")[0] in ("--cluster", "--site", "--json"):
        first += 2 if words[first] in ("--cluster", "--site") else 1
    return words[first:] + words[:first]


def _fail(cause: str, status: int) -> NoReturn:
    print(f"weightline: {' '.join(cause.split())}", file=sys.stderr)
    sys.exit(status)
