"""Takeovers that the fence alone would not bring about."""

import psutil

from tests.support.clusters import eventually, publish, run_replicas


def test_a_leader_that_commits_but_cannot_be_reached_is_replaced(up):
    cluster = up()
    publish(cluster, "m:1")
    with cluster.client() as client:
        leader = client.cluster().leader
        children = psutil.Process(cluster.processes().own(leader).pid).children()
        [porter] = [child for child in children if "weightline.protocol.porter" in child.cmdline()]
        porter.suspend()
        eventually(lambda: client.cluster().leader != leader)
        eventually(lambda: client.status().machines["ready"] == 3)
    assert len(run_replicas(cluster, "m:1", 3)) == 3
