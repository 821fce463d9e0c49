"""Publishes one large version to a local cluster, starts it cold, and watches every node's memory.

    python -m bench.transfer.large_version --size 20GB --machines 2

It needs room for a copy on each machine and one at the origin, and deletes everything afterwards.
"""

import argparse
import shutil
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from random import Random

import psutil

from weightline.client import State
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.lab.synthetic import write_models
from weightline.lab.workloads.parts import make_model
from weightline.records.units import parse_bytes

GPUS = 8


def watch(pids: dict[str, int], peaks: Counter[str], stop: threading.Event) -> None:
    """An agent's figure includes its hashing workers. Pages of mapped files are the kernel's cache."""
    while not stop.wait(0.1):
        for name, pid in pids.items():
            node = psutil.Process(pid)
            total = node.memory_info().rss
            for child in node.children(recursive=True):
                with suppress(psutil.Error):
                    total += (memory := child.memory_info()).rss - memory.shared
            peaks[name] = max(peaks[name], total)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--size", type=parse_bytes, default="20GB")
    parser.add_argument("--machines", type=int, default=2)
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"))
    options = parser.parse_args()
    with scratch_folder(options.dir) as folder:
        cluster = LocalCluster(folder)
        cluster.up(machines=options.machines, gpus=GPUS, disk_bytes=2 * options.size)
        model = make_model("large:1", options.size, GPUS, Random())
        source = write_models([model], folder / "source")[model.version]
        processes, peaks, stop = cluster.processes(), Counter(), threading.Event()
        pids = {
            node.name: processes.own(node.name).pid for node in cluster.nodes("agent", "controller", "origin")
        }
        threading.Thread(target=watch, args=(pids, peaks, stop), daemon=True).start()
        with cluster.client() as client, client.tracker() as tracker:
            began = time.monotonic()
            client.publish(model.version, source, warm=0)
            print(f"published {options.size / 1e9:g} GB in {time.monotonic() - began:.1f} s", flush=True)
            shutil.rmtree(source)
            for start in tracker.wait(
                client.start(model.version, replicas=options.machines, gpus=GPUS), timeout_s=900
            ):
                if start.state is not State.RUNNING:
                    raise SystemExit(start)
                fetched_s, running_s = (
                    start.fetched_at - start.created_at,
                    start.running_at - start.created_at,
                )
                print(f"{start.machine}: fetched at {fetched_s:.1f} s, running at {running_s:.1f} s")
        stop.set()
        print("peak MB:", *(f"{name} {peak / 1e6:.0f}" for name, peak in peaks.items()))
        for name in pids:
            lines = cluster.layout.log(name).read_text().splitlines()
            sys.stdout.writelines(f"{name}: {line}\n" for line in lines if '"info"' not in line.lower())


if __name__ == "__main__":
    main()
