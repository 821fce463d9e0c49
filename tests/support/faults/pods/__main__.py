"""The fault suite for Kubernetes Pods. docs/internals/testing.md says what it checks and how to run it."""

import asyncio
import logging
import os
import shutil
import sys
import tempfile
from functools import partial
from pathlib import Path

from cyclopts import App

from tests.support.clusters.local import eventually
from tests.support.faults.local import Local
from tests.support.faults.pods.checks import judge
from tests.support.faults.pods.load import ALLOWED, NAMESPACES
from tests.support.faults.pods.nemesis import disturb
from tests.support.faults.pods.scenario import play
from tests.support.faults.record import read_record
from tests.support.kubernetes.control_plane import control_plane
from tests.support.kubernetes.gates import join_kubernetes, running_gates
from weightline.lab.cluster import LocalCluster

app = App(name="python -m tests.support.faults.pods", help=__doc__)
PRIVATE = "WEIGHTLINE_FAULTS_HAVE_OWN_MOUNTS"


@app.command
def run(
    *,
    seed: int = 1,
    seconds: float = 60,
    machines: int = 4,
    link: str = "15MB/s",
    only: list[str] = [],  # noqa: B006
    disasters: bool = False,
    dir: Path | None = None,
) -> int:
    """Start a local cluster and a Kubernetes control plane, run Pods under random faults, and judge.

    Args:
        link: Each machine's rate. At 500kB/s a fetch takes seconds, so most faults land inside one.
        only: Draw only this kind of fault, as nemesis.py names it. Repeats.
        disasters: Also restore backups and accept losses.
        dir: A new folder for the record and the logs. Without it they are kept only after a violation.
    """
    if PRIVATE not in os.environ:
        # With process ids of its own, nothing outlives the run. The shell is there to reap orphans.
        private = ["--map-root-user", "--pid", "--kill-child", "--mount-proc"]
        command = ["sh", "-c", '"$@"; exit $?', "sh", sys.executable, "-m", __package__, *sys.argv[1:]]
        quiet = {"GRPC_ENABLE_FORK_SUPPORT": "0"}
        os.execvpe("unshare", ["unshare", *private, *command], os.environ | quiet | {PRIVATE: "1"})
    folder = dir.resolve() if dir else Path(tempfile.mkdtemp(prefix="weightline-pods-"))
    (folder / "record").mkdir(parents=True)
    print(f"seed {seed}, in {folder}", flush=True)
    logging.basicConfig(filename=folder / "suite.log")
    local = Local(folder, machines, 3, link)
    try:
        asyncio.run(local.up())
        with control_plane(folder / "k8s") as plane:
            for name in NAMESPACES.keys() - {"default"}:
                plane.kubectl("create", "namespace", name)
                eventually(partial(plane.answers, "get", "serviceaccount", "default", "--namespace", name))
            join_kubernetes(LocalCluster(local.home), plane)
            with running_gates(local.cluster_file, plane, allowedVersions=ALLOWED) as gates:
                faults = partial(
                    disturb, local, plane, gates, seed=seed, seconds=seconds, only=only, disasters=disasters
                )
                asyncio.run(play(local, plane, seed, faults))
    finally:
        asyncio.run(local.down())
    status = check(folder / "record")
    if status == 0 and dir is None:
        shutil.rmtree(folder, ignore_errors=True)  # Mount points stay until this process exits.
    return status


@app.command
def check(record: Path) -> int:
    """Judge a record. Exits 1 on any violation."""
    verdict = judge(read_record(record))
    print(verdict)
    return 1 if verdict.violations else 0


sys.exit(app())
