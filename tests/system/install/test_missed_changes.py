"""A node is lost or out of touch while the operator changes the cluster's keys or its controllers."""

import json
import secrets
import shutil
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from tests.support.clusters.handshakes import HOSTS, handshake
from tests.support.clusters.local import eventually, write_model
from tests.support.clusters.real import RealCluster, real_cluster
from weightline.agent.launcher.launch_specs import LaunchSpecBuilder
from weightline.client.catalog import CatalogClient
from weightline.common import config
from weightline.install.addresses import Endpoint
from weightline.install.initialise import initialise, member_at
from weightline.install.replacement import add_replacement
from weightline.install.rotation import prepare_step
from weightline.net.pki.identity import Credentials
from weightline.records.reasons import WeightlineError


@pytest.mark.parametrize("steps", [("trust",), ("trust", "sign")])
def test_a_controller_is_replaced_between_two_steps_of_replacing_the_authorities(tmp_path, steps):
    initialise(tmp_path, HOSTS, "s3://weights", {})
    site = Endpoint("ctl9.example.com", 7401)
    kept = config.load(tmp_path / "c0/config.toml", config.ControllerConfig).members[:2]
    members = [*kept, member_at("c3", site)]
    peers = [tmp_path / "c0"]
    for step in ("trust", "sign", "drop"):
        peers.append(shutil.copytree(prepare_step(tmp_path, step, members) / "c0", tmp_path / step))
        if step == steps[-1]:
            home = add_replacement(tmp_path, members, "c3", site)
    # The others may have taken the step before, this one, or the next.
    for peer in peers[len(steps) - 1 : len(steps) + 2]:
        for kind in ("credentials", "etcd-credentials"):
            for client, server in (home, peer), (peer, home):
                assert handshake(
                    Credentials(client / kind).client_context(), Credentials(server / kind).server_context()
                )


def test_an_agent_that_missed_a_rotation_renews_as_soon_as_it_is_refused():
    with real_cluster(controllers=1) as real:
        real.join("gpu1")
        real.await_ready("gpu1")
        for step in ("trust", "sign", "drop"):
            real.run("authorities", step, "--dir", real.setup)
            for name, role in ("c0", "controller"), ("origin", "origin"):
                real.stop(name)
                shutil.copytree(real.setup / "update" / name, real.root / name, dirs_exist_ok=True)
                real.start(role, name)
            real.await_voters()
            if step == "trust":
                real.command("agent", "--dir", real.root / "gpu1", "--renew")
        real.await_ready("gpu1")

        token = secrets.token_hex(24) + "\n"
        for name in ("origin", "c0"):
            (real.root / name / "origin-read.token").write_text(token)
        real.run("publish", "m:1", write_model(real.root / "source", {"a.bin": 1000}, "m"), "--warm", 0)
        with real.client() as client:
            (start,) = client.start("m:1")
            eventually(lambda: client.get_start(start.id).state == "running")


def test_a_machine_that_was_off_finds_the_controllers_that_it_is_told_to_join():
    with real_cluster(controllers=1) as real:
        real.join("gpu1")
        real.await_ready("gpu1")
        real.stop("gpu1")
        path = real.root / "gpu1/config.toml"
        path.write_text(path.read_text().replace(real.host("c0") + ":", real.host("gone") + ":"))
        assert not (real.root / "gpu1/credentials/controllers.json").exists()
        real.start("agent", "gpu1", "--join", real.host("c0"), "--gpus", 5)
        with real.client() as client:
            eventually(lambda: client.get_machine("gpu1").gpus == 5)


def test_a_machine_that_was_off_renews_at_the_controller_that_it_is_told_to_join():
    with real_cluster(controllers=1) as real:
        real.join("gpu1")
        real.await_ready("gpu1")
        real.stop("gpu1")
        path = real.root / "gpu1/config.toml"
        path.write_text(path.read_text().replace(real.host("c0") + ":", real.host("gone") + ":"))
        assert real.start("agent", "gpu1", "--join", real.host("c0"), "--renew").wait() == 0
        assert real.host("gone") + ":" not in path.read_text()


def test_a_mistyped_successor_of_a_sole_controller_is_replaced_in_turn():
    with real_cluster(controllers=1) as real:
        real.run("catalog", "replace", "c0", real.host("typo"), "--dir", real.setup)
        real.run("catalog", "replace", "c1", real.host("c2"), "--dir", real.setup)
        urls = json.loads((real.setup / "cluster.json").read_text())["api"]
        assert [urlsplit(url).hostname for url in urls] == [real.host("c2"), real.host("c0")]


