"""The API of a local cluster under stress.

python -m bench.api.load failover    the longest call and event delay while one controller fails
python -m bench.api.load flood       many more calls than the leading controller can answer
"""

import argparse
import asyncio
import multiprocessing
import os
import random
import resource
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import uvloop

from weightline.client import ClusterFile, State, WeightlineError
from weightline.lab.cluster import LocalCluster
from weightline.lab.disks import remove_tree

UNDO = {"pause": "resume", "cut": "heal", "kill": "restart"}


def quantiles(seconds: list[float]) -> str:
    ordered = sorted(seconds) or [float("nan")]
    return " / ".join(f"{ordered[int(share * (len(ordered) - 1))] * 1000:.0f}" for share in (0.5, 0.99, 1))


def settle(cluster: LocalCluster) -> str:
    with cluster.client() as client:
        while any(each.state != "voting" for each in client.cluster().controllers):
            time.sleep(0.1)
        time.sleep(2)
        return client.cluster().leader


def steady_starts(cluster: LocalCluster, seconds: float, begin=lambda: None) -> str:
    """Ten starts a second, on schedule, from six clients that began on random controllers."""
    answers, waits, errors = [], [], []

    def one(client, tracker) -> None:
        began = time.monotonic()
        try:
            starts = client.start("m:1")
            answers.append(time.monotonic() - began)
            [start] = tracker.wait(starts, timeout_s=30)
            waits.append(time.monotonic() - began)
            if start.state is not State.RUNNING:
                errors.append(start.reason)
            client.stop(start.id)
        except (WeightlineError, TimeoutError) as error:
            errors.append(error)

    clients = [(client := cluster.client(), client.tracker()) for _ in range(6)]
    threading.Timer(0.5, begin).start()
    with ThreadPoolExecutor(200) as pool:
        for _ in range(int(seconds * 10)):
            pool.submit(one, *random.choice(clients))
            time.sleep(0.1)
    for _, tracker in clients:
        tracker.close()
    return f"answer {quantiles(answers)}; running {quantiles(waits)}; {len(errors)} errors {errors[:1]}"


def failover(cluster: LocalCluster, _: argparse.Namespace) -> None:
    for fault, undo in UNDO.items():
        for whom in ("leader", "follower"):
            leader = settle(cluster)
            target = leader if whom == "leader" else f"c{(int(leader[1:]) + 1) % 3}"
            result = steady_starts(cluster, 5, lambda f=fault, t=target: cluster.fault(f, t))
            print(f"{fault} {whom}: {result}", flush=True)
            cluster.fault(undo, target)


class Hammer:
    """Sends one request again and again, ignoring Retry-After. Times are by status; `---` is no answer."""

    def __init__(self, url: str, request: bytes) -> None:
        self.taken: dict[str, list[float]] = defaultdict(list)
        self.request = request
        self.idle: list[_Connection] = []
        self.on_idle: Callable[[], None] = lambda: None
        self.under_way = 0
        self._address = urlsplit(url)
        self._dials: set[asyncio.Task[None]] = set()

    def ask(self) -> None:
        """On an idle connection or else a new one, as a pool without a limit does."""
        self.under_way += 1
        if self.idle:
            self.idle.pop().ask(time.monotonic())
        else:
            self._dials.add(asyncio.create_task(self._dial(time.monotonic())))

    def answered(self, status: str, began: float) -> None:
        self.taken[status].append(time.monotonic() - began)
        self.under_way -= 1
        self.on_idle()

    async def _dial(self, began: float) -> None:
        host, port = self._address.hostname, self._address.port
        try:
            _, connection = await asyncio.get_running_loop().create_connection(
                lambda: _Connection(self), host, port
            )
        except OSError:
            self.answered("---", began)
        else:
            connection.ask(began)


class _Connection(asyncio.Protocol):
    def __init__(self, hammer: Hammer) -> None:
        self._hammer = hammer
        self._received = b""
        self._began: float | None = None

    def connection_made(self, transport) -> None:
        self._transport = transport

    def ask(self, began: float) -> None:
        self._began = began
        self._transport.write(self._hammer.request)

    def data_received(self, data: bytes) -> None:
        self._received += data
        head, ended, body = self._received.partition(b"\r\n\r\n")
        if ended and len(body) == int(head.partition(b"Content-Length: ")[2].partition(b"\r")[0]):
            began, self._began, self._received = self._began, None, b""
            if b"Connection: close" not in head:
                self._hammer.idle.append(self)
            self._hammer.answered(head[9:12].decode(), began)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._began:
            self._hammer.answered("---", self._began)
        elif self in self._hammer.idle:
            self._hammer.idle.remove(self)


async def hammer(
    url: str, request: bytes, connections: int, seconds: float, per_s: float | None = None
) -> dict[str, list[float]]:
    """Keeps `connections` busy. With `per_s` it sends on schedule instead, on at most that many."""
    flood, began, sent = Hammer(url, request), time.monotonic(), 0

    def top_up() -> None:
        nonlocal sent
        elapsed_s = time.monotonic() - began
        while (
            flood.under_way < connections and elapsed_s < seconds and not (per_s and sent > per_s * elapsed_s)
        ):
            sent += 1
            flood.ask()

    flood.on_idle = top_up
    while (elapsed_s := time.monotonic() - began) < seconds or (flood.under_way and elapsed_s < seconds + 10):
        top_up()
        await asyncio.sleep(0.002)
    if flood.under_way:
        flood.taken["---"] += [10.0] * flood.under_way
    return flood.taken


def run_hammer(*arguments) -> dict[str, list[float]]:
    return uvloop.run(hammer(*arguments))


def flood(cluster: LocalCluster, options: argparse.Namespace, seconds: float = 5, processes: int = 4) -> None:
    described = ClusterFile.load(cluster.layout.cluster_file)
    head = f"HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {described.token}\r\n"
    body = '{"version": "m:1", "replicas": 1, "gpus": 999}'
    requests = {
        "reads": f"GET /v1/machines/m0 {head}\r\n",
        "refused starts": f"POST /v1/starts {head}Content-Length: {len(body)}\r\n\r\n{body}",
    }
    with multiprocessing.Pool(processes) as pool, cluster.client() as client:
        for kind, request in requests.items():
            for connections in options.connections:
                leader = settle(cluster)
                work = described.api[int(leader[1:])], request.encode(), connections // processes, seconds
                results = pool.starmap_async(run_hammer, [work] * processes)
                bystanders = steady_starts(cluster, seconds - 1)
                taken = defaultdict(list)
                for result in results.get():
                    for status, times in result.items():
                        taken[status] += times
                print(f"{kind}, {connections} connections; leader {leader} -> {client.cluster().leader}")
                for status, times in sorted(taken.items()):
                    print(f"  {status}: {len(times) / seconds:.0f}/s, {quantiles(times)}")
                print(f"  other clients: {bystanders}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("case", choices=["failover", "flood"])
    parser.add_argument("--connections", type=int, nargs="+", default=[100, 2000, 10_000])
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    folder = Path(tempfile.mkdtemp(prefix="api-load-"))
    folder.chmod(0o755)
    cluster = LocalCluster(folder / "cluster")
    try:
        cluster.up(machines=12)
        (folder / "weights.bin").write_bytes(os.urandom(100_000))
        cluster.client().publish("m:1", folder / "weights.bin", warm=12)
        print("Times are ms: median / p99 / longest")
        {"failover": failover, "flood": flood}[options.case](cluster, options)
    finally:
        cluster.down()
        remove_tree(folder)


if __name__ == "__main__":
    main()
