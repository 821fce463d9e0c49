"""Real etcd members on disks that are rotten, full, unreadable or hung."""

import asyncio
import errno
import os
import shutil
import threading
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tests.support.catalog.replicas import Replicas, database, note, rot, running_replicas, until
from weightline.etcd import codec
from weightline.etcd.client import UnavailableError
from weightline.etcd.gossip import ReplicaPhase
from weightline.etcd.supervisor import disk_watch, member, progress, wal
from weightline.etcd.supervisor.disk import ReplicaDisk
from weightline.etcd.supervisor.process import EtcdProcess, listen_urls
from weightline.records.catalog import Deletion
from weightline.records.demand import Demand
from weightline.records.starts import Request

MARK = b"t\n\x10demand/withdrawn"
"""The end of a deletion's revision, and the key that it deletes."""


async def write_and_delete(replicas: Replicas) -> None:
    await replicas.write(note("withdrawn"), Request("start/k", "precious", ()))
    await replicas.write(Deletion(Demand, "withdrawn"))
    await until(lambda: all(MARK in database(replicas, name).read_bytes() for name in replicas.names))


async def assert_all_sound(replicas: Replicas) -> None:
    await replicas.settled()
    for name, catalog in replicas.catalogs.items():
        assert await replicas.notes(name) == set()
        assert await catalog.read(Request, ["start/k"]) == {"start/k": Request("start/k", "precious", ())}


def notices(replicas: Replicas, name: str) -> str:
    return " ".join(replicas.catalogs[name].notices())


@pytest.mark.parametrize("text", [b"precious", MARK], ids=["value", "deletion"])
async def test_the_leaders_damage_does_not_replace_a_sound_copy(replicas: Replicas, text: bytes) -> None:
    await write_and_delete(replicas)
    # Enough entries for a snapshot, which sends the leader's database itself to those that join.
    etcd = replicas.catalogs["c0"].connection()
    for _ in range(22):
        await asyncio.gather(*(etcd.flush(60) for _ in range(100)))
    leader = replicas.raft_leader()
    assert leader
    rot(database(replicas, leader), text)
    restarted = next(name for name in replicas.names if name != leader)
    await replicas.kill(restarted)
    replicas.start(restarted)
    await until(lambda: replicas.catalogs[restarted].loaded)
    assert text in database(replicas, restarted).read_bytes()
    await assert_all_sound(replicas)


@pytest.mark.parametrize("resuming", [True, False])
async def test_a_damaged_deletion_is_not_undone_by_a_reopening(replicas: Replicas, resuming: bool) -> None:
    await write_and_delete(replicas)
    await replicas.resumable()
    leader = replicas.raft_leader()
    assert leader
    await replicas.kill(*replicas.names)
    if not resuming:
        wal.commit_tail(wal.read_tail(database(replicas, leader).parents[2]), 1_000)
    # Of the others, one is sure to be left out of the quorum.
    positions = {n: wal.read_tail(database(replicas, n).parents[2]) for n in replicas.names}
    rot(database(replicas, max(positions, key=lambda n: (positions[n].term, positions[n].index, n))), MARK)
    replicas.start(*replicas.names)
    await assert_all_sound(replicas)


def test_a_record_whose_tag_is_damaged_is_not_taken_for_a_strangers() -> None:
    key, value = codec.write_of(note("n"))
    codec.check(b"stranger", b"any value")
    with pytest.raises(codec.DamagedError):
        codec.check(key.replace(b"demand", b"demane"), value)


def refuse_to_run(monkeypatch: pytest.MonkeyPatch, names: set[str], how: str) -> None:
    """No etcd can start on these disks, for as long as they are in the set."""
    spawn = EtcdProcess._spawn

    def failing(process: EtcdProcess):
        if process.log.parts[-3] in names:
            if how == "full":
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            process._command = ["false"]
        return spawn(process)

    monkeypatch.setattr(EtcdProcess, "_spawn", failing)


@pytest.mark.parametrize("how", ["full", "etcd exits"])
async def test_a_disk_that_cannot_be_used_is_not_taken_for_empty(
    replicas: Replicas, monkeypatch: pytest.MonkeyPatch, how: str
) -> None:
    await replicas.kill("c1")
    replicas.save_disk("c1")
    replicas.start("c1")
    await replicas.settled()
    await replicas.kill("c2")
    await replicas.write(note("w"))
    await replicas.write()
    await replicas.write()
    await replicas.kill("c0", "c1")
    replicas.roll_back("c1")
    refuse_to_run(monkeypatch, unusable := {"c0"}, how)
    foundings: dict[str, str] = {}
    replicas.on_news = lambda name, news: (
        news.phase == ReplicaPhase.FOUNDING and foundings.setdefault(news.run_id, name)
    )
    replicas.start(*replicas.names)
    await until(lambda: len(foundings) >= 3)
    assert set(foundings.values()) == {"c0"}
    assert "c0 cannot run" in notices(replicas, "c2") and "accept-loss" not in notices(replicas, "c2")
    unusable.clear()
    assert await replicas.notes("c2") == {"w"}


