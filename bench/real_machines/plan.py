"""Makes the folder that every host of a trial needs: where each node runs, and the clusters' keys.

    python -m bench.real_machines.plan SETUP thousand --hosts h0 h1 ... --set machines=1080 busy_share=0.926
    python -m bench.real_machines.plan SETUP hundred-sites --hosts h0@eu h1@eu h2@us ...

The first host gets the origin, and asks for the bursts. With one site, the next three get a controller each,
and the rest share the machines. With several, each site lies on one host, in that host's region.
"""

import argparse
import dataclasses
import secrets
from collections import Counter
from itertools import cycle
from pathlib import Path
from random import Random

import msgspec

from bench.real_machines.trial import ONLY_SITE, ORIGIN, Node, Trial, parse_changes
from weightline.common import config
from weightline.install.initialise import initialise
from weightline.lab.workloads.model import Model, StartEvent, Workload
from weightline.lab.workloads.named import RECIPES
from weightline.lab.workloads.parts import make_model
from weightline.records.sites import Site


class Plan(Trial):
    workload: Workload
    nodes: list[Node]

    def of(self, role: str, site: str | None = None) -> list[Node]:
        return [node for node in self.nodes if node.role == role and site in (None, node.site)]

    @property
    def replicas(self) -> dict[str, int]:
        """By site, beginning with the one that publishes."""
        asked = {e.site or ONLY_SITE: e.replicas for e in self.workload.events if isinstance(e, StartEvent)}
        return {node.site: asked[node.site] for node in self.of("controller")}

    def wan_bytes_per_s(self, site: str) -> float | None:
        return next((each.wan_bytes_per_s for each in self.workload.fleet.sites if each.name == site), None)

    def floor_s(self, size: int, site: str) -> float:
        return size / self.workload.fleet.path_bytes_per_s(None if site == ONLY_SITE else site)

    def newcomer(self, name: str, size: int | None = None) -> Model:
        like = self.workload.models[-1]
        return make_model(f"{name}:1", size or like.bytes, like.gpus, Random(name), 0)


def place(workload: Workload, hosts: list[str]) -> list[Node]:
    fleet, nodes, slots = workload.fleet, [], Counter[str]()

    def add(name: str, role: str, site: str, host: str, *rest: object) -> None:
        nodes.append(Node(name, role, site, host, slots[host], *rest))
        slots[host] += 1

    add(ORIGIN, "origin", ORIGIN, hosts[0], fleet.origin_bytes_per_s)
    if not fleet.sites:
        for number, host in enumerate(hosts[1:4]):
            add(f"{ONLY_SITE}-c{number}", "controller", ONLY_SITE, host)
        for index, host in zip(range(fleet.machines), cycle(hosts[4:])):
            add(f"m{index}", "agent", ONLY_SITE, host, fleet.link_bytes_per_s, f"r{index % fleet.racks}")
    for site in fleet.sites:
        host = min(hosts[1:], key=slots.__getitem__)
        add(f"{site.name}-c0", "controller", site.name, host)
        for number, index in enumerate(site.indexes):
            rack, is_gateway = f"r{index % fleet.racks}", site.gateways is None or number < site.gateways
            add(f"m{index}", "agent", site.name, host, site.link_bytes_per_s, rack, is_gateway)
    return nodes


def install(plan: Plan, setup: Path, regions: dict[str, str], second_folder: str | None) -> None:
    """As `weightline init` does, with no rate given but a site's own link. The sites need no invitations."""
    origin: str | Path = plan.of("origin")[0].address()
    fleet, records = secrets.token_hex(8), []
    for site in plan.replicas:
        controllers, settings = plan.of("controller", site), {}
        if site != ONLY_SITE:
            region = regions[controllers[0].host] or None
            settings = {
                "site": site,
                "region": region,
                "wan_bytes_per_s": plan.wan_bytes_per_s(site),
            }
        hosts, folder = [node.address() for node in controllers], None if records else second_folder
        initialise(setup / site, hosts, origin, {}, folder, **settings)
        if site != ONLY_SITE:
            authority = (setup / site / "c0/credentials/ca.pem").read_text()
            addresses = tuple(node.address(1) for node in controllers)
            records.append(Site(site, region or "", False, False, authority, addresses, fleet=fleet))
            origin = setup / records[0].name / "c0"
    mirror = None
    for record in records:
        path = setup / record.name / "c0" / config.CONFIG_NAME
        table = msgspec.toml.decode(path.read_bytes())
        mirror = mirror or table["mirror"]
        path.write_bytes(msgspec.toml.encode(table | {"sites_file": "sites.json", "mirror": mirror}))
        path.with_name("sites.json").write_bytes(msgspec.json.encode(records))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("setup", type=Path, help="a new folder")
    parser.add_argument("workload", help="the name of a cold burst, in one site or in many")
    parser.add_argument("--hosts", nargs="+", required=True, metavar="HOST[@REGION]")
    parser.add_argument("--set", nargs="+", default=(), metavar="FIELD=VALUE", help="changes the workload")
    parser.add_argument("--mtu", type=int, default=9000, help="small packets cost the hosts processor time")
    parser.add_argument("--mirror", metavar="/FOLDER", help="the origin's second folder, on another disk")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    generator = dataclasses.replace(RECIPES[options.workload], **parse_changes(options.set))
    workload = generator.generate(options.workload, Random(options.seed))
    regions = dict(host.partition("@")[::2] for host in options.hosts)
    plan = Plan(workload, place(workload, list(regions)), secret=secrets.token_bytes(32), mtu=options.mtu)
    install(plan, options.setup, regions, options.mirror)
    plan.save(options.setup)
    print(f"{len(plan.nodes)} nodes, {sum(plan.replicas.values())} replicas")


if __name__ == "__main__":
    main()
