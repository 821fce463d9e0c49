"""A version outlives the origin, and starts go on without it."""

import json
import shutil
from pathlib import Path

import pytest

from tests.support.clusters.local import (
    eventually,
    publish,
    restart_agent,
    run_replicas,
    sha256_of_files,
    weightline,
    weightline_json,
    write_model,
)
from tests.support.origin.audits import rot
from tests.support.origin.seaweed import s3_server
from weightline.client import Client
from weightline.lab.cluster import LocalCluster
from weightline.records.reasons import WeightlineError

LARGE = 40_000_000


def objects(cluster: LocalCluster, store: str, folder: str = "data") -> list[Path]:
    return sorted((cluster.layout.disk(store) / "objects").glob(f"v1,{folder},*"))


def has_right(cluster: LocalCluster, store: str, source: Path) -> bool:
    stored = {path.read_bytes() for path in objects(cluster, store)}
    return all(path.read_bytes() in stored for path in source.rglob("*.bin"))


def is_hashed(cluster: LocalCluster, source: Path) -> bool:
    """Each store's copies have been read back."""
    hashes = sha256_of_files(source).values()
    listings = [" ".join(map(str, objects(cluster, store, "files"))) for store in ("origin", "mirror")]
    return all(f"{each},hashed-" in listing for each in hashes for listing in listings)


def start_and_check(cluster: LocalCluster, version: str, source: Path, site: str | None = None) -> None:
    with cluster.client(site) as client:
        (start,) = client.wait(client.start(version, 1), 90)
        assert start.state == "running", start.reason
        (copy,) = (each for each in client.copies(version=version) if each.machine == start.machine)
    assert sha256_of_files(copy.path) == sha256_of_files(source)


def url_of(cluster: LocalCluster, name: str) -> str:
    return next(node.url for node in cluster.layout.read_blueprint().nodes if node.name == name)


@pytest.fixture
def lab(up) -> LocalCluster:
    return up(machines=2, controllers=1, mirror=True)


def test_starts_go_on_while_the_origin_is_dead_silent_or_wrong(lab):
    sources = {name: publish(lab, name, LARGE, warm=0) for name in ("dead:1", "silent:1")}
    client = lab.client()
    assert all(each.mirrored for each in client.versions())
    assert len(objects(lab, "mirror")) == 4 and all(
        has_right(lab, "mirror", each) for each in sources.values()
    )
    for name, fault, undo in (("dead:1", "kill", "restart"), ("silent:1", "pause", "resume")):
        lab.fault(fault, "origin")
        start_and_check(lab, name, sources[name])
        lab.fault(undo, "origin")

    for name, harm in (("rotten:1", rot), ("lost:1", Path.unlink)):
        before = objects(lab, "origin")
        source = publish(lab, name, LARGE, warm=0)
        eventually(lambda source=source: is_hashed(lab, source))
        for machine in ("m0", "m1"):  # So that they try the origin first again.
            restart_agent(lab, machine)
        for path in set(objects(lab, "origin")) - set(before):
            harm(path)
        start_and_check(lab, name, source)
        eventually(lambda source=source: has_right(lab, "origin", source), 60)
        eventually(lambda name=name: client.get_version(name).mirrored)
        assert not client.get_version(name).origin_broken


def test_a_mirror_that_was_away_is_filled_and_cleared(lab):
    client, kept = lab.client(), publish(lab, "kept:1", warm=0)
    client.publish("twin:1", kept, warm=0)
    gone = publish(lab, "gone:1", warm=0)
    lab.fault("kill", "mirror")
    late = publish(lab, "late:1", LARGE, warm=0)
    assert not client.get_version("late:1").mirrored
    for name in ("gone:1", "twin:1"):
        client.retire(name)
        assert client.purge(name).uncleared == ("mirror",)
    (view,) = eventually(lambda: [each for each in client.mirrors() if each.state == "away"])
    assert (view.lacking_versions, view.lacking_bytes, view.uncleared_versions) == (1, LARGE + 100, 2)
    assert any("mirror mirror does not answer" in notice for notice in client.cluster().notices)

    lab.fault("restart", "mirror")
    eventually(lambda: (each := client.mirrors()[0]).state == "ready" and not each.uncleared_versions)
    assert client.get_version("late:1").mirrored and len(objects(lab, "mirror")) == 4
    assert has_right(lab, "mirror", late) and has_right(lab, "mirror", kept)
    assert not has_right(lab, "mirror", gone)


def test_an_emptied_store_is_filled_again_from_the_other_and_both_from_a_holder(lab):
    client, source = lab.client(), publish(lab, "m:1", warm=0)
    eventually(lambda: is_hashed(lab, source))

    def empty(*stores: str) -> None:
        lab.fault("kill", *stores)
        for store in stores:
            shutil.rmtree(folder := lab.layout.disk(store) / "objects")
            folder.mkdir()
        lab.fault("restart", *stores)
        eventually(lambda: all(has_right(lab, store, source) for store in stores), 60)
        eventually(
            lambda: all(objects(lab, store, "versions") for store in stores) and is_hashed(lab, source)
        )
        eventually(lambda: client.get_version("m:1").mirrored)

    empty("origin")
    empty("mirror")
    run_replicas(lab, "m:1")
    empty("origin", "mirror")
    assert not client.get_version("m:1").origin_broken


