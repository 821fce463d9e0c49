"""The lab passes the baseline into a real controller."""

from tests.support.clusters.local import publish


def test_a_local_cluster_can_place_by_kubernetes_scores(up):
    cluster = up(machines=1, controllers=1, policy="kubernetes")
    publish(cluster, "m:1", warm=0)
    with cluster.client() as client:
        [start] = client.start("m:1")
        assert "highest score" in client.explain(start.id).decisions[0]
