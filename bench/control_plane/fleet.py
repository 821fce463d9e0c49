"""Real controllers and etcd, with a full-size catalog and light agents."""

import asyncio
import itertools
import json
import multiprocessing
import os
import re
import shutil
import signal
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from multiprocessing.process import BaseProcess
from pathlib import Path
from random import Random
from typing import Any, ClassVar
from urllib.request import ProxyHandler, Request, build_opener

import psutil
from aetcd import rpc

from bench.control_plane.light_agent import LINK_BYTES_PER_S, Hardware, Share, run_share
from weightline.client import Client, ClusterFile, State
from weightline.common.config import ControllerConfig, load
from weightline.controller.mesh import DECODER
from weightline.controller.messages import Submit
from weightline.etcd.client import Etcd
from weightline.lab.blueprint import Kind
from weightline.lab.cluster import LocalCluster
from weightline.lab.cuts.switch import CUT_INBOUND, CUT_OUTBOUND
from weightline.net.channel import Channel, connect
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role
from weightline.origin import layout, uses
from weightline.records.commands import SaveVersion
from weightline.records.manifests import MANIFEST_FORMAT, FileEntry, Manifest
from weightline.records.reasons import WeightlineError
from weightline.records.views import StatusView

COPIES_A_MACHINE = 50
LIVE_VERSIONS = 400
FILES_A_VERSION = 20
WORKERS = 16
FIRST_RACK = -1
MACHINES_A_RACK = 40


