"""A write that the gate controller has given up cannot land after its later ones."""

import time

import pytest

from tests.support.clusters.api import Http
from tests.support.clusters.local import eventually
from tests.support.kubernetes.gates import gate_token, pods_socket
from weightline.client import Client, ClusterFile, Code, WeightlineError
from weightline.client.controllers import Controllers
from weightline.client.kubernetes import KubernetesCalls
from weightline.common.files import write_secret
from weightline.records.machines import Node


@pytest.fixture(scope="module")
def cluster(shared_up):
    made = shared_up(machines=1)
    path = made.layout.config("m0")
    write_secret(path, f'pods_socket = "{pods_socket(made, "m0")}"\n{path.read_text()}'.encode())
    made.fault("restart", "m0")
    return made


@pytest.fixture
def client(cluster):
    file = cluster.layout.cluster_file
    with Client(ClusterFile.load(file).api, gate_token(file)) as made:
        eventually(lambda: KubernetesCalls(made).read().nodes)
        yield made


def give_up(monkeypatch, write, runs_out):
    """Returns the call, which a proxy or a paused controller still has."""

    def hold(_, call, *__):
        held.append(call)
        time.sleep(call.timeout_s * runs_out)
        raise WeightlineError(Code.CATALOG_UNAVAILABLE, "it is held")

    held = []
    with monkeypatch.context() as patch, pytest.raises(WeightlineError):
        patch.setattr("weightline.client.kubernetes.WRITE_LIMIT_S", 0.2 if runs_out else 600, raising=False)
        patch.setattr(Controllers, "ask", hold)
        write()
    return held[0]


def deliver(cluster, call):
    return Http(cluster)(call.method, call.path, call.body, Idempotency_Key=call.headers["Idempotency-Key"])


@pytest.mark.parametrize("by_the_other_replica", [False, True])
def test_a_withdrawn_allowance_does_not_come_back(cluster, client, monkeypatch, by_the_other_replica):
    calls = KubernetesCalls(client)
    late = give_up(monkeypatch, lambda: calls.allow({"team": ["*"]}), runs_out=by_the_other_replica)
    (KubernetesCalls(client) if by_the_other_replica else calls).allow({})
    deliver(cluster, late)
    assert calls.read().allowed == {}


@pytest.mark.parametrize("by_the_other_replica", [False, True])
def test_a_late_forget_declares_nobody_dead(cluster, client, monkeypatch, by_the_other_replica):
    calls = KubernetesCalls(client)
    late = give_up(monkeypatch, lambda: calls.forget("m0"), runs_out=by_the_other_replica)
    (KubernetesCalls(client) if by_the_other_replica else calls).describe_nodes({"m0": Node(deleted=True)})
    cluster.fault("pause", "m0")
    try:
        assert deliver(cluster, late).status == 409
        with cluster.client() as admin:
            assert admin.get_machine("m0").state != "dead"
    finally:
        cluster.fault("resume", "m0")
