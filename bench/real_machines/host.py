"""One host's part in a trial. Run each step on every host, by whatever means you manage them, as root.

    python -m bench.real_machines.host SETUP ME WORK LOGS STEP...

SETUP is the folder that plan.py made, ME is this host's name there, and WORK is on the disk under test.
A step must have ended on all hosts before the next begins, except that `fill` may follow `check` at once.

    up              wire and start the nodes, and publish the versions that fill the disks
    fill [--alone]  start the agents anew on full disks; with --alone, no machine is a gateway
    burst NAME      time a burst of fresh data; with --kill-site, a site that feeds others dies halfway
    check NAME      hash every copy, and put the run's logs and counters into LOGS for report.py
    torrent NAME AT end Weightline, and have libtorrent move as much, from the Unix time AT
    down            end everything
"""

import argparse
import gzip
import json
import math
import os
import shutil
import subprocess
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from random import Random

import msgspec
import psutil

from bench.real_machines import wiring
from bench.real_machines.client import QUIET_S, Caller, client_of, stop_all, until
from bench.real_machines.plan import Plan
from bench.real_machines.trial import Node, has_exactly, original_in
from weightline.client import Client
from weightline.lab.bench.preloading import fill_disks
from weightline.lab.bench.runtimes import write_runtimes
from weightline.lab.workloads.model import Model
from weightline.policy.agent import layout

LOOK_AHEAD_S = 1.5
"""Who feeds is asked this much earlier, or a successor would be killed too."""
TORRENT_PORT = 5


