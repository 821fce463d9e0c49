"""`weightline catalog`, on whole clusters."""

import shutil
import socket
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

from tests.support.clusters.local import (
    CONTROLLERS,
    PATIENCE_S,
    Up,
    eventually,
    lose_every_disk,
    publish,
    run_replicas,
    weightline,
    weightline_json,
)
from tests.support.clusters.real import real_cluster
from weightline.client import ClusterFile, State
from weightline.client.catalog import CatalogClient
from weightline.etcd.backup import records_in
from weightline.net.pki.identity import Credentials
from weightline.protocol.known_controllers import KnownControllers
from weightline.records.reasons import Code, WeightlineError
from weightline.records.versions import Version
from weightline.records.views import Page, VersionView


def test_a_restore_keeps_servers_and_the_versions_saved_since_the_backup(up: Up, tmp_path: Path) -> None:
    cluster, backup = up(machines=2), tmp_path / "catalog.backup"
    publish(cluster, "early:1")
    starts = run_replicas(cluster, "early:1")
    weightline_json("catalog", "backup", backup, cluster=cluster)
    weightline_json("catalog", "backup", backup, cluster=cluster)
    assert backup.stat().st_mode & 0o077 == 0
    (other := tmp_path / "cluster.json").write_text("{}")
    refused = weightline("catalog", "backup", other, cluster=cluster)
    assert "is not a backup" in refused.stderr and other.read_text() == "{}"
    publish(cluster, "late:1", gpus=2)
    starts += run_replicas(cluster, "late:1")
    publish(cluster, "brief:1")
    for command in ("retire", "purge"):
        weightline_json(command, "brief:1", cluster=cluster)
    refused = weightline("catalog", "restore", backup, cluster=cluster)
    assert refused.returncode == 1 and "--discard" in refused.stderr

    lose_every_disk(cluster)
    assert weightline_json("catalog", "restore", backup, cluster=cluster)["recovered_versions"] == ["late:1"]

    with cluster.client() as client:
        saved = {each.version: (each.gpus, each.retired, each.purged) for each in client.versions()}
        assert saved == {
            "early:1": (1, False, False),
            "late:1": (2, False, False),
            "brief:1": (1, True, True),
        }
        expected = {(start.id, start.machine) for start in starts}
        eventually(lambda: {(s.id, s.machine) for s in client.starts(state=State.RUNNING)} == expected)
    run_replicas(cluster, "late:1")


def test_a_restore_neither_orphans_nor_stops_a_deployments_newer_replicas(up: Up, tmp_path: Path) -> None:
    cluster, backup = up(machines=1, gpus=4), tmp_path / "catalog.backup"
    for version in ("m:1", "m:2"):
        publish(cluster, version)
    with cluster.client() as client:

        def serving(version: str) -> set[str]:
            return {each.id for each in client.starts(deployment="chat", version=version, state="running")}

        client.scale("chat", "m:1", 1, drain_s=0)
        (gone,) = eventually(lambda: serving("m:1"))
        generation = weightline_json("catalog", "backup", backup, cluster=cluster)["generation"]
        client.scale("chat", "m:2", 3, drain_s=0)
        eventually(lambda: client.get_start(gone).state is State.STOPPED)
        eventually(lambda: len(serving("m:2")) == 3)
        before = serving("m:2")

        weightline_json("catalog", "restore", backup, "--discard", generation, cluster=cluster)
        eventually(lambda: serving("m:2") == before)
        assert "the catalog was restored" in client.get_start(gone).reason.message
        assert "set again" in client.get_deployment("chat").reason.message
        client.scale("chat", "m:2", 2, drain_s=0)
        assert len(serving("m:2") & before) == 2


def test_another_clusters_backup_gives_no_name_other_bytes(up: Up, tmp_path: Path) -> None:
    staging, production, backup = up(machines=1, controllers=1), up(machines=1), tmp_path / "staging.backup"
    for cluster, size in ((staging, 1000), (production, 2000)):
        publish(cluster, "m:1", size)
    weightline_json("catalog", "backup", backup, cluster=staging)
    generation = weightline_json("catalog", "status", cluster=production)["generation"]
    refused = weightline("catalog", "restore", backup, "--discard", generation, cluster=production)
    assert "m:1 with other bytes" in refused.stderr
    lose_every_disk(production)
    assert "m:1 with other bytes" in weightline("catalog", "restore", backup, cluster=production).stderr


