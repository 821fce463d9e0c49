"""How soon a change of endpoints is in each of the bridge's answers.

    python -m bench.api.bridge [--deployments 2000] [--changes 50]

The controllers and the bridge are real, and the agents have no servers. Each deployment has two replicas and
may be woken. A time runs from sending the call that scales one to zero, so it includes the commit, until a
reader that asks without a pause has an answer without those replicas.
"""

import argparse
import json
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import psutil
from dns import message, query

from bench.control_plane.fleet import light_fleet
from tests.support.bridge.running import Edge, request
from tests.support.clusters.local import eventually

IDLE_S = 10


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--deployments", type=int, default=2000)
    parser.add_argument("--changes", type=int, default=50, help="for each kind of answer")
    options = parser.parse_args()
    names = [f"d{number}" for number in range(options.deployments)]
    with (
        light_fleet(max(100, len(names) * 3 // 10), 500, 3, int(time.time()), None) as fleet,
        Edge(fleet.cluster.layout.root / "edge", fleet.cluster.layout.cluster_file) as edge,
    ):
        client = fleet.client
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda name: client.scale(name, fleet.popular_version(20), 2), names))
        fleet.wait_until(lambda _: len(client.endpoints()) == 2 * len(names), 300)
        scaling = edge.folder / "scaling.toml"
        scaling.write_text("".join(f"deployments.{name} = {{min = 0, max = 2}}\n" for name in names))
        began = time.monotonic()
        bridge = psutil.Process(edge.start_bridge("--scaling", scaling).pid)
        print(f"start_s={time.monotonic() - began:.2f}")
        eventually(lambda: len(list((edge.folder / "endpoints").glob("*.yaml"))) == len(names))
        assert len(json.loads(request(edge.ports["bridge"], "/prometheus")[1])) == 2 * len(names)

        before = sum(bridge.cpu_times()[:2])
        time.sleep(IDLE_S)
        share = (sum(bridge.cpu_times()[:2]) - before) / IDLE_S
        print(f"idle_cores={share:.3f} memory_mb={bridge.memory_info().rss / 1e6:.0f}")

        def srv(name: str) -> bytes:
            asked = message.make_query(f"_{name}._tcp.weightline", "SRV")
            reply = query.udp(asked, "127.0.0.1", 10, edge.ports["dns"])
            return " ".join(each[0].address for each in reply.additional).encode()

        def page(path: str) -> bytes:
            status, body = request(edge.ports["bridge"], path)
            assert status == 200
            return body

        readers: dict[str, tuple[Callable[[str], bytes], bool]] = {
            "dns": (srv, False),
            "file": (lambda name: (edge.folder / f"endpoints/{name}.yaml").read_bytes(), False),
            "prometheus": (lambda _: page("/prometheus"), True),
            "traefik": (lambda _: page("/traefik"), True),
        }
        for kind, (read, with_ports) in readers.items():
            times_ms = []
            for name in (names.pop() for _ in range(options.changes)):
                endpoints = [f"{start.endpoint}" for start in client.endpoints(name)]
                marks = [(each if with_ports else each.partition(":")[0]).encode() for each in endpoints]
                assert all(mark in read(name) for mark in marks)
                began = time.monotonic()
                client.update_deployment(name, replicas=0)
                while any(map(read(name).__contains__, marks)):
                    pass
                times_ms.append(1000 * (time.monotonic() - began))
                time.sleep(0.1)
            median, p90 = statistics.median(times_ms), statistics.quantiles(times_ms, n=10)[-1]
            print(f"{kind}: median_ms={median:.0f} p90_ms={p90:.0f} worst_ms={max(times_ms):.0f}", flush=True)


if __name__ == "__main__":
    main()
