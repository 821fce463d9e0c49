"""What a team's token costs, and what one team's flood does to another team's calls.

    python -m bench.api.teams

Starts are refused for want of GPUs, so that only the controllers are timed.
"""

import argparse
import asyncio
import multiprocessing
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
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


def flood(url: str, groups: list[list[str]], connections: int, seconds: float) -> list[int]:
    """How many calls were served for each group of tokens. All groups have as many connections."""
    served, until = [0] * len(groups), time.monotonic() + seconds

    async def ask(session: aiohttp.ClientSession, group: int, number: int) -> None:
        body = {"version": VERSION, "replicas": 5, "gpus": TOO_MANY}
        headers = {"Authorization": f"Bearer {groups[group][number % len(groups[group])]}"}
        while time.monotonic() < until:
            async with session.post(f"{url}/v1/starts", json=body, headers=headers) as reply:
                await reply.read()
                served[group] += reply.status == 200 and time.monotonic() < until

    async def run() -> None:
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
            await asyncio.gather(
                *(ask(session, g, n) for n in range(connections) for g in range(len(groups)))
            )

    asyncio.run(run())
    return served


def measure(cluster: LocalCluster, model: Path, options: argparse.Namespace) -> None:
    admin, urls = cluster.client(), ClusterFile.load(cluster.layout.cluster_file).api
    for version in (VERSION, "a/m:1", "public/m:1"):
        admin.publish(version, model, warm=0)
    for name in "abc":
        admin.set_team(name)
    member = Client(urls, admin.make_token("member", "start", team="a").token)
    for what, (runs, call) in CALLS.items():
        seconds = defaultdict(list)
        for _ in range(runs):
            for who, client in (("tokens.toml", admin), ("a team", member)):
                seconds[who].append(timed(call, client))
        for who, taken in seconds.items():
            show(f"{what}, by {who}", taken)
    lone = admin.make_token("lone", "start", team="c").token
    for team in (None, "b"):
        tokens = [admin.make_token(f"{team}-{n}", "start", team=team).token for n in range(options.tokens)]
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
            flooding, taken = (
                pool.submit(flood, urls[0], [tokens, [lone]], options.connections, options.seconds),
                [],
            )
            time.sleep(options.seconds / 3)
            while not flooding.done():
                taken.append(timed(CALLS["a start of its own version"][1], member))
                time.sleep(0.1)
        many, one = flooding.result()
        print(
            f"{len(tokens)} tokens of {'one' if team else 'no'} team got {many} calls, and a lone token {one}"
        )
        show("a modest team's start meanwhile", taken)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--tokens", type=int, default=200)
    parser.add_argument("--connections", type=int, default=1000)
    parser.add_argument("--seconds", type=float, default=15)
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
