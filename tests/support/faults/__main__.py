"""The fault suite. docs/internals/testing.md says what it checks and how to run it."""

import asyncio
import os
import shutil
import sys
import tempfile
from pathlib import Path
from random import Random
from typing import Literal

from cyclopts import App

from tests.support.faults.batch import BatchLoad
from tests.support.faults.checks import judge
from tests.support.faults.custody import await_custody
from tests.support.faults.floods import in_processes
from tests.support.faults.host import Host, start_witness
from tests.support.faults.hosts import Hosts
from tests.support.faults.load import Load
from tests.support.faults.local import Local
from tests.support.faults.models import runtimes_toml
from tests.support.faults.nemesis import disturb
from tests.support.faults.record import Recorder, read_record, steady_clock
from tests.support.faults.scenario import play
from tests.support.faults.starvation import spare_client, start_busy_loops
from tests.support.faults.storms import Storms

app = App(name="python -m tests.support.faults", help=__doc__)
PRIVATE = "WEIGHTLINE_FAULTS_HAVE_OWN_MOUNTS"


@app.command
def run(
    *,
    seed: int = 1,
    seconds: float = 60,
    machines: int = 8,
    controllers: int = 3,
    link: str = "15MB/s",
    only: list[str] = [],  # noqa: B006
    hosts: bool = False,
    disasters: bool = False,
    overlaps: bool = False,
    stubborn: bool = False,
    purges: bool = False,
    batch: bool = False,
    storms: bool = False,
    upgrade_from: Path | None = None,
    busy: int = 0,
    nice: int = 0,
    priority: bool = True,
    crowd: int = 0,
    quota_mb: int = 0,
    dir: Path | None = None,
) -> int:
    """Start a local cluster, load it under random faults, and judge the record.

    Args:
        link: Each machine's rate. At 500kB/s a fetch takes seconds, so most faults land inside one.
        only: Draw only this kind of fault, as nemesis.py names it. Repeats.
        hosts: Give each node a network and a disk of its own, for real partitions and power loss. Needs root.
        disasters: Also restore backups, accept losses and hold drills. With --hosts, begin with a takeover.
        overlaps: Also give a node a second fault during the first, or while it recovers.
        stubborn: Also draw faults that outlast a restart or a failover. Needs /dev/fuse.
        purges: Also purge versions, whose copies must then leave the disks.
        batch: Fill the fleet with preemptible work. Not with --upgrade-from.
        storms: In place of single faults, those of storms.py, which hit many nodes at once.
        upgrade_from: A folder with an earlier release installed, to upgrade from. Implies --hosts.
        busy: Busy loops for each core, which starve the nodes but not the clients. Implies --hosts.
        nice: The nodes' niceness beside those loops, which have 0.
        priority: Whether controllers may raise their own priority. Denying it implies --hosts.
        crowd: Also draw `stampede`, with this many more Python clients.
        quota_mb: Also draw `fill_catalog`, with the catalog's quota cut to this size, such as 64.
        dir: A new folder for the record and the logs. Without it they are kept only after a violation.
    """
    hosts = hosts or bool(upgrade_from or busy or not priority)
    if PRIVATE not in os.environ:
        # With process ids of its own, no node outlives the run. The shell is there to reap orphans.
        private = ["--net" if hosts else "--map-root-user", "--pid", "--kill-child", "--mount-proc"]
        command = [
            "sh",
            "-c",
            '"$@"; exit $?',
            "sh",
            sys.executable,
            "-m",
            "tests.support.faults",
            *sys.argv[1:],
        ]
        os.execvpe("unshare", ["unshare", *private, *command], os.environ | {PRIVATE: "1"})
    folder = dir.resolve() if dir else Path(tempfile.mkdtemp(prefix="weightline-faults-"))
    (folder / "record").mkdir(parents=True)
    steady_clock(folder / "record")
    print(f"seed {seed}, in {folder}", flush=True)
    local = (Hosts if hosts else Local)(folder, machines, controllers, link)
    if upgrade_from:
        local.begin_with(upgrade_from)
    else:
        local.scale_down_agents()
    if busy:
        spare_client()
    if busy or not priority:
        local.run_nodes_at(nice, priority)
    if quota_mb:
        local.shrink_catalog(quota_mb << 20)
        Recorder(folder / "record" / "setup.jsonl").note("small_quota")
    local.crowd = crowd

    async def faults(load: Load) -> None:
        start_busy_loops(busy)
        if storms:
            await Storms(local, load, Random(seed)).run(seconds, only)
        else:
            await disturb(local, load, seed, seconds, only, disasters, overlaps, stubborn, purges)

    async def inspect(load: Load) -> None:
        await local.inspect(load)
        if not local.not_upgraded:
            await await_custody(load)

    async def live() -> None:
        try:
            await local.up()
            await play(local.cluster_file, folder, seed, faults, inspect, BatchLoad if batch else Load)
        finally:
            await local.down()

    asyncio.run(live())
    status = check(folder / "record")
    if status == 0 and dir is None:
        shutil.rmtree(folder, ignore_errors=True)  # Mount points stay until this process exits.
    return status


@app.command
def load(*, cluster: Path, dir: Path, seed: int = 1, seconds: float = 1200, crowd: int = 0) -> None:
    """Load a cluster whose faults come from outside and end within SECONDS. Records to DIR/record.

    Args:
        crowd: This many more Python clients, each of which reads every two seconds.
    """

    async def wait(load: Load) -> None:
        async with load.stock_clients(in_processes(crowd)):
            await asyncio.sleep(seconds)

    (dir / "record").mkdir(parents=True)
    asyncio.run(play(cluster, dir, seed, wait))


@app.command
def imposed(
    record: Path,
    action: Literal["delay", "loss", "slow-link", "slow-disk", "trickle", "firewall"],
    *nodes: str,
    began: float,
    ended: float,
    size: float = 0,
) -> None:
    """Add to a record that NODES were made slow from outside between two Unix times.

    Args:
        size: A delay's round trip in ms, a loss in percent, or a link's bytes a second.
    """
    unit = {"delay": "round_trip_ms", "loss": "percent", "slow-link": "rate"}.get(action, "size")
    recorder = Recorder(record / "imposed.jsonl", lambda: ended)
    recorder.note("fault", action=action, nodes=nodes, began=began, **({unit: size} if size else {}))


@app.command
def host(
    *command: str,
    name: str,
    data: Path,
    record: Path,
    cluster: Path,
    hosts: str,
    faults_from: float,
    faults_until: float,
    port: int = 7399,
    seed: int = 1,
) -> None:
    """Run a node under `load` as COMMAND, break it from inside, and note what is done to it from outside.

    Args:
        name: c0, c1... in the order of the cluster file, origin, or a machine's name, which begins with m.
        data: The node's data folder or store, on a file system that may be filled.
        record: A folder on a disk that the faults spare.
        hosts: Every node's host, with commas between.
        faults_from: A Unix time, after `load` has published its versions.
        faults_until: A Unix time, a minute before `load` expects calm.
        port: For UDP between the hosts.
    """
    node = Host(name, list(command), data, record, seed)
    node.prepare_disk(faults_from, faults_until, cluster)
    start_witness(record, port, name, hosts.split(","))
    node.run(faults_from, faults_until)


@app.command
def runtimes(record: Path) -> None:
    """Print the runtimes file for agents under `load`. Their servers will write to the folder RECORD."""
    print(runtimes_toml(record), end="")


@app.command
def check(record: Path) -> int:
    """Judge a record. Exits 1 on any violation."""
    verdict = judge(read_record(record))
    print(verdict)
    return 1 if verdict.violations else 0


sys.exit(app())
