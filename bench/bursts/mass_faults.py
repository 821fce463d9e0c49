"""A cold burst onto 30% of the machines, with a fault of many of them when it is nearly half done.

`restart`: every agent is killed and started again. `power`: a fifth of the machines lose power and what they
had fetched, and boot 10 s later. `cut`: a third are cut off. Single starts arrive throughout.

Usage: python -m bench.bursts.mass_faults [--machines 100] {none,restart,power,cut}...
"""

import argparse
import json
import os
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from tests.support.clusters.local import eventually, publish
from weightline.client import Client, ClusterFile, WeightlineError
from weightline.lab.bench.meters import Meters
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder

SIZE, LINK, FAULT_AT_S, BOOT_S = 12 * 10**6, 600_000, 9.0, 10.0
FLOOR_S = SIZE / LINK
SINGLES_A_SECOND = 3


class Singles:
    """Asks for starts on schedule, and notes each answer's time and outcome."""

    def __init__(self, client: Client, version: str, per_s: float) -> None:
        self._client, self._version, self._per_s = client, version, per_s
        self._answers_s: list[float] = []
        self._outcomes = Counter[str]()
        self._done, self._pool = threading.Event(), ThreadPoolExecutor(200)
        self._sending = self._pool.submit(self._send)

    def finish(self) -> dict[str, object]:
        self._done.set()
        self._sending.result()
        self._pool.shutdown()
        return {"slowest answer s": round(max(self._answers_s), 1), "singles": dict(self._outcomes)}

    def _send(self) -> None:
        while not self._done.wait(1 / self._per_s):
            self._pool.submit(self._one)

    def _one(self) -> None:
        began = time.monotonic()
        try:
            (start,) = self._client.start(self._version, gpus=1, key=os.urandom(8).hex())
            self._answers_s.append(time.monotonic() - began)
            while start.state in ("queued", "placed"):
                time.sleep(1)
                start = self._client.get_start(start.id)
            self._outcomes[start.state if start.state == "running" else start.reason.code] += 1
            self._client.stop([start.id])
        except WeightlineError as error:
            self._answers_s.append(time.monotonic() - began)
            self._outcomes[error.reason.code] += 1


def strike(cluster: LocalCluster, case: str, names: list[str], rng: Random) -> float:
    """Returns how long it took until the last agent of a restart was listening."""
    began = time.monotonic()
    if case == "restart":
        cluster.fault("restart", *names)
        return time.monotonic() - began
    if case == "power":
        cluster.fault("kill", *(struck := rng.sample(names, len(names) // 5)))
        for name in struck:
            for path in filter(Path.is_file, cluster.layout.disk(name).glob("**/staging/**/*")):
                path.write_bytes(bytes(path.stat().st_size))
        time.sleep(max(0.0, began + BOOT_S - time.monotonic()))
        cluster.fault("restart", *struck)
    elif case == "cut":
        cluster.fault("cut", *rng.sample(names, len(names) // 3))
    return 0.0


def measure(cluster: LocalCluster, case: str, machines: int, explained: int) -> dict[str, object]:
    names, replicas = [f"m{index}" for index in range(machines)], machines * 3 // 10
    publish(cluster, "small:1", 100_000, warm=machines // 10)
    publish(cluster, "cold:1", SIZE, gpus=8, warm=0)
    with cluster.client() as client:
        meters = Meters(client, ClusterFile.load(cluster.layout.cluster_file))
        eventually(lambda: len(list(client.copies())) >= machines // 10)
        meters.begin()
        singles, began = Singles(client, "small:1", SINGLES_A_SECOND), time.monotonic()
        client.start("cold:1", replicas)
        time.sleep(began + FAULT_AT_S - time.monotonic())
        down_s = strike(cluster, case, names, Random(1))
        while len(running := list(client.starts(state="running", version="cold:1"))) < replicas:
            time.sleep(1)
        meters.read_origin()
        running.sort(key=lambda start: start.running_at)
        for start in running[::-1][:explained]:
            why = client.explain(start.id)
            print(why.seconds, *why.decisions, *why.delays, sep="\n  ")
        floors = [round((start.running_at - start.created_at) / FLOOR_S, 2) for start in running]
        return {
            "floors: half, 90%, last": [floors[replicas * n // 10 - 1] for n in (5, 9, 10)],
            "of which down": round(down_s / FLOOR_S, 2),
            "moves": sum(start.attempt - 1 for start in running),
            "origin copies": round(meters.origin_bytes / SIZE, 1),
        } | singles.finish()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=["none", "restart", "power", "cut"])
    parser.add_argument("--machines", type=int, default=100)
    parser.add_argument("--explain", type=int, default=0, help="how many of the last replicas to explain")
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="needs 10 MB a machine")
    parser.add_argument("--keep", action="store_true", help="keep that folder, with its logs")
    options = parser.parse_args()
    for case in options.cases:
        with scratch_folder(options.dir, options.keep) as folder:
            cluster = LocalCluster(folder)
            racks = max(2, options.machines // 40)
            cluster.up(
                machines=options.machines, racks=racks, link_bytes_per_s=LINK, origin_bytes_per_s=4 * LINK
            )
            print(case, json.dumps(measure(cluster, case, options.machines, options.explain)), flush=True)
