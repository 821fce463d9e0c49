"""One server's cold start and then its warm ones, on a real file system, with the time after the fetch.

    python -m bench.agent.single_start [--size 4GB] [--link 1GB/s] [--runs 3] [--dir /var/tmp]

Each run has a new agent and new bytes. The server reads nothing, so that all of the time is Weightline's.
To time another checkout, run this with that checkout's `.venv/bin/python`.
"""

import argparse
import os
import time
from pathlib import Path
from statistics import median

import tomli_w

from bench.agent.memory import publish
from bench.bursts.breakdown import steps_in
from bench.memory import touch_free_memory
from tests.support.clusters.local import eventually
from weightline.client import Client, State
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.records.units import parse_bytes, parse_rate

RUNTIME = {"command": ["sh", "-c", "echo ready; exec sleep 600"], "ready": {"stdout": "ready"}}
VERSION = "m:1"
WARM_STARTS = 5
PATIENCE_S = 120


def start(client: Client) -> tuple[float, float]:
    """When it was asked for, and when it ran. It is then stopped."""
    asked_at = time.time()
    (running,) = client.wait(client.start(VERSION, runtime="idle"), PATIENCE_S)
    assert running.state is State.RUNNING, running
    client.stop([running.id])
    eventually(lambda: not list(client.starts(state="live")))
    return asked_at, running.running_at


def measure(folder: Path, options: argparse.Namespace) -> str:
    (runtimes := folder / "etc/runtimes.toml").parent.mkdir()
    runtimes.write_text(tomli_w.dumps({"runtimes": {"idle": RUNTIME}}))
    cluster, room = LocalCluster(folder), {"disk_bytes": 2 * options.size, "memory_bytes": 2 * options.size}
    cluster.up(
        machines=1, controllers=1, link_bytes_per_s=round(options.link), runtimes=str(runtimes), **room
    )
    with cluster.client() as client:
        publish(client, VERSION, folder / "source", options)
        os.sync()
        touch_free_memory(options.size)
        asked_at, ran_at = start(client)
        fetched_at = steps_in(cluster.layout.log("m0"))[VERSION]["fetched"]
        eventually(lambda: list(client.copies()))
        warm = [ran - asked for asked, ran in (start(client) for _ in range(WARM_STARTS))]
    return (
        f"cold {ran_at - asked_at:.3f} s, of which {ran_at - fetched_at:.3f} after the fetch; "
        f"warm {warm[0]:.3f} s, then {median(warm[1:]):.3f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--size", type=parse_bytes, default="4GB")
    parser.add_argument("--files", type=int, default=4)
    parser.add_argument("--link", type=parse_rate, default="1GB/s")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--dir", type=Path, default=Path("/var/tmp"))
    options = parser.parse_args()
    for _ in range(options.runs):
        with scratch_folder(options.dir) as folder:
            print(measure(folder, options), flush=True)


if __name__ == "__main__":
    main()
