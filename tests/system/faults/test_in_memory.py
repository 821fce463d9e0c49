"""Releases that live in memory alone, on a real cluster with every fault of theirs."""

from pathlib import Path
from tempfile import gettempdir

from tests.support.clusters.local import PATIENCE_S, eventually, sha256_of_files
from tests.support.faults.in_memory import MEMORY_BYTES, SIZE, run
from tests.support.faults.local import flip_byte
from tests.support.publish.deltas import nudged
from weightline.client import State
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.lab.weights import weights
from weightline.policy.agent import layout


def test_no_fault_gives_a_server_wrong_bytes_or_makes_a_later_release_reach_the_disk():
    assert not run(seed=1)


def test_a_release_that_is_kept_after_its_base_has_gone_outlasts_a_power_cut_without_the_origin(tmp_path):
    base = weights("bf16", SIZE, 1)
    for name, data in {"hot:0": base, "hot:1": nudged(base, 0.02, 2)}.items():
        (tmp_path / name).mkdir()
        (tmp_path / name / "a.bin").write_bytes(data)
        (tmp_path / name / "step").write_text(name)
    with scratch_folder(Path(gettempdir())) as folder:
        lab = LocalCluster(folder)
        lab.up(machines=1, controllers=1, disk_bytes=int(2.4 * SIZE), memory_bytes=MEMORY_BYTES)
        with lab.client() as client:

            def serve(version: str) -> str:
                client.stop(start.id for start in client.starts(state="running"))
                eventually(lambda: not list(client.starts(state="running,stopping")))
                (start,) = client.wait(client.start(version), PATIENCE_S)
                assert start.state is State.RUNNING, start.reason
                return start.model_dir

            def copies() -> dict[str, bool]:
                return {copy.version: copy.in_memory for copy in client.copies()}

            delta = {"base": "hot:0", "base_dir": tmp_path / "hot:0", "in_memory": True}
            for version, options in {"hot:0": {}, "hot:1": delta}.items():
                client.publish(version, tmp_path / version, warm=0, **options)
                serve(version)
            client.retire("hot:0")
            client.purge("hot:0")
            eventually(lambda: copies() == {"hot:1": True})
            client.warm("hot:1", 1, keep=True)
            eventually((lab.layout.disk("m0") / layout.copy_path(layout.backing_of("hot:1"))).exists)
            lab.fault("kill", "origin")
            lab.fault("power", "m0")
            eventually(lambda: copies() == {"hot:1": False})
            assert sha256_of_files(serve("hot:1")) == sha256_of_files(tmp_path / "hot:1")

            # Neither that return nor a repair writes, or counts, the bytes that were right already.
            flip_byte(lab.layout.disk("m0") / layout.copy_path("hot:1") / "a.bin", SIZE // 5, quietly=True)
            lab.fault("restart", "origin")
            client.verify(["m0"])
            assert sha256_of_files(serve("hot:1")) == sha256_of_files(tmp_path / "hot:1")
            assert 0 < client.get_machine("m0").written_bytes < SIZE / 10
        lab.down()
