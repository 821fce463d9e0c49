"""An agent whose disk has turned read-only restarts, and goes on looking after its servers."""

import subprocess

from tests.support.agent.confined import needs_root
from tests.support.clusters.local import eventually, publish, restart_agent, run_replicas
from weightline.client import State


@needs_root
def test_a_server_is_adopted_and_stopped_on_a_read_only_store(up):
    cluster = up(machines=1, controllers=1)
    publish(cluster, "m:1")
    (start,) = run_replicas(cluster, "m:1")
    with cluster.client() as client:
        eventually(lambda: [copy.synced for copy in client.copies()] == [True])
        cluster.fault("crash", "m0")
        subprocess.run(["mount", "--bind", "-o", "ro", store := cluster.layout.disk("m0"), store], check=True)
        try:
            restart_agent(cluster)
            eventually(lambda: (now := client.get_start(start.id)).state is State.RUNNING and not now.reason)
            client.stop(start.id)
            eventually(lambda: client.get_start(start.id).state is State.STOPPED)
        finally:
            subprocess.run(["umount", "--lazy", store], check=True)