class Host:
    def __init__(self, setup: Path, me: str, work: Path, logs: Path) -> None:
        self.plan, self.setup, self.me, self.work, self.logs = Plan.load(setup), setup, me, work, logs
        self.nodes = [node for node in self.plan.nodes if node.host == me]
        self.agents = [node for node in self.nodes if node.role == "agent"]
        self.routers = {wiring.router_of(node): node.site for node in self.nodes}
        self.is_caller = self.plan.of("origin")[0].host == me
        self.first_site = next(iter(self.plan.replicas))

    def up(self) -> None:
        wiring.wire(self.plan, self.nodes)
        shutil.rmtree(self.work, ignore_errors=True)
        (self.work / "runtimes").mkdir(parents=True)
        write_runtimes(self.work / "runtimes", with_hooks=False)
        for node in self.nodes:
            made = self.setup / (self.first_site if node.role == "origin" else node.site)
            if node.role == "agent":
                (self.work / node.name).mkdir()
                shutil.copy(made / "join.token", self.work / node.name)
            else:
                shutil.copytree(made / node.name.rpartition("-")[2], self.work / node.name)
            self._start(node)
        for model in self._old_models():
            self.plan.write(model, self.work / "originals" / model.version)
        if self.is_caller:
            Caller(self.plan, self.setup, self.work).prepare()

    def fill(self, alone: bool) -> None:
        for node in self.agents:
            wiring.kill_all_in(node.name)
            for folder in layout.STORE_FOLDERS:
                shutil.rmtree(self._store(node) / folder)
                (self._store(node) / folder).mkdir()
        self._revive_controllers()
        versions = (model.version for model in self._old_models())
        originals = {each: original_in(self.work / "originals" / each, each) for each in versions}
        held = {f"m{disk.machine}": disk.versions for disk in self.plan.workload.preload}
        fill_disks({self._store(node): [originals[v] for v in held[node.name]] for node in self.agents})
        os.sync()
        for node in self.nodes:
            os.truncate(self._log(node.name), 0)
        for node in self.agents:
            self._start(node, alone)
        self._start_meters()

    def burst(self, name: str, size: int | None, kill_site: bool, limit: float) -> None:
        if self.is_caller:
            burst = Caller(self.plan, self.setup, self.work).burst(name, size, limit, kill_site)
            (self.logs / f"{name}.burst.json.gz").write_bytes(gzip.compress(msgspec.json.encode(burst)))
            counted = (each for each in burst.replicas if burst.troubles.get(each.site) != "lost")
            waits = sorted((r.wait_s or math.inf) / self.plan.floor_s(burst.bytes, r.site) for r in counted)
            figures = " ".join(f"{waits[int(share * (len(waits) - 1))]:.3f}" for share in (0, 0.5, 0.99, 1))
            print(f"{name}: {len(waits)} replicas; least, median, p99, most: {figures}; {burst.troubles}")
        elif kill_site:
            self._strike(name)

    def check(self, name: str, size: int | None) -> None:
        model = self.plan.newcomer(name, size)
        folders = {node.name: self._store(node) / layout.copy_path(model.version) for node in self.agents}
        logs = {node.name: self._log(node.name).read_text(errors="replace") for node in self.nodes}
        self._save(
            name, {"logs": logs, "copies": self._check_copies(dict(self.plan.contents(model)), folders)}
        )

    def torrent(self, name: str, at: float, stay: float) -> None:
        """Nothing is evicted, encrypted, synced or launched. A machine knows its site's, and some others."""
        from bench.rivals import torrent_node

        self.down()
        model, rng = self.plan.newcomer(name), Random(name)
        content = {"weights": b"".join(data for _, data in self.plan.contents(model))}
        (seeded := self.work / "torrent/origin/model").mkdir(parents=True)
        (seeded / "weights").write_bytes(content["weights"])
        (torrent := self.work / "torrent/file").write_bytes(torrent_node.make_torrent(seeded))
        swarm = {site: self.plan.of("agent", site)[:count] for site, count in self.plan.replicas.items()}
        everyone = [node for nodes in swarm.values() for node in nodes]
        self._start_meters()
        running = {}
        for node in (*self.plan.of("origin"), *everyone):
            own = swarm.get(node.site, ()) if len(swarm) > 1 else ()
            count = math.ceil(torrent_node.PEERS / max(1, len(own)))
            peers = {*own, *rng.sample(everyone, min(count, len(everyone)))} - {node}
            if node in self.nodes:
                verb = "seed" if node.role == "origin" else "fetch"
                command = [verb, torrent, self.work / "torrent" / node.name, "--at", at, "--stay", stay]
                command += ["--listen", f"{node.inner_address}:{node.port + TORRENT_PORT}"]
                command += ["--link", self.plan.wan_bytes_per_s(node.site) or node.link_bytes_per_s]
                command += ["--swarm", *(peer.address(TORRENT_PORT) for peer in peers)]
                self._log(node.name).write_bytes(b"")
                running[node.name] = self._spawn(node.name, "bench.rivals.torrent_node", *command)
        for process in running.values():
            process.wait()
        folders = {each: self.work / "torrent" / each / "model" for each in running if each != "origin"}
        logs = {each: self._log(each).read_text(errors="replace") for each in running}
        copies = self._check_copies(content, folders)
        self._save(name, {"logs": logs, "copies": copies, "torrent_at": at, "bytes": model.bytes})
        shutil.rmtree(self.work / "torrent")

    def down(self) -> None:
        for space in (*(node.name for node in self.nodes), *self.routers):
            wiring.kill_all_in(space)
        for router in self.routers:
            wiring.set_uplink(router, True)

    def _start(self, node: Node, alone: bool = False) -> None:
        options = {"--dir": self.work / node.name}
        if node.role == "agent":
            options |= {
                "--join": ",".join(each.address() for each in self.plan.of("controller", node.site)),
                "--name": node.name,
                "--rack": node.rack,
                "--host": node.host,
                "--port": node.port,
                "--gateway": node.address(2) if node.is_gateway and not alone else "off",
                "--gpus": self.plan.workload.fleet.gpus,
                "--disk": self.plan.workload.fleet.disk_bytes,
                "--runtimes": self.work / "runtimes/runtimes.toml",
            }
        self._spawn(node.name, "weightline", node.role, *(f"{k}={v}" for k, v in options.items()))

    def _spawn(self, space: str, module: str, *arguments: object) -> subprocess.Popen:
        return wiring.spawn(self._log(space), wiring.inside(space), module, *arguments)

    def _start_meters(self) -> None:
        (self.work / "struck").write_text("")
        for router in self.routers:
            wiring.kill_all_in(router)
            self._log(router).write_bytes(b"")
            self._spawn(router, "bench.real_machines.meter")

    def _revive_controllers(self) -> None:
        """A site that died in mid-burst must not take that burst up again."""
        struck = (self.work / "struck").read_text().split() if (self.work / "struck").exists() else ()
        for node in self.nodes:
            if node.role == "controller" and node.name in struck:
                wiring.set_uplink(wiring.router_of(node), True)
                self._start(node)
                with client_of(self.setup, node.site) as client:
                    until(f"{node.site} to stop", lambda client=client: stop_all(client))

    def _strike(self, name: str) -> None:
        version, victims = f"{name}:1", []
        controllers = [node for node in self.nodes if node.role == "controller"]
        if not controllers:
            return
        with client_of(self.setup, self.first_site) as first:
            until(version, lambda: first.get_version(version))
            saved = first.get_version(version)
        at = saved.published_at + QUIET_S + self.plan.floor_s(saved.bytes, self.first_site) / 2
        clients = {node: client_of(self.setup, node.site) for node in controllers}
        before = {node: _flows(client) for node, client in clients.items()}
        time.sleep(max(0, at - LOOK_AHEAD_S - time.time()))
        routers = []
        for node, client in clients.items():
            if node.site == _top_feeder(before[node], _flows(client), saved.bytes):
                victims += (each for each in self.nodes if each.site == node.site)
                routers.append(wiring.router_of(node))
        time.sleep(max(0, at - time.time()))
        for router in routers:
            wiring.set_uplink(router, False)
        for node in victims:
            wiring.kill_all_in(node.name)
        (self.work / "struck").write_text(" ".join(node.name for node in victims))

    def _check_copies(self, content: dict[str, bytes], folders: dict[str, Path]) -> dict[str, bool]:
        """For each machine that has a copy, whether it has just the right files."""
        return {name: has_exactly(folder, content) for name, folder in folders.items() if folder.exists()}

    def _save(self, name: str, record: dict[str, object]) -> None:
        record |= {
            "cores": os.cpu_count(),
            "struck": (self.work / "struck").read_text().split(),
            "processor_s": {node.name: _processor_s(node.name) for node in self.nodes},
            "meters": {site: self._log(router).read_text() for router, site in self.routers.items()},
        }
        (self.logs / f"{name}.{self.me}.host.json.gz").write_bytes(gzip.compress(json.dumps(record).encode()))

    def _old_models(self) -> Iterable[Model]:
        names = {node.name for node in self.agents}
        held = {
            v for disk in self.plan.workload.preload if f"m{disk.machine}" in names for v in disk.versions
        }
        return (model for model in self.plan.workload.models if model.version in held)

    def _store(self, node: Node) -> Path:
        return self.work / node.name / "store"

    def _log(self, space: str) -> Path:
        return self.work / f"{space}.log"


