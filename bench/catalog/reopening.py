"""How long a catalog with a long history takes to serve again after all its controllers have been killed.

python -m bench.catalog.reopening DIR [--controllers N] [--ended N] [--keys N] [--rounds N] [--found]

The history is written straight into etcd, as the scheduler would have left it. Clients keep calling
throughout, and each makes starts that are refused, so the history goes on growing.
"""

import argparse
import asyncio
import secrets
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from itertools import chain

from aetcd import rpc

from tests.support.clusters.local import eventually, publish
from weightline.client import Client
from weightline.common.config import ControllerConfig, load
from weightline.etcd import codec, staging
from weightline.etcd.client import SLOW_CALL_S, Etcd
from weightline.lab.cluster import LocalCluster
from weightline.records.catalog import Change
from weightline.records.reasons import WeightlineError
from weightline.records.starts import EndedStart, Request, Start, StartSpec, State, start_id

VERSION = "m:1"
CALL_EVERY_S = 0.5


def history(ended: int, keys: int) -> Iterator[Change]:
    now, why = time.time(), ("it holds a copy, and has the fewest free GPUs that fit",)
    ids = [f"{start_id(now - 3600 + i / 100)[:-5]}{i:05x}" for i in range(ended)]
    starts = (Start(id, StartSpec(VERSION, 1), State.STOPPED, now, "m0", decisions=why) for id in ids)
    requests = (Request(f"start/{secrets.token_hex(16)}", "0" * 32, (start_id(now),)) for _ in range(keys))
    return chain((EndedStart(start.name, start) for start in starts), requests)


async def write(config: ControllerConfig, changes: Iterator[Change]) -> None:
    etcd = Etcd(config)
    for part in staging.parts_of(map(codec.write_of, changes)):
        for first in range(0, len(part), 100):
            request = staging.add_writes(rpc.TxnRequest(), part[first : first + 100])
            await etcd.propose(etcd.kv.Txn, request, SLOW_CALL_S)
    await etcd.close()


def keep_calling(cluster: LocalCluster, served_at: dict[int, float], done: threading.Event) -> None:
    with cluster.client() as client:
        while not done.is_set():
            with suppress(WeightlineError):
                client.start(VERSION, gpus=512)
                served_at[threading.get_ident()] = time.monotonic()
                done.wait(CALL_EVERY_S)


def time_round(cluster: LocalCluster, names: list[str], served_at: dict[int, float], found: bool) -> str:
    cluster.fault("kill", *names)
    for name in names if found else ():
        (cluster.layout.disk(name) / "catalog/quorum").unlink(missing_ok=True)
    time.sleep(1.0)
    back = time.monotonic()
    restarting = threading.Thread(target=cluster.fault, args=("restart", *names))
    restarting.start()
    with cluster.client() as client, Client.from_file(cluster.layout.cluster_file, timeout_s=0.2) as probe:
        steps = {
            "first read": lambda: list(probe.versions(files=False)),
            "first write": lambda: probe.start(VERSION, gpus=512),
            "every client served": lambda: min(served_at.values(), default=back + 1) > back,
            "all voting": lambda: {each.state for each in client.cluster().controllers} == {"voting"},
        }
        seconds = {}
        for name, step in steps.items():
            while name not in seconds:
                with suppress(WeightlineError):
                    if step():
                        seconds[name] = time.monotonic() - back
                time.sleep(0.02)
    restarting.join()
    return ", ".join(f"{name} {took:.1f} s" for name, took in seconds.items())


def main(
    folder: str, controllers: int, ended: int, keys: int, clients: int, rounds: int, found: bool
) -> None:
    cluster, names = LocalCluster(folder), [f"c{i}" for i in range(controllers)]
    is_new, done = not cluster.layout.blueprint.exists(), threading.Event()
    cluster.up(machines=1, controllers=controllers)
    try:
        if is_new:
            publish(cluster, VERSION)
            asyncio.run(write(load(cluster.layout.config("c0"), ControllerConfig), history(ended, keys)))
        served_at: dict[int, float] = {}
        for _ in range(clients):
            threading.Thread(target=keep_calling, args=(cluster, served_at, done), daemon=True).start()
        eventually(lambda: len(served_at) == clients)
        for _ in range(rounds):
            time.sleep(2.0)
            print(time_round(cluster, names, served_at, found), flush=True)
    finally:
        done.set()
        cluster.down()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", help="a folder from an earlier run keeps its history")
    parser.add_argument("--controllers", type=int, default=5)
    parser.add_argument("--ended", type=int, default=250_000, help="ended starts")
    parser.add_argument("--keys", type=int, default=200_000, help="keys of requests")
    parser.add_argument("--clients", type=int, default=50)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--found", action="store_true", help="keep the members from being resumed")
    main(**vars(parser.parse_args()))