def test_another_clusters_backup_is_refused_although_no_version_is_shared(up: Up, tmp_path: Path) -> None:
    staging, production = up(machines=1, controllers=1), up(machines=1)
    publish(staging, "theirs:1")
    weightline_json("catalog", "backup", backup := tmp_path / "staging.backup", cluster=staging)
    generation = weightline_json("catalog", "status", cluster=production)["generation"]
    refused = weightline("catalog", "restore", backup, "--discard", generation, cluster=production)
    assert "another cluster's" in refused.stderr
    lose_every_disk(production)
    assert "another cluster's" in weightline("catalog", "restore", backup, cluster=production).stderr


@pytest.mark.parametrize("also_lost", ["the origin, for a while", "the controllers' own lists"])
def test_a_restore_undoes_no_retirement_or_revocation_and_finishes_by_itself(
    up: Up, tmp_path: Path, also_lost: str
) -> None:
    cluster, backup = up(machines=2), tmp_path / "catalog.backup"
    publish(cluster, "early:1")
    run_replicas(cluster, "early:1", 2, gpus=0)
    weightline_json("catalog", "backup", backup, cluster=cluster)
    publish(cluster, "late:1")
    publish(cluster, "live:1")
    cluster.fault("kill", "m1")
    for words in (("declare-dead", "m1"), ("forget", "m1"), ("retire", "early:1"), ("retire", "late:1")):
        weightline_json(*words, cluster=cluster)

    def lists(pattern: str) -> list[Path]:
        folders = (cluster.layout.root / "lab", cluster.layout.disk("origin"))
        paths = [path for folder in folders for path in folder.rglob(pattern)]
        with suppress(FileNotFoundError):
            return [path for path in paths if "late:1" in path.read_text()]
        return []

    eventually(lambda: len(lists("lasting.json")) == 3 and len(lists("*catalogs*.json")) >= 3)
    if also_lost.startswith("the origin"):
        cluster.fault("kill", "origin")
    else:
        cluster.fault("kill", *CONTROLLERS)
        for path in lists("lasting.json"):
            path.unlink()
    lose_every_disk(cluster)
    restored = weightline_json("catalog", "restore", backup, cluster=cluster)

    with cluster.client() as client:
        if also_lost.startswith("the origin"):
            assert "still to be saved again" in restored["notices"][0]
            assert client.get_version("early:1").retired
            for call in (lambda: client.get_version("live:1"), lambda: client.start("live:1")):
                with pytest.raises(WeightlineError, match="has yet to save again"):
                    call()
            cluster.fault("restart", "origin", client.cluster().leader)
            eventually(lambda: weightline("versions", cluster=cluster).returncode == 0)
        retired = {each.version: each.retired for each in client.versions()}
        assert retired == {"early:1": True, "late:1": True, "live:1": False}
        assert [machine.name for machine in client.machines()] == ["m0"]
        assert all(start.machine == "m0" for start in client.starts(state="live"))
        weightline("fault", "--dir", cluster.layout.root, "restart", "m1")
        eventually(lambda: "was forgotten" in (cluster.layout.logs / "m1.log").read_text())


def test_a_restore_undoes_no_purge(up: Up, tmp_path: Path) -> None:
    cluster, backup = up(machines=1, controllers=1), tmp_path / "catalog.backup"
    publish(cluster, "m:1", warm=0)
    generation = weightline_json("catalog", "backup", backup, cluster=cluster)["generation"]
    for command in ("retire", "purge"):
        weightline_json(command, "m:1", cluster=cluster)
    weightline_json("catalog", "restore", backup, "--discard", generation, cluster=cluster)
    with cluster.client() as client:
        assert client.get_version("m:1").purged
        assert client.verify(version="m:1") == []


@pytest.mark.parametrize("remembered_by", ["the origin", "a controller that returns"])
def test_an_accepted_loss_undoes_no_purge_or_revocation(up: Up, remembered_by: str) -> None:
    cluster = up(machines=2)
    publish(cluster, "m:1", warm=0)
    cluster.fault("kill", "c0", "m1")
    for words in (("declare-dead", "m1"), ("forget", "m1"), ("retire", "m:1"), ("purge", "m:1")):
        weightline_json(*words, cluster=cluster)

    def remembers(folder: Path, pattern: str) -> bool:
        with suppress(FileNotFoundError):
            return any('"purged"' in path.read_text() for path in folder.rglob(pattern))
        return False

    eventually(lambda: remembers(cluster.layout.disk("origin"), "*catalogs*.json"))
    eventually(lambda: remembers(cluster.layout.root / "lab/config/c1", "lasting.json"))
    # A running agent would hand the revocation back by itself.
    cluster.fault("kill", "c1", "c2", "m0", *["origin"] * (remembered_by != "the origin"))
    cluster.fault("restart", "c0")
    eventually(lambda: weightline_json("catalog", "status", cluster=cluster)["waiting_for"] == ["c1", "c2"])
    weightline_json("catalog", "accept-loss", "c1", "c2", cluster=cluster)
    with cluster.client() as client:
        if remembered_by != "the origin":
            cluster.fault("restart", "c1")
            eventually(lambda: len(list(client.machines())) == 1)
        assert client.get_version("m:1").purged
        assert [machine.name for machine in client.machines()] == ["m0"]


