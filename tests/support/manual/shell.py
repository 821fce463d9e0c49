"""Types the manual's commands into bash, and holds their output against the page."""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

from tests.support.clusters.local import PATIENCE_S
from tests.support.manual.pages import Command

_ONLY_LOOKS = re.compile(r"weightline (status|catalog status|machines|versions|deployments|starts)\b")


class Shell:
    def __init__(self, preamble: str = "") -> None:
        self._preamble = f"set -o pipefail\n{preamble}"
        self._environment = {
            name: value for name, value in os.environ.items() if name != "WEIGHTLINE_CLUSTER"
        }
        self._generation = ""
        """The one that was printed last, which the reader gives to `--discard` in place of the page's."""
        self._environment["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"

    def type(self, command: Command, folder: Path) -> None:
        """A command that only looks is repeated until it shows what the page does. Any other runs once."""
        if command.changes_the_host:
            return
        if command.line.startswith("export "):
            self._preamble += f"\n{command.line.replace('$PWD', str(folder))}"
        line = re.sub(r"(?<=--discard )\d+", self._generation, command.line)
        deadline = time.monotonic() + (PATIENCE_S if _ONLY_LOOKS.match(command.line) else 0)
        while True:
            ended = subprocess.run(
                ["bash", "-c", f"{self._preamble}\n{line}"],
                cwd=folder,
                env=self._environment,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                timeout=240,
            )
            is_right = ended.returncode == 0 and command.is_shown_by(ended.stdout)
            if is_right or time.monotonic() > deadline:
                break
        if found := re.search(r"generation (\d+)", ended.stdout):
            self._generation = found[1]
        print(f"{command.host}$ {command.line}\n{ended.stdout}", end="")
        assert is_right, f"`{command.line}` gave {ended.returncode} and\n{ended.stdout}\nnot\n{command.shows}"
