"""Operators see a dead drive and a cordoned GPU in the API, the command line and the metrics."""

from contextlib import ExitStack

import pytest

from tests.support.agent.loop_disk import can_mount, loop_disk
from tests.support.clusters.api import Http
from tests.support.clusters.local import eventually, publish, restart_agent, run_replicas, weightline


@pytest.mark.skipif(not can_mount(), reason="it needs root and a loop device")
def test_a_dead_drive_is_set_aside_until_it_is_back_and_a_cordoned_gpu_is_not_used(up):
    cluster = up(machines=2, controllers=1, disk_bytes=20_000_000)
    cluster.fault("kill", "m0")
    with ExitStack() as stack, cluster.client() as client:
        drive = stack.enter_context(loop_disk(cluster.layout.disk("m0"), 40 * 2**20))
        stack.callback(cluster.fault, "kill", "m0")
        restart_agent(cluster)
        publish(cluster, "m:1")
        client.warm("m:1", 2)
        eventually(lambda: client.get_machine("m0").custody)
        cordoned = weightline("cordon", "m1", "--gpu", 0, "--gpu", 1, cluster=cluster)
        assert "gpu0-cordoned,gpu1-cordoned" in cordoned.stdout, cordoned.stderr
        assert "m1 has no GPU 9" in weightline("cordon", "m1", "--gpu", 9, cluster=cluster).stderr

        drive.shut_down()
        eventually(lambda: (m := client.get_machine("m0")).store_failure and m.set_aside and not m.custody)
        eventually(lambda: "the store of m0" in str(client.status().notices))
        eventually(lambda: client.status().free_gpus == 6)
        (start,) = run_replicas(cluster, "m:1", gpus=6)
        assert (start.machine, start.gpus) == ("m1", (2, 3, 4, 5, 6, 7))
        metrics = str(Http(cluster)("GET", "/metrics").body)
        assert "weightline_failed_stores 1" in metrics and "weightline_cordoned_gpus 2" in metrics

        with drive.losing_power():
            pass  # It is mounted anew.
        eventually(lambda: not client.get_machine("m0").set_aside)
        assert client.manage("uncordon", "m1", gpus=[0])[0].cordoned_gpus == (1,)
        assert run_replicas(cluster, "m:1", gpus=8)[0].machine == "m0"