def test_a_purged_version_leaves_the_image_and_still_shows_and_guards_its_files(
    up: Up, tmp_path: Path
) -> None:
    cluster, backup = up(machines=1, controllers=1), tmp_path / "catalog.backup"
    source = publish(cluster, "m:1", warm=0)
    with cluster.client() as client:
        before = client.get_version("m:1")
        for command in ("retire", "purge", "purge", "retire"):
            weightline_json(command, "m:1", cluster=cluster)
        weightline_json("catalog", "backup", backup, cluster=cluster)
        assert [version.manifest.files for version in records_in(backup, Version)] == [()]
        cluster.fault("restart", "c0")
        eventually(lambda: weightline("versions", cluster=cluster).returncode == 0)
        (listed,) = client.call("GET", "/v1/versions", Page[VersionView]).items
        for view in (client.get_version("m:1"), listed):
            assert (view.files, view.bytes, view.purged) == (before.files, before.bytes, True)
    (source / "notes.txt").write_text("other")
    assert "other bytes" in weightline("publish", "m:1", source, cluster=cluster).stderr


def test_a_request_for_starts_that_cannot_fit_one_commit_is_refused(up: Up) -> None:
    cluster = up(machines=1, controllers=1)
    publish(cluster, "m:1")
    labels = {f"k{i}": "x" * 90 for i in range(20)}
    with cluster.client() as client:
        with pytest.raises(WeightlineError, match="fit in one request") as refusal:
            client.start("m:1", 5_000, labels=labels)
        assert refusal.value.reason.code is Code.TOO_LARGE
        first, again = (client.start("m:1", 2_000, labels=labels, key="k") for _ in range(2))
        assert len(first) == 2_000 and [each.id for each in first] == [each.id for each in again]


def test_status_names_the_absent_and_one_command_goes_on_without_it(up: Up) -> None:
    cluster = up(machines=1)
    publish(cluster, "m:1")
    cluster.fault("kill", "c1", "c2")
    cluster.fault("restart", "c1")
    eventually(lambda: weightline_json("catalog", "status", cluster=cluster)["waiting_for"] == ["c2"])
    assert "accept-loss c2" in weightline("status", cluster=cluster).stderr

    weightline_json("catalog", "accept-loss", "c2", cluster=cluster)
    run_replicas(cluster, "m:1")
    cluster.fault("restart", "c2")
    with cluster.client() as client:
        eventually(lambda: {each.state for each in client.cluster().controllers} == {"voting"})


def test_a_controller_that_is_only_cut_off_is_not_made_to_go_on_alone(up: Up, tmp_path: Path) -> None:
    cluster, backup = up(machines=1), tmp_path / "catalog.backup"
    generation = weightline_json("catalog", "backup", backup, cluster=cluster)["generation"]
    cluster.fault("cut", "c0")
    file = ClusterFile.load(cluster.layout.cluster_file)
    with CatalogClient(file.api[:1], file.token) as c0:
        eventually(lambda: c0.catalog().waiting_for == ("c1", "c2"))
        eventually(lambda: weightline_json("catalog", "status", cluster=cluster)["open"])
        for words in (["accept-loss"], ["restore", backup, "--discard", str(generation), "--without"]):
            assert weightline("catalog", *words, "c1", "c2", cluster=cluster).returncode == 1
        with pytest.raises(WeightlineError, match="c1, c2 is running"):
            c0.accept_loss(["c1", "c2"])
        with pytest.raises(WeightlineError, match="c1, c2 is running"):
            c0.restore(backup, discard=generation, without=["c1", "c2"])
        with pytest.raises(WeightlineError, match="cannot tell whether c1, c2 is gone"):
            c0.call("POST", "/v1/catalog/accept-loss", dict, {"without": ["c1", "c2"]})
        assert c0.catalog().generation == generation

        cluster.fault("pause", "c1", "c2")
        with pytest.raises(WeightlineError, match="seems to be cut off"):
            c0.accept_loss(["c1", "c2"])

        # Now they are gone, and still c0 has only its caller's word for it.
        cluster.fault("kill", "c1", "c2")
        assert c0.accept_loss(["c1", "c2"]).generation > generation


