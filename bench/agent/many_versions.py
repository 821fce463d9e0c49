"""Many small versions, asked for on one machine at once, and what that costs another start there.

    python -m bench.agent.many_versions [--count 300] [--size 200kB] [--runs 3] [--dir /var/tmp]

Each run has a new cluster, so nothing is fetched ahead. Four clients request the starts one by one.
Halfway through, a cold model of 20 MB is started on the same machine. Every copy's bytes are checked.
"""

import argparse
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import psutil

from weightline.client import Client, State
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.records.units import parse_bytes

OTHER, OTHER_BYTES = "other:1", 20_000_000
CLIENTS = 4


def content(version: str, size: int) -> bytes:
    return Random(version).randbytes(size)


def publish(client: Client, sizes: dict[str, int], folder: Path) -> None:
    def save(version: str) -> None:
        (source := folder / version.replace(":", "-")).mkdir()
        (source / "adapter.bin").write_bytes(content(version, sizes[version]))
        client.publish(version, source, warm=0)
        shutil.rmtree(source)

    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(save, sizes))


def memory_bytes(agent: psutil.Process) -> int:
    """The anonymous memory of the agent and all its children."""
    sizes = (each.memory_info() for each in (agent, *agent.children(recursive=True)))
    return sum(size.rss - size.shared for size in sizes)


def run(cluster: LocalCluster, client: Client, sizes: dict[str, int]) -> None:
    agent, versions = (
        psutil.Process(cluster.processes().own("m0").pid),
        [version for version in sizes if version != OTHER],
    )
    versions.insert(len(versions) // 2, OTHER)
    idle_bytes, idle_s, asked_at = memory_bytes(agent), sum(agent.cpu_times()[:2]), {}

    def ask(version: str):
        asked_at[version] = time.time()
        return client.start(version, gpus=0, runtime="pin", machine="m0")[0]

    with ThreadPoolExecutor(CLIENTS) as pool:
        starts = list(pool.map(ask, versions))
    starts = client.wait(starts, timeout_s=600)
    took_s = time.time() - (began_at := min(asked_at.values()))
    grown_bytes, used_s = memory_bytes(agent) - idle_bytes, sum(agent.cpu_times()[:2]) - idle_s
    for start in starts:
        assert start.state is State.RUNNING, start
        assert Path(start.model_dir, "adapter.bin").read_bytes() == content(
            start.version, sizes[start.version]
        )
    other_s = next(start.running_at for start in starts if start.version == OTHER) - asked_at[OTHER]
    warm_at = time.time()
    (warm,) = client.wait([ask(OTHER)], timeout_s=600)
    asking_s = max(asked_at[version] for version in versions if version != OTHER) - began_at
    print(
        f"{len(versions) - 1} versions: {took_s:.2f} s, of which asking took {asking_s:.2f};"
        f" the agent used {used_s:.2f} s and {grown_bytes / 1e6:.0f} MB more;"
        f" a cold start amid them {other_s:.2f} s, a warm one after them {warm.running_at - warm_at:.3f} s",
        flush=True,
    )


def sizes_of(count: int, size: int) -> dict[str, int]:
    return {f"adapter-{number}:1": size for number in range(count)} | {OTHER: OTHER_BYTES}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--count", type=int, default=300)
    parser.add_argument("--size", type=parse_bytes, default="200kB")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--dir", type=Path, default=Path("/var/tmp"))
    options = parser.parse_args()
    sizes = sizes_of(options.count, options.size)
    for _ in range(options.runs):
        with scratch_folder(options.dir) as folder:
            cluster = LocalCluster(folder)
            cluster.up(machines=1, controllers=1, disk_bytes=2 * sum(sizes.values()) + 10**9)
            try:
                with cluster.client() as client:
                    publish(client, sizes, folder)
                    run(cluster, client, sizes)
            finally:
                cluster.down()


if __name__ == "__main__":
    main()
