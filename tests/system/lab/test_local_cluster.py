"""`up`, `down` and `fault`, on real processes."""

import asyncio
import json
import stat
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

import psutil
import pytest
from msgspec.structs import replace

from tests.support.agent.launcher import is_gone
from tests.support.clusters.local import eventually, publish, run_replicas, weightline
from tests.support.processes import all_processes
from weightline.client import Client
from weightline.common import config
from weightline.lab.blueprint import Kind
from weightline.lab.cluster import LocalCluster
from weightline.origin.store import Origin

# Its child leaves the session and clears its environment, as a daemon does.
DAEMON = (
    "import subprocess, time; subprocess.Popen(['/bin/sleep', '600'], env={}, start_new_session=True); "
    "print('ready', flush=True); time.sleep(600)"
)


def processes_of(cluster: LocalCluster, *names: str) -> list[psutil.Process]:
    return [psutil.Process(process.pid) for process in cluster.processes().find(names)]


def states(cluster: LocalCluster) -> dict[str, str]:
    with cluster.client() as client:
        return {machine.name: machine.state for machine in client.machines()}


def test_cluster_file_describes_every_node(cluster):
    described = json.loads(cluster.layout.cluster_file.read_text())
    assert stat.S_IMODE(cluster.layout.cluster_file.stat().st_mode) == 0o600
    assert [(node["name"], node["role"], node.get("rack")) for node in described["nodes"]] == [
        ("m0", "agent", "r0"),
        ("m1", "agent", "r1"),
        ("m2", "agent", "r0"),
        *((f"c{i}", "controller", None) for i in range(3)),
        ("origin", "origin", None),
    ]
    assert states(cluster) == dict.fromkeys(("m0", "m1", "m2"), "ready")


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (("fault", "kill", "m0", "m9"), "no node 'm9'"),
        (("fault", "kill"), "name a node"),
        (("up", "--machines", "9"), "has 3 machines"),
        (("up", "--disk", "1GB"), "weightline down"),
        (("up", "--racks", "0"), "racks cannot be 0"),
        (("up", "--disk", "large"), "not a size"),
    ],
)
def test_a_mistake_is_named_and_changes_nothing(cluster, words, cause):
    before = cluster.processes().own("m0")
    result = weightline(*words, "--dir", cluster.layout.root)
    assert result.returncode != 0 and cause in result.stderr
    assert cluster.processes().own("m0") == before


def test_a_cut_leader_is_replaced_and_still_answers_clients(cluster):
    with cluster.client() as client:
        leader = client.cluster().leader
    described = json.loads(cluster.layout.cluster_file.read_text())
    urls = list(described["api"])
    alone = urlsplit(urls.pop(int(leader[1:])))

    def status_alone() -> int:
        with closing(HTTPConnection(alone.netloc, timeout=30)) as connection:
            connection.request(
                "GET", "/v1/machines", headers={"Authorization": f"Bearer {described['token']}"}
            )
            return connection.getresponse().status

    with Client(urls, described["token"]) as others:
        cluster.fault("cut", leader, "m1")
        eventually(lambda: others.cluster().leader not in (None, leader))
        assert status_alone() == 503
        eventually(lambda: others.get_machine("m1").state == "silent")
        cluster.fault("heal", leader, "m1")
        eventually(lambda: status_alone() == 200)
        eventually(lambda: others.get_machine("m1").state == "ready")


def test_overlapping_restarts_leave_one_process(cluster):
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda _: cluster.fault("restart", "m2"), range(4)))
    assert len([p for p in processes_of(cluster, "m2") if "weightline.agent" in p.cmdline()]) == 1


def test_faults_reach_a_daemon_that_a_crashed_agent_left(up, tmp_path):
    runtimes = tmp_path / "runtimes.toml"
    command = json.dumps([sys.executable, "-c", DAEMON])
    runtimes.write_text(f'[runtimes.daemon]\ncommand = {command}\nready = {{ stdout = "ready" }}\n')
    cluster = up(machines=1, runtimes=str(runtimes))
    publish(cluster, "tiny:1")
    run_replicas(cluster, "tiny:1", runtime="daemon")
    [daemon] = [process for process in processes_of(cluster, "m0") if process.name() == "sleep"]

    cluster.fault("crash", "m0")
    assert not is_gone(daemon)
    cluster.fault("pause", "m0")
    assert daemon.status() == psutil.STATUS_STOPPED
    cluster.fault("resume", "m0")
    assert daemon.status() != psutil.STATUS_STOPPED
    cluster.fault("kill", "m0")
    assert is_gone(daemon)


def test_the_same_cluster_comes_back(up):
    cluster = up(machines=2)
    publish(cluster, "tiny:1")
    run_replicas(cluster, "tiny:1")
    described = cluster.layout.cluster_file.read_bytes()
    running = processes_of(cluster, *(node.name for node in cluster.nodes(*Kind)))
    assert [process.name() for process in running].count("etcd") == 3
    cluster.fault("pause", "m0", "c1")
    cluster.fault("cut", "m1")

    assert weightline("down", "--dir", cluster.layout.root).returncode == 0
    assert all(map(is_gone, running))
    result = weightline("up", "--dir", cluster.layout.root)
    assert result.returncode == 0, result.stderr
    assert cluster.layout.cluster_file.read_bytes() == described
    run_replicas(cluster, "tiny:1")


def test_a_forgotten_machine_does_not_keep_the_rest_down(up):
    cluster = up(machines=2)
    cluster.fault("kill", "m0")
    with cluster.client() as client:
        client.manage("declare-dead", "m0")
        client.manage("forget", "m0")
    cluster.down()
    cluster.up()
    assert states(cluster) == {"m1": "ready"}


def test_a_node_that_fails_to_start_is_reported_and_nothing_stays(tmp_path):
    runtimes = tmp_path / "runtimes.toml"
    runtimes.write_text("this is not TOML")
    result = weightline("up", "--dir", tmp_path / "cluster", "--machines", 1, "--runtimes", runtimes)
    assert result.returncode != 0
    assert "m0 exited" in result.stderr and "runtimes.toml" in result.stderr
    commands = (" ".join(p.info["cmdline"] or ()) for p in all_processes("cmdline"))
    assert [command for command in commands if str(tmp_path) in command] == []


def test_another_cluster_file_is_left_alone(tmp_path):
    (tmp_path / "cluster.json").write_text("precious")
    assert "not made by" in weightline("up", "--dir", tmp_path).stderr
    assert (tmp_path / "cluster.json").read_text() == "precious"


@pytest.mark.parametrize(("mirror", "devices"), [(True, 2), ("same-device", 1)])
def test_a_mirror_lies_on_a_device_of_its_own_or_on_the_origins(up, mirror, devices):
    cluster = up(machines=0, controllers=1, mirror=mirror)
    origin = config.load(cluster.layout.config("c0"), config.ControllerConfig).origin
    with cluster.client() as client:
        (second,) = client.mirrors()
    stores = Origin(origin), Origin(replace(origin, url=second.url))
    found = {asyncio.run(store.device()) for store in stores}
    assert len(found) == devices and "" not in found
