"""Random faults on real controllers while clients write. WEIGHTLINE_FAULT_SECONDS makes it a soak."""

import os
import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from tests.support.clusters.local import Up, eventually, publish
from weightline.lab.cluster import LocalCluster
from weightline.records.reasons import WeightlineError

SECONDS = float(os.environ.get("WEIGHTLINE_FAULT_SECONDS", "12"))
SEED = int(os.environ.get("WEIGHTLINE_FAULT_SEED", "1"))


def write(cluster: LocalCluster, acknowledged: list[str], done: threading.Event) -> None:
    with cluster.client() as client:
        while not done.wait(0.005):
            with suppress(WeightlineError):
                # Refused for their size, and recorded like any other start.
                acknowledged += [start.id for start in client.start("m:1", gpus=512)]


def break_things(cluster: LocalCluster, names: list[str], old_disks: Path) -> int:
    rng, faults, deadline = random.Random(SEED), 0, time.monotonic() + SECONDS
    unreliable = rng.sample(names, len(names) // 2)
    while time.monotonic() < deadline:
        faults += 1
        victims = rng.sample(names, rng.choice([1, 1, 1, 2, len(names)]))
        action = rng.choice(["kill", "kill", "kill", "crash", "pause", "cut", "cut-in", "cut-out"])
        cluster.fault(action, *victims)
        for name in sorted(set(victims).intersection(unreliable)) if action == "kill" else ():
            disk, copy = cluster.layout.disk(name), old_disks / f"{name}-{faults % 3}"
            if rng.random() < 0.5:
                shutil.rmtree(copy, ignore_errors=True)
                shutil.copytree(disk, copy)
            cluster.wipe(name)
            if older := rng.choice([None, *sorted(old_disks.glob(f"{name}-*"))]):
                shutil.copytree(older, disk, dirs_exist_ok=True)
        time.sleep(rng.uniform(0, 2.5))
        cluster.fault(
            {"kill": "restart", "crash": "restart", "pause": "resume"}.get(action, "heal"), *victims
        )
        # Often too short to recover, so that the next fault lands in the middle of a rejoin.
        time.sleep(rng.choice([0.1, 0.4, 1.0, 2.5, 4.0]))
    return faults


@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.timeout(SECONDS + 240)
def test_no_acknowledged_write_is_lost_and_no_operator_is_needed(up: Up, tmp_path: Path, size: int) -> None:
    cluster = up(machines=1, controllers=size)
    publish(cluster, "m:1")
    acknowledged: list[str] = []
    done = threading.Event()
    with ThreadPoolExecutor() as pool, cluster.client() as client:
        writers = [pool.submit(write, cluster, acknowledged, done) for _ in range(3)]
        try:
            faults = break_things(cluster, [f"c{i}" for i in range(size)], tmp_path)
            healed_at, before = time.monotonic(), len(acknowledged)
            eventually(lambda: len(acknowledged) > before)
            eventually(lambda: {each.state for each in client.cluster().controllers} == {"voting"})
        finally:
            done.set()
        for writer in writers:
            writer.result()
        print(
            f"{faults} faults, {len(acknowledged)} writes, whole {time.monotonic() - healed_at:.1f} s later"
        )
        assert {start.id for start in client.lookup(acknowledged)} == set(acknowledged)
