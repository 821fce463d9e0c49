"""Runs one node on a real host and breaks it from inside. Cuts and power loss come from outside.

It sets the host's clock and fills the node's file system, so it is for hosts that serve nothing else.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path
from random import Random

import psutil

from tests.support.faults.caller import WEIGHTLINE
from tests.support.faults.local import flip_byte
from tests.support.faults.nemesis import CLOCK_JUMPS_S, a_while_s
from tests.support.faults.record import Recorder, steady_clock

ORIGIN = {"crash": 2, "pause": 1, "set_clock": 1, "full_disk": 1}
CONTROLLER = ORIGIN | {"set_clock": 2, "kill_child": 1, "pause_child": 1}
AGENT = CONTROLLER | {"flip": 3}
REST_S = 40


class Host:
    def __init__(self, name: str, command: list[str], data: Path, record: Path, seed: int) -> None:
        self.name = name
        self.command = command
        self.data = data
        self.now = steady_clock(record)
        self.recorder = Recorder(record / f"host-{name}.jsonl", self.now)
        # Each life draws other faults.
        self.rng = Random(f"{seed} {name} {self.now():.0f}")
        self._filler = data.with_name("filler")
        self._old_disk = data.with_name("old-disk")

    def prepare_disk(self, faults_from: float, faults_until: float, cluster: Path) -> None:
        self._filler.unlink(missing_ok=True)
        if faults_from < self.now() < faults_until and self.name != "origin":
            self._boot_with_any_disk(cluster)

    def run(self, faults_from: float, faults_until: float) -> None:
        self._node = psutil.Popen(self.command)
        kinds = {"o": ORIGIN, "c": CONTROLLER, "m": AGENT}[self.name[0]]
        while True:
            self._watch(a_while_s(self.rng))
            self._shift_clock(0)  # Only now, so that a power loss can leave a node to start at a wrong time.
            self._watch(self.rng.uniform(0, 2 * REST_S))
            if faults_from < self.now() < faults_until:
                kind = self.rng.choices(list(kinds), list(kinds.values()))[0]
                with self.recorder.fault(kind, self.name), contextlib.suppress(psutil.NoSuchProcess):
                    getattr(self, kind)()

    def crash(self) -> None:
        self._node.kill()
        self._node.wait()
        time.sleep(a_while_s(self.rng))
        self._node = psutil.Popen(self.command)
        time.sleep(3)

    def pause(self) -> None:
        self._freeze(self._node)

    def kill_child(self) -> None:
        for child in self._a_child():
            child.kill()

    def pause_child(self) -> None:
        for child in self._a_child():
            self._freeze(child)

    def set_clock(self) -> None:
        """Every process on the host sees the jump. Half the time the node starts again under it."""
        self._shift_clock(self.rng.choice(CLOCK_JUMPS_S))
        if self.rng.random() < 0.5:
            with self.recorder.fault("crash", self.name):
                self.crash()
        time.sleep(a_while_s(self.rng))
        self._shift_clock(0)

    def full_disk(self) -> None:
        with self._filler.open("wb") as filler:
            size, step = 0, shutil.disk_usage(self.data).free
            while step >= 4096:
                try:
                    os.posix_fallocate(filler.fileno(), size, step)
                    size += step
                except OSError:
                    step //= 2
        time.sleep(a_while_s(self.rng))
        self._filler.unlink()

    def flip(self) -> None:
        paths = [Path(parent, name) for parent, _, names in os.walk(self.data / "copies") for name in names]
        for path in self.rng.sample(paths, min(3, len(paths))):
            with contextlib.suppress(FileNotFoundError):
                digest = flip_byte(path, self.rng.randrange(path.stat().st_size), quietly=False)
                self.recorder.note("damage", how="flip", machine=self.name, digest=digest[:16])

    def _boot_with_any_disk(self, cluster: Path) -> None:
        kind = self.rng.choice(["wipe", "old_disk", "own"])
        if kind == "own" or not self._old_disk.exists():
            shutil.rmtree(self._old_disk, ignore_errors=True)
            subprocess.run(["cp", "-a", "--sparse=always", self.data, self._old_disk], check=False)
        elif self.name[0] == "m" or _all_others_vote(cluster):
            with self.recorder.fault(kind, self.name):
                shutil.rmtree(self.data, ignore_errors=True)
                if kind == "old_disk":
                    self._old_disk.rename(self.data)

    def _watch(self, seconds: float) -> None:
        """A node that exits by itself is noted, and started again as a service manager would."""
        deadline = self.now() + seconds
        while self.now() < deadline:
            time.sleep(0.5)
            if self._node.poll() is not None:
                self.recorder.note("exit", node=self.name, status=self._node.returncode)
                self._node = psutil.Popen(self.command)

    def _shift_clock(self, offset_s: int) -> None:
        if abs(self.now() + offset_s - time.time()) > 1:
            time.clock_settime(time.CLOCK_REALTIME, self.now() + offset_s)

    def _freeze(self, process: psutil.Process) -> None:
        process.suspend()
        time.sleep(a_while_s(self.rng))
        process.resume()

    def _a_child(self) -> list[psutil.Process]:
        children = self._node.children()
        return self.rng.sample(children, min(1, len(children)))


def _all_others_vote(cluster: Path) -> bool:
    """Only then can this controller's disk be lost with no risk of losing most."""
    command = [*WEIGHTLINE, "catalog", "status", "--json", "--cluster", cluster]
    view = subprocess.run(command, capture_output=True, text=True).stdout
    return view.count('"state":"voting"') == view.count('"state":') - 1


def start_witness(record: Path, port: int, name: str, hosts: list[str]) -> None:
    subprocess.Popen([sys.executable, "-m", "tests.support.faults.witness", record, str(port), name, *hosts])
