"""A deployment that follows a stream of in-memory releases under `retain`, with one fault after each.

    python -m tests.support.faults.in_memory --seed 1 [--only FAULT ...]

It checks the bytes under every server, and what each machine has fetched, written and kept in memory.
"""

import argparse
import shutil
import sys
from collections.abc import Iterator
from contextlib import suppress
from itertools import count
from pathlib import Path
from random import Random
from tempfile import gettempdir

from tests.support.clusters.local import PATIENCE_S, eventually, restart_agent, sha256_of_files
from tests.support.faults.local import flip_byte
from tests.support.publish.deltas import nudged
from weightline.client import Client, State
from weightline.common.config import MEMORY_DIR
from weightline.lab.cluster import LocalCluster
from weightline.lab.disks import used_bytes
from weightline.lab.scratch import scratch_folder
from weightline.lab.weights import weights
from weightline.policy.agent import layout
from weightline.records.views import CopyView, StartView

SIZE = 16_000_000
MEMORY_BYTES = int(2.2 * SIZE)
MACHINES = ("m0", "m1")
FAULTS = (
    "none",
    "reload",
    "agent restarts",
    "power cut without the origin",
    "memory damaged",
    "memory emptied",
    "base damaged and power cut",
    "delta deleted and power cut",
    "reload",
)


class Stream:
    def __init__(self, lab: LocalCluster, client: Client, folder: Path, rng: Random) -> None:
        self._lab, self._client, self._folder, self._rng, self._numbers = lab, client, folder, rng, count()
        self._files = {name: weights("bf16", SIZE // 2, rng.getrandbits(30)) for name in ("a.bin", "b.bin")}
        self._version = ""
        self._baseless: set[str] = set()
        """The machines that must write the next release, since they could not make it again."""
        client.retain("hot", 1)
        self._roll(False)

    def release(self, fault: str) -> Iterator[str]:
        """Yields the violations."""
        client, victim = self._client, self._rng.choice(MACHINES)
        written = {each.name: each.written_bytes for each in client.machines()}
        self._roll(fault == "reload")
        for copy in self._copies():
            share = (client.get_machine(copy.machine).written_bytes - written[copy.machine]) / SIZE
            on_disk = copy.machine in self._baseless
            if copy.in_memory == on_disk or copy.custody > copy.synced or not on_disk < share < on_disk + 0.1:
                yield f"{fault}: {share:.1%} was written of {copy}"
        before = {start.id for start in self._serving()}
        lost = self._inflict(fault, victim)
        eventually(lambda: len({s.machine for s in self._serving() if s.id not in lost}) == len(MACHINES))
        eventually(lambda: len(self._copies()) == len(MACHINES))
        self._baseless = set()
        if fault.startswith("base damaged"):
            client.verify([victim])
            self._baseless = {copy.machine for copy in self._copies() if copy.in_memory} & {victim}
        if not before - lost <= {start.id for start in self._serving()}:
            yield f"{fault}: a server with a sound copy has stopped"
        if fault == "power cut without the origin":
            yield from (f"{fault}: {m.name} fetched" for m in client.machines() if m.wire_bytes > SIZE / 10)
            self._lab.fault("restart", "origin")
        for start in self._serving():
            if sha256_of_files(start.model_dir) != sha256_of_files(self._folder / start.version):
                yield f"{fault}: {start.machine} serves wrong bytes as {start.version}"
        for name in MACHINES:
            if used_bytes(memory_of(self._lab, name)) > MEMORY_BYTES:
                yield f"{fault}: {name} is over its memory"

    def _inflict(self, fault: str, victim: str) -> set[str]:
        """Returns the starts that it ends."""
        lab, copies = self._lab, self._lab.layout.disk(victim) / layout.COPIES
        own = lab.layout.disk(victim) / layout.copy_path(self._version)
        hit = MACHINES if fault == "power cut without the origin" else [victim]
        lost = {start.id for start in self._serving() if start.machine in hit}
        if fault == "agent restarts":
            restart_agent(lab, victim)
        elif fault == "power cut without the origin":
            eventually(lambda: self._client.get_version("hot:0").purged or self._version == "hot:1")
            lab.fault("kill", "origin")
        elif fault == "memory damaged":
            flip_byte(own / "a.bin", SIZE // 5, quietly=True)
        elif fault == "memory emptied":
            shutil.rmtree(memory_of(lab, victim))
        elif fault.startswith("base damaged"):
            for folder in copies.iterdir():
                if not (folder.is_symlink() or folder.name.endswith("~d")):
                    with suppress(FileNotFoundError):
                        flip_byte(folder / "a.bin", SIZE // 5, quietly=True)
        elif fault.startswith("delta deleted"):
            shutil.rmtree(f"{own}~d")
        if "power cut" in fault:
            lab.fault("power", *hit)
        elif fault.startswith("memory"):
            self._client.verify([victim])
        else:
            return set()
        return lost

    def _roll(self, reload: bool) -> None:
        base, self._version = self._version, f"hot:{next(self._numbers)}"
        self._files = {n: nudged(data, 0.02, self._rng.getrandbits(30)) for n, data in self._files.items()}
        (source := self._folder / self._version).mkdir(parents=True)
        for name, data in (self._files | {"step": self._version.encode(), "same": b"s" * 99_000}).items():
            (source / name).write_bytes(data)
        options = {"base": base, "base_dir": self._folder / base} if base else {}
        self._client.publish(self._version, source, warm=0, in_memory=True, **options)
        self._client.scale(
            "d", self._version, 2, gpus=8, max_surge=0, max_unavailable=2, drain_s=0, reload=reload
        )
        self._client.wait_for_deployment("d", PATIENCE_S)

    def _serving(self) -> list[StartView]:
        return [s for s in self._client.starts(deployment="d") if s.state is State.RUNNING]

    def _copies(self) -> list[CopyView]:
        return list(self._client.copies(version=self._version))


def memory_of(lab: LocalCluster, machine: str) -> Path:
    return Path(layout.memory_folder(str(lab.layout.disk(machine)), MEMORY_DIR))


def run(seed: int, faults: tuple[str, ...] = FAULTS) -> list[str]:
    with scratch_folder(Path(gettempdir())) as folder:
        lab = LocalCluster(folder)
        lab.up(machines=2, controllers=1, disk_bytes=int(2.6 * SIZE), memory_bytes=MEMORY_BYTES)
        with lab.client() as client:
            stream, violations = Stream(lab, client, folder / "models", Random(seed)), []
            for fault in faults:
                print(fault, flush=True)
                violations += stream.release(fault)
        lab.down()
        return violations + [
            f"{name} has left memory behind" for name in MACHINES if memory_of(lab, name).exists()
        ]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", nargs="+", choices=FAULTS, default=FAULTS)
    options = parser.parse_args()
    violations = run(options.seed, options.only)
    print(*(f"VIOLATION: {each}" for each in violations), f"violations: {len(violations)}", sep="\n")
    sys.exit(bool(violations))
