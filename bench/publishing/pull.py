"""`pull` beside an agent's fetch of the same version from the same origin, in turns.

    python -m bench.publishing.pull --size 4GB --files 8

Each is timed until the bytes are verified and synced, with the processor seconds of its own process.
"""

import argparse
import shutil
import time
from pathlib import Path

import psutil

from bench.transfer.cold_start import write_model
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.records.units import parse_bytes


def measure(folder: Path, options: argparse.Namespace) -> None:
    write_model(folder / "model", options)
    lab = LocalCluster(folder)
    lab.up(machines=1, controllers=1, disk_bytes=2 * options.size * options.runs, link_bytes_per_s=None)
    agent = psutil.Process(lab.processes().own("m0").pid)
    with lab.client() as client:
        for run in range(options.runs):
            for path in (folder / "model").iterdir():
                with path.open("r+b") as file:
                    file.write(b"%d" % run)
            client.publish(version := f"m:{run}", folder / "model", warm=0, allow_incomplete=True)

            def pull(version: str = version) -> None:
                client.pull(version, folder / "pulled")

            def fetch(version: str = version) -> None:
                client.wait(client.start(version, runtime="pin"))
                while not all(copy.synced for copy in client.copies(version=version)):
                    time.sleep(0.02)

            for work, process in (pull, psutil.Process()), (fetch, agent):
                began, used = time.monotonic(), sum(process.cpu_times()[:2])
                work()
                used = sum(process.cpu_times()[:2]) - used
                print(f"{work.__name__} {time.monotonic() - began:.2f} s, {used:.2f} processor s")
            client.stop(version=version)
            shutil.rmtree(folder / "pulled")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--size", type=parse_bytes, default="4GB")
    parser.add_argument("--files", type=int, default=8)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"))
    options = parser.parse_args(namespace=argparse.Namespace(values="random"))
    with scratch_folder(options.dir) as folder:
        measure(folder, options)


if __name__ == "__main__":
    main()
