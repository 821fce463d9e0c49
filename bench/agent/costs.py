"""What one agent costs: a small warm start, idling, a restart with 50 copies, and its memory after a fetch.

python -m bench.agent.costs [--starts 200] [--idle 20]
"""

import argparse
import os
import statistics
import tempfile
import time
from pathlib import Path

import psutil
import tomli_w

from bench.agent.warm_start import COMMANDS, timed_by_hand, timed_start
from weightline.client import Client
from weightline.lab.cluster import LocalCluster

COPIES = 50
FETCHED_BYTES = 1_000_000_000


def spread(seconds: list[float]) -> str:
    cuts = statistics.quantiles(seconds, n=100)
    return f"p50 {cuts[49] * 1e3:.1f} ms, p99 {cuts[98] * 1e3:.1f} ms"


def agent_process(cluster: LocalCluster) -> psutil.Process:
    config = str(cluster.layout.config("m0"))
    return next(p for p in psutil.process_iter(["cmdline"]) if config in (p.info["cmdline"] or ()))


def measure(cluster: LocalCluster, client: Client, source: Path, starts: int, idle_s: float) -> None:
    for index in range(COPIES):
        for shard in range(8):
            (source / f"shard{shard}.bin").write_bytes(os.urandom(100_000))
        (source / "weights.bin").write_bytes(os.urandom(2_000_000))
        client.publish(f"m{index}:1", source, warm=0)
        timed_start(client, f"m{index}:1", "pin")
    folder = Path(next(client.copies(version="m0:1")).path)
    for runtime in ("checksum", "serial"):
        print(f"{runtime} server by hand:", spread([timed_by_hand(folder, runtime) for _ in range(starts)]))
        print(f"{runtime} warm start:", spread([timed_start(client, "m0:1", runtime) for _ in range(starts)]))

    for _ in range(3):
        cluster.fault("kill", "m0")
        began = time.perf_counter()
        cluster.fault("restart", "m0")
        timed_start(client, "m1:1", "checksum")
        seconds = time.perf_counter() - began
        print(
            f"restart with {len(list(client.copies()))} copies, to a server run and stopped: {seconds:.2f} s"
        )

    agent = agent_process(cluster)
    time.sleep(5)
    family = [agent, *agent.children()]
    before = sum(map(cpu_s, family))
    time.sleep(idle_s)
    share = (sum(map(cpu_s, family)) - before) / idle_s
    print(f"idle, {len(family)} processes: {share:.3%} of a core, {sum(map(anonymous_mb, family)):.1f} MB")

    (source / "weights.bin").write_bytes(os.urandom(FETCHED_BYTES))
    client.publish("large:1", source, warm=0)
    timed_start(client, "large:1", "pin")
    for _ in range(3):
        time.sleep(5)
        print(f"5 s further on from a fetch: {sum(map(anonymous_mb, [agent, *agent.children()])):.1f} MB")


def anonymous_mb(process: psutil.Process) -> float:
    memory = process.memory_info()
    return (memory.rss - memory.shared) / 1e6


def cpu_s(process: psutil.Process) -> float:
    """From the scheduler's own count, since clock ticks are too coarse for an idle process."""
    threads = Path(f"/proc/{process.pid}/task").iterdir()
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1e9


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--starts", type=int, default=200)
    parser.add_argument("--idle", type=float, default=20)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="agent-bench-") as name:
        home = Path(name)
        (home / "source").mkdir()
        serial = {"command": COMMANDS["serial"], "ready": {"stdout": "ready"}}
        (home / "runtimes.toml").write_text(tomli_w.dumps({"runtimes": {"serial": serial}}))
        cluster = LocalCluster(home / "cluster")
        cluster.up(machines=1, disk_bytes=2 * FETCHED_BYTES, runtimes=str(home / "runtimes.toml"))
        try:
            with cluster.client() as client:
                measure(cluster, client, home / "source", options.starts, options.idle)
        finally:
            cluster.down()


if __name__ == "__main__":
    main()
