"""A controller whose API is HTTPS, as on every real cluster."""

import subprocess
import sys
import threading
from contextlib import ExitStack

import pytest

from tests.support.clusters.local import PATIENCE_S
from weightline.client import Client, ClusterFile, WeightlineError
from weightline.common import config
from weightline.etcd.supervisor.replica import allow_bootstrap
from weightline.install.cluster import Installation
from weightline.lab.addresses import hold


@pytest.fixture(scope="module")
def ports():
    with ExitStack() as claims:
        yield [claims.enter_context(hold("127.0.0.1:0")).getsockname()[1] for _ in range(5)]


@pytest.fixture(scope="module")
def cluster_file(tmp_path_factory, ports):
    folder = tmp_path_factory.mktemp("https")
    api, address, client, peer, origin = (f"127.0.0.1:{port}" for port in ports)
    member = config.MemberConfig(
        name="c0", api=f"https://{api}", address=address, etcd_client=client, etcd_peer=peer
    )
    installation = Installation(folder, [member], f"http://{origin}")
    installation.write_cluster_file(folder / "cluster.json")
    settings = installation.add_controller("c0", folder / "disk")
    allow_bootstrap(config.load(settings, config.ControllerConfig))
    with subprocess.Popen([sys.executable, "-m", "weightline.controller", settings]) as controller:
        try:
            Client.from_file(folder / "cluster.json", timeout_s=PATIENCE_S).cluster()
            yield folder / "cluster.json"
        finally:
            controller.terminate()


def test_calls_and_streams_work_with_the_clusters_authority(cluster_file):
    with Client.from_file(cluster_file) as client:
        assert list(client.starts()) == []
        stream = client.events()
        threading.Timer(1.0, stream.close).start()
        assert list(stream) == []
        assert stream.last_id


def test_a_controller_that_is_not_trusted_gets_no_token(cluster_file):
    described = ClusterFile.load(cluster_file)
    with pytest.raises(WeightlineError, match="is not trusted"):
        Client(described.api, described.token).cluster()


def test_a_controller_with_a_bad_certificate_is_passed_over(cluster_file, monkeypatch):
    described = ClusterFile.load(cluster_file)
    misnamed = described.api[0].replace("127.0.0.1", "localhost")
    monkeypatch.setattr("random.randrange", lambda _: 0)
    with Client([misnamed, *described.api], described.token, ca_file=described.ca_file) as client:
        assert list(client.starts()) == []
