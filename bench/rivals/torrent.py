"""libtorrent in bench/fanout.py: unencrypted, held to the same caps by its own limiter, with no rack caps.

A seed with the origin's rate stands in for the origin.
"""

import asyncio
import multiprocessing
import os
import threading
from collections.abc import Mapping
from multiprocessing.connection import Connection
from pathlib import Path
from urllib.parse import quote

import fanout
import libtorrent as lt
from torrent_node import PEERS, add_torrent, connect, make_torrent, open_session, swarm_settings

from rivals.planners import Planner
from weightline.protocol.config import AgentConfig
from weightline.protocol.gate import Gate
from weightline.records.manifests import Manifest
from weightline.records.reports import CopyWork, Phase


def seed_address(any_address: str) -> str:
    return f"{any_address.rpartition(':')[0]}:19999"


def torrent_path(folder: Path, version: str) -> Path:
    return folder / f"{quote(version, safe='')}.torrent"


class Fleet(fanout.Fleet):
    def __init__(self, workload, folder, options, exits) -> None:
        super().__init__(workload, folder, options, exits)
        self._folder, self._rates = folder, workload.fleet
        self._seed, theirs = multiprocessing.Pipe()
        self.processes["seed"] = multiprocessing.get_context("fork").Process(target=self._sow, args=(theirs,))
        self.processes["seed"].start()

    async def publish(self, name, source):
        self._seed.send((name, source))
        self._seed.recv()
        return await super().publish(name, source)

    def origin_bytes(self) -> float:
        self._seed.send(None)
        return self._seed.recv()

    def _sow(self, pipe: Connection) -> None:
        address, settings = (
            seed_address(self.peers["m0"].address),
            swarm_settings(self._rates.link_bytes_per_s),
        )
        session = open_session(address, self._rates.origin_bytes_per_s, **settings)
        while True:
            if message := pipe.recv():
                name, source = message
                torrent_path(self._folder, name).write_bytes(torrent := make_torrent(source))
                add_torrent(session, torrent, source.parent, seed=True)
            pipe.send(sum(handle.status().total_payload_upload for handle in session.get_torrents()))


class Tracker(Planner):
    """Introduces each machine once, to random others."""

    def design(self, version, receivers, holders, now):
        addresses = [each.peer.address for each in receivers.values()] + [p.address for p in holders.values()]
        plans = {}
        for index, (name, each) in enumerate(receivers.items()):
            if each.work is None and (version.name, name) not in self._sent:
                others = [address for address in addresses if address != each.peer.address]
                plans[name] = self.rng.sample(others, min(PEERS, len(others)))
                plans[name] += [seed_address(each.peer.address)] * (index + len(holders) < PEERS)
        return plans


class Torrent:
    """Stands in for Transfers, and for the one fetch that a machine makes."""

    def __init__(self, config: AgentConfig, gate: Gate) -> None:
        self._config = config
        self._folder = Path(config.dir)
        self._handle = None

    @property
    def fetched_bytes(self) -> int:
        return self._handle.status().total_payload_download if self._handle else 0

    async def start(self) -> None:
        link = self._config.link_bytes_per_s
        self._session = open_session(self._config.peer_address, link, **swarm_settings(link))

    def offer(self, *_: object) -> None:
        pass

    def fetch(self, manifest: Manifest, targets: Mapping[str, Path], *_: object) -> "Torrent":
        self._manifest, self._targets = manifest, targets
        torrent = torrent_path(self._folder.parent, manifest.version).read_bytes()
        self._handle = add_torrent(self._session, torrent, self._folder)
        self._ended = asyncio.Event()
        threading.Thread(target=self._watch, args=(asyncio.get_running_loop(),), daemon=True).start()
        return self

    def update(self, plan: list[str], urgent: bool) -> None:
        connect(self._handle, plan)

    def work(self) -> CopyWork:
        done_bytes = self._handle.status(0).total_done
        return CopyWork(self._manifest.version, Phase.FETCHING, done_bytes, self._manifest.bytes)

    async def wait(self) -> dict[str, bytes]:
        await self._ended.wait()
        for digest, file in self._manifest.distinct_files().items():
            os.link(self._folder / self._handle.status().name / file.path, self._targets[digest])
        return dict.fromkeys(self._targets, b"")

    async def close(self) -> None:
        pass

    def _watch(self, loop: asyncio.AbstractEventLoop) -> None:
        while not any(isinstance(alert, lt.torrent_finished_alert) for alert in self._session.pop_alerts()):
            self._session.wait_for_alert(1000)
        loop.call_soon_threadsafe(self._ended.set)
