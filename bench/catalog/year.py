"""Everyday calls on real controllers, when the site is new and after a year, and what the year has left.

    python -m bench.catalog.year [--days 365] [--machines 2000] [--census ROUNDS]

A day replaces 5% of the machines, and brings 288 releases and 27 adapters, which are all purged. The year's
machines and versions are put in over the controllers' own protocol, with no agents and no bytes.
`--census` instead plays so many rounds of all three in a simulation, and lists all that has grown.
"""

import argparse
import asyncio
import json
import os
import re
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from itertools import count, islice
from pathlib import Path

import psutil

from tests.support.clusters.local import eventually, write_model
from tests.support.simulation.ageing import growth
from weightline.client import WeightlineError
from weightline.common.config import ControllerConfig, load
from weightline.controller.mesh import DECODER
from weightline.controller.messages import Submit
from weightline.etcd import codec
from weightline.etcd.client import Etcd
from weightline.lab.blueprint import Kind
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.net.channel import Channel, connect
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role
from weightline.records.commands import Command, EnrolMachine, ForgetMachines, SaveVersion
from weightline.records.machines import Enrolment
from weightline.records.manifests import MANIFEST_FORMAT, FileEntry, Manifest

RELEASES_A_DAY, ADAPTERS_A_DAY, REPLACED_A_DAY = 288, 27, 0.05
BUSY_CORES = 0.5
FILES, TRIES, IDLE_S = 10, 7, 15


def manifest_of(version: str) -> Manifest:
    hashes = (os.urandom(32).hex() for _ in range(FILES))
    files = (
        FileEntry(f"model-{n:05}.safetensors", 10**9, each, 2**22, each) for n, each in enumerate(hashes)
    )
    return Manifest(MANIFEST_FORMAT, version, tuple(files))


class Site:
    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster, self.client, self._numbers = cluster, cluster.client(), count()
        self.nodes = cluster.nodes(Kind.CONTROLLER)
        self.configs = [load(str(cluster.layout.config(node.name)), ControllerConfig) for node in self.nodes]
        self.processes = [psutil.Process(cluster.processes().own(node.name).pid) for node in self.nodes]
        configs = cluster.layout.configs
        self._loader = Authority(configs / "authorities" / "nodes").issue(
            configs / "loader", Role.CONTROLLER, "loader"
        )

    async def send(self, commands: Iterable[Command]) -> None:
        """Each batch ends with an enrolment that shows when it is done, and is sent again until then."""
        etcd, commands = Etcd(self.configs[0]), iter(commands)
        while batch := list(islice(commands, 1000)):
            key = codec.key_of(Enrolment, mark := f"mark-{next(self._numbers)}")
            while not await etcd.get(key):
                with suppress(WeightlineError, OSError, TimeoutError):
                    leader = next(each for each in self.nodes if each.name == self.client.cluster().leader)
                    context = self._loader.client_context()
                    channel = await connect(
                        leader.addresses["nodes"], context, lambda: Channel(DECODER, None)
                    )
                    for command in (*batch, EnrolMachine(mark, os.urandom(16).hex())):
                        channel.send(Submit(0, f"once/{os.urandom(8).hex()}", command, keyless=True))
                    async with asyncio.timeout(30):
                        while not await etcd.get(key):
                            await asyncio.sleep(0.02)
                    channel.close()
        await etcd.close()

    def age(self, days: int, machines: int) -> None:
        # Names as a cloud gives them, which pack worst.
        names = [f"i-0{os.urandom(8).hex()}" for _ in range(round(days * machines * REPLACED_A_DAY))]
        asyncio.run(self.send(EnrolMachine(name, os.urandom(16).hex()) for name in names))
        for first in range(0, len(names), 2000):
            asyncio.run(self.send([ForgetMachines(tuple(names[first : first + 2000]))]))
        versions = [f"chat:old-{number}" for number in range(days * RELEASES_A_DAY)]
        versions += [f"adapter-{number}:1" for number in range(days * ADAPTERS_A_DAY)]
        saves = (SaveVersion(manifest_of(name), 1, 0, purged=True, retired=True) for name in versions)
        asyncio.run(self.send(saves))

    def cpu_s(self) -> float:
        return sum(sum(each.cpu_times()[:2]) for each in self.processes)

    def idle_cores(self) -> float:
        before = self.cpu_s()
        time.sleep(IDLE_S)
        return (self.cpu_s() - before) / IDLE_S

    def sent_to_a_new_agent(self) -> int:
        name = self.cluster.add(1).nodes[-1].name
        eventually(lambda: self.client.get_machine(name).state == "ready")
        sockets = subprocess.run(["ss", "-tinpHO"], capture_output=True, text=True, check=True).stdout
        own = (
            line for line in sockets.splitlines() if f"pid={self.cluster.processes().own(name).pid}," in line
        )
        return sum(int(each) for line in own for each in re.findall(r"bytes_received:(\d+)", line))

    def measure(self, label: str) -> None:
        client, seconds = self.client, dict[str, list[float]]()
        # After so many purges at once, controllers take minutes to look up who shares their files.
        for _ in range(40):
            if (idle := self.idle_cores()) < BUSY_CORES:
                break

        def timed(what: str, call: Callable[[], object]) -> None:
            began = time.monotonic()
            call()
            seconds.setdefault(what, []).append(time.monotonic() - began)
            time.sleep(1)

        for number in islice(self._numbers, TRIES):
            version, machine = f"chat:{number}", f"spare-{number}"
            source = write_model(self.cluster.layout.root / machine, {"weights": 100_000}, number)
            asyncio.run(self.send([EnrolMachine(machine, os.urandom(16).hex())]))
            timed("publish", partial(client.publish, version, source, warm=0))
            timed("retire", partial(client.retire, version))
            timed("purge", partial(client.purge, version))
            timed("forget", partial(client.manage, "forget", machine))
            timed("status", client.status)
        figures = {
            f"{what}_s": [round(f(each), 3) for f in (statistics.median, max)]
            for what, each in seconds.items()
        }
        lists = Path(self.configs[0].etcd_credentials).glob("*.json")
        figures |= {
            "idle_cores": round(idle, 3),
            "new_agent_kb": self.sent_to_a_new_agent() // 1000,
            "controller_mb": max(each.memory_info().rss for each in self.processes) // 10**6,
            "catalog_mb": asyncio.run(self._catalog_bytes()) // 10**6,
            "notes_kb": sum(each.stat().st_size for each in lists) // 1000,
        }
        print(label, json.dumps(figures), flush=True)

    async def _catalog_bytes(self) -> int:
        status = await (etcd := Etcd(self.configs[0])).status()
        await etcd.close()
        return status.dbSizeInUse


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--days", type=int, default=365)
    parser.add_argument("--machines", type=int, default=2000)
    parser.add_argument("--census", type=int, metavar="ROUNDS")
    options = parser.parse_args()
    if options.census:
        for path, rate in growth(options.census).items():
            print(f"{rate:6} a round  {path}")
        return
    with scratch_folder(Path(tempfile.gettempdir())) as folder:
        (cluster := LocalCluster(folder)).up(machines=1, controllers=3)
        try:
            (site := Site(cluster)).measure("new (median and worst)")
            site.age(options.days, options.machines)
            site.measure(f"after {options.days} days")
        finally:
            cluster.down()


if __name__ == "__main__":
    main()
