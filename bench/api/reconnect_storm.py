"""How soon controllers serve their load again after a fault, when every client comes back at once.

    python -m bench.api.reconnect_storm [--clients 2500] [--fault restart|pause] [--watch 30]

Three HTTPS controllers share the first allowed core, without raised priority. Stock clients run on up to five
others, and each lists the deployments about once in 5 s. The controllers log to stderr.
Needs `taskset` and `setpriv`.
"""

import argparse
import multiprocessing
import os
import random
import sys
import threading
import time
from collections.abc import MutableSequence
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil

from weightline.client import Client, WeightlineError
from weightline.install.initialise import initialise

PERIOD_S = 5.0
RAMP_S = 15
CALM_S = 10
PAUSE_S = 12
CONTROLLERS = ("c0", "c1", "c2")


def call_for_ever(
    cluster_file: Path, clients: int, core: int, served: MutableSequence[int], slot: int
) -> None:
    def call() -> None:
        time.sleep(random.uniform(0, RAMP_S))
        client = Client.from_file(cluster_file)
        while True:
            with suppress(WeightlineError):
                list(client.deployments())
                served[slot] += 1
            time.sleep(PERIOD_S * random.uniform(0.8, 1.2))

    os.sched_setaffinity(0, {core})
    for _ in range(clients):
        threading.Thread(target=call).start()


def launch(folder: Path, core: int) -> list[psutil.Process]:
    confined = ["taskset", "-c", str(core), "setpriv", "--bounding-set=-sys_nice", sys.executable]
    command = [*confined, "-m", "weightline", "controller", "--dir"]
    return [psutil.Popen([*command, folder / name]) for name in CONTROLLERS]


def with_children(controllers: list[psutil.Process]) -> list[psutil.Process]:
    return [each for controller in controllers for each in (controller, *controller.children(recursive=True))]


def kill(controllers: list[psutil.Process]) -> None:
    processes = with_children(controllers)
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.kill()
    psutil.wait_procs(controllers)


def rates(served: MutableSequence[int], seconds: int) -> list[int]:
    totals = [sum(served)]
    for _ in range(seconds):
        time.sleep(1)
        totals.append(sum(served))
    return [after - before for before, after in pairwise(totals)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=2500)
    parser.add_argument("--fault", choices=["restart", "pause"], nargs="+", default=["pause", "restart"])
    parser.add_argument("--watch", type=int, default=30, help="seconds after each fault")
    options = parser.parse_args()
    core, *others = sorted(os.sched_getaffinity(0))[:6]
    network = f"127.{random.randint(2, 250)}.{random.randint(2, 250)}"
    served = multiprocessing.RawArray("q", len(others))
    with TemporaryDirectory() as scratch:
        folder = Path(scratch) / "setup"
        initialise(folder, [f"{network}.{host}" for host in (1, 2, 3)], f"{network}.4", {})
        share, cluster_file = options.clients // len(others), folder / "cluster.json"
        callers = [
            multiprocessing.Process(target=call_for_ever, args=(cluster_file, share, other, served, slot))
            for slot, other in enumerate(others)
        ]
        controllers = launch(folder, core)
        try:
            with Client.from_file(cluster_file, timeout_s=120) as client:
                client.status()
            for caller in callers:
                caller.start()
            print("calls a second while clients arrive:", *rates(served, RAMP_S + CALM_S), flush=True)
            for fault in options.fault:
                if fault == "restart":
                    kill(controllers)
                    controllers = launch(folder, core)
                else:
                    paused = with_children(controllers)
                    for process in paused:
                        process.suspend()
                    time.sleep(PAUSE_S)
                    for process in paused:
                        process.resume()
                print(f"calls a second after the {fault}:", *rates(served, options.watch), flush=True)
        finally:
            for caller in filter(multiprocessing.Process.is_alive, callers):
                caller.kill()
            kill(controllers)


if __name__ == "__main__":
    main()
