"""How closely the lab's links between sites keep to their rates and round trips, and what a site costs.

    python -m bench.sites.wan_links [--sites 12]

Every site has one controller and two machines.
"""

import argparse
import socket
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from statistics import median

import psutil

from weightline.lab.blueprint import Kind
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.lab.wan.calls import Via, ask
from weightline.net.channel import split_address

PATHS = ((1e6, 0.34), (12.5e6, 0.005), (125e6, 0.1))
"""A site's rate, and the round trip. One connection gets a tenth of the rate."""
SEND_FOR_S = 4.0
IDLE_FOR_S = 20.0


def open_connection(lab: LocalCluster, exits: ExitStack) -> tuple[socket.socket, socket.socket]:
    blueprint = lab.layout.read_blueprint()
    host, _ = split_address(blueprint.in_site("s1", Kind.CONTROLLER)[0].addresses["nodes"])
    with socket.create_server((host, 0)) as listener:
        address = ask(blueprint.carrier_of("s0"), Via("s0", f"{host}:{listener.getsockname()[1]}"), str)
        near = exits.enter_context(socket.create_connection(split_address(address)))
        return near, exits.enter_context(listener.accept()[0])


def share_of(rate: float, connections: int, lab: LocalCluster, round_trip_s: float) -> float:
    size = int(rate * SEND_FOR_S / connections)
    with ExitStack() as exits, ThreadPoolExecutor(2 * connections) as pool:
        pairs, data = [open_connection(lab, exits) for _ in range(connections)], bytes(size)
        began = time.monotonic()
        for _, far in pairs:
            pool.submit(far.sendall, data)
        list(pool.map(lambda pair: pair[0].recv(size, socket.MSG_WAITALL), pairs))
        return SEND_FOR_S / (time.monotonic() - began - round_trip_s / 2)


def measure_path(rate: float, round_trip_s: float) -> None:
    with scratch_folder(Path("/dev/shm")) as folder, ExitStack() as exits:
        lab, links = LocalCluster(folder), {"wan_bytes_per_s": int(rate), "flow_bytes_per_s": int(rate / 10)}
        lab.up(sites=2, machines=0, controllers=1, round_trip_s=round_trip_s, **links)
        (near, far), trips = open_connection(lab, exits), []
        for _ in range(9):
            began = time.monotonic()
            near.send(b".")
            far.send(far.recv(1))
            near.recv(1)
            trips.append(time.monotonic() - began)
        one, many = share_of(rate / 10, 1, lab, round_trip_s), share_of(rate, 16, lab, round_trip_s)
    print(
        f"{rate / 1e6:g} MB/s, {round_trip_s * 1000:g} ms: round trip {median(trips) * 1000:.1f} ms, "
        f"one connection {one:.3f} of its cap, 16 connections {many:.3f} of the site's"
    )


def measure_sites(sites: int) -> None:
    with scratch_folder(Path("/dev/shm")) as folder:
        lab, began = LocalCluster(folder), time.monotonic()
        nodes = {node.name: node.role for node in lab.up(sites=sites, machines=2, controllers=1).nodes}
        print(f"{sites} sites were up in {time.monotonic() - began:.1f} s")
        time.sleep(10)
        roles = {psutil.Process(each.pid): nodes[name] for each, name in lab.processes().find(nodes).items()}
        before = {process: sum(process.cpu_times()[:2]) for process in roles}
        time.sleep(IDLE_FOR_S)
        booting_s, idle_s, memory = Counter(), Counter(), Counter()
        for process, role in roles.items():
            booting_s[role] += before[process] / sites
            idle_s[role] += (sum(process.cpu_times()[:2]) - before[process]) / sites
            memory[role] += process.memory_full_info().pss / sites
    for role in memory:
        print(
            f"for each site, {role}: {booting_s[role]:.2f} s of a core until then, "
            f"{idle_s[role] / IDLE_FOR_S:.1%} of one when idle, {memory[role] / 1e6:.0f} MB"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, default=12)
    measure_sites(parser.parse_args().sites)
    for rate, round_trip_s in PATHS:
        measure_path(rate, round_trip_s)


if __name__ == "__main__":
    main()
