"""Machines get notice of their end while a router sends requests, and nodes fail meanwhile."""

import json
import os
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
import tomli_w

from tests.support.clusters.api import Http
from tests.support.clusters.local import (
    PATIENCE_S,
    eventually,
    publish,
    restart_agent,
    run_replicas,
    weightline,
    weightline_json,
)
from tests.support.paths import REPOSITORY
from weightline.agent.launcher.processes import has_servers
from weightline.client import State
from weightline.common import config
from weightline.lab.cluster import LocalCluster
from weightline.records.reasons import WeightlineError

NOTICE_S = 40
SERVER = """
import http.server, signal, sys
if sys.argv[3:]:
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response_only(200)
        self.end_headers()
http.server.ThreadingHTTPServer((sys.argv[1], int(sys.argv[2])), Handler).serve_forever()
"""
RECIPE = REPOSITORY / "deploy/spot-notice.sh"


@pytest.fixture
def runtimes(tmp_path: Path) -> str:
    command = [sys.executable, "-c", SERVER, "{host}", "{port}"]
    web = {"command": command, "ready": {"http": "/"}}
    stubborn = web | {"command": [*command, "stubborn"], "stop_grace": 900}
    (file := tmp_path / "runtimes.toml").write_text(
        tomli_w.dumps({"runtimes": {"web": web, "stubborn": stubborn}})
    )
    return str(file)


def agent_of(cluster: LocalCluster, machine: str) -> config.AgentConfig:
    return config.load(cluster.layout.config(machine), config.AgentConfig)


def is_empty(cluster: LocalCluster, machine: str) -> bool:
    return not has_servers(Path(agent_of(cluster, machine).dir).resolve())


def leave(cluster: LocalCluster, machine: str, *words: object) -> subprocess.CompletedProcess[str]:
    return weightline("leave", "--dir", cluster.layout.config(machine).parent, *words)


@contextmanager
def routing(cluster: LocalCluster, *deployments: str) -> Iterator[list[tuple[str, float, bool]]]:
    """Records each request: its replica, when the list that offered it was asked for, and its success."""
    record, done = [], threading.Event()

    def route(deployment: str) -> None:
        with cluster.client() as client:
            while not done.wait(0.02):
                with suppress(WeightlineError):
                    asked_at = time.time()
                    for replica in list(client.endpoints(deployment)):
                        record.append((replica.id, asked_at, answers(replica.endpoint)))

    threads = [threading.Thread(target=route, args=(name,)) for name in deployments]
    for thread in threads:
        thread.start()
    try:
        yield record
    finally:
        done.set()
        for thread in threads:
            thread.join()


def answers(endpoint: str) -> bool:
    try:
        urllib.request.urlopen(f"http://{endpoint.rpartition('/')[2]}/", timeout=PATIENCE_S).close()
    except OSError:
        return False
    return True


def test_no_request_fails_and_no_server_outlasts_the_notice_while_a_leader_and_an_agent_die(up, runtimes):
    cluster = up(machines=5, gpus=1, runtimes=runtimes)
    publish(cluster, "m:1")
    with cluster.client() as client:
        for name, words in (("big", ("--replicas", 1, "--machines", 2)), ("chat", ("--replicas", 2))):
            common = "--version", "m:1", "--runtime", "web", "--wait"
            weightline_json("scale", name, *common, *words, cluster=cluster)
            client.update_deployment(name, drain_s=10)
        (group,), lone = client.endpoints("big"), list(client.endpoints("chat"))
        leaving = [group.members[1].machine, *(replica.machine for replica in lone)]
        with routing(cluster, "big", "chat") as record:
            words = "drain", *leaving[1:], "--within", f"{NOTICE_S}s"
            due = weightline_json(*words, cluster=cluster)["items"][0]["drain_by"]
            assert leave(cluster, leaving[0], "--within", max(0, due - time.time())).returncode == 0
            assert "s left" in weightline("explain", group.id, cluster=cluster).stdout
            due = max(client.get_machine(name).drain_by for name in leaving)
            cluster.fault("kill", eventually(lambda: client.cluster().leader))
            cluster.fault("restart", leaving[0])
            eventually(lambda: all(is_empty(cluster, name) for name in leaving))
            assert time.time() < due
            eventually(lambda: not any(m.starts or m.custody for m in map(client.get_machine, leaving)))
            eventually(lambda: client.get_deployment("chat").serving == 2)
        ids = {replica.id for replica in (group, *lone)}
        assert [each for each in record if not each[2]] == [] and {each[0] for each in record} >= ids
        assert max(at for id, at, _ in record if id in ids) < due
        assert {start.state for start in client.lookup(ids)} == {State.STOPPED}
        assert "could serve no longer" in weightline("explain", group.id, cluster=cluster).stdout
        assert [machine.drain_by for machine in client.manage("uncordon", leaving)] == [None] * 3
        restart_agent(cluster, leaving[0])
        eventually(lambda: [each.serving for each in client.deployments()] == [1, 2])


