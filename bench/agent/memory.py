"""What the memory tier and the pin before the write-back gain, on one real agent.

    python -m bench.agent.memory resident [--size 8GB]     a pin of a copy last read over a minute ago
    python -m bench.agent.memory slow-disk [--size 6GB] [--link 10Gbit/s]   a cold start, disk at a quarter
    python -m bench.agent.memory tail [--size 4GB] [--files 8]    from the last verified byte to the launch

The agent's directory is under $TMPDIR, which should be ext4. `slow-disk` needs root and the cgroup v1 blkio
controller, and puts it on a loop device instead. The origin's files are in /dev/shm.
"""

import argparse
import json
import os
import re
import shutil
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import datetime
from pathlib import Path

import tomli_w

from bench.agent.warm_start import MAPPING_SERVER, timed_start
from bench.bursts.slow_disks import slow_down
from bench.memory import touch_free_memory
from tests.support.clusters.local import eventually
from weightline.client import Client
from weightline.lab.cluster import LocalCluster
from weightline.records.units import parse_bytes, parse_rate

STALE_S = 65


def publish(client: Client, version: str, source: Path, options: argparse.Namespace) -> None:
    def write(index: int) -> None:
        with open(source / f"shard{index}.bin", "wb") as file:
            for left in range(options.size // options.files, 0, -(2**24)):
                file.write(os.urandom(min(left, 2**24)))

    source.mkdir()
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write, range(options.files)))
    client.publish(version, source, warm=0)
    shutil.rmtree(source)


def logged_at(cluster: LocalCluster, pattern: str) -> float:
    lines = [
        json.loads(line) for line in cluster.layout.log("m0").read_text().splitlines() if line[:1] == "{"
    ]
    last = [line for line in lines if re.match(pattern, line["message"])][-1]
    return datetime.fromisoformat(last["time"]).timestamp()


def resident(cluster: LocalCluster, client: Client, source: Path, options: argparse.Namespace) -> None:
    publish(client, "m:1", source, options)
    timed_start(client, "m:1", "pin")
    for origin in ("fetched", "re-read"):
        time.sleep(options.idle)
        first, *later = (timed_start(client, "m:1", "pin") * 1e3 for _ in range(21))
        print(
            f"{origin}: first pin {first:.0f} ms; 20 more, median {statistics.median(later):.0f} ms",
            flush=True,
        )
        if origin == "fetched":
            cluster.fault("kill", "m0")
            cluster.fault("restart", "m0")
            time.sleep(2)
            print(f"re-read from the cache after a restart: {timed_start(client, 'm:1', 'pin'):.2f} s")


def cold(cluster: LocalCluster, client: Client, source: Path, options: argparse.Namespace) -> None:
    for run in range(options.runs):
        publish(client, version := f"m:{run}", source, options)
        touch_free_memory(options.size)
        eventually(lambda: client.get_machine("m0").state == "ready")
        began, seconds = time.time(), timed_start(client, version, "mapping")
        fetched, launched, ready = (
            logged_at(cluster, step) for step in ("fetched", "launched", ".* is ready")
        )
        eventually(lambda: list(client.copies(version=version)), 600)
        listed_s = time.time() - began
        floor = f", {seconds * options.link / options.size:.2f}x the link's time" if options.link else ""
        steps = f"last byte at {fetched - began:.2f} s, launch +{launched - fetched:.3f} s"
        print(
            f"ready in {seconds:.2f} s{floor}; {steps}, ready +{ready - launched:.3f} s; stopped and listed"
            f" by {listed_s:.1f} s; a warm start {timed_start(client, version, 'mapping'):.2f} s",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("case", choices=["resident", "slow-disk", "tail"])
    parser.add_argument("--size", type=parse_bytes)
    parser.add_argument("--files", type=int, default=8)
    parser.add_argument("--link", type=parse_rate)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--idle", type=float, default=STALE_S, help="seconds before the timed pins")
    options = parser.parse_args()
    options.size = options.size or {"resident": 8, "slow-disk": 6, "tail": 4}[options.case] * 10**9
    if slow := options.case == "slow-disk":
        options.link = options.link or parse_rate("10Gbit/s")
    disk_bytes = options.size * (options.runs + 1) + 10**9
    with ExitStack() as cleanup:
        home = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="agent-bench-", dir="/dev/shm")))
        disk = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="agent-bench-")))
        mapping = {"command": [sys.executable, "-ISc", MAPPING_SERVER], "ready": {"stdout": "ready"}}
        (runtimes := home / "runtimes.toml").write_text(tomli_w.dumps({"runtimes": {"mapping": mapping}}))
        cluster = LocalCluster(home / "cluster")
        cluster.up(machines=1, disk_bytes=disk_bytes, link_bytes_per_s=options.link, runtimes=str(runtimes))
        cleanup.callback(cluster.down)
        if slow:
            slow_down(cluster, "m0", disk_bytes * 5 // 4, options.link // 4, cleanup)
        else:
            cluster.fault("kill", "m0")
            config = cluster.layout.config("m0")
            config.write_text(config.read_text().replace(f'"{cluster.layout.disk("m0")}"', f'"{disk}/store"'))
            cluster.fault("restart", "m0")
        measure = resident if options.case == "resident" else cold
        measure(cluster, cleanup.enter_context(cluster.client()), home / "source", options)


if __name__ == "__main__":
    main()
