"""The fault suite for standby replicas. docs/concepts/promises.md says what it checks."""

import sys
from functools import partial
from pathlib import Path

from cyclopts import App

from tests.support.faults.aimed import print_verdict, run_suite
from tests.support.faults.reloads.load import runtimes
from tests.support.faults.standbys.checks import judge
from tests.support.faults.standbys.load import StandbyLoad, disturb

app = App(name="python -m tests.support.faults.standbys", help=__doc__)


@app.command
def run(
    *,
    seed: int = 1,
    seconds: float = 60,
    machines: int = 4,
    link: str = "20MB/s",
    disasters: bool = False,
    dir: Path | None = None,
) -> int:
    """Start a local cluster, move the counts of deployments with standbys under faults, and judge.

    Args:
        link: Each machine's rate.
        disasters: Also restore backups.
        dir: A new folder for the record and the logs. Without it they are kept only after a violation.
    """
    faults = partial(disturb, seed=seed, seconds=seconds, disasters=disasters)
    return run_suite(__package__, seed, machines, link, dir, runtimes, faults, StandbyLoad, judge)


@app.command
def check(record: Path) -> int:
    """Judge a record. Exits 1 on any violation."""
    return print_verdict(judge, record)


sys.exit(app())
