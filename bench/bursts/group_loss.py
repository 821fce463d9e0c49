"""A deployment of groups that starts cold, and then loses one member's machine for good.

Prints each replica's wait over the time of one part on one link, and then how long the broken replica took to
serve again, and what was fetched for that. Each server is a command that checks its files.

Usage: python -m bench.bursts.group_loss [--replicas 6] [--size 16] [--whole] [--declare]
"""

import argparse
import hashlib
import os
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from tests.support.clusters.local import eventually
from weightline.client import Client, ClusterFile
from weightline.lab.bench.meters import Meters
from weightline.lab.cluster import LocalCluster

RUNTIMES = """
[runtimes.checks]
command = ["sh", "-c", "cd {model_dir} && sha256sum -c rank-{rank}-sum && exec sleep inf"]
ready = { stdout = "OK" }
"""
PATIENCE_S = 900


def publish(client: Client, source: Path, options: argparse.Namespace) -> None:
    source.mkdir()
    for rank in range(options.size):
        (source / f"rank-{rank}-weights").write_bytes(content := os.urandom(options.part_bytes))
        (source / f"rank-{rank}-sum").write_text(
            f"{hashlib.sha256(content).hexdigest()}  rank-{rank}-weights\n"
        )
    parts = {"whole": True} if options.whole else {"part": "rank-{rank}-*"}
    client.publish("big:1", source, gpus=8, warm=0, machines=options.size, **parts)


def measure(cluster: LocalCluster, client: Client, options: argparse.Namespace) -> None:
    floor_s, served_at = options.part_bytes / options.link, {}

    def have_served(count: int) -> bool:
        for start in client.endpoints("big"):
            served_at.setdefault(start.id, time.monotonic())
        return len(served_at) >= count

    def parts_fetched() -> float:
        time.sleep(2)
        return sum(each.fetched_bytes for each in client.machines() if each.name != lost) / options.part_bytes

    # Spare machines would otherwise be warmed, and the loss would cost no fetch at all.
    spares = [f"m{options.replicas * options.size + index}" for index in range(options.spare)]
    client.manage("cordon", spares)
    meters = Meters(client, ClusterFile.load(cluster.layout.cluster_file))
    meters.read_origin()
    began, origin_before = time.monotonic(), meters.origin_bytes
    client.scale("big", "big:1", options.replicas, runtime="checks")
    eventually(lambda: have_served(options.replicas), PATIENCE_S)
    meters.read_origin()
    waits = " ".join(f"{(at - began) / floor_s:.2f}" for at in served_at.values())
    copies = (meters.origin_bytes - origin_before) / options.size / options.part_bytes
    print(f"cold: {waits} floors of {floor_s:.1f} s, with {copies:.2f} copies from the origin")
    print(f"the slowest took {client.explain(list(served_at)[-1]).seconds}")

    broken = client.endpoints("big")[0]
    lost = broken.members[options.size // 2].machine
    before, began, began_at = parts_fetched(), time.monotonic(), time.time()
    cluster.fault("kill", lost)
    client.manage("uncordon", spares)
    if options.declare:
        client.manage("declare-dead", [lost])
    eventually(lambda: have_served(options.replicas + 1), PATIENCE_S)
    took_s, noticed_s = max(served_at.values()) - began, client.get_start(broken.id).ended_at - began_at
    print(
        f"loss: given up after {noticed_s:.1f} s, whole {(took_s - noticed_s) / floor_s:.2f} floors later; "
        f"{parts_fetched() - before:.2f} parts fetched"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {
        "replicas": 6,
        "size": 16,
        "spare": 4,
        "part-bytes": 16 * 10**6,
        "link": 10**6,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--whole", action="store_true", help="give every member every file")
    parser.add_argument("--declare", action="store_true", help="declare the lost machine dead at once")
    options = parser.parse_args()
    with TemporaryDirectory(dir="/dev/shm") as folder:
        (runtimes := Path(folder, "runtimes.toml")).write_text(RUNTIMES)
        cluster = LocalCluster(Path(folder, "lab"))
        try:
            cluster.up(
                machines=options.replicas * options.size + options.spare,
                racks=options.replicas,
                link_bytes_per_s=options.link,
                disk_bytes_per_s=options.link,
                origin_bytes_per_s=2 * options.size * options.link,
                runtimes=str(runtimes),
            )
            with cluster.client() as client:
                publish(client, Path(folder, "source"), options)
                measure(cluster, client, options)
        finally:
            cluster.down()