def test_agents_that_are_cut_off_and_restarted_end_even_stubborn_servers_by_themselves(up, runtimes):
    cluster = up(machines=3, gpus=1, controllers=1, runtimes=runtimes)
    publish(cluster, "m:1")
    starts = {start.machine: start for start in run_replicas(cluster, "m:1", 3, runtime="stubborn")}
    with cluster.client() as client:
        client.manage("drain", "m2", within_s=3600)
        assert 'weightline_drain_seconds_left{machine="m0"}' not in str(Http(cluster)("GET", "/metrics").body)
        assert 'weightline_drain_seconds_left{machine="m2"}' in str(Http(cluster)("GET", "/metrics").body)
        client.manage("drain", "m0", within_s=12)
        eventually(Path(agent_of(cluster, "m0").credentials, "deadline.json").exists)
        cluster.fault("cut", "m0", "m1")
        cluster.fault("restart", "m0")
        refused = leave(cluster, "m1", "--within", "2s")
        assert refused.returncode == 1 and "the notice is saved" in refused.stderr
        cluster.fault("restart", "m1")
        eventually(lambda: is_empty(cluster, "m0") and is_empty(cluster, "m1"))
        assert answers(starts["m2"].endpoint) and client.get_machine("m1").drain_by is None
        cluster.fault("heal", "m0", "m1")
        eventually(lambda: [(m.state, m.starts) for m in client.machines()][:2] == [("draining", 0)] * 2)
        assert {start.state for start in client.lookup([starts["m0"].id, starts["m1"].id])} == {State.STOPPED}

    http, body = Http(cluster), {"machines": ["m2"], "within_s": 600}
    first, again = (http("POST", "/v1/fleet/drain", body, Idempotency_Key="k") for _ in "12")
    assert (again.status, again.body["items"][0]["drain_by"]) == (200, first.body["items"][0]["drain_by"])
    for bad in (-1, 1e9, "soon"):
        assert http("POST", "/v1/fleet/drain", body | {"within_s": bad}).status == 400
    for bad in ("soon", "90d"):
        assert "--within" in leave(cluster, "m2", "--within", bad).stderr
    assert "no agent's folder" in weightline("leave", "--within", 9, "--dir", cluster.layout.logs).stderr


def test_a_sole_copy_that_the_origin_has_lost_is_saved_from_a_machine_that_leaves(up):
    cluster = up(machines=2, gpus=1, controllers=1)
    with cluster.client() as client:
        client.manage("drain", "m1")
        publish(cluster, "m:1", warm=0)
        run_replicas(cluster, "m:1")
        eventually(lambda: client.get_machine("m0").custody)
        for file in cluster.layout.disk("origin").rglob("v1,data,*"):
            file.write_bytes(bytes(file.stat().st_size))
        left = leave(cluster, "m0", "--within", "2m", "--wait")
        assert (left.stdout, is_empty(cluster, "m0")) == ("m0 has no servers left.\n", True)
        client.manage("uncordon", "m1")
        eventually(lambda: [machine.custody for machine in client.machines()] == [0, 1])
        eventually(lambda: client.get_version("m:1").origin_broken)


@contextmanager
def mock_of_a_cloud(notice: threading.Event, asked: list[str]) -> Iterator[str]:
    class Handler(BaseHTTPRequestHandler):
        def do_PUT(self) -> None:
            self._say("token")

        def do_GET(self) -> None:
            at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 120))
            if self.path.endswith("/preempted") and self.headers["Metadata-Flavor"] == "Google":
                self._say(str(notice.is_set()).upper())
            elif notice.is_set() and self.headers["X-aws-ec2-metadata-token"] == "token":
                self._say(json.dumps({"action": "terminate", "time": at}))
            else:
                self._say("", 404)
            asked.append(self.path)

        def _say(self, text: str, status: int = 200) -> None:
            self.send_response_only(status)
            self.end_headers()
            self.wfile.write(text.encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_the_recipe_drains_its_own_machine_once_a_mock_gives_notice(up):
    cluster = up(machines=3, controllers=1)
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    with cluster.client() as client:
        for cloud, name, notice_s in (("aws", "m0", 120), ("gcp", "m1", 30)):
            with mock_of_a_cloud(notice := threading.Event(), asked := []) as url:
                command = [RECIPE, cloud, url, "--dir", cluster.layout.config(name).parent]
                watcher = subprocess.Popen(command, env=environment)
                try:
                    eventually(lambda: len(asked) > 1)
                    assert client.get_machine(name).drain_by is None
                    given_at = time.time()
                    notice.set()
                    assert watcher.wait(PATIENCE_S) == 0
                finally:
                    watcher.kill()
            assert given_at + notice_s - 5 < client.get_machine(name).drain_by < time.time() + notice_s
        assert client.get_machine("m2").drain_by is None