def test_verify_reads_the_mirror_in_any_site_and_says_if_it_cannot(up):
    lab = up(sites=2, machines=1, controllers=1, mirror=True)
    source, second = publish(lab, "m:1", warm=0), lab.client("s1")
    eventually(lambda: is_hashed(lab, source) and second.get_version("m:1").mirrored)

    assert second.verify(version="m:1") == []
    rot(objects(lab, "mirror")[0])
    (row,) = second.verify(version="m:1")
    assert (row.machine, row.damaged, row.reason) == ("(mirror mirror)", ("m:1",), None)
    eventually(lambda: has_right(lab, "mirror", source))
    lab.fault("kill", "mirror")
    ended = weightline("verify", "m:1", cluster=lab)
    assert ended.returncode and "mirror mirror was not checked" in ended.stdout


@pytest.mark.parametrize("store", ["origin", "mirror"])
def test_rot_in_a_store_that_takes_no_writes_is_no_loss_and_is_not_forgotten(lab, store):
    client, source = lab.client(), publish(lab, "m:1", warm=0)
    eventually(lambda: is_hashed(lab, source))
    rot(objects(lab, store)[0])
    # Every write begins as a draft.
    (drafts := lab.layout.disk(store) / "drafts").rename(aside := drafts.with_name("aside"))
    drafts.touch()
    client.verify(version="m:1")
    eventually(lambda: any("m:1" in each and "disk error" in each for each in client.cluster().notices), 60)
    version = client.get_version("m:1")
    assert not (version.origin_broken or version.mirrored)
    drafts.unlink()
    aside.rename(drafts)
    eventually(lambda: has_right(lab, store, source) and client.get_version("m:1").mirrored, 90)


def test_a_bucket_is_added_to_a_running_cluster_and_wrong_ones_are_refused(up, tmp_path, monkeypatch):
    (tmp_path / "s3").mkdir()
    with s3_server(tmp_path / "s3") as s3:
        for name, value in s3.environment.items():
            monkeypatch.setenv(name, value)
        s3.make_bucket("weights")
        s3.put("weights/theirs/v1/catalogs/0123456789abcdef/c0/list.json", b"{}")
        lab = up(machines=1, controllers=1)
        client, old = lab.client(), publish(lab, "old:1", LARGE, warm=0)
        for url, options, words in (
            (url_of(lab, "origin"), {}, "is the origin itself"),
            (url_of(lab, "origin") + "/mirror", {}, "404"),
            ("s3://weights/theirs", {}, "another fleet's"),
            ("s3://weights/ours", {"secret_access_key": "x"}, "would reach every node"),
            ("/var/weights", {}, "write s3://"),
        ):
            with pytest.raises(WeightlineError, match=words):
                client.add_mirror(url, options=options)
        assert client.mirrors() == []

        weightline_json("mirror", "add", "s3://weights/ours", cluster=lab)
        with pytest.raises(WeightlineError, match="is mirror mirror itself"):
            client.add_mirror("s3://weights/ours/", name="again")
        eventually(lambda: weightline_json("mirrors", cluster=lab)["items"][0]["state"] == "ready")
        new = publish(lab, "new:1", LARGE, warm=0)
        publish(lab, "gone:1", warm=0)
        client.retire("gone:1")
        assert client.purge("gone:1").uncleared == ()
        assert [each.version for each in client.versions() if each.mirrored] == ["new:1", "old:1"]
        lab.fault("kill", "origin")
        start_and_check(lab, "old:1", old)
        start_and_check(lab, "new:1", new)
        lab.fault("restart", "origin")
        assert weightline("mirror", "remove", "mirror", cluster=lab).returncode == 0
        assert client.mirrors() == [] and not client.get_version("old:1").mirrored


def test_a_teams_pass_writes_the_mirror_until_it_is_revoked(lab, tmp_path):
    admin = lab.client()
    admin.set_team("acme")
    token = admin.make_token("ci", "publish", team="acme").token
    (file := tmp_path / "cluster.json").write_text(
        json.dumps(json.loads(lab.layout.cluster_file.read_text()) | {"token": token})
    )
    team = Client.from_file(file)
    base = write_model(tmp_path / "base", {"a.bin": 3_000_000})
    assert team.publish("acme/m:1", base, warm=0).mirrored
    with (base / "a.bin").open("r+b") as file:
        file.write(b"changed")
    saved = team.publish("acme/m:2", base, warm=0, base="acme/m:1")
    assert saved.mirrored and saved.delta_bytes
    admin.revoke_token("ci")
    eventually(lambda: objects(lab, "mirror", "revoked"))


def test_sites_share_a_mirror_that_their_terms_admit(up):
    lab = up(sites=3, machines=1, controllers=1, mirror=True)
    first, third = lab.client("s0"), lab.client("s2")
    source, _ = publish(lab, "m:1", warm=0), publish(lab, "bound:1", warm=0, only_in=["s1"])
    assert first.get_version("m:1").mirrored and not first.get_version("bound:1").mirrored
    assert len(objects(lab, "mirror")) == 2

    third.remove_mirror("mirror")
    eventually(lambda: first.mirrors() == [])
    third.add_mirror(url_of(lab, "mirror"), region="s1", first_in=["s1"])
    eventually(lambda: first.get_version("bound:1").mirrored and first.mirrors()[0].state == "ready")
    assert len(objects(lab, "mirror")) == 4

    assert not list(third.versions(used_here=True))
    lab.fault("kill", "origin", "site:s0", "site:s1")
    start_and_check(lab, "m:1", source, "s2")
