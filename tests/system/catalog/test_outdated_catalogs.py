"""Controllers whose catalog is not the current one learn that from the origin, and close it."""

import shutil
import signal
from pathlib import Path

import pytest

from tests.support.clusters.local import eventually
from tests.support.clusters.real import RealCluster, real_cluster
from tests.support.clusters.releases import build
from tests.support.clusters.restoring import refusal
from weightline.client import ClusterFile
from weightline.client.catalog import CatalogClient
from weightline.records.reasons import WeightlineError


def client_of(cluster: RealCluster, name: str) -> CatalogClient:
    file = ClusterFile.load(cluster.setup)
    (url,) = (each for each in file.api if f"//{cluster.host(name)}:" in each)
    return CatalogClient(url, file.token, ca_file=f"{cluster.setup}/ca.pem")


def notices(client: CatalogClient) -> str:
    try:
        return " ".join(client.catalog().notices)
    except WeightlineError:
        return ""


def is_open(client: CatalogClient) -> bool:
    try:
        return client.catalog().open
    except WeightlineError:
        return False


@pytest.mark.parametrize("origin_is_away", [False, True])
def test_a_controller_does_not_open_alone_on_a_folder_from_before_the_cluster_grew(
    origin_is_away: bool,
) -> None:
    with real_cluster(controllers=1) as cluster:
        home, snapshot = cluster.root / "c0", cluster.root / "snapshot"
        eventually(lambda: any(home.glob("*/lasting.json")))
        cluster.stop("c0")
        shutil.copytree(home, snapshot, symlinks=True)
        cluster.start("controller", "c0")
        cluster.await_voters()
        cluster.run("catalog", "add", cluster.host("c1"), "--dir", cluster.setup)
        eventually(lambda: any((cluster.root / "origin").rglob("*,controllers,*")))
        cluster.stop("c0")
        shutil.rmtree(home)
        snapshot.rename(home)
        if origin_is_away:
            cluster.stop("origin")
        cluster.start("controller", "c0")
        with client_of(cluster, "c0") as c0:
            if origin_is_away:
                eventually(lambda: "the origin" in notices(c0) or is_open(c0))
                assert not c0.catalog().open
                cluster.start("origin", "origin")
            eventually(lambda: "waiting for c1" in notices(c0))
            assert not c0.catalog().open


def test_an_origin_that_loses_the_list_of_controllers_lets_no_old_folder_open() -> None:
    with real_cluster(controllers=1) as cluster, client_of(cluster, "c0") as c0:
        home, snapshot = cluster.root / "c0", cluster.root / "snapshot"

        def lists(folder: str = "data") -> list[Path]:
            return [*(cluster.root / "origin" / folder).rglob("*,controllers,*")]

        def lose_lists() -> None:
            cluster.stop("origin")
            for each in lists():
                each.unlink()
            cluster.start("origin", "origin")

        eventually(lambda: any('"mirror"' in each.read_text() for each in home.glob("*/lasting.json")))
        cluster.stop("c0")
        shutil.copytree(home, snapshot, symlinks=True)
        cluster.start("controller", "c0")
        cluster.await_voters()
        cluster.run("catalog", "add", cluster.host("c1"), "--dir", cluster.setup)
        eventually(lambda: len(lists("")) > len(lists()) > 0)
        for _ in range(2):  # The first may precede the leader's own write.
            lose_lists()
            eventually(lists)
        cluster.stop("c0")
        lose_lists()
        shutil.rmtree(home)
        snapshot.rename(home)
        cluster.start("controller", "c0")
        eventually(lambda: "waiting for c1" in notices(c0) or is_open(c0))
        assert not c0.catalog().open


def test_a_sole_controller_opens_on_the_word_of_the_origin_or_an_operator() -> None:
    with real_cluster(controllers=1) as cluster, client_of(cluster, "c0") as c0:
        eventually(lambda: any(cluster.root.glob("c0/*/lasting.json")))
        generation = c0.catalog().generation

        def restart_without_origin() -> None:
            cluster.stop("origin")
            cluster.stop("c0")
            cluster.start("controller", "c0")
            eventually(lambda: "waiting for the origin" in notices(c0))

        restart_without_origin()
        cluster.start("origin", "origin")
        eventually(lambda: is_open(c0))
        assert c0.catalog().generation == generation
        restart_without_origin()
        assert c0.accept_loss(["c0"]).generation > generation and is_open(c0)
        why = refusal(cluster, "catalog", "add", cluster.host("c1"), "--dir", cluster.setup)
        assert "only once the origin knows" in why and len(c0.catalog().replicas) == 1


