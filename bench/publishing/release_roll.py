"""From `publish --base` until every replica in every site serves the release, stage by stage.

    python -m bench.publishing.release_roll [--sites 4] [--machines 10] [--bytes 512MiB] [--link 125MB/s]

Releases take turns to come as a delta and as whole copies. Each disk holds just two releases, and works
at the link's rate. All replicas reload at once, and each hook reads and checks every byte. The cluster takes
up to 4 times `--bytes` of memory for each machine. The last line is the main figure.
"""

import argparse
import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from statistics import median

from blake3 import blake3

from bench.publishing.deltas import CHUNK, SETTLING_S, write_release
from tests.support.transfer.delta_codec import DeltaCodec
from weightline.client import Client, State
from weightline.lab.bench.runtimes import RELOADING_RUNTIME, write_digests, write_runtimes
from weightline.lab.bench.server import digest_of
from weightline.lab.blueprint import options_of_fleet
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.lab.weights import trained
from weightline.lab.workloads.fleet import Fleet, Site
from weightline.records.units import parse_bytes, parse_rate
from weightline.transfer.native import fastest

FILES = 4


def bare_rate(folder: Path, drift: float) -> float:
    """Bytes a second of one core that only rebuilds, hashes, writes, and hashes again as the hook does."""
    codec, bases = DeltaCodec(fastest()), [trained("bf16", CHUNK, seed, 0.0) for seed in range(64)]
    records = [codec.make(base, trained("bf16", CHUNK, seed, drift)) for seed, base in enumerate(bases)]
    chunk, times = memoryview(bytearray(CHUNK)), []
    for _ in range(5):
        with open(folder / "bare", "wb", buffering=0) as file:
            began = time.thread_time()
            for base, record in zip(bases, records, strict=True):
                codec.apply(base, record, chunk)
                blake3(chunk).digest()
                file.write(chunk)
                blake3(chunk).digest()
            times.append(time.thread_time() - began)
    os.unlink(folder / "bare")
    return CHUNK * len(bases) / median(times)


def roll(client: Client, version: str, replicas: int, saved: threading.Event) -> dict[str, float]:
    """When one site had been told, had the release pinned on every machine, and served it everywhere."""
    times, turned, served = {}, set(), set()
    with closing(client.events()) as events:
        saved.wait()
        client.update_deployment("chat", version=version, reload=True)
        times["told"] = time.monotonic()
        for start in events:
            if start.state is not State.RUNNING:
                raise SystemExit(f"{start.id} is {start.state}: {start.reason}")
            if start.reason and start.reason.cause == "reloading" and start.id not in turned:
                turned.add(start.id)
                times["pinned"] = time.monotonic()
            elif start.version == version and not start.reason:
                served.add(start.id)
            if len(served) == replicas:
                break
    return times | {"served": time.monotonic()}


def rest(clients: list[Client], most_s: float) -> float:
    """Stands for the minutes between two releases, but ends once every machine has its room ready."""
    began = time.monotonic()
    time.sleep(SETTLING_S)
    while time.monotonic() < began + most_s and not all(m.room_ready for c in clients for m in c.machines()):
        time.sleep(0.5)
    return time.monotonic() - began


def received(clients: list[Client]) -> int:
    time.sleep(2)
    return sum(machine.wire_bytes for client in clients for machine in client.machines())


def entered(client: Client) -> int:
    """Unlike a machine's `wire_bytes`, it includes what custody reads at the origin."""
    return sum(site.received_bytes for site in client.sites())


