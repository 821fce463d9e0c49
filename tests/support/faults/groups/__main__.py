"""The fault suite for replicas of several machines. docs/concepts/promises.md says what it checks."""

import sys
from functools import partial
from pathlib import Path

from cyclopts import App

from tests.support.faults.aimed import print_verdict, run_suite
from tests.support.faults.groups.checks import judge
from tests.support.faults.groups.load import RUNTIME, GroupLoad, PartsLoad
from tests.support.faults.groups.nemesis import disturb
from tests.support.faults.record import Entry

app = App(name="python -m tests.support.faults.groups", help=__doc__)


@app.command
def run(
    *,
    seed: int = 1,
    seconds: float = 60,
    machines: int = 6,
    link: str = "4MB/s",
    disasters: bool = False,
    parts: bool = False,
    priorities: bool = False,
    dir: Path | None = None,
) -> int:
    """Start a local cluster, run groups while members and leaders fail at every step, and judge.

    Args:
        link: Each machine's rate.
        disasters: Also restore backups.
        parts: Publish every version in parts.
        priorities: Let starts and deployments preempt each other.
        dir: A new folder for the record and the logs. Without it they are kept only after a violation.
    """

    def runtimes(record: Path) -> Entry:
        command = [sys.executable, "-I", str(Path(__file__).with_name("member.py")), str(record)]
        return {RUNTIME: {"command": command, "ready": {"stdout": "ready"}}}

    faults = partial(disturb, seed=seed, seconds=seconds, disasters=disasters)
    load = partial(PartsLoad if parts else GroupLoad, priorities=priorities)
    return run_suite(__package__, seed, machines, link, dir, runtimes, faults, load, judge)


@app.command
def check(record: Path) -> int:
    """Judge a record. Exits 1 on any violation."""
    return print_verdict(judge, record)


sys.exit(app())
