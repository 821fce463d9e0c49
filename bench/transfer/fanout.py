"""Transfer alone: plays a cold-burst workload with one process a machine and no control plane.

    python -m bench.transfer.fanout standard-burst
    python -m bench.transfer.fanout killed-halfway --set machines=100 --trace
    bench/real_machines/links.sh 330 50 python -m bench.transfer.fanout standard-burst --namespaces

Times run from the request to the last byte being verified and written. All are checked again afterwards.
A burst that arrives at once also fetches on a tenth more machines, as the scheduler would, and its starts go
to those that finish first. `healthy` figures leave out the slow and the killed, and count all the others,
among them the spares that read the origin and may finish late.
"""

import argparse
import ast
import asyncio
import json
import multiprocessing
import os
import pkgutil
import signal
import socket
import ssl
import statistics
import subprocess
import sys
import time
import urllib.request
from collections import defaultdict
from contextlib import ExitStack
from dataclasses import replace
from multiprocessing.connection import Connection, wait
from pathlib import Path
from random import Random, SystemRandom

from bench.transfer import fanout_node
from weightline.common import config
from weightline.install.cluster import Installation
from weightline.lab.scratch import scratch_folder
from weightline.lab.synthetic import write_models
from weightline.lab.workloads.model import FaultEvent, StartEvent, Workload
from weightline.lab.workloads.named import RECIPES
from weightline.origin.store import Origin
from weightline.policy.fanout import Receiver
from weightline.publish.upload import upload
from weightline.records.plans import Peer
from weightline.records.versions import Version

REPLAN_S = 0.25
SILENT_AFTER_S = 2.0
"""How long the scheduler takes to miss a machine, and the time for which a failover takes it away."""


class Fleet:
    """The origin and the machines, as processes."""

    def __init__(
        self, workload: Workload, folder: Path, options: argparse.Namespace, exits: ExitStack
    ) -> None:
        fleet, rng = workload.fleet, SystemRandom()
        host = f"127.{rng.randint(2, 254)}.{rng.randint(0, 255)}.1"
        if options.namespaces:
            fanout_node.enter_namespace("store")
            host = socket.gethostbyname("store")
        self.origin_url = f"https://{host}:20000"
        install = Installation(folder / "config", [], self.origin_url)
        self.token = install.tokens.admin[0]
        cap = {} if options.namespaces else {"bytes_per_s": round(fleet.origin_bytes_per_s)}
        path = install.add_origin(folder / "origin", f"{host}:20000", far=fleet.far_origin, **cap)
        self.ca_file = str(path.with_name("credentials") / "ca.pem")
        origin = subprocess.Popen([sys.executable, "-m", "weightline.origin", path], stderr=subprocess.PIPE)
        exits.callback(origin.wait)
        exits.callback(origin.kill)
        self.peers, self.pipes, self.processes = {}, {}, {}
        exits.callback(self.stop)
        for index in range(fleet.machines):
            namespace = f"gpu{index + 1}" if options.namespaces else None
            address = socket.gethostbyname(namespace or host)
            peer = Peer(f"m{index}", f"r{index % fleet.racks}", f"{address}:{20001 + index}")
            # A slow machine caps itself in either case.
            capped = not namespace or fleet.link_of(index) < fleet.link_bytes_per_s
            path = install.add_agent(
                peer.name,
                folder / peer.name,
                controllers=(f"{host}:1",),
                rack=peer.rack,
                gpus=fleet.gpus,
                disk_bytes=fleet.disk_bytes,
                peer_address=peer.address,
                host=address,
                link_bytes_per_s=round(fleet.link_of(index)) if capped else None,
                rack_bytes_per_s=fleet.rack_bytes_per_s and round(fleet.rack_bytes_per_s),
                rack_link_file=str(folder / peer.rack),
                encrypt_transfers=not options.plain,
            )
            self.peers[peer.name] = peer
            self.pipes[peer.name], theirs = multiprocessing.Pipe()
            arguments = (path, options.engine, namespace, theirs, list(self.pipes.values()), options.verbose)
            self.processes[peer.name] = process = multiprocessing.get_context("fork").Process(
                target=fanout_node.main, args=arguments
            )
            process.start()
            theirs.close()
        origin.stderr.readline()
        for pipe in self.pipes.values():
            pipe.recv()

    def stop(self) -> None:
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.join()

    async def publish(self, name: str, source: Path) -> Version:
        origin = Origin(config.OriginAccess(url=self.origin_url, ca_file=self.ca_file), token=self.token)
        files = [(file.path, file.bytes, file.sha256) for file in await upload(str(source), origin)]
        return Version(name, await origin.complete_manifest(name, files), 1, 0.0)

    def origin_bytes(self) -> float:
        headers = {"authorization": f"Bearer {self.token}"}
        secure = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.ca_file))
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), secure)
        with opener.open(urllib.request.Request(f"{self.origin_url}/metrics", headers=headers)) as reply:
            lines = dict(line.rsplit(" ", 1) for line in reply.read().decode().splitlines())
        return float(lines["weightline_origin_sent_bytes_total"])


