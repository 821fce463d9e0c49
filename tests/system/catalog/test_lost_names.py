"""A name keeps its bytes although the catalog and the origin are both set back to before its save."""

import shutil

import pytest

from tests.support.clusters.local import eventually, write_model
from tests.support.clusters.real import real_cluster
from tests.support.clusters.restoring import back_up, publish, refusal, shown


@pytest.mark.parametrize("witness", ["controller", "machine"])
def test_only_the_same_bytes_are_saved_again(witness: str) -> None:
    with real_cluster(1) as real:
        data, note = real.root / "origin/data", real.root / "c0/etcd-credentials/saved-names.json"
        if machines := ["m0"] * (witness == "machine"):
            real.join("m0")
            real.await_ready("m0")
        backup = back_up(real, "backup")
        real.stop("origin")
        shutil.copytree(data, real.root / "earlier")
        real.start("origin", "origin")
        publish(real, "m:1")
        eventually(lambda: note.exists() and "m:1" in note.read_text())
        if machines:
            real.run("start", "m:1", "--gpus", 1)
            note.unlink()
        for node in ("c0", "origin"):
            real.stop(node)
            shutil.rmtree(real.root / node / "data")
        (real.root / "earlier").rename(data)
        real.start("origin", "origin")
        real.start("controller", "c0")
        eventually(lambda: "restore" in real.run("catalog", "status", "--json"))
        real.run("catalog", "restore", backup)

        other = write_model(real.root / "other", {"a.bin": 1000}, "other")
        assert "other bytes" in refusal(real, "publish", "m:1", other)
        real.run("publish", "m:1", real.root / "source-m:1")
        eventually(lambda: shown(real) == (machines, {"m:1": False}))
