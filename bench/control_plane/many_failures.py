"""Correlated failures under load: how soon deployments are whole again, and what callers wait meanwhile.

Each case gets a new cluster, whose disks are full and as slow as its links. Six deployments use half of the
GPUs, and starts of small versions arrive on schedule. Every server checks its weights before it answers.
Run it with another release's Python, from this folder, to measure that release.

Usage: python -m bench.control_plane.many_failures [--seed N] {catalog,vanish,power,wipe,heal}...
"""

import argparse
import inspect
import itertools
import json
import math
import os
import re
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from typing import TypeVar
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

from tests.support.clusters.local import eventually
from tests.support.servers.crashable import run_at, write_runtimes, write_weights
from weightline.client import Client, ClusterFile, WeightlineError
from weightline.lab.cluster import LocalCluster
from weightline.records.views import StartView

T = TypeVar("T")
Figures = dict[str, object]

MACHINES, LINK, MODEL_BYTES, SMALL_BYTES = 24, 4_000_000, 32_000_000, 400_000
DEPLOYMENTS = {"d0": (12, 2), "d1": (8, 2), "d2": (6, 4), "d3": (4, 1), "d4": (2, 8), "d5": (12, 1)}
"""Replicas, and the GPUs of each. The number in the name is the priority."""
SMALL_VERSIONS, FILLERS = 5, 6
CONTROLLERS, AGENTS = ("c0", "c1", "c2"), tuple(f"m{index}" for index in range(MACHINES))
BOOTS_OVER_S, DEAD_AFTER_S, PATIENCE_S = 30, 20, 300


def insist(call: Callable[[], T]) -> T:
    while True:
        try:
            return call()
        except WeightlineError as error:
            if error.reason.code not in ("catalog_unavailable", "overloaded"):
                raise
            time.sleep(0.2)


