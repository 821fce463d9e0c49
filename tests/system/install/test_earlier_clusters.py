"""A cluster that any release made and filled opens whole, with its own folders and keys."""

import json
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.support.clusters.local import PATIENCE_S, eventually, sha256_of_files
from tests.support.clusters.real import RealCluster
from tests.support.clusters.releases import (
    MACHINES,
    RELEASES,
    build,
    check_it_serves,
    cluster_of,
    end_servers,
    inodes,
    server_ids,
    source_of,
    stored,
    stored_formats,
)
from tests.support.clusters.sites import await_linked, further_cluster
from weightline.client import Client


@pytest.fixture(params=RELEASES)
def old(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[RealCluster]:
    with cluster_of(build(request.param, tmp_path)) as cluster:
        assert len(server_ids(cluster)) == 2
        if request.param < "0.6.0":
            end_servers(cluster)
        yield cluster


def test_a_stopped_cluster_opens_whole(old: RealCluster) -> None:
    before, files, servers = stored(old), inodes(old), server_ids(old)
    assert len(files) >= 8
    first = [each[0] for each in before["starts"] if each[1] == "idle:1"]
    for name in (*MACHINES, *old.controllers, "origin"):
        old.stop(name)

    old.release = None
    old.start_control_plane()
    for name in (*MACHINES, "sold"):
        old.start("agent", name)
    old.await_ready(*MACHINES)

    eventually(lambda: stored(old) == before)
    assert (inodes(old), server_ids(old)) == (files, servers)
    eventually(lambda: stored_formats(old) == {6})
    assert "forgotten" in old.failure("sold")
    with old.client() as client:
        assert sorted(each.id for each in client.start("idle:1", 2, key="first")) == sorted(first)
        assert [each.damaged for each in client.verify()] == [(), ()]
    check_it_serves(old, "idle:1")
    check_it_serves(old, "cold:1")
    for version in ("served:1", "retired:1", "purged:1"):
        old.run("publish", version, source_of(old, version))
    old.join("late")
    old.await_ready("late")
    check_it_founds_a_fleet(old)
    old.replace("c0", "c3")


def check_it_founds_a_fleet(old: RealCluster) -> None:
    """A new site runs a version that the earlier release saved, for a team and within its quota."""
    old.run("site", "set", "--name", "paris", "--region", "eu")
    site = "--same-origin-as", old.root / "c1", "--site", "ohio", "--region", "us"
    with further_cluster(*site) as ohio, old.client() as admin:
        admin.set_team("search", gpus=1)
        file = json.loads((old.setup / "cluster.json").read_text())
        file["token"] = admin.make_token("scaler", "start", team="search").token
        (old.setup / "search.json").write_text(json.dumps(file))
        ohio.join("far")
        ohio.run("site", "join", old.run("site", "invite").strip())
        await_linked(paris=old, ohio=ohio)
        ohio.await_ready("far")
        eventually(lambda: list(admin.at("ohio").teams()))
        with Client.from_file(old.setup / "search.json") as client:
            there = client.at("ohio")
            started, refused = there.wait(there.start("cold:1", 2), PATIENCE_S)
        assert (started.team, refused.reason.cause) == ("search", "over_quota")
        assert sha256_of_files(started.model_dir) == sha256_of_files(source_of(old, "cold:1"))
