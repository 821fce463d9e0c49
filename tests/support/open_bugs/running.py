"""Runs the scripts that show the open bugs on real processes.

A script exits with 0 if the behaviour is right, 1 if its bug shows, and 2 if it could not set the scene.
With --control it leaves out the trigger. To run some by hand, as root:

    python -m tests.support.open_bugs.running [--control] FOLDER/NAME ...
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

from tests.support.paths import REPOSITORY

HERE = Path(__file__).parent
RIGHT, SHOWN = 0, 1
LIMIT_S = 420


class Outcome(NamedTuple):
    status: int
    output: str

    @property
    def last_line(self) -> str:
        return self.output.strip().rpartition("\n")[2]


def names() -> list[str]:
    scripts = (path for path in HERE.glob("*/*.py") if path.parent.name != "common")
    return sorted(
        f"{p.parent.name}/{p.stem}" for p in scripts if not p.stem.endswith("kit") and p.stem != "server"
    )


def run(name: str, *options: str) -> Outcome:
    path = os.pathsep.join(map(str, (HERE / "common", REPOSITORY)))
    command = ["timeout", "--kill-after=30", str(LIMIT_S), sys.executable, HERE / f"{name}.py", *options]
    # A pipe would stay open for as long as any process that the script has left behind.
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        ended = subprocess.run(
            command,
            cwd=REPOSITORY,
            env=os.environ | {"PYTHONPATH": path, "PYTHONUNBUFFERED": "1"},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )
        log.seek(0)
        return Outcome(ended.returncode, log.read())


if __name__ == "__main__":
    given = [word for word in sys.argv[1:] if word.startswith("--")]
    for chosen in (word for word in sys.argv[1:] if word not in given):
        outcome = run(chosen, *given)
        print(f"{outcome.output}{chosen} exited with {outcome.status}")
