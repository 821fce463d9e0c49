"""Bursts, from publish to running servers."""

from tests.support.clusters.local import PATIENCE_S, eventually, publish, run_replicas, sha256_of_files
from weightline.client import State


def test_a_burst_runs_on_pinned_copies_of_the_published_bytes(up):
    cluster = up(machines=4)
    source = publish(cluster, "burst:1", 8_000_000, gpus=8, warm=0)
    starts = run_replicas(cluster, "burst:1", 4)
    with cluster.client() as client:
        copies = list(client.copies(version="burst:1"))
    assert {(copy.machine, copy.pins) for copy in copies} == {(s.machine, (s.id,)) for s in starts}
    for copy in copies:
        assert sha256_of_files(copy.path) == sha256_of_files(source)


def test_a_burst_outlives_the_leading_controller(up):
    cluster = up(machines=6, link_bytes_per_s=2_000_000)
    source = publish(cluster, "burst:1", 8_000_000, gpus=8, warm=0)
    with cluster.client() as client:
        acknowledged = client.start("burst:1", 6)
        ids = [start.id for start in acknowledged]
        eventually(lambda: any(s.progress and s.progress.done_bytes for s in client.lookup(ids)))
        leader = client.cluster().leader
        cluster.fault("kill", leader)

        assert [start.id for start in client.lookup(ids)] == ids
        assert {start.state for start in client.wait(acknowledged, PATIENCE_S)} == {State.RUNNING}
        assert client.cluster().leader != leader
        copies = list(client.copies(version="burst:1"))
    assert [sha256_of_files(copy.path) for copy in copies] == [sha256_of_files(source)] * 6
