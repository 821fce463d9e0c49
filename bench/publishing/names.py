"""Times publishing, a purge and a small site's restore beside many names, on a live lab of several sites.

The other versions have at the origin all that a publish leaves but their files, and every site knows their
names. No site has imported them.
"""

import argparse
import asyncio
import os
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from hashlib import sha256
from itertools import count
from pathlib import Path

import psutil
from aetcd import rpc
from msgspec import json

from weightline.client.catalog import CatalogClient
from weightline.common.config import ControllerConfig, load
from weightline.controller.mesh import DECODER
from weightline.controller.messages import Submit
from weightline.etcd import codec, lasting
from weightline.etcd.client import Etcd
from weightline.lab.bench.widening import do_widening
from weightline.lab.blueprint import Kind
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.lab.workloads.summary import percentile
from weightline.net.channel import Channel, connect
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role
from weightline.origin import layout, uses
from weightline.origin.bucket import Bucket
from weightline.origin.register import Shelf, shelf_of
from weightline.records.commands import HearRulings
from weightline.records.manifests import MANIFEST_FORMAT, FileEntry, Manifest
from weightline.records.reasons import WeightlineError
from weightline.records.rulings import MOST_RULINGS, Taken
from weightline.records.sites import Site

FILE_BYTES = 100_000


class Fleet:
    def __init__(self, lab: LocalCluster, sites: list[str]) -> None:
        self.lab, self.sites, self._numbers = lab, sites, count()
        self.clients = {site: lab.client(site) for site in sites}
        self.controllers = {node.site: node for node in reversed(lab.nodes(Kind.CONTROLLER))}

    def config(self, site: str) -> ControllerConfig:
        return load(str(self.lab.layout.config(self.controllers[site].name)), ControllerConfig)

    def publish(self, site: str) -> str:
        (source := self.lab.layout.root / f"source-{(number := next(self._numbers))}").mkdir()
        (source / "weights.dat").write_bytes(os.urandom(FILE_BYTES))
        return self.clients[site].publish(f"new/model-{number}:v1", source, warm=0).version

    @contextmanager
    def measured(self, case: str, calls: int = 1) -> Iterator[None]:
        """The processor times are without those of etcd and of the links between the sites."""

        def spent_s() -> list[float]:
            return [sum(each.cpu_times()[:2]) for each in (psutil.Process(), *processes)]

        names = ("origin", *(self.controllers[site].name for site in self.sites))
        processes = [psutil.Process(self.lab.processes().own(name).pid) for name in names]
        began, before = time.monotonic(), spent_s()
        yield
        client, origin, *sites = (1000 * (a - b) / calls for a, b in zip(spent_s(), before, strict=True))
        took_s = time.monotonic() - began
        print(
            f"{case}: {took_s:.2f} s, {calls / took_s:.1f} a second; "
            f"processor ms for each: client {client:.0f}, origin {origin:.0f}, "
            f"busiest controller {max(sites):.0f}, all controllers {sum(sites):.0f}",
            flush=True,
        )


def until(holds: Callable[[], object], patience_s: float = 900) -> None:
    give_up_at = time.monotonic() + patience_s
    while time.monotonic() < give_up_at:
        with suppress(WeightlineError):
            if holds():
                return
        time.sleep(0.2)
    raise TimeoutError


def made_up(number: int, files: int) -> Manifest:
    hashes = (sha256(f"{number} {file}".encode()).hexdigest() for file in range(files))
    entries = (
        FileEntry(f"{at:05}.safetensors", 4 * 10**9, each, 2**22, each) for at, each in enumerate(hashes)
    )
    return Manifest(MANIFEST_FORMAT, f"other-{number // 10}:v{number % 10}", tuple(entries))


def add_names(fleet: Fleet, names: int, files: int) -> None:
    lab, home, facts = fleet.lab, fleet.sites[0], list[Taken]()
    cluster, folder = lasting.recall(fleet.config(home)).cluster, lab.layout.disk("origin") / "objects"
    lab.fault("kill", "origin")
    for manifest in (made_up(number, files) for number in range(names)):
        name, claim = manifest.version, layout.Claim(manifest, 1, 0, cluster, site=home, at=time.time())
        hold, hashes = f"{layout.holds_folder(name)}/{layout.new_id()}", [f.sha256 for f in manifest.files]
        empty = layout.saver_key(name, cluster), layout.saved_key(name, cluster), *uses.entries(hold, hashes)
        objects = dict.fromkeys((key := layout.version_key(name), layout.spare_key(key)), claim.encoded())
        for key, content in (objects | dict.fromkeys(empty, b"") | {hold: json.encode(hashes)}).items():
            (folder / key.replace("/", ",")).write_bytes(content)
        facts.append(claim.taken)
    lab.fault("restart", "origin")
    until(lambda: fleet.publish(home))
    asyncio.run(_spread(fleet, facts))


