"""Makes the folder that every host of a full site needs: where each node runs, and the cluster's keys.

    python -m bench.fleet.plan SETUP --clients h0 --origin h1 --controllers h2 ... --machines h7 ...

The defaults are those of 2,000 machines with 3.8 TB and 80 Gbit/s each, with sizes and rates cut by 5,000.
A version's name ends in its size, and its bytes follow from that name and the plan's secret, so every host
can make and check them by itself.
"""

import argparse
import secrets
from functools import cached_property
from pathlib import Path
from random import Random

from bench.real_machines.trial import ONLY_SITE, ORIGIN, Node, Trial, parse_changes
from weightline.install.initialise import initialise
from weightline.lab.workloads.model import Model
from weightline.lab.workloads.parts import make_model

GPUS = 8
FULL_SIZE = 2000
"""Counts of replicas and rates of starts are given for so many machines."""
_BOOKKEEPING_BYTES = 40_000


class Plan(Trial, kw_only=True, dict=True):
    client_host: str
    origin_host: str
    controller_hosts: list[str]
    machine_hosts: list[str]
    per_host: int = 10
    per_rack: int = 40
    versions: int = 400
    least_bytes: int = 1_600_000
    most_bytes: int = 28_000_000
    disk_bytes: int = 760_000_000
    memory_bytes: int = 200_000_000
    fill: float = 0.9
    link_bytes_per_s: float = 2e6
    origin_bytes_per_s: float = 8e6
    client_processes: int = 12

    @cached_property
    def origin(self) -> Node:
        return Node(ORIGIN, "origin", ONLY_SITE, self.origin_host, 0, self.origin_bytes_per_s)

    @cached_property
    def controllers(self) -> list[Node]:
        return [
            Node(f"c{n}", "controller", ONLY_SITE, host, 0) for n, host in enumerate(self.controller_hosts)
        ]

    @cached_property
    def agents(self) -> list[Node]:
        places = [(host, slot) for slot in range(self.per_host) for host in self.machine_hosts]
        return [
            Node(f"m{n}", "agent", ONLY_SITE, host, slot, self.link_bytes_per_s, f"r{n // self.per_rack}")
            for n, (host, slot) in enumerate(places)
        ]

    @cached_property
    def nodes(self) -> dict[str, Node]:
        return {node.name: node for node in (self.origin, *self.controllers, *self.agents)}

    @cached_property
    def catalog(self) -> list[str]:
        """The most popular comes first."""
        rng, ratio = Random(self.secret), self.most_bytes / self.least_bytes
        return [f"model{n}-{int(self.least_bytes * ratio ** rng.random())}:v1" for n in range(self.versions)]

    @property
    def join_addresses(self) -> list[str]:
        return [node.address(1) for node in self.controllers]

    def scaled(self, count: float) -> float:
        return count * len(self.agents) / FULL_SIZE

    def model(self, version: str) -> Model:
        share = size_of(version) / self.most_bytes
        gpus = 1 if share < 0.2 else 2 if share < 0.45 else 4 if share < 0.8 else GPUS
        return make_model(version, size_of(version), gpus, Random(version))

    def held(self, agent: Node) -> list[str]:
        """What its disk begins with, the least recently used first.

        Three quarters of the versions are drawn by popularity, and a tenth have one or two copies.
        """
        rng, commons = Random(self.secret + agent.name.encode()), self.versions * 3 // 4
        rare = self.catalog[commons : self.versions * 85 // 100]
        own = [each for n, each in enumerate(rare) if agent in Random(each).sample(self.agents, 1 + n % 2)]
        room, drawn = self.disk_bytes * self.fill - sum(map(size_of, own)), []
        for rank in sorted(range(commons), key=lambda rank: rng.expovariate(1 / (rank + 1))):
            if (cost := size_of(self.catalog[rank]) + _BOOKKEEPING_BYTES) <= room:
                room -= cost
                drawn.append(self.catalog[rank])
        return own + drawn[::-1]


def size_of(version: str) -> int:
    return int(version.partition(":")[0].rpartition("-")[2])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("setup", type=Path, help="a new folder")
    for role, count in {"clients": None, "origin": None, "controllers": "+", "machines": "+"}.items():
        parser.add_argument(f"--{role}", nargs=count, required=True, metavar="HOST")
    parser.add_argument("--set", nargs="+", default=(), metavar="FIELD=VALUE", help="changes the plan")
    options = parser.parse_args()
    plan = Plan(
        client_host=options.clients,
        origin_host=options.origin,
        controller_hosts=options.controllers,
        machine_hosts=options.machines,
        secret=secrets.token_bytes(32),
        **parse_changes(options.set),
    )
    initialise(options.setup, plan.join_addresses, plan.origin.address(), {})
    plan.save(options.setup)


if __name__ == "__main__":
    main()
