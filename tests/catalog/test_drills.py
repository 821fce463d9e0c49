"""A standby restores production's backup on the same origin, while production runs."""

import json
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from tests.support.clusters import eventually, write_model
from tests.support.real_cluster import RealCluster, real_cluster
from tests.support.restoring import (
    back_up,
    enrol_again,
    listed_at_origin,
    restore_over,
    set_up_afresh,
    share_origin,
)
from weightline.lab.disks import remove_tree


@contextmanager
def standby_of(production: RealCluster, token: str) -> Iterator[RealCluster]:
    (root := production.root / "standby").mkdir()
    standby = RealCluster(root, 1, origin=production.host("origin"))
    share_origin(root / "c0", production.root / "c0", token)
    try:
        standby.start("controller", "c0")
        standby.await_voters()
        yield standby
    finally:
        standby.close()
        print(*standby.log("c0").splitlines()[-15:], sep="\n")
        remove_tree(root)


@pytest.fixture
def production() -> Iterator[RealCluster]:
    """With a server on m0, a backup called "first", and a version that is later than that."""
    with real_cluster(controllers=1) as real:
        real.join("m0")
        real.await_ready("m0")
        publish(real, "m:1")
        real.run("start", "m:1", "--gpus", 1)
        back_up(real, "first")
        publish(real, "later:1")
        eventually(lambda: listed_at_origin(real, '"enrolled".*"m0"'))
        yield real


def publish(real: RealCluster, version: str) -> None:
    source = write_model(real.root / f"source-{version}", {"a.bin": 1000}, version)
    real.run("publish", version, source, "--warm", 0)


def shown(real: RealCluster) -> tuple[list[str | None], dict[str, bool]]:
    """The machines with a server, and whether each version is retired."""
    with real.client() as client:
        running = [each.machine for each in client.starts(state="running")]
        return running, {each.version: each.retired for each in client.versions()}


def objects_at_origin(real: RealCluster) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in (real.root / "origin/data").rglob("*") if path.is_file()}


def refusal(real: RealCluster, *words: object) -> str:
    with pytest.raises(AssertionError) as refused:
        real.run(*words)
    return str(refused.value)


def rehearse(standby: RealCluster, backup: Path) -> None:
    assert "is a drill" in restore_over(standby, backup, "--drill")
    assert shown(standby) == (["m0"], {"m:1": False, "later:1": False})
    standby.join("trial")
    standby.await_ready("trial")
    standby.run("start", "later:1", "--gpus", 1)
    for words in (("declare-dead", "m0"), ("forget", "m0"), ("retire", "m:1")):
        standby.run(*words)
    assert "is a drill" in refusal(standby, "purge", "m:1")


UNTOUCHED = ["m0"], {"m:1": False, "later:1": False}


def test_a_drill_writes_nothing_to_the_origin_although_its_credentials_would_let_it(
    production: RealCluster,
) -> None:
    with standby_of(production, "write") as standby:
        lists = production.root / "origin/data"
        eventually(lambda: len([*lists.rglob("*catalogs*")]) == 2)
        before = objects_at_origin(production)
        rehearse(standby, production.root / "first")
        with standby.client() as client:
            files = [(each.path, each.bytes, each.sha256) for each in client.get_version("later:1").files]
            with pytest.raises(Exception, match="is a drill"):
                client.save_version("copy:1", files)
        # These credentials of the client's are good for the origin, as a bucket's may be.
        file = standby.setup / "cluster.json"
        token = (production.root / "c0/origin-write.token").read_text().strip()
        file.write_text(json.dumps(json.loads(file.read_text()) | {"origin_token": token}))
        with (standby.setup / "ca.pem").open("ab") as trusted:
            trusted.write((production.setup / "ca.pem").read_bytes())
        source = write_model(standby.root / "source", {"a.bin": 1000}, "new")
        assert "is a drill" in refusal(standby, "publish", "new:1", source)
        standby.stop("c0")
        shutil.rmtree(standby.root / "c0/data")
        standby.start("controller", "c0")
        eventually(lambda: json.loads(standby.run("catalog", "status", "--json"))["drill"])
        standby.run("catalog", "restore", production.root / "first", "--drill")
        assert shown(standby)[1] == UNTOUCHED[1]
        assert objects_at_origin(production) == before
    restore_over(production, production.root / "first")
    eventually(lambda: shown(production) == UNTOUCHED)


def test_a_drill_is_never_promoted_and_changes_nothing_at_the_real_takeover(production: RealCluster) -> None:
    backup = production.root / "first"
    assert "this cluster's own" in refusal(production, "catalog", "restore", backup, "--drill")
    with standby_of(production, "read") as standby:
        assert "add --take-over" in refusal(standby, "catalog", "restore", backup)
        rehearse(standby, backup)
        for options in ((), ("--take-over",)):
            assert "never go into service" in refusal(standby, "catalog", "restore", backup, *options)
        standby.join("m0")
        assert "is a drill" in standby.failure("m0")
        of_drill = shutil.copy(back_up(standby, "drill"), production.root)
    set_up_afresh(production)
    assert "drill" in refusal(production, "catalog", "restore", of_drill, "--take-over")
    restore_over(production, backup, "--take-over")
    with production.client() as client:
        eventually(lambda: any(each.startswith("m0 must enrol") for each in client.cluster().notices))
    enrol_again(production, "m0")
    assert shown(production) == UNTOUCHED


def test_a_second_cluster_on_the_origin_keeps_its_versions_and_retirements_to_itself(
    production: RealCluster,
) -> None:
    with standby_of(production, "write") as second:
        with production.client() as client:
            files = [(each.path, each.bytes, each.sha256) for each in client.get_version("later:1").files]
        empty = back_up(second, "empty")
        with second.client() as client:
            for name in ("later:1", "theirs:1"):
                client.save_version(name, files)
        second.run("retire", "later:1")
        eventually(lambda: listed_at_origin(production, r'"retired":\["later:1"'))
        assert "in use" in refusal(second, "catalog", "restore", production.root / "first", "--drill")
        restore_over(second, empty)
        assert shown(second)[1] == {"later:1": True, "theirs:1": False}
    restore_over(production, production.root / "first")
    assert "--all" in production.run("catalog", "recover-versions")
    eventually(lambda: shown(production) == UNTOUCHED)
    assert "Saved theirs:1" in production.run("catalog", "recover-versions", "--all")
    restore_over(production, production.root / "first")
    assert shown(production)[1] == UNTOUCHED[1] | {"theirs:1": False}