async def _spread(fleet: Fleet, facts: list[Taken]) -> None:
    """Over the controllers' own protocol, since the API takes only versions whose bytes exist."""
    lab, home, shelves = fleet.lab, fleet.sites[0], defaultdict(list)
    for fact in facts:
        shelves[shelf_of(fact.name)].append(fact)
    fleet_id = json.decode(lab.layout.site_records.read_bytes(), type=list[Site])[0].fleet
    for number, some in shelves.items():
        await Shelf(Bucket(fleet.config(home).origin), fleet_id, number).enter(some)
    own = (Path(fleet.config(home).credentials) / "ca.pem").read_bytes()
    folder = next(pem.parent for pem in lab.layout.configs.glob("**/nodes/*.pem") if pem.read_bytes() in own)
    credentials = Authority(folder).issue(lab.layout.configs / "loader", Role.CONTROLLER, "loader")
    leader = fleet.clients[home].cluster().leader
    address = next(node.addresses["nodes"] for node in lab.nodes(Kind.CONTROLLER) if node.name == leader)
    channel = await connect(address, credentials.client_context(), lambda: Channel(DECODER, None))
    for first in range(0, len(facts), MOST_RULINGS):
        some = tuple(facts[first : first + MOST_RULINGS])
        channel.send(Submit(0, f"once/{first}", HearRulings((), facts=some), keyless=True))
        await _await_names(fleet.config(home), first + len(some))
    channel.close()
    for site in fleet.sites:
        await _await_names(fleet.config(site), len(facts))


async def _await_names(config: ControllerConfig, least: int) -> None:
    etcd, (key, end) = Etcd(config), codec.prefix_range(codec.PREFIXES[Taken])
    counting = rpc.RangeRequest(key=key, range_end=end, count_only=True)
    async with asyncio.timeout(600):
        while (await etcd.call(etcd.kv.Range, counting, 30)).count < least:
            await asyncio.sleep(0.1)
    await etcd.close()


def publishes(
    fleet: Fleet, case: str, sites: list[str], run: Callable[[Callable, list[str]], object]
) -> None:
    def publish(site: str) -> None:
        began = time.monotonic()
        try:
            fleet.publish(site)
            waits.append(time.monotonic() - began)
        except WeightlineError as error:
            failures[error.reason.cause or error.reason.code] += 1

    waits, failures = list[float](), Counter[str]()
    with fleet.measured(case, len(sites)):
        run(publish, sites)
    shown = ", ".join(f"p{share:.0%} {percentile(waits or [0], share):.2f} s" for share in (0.5, 0.99))
    print(f"  {shown.replace('%', '')}; failed: {dict(failures) or 'none'}", flush=True)


def at_once(fleet: Fleet, options: argparse.Namespace) -> None:
    sites = [fleet.sites[index % len(fleet.sites)] for index in range(options.at_once)]
    for _ in range(3):
        with ThreadPoolExecutor(len(sites)) as pool:
            publishes(fleet, f"{len(sites)} at once", sites, lambda *work, pool=pool: list(pool.map(*work)))


def stream(fleet: Fleet, options: argparse.Namespace) -> None:
    publishes(fleet, f"{options.stream} as the lab does it", fleet.sites[:1] * options.stream, do_widening)


def purge(fleet: Fleet, _: argparse.Namespace) -> None:
    client = fleet.clients[site := fleet.sites[-1]]
    for _ in range(3):
        client.retire(name := fleet.publish(site))
        with fleet.measured("a purge"):
            assert client.purge(name).freed_bytes == FILE_BYTES


def restore(fleet: Fleet, _: argparse.Namespace) -> None:
    """The last site loses its controllers' disks. One of its versions is newer than its backup."""
    lab, client = fleet.lab, fleet.clients[site := fleet.sites[-1]]
    catalog = CatalogClient.from_file(lab.layout.cluster_file_of(site))
    catalog.back_up(backup := lab.layout.root / "catalog.backup")
    newer = fleet.publish(site)
    for node in (each for each in lab.nodes(Kind.CONTROLLER) if each.site == site):
        lab.fault("kill", node.name)
        lab.wipe(node.name)
        lab.fault("restart", node.name)
    time.sleep(4)
    with fleet.measured("a restore, to the first start"):
        catalog.restore(backup)
        assert newer in {each.version for each in client.versions(files=False, used_here=True)}
        until(lambda: client.wait(client.start(newer, gpus=0, runtime="pin"))[0].state == "running")


CASES = {case.__name__: case for case in (at_once, stream, purge, restore)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--sites", type=int, default=4)
    parser.add_argument("--controllers", type=int, default=1)
    parser.add_argument("--names", type=int, default=70_000)
    parser.add_argument("--files", type=int, default=19, help="of each of those")
    parser.add_argument("--round-trip", type=float, default=0.08)
    parser.add_argument("--at-once", type=int, default=64)
    parser.add_argument("--stream", type=int, default=1_500)
    options = parser.parse_args()
    sites = [f"s{number}" for number in range(options.sites)]
    with scratch_folder(Path("/dev/shm")) as folder:
        plan = [{"name": site, "machines": int(site == sites[-1])} for site in sites]
        (lab := LocalCluster(folder)).up(
            sites=plan, controllers=options.controllers, round_trip_s=options.round_trip
        )
        fleet = Fleet(lab, sites)
        until(lambda: fleet.publish(sites[0]))
        if options.names:
            add_names(fleet, options.names, options.files)
        for case in options.cases:
            CASES[case](fleet, options)


if __name__ == "__main__":
    main()