@dataclass
class Fleet:
    cluster: LocalCluster
    client: Client
    machines: int
    sizes: dict[str, int]
    rng: Random
    up_s: float = 0.0
    workers: list[BaseProcess] = field(default_factory=list)
    hardware: ClassVar[Hardware] = Hardware()

    @staticmethod
    def size_of(rng: Random) -> int:
        return rng.randint(8, 140) * 10**9

    def before_machines_join(self) -> None:
        objects = self.cluster.layout.disk("origin") / "objects"
        # Otherwise the leader would spend minutes on indexing what follows, as it does once after an upgrade.
        self.wait_until(lambda _: any(objects.glob(f"{uses.COMPLETE}/*".replace("/", ","))))
        self.cluster.fault("kill", "origin")
        _stock(objects, self.sizes)
        self.cluster.fault("restart", "origin")
        asyncio.run(_save_versions(self))

    def __post_init__(self) -> None:
        self.rack_size = min(MACHINES_A_RACK, self.machines // 10)
        self.rare = list(self.sizes)[: self.rack_size]
        """Each is on one machine of the first rack, and nowhere else."""
        self._all = list(self.sizes)[self.rack_size :]
        self._live = self._all[-LIVE_VERSIONS:]
        self.most_popular = self._live[0]
        self._zipf = list(itertools.accumulate(1 / rank for rank in range(1, len(self._live) + 1)))

    def popular_version(self, among: int = LIVE_VERSIONS) -> str:
        return self.rng.choices(self._live[:among], cum_weights=self._zipf[:among])[0]

    def initial_copies(self, machine: int) -> list[str]:
        """Mostly by popularity, with a few old versions left over."""
        left_over = self.rare[machine : machine + 1] + self.rng.sample(self._all, 3)
        copies = dict.fromkeys(left_over + self.rng.sample(self._live, 2))
        while len(copies) < COPIES_A_MACHINE:
            copies |= dict.fromkeys(self.rng.choices(self._live, cum_weights=self._zipf, k=20))
        return list(copies)[:COPIES_A_MACHINE]

    def gate_file(self, group: int) -> Path:
        return self.cluster.layout.run / f"light-{group}.gate"

    def cut(self, groups: Iterable[int], cut: bool) -> None:
        """A group is FIRST_RACK, or the other machines of one worker."""
        for group in groups:
            with open(self.gate_file(group), "r+b") as gate:
                gate.write(bytes([CUT_INBOUND | CUT_OUTBOUND if cut else 0]))

    def restart_agents(self, workers: Iterable[int] = range(WORKERS)) -> None:
        """Each of their agents hangs up, and comes back as a new process after `DOWNTIME_S`."""
        for worker in workers:
            os.kill(self.workers[worker].pid, signal.SIGUSR1)

    def gpus_of(self, version: str) -> int:
        return 1

    def controllers(self) -> dict[str, psutil.Process]:
        processes = self.cluster.processes()
        return {
            node.name: psutil.Process(processes.own(node.name).pid)
            for node in self.cluster.nodes(Kind.CONTROLLER)
        }

    def urls(self) -> list[str]:
        return list(ClusterFile.load(self.cluster.layout.cluster_file).api)

    def metrics(self, url: str) -> bytes:
        token = ClusterFile.load(self.cluster.layout.cluster_file).token
        request = Request(f"{url}/metrics", headers={"Authorization": f"Bearer {token}"})
        with build_opener(ProxyHandler({})).open(request, timeout=10) as reply:
            return reply.read()

    def agents(self) -> dict[str, int]:
        """How many each controller serves."""
        return {
            node.name: int(re.findall(rb"\nweightline_agents (\d+)", self.metrics(url))[0])
            for node, url in zip(self.cluster.nodes(Kind.CONTROLLER), self.urls(), strict=True)
        }

    def etcd_statuses(self, make_leader: str | None = None) -> dict[str, Any]:
        async def ask() -> dict[str, Any]:
            members = {
                node.name: Etcd(load(str(self.cluster.layout.config(node.name)), ControllerConfig))
                for node in self.cluster.nodes(Kind.CONTROLLER)
            }
            statuses = {name: await etcd.status() for name, etcd in members.items()}
            for name, etcd in members.items():
                if make_leader and statuses[name].leader == statuses[name].header.member_id:
                    request = rpc.MoveLeaderRequest(targetID=statuses[make_leader].header.member_id)
                    await etcd.call(etcd.maintenance.MoveLeader, request, 5.0)
                await etcd.close()
            return statuses

        return asyncio.run(ask())

    def wait_until(self, holds: Callable[[StatusView], bool], timeout_s: float = 90) -> float:
        """Returns the seconds that it took."""
        began = time.monotonic()
        while time.monotonic() - began < timeout_s:
            with suppress(WeightlineError):
                if holds(self.client.status()):
                    return time.monotonic() - began
            time.sleep(0.2)
        raise TimeoutError(self.client.status())

    def stop_everything(self) -> None:
        for state in (State.QUEUED, State.PLACED, State.RUNNING):
            self.client.stop([start.id for start in self.client.starts(state=state)])
        self.wait_until(lambda status: not any(status.starts.values()))

    def wait_until_ready(self, timeout_s: float = 90) -> float:
        return self.wait_until(lambda status: status.machines.get("ready") == self.machines, timeout_s)


@contextmanager
def light_fleet(
    machines: int,
    versions: int,
    controllers: int,
    seed: int,
    keep_logs: Path | None,
    kubernetes: bool = False,
    kind: type[Fleet] = Fleet,
) -> Iterator[Fleet]:
    rng = Random(seed)
    sizes = {f"model-{i // 10}:v{i % 10}": kind.size_of(rng) for i in range(versions)}
    cluster = LocalCluster(tempfile.mkdtemp(prefix="weightline-control-plane-"))
    workers: list[BaseProcess] = []
    link = kind.hardware.link_bytes_per_s
    cluster.up(
        machines=0, controllers=controllers, link_bytes_per_s=link, origin_bytes_per_s=LINK_BYTES_PER_S
    )
    try:
        with cluster.client() as client:
            fleet = kind(cluster, client, machines, sizes, rng, workers=workers)
            fleet.before_machines_join()
            spawn = multiprocessing.get_context("spawn")
            together = spawn.Barrier(WORKERS + 1)
            fleet.gate_file(FIRST_RACK).write_bytes(b"\0")
            addresses = [node.addresses["nodes"] for node in cluster.nodes(Kind.CONTROLLER)]
            for worker in range(WORKERS):
                indexes = range(machines * worker // WORKERS, machines * (worker + 1) // WORKERS)
                fleet.gate_file(worker).write_bytes(b"\0")
                copies = {index: fleet.initial_copies(index) for index in indexes}
                gates = str(fleet.gate_file(worker)), str(fleet.gate_file(FIRST_RACK))
                settings = cluster.layout.configs, *gates, kubernetes, kind.hardware
                share = Share(copies, sizes, addresses, fleet.rack_size, *settings)
                workers.append(spawn.Process(target=run_share, args=(share, together)))
                workers[-1].start()
            together.wait()
            fleet.up_s = fleet.wait_until_ready(300)
            yield fleet
    finally:
        for process in workers:
            process.kill()
        cluster.down()
        if keep_logs:
            shutil.copytree(cluster.layout.logs, keep_logs, dirs_exist_ok=True)
        shutil.rmtree(cluster.layout.root)


def _stock(objects: Path, sizes: dict[str, int]) -> None:
    """Gives the origin what publishing would, so that the leader's audit finds nothing missing.

    A version's files are one sparse object, and its other objects are links to its claim.
    """

    def path(key: str) -> str:
        return f"{objects}/{key.replace('/', ',')}"

    for name, size in sizes.items():
        manifest, id, claim = _manifest(name, size), layout.new_id(), layout.version_key(name)
        Path(path(claim)).write_bytes(layout.Claim(manifest, 1).encoded())
        with open(path(layout.data_key(id)), "wb") as data:
            data.truncate(manifest.files[0].bytes)
        copies = (
            layout.StoredCopy(
                each.sha256, layout.Kind.STORED, id, each.bytes, each.chunk_bytes, each.digest
            ).key
            for each in manifest.files
        )
        for key in (layout.spare_key(claim), *copies):
            os.link(path(claim), path(key))
        Path(path(f"{layout.holds_folder(name)}/{id}")).write_text(
            json.dumps([each.sha256 for each in manifest.files])
        )


async def _save_versions(fleet: Fleet) -> None:
    """Over the controllers' own protocol, because the API accepts only versions whose bytes exist."""
    configs = fleet.cluster.layout.configs
    credentials = Authority(configs / "authorities" / "nodes").issue(
        configs / "loader", Role.CONTROLLER, "loader"
    )
    unsaved = dict(fleet.sizes)
    while unsaved:
        leader = fleet.client.cluster().leader
        address = next(
            node.addresses["nodes"] for node in fleet.cluster.nodes(Kind.CONTROLLER) if node.name == leader
        )
        channel = await connect(address, credentials.client_context(), lambda: Channel(DECODER, None))
        batch = list(itertools.islice(unsaved, 2000))
        for name in batch:
            channel.send(
                Submit(
                    0,
                    f"once/{name}",
                    SaveVersion(_manifest(name, unsaved[name]), gpus=fleet.gpus_of(name), warm=0),
                )
            )
        goal = len(fleet.sizes) - len(unsaved) + len(batch)
        with suppress(TimeoutError):
            await asyncio.to_thread(fleet.wait_until, lambda status, goal=goal: status.versions >= goal, 10)
            for name in batch:
                del unsaved[name]
        channel.close()


def _manifest(version: str, size: int) -> Manifest:
    rng = Random(version)
    files = tuple(
        FileEntry(
            f"model-{i:05}.safetensors",
            size // FILES_A_VERSION,
            rng.randbytes(32).hex(),
            2**20,
            rng.randbytes(32).hex(),
        )
        for i in range(FILES_A_VERSION)
    )
    return Manifest(MANIFEST_FORMAT, version, files)