class Conductor:
    """Stands in for the scheduler: picks idle machines, calls the planner, and brings about the faults."""

    def __init__(self, workload: Workload, fleet: Fleet, options: argparse.Namespace) -> None:
        self.workload, self.fleet, self.options = workload, fleet, options
        # Not the workload's own seed, which would draw exactly its slow or killed machines first.
        self.idle = Random(f"receivers {options.seed}").sample(list(fleet.peers), len(fleet.peers))
        self.versions: dict[str, Version] = {}
        self.receivers: dict[str, dict[str, Receiver]] = defaultdict(dict)
        self.holders: dict[str, dict[str, Peer]] = defaultdict(dict)
        self.asked_at: dict[str, float] = {}
        self.waits: dict[str, float] = {}
        self.groups: list[tuple[int, list[str]]] = []
        self.struck_at: dict[str, float] = {}
        self.slow = {f"m{slow.machine}" for slow in workload.fleet.slow}
        self.flagged: set[str] = set()
        self.plans = 0
        self.longest_plan_s = self.away_until = 0.0
        self.elect()

    def elect(self) -> None:
        rates = self.workload.fleet
        self.planner = pkgutil.resolve_name(self.options.planner)(
            None if self.options.unknown_rates else rates.link_bytes_per_s, rates.rack_bytes_per_s
        )

    def seed(self, version: Version, source: Path) -> None:
        """Puts whole copies, or some of the files, on machines beforehand."""
        files = {file: source / file.path for file in version.manifest.files}
        whole = [self.idle.pop() for _ in range(self.options.holders)]
        self.holders[version.name] = {name: self.fleet.peers[name] for name in whole}
        part = dict(list(files.items())[: len(files) // 2])
        partial = self.idle[: round(self.options.share * len(self.idle))]
        for name in whole + partial:
            self.fleet.pipes[name].send(("hold", files if name in whole else part))
        for name in whole + partial:
            self.fleet.pipes[name].recv()

    def play(self, events: list[StartEvent | FaultEvent], limit_s: float) -> None:
        names = {pipe: name for name, pipe in self.fleet.pipes.items()}
        for pipe in names:
            pipe.send(("begin",))
        self.began = time.monotonic()
        zero, plan_at, trace_at = self.began - events[0].at_s, 0.0, 0.0
        while events or self.asked_at.keys() - self.waits.keys() - self.struck_at.keys() - self.slow:
            now = time.monotonic()
            if now > self.began + limit_s:
                break
            while events and zero + events[0].at_s <= now:
                event, plan_at = events.pop(0), 0.0
                self.start(event, zero + event.at_s) if isinstance(event, StartEvent) else self.strike(event)
            if now >= plan_at:
                plan_at = now + REPLAN_S
                self.plan(now)
            if self.options.trace and now >= trace_at:
                trace_at = now + 0.5
                self.trace(now)
            due = min(plan_at, zero + events[0].at_s) if events else plan_at
            time.sleep(max(min(due - time.monotonic(), 0.02), 0))
            for pipe in wait([pipe for pipe, name in names.items() if name not in self.struck_at], 0):
                self.hear(names[pipe], pipe)

    def start(self, event: StartEvent, at: float) -> None:
        count = min(event.replicas + event.replicas // 10, len(self.idle))
        chosen, self.idle = self.idle[:count], self.idle[count:]
        if chosen:
            self.groups.append((min(event.replicas, count), chosen))
        for index, name in enumerate(chosen):
            self.asked_at[name] = at
            urgent = index < event.replicas
            self.receivers[event.version][name] = Receiver(self.fleet.peers[name], urgent)
            self.tell(name, "fetch", self.versions[event.version].manifest, None, urgent)

    def strike(self, event: FaultEvent) -> None:
        kind, _, index = event.target.partition(":")
        if kind == "catalog":
            self.away_until = time.monotonic() + self.options.away
            self.elect()
        else:
            self.struck_at[f"m{index}"] = time.monotonic()
            number = signal.SIGSTOP if self.options.pause else signal.SIGKILL
            os.kill(self.fleet.processes[f"m{index}"].pid, number)

    def plan(self, now: float) -> None:
        if now < self.away_until:
            return
        silent = {name for name, at in self.struck_at.items() if now > at + SILENT_AFTER_S}
        for version, everyone in self.receivers.items():
            receivers = {name: each for name, each in everyone.items() if name not in silent}
            holders = {name: peer for name, peer in self.holders[version].items() if name not in silent}
            began = time.process_time()
            plans = self.planner.plan(self.versions[version], receivers, holders, now)
            self.longest_plan_s = max(self.longest_plan_s, time.process_time() - began)
            self.plans += len(plans)
            self.flagged |= self.planner.slow(version)
            for name, plan in plans.items():
                self.tell(name, "update", version, plan, receivers[name].urgent)

    def tell(self, name: str, *message: object) -> None:
        if name not in self.struck_at:
            self.fleet.pipes[name].send(message)

    def hear(self, name: str, pipe: Connection) -> None:
        match pipe.recv():
            case ("work", work):
                old = self.receivers[work.version][name]
                self.receivers[work.version][name] = Receiver(old.peer, old.urgent, work)
            case ("done", version, at):
                self.holders[version][name] = self.receivers[version].pop(name).peer
                self.waits[name] = at - self.asked_at[name]
            case other:
                raise SystemExit(f"{name}: {other}")

    def trace(self, now: float) -> None:
        unwell = self.slow | self.struck_at.keys()
        works = [r.work for group in self.receivers.values() for n, r in group.items() if n not in unwell]
        if works := [work for work in works if work]:
            link = self.workload.fleet.link_bytes_per_s
            paces = [round(rank([work.bytes_per_s / link for work in works], q), 2) for q in (0.01, 0.1, 0.5)]
            done = [round(rank([work.done_bytes / link for work in works], q), 2) for q in (0.01, 0.5, 0.99)]
            print(f"{now - self.began:5.1f} s  pace {paces}  done {done}  plans {self.plans}", end=" ")
            print(f" flagged {len(self.flagged)}  finished {len(self.waits)}", flush=True)

    def results(self, floor_s: float, origin_bytes: float) -> dict[str, object]:
        live = [pipe for name, pipe in self.fleet.pipes.items() if name not in self.struck_at]
        for pipe in live:
            pipe.send(("account",))
        accounts = [next(m[1] for m in iter(pipe.recv, None) if m[0] == "account") for pipe in live]
        waits = defaultdict(lambda: float("inf"), self.waits)
        healthy = [waits[name] for name in self.asked_at.keys() - self.slow - self.struck_at.keys()]
        starts = [w for count, names in self.groups for w in sorted(waits[name] for name in names)[:count]]
        size = sum(version.manifest.bytes for version in self.versions.values())
        figures = {
            "floor_s": floor_s,
            "starts_p99": rank(starts, 0.99) / floor_s,
            "starts_mean": statistics.fmean(starts) / floor_s,
            "healthy_p50": rank(healthy, 0.5) / floor_s,
            "healthy_p99": rank(healthy, 0.99) / floor_s,
            "healthy_max": max(healthy) / floor_s,
            "origin_copies": origin_bytes / size,
            "copies_into_a_rack": sum(a["cross_rack_bytes"] for a in accounts)
            / size
            / self.workload.fleet.racks,
            "cpu_s": sum(account["cpu_s"] for account in accounts),
            "peak_mb": max(account["peak_bytes"] for account in accounts) / 1e6,
            "loop_stall_s": max(account["stall_s"] for account in accounts),
            "plans": self.plans,
            "longest_plan_s": self.longest_plan_s,
            "slow_found": len(self.flagged & self.slow),
            "slow_wrongly": len(self.flagged - self.slow),
            "wrong_files": sum(account["wrong_files"] for account in accounts),
        }
        return {"workload": self.workload.name} | {name: round(value, 3) for name, value in figures.items()}


def rank(values: list[float], share: float) -> float:
    return sorted(values)[min(int(share * len(values)), len(values) - 1)]


def run(name: str, options: argparse.Namespace) -> dict[str, object]:
    changes = {key: ast.literal_eval(value) for key, value in (pair.split("=") for pair in options.set)}
    workload = replace(RECIPES[name], **changes, steady_per_s=0).generate(name, Random(options.seed))
    events = [event for event in workload.schedule() if event.at_s >= workload.measure_from_s]
    wanted = {event.version for event in events if isinstance(event, StartEvent)}
    models = [model for model in workload.models if model.version in wanted]
    rates = workload.fleet
    floor_s = max(
        models[0].bytes / rates.link_bytes_per_s, sum(m.bytes for m in models) / rates.origin_bytes_per_s
    )
    with scratch_folder(options.dir) as folder, ExitStack() as exits:
        fleet = pkgutil.resolve_name(options.fleet)(workload, folder, options, exits)
        conductor = Conductor(workload, fleet, options)
        for version, source in write_models(models, folder / "models").items():
            conductor.versions[version] = asyncio.run(fleet.publish(version, source))
            conductor.seed(conductor.versions[version], source)
        before = fleet.origin_bytes()
        conductor.play(events, events[-1].at_s - events[0].at_s + options.limit * floor_s)
        return conductor.results(floor_s, fleet.origin_bytes() - before)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("workload", help="the name of a cold burst, as in `weightline workload`")
    add("--set", action="append", default=[], metavar="FIELD=VALUE", help="changes a field of ColdBurst")
    add("--seed", type=int, default=0)
    add("--holders", type=int, default=0, help="machines that have the version already")
    add("--share", type=float, default=0.0, help="the share of machines that have half its files")
    add("--pause", action="store_true", help="freeze machines instead of killing them: no connection resets")
    add("--away", type=float, default=SILENT_AFTER_S, help="seconds without a planner once its leader dies")
    add("--unknown-rates", action="store_true", help="do not tell the planner how fast a link is")
    add("--namespaces", action="store_true", help="under real_machines/links.sh: the kernel caps the links")
    add("--plain", action="store_true", help="turn encryption off")
    add("--engine", default="weightline.transfer.service:Transfers")
    add("--planner", default="weightline.policy.fanout:Fanout")
    add("--fleet", default="__main__:Fleet")
    add("--limit", type=float, default=2.5, help="give up after this many floors")
    add("--dir", type=Path, default=Path("/dev/shm"))
    add("--trace", action="store_true", help="print percentiles of pace and progress as it goes")
    add("--verbose", action="store_true", help="show the machines' logs")
    options = parser.parse_args()
    print(json.dumps(run(options.workload, options)))


if __name__ == "__main__":
    main()
