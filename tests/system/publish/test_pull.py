"""`pull` gives a folder all of a version's bytes or none, and takes nothing of its owner's."""

import fcntl
from pathlib import Path

import pytest

from tests.support.clusters.local import publish, sha256_of_files, weightline, write_model
from tests.support.clusters.teams import client_with
from tests.support.origin.audits import rot
from tests.support.publish.deltas import next_release
from weightline.common.chunks import hash_chunks
from weightline.origin.download import RANGE_BYTES
from weightline.origin.store import Origin
from weightline.origin.stores import Stores
from weightline.publish.pulling import UNFINISHED
from weightline.records.reasons import WeightlineError


@pytest.fixture(scope="module")
def lab(shared_up):
    return shared_up(machines=1, controllers=1, mirror=True)


def objects(lab, store: str) -> set[Path]:
    return {*(lab.layout.disk(store) / "objects").glob("v1,data,*")}


def test_the_command_gives_every_file_and_folder_of_a_version_that_has_a_delta(lab, tmp_path):
    first = write_model(tmp_path / "1", {"w.bin": 3_000_000, "a/b/c": 10, "empty": 0})
    second = next_release(first, tmp_path / "2")
    (second / "twin").write_bytes((second / "a/b/c").read_bytes())
    (second / "hollow").mkdir()
    lab.client().publish("plain:1", first, warm=0)
    assert lab.client().publish("plain:2", second, warm=0, base="plain:1").delta_bytes
    for _ in range(2):
        assert "verified" in weightline("pull", "plain:2", out := tmp_path / "new" / "m", cluster=lab).stdout
        assert sha256_of_files(out) == sha256_of_files(second) and (out / "hollow").is_dir()
        assert [*out.parent.iterdir()] == [out]


@pytest.mark.parametrize("exists", [False, True])
def test_a_pull_that_is_cut_short_shows_nothing_and_the_next_reads_only_what_is_not_right(
    lab, tmp_path, monkeypatch, exists
):
    source, out = publish(lab, name := f"cut:{exists}", 6 * RANGE_BYTES, warm=0), tmp_path / "m"
    own = sha256_of_files(write_model(out, {"mine": 5, "shards/mine": 5})) if exists else {}

    def cut(progress) -> None:
        if progress.done_bytes == progress.total_bytes:
            raise InterruptedError

    with pytest.raises(WeightlineError):
        lab.client().pull(name, out, on_progress=cut)
    assert out.exists() == exists and not [*tmp_path.rglob("*.bin"), *tmp_path.rglob("notes.txt")]

    (left,) = tmp_path.rglob(sha256_of_files(source)["a.bin"])
    rot(left)
    read, lengths = Stores.read, []
    monkeypatch.setattr(
        Stores, "read", lambda *given, **more: lengths.append(given[3]) or read(*given, **more)
    )
    with (left.parent / "lock").open() as lock, pytest.raises(WeightlineError, match="another pull"):
        fcntl.flock(lock, fcntl.LOCK_EX)
        lab.client().pull(name, out)
    lab.client().pull(name, out)
    assert lengths == [RANGE_BYTES]
    assert sha256_of_files(out) == sha256_of_files(source) | own and not [*tmp_path.rglob(f"*{UNFINISHED}")]


@pytest.mark.parametrize("obstacle", ["notes.txt", "shards", "a.bin/x"])
def test_nothing_is_replaced(lab, tmp_path, obstacle):
    publish(lab, "blocked:1", warm=0)
    before = sha256_of_files(write_model(tmp_path, {obstacle: 100}))
    with pytest.raises(WeightlineError, match="replaces nothing"):
        lab.client().pull("blocked:1", tmp_path)
    assert sha256_of_files(tmp_path) == before


def test_a_file_that_its_owner_writes_during_the_download_stays(lab, tmp_path):
    publish(lab, "raced:1", warm=0)
    with pytest.raises(WeightlineError, match="replaces nothing"):
        lab.client().pull("raced:1", tmp_path, on_progress=lambda _: (tmp_path / "a.bin").write_text("mine"))
    assert (tmp_path / "a.bin").read_text() == "mine"


def test_the_origin_alone_vouches_for_no_bytes(lab, tmp_path, monkeypatch):
    for name in "asked:1", "other:1":
        lab.client().publish(name, write_model(tmp_path / name, {"w": 100}, name), warm=0)
    claim_of, other = Origin.claim_of, (tmp_path / "other:1" / "w").read_bytes()

    async def read(*_given, **_more):
        yield other

    async def chunk_list(_stores, file):
        return hash_chunks(other, file.chunk_bytes)

    with monkeypatch.context() as patched, pytest.raises(WeightlineError, match="no store has the record"):
        patched.setattr(Origin, "claim_of", lambda store, _: claim_of(store, "other:1"))
        lab.client().pull("asked:1", tmp_path / "m")
    monkeypatch.setattr(Stores, "read", read)
    monkeypatch.setattr(Stores, "chunk_list", chunk_list)
    with pytest.raises(WeightlineError, match="damaged"):
        lab.client().pull("asked:1", tmp_path / "m")
    assert not (tmp_path / "m").exists()


def test_a_teams_publisher_pulls_only_what_its_team_may_use(lab, tmp_path):
    admin, sources = (
        lab.client(),
        {name: publish(lab, name, warm=0) for name in ("ours/m:1", "free:1", "rival/m:1")},
    )
    for team in "ours", "rival":
        admin.set_team(team)
    ours, reader = (
        client_with(lab, admin.make_token(role, role, team="ours").token) for role in ("publish", "read")
    )
    for name in "ours/m:1", "free:1":
        ours.pull(name, tmp_path / name)
        assert sha256_of_files(tmp_path / name) == sha256_of_files(sources[name])
    for client, name, why in (ours, "rival/m:1", "does not belong"), (reader, "ours/m:1", "publish"):
        with pytest.raises(WeightlineError, match=why):
            client.pull(name, tmp_path / "refused")
    assert not (tmp_path / "refused").exists()


def test_a_mirror_stands_in_for_an_origin_that_is_wrong_or_dead(lab, tmp_path):
    before = objects(lab, "origin") | objects(lab, "mirror")
    source = publish(lab, "hurt:1", 4 * RANGE_BYTES, warm=0)
    lab.fault("kill", "origin")
    lab.client().pull("hurt:1", tmp_path / "dead")
    lab.fault("restart", "origin")
    for path in objects(lab, "origin") - before:
        rot(path)
    lab.client().pull("hurt:1", tmp_path / "wrong")
    assert (
        sha256_of_files(tmp_path / "dead") == sha256_of_files(tmp_path / "wrong") == sha256_of_files(source)
    )


def test_bytes_that_are_wrong_in_every_store_reach_no_folder(lab, tmp_path):
    before = objects(lab, "origin") | objects(lab, "mirror")
    publish(lab, "lost:1", warm=0)
    lab.fault("pause", "c0")  # It would mend the first from the second.
    for path in (objects(lab, "origin") | objects(lab, "mirror")) - before:
        rot(path)
    lab.fault("resume", "c0")
    with pytest.raises(WeightlineError, match="at the origin"):
        lab.client().pull("lost:1", tmp_path / "m")
    assert not (tmp_path / "m").exists()