def test_a_controller_refuses_to_go_on_without_one_whose_api_it_can_reach() -> None:
    with real_cluster() as cluster, CatalogClient.from_file(cluster.setup) as client:
        url = next(replica.api for replica in client.catalog().replicas if replica.name == "c0")
        for name in ("c1", "c2"):
            cluster.stop(name)
        # It comes back with the wrong address for the others, so only its API is of any use.
        config = cluster.root / "c2" / "config.toml"
        config.write_text(config.read_text().replace(":7402", ":7409"))
        cluster.start("controller", "c2")
        with CatalogClient(
            url, ClusterFile.load(cluster.setup).token, ca_file=f"{cluster.setup}/ca.pem"
        ) as c0:
            eventually(lambda: c0.catalog().waiting_for == ("c1", "c2"))
            eventually(lambda: len(c0.ask_each(c0.catalog().replicas)) == 2)
            request = ("POST", "/v1/catalog/accept-loss", dict, {"without": ["c1", "c2"], "probed": True})
            with pytest.raises(WeightlineError, match=r"^c2 is running"):
                c0.call(*request)
            cluster.stop("c2")
            assert c0.call(*request, timeout_s=PATIENCE_S)["generation"]


def test_a_real_cluster_replaces_a_controller_and_etcd_dies_with_its_supervisor() -> None:
    with real_cluster() as cluster:
        (etcd,) = (child for child in cluster.children("c0") if child.name() == "etcd")
        cluster.processes["c0"].kill()
        eventually(lambda: not etcd.is_running() or etcd.status() == psutil.STATUS_ZOMBIE)

        cluster.replace("c0", "c3")
        with cluster.client() as client:
            assert {each.name for each in client.cluster().controllers} == {"c1", "c2", "c3"}


def test_a_real_cluster_gains_a_controller() -> None:
    with real_cluster() as cluster:
        assert "c3" in cluster.run("catalog", "add", cluster.host("c3"), "--dir", cluster.setup)
        home = (cluster.setup / "c3").rename(cluster.root / "c3")
        for secret in [*(cluster.root / "c0").glob("*.token"), cluster.root / "c0/tokens.toml"]:
            shutil.copy(secret, home)
        cluster.start("controller", "c3")
        cluster.await_voters()
        assert len(ClusterFile.load(cluster.setup).api) == 4


def test_a_replaced_controller_is_refused_by_controllers_etcd_and_agents() -> None:
    with real_cluster() as cluster:
        cluster.join("gpu1")
        cluster.await_ready("gpu1")
        cluster.stop("c0")
        own, etcd = cluster.root / "c0/credentials", cluster.root / "c0/etcd-credentials"
        assert cluster.admits(own, "c1", 7402) and cluster.admits(etcd, "c1", 7404)
        assert cluster.admits(cluster.root / "c1/etcd-credentials", "c1", 7403)
        assert not cluster.admits(etcd, "c1", 7403)

        cluster.replace("c0", "c3")
        eventually(
            lambda: KnownControllers.load(Credentials(cluster.root / "gpu1/credentials")).barred == {"c0"}
        )
        # All restart, so that nobody goes by what it remembers.
        for name in ("gpu1", *cluster.controllers):
            cluster.stop(name)
        with socket.create_server((cluster.host("c0"), 7402)) as listener:
            listener.settimeout(PATIENCE_S)
            cluster.start("agent", "gpu1")
            context = Credentials(own).server_context()
            with context.wrap_socket(listener.accept()[0], server_side=True) as from_agent:
                assert from_agent.recv(1) == b""
        for name in cluster.controllers:
            cluster.start("controller", name)
        cluster.await_voters()
        for name in cluster.controllers:
            assert not cluster.admits(own, name, 7402) and not cluster.admits(etcd, name, 7404)
        again = weightline(
            "catalog", "replace", "c1", cluster.host("x"), "--name", "c0", "--dir", cluster.setup
        )
        assert "was in use" in again.stderr


def test_an_agent_finds_its_cluster_after_every_controller_was_replaced_and_its_disk_was_lost() -> None:
    with real_cluster() as cluster:
        cluster.join("gpu1")
        cluster.await_ready("gpu1")
        for old, new in (("c0", "c3"), ("c1", "c4"), ("c2", "c5")):
            cluster.replace(old, new)
            cluster.stop(old)
        credentials = Credentials(cluster.root / "gpu1/credentials")
        eventually(lambda: len(KnownControllers.load(credentials).barred) == 3)
        cluster.stop("gpu1")
        shutil.rmtree(cluster.root / "gpu1/store")
        config = cluster.root / "gpu1/config.toml"
        stale = config.read_text()
        assert cluster.host("c5") not in stale

        cluster.command("agent", "--dir", config.parent, "--renew")
        assert cluster.host("c5") in config.read_text()
        config.write_text(stale)
        cluster.start("agent", "gpu1", "--gpus", 5)
        with cluster.client() as client:
            eventually(lambda: client.get_machine("gpu1").gpus == 5)
