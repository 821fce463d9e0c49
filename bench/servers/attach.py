"""How long an adapter takes to join a running server, and whether that grows with their number.

    python -m bench.servers.attach wait [--size 50MB] [--runs 60] [--link 500MB/s]
    python -m bench.servers.attach many [--adapters 10000] [--servers 20]

`wait` has full disks that are held to the link's rate. Its server reads every byte in `on_attach`, and that
time is taken off. `many` attaches small adapters to one replica each, and times some as the number grows.
"""

import argparse
import json
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from urllib.request import urlopen

import tomli_w

from weightline.client import Client
from weightline.lab.cluster import LocalCluster
from weightline.lab.workloads.summary import percentile
from weightline.records.units import parse_bytes, parse_rate

SERVER = """
import http.server, json, pathlib, sys, time
took = dict()
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(took.get(self.path[1:])).encode())
    def do_POST(self):
        began, body = time.monotonic(), json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        for path in pathlib.Path(body["dir"]).iterdir() if self.path == "/load" else ():
            path.read_bytes()
        took[body["name"]] = time.monotonic() - began
        self.do_GET()
    def log_message(self, *_):
        pass
http.server.HTTPServer((sys.argv[1], int(sys.argv[2])), Handler).serve_forever()
"""
HELD = 12
"""How many adapters fill a disk."""


def publish(client: Client, size: int, name: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "adapter").write_bytes(os.urandom(size))
        client.publish(name, folder, warm=0)


def show(what: str, seconds: list[float]) -> None:
    p50, p99, worst = (1000 * percentile(seconds, share) for share in (0.5, 0.99, 1.0))
    print(f"{what:44} p50 {p50:6.1f}  p99 {p99:6.1f}  longest {worst:6.1f} ms", flush=True)


def timed_attach(client: Client, target: str, name: str, version: str) -> float:
    began = time.monotonic()
    client.wait_for_attachment(target, client.attach(target, name, version, replicas=1), 120)
    return time.monotonic() - began


def wait(cluster: LocalCluster, runtimes: str, options: argparse.Namespace) -> None:
    size, link = parse_bytes(options.size), parse_rate(options.link)
    rates = {"link_bytes_per_s": link, "disk_bytes_per_s": link}
    cluster.up(machines=1, disk_bytes=HELD * size, runtimes=runtimes, **rates)
    client, versions = cluster.client(), [f"lora:{index}" for index in range(2 * (HELD + options.runs))]
    publish(client, 1000, "m:1")
    for version in versions:
        publish(client, size, version)
    (server,) = client.wait(client.start("m:1", runtime="engine"))
    waits: dict[str, list[float]] = {"cold": [], "warm": []}
    fetches = []
    for version, other in zip(versions[::2], versions[1::2], strict=True):
        (pin,) = client.wait(client.start(other, runtime="pin"))
        fetches.append((pin.fetched_at or 0.0) - pin.created_at)
        client.stop(pin.id)
        time.sleep(options.pause)
        for seconds in waits.values():
            took_s = timed_attach(client, server.id, "x", version)
            seconds.append(took_s - json.load(urlopen(f"http://{server.endpoint}/x")))
            time.sleep(options.pause)
            client.wait_for_attachment(server.id, client.detach(server.id, "x"))
    show("warm, beyond the engine's load", waits["warm"][HELD:])
    show("cold, beyond the engine's load", waits["cold"][HELD:])
    show(f"a start's fetch, whose floor is {1000 * size / link:.0f} ms", fetches[HELD:])


def many(cluster: LocalCluster, runtimes: str, options: argparse.Namespace) -> None:
    cluster.up(machines=options.servers // 2, gpus=2, runtimes=runtimes)
    client, step = cluster.client(), options.adapters // 5
    publish(client, 1000, "m:1")
    client.wait_for_deployment(client.scale("chat", "m:1", options.servers, runtime="engine", drain_s=0))

    def attach(index: int) -> float:
        return timed_attach(client, "chat", f"n{index}", f"lora:{index}")

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(partial(publish, client, 10_000), (f"lora:{index}" for index in range(5 * step))))
        for first in range(0, 5 * step, step):
            time.sleep(5)
            show(f"one more beside {first:,}", list(map(attach, range(first, first + 50))))
            began = time.monotonic()
            list(pool.map(attach, range(first + 50, first + step)))
            print(f"{(step - 50) / (time.monotonic() - began):.0f} a second, 16 at a time", flush=True)
    time.sleep(5)
    show(
        f"one more beside {5 * step:,}, warm",
        [timed_attach(client, "chat", f"w{i}", f"lora:{i}") for i in range(50)],
    )
    began = time.monotonic()
    count = sum(len(each.attachments) for each in client.endpoints("chat"))
    print(f"the endpoints, with {count:,} attachments, in {time.monotonic() - began:.3f} s")
    began = time.monotonic()
    client.stop(client.endpoints("chat")[0].id)
    while any(each.state != "attached" for each in client.attachments("chat")):
        time.sleep(0.5)
    print(f"a stopped replica's were elsewhere after {time.monotonic() - began:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("case", choices=["wait", "many"])
    parser.add_argument("--size", default="50MB")
    parser.add_argument("--link", default="500MB/s")
    parser.add_argument("--runs", type=int, default=60)
    parser.add_argument("--pause", type=float, default=0.3, help="seconds for which each stays attached")
    parser.add_argument("--adapters", type=int, default=10_000)
    parser.add_argument("--servers", type=int, default=20)
    options = parser.parse_args()
    body = {"name": "{name}", "dir": "{dir}"}
    engine = {
        "command": [sys.executable, "-c", SERVER, "{host}", "{port}"],
        "ready": {"http": "/"},
        "on_attach": {"http": "/load", "json": body},
        "on_detach": {"http": "/unload", "json": body},
    }
    with tempfile.TemporaryDirectory() as folder:
        (runtimes := Path(folder, "runtimes.toml")).write_text(
            tomli_w.dumps({"runtimes": {"engine": engine}})
        )
        cluster = LocalCluster(Path(folder, "lab"))
        try:
            {"wait": wait, "many": many}[options.case](cluster, str(runtimes), options)
        finally:
            cluster.down()


if __name__ == "__main__":
    main()
