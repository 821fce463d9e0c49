"""An agent keeps its store while servers run from it."""

from tests.support.clusters.local import eventually, sha256_of_files, write_model
from tests.support.clusters.real import real_cluster


def test_a_store_with_servers_cannot_be_left(tmp_path):
    with real_cluster(controllers=1) as real, real.client() as client:

        def start(version):
            source = write_model(tmp_path / version, {"a.bin": 3_000_000}, version)
            client.publish(version, source)
            (started,) = client.wait(client.start(version, replicas=1))
            assert started.state == "running"
            assert sha256_of_files(started.model_dir) == sha256_of_files(source)
            return started

        real.join("gpu1")
        real.await_ready("gpu1")
        first = start("first:v1")
        config, store = real.root / "gpu1/config.toml", real.root / "gpu1/store"
        real.stop("gpu1")
        real.start("agent", "gpu1", "--store", tmp_path / "other")
        assert f"servers still run from {store}" in real.failure("gpu1")
        config.write_text(config.read_text().replace(f'"{store}"', f'"{tmp_path}/other"'))
        real.start("agent", "gpu1")
        assert f"servers still run from {store}" in real.failure("gpu1")
        real.start("agent", "gpu1", "--store", store, "--label", "store=kept")
        eventually(lambda: client.get_machine("gpu1").labels == {"store": "kept"})
        start("kept:v1")
        assert client.get_start(first.id).state == "running"
