"""A cluster of 0.9.0 is upgraded node by node, and nodes of an earlier release are refused."""

import json
import shutil
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import weightline
from tests.support.clusters.local import eventually, write_model
from tests.support.clusters.real import RealCluster, real_cluster
from tests.support.clusters.releases import (
    MACHINES,
    build,
    check_it_serves,
    cluster_of,
    server_ids,
    source_of,
    stored,
    stored_formats,
)
from tests.support.publish.deltas import nudged
from weightline.cli.deployments import scale
from weightline.records.reasons import WeightlineError


@pytest.fixture(scope="module")
def release(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return build("0.9.0", tmp_path_factory.mktemp("release"))


@pytest.fixture
def old(release: Path) -> Iterator[RealCluster]:
    with cluster_of(release) as cluster:
        yield cluster


def check_a_count_undoes_no_release(cluster: RealCluster) -> None:
    """One thread runs `weightline scale --replicas 0` without a pause, while another sets releases."""
    done = threading.Event()

    def autoscale() -> None:
        while not done.is_set():
            scale("raced", replicas=0, cluster=cluster.setup / "cluster.json")

    with cluster.client() as client, ThreadPoolExecutor(1) as thread:
        client.scale("raced", "cold:1", 0)
        autoscaler = thread.submit(autoscale)
        try:
            for turn in range(20):
                client.scale("raced", "cold:1", 0, labels={"turn": str(turn)})
                time.sleep(0.03)
                assert client.get_deployment("raced").labels == {"turn": str(turn)}
        finally:
            done.set()
        autoscaler.result()
        with pytest.raises(WeightlineError, match="has changed since it was read"):
            client.update_deployment("raced", if_match="stale", replicas=1)
        client.delete_deployment("raced")


def ids_under_the_first_key(cluster: RealCluster) -> list[str]:
    with cluster.client() as client:
        return [each.id for each in client.start("idle:1", 2, key="first")]


def test_a_rolling_upgrade_and_an_old_backup(old: RealCluster) -> None:
    backup, servers = old.root / "backup", server_ids(old)
    generation = json.loads(old.run("catalog", "backup", backup, "--json"))["generation"]
    versions = stored(old)["versions"]
    first = ids_under_the_first_key(old)

    old.release = None
    for surge, name in enumerate(old.controllers, 1):
        assert stored_formats(old) == {5}
        old.stop(name)
        old.start("controller", name)
        old.await_voters()
        old.await_ready(*MACHINES)
        check_a_count_undoes_no_release(old)
        scaled = json.loads(old.run("scale", "demo", "--max-surge", surge, "--json"))
        assert (scaled["max_surge"], scaled["replicas"], scaled["gpus"]) == (surge, 2, 3)
        assert ids_under_the_first_key(old) == first
        check_it_serves(old, "idle:1")
    eventually(lambda: stored_formats(old) == {6})
    old.stop("gpu1")
    old.start("agent", "gpu1", "--label", "site=b")
    eventually(lambda: stored(old)["machines"][0][2:] == ["ready", 4, {"site": "b"}])
    # One agent of each release, and each must fetch.
    check_it_serves(old, "cold:1")
    source = shutil.copytree(source_of(old, "idle:1"), source_of(old, "stepped:1"))
    (source / "a.bin").write_bytes(nudged((source / "a.bin").read_bytes(), 0.01))
    options = "--base", "idle:1", "--warm", 0, "--include", "*", "--include", ".hidden"
    assert "Its delta from idle:1" in old.run("publish", "stepped:1", source, *options)
    check_it_serves(old, "stepped:1")

    old.run("catalog", "restore", backup, "--discard", generation)
    assert stored(old)["versions"][:-1] == versions
    assert json.loads(old.run("versions", "stepped:1", "--json"))["base"] == "idle:1"
    old.await_ready(*MACHINES)
    assert server_ids(old) == servers


def test_nodes_of_an_earlier_release_are_refused_by_name(tmp_path: Path) -> None:
    earlier = build("0.8.0", tmp_path)
    with real_cluster(release=earlier) as cluster:
        cluster.release = None
        cluster.stop("c0")
        cluster.start("controller", "c0")
        for other in ("c1", "c2"):
            eventually(lambda o=other: f"controller {o} is of a release before 0.9.0" in cluster.log("c0"))
        with cluster.client() as client:
            eventually(lambda: client.cluster().leader in ("c1", "c2"))
            cluster.release = earlier
            cluster.run("publish", "kept:1", write_model(tmp_path / "m", {"a.bin": 100}, "kept:1"))
            cluster.release = None
            assert [each.name for each in client.cluster().controllers if each.state != "voting"] == ["c0"]

        # An operator who goes on regardless loses nothing.
        for name in ("c1", "c2"):
            cluster.stop(name)
            cluster.start("controller", name)
        cluster.await_voters()
        assert "kept:1" in cluster.run("versions")

        cluster.release = earlier
        cluster.join("gpu1")
        assert "the agent of gpu1 is of a release before 0.9.0" in cluster.failure("gpu1")


def test_an_old_agent_starts_servers_between_the_install_and_its_restart(
    release: Path, tmp_path: Path
) -> None:
    installed = shutil.copytree(release, tmp_path / "installed")
    with real_cluster(controllers=1, release=installed) as cluster:
        cluster.join("gpu1")
        cluster.await_ready("gpu1")
        for version in ("before:1", "after:1"):
            cluster.run(
                "publish",
                version,
                write_model(source_of(cluster, version), {"a.bin": 80_000_000}, version),
                "--warm",
                0,
            )
        check_it_serves(cluster, "before:1")
        shutil.rmtree(installed / "weightline")
        shutil.copytree(Path(weightline.__file__).parent, installed / "weightline")
        check_it_serves(cluster, "after:1")
        cluster.run("verify")
        check_it_serves(cluster, "before:1")
