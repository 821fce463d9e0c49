"""Times API calls and client commands on one controller whose catalog is as large as the design allows.

The catalog, etcd and the API are the real ones. There are no agents and no scheduler: the records are
written directly, so every machine shows as silent.

    python -m bench.api.scale [--machines 10000]
"""

import argparse
import asyncio
import gc
import multiprocessing
import random
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from itertools import islice
from pathlib import Path

import psutil
import uvloop

from weightline.client import Client
from weightline.common import config
from weightline.controller import api
from weightline.controller.core import Core
from weightline.controller.surroundings import Surroundings
from weightline.etcd.supervisor.replica import allow_bootstrap
from weightline.install.cluster import Installation
from weightline.records.catalog import Fence, Record
from weightline.records.machines import Inventory, Machine, MachineSpec
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.reasons import WeightlineError
from weightline.records.starts import EndedStart, Start, StartSpec, State, start_id
from weightline.records.versions import Version

NOW = time.time()


def id_of(number: int, machines: int) -> str:
    """They were made evenly over the last week."""
    return start_id(NOW - 7 * 86_400 * (1 - number / (29 * machines)))


def records(machines: int) -> Iterator[Record]:
    """For each machine: 2 versions, 50 copies, 4 live starts and 25 ended ones."""
    rng = random.Random(1)
    versions = [f"model-{n}:v1" for n in range(2 * machines)]
    for name in versions:
        files = (
            FileEntry(f"{n}.bin", 10**9, rng.randbytes(32).hex(), 2**22, f"{name}{n}") for n in range(10)
        )
        yield Version(name, Manifest(1, name, tuple(files)), 1, 0.0)
    live_versions = versions[: max(50, machines // 5)]
    for n in range(machines):
        spec = MachineSpec(f"r{n % 250}", 8, 38 * 10**11, 38 * 10**11, "", {"vllm": ()}, "vllm")
        yield Machine(f"m{n}", spec, 1, "")
        yield Inventory(f"m{n}", 1, 1, tuple(rng.sample(live_versions, 50)), "/var/lib/weightline/copies")
    for n in range(29 * machines):
        live = n >= 25 * machines
        state = State.RUNNING if live else State.FAILED if n % 1000 == 0 else State.STOPPED
        spec = StartSpec(rng.choice(live_versions), 1)
        start = Start(id_of(n, machines), spec, state, 1e9, f"m{n % machines}", 1, (n % 8,), placed_at=1e9)
        yield start if live else EndedStart(start.name, start)


async def commit(core: Core, changes: list[Record]) -> None:
    while True:
        try:
            await core.barrier()
            old = core.catalog.fence
            await core.catalog.commit(old, Fence("c0", 1, old.sequence + 1 if old else 0), changes, 30)
            return
        except WeightlineError:
            await asyncio.sleep(0.1)


async def serve(path: Path, machines: int, ready, longest_stall_s) -> None:
    settings = config.load(path, config.ControllerConfig)
    allow_bootstrap(settings)
    core = Core(settings, Surroundings.real(settings))
    core.catalog.on_change = lambda transitions: None
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(core.replica.run())
        tasks.create_task(core.catalog.run())
        unsaved = records(machines)
        while batch := list(islice(unsaved, 1000)):
            await commit(core, batch)
        gc.freeze()
        gc.set_threshold(50_000, 20, 100)
        async with api.serve(core):
            ready.set()
            while True:
                before = time.monotonic()
                await asyncio.sleep(0.001)
                longest_stall_s.value = max(longest_stall_s.value, time.monotonic() - before)


def run_controller(*arguments) -> None:
    uvloop.run(serve(*arguments))


def install(folder: Path) -> Path:
    probes = [socket.create_server(("127.0.0.1", 0)) for _ in range(5)]
    web, mesh, client, peer, unused = (f"127.0.0.1:{probe.getsockname()[1]}" for probe in probes)
    for probe in probes:
        probe.close()
    member = config.MemberConfig(
        name="c0", api=f"http://{web}", address=mesh, etcd_client=client, etcd_peer=peer
    )
    installation = Installation(folder / "config", [member], f"http://{unused}")
    installation.write_cluster_file(folder / "cluster.json")
    return installation.add_controller("c0", folder / "disk")


def measure(cluster_file: Path, machines: int, longest_stall_s) -> None:
    client = Client.from_file(cluster_file, timeout_s=60)
    began = time.monotonic()
    for label, query in (
        ("newest", "newest_first=true"),
        ("oldest", "newest_first=false"),
        ("all", "machine=m1"),
    ):
        client.call("GET", f"/v1/starts?state=ended&limit=100&{query}", dict, hedge_s=60)
        print(f"{label} ended starts listed {time.monotonic() - began:.2f} s after the load")
    print(f"longest stall meanwhile: {longest_stall_s.value * 1000:.0f} ms")
    live, ended = id_of(25 * machines, machines), id_of(0, machines)

    def report(label: str, action) -> None:
        longest_stall_s.value = 0
        times = []
        for _ in range(5):
            began = time.monotonic()
            size = action()
            times.append((time.monotonic() - began) * 1000)
        spread = f"{statistics.median(times):.1f} ({min(times):.1f}-{max(times):.1f})"
        print(f"| `{label}` | {size} | {spread} | {longest_stall_s.value * 1000:.0f} |", flush=True)

    def get(path: str) -> int:
        reply = client.call("GET", path, dict, hedge_s=60)
        return len(reply.get("items", [reply]))

    def command(words: str) -> int:
        line = [sys.executable, "-m", "weightline", *words.split(), "--cluster", cluster_file]
        return subprocess.run(line, capture_output=True, check=True).stdout.count(b"\n")

    print("| Call | Items or lines | ms: median (range) | Longest stall of the loop, ms |\n|---|---|---|---|")
    lists = ("starts", "machines", "copies", "versions")
    for path in (
        *(f"starts/{id}" for id in (live, ended)),
        *(f"{name}?limit={limit}" for name in lists for limit in (100, 5000)),
        "starts?state=live",
        "starts?state=failed&limit=100",
        "starts?version=model-1:v1&limit=100",
        "starts?machine=m1",
        "copies?version=model-1:v1&limit=100",
        "copies?machine=m1",
        "machines?state=dead",
        f"starts/{live}/explanation",
        "status",
    ):
        report(f"GET /v1/{path}", lambda path=path: get(f"/v1/{path}"))
    for words in ("status", "starts --machine m1", f"explain {live}", "machines", "versions", "starts"):
        report(f"weightline {words}", lambda words=words: command(words))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=10_000)
    machines = parser.parse_args().machines
    ready, longest_stall_s = multiprocessing.Event(), multiprocessing.Value("d", lock=False)
    with tempfile.TemporaryDirectory(prefix="api-scale-") as folder:
        arguments = install(Path(folder)), machines, ready, longest_stall_s
        controller = multiprocessing.Process(target=run_controller, args=arguments)
        controller.start()
        try:
            while not ready.wait(0.5):
                if not controller.is_alive():
                    sys.exit("the controller failed")
            measure(Path(folder) / "cluster.json", machines, longest_stall_s)
            print(f"controller memory: {psutil.Process(controller.pid).memory_info().rss / 1e6:.0f} MB")
        finally:
            controller.kill()
            controller.join()


if __name__ == "__main__":
    main()
