"""Times the catalog alone, on three real etcd members.

    python -m bench.catalog.store commits|size|failover

The supervisors and images share one event loop, so its pauses add up.
"""

import argparse
import asyncio
import logging
import os
import random
import signal
import statistics
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from time import monotonic

import uvloop

from tests.support.catalog.replicas import Replicas, note, running_replicas, until
from weightline.catalog import operations
from weightline.records.catalog import Change, Fence
from weightline.records.machines import Inventory
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.reasons import WeightlineError
from weightline.records.starts import EndedStart, Request, Start, StartSpec, State
from weightline.records.versions import Version


def start(i: int) -> Start:
    spec = StartSpec(f"org/model-{i % 400}:v1", 1)
    why = ("it holds a copy, and has the fewest free GPUs that fit",)
    return Start(f"s-{i:019x}", spec, State.PLACED, 1.0, f"m{i % 10_000}", 1, (0,), 1, decisions=why)


def version(i: int) -> Version:
    name = f"org/model-{i}:v1"
    files = (
        FileEntry(f"{n}.safetensors", 10**9, os.urandom(32).hex(), 2**20, os.urandom(32).hex())
        for n in range(12)
    )
    return Version(name, Manifest(1, name, tuple(files)), 1, 1.0)


def inventory(i: int) -> Inventory:
    return Inventory(
        f"m{i}", 1, 1, tuple(f"org/model-{n}:v1" for n in random.sample(range(400), 50)), "/data"
    )


@asynccontextmanager
async def timed(what: str) -> AsyncIterator[None]:
    longest = 0.0

    async def watch() -> None:
        nonlocal longest
        while True:
            before = monotonic()
            await asyncio.sleep(0.002)
            longest = max(longest, monotonic() - before)

    watcher, began = asyncio.create_task(watch()), monotonic()
    yield
    watcher.cancel()
    print(
        f"{what}: {monotonic() - began:.2f} s, longest pause of the loop {longest * 1000:.0f} ms", flush=True
    )


async def put(replicas: Replicas, changes: list[Change]) -> int:
    catalog = replicas.catalogs["c0"]
    old = catalog.fence
    return await catalog.commit(old, Fence("c0", 1, old.sequence + 1 if old else 0), changes, 30)


async def commits(replicas: Replicas) -> None:
    replicas.tasks["c2"][1].cancel()
    for size, batches in ((1, 1000), (100, 500), (1_000, 100), (20_000, 5)):
        changes, seconds = list(map(start, range(size))), []
        async with timed(f"{batches} batches of {size}"):
            began = monotonic()
            for _ in range(batches):
                before = monotonic()
                revision = await put(replicas, changes)
                seconds.append(monotonic() - before)
            await replicas.catalogs["c1"].reach(revision, 60)
        rate = size * batches / (monotonic() - began)
        print(f"  median commit {statistics.median(seconds) * 1000:.1f} ms, {rate:,.0f} changes/s seen")


async def size(replicas: Replicas) -> None:
    for name in ("c1", "c2"):
        replicas.tasks[name][1].cancel()
    for make, count in (
        (version, 20_000),
        (inventory, 10_000),
        (start, 30_000),
        (lambda i: EndedStart(f"e{i}", start(i)), 250_000),
        (lambda i: Request(f"start/{i}", "0" * 32, (f"e{i}",)), 200_000),
    ):
        for first in range(0, count, 200):
            await put(replicas, list(map(make, range(first, first + 200))))
    async with timed("backup"):
        written = sum([len(block) async for block in await operations.back_up(replicas.catalogs["c0"])])
    print(f"  {written:,} bytes")
    await replicas.kill("c2")
    async with timed("one replica returns and votes"):
        replicas.start("c2")
        await until(lambda: replicas.catalogs["c2"].replica.etcd)
    async with timed("it loads its image"):
        await until(lambda: replicas.catalogs["c2"].loaded)
    await replicas.kill(*replicas.names)
    async with timed("all restart, until the catalog opens"):
        replicas.start(*replicas.names)
        await until(lambda: any(catalog.replica.etcd for catalog in replicas.catalogs.values()))


async def failover(replicas: Replicas) -> None:
    async def longest_wait(call: Callable[[], Awaitable[object]], until_s: float) -> float:
        longest = 0.0
        while (began := monotonic()) < until_s:
            while True:
                with suppress(WeightlineError):
                    await call()
                    break
                await asyncio.sleep(0.02)
            longest = max(longest, monotonic() - began)
        return longest

    for fault in (signal.SIGKILL, signal.SIGSTOP):
        waits = []
        for _ in range(int(os.environ.get("ROUNDS", "15"))):
            await replicas.settled()
            await until(replicas.raft_leader)
            leader = replicas.raft_leader()
            writer, reader = (name for name in replicas.names if name != leader)
            replicas.muted.add(leader)
            process = replicas.catalogs[leader].replica.process
            asyncio.get_running_loop().call_later(0.1, os.kill, process.pid, fault)
            end = monotonic() + 0.5
            waits.append(
                await asyncio.gather(
                    longest_wait(lambda w=writer: replicas.try_write(w, note("n")), end),
                    longest_wait(replicas.catalogs[reader].barrier, end),
                )
            )
            await replicas.kill(leader)
            replicas.muted.clear()
            replicas.start(leader)
        for what, seconds in zip(("write", "barrier"), zip(*waits, strict=True), strict=True):
            print(
                f"{fault.name} {what}: median {statistics.median(seconds):.2f} s, most {max(seconds):.2f} s"
            )


async def main(case: Callable[[Replicas], Awaitable[None]]) -> None:
    with tempfile.TemporaryDirectory(prefix="catalog-bench-") as folder:
        async with running_replicas(Path(folder)) as replicas:
            await case(replicas)


if __name__ == "__main__":
    logging.disable()
    cases = {"commits": commits, "size": size, "failover": failover}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=cases)
    uvloop.run(main(cases[parser.parse_args().case]))
