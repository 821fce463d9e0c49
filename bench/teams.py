"""What a team's token costs, and what one team's flood does to another team's calls.

    python -m bench.teams

Starts are refused for want of GPUs, so that only the controllers are timed.
"""

import argparse
import asyncio
import multiprocessing
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import aiohttp

from weightline.client import Client, ClusterFile, WeightlineError
from weightline.lab.cluster import LocalCluster
from weightline.lab.workloads.summary import percentile

VERSION, TOO_MANY = "m:1", 64
CALLS: dict[str, tuple[int, Callable[[Client], object]]] = {
    "a start of its own version": (400, lambda client: client.start("a/m:1", gpus=TOO_MANY)),
    "a start of public/m:1": (400, lambda client: client.start("public/m:1", gpus=TOO_MANY)),
    "a list of 800 starts": (20, lambda client: list(client.starts(version="a/m:1"))),
}


def timed(call: Callable[[Client], object], client: Client) -> float:
    began = time.monotonic()
    try:
        call(client)
    except WeightlineError:
        return float("inf")
    return time.monotonic() - began


def show(what: str, seconds: list[float]) -> None:
    p50, p99 = (1000 * percentile(seconds, share) for share in (0.5, 0.99))
    print(f"{what:52} p50 {p50:7.1f}  p99 {p99:7.1f} ms, of {len(seconds)}", flush=True)


def flood(url: str, tokens: list[str], connections: int) -> None:
    async def ask(session: aiohttp.ClientSession, token: str) -> None:
        body, headers = (
            {"version": VERSION, "replicas": 5, "gpus": TOO_MANY},
            {"Authorization": f"Bearer {token}"},
        )
        while True:
            async with session.post(f"{url}/v1/starts", json=body, headers=headers) as reply:
                await reply.read()

    async def run() -> None:
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
            await asyncio.gather(*(ask(session, tokens[n % len(tokens)]) for n in range(connections)))

    asyncio.run(run())


def measure(cluster: LocalCluster, model: Path, options: argparse.Namespace) -> None:
    admin, urls = cluster.client(), ClusterFile.load(cluster.layout.cluster_file).api
    for version in (VERSION, "a/m:1", "public/m:1"):
        admin.publish(version, model, warm=0)
    for name in "ab":
        admin.set_team(name)
    member = Client(urls, admin.make_token("member", "start", team="a").token)
    for what, (runs, call) in CALLS.items():
        seconds = defaultdict(list)
        for _ in range(runs):
            for who, client in (("tokens.toml", admin), ("a team", member)):
                seconds[who].append(timed(call, client))
        for who, taken in seconds.items():
            show(f"{what}, by {who}", taken)
    for team in (None, "b"):
        tokens = [admin.make_token(f"{team}-{n}", "start", team=team).token for n in range(options.tokens)]
        flooder = multiprocessing.get_context("spawn").Process(
            target=flood, args=(urls[0], tokens, options.connections)
        )
        flooder.start()
        try:
            time.sleep(4)
            taken, until = [], time.monotonic() + options.seconds
            while time.monotonic() < until:
                taken.append(timed(CALLS["a start of its own version"][1], member))
            assert flooder.is_alive(), "the flood broke off"
        finally:
            flooder.kill()
            flooder.join()
        show(f"a start, beside a flood of {'one' if team else 'no'} team's tokens", taken)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--tokens", type=int, default=200)
    parser.add_argument("--connections", type=int, default=2000)
    parser.add_argument("--seconds", type=float, default=8)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        (model := Path(folder, "model")).mkdir()
        (model / "weights").write_bytes(b"weights")
        cluster = LocalCluster(Path(folder, "lab"))
        try:
            cluster.up(machines=1, controllers=1)
            measure(cluster, model, options)
        finally:
            cluster.down()


if __name__ == "__main__":
    main()
