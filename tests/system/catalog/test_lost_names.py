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


def test_a_caller_that_states_the_digest_gets_no_other_bytes_once_every_record_is_set_back() -> None:
    with real_cluster(1) as real, real.client() as client:
        nodes = "c0", "origin"

        def while_stopped(copy) -> None:
            for name in nodes:
                real.stop(name)
                copy(real.root / name, real.root / f"{name}-earlier")
            real.start_control_plane()

        while_stopped(lambda home, earlier: shutil.copytree(home, earlier, symlinks=True))
        publish(real, "m:1")
        digest = client.get_version("m:1").digest
        assert digest in real.run("versions", "m:1") and client.start("m:1", digest=digest)
        while_stopped(lambda home, earlier: (shutil.rmtree(home), earlier.rename(home)))
        assert "unknown_version" in refusal(real, "start", "m:1", "--digest", digest)
        real.run("publish", "m:1", write_model(real.root / "other", {"a.bin": 1000}, "other"), "--warm", 0)
        for command in ("start", "estimate"):
            assert f"and not {digest}" in refusal(real, command, "m:1", "--digest", digest)
        assert not list(client.starts())
