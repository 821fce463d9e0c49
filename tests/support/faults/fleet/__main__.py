"""The fault suite for all features together. journal/record-check.md says what it checks."""

import asyncio
import shutil
import sys
import tempfile
from pathlib import Path
from typing import Literal

from cyclopts import App

from tests.support.faults.aimed import enter_namespaces
from tests.support.faults.fleet.checks import judge
from tests.support.faults.fleet.cluster import Fleet
from tests.support.faults.fleet.scenario import Scenario
from tests.support.faults.record import read_record

app = App(name=f"python -m {__package__}", help=__doc__)


@app.command
def run(
    *,
    seed: int = 1,
    seconds: float = 120,
    sites: Literal[3, 4] = 3,
    only: list[str] = [],  # noqa: B006
    upgrade_from: Path | None = None,
    dir: Path | None = None,
) -> int:
    """Start a fleet of sites, use every feature at once under every kind of fault, and judge the record.

    Args:
        seconds: Of faults. They go on beyond that until each kind has occurred.
        sites: One of them is a guest.
        only: Deal only this deck of nemesis.py, such as `agent`, or this kind, such as `site:flood`. Repeats.
        upgrade_from: A folder with an earlier release installed. It makes one cluster in place of the fleet,
            which is upgraded node by node under the same load and faults.
        dir: A new folder for the record and the logs. Without it they are kept only after a violation.
    """
    enter_namespaces(__package__, "--net")
    folder = dir.resolve() if dir else Path(tempfile.mkdtemp(prefix="weightline-fleet-"))
    (folder / "record").mkdir(parents=True)
    print(f"seed {seed}, in {folder}", flush=True)
    fleet = Fleet(folder, sites, upgrade_from)
    fleet.scale_down_agents()

    async def live() -> None:
        try:
            await fleet.up()
            await Scenario(fleet, seed).play(seconds, only)
        finally:
            fleet.note_tracebacks()
            await fleet.down()

    asyncio.run(live())
    status = check(folder / "record")
    if status == 0 and dir is None:
        shutil.rmtree(folder, ignore_errors=True)  # Mount points stay until this process exits.
    return status


@app.command
def check(record: Path) -> int:
    """Judge a record. Exits 1 on any violation."""
    print(verdict := judge(read_record(record)))
    return 1 if verdict.violations else 0


sys.exit(app())
