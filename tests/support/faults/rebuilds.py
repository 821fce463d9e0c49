"""A stream of releases in four sites, each published as a delta and started everywhere, with one fault.

    python -m tests.support.faults.rebuilds --seed 1 [--only FAULT ...]

It checks the bytes under every server, old and new, and what has entered each site.
"""

import argparse
import sys
from collections.abc import Iterator
from itertools import count
from pathlib import Path
from random import Random
from tempfile import gettempdir

from tests.support.clusters.local import PATIENCE_S, eventually, restart_agent, sha256_of_files
from tests.support.clusters.sites import MIXED, await_state, machines_of
from tests.support.faults.local import flip_byte
from tests.support.faults.origin_damage import damage
from tests.support.publish.deltas import nudged
from weightline.client import State
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.lab.weights import weights
from weightline.policy.agent import layout
from weightline.records.names import version_of
from weightline.records.views import StartView

NAMES = [site["name"] for site in MIXED]
SIZE = 32_000_000
FAULTS = {
    "none": 0.1,
    "new machines": 0.1,
    "skipped releases": 0.1,
    "damaged base": 0.1,
    "kill": 0.1,
    "delta altered": 1.5,
    "delta deleted": 1.5,
    "cut": 1.5,
    "region": 0.1,
}
"""With the most copies that may enter a site. A delta is about 0.015 of one."""
Entered = dict[str, dict[str, float]]
"""By fault and site, in copies."""