class Storm:
    def __init__(self, cluster: LocalCluster, client: Client, options: argparse.Namespace) -> None:
        self._cluster, self._client, self._options, self._rng = cluster, client, options, Random(options.seed)
        self._ever_offered: set[tuple[str, str]] = set()
        self._gpus_a_start = 1

    def prepare(self, sources: Path) -> None:
        client = self._client
        sizes = dict.fromkeys([*DEPLOYMENTS, *(f"filler{index}" for index in range(FILLERS))], MODEL_BYTES)
        for name, size in (sizes | {f"small{index}": SMALL_BYTES for index in range(SMALL_VERSIONS)}).items():
            client.publish(f"{name}:1", write_weights(sources / name, size, self._rng), warm=0)
        for copies in (MACHINES // 2, 0):
            for index in range(FILLERS):
                client.warm(f"filler{index}:1", copies)
            eventually(lambda: len(list(client.copies())) >= FILLERS * MACHINES // 2 - 2, PATIENCE_S)
        has_priorities = "priority" in inspect.signature(client.scale).parameters
        for name, (replicas, gpus) in DEPLOYMENTS.items():
            ranking = {"priority": int(name[1:])} if has_priorities else {}
            client.scale(name, f"{name}:1", replicas, gpus=gpus, runtime="crashable", **ranking)
        self._whole_after(time.monotonic(), set())
        time.sleep(3 * MODEL_BYTES / LINK)

    @contextmanager
    def traffic(self, figures: Figures) -> Iterator[None]:
        """Adds the slowest 1% to `figures`. A start that is refused or ends is asked for again."""
        rng, done, began = Random(self._options.seed), threading.Event(), time.monotonic()

        def send() -> list[tuple[float, float]]:
            sent = []
            for due in itertools.count(began, 1 / self._options.rate):
                if done.wait(due - time.monotonic()):
                    break
                (index,) = rng.choices(range(SMALL_VERSIONS), [1 / (1 + n) for n in range(SMALL_VERSIONS)])
                sent.append(pool.submit(self._one_start, f"small{index}:1", due))
            return [each.result() for each in sent]

        with ThreadPoolExecutor(32) as pool:
            sending = pool.submit(send)
            try:
                yield
            finally:
                done.set()
                times = sending.result()
        for name, seconds in zip(("answer", "wait"), zip(*times, strict=True), strict=True):
            figures[f"p99 {name} s"] = round(sorted(seconds)[math.ceil(0.99 * len(seconds)) - 1], 2)
        figures["requests"] = len(times)

    def catalog(self) -> Figures:
        """Two servers crash every ten seconds, the first two as the majority goes."""
        replicas, back_s = self._replicas(), []
        victims = iter(self._rng.sample(replicas, len(replicas)))
        self._cluster.fault("kill", *CONTROLLERS[1:])
        with ThreadPoolExecutor(len(replicas)) as pool:
            for _ in range(self._options.away_s // 10):
                back_s += [pool.submit(_crash, start.endpoint) for start in itertools.islice(victims, 2)]
                time.sleep(10)
            answering = sum(bool(run_at(start.endpoint)) for start in replicas)
            self._cluster.fault("restart", *CONTROLLERS[1:])
        seconds = sorted(round(each.result(), 2) for each in back_s)
        return {
            "answering": f"{answering} of {len(replicas)}",
            "back after s: median, most": (seconds[len(seconds) // 2], seconds[-1]),
        }

    def vanish(self) -> Figures:
        gone = self._rng.sample(AGENTS, round(0.3 * MACHINES))
        first = self._lose(gone)
        time.sleep(10)
        rest = sorted({start.machine for start in self._replicas()})
        # With two, over a third of these machines is silent.
        return {"whole after s": first, "and after two more": self._lose(self._rng.sample(rest, 2))}

    def power(self, wipes: bool = False) -> Figures:
        cluster, before = self._cluster, self._replicas()
        cluster.fault("kill", *CONTROLLERS, *AGENTS)
        for name in AGENTS:
            cluster.wipe(name) if wipes else _drop_pages(cluster.layout.disk(name))
        began, gap_s = time.monotonic(), 0 if wipes else BOOTS_OVER_S / (MACHINES - 1)
        with ThreadPoolExecutor(MACHINES + 2) as pool:
            whole = pool.submit(self._whole_after, began, {start.id for start in before})
            boots = [pool.submit(cluster.fault, "restart", *CONTROLLERS)]
            for index, name in enumerate(self._rng.sample(AGENTS, MACHINES)):
                time.sleep(max(0.0, began + index * gap_s - time.monotonic()))
                boots.append(pool.submit(cluster.fault, "restart", name))
        for boot in boots:
            boot.result()
        time.sleep(1.5 * MODEL_BYTES / LINK)
        return {
            "whole after s": whole.result(),
            "copies in use": len({(start.machine, start.version) for start in self._replicas()}),
            "fetched": round(self._total("fetched_bytes_total") / MODEL_BYTES, 1),
            "read": round(self._total("reread_bytes_total") / MODEL_BYTES, 1),
        }

    def wipe(self) -> Figures:
        return self.power(wipes=True)

    def heal(self) -> Figures:
        """The last third has too little room for all replicas. Users try every endpoint of the past."""
        cut = self._rng.sample(AGENTS, 2 * MACHINES // 3)
        self._gpus_a_start = 0
        self._replicas()
        self._cluster.fault("cut", *cut)
        eventually(lambda: all(self._client.get_machine(name).state == "dead" for name in cut), PATIENCE_S)
        self._cluster.fault("heal", *cut)
        least, until = {name: count for name, (count, _) in DEPLOYMENTS.items()}, time.monotonic() + 30
        while time.monotonic() < until:
            self._replicas()
            answering = [name for name, endpoint in self._ever_offered if run_at(endpoint)]
            least = {name: min(count, answering.count(name)) for name, count in least.items()}
            time.sleep(0.1)
        return {"fewest serving": {name: f"{least[name]} of {each[0]}" for name, each in DEPLOYMENTS.items()}}

    def _one_start(self, version: str, due: float) -> tuple[float, float]:
        client, answered_s = self._client, math.inf
        while True:
            key = os.urandom(8).hex()
            (start,) = insist(lambda key=key: client.start(version, gpus=self._gpus_a_start, key=key))
            answered_s = min(answered_s, time.monotonic() - due)
            while start.state in ("queued", "placed"):
                time.sleep(0.1)
                start = insist(lambda id=start.id: client.get_start(id))
            waited_s = time.monotonic() - due
            insist(lambda id=start.id: client.stop([id]))
            if start.state == "running":
                return answered_s, waited_s
            time.sleep(0.5)

    def _replicas(self) -> list[StartView]:
        running = insist(lambda: list(self._client.starts(state="running")))
        replicas = [start for start in running if start.deployment and not start.reason]
        self._ever_offered |= {(start.deployment, start.endpoint) for start in replicas}
        return replicas

    def _whole_after(self, began: float, gone: set[str]) -> dict[str, float]:
        seconds: dict[str, float] = {}
        while len(seconds) < len(DEPLOYMENTS) and time.monotonic() < began + PATIENCE_S:
            names = [start.deployment for start in self._replicas() if start.id not in gone]
            for name in (name for name, (count, _) in DEPLOYMENTS.items() if names.count(name) >= count):
                seconds.setdefault(name, round(time.monotonic() - began, 1))
            time.sleep(0.2)
        for start in sorted(self._replicas(), key=lambda each: -each.running_at)[: self._options.explain]:
            why = self._client.explain(start.id)
            print(
                start.deployment,
                round(start.created_at - time.time()),
                why.seconds,
                *why.decisions,
                *why.delays,
            )
        return {name: seconds.get(name, math.inf) for name in DEPLOYMENTS}

    def _lose(self, machines: list[str]) -> float:
        gone, began = {s.id for s in self._replicas() if s.machine in machines}, time.monotonic()
        self._cluster.fault("kill", *machines)
        return max(self._whole_after(began, gone).values())

    def _total(self, counter: str) -> float:
        access, total = ClusterFile.load(self._cluster.layout.cluster_file), 0.0
        tls = HTTPSHandler(context=ssl.create_default_context(cafile=access.ca_file))
        for name in AGENTS:
            request = Request(f"{access.api[0]}/v1/metrics/agents/{name}")
            request.add_header("Authorization", f"Bearer {access.token}")
            with build_opener(ProxyHandler({}), tls).open(request) as reply:
                total += float(re.findall(rf"\nweightline_agent_{counter} (\S+)", reply.read().decode())[0])
        return total


def _crash(endpoint: str) -> float:
    """How long it took to answer again."""
    run_at(endpoint, "/crash")
    began = time.monotonic()
    with suppress(AssertionError):
        eventually(lambda: run_at(endpoint), 30)
        return time.monotonic() - began
    return math.inf


def _drop_pages(disk: Path) -> None:
    for path in filter(Path.is_file, disk.rglob("*")):
        with path.open("rb") as file:
            os.fsync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure(case: str, options: argparse.Namespace, folder: Path) -> Figures:
    cluster, figures = LocalCluster(folder / "lab"), {}
    try:
        cluster.up(
            machines=MACHINES,
            racks=4,
            disk_bytes=int(4.5 * MODEL_BYTES),
            link_bytes_per_s=LINK,
            disk_bytes_per_s=LINK,
            origin_bytes_per_s=2 * LINK,
            runtimes=write_runtimes(folder),
            **({"dead_after_s": DEAD_AFTER_S} if case == "heal" else {}),
        )
        with cluster.client() as client:
            storm = Storm(cluster, client, options)
            storm.prepare(folder / "sources")
            with storm.traffic(figures):
                figures |= getattr(storm, case)()
    finally:
        cluster.down()
    return figures


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=["catalog", "vanish", "power", "wipe", "heal"])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=float, default=4, help="starts a second")
    parser.add_argument("--away-s", type=int, default=180, help="how long the catalog is away")
    parser.add_argument("--explain", type=int, default=0, help="how many of the last replicas to explain")
    options = parser.parse_args()
    for case in options.cases:
        with TemporaryDirectory() as folder:
            print(case, json.dumps(measure(case, options, Path(folder))), flush=True)