def test_a_guest_of_one_controller_opens_alone_and_does_not_grow() -> None:
    with real_cluster(controllers=1, init=["--guest"]) as cluster:
        eventually(lambda: any(cluster.root.glob("c0/*/lasting.json")))
        cluster.stop("c0")
        cluster.start("controller", "c0")
        cluster.await_voters()
        assert "cannot gain" in refusal(cluster, "catalog", "add", cluster.host("c1"), "--dir", cluster.setup)


def test_a_guest_that_0_8_0_grew_does_not_open_alone_on_a_folder_from_before(tmp_path: Path) -> None:
    with real_cluster(1, build("0.8.0", tmp_path), ["--guest"]) as cluster, client_of(cluster, "c0") as c0:
        home, snapshot = cluster.root / "c0", cluster.root / "snapshot"
        cluster.stop("c0")
        shutil.copytree(home, snapshot, symlinks=True)
        cluster.start("controller", "c0")
        cluster.await_voters()
        cluster.run("catalog", "add", cluster.host("c1"), "--dir", cluster.setup)
        cluster.stop("c0")
        shutil.rmtree(home)
        snapshot.rename(home)
        cluster.release = None
        cluster.start("controller", "c0")
        eventually(lambda: "accept-loss" in notices(c0) or is_open(c0))
        if is_open(c0):
            pytest.fail("it answers from its old catalog")
        c0.accept_loss(["c0"])
        cluster.stop("c0")
        cluster.start("controller", "c0")
        eventually(lambda: is_open(c0))


def test_a_guest_that_never_grew_is_upgraded_with_no_loss_on_its_operators_word(tmp_path: Path) -> None:
    with real_cluster(1, build("0.8.0", tmp_path), ["--guest"]) as cluster, client_of(cluster, "c0") as c0:
        generation, config = c0.catalog().generation, cluster.root / "c0/config.toml"
        cluster.release = None
        config.write_text(f"never_grew = true\n{config.read_text()}")
        cluster.stop("c0")
        cluster.start("controller", "c0")
        cluster.await_voters()
        assert c0.catalog().generation == generation


def test_a_controller_does_not_open_on_a_folder_from_before_a_restore() -> None:
    with real_cluster(controllers=1) as cluster, client_of(cluster, "c0") as c0:
        home, snapshot, backup = cluster.root / "c0", cluster.root / "snapshot", cluster.root / "backup"
        eventually(lambda: any(home.glob("*/lasting.json")))
        cluster.stop("c0")
        shutil.copytree(home, snapshot, symlinks=True)
        cluster.start("controller", "c0")
        cluster.await_voters()
        cluster.run("catalog", "backup", backup)
        cluster.run("catalog", "restore", backup, "--discard", c0.catalog().generation)
        eventually(lambda: any((cluster.root / "origin").rglob("*,controllers,*")))
        restored = c0.catalog().generation
        cluster.stop("c0")
        shutil.rmtree(home)
        snapshot.rename(home)
        cluster.start("controller", "c0")
        eventually(lambda: "from before the last restore" in notices(c0))
        assert not c0.catalog().open
        assert c0.accept_loss(["c0"]).generation > restored


def test_a_majority_that_was_left_out_behind_a_cut_closes_its_catalog() -> None:
    with real_cluster() as cluster, client_of(cluster, "c0") as c0, client_of(cluster, "c1") as c1:
        eventually(lambda: len([*cluster.root.glob("c?/*/lasting.json")]) == 3)
        left_out = [
            each for name in ("c1", "c2") for each in (cluster.processes[name], *cluster.children(name))
        ]
        for process in left_out:
            process.send_signal(signal.SIGSTOP)
        eventually(lambda: "accept-loss c1 c2" in notices(c0))
        generation = c0.accept_loss(["c1", "c2"]).generation
        cluster.stop("c0")
        for process in left_out:
            process.send_signal(signal.SIGCONT)
        eventually(lambda: "where a later generation has begun" in notices(c1))
        assert not c1.catalog().open

        cluster.start("controller", "c0")
        cluster.await_voters()
        assert c1.catalog().generation == generation
