"""The main job from end to end, which is the one cluster of `make check`."""

from tests.support.clusters.local import PATIENCE_S, eventually, publish, sha256_of_files

MACHINES = 4
REPLICAS = 3


def test_a_model_is_published_bursts_and_rolls_while_its_leader_is_lost(up):
    cluster = up(machines=MACHINES)
    sources = {version: publish(cluster, version, 8_000_000, gpus=8, warm=0) for version in ("m:1", "m:2")}
    with cluster.client() as client:

        def check_it_serves(asked, version: str) -> None:
            assert client.wait_for_deployment(asked, PATIENCE_S).serving_version == version
            starts = list(client.starts(deployment="chat", state="running"))
            assert [start.version for start in starts] == [version] * REPLICAS
            pinned = {pin: copy.path for copy in client.copies(version=version) for pin in copy.pins}
            for start in starts:
                assert sha256_of_files(pinned[start.id]) == sha256_of_files(sources[version])

        check_it_serves(client.scale("chat", "m:1", REPLICAS, drain_s=0), "m:1")
        roll = client.update_deployment("chat", version="m:2")
        leader = eventually(lambda: client.cluster().leader)
        cluster.fault("kill", leader)
        check_it_serves(roll, "m:2")
        assert client.cluster().leader != leader
