"""The lab of a run: a fleet of sites, or a lone cluster that an earlier release has made."""

import asyncio
import json
import os
import re
import sys
from pathlib import Path

import tomli_w

from tests.support.clusters.sites import MIXED
from tests.support.faults.caller import WEIGHTLINE, must
from tests.support.faults.checks.history import DEAD_AFTER_S
from tests.support.faults.in_memory import memory_of
from tests.support.faults.local import Local
from tests.support.faults.record import Entry, Recorder
from weightline.lab.cluster import LocalCluster
from weightline.lab.disks import used_bytes

DISK_BYTES, MEMORY_BYTES = 12_000_000, 5_000_000
MACHINES, GPUS = 4, 6
LINK_BYTES_PER_S = 4_000_000
LONE = "lone"
"""Stands in the record for a cluster that has no name."""


def _runtimes(record: Path) -> Entry:
    server = str(Path(__file__).with_name("server.py"))
    plain = {
        "command": [sys.executable, "-IS", server, str(record), "{host}", "{port}", "{manner}", "worker"],
        "params": {"manner": "obedient"},
        "ready": {"http": "/"},
    }
    copy = {"version": "{version}", "dir": "{dir}"}
    place = {"start": "{start_id}", "rank": "{rank}", "size": "{machines}"}
    hooked = plain | {
        "ready": {"http": "/", "ranks": "all"},
        "on_load": {"http": "/load", "json": copy | place},
        "on_attach": {"http": "/attach", "json": copy | {"name": "{name}"}},
        "on_detach": {"http": "/detach", "json": {"name": "{name}"}},
    }
    return {"plain": plain, "hooked": hooked, "prestarted": hooked | {"prestart": True}}


class Fleet(Local):
    def __init__(self, folder: Path, sites: int, release: Path | None) -> None:
        super().__init__(folder, 0, 0, "")
        self.lab = LocalCluster(self.home)
        chosen = [{"name": LONE}] if release else MIXED[-sites:]
        self.sites: dict[str, Entry] = {site["name"]: dict(site) for site in chosen}
        """Once it is up, each also has its `controllers` and `machines`."""
        self.trusted = [name for name, site in self.sites.items() if not site.get("guest")]
        self._old_env = os.environ | {"PYTHONPATH": str(release.resolve())} if release else None
        self._runtimes, self._old_runtimes = folder / "runtimes.toml", folder / "old-runtimes.toml"

    async def up(self) -> None:
        await must("ip", "link", "set", "lo", "up")
        await must("mount", "-t", "tmpfs", "none", "/dev/shm")
        runtimes = _runtimes(self.folder / "record")
        self._runtimes.write_text(tomli_w.dumps({"runtimes": runtimes}))
        self._old_runtimes.write_text(tomli_w.dumps({"runtimes": {"plain": runtimes["plain"]}}))
        await (self._make_old_cluster() if self._old_env else asyncio.to_thread(self._make_sites))
        await self._move_to_own_disks(self._old_env)
        for name, site in self.sites.items():
            nodes = json.loads(self.cluster_file_of(name).read_text())["nodes"]
            site["controllers"] = [node["name"] for node in nodes if node["role"] == "controller"]
            site["machines"] = [node["name"] for node in nodes if node["role"] == "agent"]
            self.controllers += site["controllers"]
            self.machines += site["machines"]
        self.not_upgraded = [*self.controllers, "origin", *self.machines] if self._old_env else []

    def _make_sites(self) -> None:
        self.lab.up(
            sites=list(self.sites.values()),
            machines=MACHINES,
            gpus=GPUS,
            disk_bytes=DISK_BYTES,
            memory_bytes=MEMORY_BYTES,
            link_bytes_per_s=LINK_BYTES_PER_S,
            wan_bytes_per_s=LINK_BYTES_PER_S,
            origin_bytes_per_s=LINK_BYTES_PER_S,
            round_trip_s=0.02,
            dead_after_s=DEAD_AFTER_S,
            runtimes=str(self._runtimes),
        )

    async def _make_old_cluster(self) -> None:
        options = f"--machines {MACHINES + 2} --gpus {GPUS} --disk {DISK_BYTES} --link {LINK_BYTES_PER_S}B/s"
        command = "up", "--dir", self.home, "--runtimes", self._old_runtimes, "--dead-after", DEAD_AFTER_S
        await must(*WEIGHTLINE, *command, *options.split(), env=self._old_env)

    def cluster_file_of(self, site: str) -> Path:
        return self.lab.layout.cluster_file_of(None if site == LONE else site)

    async def act(self, action: str, *nodes: str, env: dict[str, str] | None = None) -> None:
        """Each node is started by its own release."""
        if old := [node for node in nodes if node in self.not_upgraded and action == "restart"]:
            await super().act(action, *old, env=self._old_env)
        if new := [node for node in nodes if node not in old]:
            await super().act(action, *new, env=env)

    async def upgrade_next(self) -> None:
        config = self.config_of(node := self.not_upgraded.pop(0))
        config.write_text(config.read_text().replace(str(self._old_runtimes), str(self._runtimes)))
        await self.act("restart", node)

    def note_tracebacks(self) -> None:
        recorder = Recorder(self.folder / "record" / "logs.jsonl")
        for log in self.lab.layout.logs.glob("*.log"):
            for text in re.findall(r".*\nTraceback .*\n(?: .*\n)+.*", log.read_text(errors="replace")):
                recorder.note("traceback", node=log.stem, text=f"{text[:150]} ... {text[-600:]}")

    async def measure_disks(self, recorder: Recorder) -> None:
        while True:
            recorder.note("disks", cap=DISK_BYTES, used={m: self.used_bytes(m) for m in self.machines})
            if not self._old_env:
                used = {name: used_bytes(memory_of(self.lab, name)) for name in self.machines}
                recorder.note("disks", cap=MEMORY_BYTES, used=used)
            await asyncio.sleep(0.5)
