"""Counts what a stream of releases writes to each machine's disk, with and without `--in-memory`.

    python -m bench.publishing.drive_wear [--mb 256] [--releases 32] [--changed 0.006]

The disks are full, and `retain` purges behind the stream. The kernel's own count for each agent stands beside
the agent's, so `--dir` must not be a tmpfs.
"""

import argparse
import statistics
import time
from pathlib import Path
from tempfile import gettempdir

from tests.support.clusters.local import eventually, publish, sha256_of_files
from tests.support.publish.deltas import nudged
from weightline.client import Client
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.lab.weights import weights
from weightline.records.views import StartView

MACHINES = ("m0", "m1")


def start_everywhere(client: Client, version: str) -> list[StartView]:
    return client.wait([client.start(version, gpus=0, machine=name, runtime="pin")[0] for name in MACHINES])


def written_by_agent(lab: LocalCluster, name: str) -> int:
    counts = Path(f"/proc/{lab.layout.pid(name).read_text().split()[0]}/io").read_text().split()
    return int(counts[counts.index("write_bytes:") + 1])


def measure(folder: Path, options: argparse.Namespace, in_memory: bool) -> str:
    size, lab, rate = options.mb * 10**6, LocalCluster(folder), options.disk_mb_per_s * 10**6
    lab.up(
        machines=2, controllers=1, disk_bytes=int(4.4 * size), memory_bytes=3 * size, disk_bytes_per_s=rate
    )
    data, waits = weights("bf16", size, 0), []
    with lab.client() as client:

        def counts() -> tuple[int, int]:
            by_kernel = sum(written_by_agent(lab, name) for name in MACHINES)
            return sum(each.written_bytes for each in client.machines()), by_kernel

        for number in range(4):
            publish(lab, f"filler:{number}", size, warm=0)
            client.stop([each.id for each in start_everywhere(client, f"filler:{number}")])
        client.retain("hot", 2)
        running: list[StartView] = []
        for number in range(options.releases + 1):
            data, source = nudged(data, options.changed, number), folder / f"release{number % 2}"
            source.mkdir(exist_ok=True)
            (source / "weights.bin").write_bytes(data)
            base = {"base": f"hot:{number - 1}", "base_dir": folder / f"release{1 - number % 2}"}
            client.publish(f"hot:{number}", source, warm=0, in_memory=in_memory, **base if number else {})
            began, old = time.monotonic(), running
            running = start_everywhere(client, f"hot:{number}")
            waits.append(time.monotonic() - began)
            eventually(lambda number=number: client.get_version(f"hot:{number}").copies == len(MACHINES))
            assert all(sha256_of_files(each.model_dir) == sha256_of_files(source) for each in running)
            if number:
                client.stop([each.id for each in old])
            else:
                before = counts()
        whole = size * options.releases * len(MACHINES)
        own, kernel = ((after - first) / whole for after, first in zip(counts(), before, strict=True))
    return (
        f"written: {own:.1%} by written_bytes, {kernel:.1%} by the kernel; "
        f"wait: median {statistics.median(waits[1:]):.2f} s, longest {max(waits[1:]):.2f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--mb", type=int, default=256)
    parser.add_argument("--releases", type=int, default=32)
    parser.add_argument("--changed", type=float, default=0.006)
    parser.add_argument("--disk-mb-per-s", type=int, default=250)
    parser.add_argument("--modes", nargs="+", choices=("memory", "disk"), default=("memory", "disk"))
    parser.add_argument("--dir", type=Path, default=Path(gettempdir()))
    options = parser.parse_args()
    for mode in options.modes:
        with scratch_folder(options.dir) as folder:
            print(f"{mode}: {measure(folder, options, mode == 'memory')}", flush=True)


if __name__ == "__main__":
    main()