def test_a_restore_is_refused_on_the_folder_of_a_replaced_controller():
    with real_cluster(controllers=1) as real:
        root, cluster_file = real.root, real.setup / "cluster.json"
        real.run("catalog", "backup", root / "backup")
        shutil.copytree(root / "c0", root / "copy", ignore=shutil.ignore_patterns("data", ".*"))
        described = cluster_file.read_text()
        real.run("catalog", "replace", "c0", real.host("c1"), "--dir", real.setup)
        home = (real.setup / "c1").rename(root / "c1")
        for secret in [*(root / "c0").glob("*.token"), root / "c0/tokens.toml"]:
            shutil.copy(secret, home)
        real.start("controller", "c1")
        lists = (root / "origin").rglob
        eventually(
            lambda: any(b'"replaced":["c0"]' in path.read_bytes() for path in lists("*c1*") if path.is_file())
        )
        for name in ("c0", "c1"):
            real.stop(name)
        shutil.rmtree(root / "c0")
        (root / "copy").rename(root / "c0")
        cluster_file.write_text(described)
        real.start("controller", "c0")
        with pytest.raises(WeightlineError, match=r"were replaced \(c0\)"):
            CatalogClient.from_file(cluster_file).restore(root / "backup")


def test_a_controller_that_is_newer_than_the_backup_is_still_shut_out_once_it_is_replaced():
    with real_cluster() as real:
        generation = json.loads(real.run("catalog", "backup", real.root / "backup", "--json"))["generation"]
        real.replace("c2", "c3")
        real.stop("c2")
        eventually(lambda: all('"c3"' in path.read_text() for path in real.root.glob("c[01]/*/lasting.json")))
        real.stop("c3")
        with CatalogClient.from_file(real.setup / "cluster.json") as client:
            eventually(lambda: ("c3", "down") in [(r.name, r.state) for r in client.catalog().replicas])
        real.run("catalog", "restore", real.root / "backup", "--discard", generation, "--without", "c3")
        real.replace("c3", "c4")
        assert real.admits(real.root / "c4/etcd-credentials", "c0", 7404)
        eventually(lambda: not real.admits(real.root / "c3/etcd-credentials", "c0", 7404))


def test_the_place_of_the_next_join_token_is_hidden_from_servers(tmp_path: Path):
    table = {
        "name": "m0",
        "dir": "store",
        "credentials": "credentials",
        "controllers": ["127.0.0.1:1"],
        "rack": "r0",
        "gpus": 1,
        "disk_bytes": 10**9,
        "peer_address": "127.0.0.1:2",
        "host": "127.0.0.1",
        "origin": {"url": "http://127.0.0.1:3"},
    }
    agent = config.convert(table, config.AgentConfig, tmp_path)
    builder = LaunchSpecBuilder(agent, tmp_path / "store", tmp_path / "config.toml")
    assert str(tmp_path / "join.token") in builder._own


def replace_by_one_that_never_meets_it(real: RealCluster) -> None:
    real.run("catalog", "replace", "c0", real.host("c1"), "--dir", real.setup)
    real.stop("c0")
    home = (real.setup / "c1").rename(real.root / "c1")
    for secret in [*(real.root / "c0").glob("*.token"), real.root / "c0/tokens.toml"]:
        shutil.copy(secret, home)
    real.controllers = ["c1"]
    real.start("controller", "c1")


def test_a_successor_that_has_not_reached_a_sole_controller_waits_for_it():
    with real_cluster(controllers=1) as real:
        replace_by_one_that_never_meets_it(real)
        with CatalogClient.from_file(real.setup / "cluster.json") as client:
            view = eventually(lambda: (seen := client.catalog()).waiting_for and seen)
            assert ([each.name for each in view.replicas], view.waiting_for) == (["c1", "c0"], ("c0",))
            real.start("controller", "c0")
            eventually(lambda: (seen := client.catalog()).open and len(seen.replicas) == 1)


@pytest.mark.parametrize("remedy", ["restore", "accept-loss"])
def test_if_that_one_dies_the_successor_is_still_of_its_cluster(tmp_path: Path, remedy: str):
    with real_cluster(controllers=1) as real:
        real.run("publish", "kept:1", write_model(tmp_path / "m", {"a.bin": 100}, "kept:1"))
        real.run("catalog", "backup", tmp_path / "backup")
        replace_by_one_that_never_meets_it(real)
        with CatalogClient.from_file(real.setup / "cluster.json") as client:
            eventually(lambda: client.catalog().waiting_for)
        words = (tmp_path / "backup", "--without") if remedy == "restore" else ()
        real.run("catalog", remedy, *words, "c0")
        eventually(lambda: "kept:1" in real.run("versions"), 30)
