"""Machines that come up empty, one by one over two fetch times, under a deployment that waits for them.

Prints each replica's wait over the floor, and the copies that the origin sent. A wait runs from the moment at
which the scheduler creates the replica, which is when it first hears the machine.

Usage: python -m bench.bursts.late_machines [MACHINES]
"""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from statistics import median
from tempfile import TemporaryDirectory

from tests.support.clusters.local import eventually, publish
from weightline.client import ClusterFile
from weightline.lab.bench.meters import Meters
from weightline.lab.cluster import LocalCluster

SIZE, LINK = 48 * 10**6, 4 * 10**6
FLOOR_S = SIZE / LINK


def measure(cluster: LocalCluster, names: list[str]) -> None:
    publish(cluster, "late:1", SIZE, gpus=8, warm=0)
    cluster.fault("kill", *names)
    with cluster.client() as client, ThreadPoolExecutor(len(names)) as pool:
        eventually(lambda: all(machine.state == "silent" for machine in client.machines()))
        meters = Meters(client, ClusterFile.load(cluster.layout.cluster_file))
        meters.read_origin()
        client.scale("late", "late:1", len(names))
        for name in names:
            pool.submit(cluster.fault, "restart", name)
            time.sleep(2 * FLOOR_S / len(names))
        eventually(lambda: len(list(client.starts(state="running"))) == len(names))
        waits = [(start.running_at - start.created_at) / FLOOR_S for start in client.starts(state="running")]
        meters.read_origin()
    origin_copies = meters.origin_bytes / SIZE
    print(f"median {median(waits):.2f}x, slowest {max(waits):.2f}x, origin copies {origin_copies:.2f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("machines", type=int, nargs="?", default=32)
    machines = parser.parse_args().machines
    with TemporaryDirectory() as folder:
        cluster = LocalCluster(folder)
        try:
            cluster.up(machines=machines, link_bytes_per_s=LINK, origin_bytes_per_s=4 * LINK)
            measure(cluster, [f"m{index}" for index in range(machines)])
        finally:
            cluster.down()
