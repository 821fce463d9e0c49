"""Publishes, starts and purges on small disks, while the origin and its mirror take turns at failing.

    python -m tests.support.faults.mirrors --seed 1 [--only FAULT ...]

No start may fail or run on wrong bytes. Both stores must come to have every version, and none that is purged.
"""

import argparse
import shutil
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path
from random import Random
from tempfile import gettempdir

from tests.support.clusters.local import PATIENCE_S, eventually, sha256_of_files, write_model
from tests.support.faults.origin_damage import damage
from weightline.client import Client, State, WeightlineError
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder

STORES = "origin", "mirror"
FAULTS = (
    *(
        f"{how}:{store}"
        for how in ("kill", "pause", "cut", "alter", "shorten", "delete", "empty")
        for store in STORES
    ),
    "promote:mirror",
)
VERSIONS, STARTERS, SIZE = 24, 3, 4_000_000
STARTS_A_FAULT = 20
MENDED_WITHIN_S = 60.0
_UNDO = {"kill": "restart", "pause": "resume", "cut": "heal"}


class Run:
    def __init__(self, lab: LocalCluster, folder: Path, rng: Random) -> None:
        self.lab, self.folder, self.rng, self.client = lab, folder, rng, lab.client()
        self.violations: list[str] = []
        self.steady: dict[str, Path] = {}
        self.saved: dict[str, Path] = {}
        self.purged: list[Path] = []
        self.starts = 0
        self.stores: tuple[str, ...] = STORES
        self.ended, self.publishing = threading.Event(), threading.Lock()

    def publish(self, name: str) -> Path:
        source = write_model(self.folder / name, {"a.bin": SIZE // 4, "b.bin": SIZE * 3 // 4}, name)
        self.client.publish(name, source, warm=0)
        return source

    def keep_starting(self, client: Client, rng: Random) -> None:
        while not self.ended.is_set():
            (start,) = client.wait(client.start(name := rng.choice(sorted(self.steady)), gpus=0), PATIENCE_S)
            if start.state is not State.RUNNING:
                self.violations.append(f"a start of {name} is {start.state}: {start.reason}")
            elif sha256_of_files(start.model_dir) != sha256_of_files(self.steady[name]):
                self.violations.append(f"{name} runs on wrong bytes")
            client.stop([start.id])
            self.starts += 1

    def keep_publishing(self, rng: Random) -> None:
        """Each is repeated until the origin is back."""
        for name in (f"passing:{number}" for number in count()):
            if self.ended.wait(0.5):
                return
            with self.publishing:
                source = _insist(lambda name=name: self.publish(name))
                if rng.random() < 0.3:
                    self.saved[name] = source
                else:
                    _insist(lambda name=name: (self.client.retire(name), self.client.purge(name)))
                    self.purged.append(source)

    def inflict(self, fault: str) -> None:
        how, store = fault.split(":")
        if how == "promote":
            return self._promote()
        if how in _UNDO:
            self.lab.fault(how, store)
        else:
            # A version that has reached only one store so far has no second chance.
            with self.publishing:
                self.await_stores(f"before {fault}")
                self._harm(how, store)
        before = self.starts
        eventually(lambda: self.starts >= before + STARTS_A_FAULT or self.violations)
        if how in _UNDO:
            self.lab.fault(_UNDO[how], store)
        elif how != "empty":
            for name in self.steady:  # In place of the scrub, which waits until a version is an hour old.
                self.client.verify(version=name)
        with self.publishing:
            return self.await_stores(f"after {fault}")

    def _promote(self) -> None:
        with self.publishing:
            eventually(lambda: all(each.mirrored or each.purged for each in self.client.versions()))
            self.lab.fault("kill", "origin")
        self.client.promote_mirror("mirror")
        self.stores, starts, purges = ("mirror",), self.starts, len(self.purged)
        eventually(
            lambda: (self.starts > starts + STARTS_A_FAULT and len(self.purged) > purges) or self.violations
        )
        with self.publishing:
            self.await_stores("after the promotion")

    def _harm(self, how: str, store: str) -> None:
        folder = self.lab.layout.disk(store) / "objects"
        if how == "empty":
            self.lab.fault("kill", store)
            shutil.rmtree(folder)
            folder.mkdir()
            return self.lab.fault("restart", store)
        steady = _hashes_in(*self.steady.values())
        for name, hashed in sorted(sha256_of_files(folder).items()):
            if hashed in steady and self.rng.random() < 0.5:
                damage(folder / name, how)
        return None

    def await_stores(self, when: str) -> None:
        kept, gone = _hashes_in(*self.steady.values(), *self.saved.values()), _hashes_in(*self.purged)
        give_up_at = time.monotonic() + MENDED_WITHIN_S
        for store in self.stores:
            while True:
                try:
                    there = _hashes_in(self.lab.layout.disk(store) / "objects")
                except FileNotFoundError:
                    continue
                if kept <= there and gone.isdisjoint(there):
                    break
                if time.monotonic() > give_up_at:
                    counts = f"lacks {len(kept - there)} files, and has {len(gone & there)} that are purged"
                    return self.violations.append(f"{when}, the {store} {counts}")
                time.sleep(0.5)
        return None


def _hashes_in(*folders: Path) -> set[str]:
    return {hashed for folder in folders for hashed in sha256_of_files(folder).values()}


def _insist(call: Callable[[], object]) -> object:
    give_up_at = time.monotonic() + 2 * PATIENCE_S
    while True:
        try:
            return call()
        except WeightlineError as error:
            if error.reason.code != "origin_unavailable" or time.monotonic() > give_up_at:
                raise


def run(seed: int, faults: tuple[str, ...]) -> list[str]:
    rng = Random(seed)
    with scratch_folder(Path(gettempdir())) as folder, ThreadPoolExecutor(STARTERS + 1) as pool:
        lab = LocalCluster(folder)
        lab.up(machines=STARTERS, controllers=3, mirror=True, disk_bytes=4 * SIZE)
        played = Run(lab, folder / "models", rng)
        played.steady = {name: played.publish(name) for name in (f"steady:{n}" for n in range(VERSIONS))}
        load = [
            pool.submit(played.keep_starting, lab.client(), Random(rng.random())) for _ in range(STARTERS)
        ]
        load.append(pool.submit(played.keep_publishing, Random(rng.random())))
        try:
            for fault in sorted(rng.sample(faults, len(faults)), key=lambda each: "promote" in each):
                if not played.violations:
                    played.inflict(fault)
                    print(
                        f"{time.strftime('%X')} {fault}: {played.starts} starts, {len(played.purged)} purges"
                    )
        finally:
            played.ended.set()
        for each in load:
            each.result()
        return played.violations


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", nargs="+", choices=FAULTS, default=FAULTS)
    options = parser.parse_args()
    violations = run(options.seed, options.only)
    print(*(f"VIOLATION: {each}" for each in violations), f"violations: {len(violations)}", sep="\n")
    sys.exit(bool(violations))
