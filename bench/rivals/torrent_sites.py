"""A workload's burst by libtorrent, across the links of a lab that has no machines of its own.

A seed takes the origin's address and rate. Each node knows every other one of its site, and the site as a
whole has as many connections to the outside as it takes to fill its link three times over. Nothing is
evicted, synced or launched, and faults are not played.
"""

import math
import time
from collections import defaultdict
from itertools import combinations
from pathlib import Path
from random import Random

from bench.rivals import torrent_node
from weightline.lab.blueprint import Kind, options_of_fleet
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.lab.wan.calls import Via, ask
from weightline.lab.workloads.fleet import ORIGIN, Fleet
from weightline.lab.workloads.model import StartEvent, Workload
from weightline.lab.workloads.summary import Traffic
from weightline.net.channel import split_address

PIECE_BYTES = 64 * 1024
FIRST_PORT = 31_000
GIVE_UP_S = 400.0


def swarm(workload: Workload, seed: int) -> tuple[dict[str, float], dict[str, Traffic]]:
    """When each site's last copy was whole, and each place's traffic."""
    fleet, rng = workload.fleet, Random(seed)
    counts = {e.site: e.replicas for e in workload.events if isinstance(e, StartEvent)}
    with scratch_folder(Path("/dev/shm")) as folder:
        lab = LocalCluster(folder)
        blueprint = lab.up(**options_of_fleet(fleet), machines=0)
        lab.fault("kill", ORIGIN, *(node.name for node in blueprint.of(Kind.CONTROLLER)))
        (model := folder / "seed" / "model").mkdir(parents=True)
        (model / "weights").write_bytes(rng.randbytes(workload.models[-1].bytes))
        torrent = torrent_node.make_torrent(model, PIECE_BYTES)
        origin, nodes = blueprint.of(Kind.ORIGIN)[0].addresses["http"], {}
        for site, count in counts.items():
            host, _ = split_address(blueprint.in_site(site, Kind.CONTROLLER)[0].addresses["nodes"])
            nodes |= {f"{host}:{FIRST_PORT + index}": site for index in range(count)}
        sessions, handles = [], {}
        for address in (origin, *nodes):
            is_seed = address == origin
            rate = fleet.origin_bytes_per_s if is_seed else blueprint.options.link_in(nodes[address])
            sessions.append(torrent_node.open_session(address, rate, **torrent_node.swarm_settings(rate)))
            place = model.parent if is_seed else folder / f"node-{len(sessions)}"
            handles[address] = torrent_node.add_torrent(sessions[-1], torrent, place, seed=is_seed)

        peers = defaultdict[str, list[str]](list)
        for node, other in _pairs(workload.fleet, nodes, origin, rng):
            peers[node].append(ask(blueprint.carrier_of(nodes[node]), Via(nodes[node], other), str))
        time.sleep(1)
        began_at, waits, pending = time.monotonic(), dict.fromkeys(counts, math.inf), {*nodes}
        for node, addresses in peers.items():
            torrent_node.connect(handles[node], addresses)
        while pending and time.monotonic() < began_at + GIVE_UP_S:
            time.sleep(0.1)
            before, pending = pending, {node for node in pending if not handles[node].status(0).is_seeding}
            for site in {*map(nodes.get, before)} - {*map(nodes.get, pending)}:
                waits[site] = time.monotonic() - began_at
        traffic = defaultdict[str, Traffic](Traffic)
        for each in lab.crossed():
            traffic[each.sender].sent_bytes += each.bytes
            traffic[each.receiver].received_bytes += each.bytes
        sessions.clear()
        return waits, traffic


def _pairs(fleet: Fleet, nodes: dict[str, str], origin: str, rng: Random) -> list[tuple[str, str]]:
    """Who dials whom. libtorrent keeps only one connection between two nodes."""

    def some(pairs: list[tuple[str, str]], bytes_per_s: float) -> list[tuple[str, str]]:
        return rng.sample(pairs, min(math.ceil(1.5 * bytes_per_s / fleet.flow_bytes_per_s), len(pairs)))

    every = list(combinations(nodes, 2))
    chosen = [(a, b) for a, b in every if nodes[a] == nodes[b]]
    for site in fleet.sites:
        leaving = [(a, b) for a, b in every if (nodes[a] == site.name) != (nodes[b] == site.name)]
        chosen += some(leaving, site.wan_bytes_per_s)
    return [*dict.fromkeys(chosen), *some([(node, origin) for node in nodes], fleet.origin_bytes_per_s)]