async def test_the_others_reopen_beside_a_freshest_disk_that_cannot_be_used(
    replicas: Replicas, monkeypatch: pytest.MonkeyPatch
) -> None:
    await replicas.write(note("w"))
    leader = replicas.raft_leader()
    assert leader
    others = [name for name in replicas.names if name != leader]
    await replicas.notes(others[0])
    alone = replicas.catalogs[leader].connection()
    await replicas.kill(*others)
    await asyncio.gather(alone.flush(0.2), return_exceptions=True)
    await replicas.kill(leader)
    refuse_to_run(monkeypatch, {leader}, "full")
    usage = shutil.disk_usage
    monkeypatch.setattr(
        shutil,
        "disk_usage",
        lambda path: usage(path)._replace(free=0) if leader in path.parts else usage(path),
    )
    for spare in (replicas.folder / leader).rglob("*.tmp"):
        spare.unlink()
    replicas.start(*replicas.names)
    assert await replicas.notes(others[0]) == {"w"}


@pytest.fixture
def mended(monkeypatch: pytest.MonkeyPatch) -> Iterator[threading.Event]:
    monkeypatch.setattr(disk_watch, "HUNG_S", 2.0)
    yield (event := threading.Event())
    event.set()


@pytest.mark.parametrize("how", ["hangs", "fails"])
async def test_a_disk_that_cannot_be_read_is_named_and_waited_for(
    replicas: Replicas, monkeypatch: pytest.MonkeyPatch, mended: threading.Event, how: str
) -> None:
    def survey(disk: ReplicaDisk):
        if disk.folder.parent.name == "c2" and not mended.wait(60 if how == "hangs" else 0):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read(disk)

    await replicas.write(note("w"))
    await replicas.kill(*replicas.names)
    read = ReplicaDisk.survey
    monkeypatch.setattr(ReplicaDisk, "survey", survey)
    replicas.start(*replicas.names)
    await until(lambda: "mend the disk of c2" in notices(replicas, "c0"))
    assert replicas.catalogs["c0"].replica.waiting_for == ("c2",)
    mended.set()
    assert await replicas.notes("c2") == {"w"}


@pytest.mark.parametrize("how", ["its disk hangs", "it gets nothing"])
async def test_a_learner_that_is_stuck_does_not_keep_others_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, mended: threading.Event, how: str
) -> None:
    def new_copy(disk: ReplicaDisk) -> Path:
        mended.wait(120 if disk.folder.parent.name == "c4" else 0)
        return make(disk)

    def idle(process: EtcdProcess):
        if process.log.parts[-3] == "c4":
            process._command = ["sleep", "120"]
        return spawn(process)

    make, spawn = ReplicaDisk.new_copy, EtcdProcess._spawn
    async with running_replicas(tmp_path, 5) as replicas:
        await replicas.kill("c4")
        if how == "its disk hangs":
            monkeypatch.setattr(ReplicaDisk, "new_copy", new_copy)
        else:
            monkeypatch.setattr(progress, "STALLED_BEFORE_LOG_S", 2.0)
            monkeypatch.setattr(EtcdProcess, "_spawn", idle)
        replicas.start("c4")
        await until(lambda: replicas.catalogs["c4"].replica.describe().phase == ReplicaPhase.LEARNING)
        await replicas.kill("c3")
        replicas.start("c3")
        await until(lambda: replicas.catalogs["c3"].loaded, 50)
        assert "c4 cannot run" in notices(replicas, "c0")
        mended.set()


async def test_a_disk_that_does_not_say_which_etcd_wrote_it_is_not_given_up(replicas: Replicas) -> None:
    replica = replicas.catalogs["c0"].replica
    binary = replica._programs.running
    await replicas.kill(*replicas.names)
    replica.disk.open()
    try:
        assert await replica._can_run_afresh(binary, listen_urls(replica.config))
        replica.disk.label = replace(replica.disk.label, series=())
        assert not await replica._can_run_afresh(binary, listen_urls(replica.config))
    finally:
        replica.disk.close()


async def test_a_founder_with_a_damaged_revision_is_passed_over(replicas: Replicas) -> None:
    revision = await replicas.write(note("w"))
    # etcd stores the key, the revision that created it, and the one that last changed it.
    stored = b"demand/w\x10%c\x18%c" % (revision, revision)
    await until(lambda: stored in database(replicas, "c2").read_bytes())
    await replicas.kill(*replicas.names)
    wal.commit_tail(wal.read_tail(database(replicas, "c2").parents[2]), 1_000)
    path = database(replicas, "c2")
    path.write_bytes(path.read_bytes().replace(stored, stored[:-1] + bytes([revision ^ 64])))
    replicas.start(*replicas.names)
    assert await replicas.notes("c2") == {"w"}


async def test_a_check_that_cannot_be_finished_is_named(
    replicas: Replicas, monkeypatch: pytest.MonkeyPatch
) -> None:
    with monkeypatch.context() as patch:
        patch.setattr(member, "_TELL_AFTER_S", 0.0)
        patch.setattr(member, "check_history", AsyncMock(side_effect=UnavailableError("no answer in time")))
        follower = next(name for name in replicas.names if name != replicas.raft_leader())
        await replicas.kill(follower)
        replicas.start(follower)
        await until(lambda: "cannot finish checking its copy" in notices(replicas, follower))
    await replicas.settled()
    await until(lambda: "cannot" not in notices(replicas, follower))
