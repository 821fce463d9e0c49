"""How long a local cluster takes to accept a write, and to be whole, after faults on its controllers.

python -m bench.catalog.recovery DIR [CONTROLLERS] [ROUNDS]
"""

import argparse
import statistics
import time
from collections.abc import Callable
from contextlib import suppress

from tests.support.clusters.local import eventually, publish
from weightline.lab.cluster import LocalCluster
from weightline.records.reasons import WeightlineError

UNDO = {"kill": "restart", "pause": "resume", "cut": "heal"}


def seconds_until(call: Callable[[], object], since: float) -> float:
    def succeeds() -> bool:
        with suppress(WeightlineError):
            return bool(call())
        return False

    eventually(succeeds)
    return time.monotonic() - since


def main(folder: str, size: int, rounds: int) -> None:
    cluster, names = LocalCluster(folder), [f"c{i}" for i in range(size)]
    cluster.up(machines=1, controllers=size)
    try:
        publish(cluster, "m:1")
        client = cluster.client()
        for action, count in [(action, count) for action in UNDO for count in (1, size // 2 + 1, size)]:
            serving, whole = [], []
            for _ in range(rounds):
                leader = client.cluster().leader
                victims = sorted(names, key=lambda name: name != leader)[:count]
                cluster.fault(action, *victims)
                if count == 1:
                    serving.append(seconds_until(lambda: client.start("m:1", gpus=512), time.monotonic()))
                time.sleep(2.5)
                cluster.fault(UNDO[action], *victims)
                back = time.monotonic()
                if count > 1:
                    serving.append(seconds_until(lambda: client.start("m:1", gpus=512), back))
                states = lambda: {each.state for each in client.cluster().controllers}  # noqa: E731
                whole.append(seconds_until(lambda: states() == {"voting"}, back))  # noqa: B023
                time.sleep(0.5)
            figures = (f"{statistics.median(s):.1f} s (most {max(s):.1f})" for s in (serving, whole))
            print(f"{action} {count} of {size}: serving after {next(figures)}, whole after {next(figures)}")
    finally:
        cluster.down()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder")
    parser.add_argument("size", type=int, nargs="?", default=3, help="how many controllers")
    parser.add_argument("rounds", type=int, nargs="?", default=3)
    main(**vars(parser.parse_args()))
