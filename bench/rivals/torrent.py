"""libtorrent in bench/transfer/fanout.py: unencrypted, held to the same caps by its own limiter.

A seed with the origin's rate stands in for the origin. libtorrent cannot share a cap between machines, so
where a rack's uplink is capped, each machine has an equal part of it.
"""

import asyncio
import multiprocessing
import os
import threading
from collections import Counter
from collections.abc import Mapping
from multiprocessing.connection import Connection
from pathlib import Path
from random import Random
from typing import NamedTuple
from urllib.parse import quote

import libtorrent as lt

from bench.rivals.planners import Planner
from bench.rivals.torrent_node import PEERS, add_torrent, connect, make_torrent, open_session, swarm_settings
from bench.transfer import fanout
from weightline.common.config import AgentConfig
from weightline.net.network import Network
from weightline.records.manifests import Manifest
from weightline.records.plans import Peer
from weightline.records.reports import CopyWork, Phase

FAR_PEERS = 2
"""Of a machine's peers, those in other racks, if the uplinks are narrow."""


class Plan(NamedTuple):
    addresses: list[str]
    uplink_bytes_per_s: int
    """This machine's part. 0 is no limit."""


def seed_address(any_address: str) -> str:
    return f"{any_address.rpartition(':')[0]}:19999"


def rack_address(address: str, rack: str) -> str:
    """Each rack has a host address of its own, by which a cap can tell near peers from far ones."""
    host, _, port = address.rpartition(":")
    return f"{host.rpartition('.')[0]}.{2 + int(rack[1:])}:{port}"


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
    """Introduces each machine once, to random others. Behind a narrow uplink, most are in its own rack."""

    def __init__(self, link_bytes_per_s, rack_bytes_per_s) -> None:
        super().__init__(link_bytes_per_s, rack_bytes_per_s)
        self.rng = Random(0)
        self._uplink = rack_bytes_per_s or 0

    def design(self, version, receivers, holders, now):
        peers = [each.peer for each in receivers.values()] + list(holders.values())
        sizes = Counter(peer.rack for peer in peers)
        plans = {}
        for index, (name, each) in enumerate(self.rng.sample(list(receivers.items()), len(receivers))):
            if each.work is None and (version.name, name) not in self._sent:
                me, share = each.peer, self._uplink / sizes[each.peer.rack]
                others = [peer for peer in peers if peer != me]
                if share:
                    chosen = self._some([p for p in others if p.rack == me.rack], PEERS - FAR_PEERS)
                    chosen += self._some([p for p in others if p.rack != me.rack], FAR_PEERS)
                else:
                    chosen = self._some(others, PEERS)
                # Machines that can each take less must be more, to keep the seed as busy.
                seed_peers = PEERS * max(1, self.link_bytes_per_s / share if share else 1)
                chosen += [seed_address(me.address)] * (index + len(holders) < seed_peers)
                plans[name] = Plan(chosen, round(share))
        return plans

    def _some(self, peers: list[Peer], count: int) -> list[str]:
        return [rack_address(p.address, p.rack) for p in self.rng.sample(peers, min(count, len(peers)))]


class Torrent:
    """Stands in for Transfers, and for the one fetch that a machine makes."""

    def __init__(self, config: AgentConfig, network: Network) -> None:
        self._config = config
        self._folder = Path(config.dir)
        self._handle = None

    @property
    def fetched_bytes(self) -> int:
        return self._handle.status().total_payload_download if self._handle else 0

    async def start(self) -> None:
        link = self._config.link_bytes_per_s
        address = rack_address(self._config.peer_address, self._config.rack)
        self._session = open_session(address, link, **swarm_settings(link))
        self._far = self._session.create_peer_class("other racks")
        everyone, host = 1 << lt.session.global_peer_class_id, address.rpartition(":")[0]
        classes = lt.ip_filter()
        classes.add_rule("0.0.0.0", "255.255.255.255", everyone | 1 << self._far)
        classes.add_rule(host, host, everyone)
        self._session.set_peer_class_filter(classes)

    def offer(self, *_: object) -> None:
        pass

    def fetch(self, manifest: Manifest, targets: Mapping[str, Path], *_: object) -> "Torrent":
        self._manifest, self._targets = manifest, targets
        torrent = torrent_path(self._folder.parent, manifest.version).read_bytes()
        self._handle = add_torrent(self._session, torrent, self._folder)
        self._ended = asyncio.Event()
        threading.Thread(target=self._watch, args=(asyncio.get_running_loop(),), daemon=True).start()
        return self

    def update(self, plan: Plan, urgent: bool) -> None:
        caps = dict.fromkeys(("upload_limit", "download_limit"), plan.uplink_bytes_per_s)
        self._session.set_peer_class(self._far, self._session.get_peer_class(self._far) | caps)
        connect(self._handle, plan.addresses)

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