def _flows(client: Client) -> dict[str, tuple[int, int]]:
    """What each site has had from the origin, and has sent."""
    return {site.name: (site.received_from.get("origin", 0), site.sent_bytes) for site in client.sites()}


def _top_feeder(before: dict[str, tuple[int, int]], now: dict[str, tuple[int, int]], size: int) -> str | None:
    """The first by name of the sites that read the origin and feed others."""
    busy = (s for s in now if all(b - a > size / 20 for a, b in zip(before[s], now[s], strict=True)))
    return min(busy, default=None)


def _processor_s(space: str) -> float:
    """Of the processes that still run there."""
    total = 0.0
    for pid in wiring.pids_in(space):
        with suppress(psutil.Error):
            total += sum(psutil.Process(pid).cpu_times()[:2])
    return round(total, 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name in ("setup", "me", "work", "logs"):
        parser.add_argument(name, type=str if name == "me" else lambda text: Path(text).absolute())
    commands = parser.add_subparsers(dest="step", required=True)
    steps = {name: commands.add_parser(name) for name in ("up", "fill", "burst", "check", "torrent", "down")}
    steps["fill"].add_argument("--alone", action="store_true")
    for name in ("burst", "check", "torrent"):
        steps[name].add_argument("name")
    for name in ("burst", "check"):
        steps[name].add_argument("--size", type=int, help="in bytes, if not the workload's")
    steps["burst"].add_argument("--kill-site", action="store_true")
    steps["burst"].add_argument("--limit", type=float, default=150, help="seconds until it is given up")
    steps["torrent"].add_argument("at", type=float)
    steps["torrent"].add_argument("--stay", type=float, default=80, help="seconds until it is ended")
    options = vars(parser.parse_args())
    host = Host(*(options.pop(name) for name in ("setup", "me", "work", "logs")))
    getattr(host, options.pop("step"))(**options)


if __name__ == "__main__":
    main()
