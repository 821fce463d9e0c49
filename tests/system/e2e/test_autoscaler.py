"""The router and the autoscaler of examples/, through failures of many things at once."""

import http.client
import json
import os
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from tests.support.clusters.local import Up, eventually, publish
from tests.support.paths import REPOSITORY
from tests.support.servers.adapter_server import write_runtimes
from weightline.client import WeightlineError
from weightline.lab.cluster import LocalCluster

EXAMPLES = REPOSITORY / "examples"
CALLERS, PER_REPLICA, REPLICAS = 8, 2, 4
MACHINES, CONTROLLERS = [f"m{index}" for index in range(7)], ["c0", "c1", "c2"]


@contextmanager
def example(cluster: LocalCluster, name: str, *words: object) -> Iterator[subprocess.Popen[str]]:
    environment = os.environ | {"WEIGHTLINE_CLUSTER": str(cluster.layout.cluster_file)}
    command = [sys.executable, str(EXAMPLES / f"{name}.py"), *map(str, words)]
    with (
        cluster.layout.log(name).open("w") as log,
        subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=log, text=True) as process,
    ):
        try:
            yield process
            assert process.poll() is None, f"the {name} has ended"
        finally:
            process.kill()


class Traffic:
    """Callers that each send one request after another."""

    def __init__(self, address: str) -> None:
        self.answered_by: list[str] = []
        self.failures: list[str] = []
        self._address, self._over = address, threading.Event()

    def begin(self) -> None:
        for _ in range(CALLERS):
            threading.Thread(target=self._call, daemon=True).start()

    def end(self) -> None:
        self._over.set()

    def ask(self, **headers: str) -> dict | None:
        connection = http.client.HTTPConnection(self._address, timeout=60)
        try:
            connection.request("GET", "/chat/slow", headers=headers)
            return json.load(connection.getresponse())
        except (OSError, http.client.HTTPException, ValueError) as error:
            self.failures.append(repr(error))
            return None
        finally:
            connection.close()

    def flows(self, to: frozenset[str] = frozenset()) -> None:
        since = len(self.answered_by) + CALLERS
        eventually(lambda: len(self.answered_by) > since + 40 and to <= set(self.answered_by[since:]))

    def _call(self) -> None:
        while not self._over.is_set():
            if answer := self.ask():
                self.answered_by.append(answer["machine"])
            else:
                self._over.wait(0.1)


def test_they_serve_through_every_failure(up: Up, tmp_path: Path) -> None:
    cluster = up(machines=len(MACHINES), gpus=1, runtimes=write_runtimes(tmp_path))
    publish(cluster, "m:1")
    publish(cluster, "sql:1")
    client = cluster.client()
    client.scale("chat", "m:1", 1, runtime="web", drain_s=2)
    client.attach("chat", "sql", "sql:1", replicas=1)

    def settled(replicas: int = REPLICAS) -> frozenset[str]:
        def machines() -> frozenset[str]:
            try:
                shown, found = client.get_deployment("chat"), client.endpoints("chat")
            except WeightlineError:
                return frozenset()
            is_settled = shown.settled and shown.replicas == len(found) == replicas
            return frozenset(each.machine for each in found if is_settled)

        return eventually(machines)

    with ExitStack() as stack:
        url = stack.enter_context(example(cluster, "router", "--port", 0)).stdout.readline().split()[-1]
        options = "--router", url, "--per-replica", PER_REPLICA, "--most", REPLICAS, "--calm", 8
        stack.enter_context(example(cluster, "autoscaler", "chat", *options))
        traffic = Traffic(url.removeprefix("http://"))
        stack.callback(traffic.end)
        eventually(traffic.ask)
        traffic.begin()
        traffic.flows(hosts := settled())
        traffic.failures.clear()

        # No catalog, until both have found that out.
        cluster.fault("kill", *CONTROLLERS[:2])
        eventually(lambda: "keeping the last list" in cluster.layout.log("router").read_text())
        eventually(lambda: "leaving chat as it is" in cluster.layout.log("autoscaler").read_text())
        traffic.flows(hosts)
        cluster.fault("restart", *CONTROLLERS[:2])

        # Every machine is cut off from the controllers, which must not look like zero replicas.
        hosts = settled()
        cluster.fault("cut", *MACHINES)
        eventually(lambda: not (found := client.endpoints()) and len(found.unconfirmed) >= REPLICAS)
        traffic.flows(hosts)
        # The cut outlasts `dead_after_s`.
        client.manage("declare-dead", MACHINES)
        assert not (found := client.endpoints()) and not found.unconfirmed
        traffic.flows()
        cluster.fault("heal", *MACHINES)

        lost = sorted(settled())[:2]
        cluster.fault("kill", *lost)
        traffic.flows(eventually(lambda: (now := settled()).isdisjoint(lost) and now))
        assert traffic.failures == []

        before = {each.id for each in client.endpoints("chat")}
        cluster.fault("kill", *CONTROLLERS, *(name for name in MACHINES if name not in lost))
        cluster.up()
        eventually(lambda: before.isdisjoint(each.id for each in client.starts(state="running")))
        traffic.flows(settled())
        assert "sql" in eventually(lambda: traffic.ask(**{"X-Adapter": "sql"}))["loaded"]
        assert "from 4 to" not in cluster.layout.log("autoscaler").read_text()
        traffic.end()
        settled(1)
