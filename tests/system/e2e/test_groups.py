"""Replicas of several machines, from the command line to their servers."""

import json
import sys
import urllib.request

import pytest
import tomli_w

from tests.support.clusters.local import (
    Up,
    eventually,
    publish,
    restart_agent,
    run_replicas,
    weightline,
    weightline_json,
)
from weightline.client import Client, State
from weightline.lab.cluster import LocalCluster
from weightline.records.views import StartView

SERVER = """
import http.server, json, os, socket, sys, time
rank, machines, head_host, head_port, hosts, host, port = sys.argv[1:]
names = "RANK", "MACHINES", "HEAD_HOST", "HEAD_PORT", "HOSTS"
assert [os.environ["WEIGHTLINE_" + name] for name in names] == sys.argv[1:6]
assert len(hosts.split(",")) == int(machines)
me = [int(rank), os.environ["WEIGHTLINE_MACHINE"], os.environ["WEIGHTLINE_START_ID"]]
print("this is rank", rank, flush=True)
while rank != "0":
    with socket.socket() as head:
        if head.connect_ex((head_host, int(head_port))) == 0:
            head.sendall(json.dumps(me).encode())
            if head.recv(1):
                sys.exit(3)
            time.sleep(3600)
    time.sleep(0.05)
door = socket.create_server((head_host, int(head_port)))
peers = [door.accept()[0] for _ in range(int(machines) - 1)]
met = sorted([me, *(json.loads(peer.recv(200)) for peer in peers)])

class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(met).encode())
        if self.path == "/crash":
            peers[0].send(b"x")

http.server.HTTPServer((host, int(port)), Handler).serve_forever()
"""


@pytest.fixture(scope="module")
def cluster(shared_up: Up, tmp_path_factory: pytest.TempPathFactory) -> LocalCluster:
    words = [
        f"{{{name}}}" for name in ("rank", "machines", "head_host", "head_port", "hosts", "host", "port")
    ]
    runtimes = {
        "ring": {"command": [sys.executable, "-c", SERVER, *words], "ready": {"http": "/"}},
        "own": {
            "command": ["sh", "-c", "[ $WEIGHTLINE_RANK = 0 ] && echo ready {rank}; exec sleep 600"],
            "params": {"rank": "16"},
            "ready": {"stdout": "ready", "ranks": "head"},
        },
    }
    (file := tmp_path_factory.mktemp("runtimes") / "runtimes.toml").write_text(
        tomli_w.dumps({"runtimes": runtimes})
    )
    cluster = shared_up(machines=4, gpus=2, runtimes=str(file))
    for version in ("big:1", "big:2"):
        publish(cluster, version, warm=0)
    return cluster


@pytest.fixture
def client(cluster: LocalCluster):
    with cluster.client() as client:
        eventually(lambda: all(machine.state == "ready" for machine in client.machines()))
        yield client
        for deployment in client.deployments():
            client.delete_deployment(deployment.name)
        client.stop([start.id for start in client.starts(state="live")])
        eventually(lambda: all(machine.free_gpus == 2 for machine in client.machines()))


def assert_met(start: StartView, path: str = "/") -> None:
    with urllib.request.urlopen(f"http://{start.endpoint}{path}", timeout=60) as reply:
        assert json.load(reply) == [[each.rank, each.machine, start.id] for each in start.members]


