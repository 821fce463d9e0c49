"""The fault suite for replicas of several machines. docs/concepts/groups.md says what it checks."""

import asyncio
import json
import os
import shutil
import sys
import tempfile
from functools import partial
from pathlib import Path

import tomli_w
from cyclopts import App

from tests.faults.groups.checks import judge
from tests.faults.groups.load import RUNTIME, GroupLoad, PartsLoad
from tests.faults.groups.nemesis import disturb
from tests.faults.local import Local
from tests.faults.record import read_record, steady_clock
from tests.faults.scenario import play

app = App(name="python -m tests.faults.groups", help=__doc__)
PRIVATE = "WEIGHTLINE_FAULTS_HAVE_OWN_MOUNTS"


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
    if PRIVATE not in os.environ:
        # With process ids of its own, nothing outlives the run. The shell is there to reap orphans.
        private = ["--map-root-user", "--pid", "--kill-child", "--mount-proc"]
        command = ["sh", "-c", '"$@"; exit $?', "sh", sys.executable, "-m", __package__, *sys.argv[1:]]
        os.execvpe("unshare", ["unshare", *private, *command], os.environ | {PRIVATE: "1"})
    folder = dir.resolve() if dir else Path(tempfile.mkdtemp(prefix="weightline-groups-"))
    (record := folder / "record").mkdir(parents=True)
    steady_clock(record)
    print(f"seed {seed}, in {folder}", flush=True)
    local = Local(folder, machines, 3, link)
    command = [sys.executable, "-I", str(Path(__file__).with_name("member.py")), str(record)]
    local.more_runtimes = tomli_w.dumps(
        {"runtimes": {RUNTIME: {"command": command, "ready": {"stdout": "ready"}}}}
    )
    faults = partial(disturb, local, seed=seed, seconds=seconds, disasters=disasters)

    async def live() -> None:
        try:
            await local.up()
            await play(
                local.cluster_file,
                folder,
                seed,
                faults,
                local.inspect,
                partial(PartsLoad if parts else GroupLoad, local, priorities=priorities),
            )
        finally:
            await local.down()

    asyncio.run(live())
    status = check(record)
    if status == 0 and dir is None:
        shutil.rmtree(folder, ignore_errors=True)  # Mount points stay until this process exits.
    return status


@app.command
def check(record: Path) -> int:
    """Judge a record. Exits 1 on any violation."""
    violations, coverage = judge(read_record(record))
    for name, value in coverage.items():
        print(f"{name}: {json.dumps(value)}")
    for kind in dict(violations):
        details = [detail for its_kind, detail in violations if its_kind == kind]
        print(f"VIOLATION {kind} ({len(details)}): {'; '.join(details[:5])}")
    return 1 if violations else 0


sys.exit(app())
