"""A warm start of a large model, against the same server started by hand on the same files.

    python -m bench.agent.warm_start [--size 2GB] [--cap 500MB/s] [--runs 3] [--untouched]

The memory tier is off, and `agent_memory` times it.
--cap needs root and the cgroup v1 blkio controller.
The page cache is emptied into memory that was just used; with --untouched, into memory that has lain free.
"""

import argparse
import marshal
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path

import tomli_w

from bench.memory import touch_free_memory
from weightline.client import Client, State
from weightline.common.light_python import light_python
from weightline.lab.cluster import LocalCluster
from weightline.policy.agent import layout
from weightline.records.units import parse_bytes, parse_rate

SHARDS = 4
LIE_FREE_S = 6
SERIAL_SERVER = """
import os, pathlib, time, blake3
for path in sorted(pathlib.Path(os.environ["WEIGHTLINE_MODEL_DIR"]).iterdir()):
    hasher = blake3.blake3()
    with open(path, "rb") as file:
        while block := file.read(1 << 20):
            hasher.update(block)
print("ready", flush=True)
time.sleep(3600)
"""
MAPPING_SERVER = """
import mmap, os, pathlib, time
for path in sorted(pathlib.Path(os.environ["WEIGHTLINE_MODEL_DIR"]).iterdir()):
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as pages:
        pages[:: mmap.PAGESIZE]
print("ready", flush=True)
time.sleep(3600)
"""
COMMANDS = {
    "checksum": light_python("weightline.agent.launcher.checksum", "blake3"),
    "serial": [sys.executable, "-c", SERIAL_SERVER],
    "mapping": [sys.executable, "-c", MAPPING_SERVER],
}


@contextmanager
def read_cap(folder: Path, bytes_per_s: int) -> Iterator[None]:
    """Caps reads from the folder's disk, for this process and all that it starts."""
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    parent = Path("/sys/fs/cgroup/blkio" + next(line for line in lines if ":blkio:" in line).split(":")[2])
    group, device = parent / f"weightline-bench-{os.getpid()}", folder.stat().st_dev
    group.mkdir()
    try:
        rule = f"{os.major(device)}:{os.minor(device)} {bytes_per_s}"
        (group / "blkio.throttle.read_bps_device").write_text(rule)
        (group / "cgroup.procs").write_text(str(os.getpid()))
        yield
    finally:
        (parent / "cgroup.procs").write_text(str(os.getpid()))
        group.rmdir()


def timed_start(client: Client, version: str, runtime: str) -> float:
    with client.tracker() as tracker:
        began = time.perf_counter()
        (start,) = tracker.wait(client.start(version, runtime=runtime), timeout_s=120)
        seconds = time.perf_counter() - began
    if start.state is not State.RUNNING:
        raise RuntimeError(start)
    client.stop(start.id)
    while client.get_start(start.id).state is State.STOPPING:
        time.sleep(0.005)
    return seconds


def timed_by_hand(folder: Path, runtime: str) -> float:
    manifest = layout.decode_manifest((folder.parents[1] / layout.MANIFESTS / folder.name).read_bytes())
    files = marshal.dumps([(f.path, f.bytes, f.chunk_bytes, f.digest) for f in manifest.files])
    began = time.perf_counter()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(COMMANDS[runtime], env={"WEIGHTLINE_MODEL_DIR": str(folder)}, **pipes) as server:
        server.stdin.write(files)
        server.stdin.close()
        if not server.stdout.readline().startswith(b"ready"):
            raise RuntimeError("the server failed")
        seconds = time.perf_counter() - began
        server.terminate()
    return seconds


def drop_pages(folder: Path) -> None:
    for path in folder.iterdir():
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def compare(client: Client, folder: Path, runtime: str, prepare: Callable[[Path], None], runs: int) -> str:
    seconds: dict[str, list[float]] = {"by hand": [], "re-reading": []}
    for _ in range(runs):
        prepare(folder)
        seconds["by hand"].append(timed_by_hand(folder, runtime))
        prepare(folder)
        seconds["re-reading"].append(timed_start(client, "big:1", runtime))
    medians = {way: statistics.median(times) for way, times in seconds.items()}
    return "; ".join(
        f"{way} {medians[way]:.2f} s ({min(s):.2f}-{max(s):.2f}, {medians[way] / medians['by hand']:.2f}x)"
        for way, s in seconds.items()
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=parse_bytes, default="2GB")
    parser.add_argument("--cap", type=parse_rate)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--untouched", action="store_true")
    options = parser.parse_args()

    def empty_cache(folder: Path) -> None:
        drop_pages(folder)
        if options.untouched:
            time.sleep(LIE_FREE_S)
        else:
            touch_free_memory(options.size)

    with tempfile.TemporaryDirectory(prefix="agent-bench-") as name:
        home = Path(name)
        (home / "source").mkdir()
        for index in range(SHARDS):
            (home / f"source/shard{index}.bin").write_bytes(os.urandom(options.size // SHARDS))
        ready = {"stdout": "ready"}
        runtimes = {name: {"command": COMMANDS[name], "ready": ready} for name in ("serial", "mapping")}
        (home / "runtimes.toml").write_text(tomli_w.dumps({"runtimes": runtimes}))
        cluster = LocalCluster(home / "cluster")
        with read_cap(home, options.cap) if options.cap else nullcontext():
            runtimes_file = str(home / "runtimes.toml")
            cluster.up(machines=1, disk_bytes=options.size * 2, memory_bytes=0, runtimes=runtimes_file)
            try:
                with cluster.client() as client:
                    client.publish("big:1", home / "source", warm=0)
                    timed_start(client, "big:1", "pin")
                    folder = Path(next(client.copies()).path)
                    for cache, prepare in (("empty", empty_cache), ("full", lambda _: None)):
                        for runtime in COMMANDS:
                            result = compare(client, folder, runtime, prepare, options.runs)
                            print(f"{runtime} server, {cache} page cache: {result}", flush=True)
            finally:
                cluster.down()


if __name__ == "__main__":
    main()
