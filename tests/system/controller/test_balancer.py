"""Agents finding their way back to a controller that lost them."""

import re

from tests.support.clusters.api import Http
from tests.support.clusters.local import eventually, publish, run_replicas
from weightline.client import State


def test_a_restarted_controller_gets_agents_back_and_no_server_notices(up):
    cluster = up(machines=12)
    publish(cluster, "m:1")
    running = run_replicas(cluster, "m:1", 12)
    cluster.fault("kill", "c1")
    cluster.fault("restart", "c1")
    with cluster.client() as client:
        eventually(lambda: all(each.state == "voting" for each in client.cluster().controllers))
        eventually(
            lambda: (
                int(re.findall(r"\nweightline_agents (\d+)", Http(cluster, 1)("GET", "/metrics").body)[0])
                >= 2
            )
        )
        assert {start.state for start in client.lookup(start.id for start in running)} == {State.RUNNING}
