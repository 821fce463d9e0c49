"""An agent keeps its store while servers run from it."""

from tests.support.clusters.local import eventually, sha256_of_files, write_model
from tests.support.clusters.real import real_cluster
from tests.support.manual.hosts import MACHINES, processes_of


def test_a_store_with_servers_cannot_be_left(tmp_path):
    with real_cluster(controllers=1) as real, real.client() as client:

        def start_everywhere(version):
            source = write_model(tmp_path / version, {"a.bin": 3_000_000, "b/c.txt": 10}, version)
            client.publish(version, source, warm=0)
            starts = client.wait([s for name in MACHINES for s in client.start(version, machine=name)])
            assert {start.machine: start.state for start in starts} == dict.fromkeys(MACHINES, "running")
            assert all(sha256_of_files(start.model_dir) == sha256_of_files(source) for start in starts)
            return {start.id for start in starts}

        for name in MACHINES:
            real.join(name)
        real.await_ready(*MACHINES)
        first = start_everywhere("first:v1")
        before = processes_of(first)
        assert len(before) >= 3
        config, store = real.root / "gpu1/config.toml", real.root / "gpu1/store"
        real.stop("gpu1")
        real.start("agent", "gpu1", "--store", tmp_path / "other")
        assert f"servers still run from {store}" in real.failure("gpu1")
        config.write_text(config.read_text().replace(f'"{store}"', f'"{tmp_path}/other"'))
        real.start("agent", "gpu1")
        assert f"servers still run from {store}" in real.failure("gpu1")
        real.start("agent", "gpu1", "--store", store, "--label", "store=kept")
        eventually(lambda: client.get_machine("gpu1").labels == {"store": "kept"})
        start_everywhere("kept:v1")
        assert {client.get_start(each).state for each in first} == {"running"}
        assert processes_of(first) == before
