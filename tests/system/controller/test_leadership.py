"""Takeovers that the fence alone would not bring about."""

import psutil

from tests.support.clusters.local import eventually, publish, run_replicas


def test_a_leader_that_commits_but_cannot_be_reached_is_replaced(up):
    cluster = up()
    publish(cluster, "m:1")
    with cluster.client() as client:
        leader = client.cluster().leader
        children = psutil.Process(cluster.processes().own(leader).pid).children()
        [proxy] = [
            child for child in children if "weightline.controller.sessions.tls_proxy" in child.cmdline()
        ]
        proxy.suspend()
        eventually(lambda: client.cluster().leader != leader)
        eventually(lambda: client.status().machines["ready"] == 3)
    assert len(run_replicas(cluster, "m:1", 3)) == 3