def test_clients_see_one_replica_whose_members_meet_and_end_together(cluster: LocalCluster, client: Client):
    words = "start", "big:1", "--machines", 3, "--gpus", 2, "--runtime", "ring", "--key", "k"
    events = client.events()
    (made,) = weightline_json(*words, cluster=cluster)["items"]
    assert [each["id"] for each in weightline_json(*words, cluster=cluster)["items"]] == [made["id"]]
    (start,) = client.starts(state="live")
    assert_met(start)
    assert [(each.state, each.gpus) for each in start.members] == [(State.RUNNING, (0, 1))] * 3
    assert (start.machine, start.model_dir) == (start.members[0].machine, start.members[0].model_dir)
    eventually(lambda: (client.status().starts["running"], client.status().free_gpus) == (1, 2))
    last = start.members[2].machine
    assert [each.id for each in client.starts(machine=last, version="big:1", state="live")] == [start.id]
    assert eventually(lambda: [copy.pins for copy in client.copies(machine=last) if copy.pins]) == [
        (start.id,)
    ]
    eventually(
        lambda: weightline("logs", start.id, "--rank", 2, cluster=cluster).stdout == "this is rank 2\n"
    )
    assert "has no rank 3" in weightline("logs", start.id, "--rank", 3, cluster=cluster).stderr
    explained = weightline("explain", start.id, cluster=cluster).stdout
    assert f"rank 2: running on {last}" in explained and f"rank 2: {last} " in explained
    assert "not a known start" in weightline("stop", f"{start.id}-r1", cluster=cluster).stderr
    assert client.start("big:1", machines=2, runtime="ring")[0].state is State.REFUSED

    restart_agent(cluster, last)
    assert_met(client.get_start(start.id), "/crash")
    states = []
    for event in events:
        assert event.id == start.id or event.state is State.REFUSED
        states += [event.state] * (event.id == start.id and event.state not in states)
        if event.state is State.FAILED:
            break
    events.close()
    assert states == [State.QUEUED, State.PLACED, State.RUNNING, State.STOPPING, State.FAILED]
    assert event.reason.message.startswith("rank ") and "3" in event.reason.message
    gone = [each.machine for each in event.members if each.state is not State.STOPPING]
    assert len(gone) == len(event.members) or event.reason.code == "machine_silent"
    assert gone and all(client.get_machine(name).free_gpus == 2 for name in gone)


def test_one_runtime_serves_any_size_and_its_own_params_win(cluster: LocalCluster, client: Client):
    (lone,) = run_replicas(cluster, "big:1", runtime="ring")
    assert lone.members == ()
    (own,) = run_replicas(cluster, "big:1", machines=2, runtime="own")
    eventually(lambda: client.logs(own.id).text == "ready 16\n")
    for runtime in ("checksum", "pin"):
        run_replicas(cluster, "big:1", machines=2, gpus=0, runtime=runtime)


def test_a_deployment_rolls_its_groups_and_rebuilds_one_around_the_survivors(
    cluster: LocalCluster, client: Client
):
    words = "--replicas", 1, "--machines", 3, "--gpus", 2, "--runtime", "ring", "--drain-seconds", 0
    weightline_json("scale", "big", "--version", "big:1", *words, "--wait", cluster=cluster)
    words = "--version", "big:2", "--max-unavailable", 1, "--wait"
    rolled = weightline_json("scale", "big", *words, cluster=cluster)
    assert (rolled["machines"], rolled["serving"], rolled["counts"]["running"]) == (3, 1, 1)
    (old,) = eventually(lambda: list(client.endpoints("big")))
    cluster.fault("kill", old.machine)
    weightline_json("declare-dead", old.machine, cluster=cluster)
    (new,) = eventually(lambda: [each for each in client.endpoints("big") if each.id != old.id])
    assert_met(new)
    assert {each.machine for each in old.members[1:]} < {each.machine for each in new.members}
    cluster.fault("restart", old.machine)


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (("--machines", 0), "machines"),
        (("--machines", 65), "64"),
        (("--machines", 18, "-n", 300), "at most 138 replicas"),
        (("--machines", 5), "5"),
        (("--machines", 2, "--machine", "m0"), "cannot name one"),
        (("--machines", 2, "--same", "room"), "rack"),
    ],
)
def test_a_mistake_is_refused(cluster: LocalCluster, words: tuple, cause: str):
    result = weightline("start", "big:1", *words, cluster=cluster)
    assert result.returncode and cause in result.stderr + result.stdout