def measure(folder: Path, clients: list[Client], given: argparse.Namespace) -> None:
    machines, cores = given.sites * given.machines, len(os.sched_getaffinity(0))
    limit_s = machines * given.bytes / bare_rate(folder, given.drift) / cores
    print(f"a link or disk needs {given.bytes / given.link:.2f} s; {cores} cores need {limit_s:.2f} s")
    seconds: dict[str, list[float]] = {"delta": [], "whole": []}
    # The first three fill the disks.
    for number, way in enumerate(["first", "warm-up", "warm-up", *[*seconds] * given.runs]):
        version, base = f"chat:{number}", folder / f"release-{number - 1}"
        source = write_release(
            folder / f"release-{number}", FILES, given.bytes // FILES, number * given.drift
        )
        write_digests(folder, {version: digest_of(str(source))})
        if way == "first":
            clients[0].publish(version, source, warm=0)
            limits = {"runtime": RELOADING_RUNTIME, "max_unavailable": given.machines, "drain_s": 0}
            asked = [client.scale("chat", version, given.machines, **limits) for client in clients]
            list(map(Client.wait_for_deployment, clients, asked))
            continue
        if given.retain:
            clients[0].retain("chat", last=2)
        entered_before = entered(clients[0])
        rested_s = rest(clients, given.pause)
        options = {} if way == "whole" else {"base": f"chat:{number - 1}", "base_dir": base}
        options |= {"in_memory": True} if options and given.in_memory else {}
        before, saved = received(clients), threading.Event()
        with ThreadPoolExecutor(len(clients)) as pool:
            rolls = [pool.submit(roll, client, version, given.machines, saved) for client in clients]
            began = time.monotonic()
            try:
                clients[0].publish(version, source, warm=0, **options)
            finally:
                saved_at = time.monotonic()
                saved.set()
        last = {stage: max(each.result()[stage] for each in rolls) - saved_at for stage in rolls[0].result()}
        stages = ", ".join(f"{stage} {at_s:.2f} s" for stage, at_s in last.items())
        share = (received(clients) - before) / machines / given.bytes
        print(
            f"{way:8} rest {rested_s:.0f} s, publish {saved_at - began:.2f} s; "
            f"then {stages}; a machine received {share:.2%}, "
            f"and all sites {(entered(clients[0]) - entered_before) / given.bytes:.2f} copies",
            flush=True,
        )
        seconds.get(way, []).append(last["served"])
        shutil.rmtree(base)
    delta_s, whole_s = map(median, seconds.values())
    print(
        f"{delta_s:.2f} s from the save: {whole_s / delta_s:.1f} times sooner, "
        f"{limit_s / delta_s:.2f} of the cores' limit"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=4)
    parser.add_argument("--machines", type=int, default=10, help="in each site")
    parser.add_argument("--bytes", type=parse_bytes, default=512 << 20)
    parser.add_argument("--link", type=parse_rate, default=125e6, help="of each machine, disk and site")
    parser.add_argument("--round-trip", type=float, default=0.08, help="seconds between any two places")
    parser.add_argument("--drift", type=float, default=8e-8, help="the default changes 0.6%% of the values")
    parser.add_argument("--pause", type=float, default=20, help="the most seconds between releases")
    parser.add_argument("--in-memory", action="store_true", help="publish the deltas' releases so")
    parser.add_argument("--retain", action="store_true", help="purge all but two, on disks that hold three")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--scratch", type=Path, default=Path("/dev/shm"))
    given = parser.parse_args()
    room_bytes = int((3.4 if given.retain else 2.4) * given.bytes)
    fleet = Fleet(
        gpus=1,
        disk_bytes=room_bytes,
        page_cache_bytes=room_bytes,
        link_bytes_per_s=given.link,
        disk_bytes_per_s=given.link,
        origin_bytes_per_s=given.sites * given.link,
        sites=tuple(Site(f"s{n}", given.machines, wan_bytes_per_s=given.link) for n in range(given.sites)),
    )
    with scratch_folder(given.scratch) as folder, ExitStack() as exits:
        cluster, runtimes = LocalCluster(folder), str(write_runtimes(folder))
        cluster.up(**options_of_fleet(fleet), round_trip_s=given.round_trip, runtimes=runtimes)
        measure(folder, [exits.enter_context(cluster.client(site.name)) for site in fleet.sites], given)


if __name__ == "__main__":
    main()
