"""Callers in every site that contend for a few names, and record what they send and get."""

import hashlib
import shutil
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from random import Random

import msgspec

from tests.support.clusters.local import sha256_of_files, write_model
from tests.support.clusters.sites import MIXED, machines_of
from tests.support.faults.record import Entry, Recorder
from weightline.client import Client, State, WeightlineError
from weightline.lab.cluster import LocalCluster

SITES = {site["name"]: site for site in MIXED}
TRUSTED = [name for name, site in SITES.items() if not site.get("guest")]
TERMS = [((), ()), ((), ("rented",)), (("eu",), ()), (("ohio",), ("rented",))]
SHARED_BYTES, OWN_BYTES = 200_000, 1_500_000
DISK_BYTES = 6_000_000
NAME_LASTS_S = 3.0
NAMES_IN_PLAY = 5
RESIDENT = "resident:1"
"""It runs in a site through each cut."""


class Load:
    def __init__(self, lab: LocalCluster, recorder: Recorder, sources: Path) -> None:
        self.lab, self.over = lab, threading.Event()
        self.clients = {site: lab.client(site) for site in SITES}
        self._recorder, self._sources = recorder, sources
        self._lock, self._began = threading.Lock(), time.monotonic()

    def note(self, kind: str, **facts: object) -> None:
        with self._lock:
            self._recorder.note(kind, **facts)

    def call(
        self, site: str, what: str, version: str, make: Callable[[Client], object], **sent: object
    ) -> Entry:
        entry = {"site": site, "what": what, "version": version, "began": time.monotonic(), **sent}
        try:
            entry["reply"] = msgspec.to_builtins(make(self.clients[site]))
        except WeightlineError as error:
            entry["refusal"] = msgspec.to_builtins(error.reason)
        self.note("call", **entry)
        return entry

    def keep_calling(self, site: str, seed: str) -> None:
        rng = Random(seed)
        steps = [self.publish] * 4 + [self.start] * 6 + [self.show, self.scale, self.warm, self.remove] * 2
        while not self.over.wait(rng.expovariate(8)):
            step, newest = rng.choice(steps), int((time.monotonic() - self._began) / NAME_LASTS_S)
            age = rng.randrange(NAMES_IN_PLAY) + 2 * (step == self.remove)
            step(site, f"model:{max(0, newest + NAMES_IN_PLAY - age)}", rng)

    def publish(self, site: str, name: str, rng: Random) -> None:
        """Every version has one file in common with others, whatever their terms."""
        (only_in, guests), folder = rng.choice(TERMS), self._sources / rng.randbytes(8).hex()
        write_model(folder, {"shared.bin": SHARED_BYTES}, rng.randrange(2))
        write_model(folder, {"own.bin": OWN_BYTES}, f"{name} {rng.randrange(2)}")
        terms = {"only_in": only_in, "allow_guest": guests}
        self.call(
            site,
            "publish",
            name,
            lambda c: c.publish(name, folder, **terms),
            files=sha256_of_files(folder),
            **terms,
        )
        shutil.rmtree(folder)

    def show(self, site: str, name: str, rng: Random | None = None) -> Entry:
        return self.call(site, "show", name, lambda client: client.get_version(name))

    def start(self, site: str, name: str, rng: Random, patience_s: float = 3.0) -> Entry:
        started = self.call(site, "start", name, lambda client: client.start(name, gpus=0)[0])
        if "reply" in started and started["reply"]["state"] != State.REFUSED:
            id, until = started["reply"]["id"], time.monotonic() + patience_s
            while time.monotonic() < until and started.get("reply", {}).get("state") in (
                "queued",
                "placed",
                None,
            ):
                time.sleep(0.1)
                started = self.call(site, "look", name, lambda client: client.get_start(id))
            if started.get("reply", {}).get("state") == State.RUNNING:
                with suppress(OSError):
                    files = sha256_of_files(started["reply"]["model_dir"])
                    self.call(site, "read", name, lambda client: client.get_start(id), files=files)
            time.sleep(rng.uniform(0, 0.3))
            self.call(site, "stop", name, lambda client: client.stop([id]), id=id)
        return started

    def scale(self, site: str, name: str, rng: Random) -> None:
        deployment = rng.randbytes(4).hex()
        self.call(site, "scale", name, lambda c: c.scale(deployment, name, 0), id=deployment)
        time.sleep(rng.uniform(0, 1))
        self.call(site, "delete", name, lambda c: c.delete_deployment(deployment), id=deployment)

    def warm(self, site: str, name: str, rng: Random) -> None:
        self.call(site, "warm", name, lambda client: client.warm(name, 1))

    def remove(self, site: str, name: str, rng: Random) -> None:
        force = rng.random() < 0.1
        if "reply" in self.call(site, "retire", name, lambda c: c.retire(name, force=force), force=force):
            self.call(site, "purge", name, lambda c: c.purge(name, force=force), force=force)

    def watch_disks(self) -> None:
        """Notes the hash of every file that could be a version's own, whatever it is called."""
        seen: set[tuple[str, int, int]] = set()
        while not self.over.wait(0.3):
            for site in SITES:
                for machine in machines_of(self.lab, site):
                    with suppress(OSError):
                        for path in self.lab.layout.disk(machine).rglob("*"):
                            status = path.lstat()
                            stamp = machine, status.st_ino, status.st_mtime_ns
                            if status.st_size == OWN_BYTES and stamp not in seen:
                                self.note(
                                    "file", site=site, sha256=hashlib.sha256(path.read_bytes()).hexdigest()
                                )
                                seen.add(stamp)
