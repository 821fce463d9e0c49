"""What the suites share whose faults are aimed at the steps of one feature."""

import asyncio
import json
import os
import shutil
import sys
import tempfile
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

import tomli_w
from cyclopts import App

from tests.support.faults.load import Load
from tests.support.faults.local import Local
from tests.support.faults.record import Entry, read_record, steady_clock
from tests.support.faults.scenario import play

PRIVATE = "WEIGHTLINE_FAULTS_HAVE_OWN_MOUNTS"
Judge = Callable[[list[Entry]], tuple[list[tuple[str, str]], dict[str, object]]]


def enter_namespaces(package: str, *more: str) -> None:
    """Runs the package again under `unshare`, with these further options, unless that has been done."""
    if PRIVATE not in os.environ:
        # With process ids of its own, nothing outlives the run. The shell is there to reap orphans.
        private = ["--map-root-user", "--pid", "--kill-child", "--mount-proc", *more]
        command = ["sh", "-c", '"$@"; exit $?', "sh", sys.executable, "-m", package, *sys.argv[1:]]
        os.execvpe("unshare", ["unshare", *private, *command], os.environ | {PRIVATE: "1"})


def run_suite(
    package: str,
    seed: int,
    machines: int,
    link: str,
    dir: Path | None,
    runtimes: Callable[[Path], Entry],
    disturb: Callable[[Local, Load], Awaitable[None]],
    make_load: Callable[..., Load],
    judge: Judge,
) -> int:
    """`runtimes` is given the record's folder, and `make_load` the cluster before a load's own arguments."""
    enter_namespaces(package)
    folder = dir.resolve() if dir else Path(tempfile.mkdtemp(prefix=f"weightline-{package.split('.')[-1]}-"))
    (record := folder / "record").mkdir(parents=True)
    steady_clock(record)
    print(f"seed {seed}, in {folder}", flush=True)
    local = Local(folder, machines, 3, link)
    local.more_runtimes = tomli_w.dumps({"runtimes": runtimes(record)})

    async def live() -> None:
        try:
            await local.up()
            await play(
                local.cluster_file,
                folder,
                seed,
                partial(disturb, local),
                local.inspect,
                partial(make_load, local),
            )
        finally:
            await local.down()

    asyncio.run(live())
    status = print_verdict(judge, record)
    if status == 0 and dir is None:
        shutil.rmtree(folder, ignore_errors=True)  # Mount points stay until this process exits.
    return status


def commands(
    package: str,
    about: str,
    machines: int,
    link: str,
    runtimes: Callable[[Path], Entry],
    disturb: Callable[..., Awaitable[None]],
    make_load: Callable[..., Load],
    judge: Judge,
) -> App:
    """The command line of a suite that needs no options of its own. `machines` and `link` are defaults."""
    app = App(name=f"python -m {package}", help=about)

    @app.command
    def run(
        *,
        seed: int = 1,
        seconds: float = 60,
        machines: int = machines,
        link: str = link,
        disasters: bool = False,
        dir: Path | None = None,
    ) -> int:
        """Start a local cluster, put it under load while its nodes fail, and judge the record.

        Args:
            link: Each machine's rate.
            disasters: Also restore backups.
            dir: A new folder for the record and the logs. Without it they are kept only after a violation.
        """
        faults = partial(disturb, seed=seed, seconds=seconds, disasters=disasters)
        return run_suite(package, seed, machines, link, dir, runtimes, faults, make_load, judge)

    @app.command
    def check(record: Path) -> int:
        """Judge a record. Exits 1 on any violation."""
        return print_verdict(judge, record)

    return app


def print_verdict(judge: Judge, record: Path) -> int:
    violations, coverage = judge(read_record(record))
    for name, value in coverage.items():
        print(f"{name}: {json.dumps(value)}")
    for kind in dict(violations):
        details = [detail for its_kind, detail in violations if its_kind == kind]
        print(f"VIOLATION {kind} ({len(details)}): {'; '.join(details[:5])}")
    return 1 if violations else 0
