"""A standby restores production's backup on the same origin, and production lives on."""

import json
import shutil
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest

from tests.catalog.test_restoring import enrol_again, listed_at_origin, restore_over, set_up_afresh
from tests.support.clusters import eventually, write_model
from tests.support.real_cluster import RealCluster, real_cluster
from weightline.etcd.backup import check_backup

FOLDERS = ("c0", "origin", "setup")


def set_aside(real: RealCluster, name: str) -> None:
    for node in ("c0", "origin"):
        real.stop(node)
    for folder in FOLDERS:
        left_out = shutil.ignore_patterns("data") if folder == "origin" else None
        shutil.copytree(real.root / folder, real.root / name / folder, symlinks=True, ignore=left_out)


def bring_back(real: RealCluster, name: str) -> None:
    """The two clusters take turns at the same addresses, and share the origin's data."""
    (real.root / "origin/data").rename(real.root / name / "origin/data")
    for folder in FOLDERS:
        shutil.rmtree(real.root / folder)
        (real.root / name / folder).rename(real.root / folder)
    real.start_control_plane()


def back_up(real: RealCluster, name: str) -> Path:
    real.run("catalog", "backup", real.root / name)
    return real.root / name


def running(real: RealCluster) -> list[str | None]:
    with real.client() as client:
        return [each.machine for each in client.starts(state="running")]


@pytest.fixture(params=[False, True], ids=["restore only", "forget too"])
def drilled(request: pytest.FixtureRequest) -> Iterator[RealCluster]:
    """Production, with a server on m0, after a drill in the cluster that is set aside as "standby"."""
    with real_cluster(controllers=1) as real:
        real.join("m0")
        real.await_ready("m0")
        real.run("publish", "m:1", write_model(real.root / "source", {"a.bin": 1000}, "m"), "--warm", 0)
        real.run("start", "m:1", "--gpus", 1)
        backup = back_up(real, "first")
        eventually(lambda: listed_at_origin(real, f'"cluster":"{check_backup(backup).cluster}".*"m0"'))
        set_aside(real, "production")
        set_up_afresh(real)
        restore_over(real, backup)
        if request.param:
            real.run("declare-dead", "m0")
            real.run("forget", "m0")
            real.run("retire", "m:1")
            eventually(lambda: listed_at_origin(real, r'"retired":\["m:1".*\["m0",'))
        set_aside(real, "standby")
        bring_back(real, "production")
        real.await_ready("m0")
        yield real


def is_retired(real: RealCluster) -> bool:
    with real.client() as client:
        return client.get_version("m:1").retired


def test_a_drill_changes_nothing_in_production(drilled: RealCluster) -> None:
    backup = back_up(drilled, "second")
    drilled.stop("m0")
    drilled.stop("c0")
    next((drilled.root / "c0").rglob("lasting.json")).unlink()
    shutil.rmtree(drilled.root / "c0/data")
    drilled.start("controller", "c0")

    def is_restored() -> bool:
        with suppress(AssertionError):
            return bool(json.loads(drilled.run("catalog", "restore", backup, "--json")))
        return False

    eventually(is_restored)
    drilled.run("catalog", "recover-versions")
    with drilled.client() as client:
        assert not [each for each in client.cluster().notices if "enrol" in each]
    assert (running(drilled), is_retired(drilled)) == (["m0"], False)


@pytest.mark.parametrize("is_kept", [True, False], ids=["that standby", "another cluster"])
def test_a_drill_changes_nothing_at_the_real_takeover(drilled: RealCluster, is_kept: bool) -> None:
    restore_over(drilled, back_up(drilled, "second"))
    drilled.await_ready("m0")
    backup = back_up(drilled, "third")
    if is_kept:
        set_aside(drilled, "lost")
        bring_back(drilled, "standby")
    else:
        set_up_afresh(drilled)
    restore_over(drilled, backup)
    with drilled.client() as client:
        eventually(lambda: any(each.startswith("m0 must enrol") for each in client.cluster().notices))
    enrol_again(drilled, "m0")
    drilled.run("catalog", "recover-versions")
    assert (running(drilled), is_retired(drilled)) == (["m0"], False)