class Stream:
    def __init__(self, lab: LocalCluster, folder: Path, rng: Random) -> None:
        self._lab, self._folder, self._rng, self._numbers = lab, folder, rng, count()
        self._files = {name: weights("bf16", SIZE // 2, rng.getrandbits(30)) for name in ("a.bin", "b.bin")}
        self._machines = {machines_of(lab, site)[0]: site for site in NAMES}
        self._version = ""
        self.entered: Entered = {}
        self._publish()
        self._running = self._await(self._start(self._machines))

    def release(self, fault: str) -> Iterator[str]:
        """Yields the violations."""
        lab, base, machines = self._lab, self._version, dict(self._machines)
        victim = self._rng.choice(sorted(machines))
        for one in NAMES:
            for other in NAMES[:-1]:
                await_state(lab, one, other, "reachable")
        if fault == "skipped releases":
            for _ in range(3):
                self._publish()
        stored = set(lab.layout.disk("origin").rglob("*"))
        self._publish(["eu"] * (fault == "region"))
        uploads = [path for path in set(lab.layout.disk("origin").rglob("*data*")) - stored if path.is_file()]
        if fault == "new machines":
            self._machines = {name: site for site in NAMES for name in machines_of(lab, site)}
            # In one site, the only holder of the base has no use for the release itself.
            machines = {name: site for name, site in self._machines.items() if name != victim}
        elif fault == "region":
            machines = {name: site for name, site in machines.items() if site != "ohio"}
        elif fault == "damaged base":
            self._stop({victim: self._running.pop(victim)} if victim in self._running else {})
            flip_byte(lab.layout.disk(victim) / layout.copy_path(base) / "a.bin", SIZE // 5, quietly=True)
        elif fault.startswith("delta"):
            smallest = min(uploads, key=lambda path: path.stat().st_size)
            assert smallest.stat().st_size < SIZE / 20
            damage(smallest, "alter" if fault == "delta altered" else "delete")
        elif fault == "kill":
            self._slow_down(victim)
        starts = self._start(machines)
        if fault == "kill":
            self._kill_in_rebuild(victim)
        elif fault == "cut":
            lab.fault("cut", f"site:{machines[victim]}")
            self._await({name: each for name, each in starts.items() if machines[name] != machines[victim]})
            lab.fault("heal", f"site:{machines[victim]}")
        running = self._await(starts)
        for name, start in (*running.items(), *self._running.items()):
            if start.state is not State.RUNNING:
                yield f"{fault}: the start on {name} is {start.state}: {start.reason}"
            elif sha256_of_files(start.model_dir) != sha256_of_files(self._folder / start.version):
                yield f"{fault}: {name} serves wrong bytes as {start.version}"
        yield from self._check_traffic(fault, uploads)
        self._stop(self._running)
        self._running = running
        if fault == "region":
            self._version = base

    def _slow_down(self, name: str) -> None:
        """Until its next restart, a rebuild takes long enough to be interrupted."""
        config = self._lab.layout.config(name)
        config.write_text("transfer_cores = 0.1\n" + (usual := config.read_text()))
        restart_agent(self._lab, name, self._machines[name])
        config.write_text(usual)

    def _kill_in_rebuild(self, name: str) -> None:
        log = self._lab.layout.log(name)
        eventually(lambda: f'of the files of {self._version}"' in log.read_text())
        self._lab.fault("crash", name)
        print(f"killed {name}; it had finished:", f'fetched {self._version}"' in log.read_text(), flush=True)
        restart_agent(self._lab, name, self._machines[name])

    def _check_traffic(self, fault: str, uploads: list[Path]) -> Iterator[str]:
        def is_of_release(subject: str) -> bool:
            is_upload = "/data/" in subject and any(
                path.name.endswith(Path(subject).name) for path in uploads
            )
            return is_upload or version_of(subject) == self._version

        carried = [each for each in self._lab.crossed() if is_of_release(each.subject or "")]
        entered = {
            site: sum(each.bytes for each in carried if each.receiver == site) / SIZE for site in NAMES
        }
        print(f"{fault}: copies that entered:", *(f"{s} {n:.3f}" for s, n in entered.items()), flush=True)
        self.entered[fault] = entered
        if fault == "region" and entered["ohio"]:
            yield f"{self._version} entered ohio, which may not hold it"

    def _publish(self, only_in: list[str] | None = None) -> None:
        base, self._version = self._version, f"hot:{next(self._numbers)}"
        self._files = {n: nudged(data, 0.02, self._rng.getrandbits(30)) for n, data in self._files.items()}
        (source := self._folder / self._version).mkdir(parents=True)
        for name, data in (self._files | {"step.txt": self._version.encode()}).items():
            (source / name).write_bytes(data)
        options = {"base": base, "base_dir": self._folder / base} if base else {}
        with self._lab.client("paris") as client:
            client.publish(
                self._version, source, warm=0, only_in=only_in or [], allow_guest=["rented"], **options
            )

    def _start(self, machines: dict[str, str]) -> dict[str, StartView]:
        starts = {}
        for name, site in machines.items():
            with self._lab.client(site) as client:
                (starts[name],) = client.start(self._version, gpus=0, machine=name)
        return starts

    def _await(self, starts: dict[str, StartView]) -> dict[str, StartView]:
        settled = {}
        for name, start in starts.items():
            with self._lab.client(self._machines[name]) as client:
                try:
                    (settled[name],) = client.wait([start], PATIENCE_S)
                except TimeoutError:
                    settled[name] = client.get_start(start.id)
        return settled

    def _stop(self, starts: dict[str, StartView]) -> None:
        for name, start in starts.items():
            with self._lab.client(self._machines[name]) as client:
                client.stop(start.id)
                eventually(lambda: client.get_start(start.id).state is not State.STOPPING)  # noqa: B023


def run(seed: int, faults: tuple[str, ...]) -> tuple[list[str], Entered]:
    with scratch_folder(Path(gettempdir())) as folder:
        lab = LocalCluster(folder)
        lab.up(sites=MIXED, machines=2, controllers=1, round_trip_s=0.03, disk_bytes=int(3.5 * SIZE))
        stream = Stream(lab, folder / "models", Random(seed))
        return [violation for fault in faults for violation in stream.release(fault)], stream.entered


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", nargs="+", choices=FAULTS, default=tuple(FAULTS))
    options = parser.parse_args()
    violations, entered = run(options.seed, options.only)
    violations += [
        f"{fault}: too much entered a site"
        for fault in entered
        if max(entered[fault].values()) > FAULTS[fault]
    ]
    print(*(f"VIOLATION: {each}" for each in violations), f"violations: {len(violations)}", sep="\n")
    sys.exit(bool(violations))
