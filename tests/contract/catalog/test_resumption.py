"""After a restart of all replicas, the freshest quorum goes on from its own disks where that is safe."""

import asyncio
import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.catalog.replicas import Replicas, note, retried, running_replicas, until
from tests.support.catalog.resumption import disk, leave_a_quorum
from weightline.etcd import codec
from weightline.etcd.gossip import (
    Ballot,
    ReplicaNews,
    ReplicaPhase,
    StoppedMember,
)
from weightline.etcd.supervisor import roster, wal
from weightline.etcd.supervisor.disk import ReplicaDisk
from weightline.etcd.supervisor.member import MemberSupervisor
from weightline.etcd.supervisor.process import EtcdProcess
from weightline.etcd.supervisor.resumption import choose_resumers, copies_agree
from weightline.records.starts import Request


@pytest.mark.parametrize(
    ("disks", "promised", "resumers"),
    [
        pytest.param([disk(12), disk(10), disk(11)], 5, ("c0", "c2"), id="the freshest quorum"),
        pytest.param([disk(12), disk(0, None), disk(11)], 0, ("c0", "c2"), id="one empty disk"),
        pytest.param([disk(12), disk(12), disk(12, None)], 5, ("c1", "c0"), id="a learner that ties"),
        pytest.param([disk(11), disk(11), disk(12, None)], 5, (), id="a learner is the freshest"),
        pytest.param([disk(12), disk(9), disk(8)], 5, (), id="old disks"),
        pytest.param([disk(12), disk(90, era=4), disk(90, era=4)], 5, (), id="an earlier era"),
        pytest.param([disk(12), disk(12), disk(12)], 6, (), id="a founding was begun"),
        pytest.param([disk(12), disk(12), disk(11, latest_term=4)], 5, (), id="an election was begun"),
        pytest.param([disk(12, StoppedMember(1, 1, 10))] * 3, 5, (), id="one vote would elect"),
        pytest.param([disk(13), disk(10), disk(10)], 5, (), id="more is missing than is told"),
        pytest.param([disk(11), disk(9), disk(9)], 5, (), id="a committed entry is missing"),
        pytest.param([disk(12), *[disk(11, term=2)] * 2], 5, (), id="a log may have forked"),
    ],
)
def test_who_resumes(disks: list[ReplicaNews], promised: int, resumers: tuple[str, ...]) -> None:
    assert choose_resumers({f"c{i}": news for i, news in enumerate(disks)}, 3, promised) == resumers


@pytest.mark.parametrize(
    ("hashes", "agree"),
    [([(7, 1), (7, 1)], True), ([(7, 1), (7, 2)], False), ([(7, 1), ()], False), ([(7, 1)], False)],
)
def test_copies_agree_only_if_there_are_several_and_all_have_one_hash(hashes, agree: bool) -> None:
    ballot = Ballot({}, 0, None, tuple(f"c{i}" for i in range(len(hashes))))
    heard = {f"c{i}": replace(disk(12), ballot=ballot, copy_hash=each) for i, each in enumerate(hashes)}
    heard["from before"] = replace(disk(12), copy_hash=(7, 1))
    assert copies_agree(ballot, heard) == agree


def member_ids(replicas: Replicas) -> set[int]:
    return {catalog.replica.describe().member_id for catalog in replicas.catalogs.values()}


@pytest.mark.parametrize("count", [1, 3, 5])
async def test_a_quorum_reopens_the_catalog_without_copying_it(tmp_path: Path, count: int) -> None:
    async with running_replicas(tmp_path, count) as replicas:
        for name in ("first", "second"):
            await replicas.write(note(name))
            await replicas.resumable()
            before = member_ids(replicas)
            await replicas.kill(*replicas.names)
            replicas.start(*replicas.names)
            await replicas.settled()
            assert len(before & member_ids(replicas)) == count // 2 + 1
        for name in replicas.names:
            assert await replicas.notes(name) == {"first", "second"}


@pytest.mark.parametrize("resuming", [True, False])
async def test_a_disk_may_not_be_resumed_from_its_start_until_the_catalog_has_opened(
    replicas: Replicas, resuming: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A founder's member would elect itself, and a resumption that failed would fail again."""
    await replicas.resumable()
    await replicas.kill(*replicas.names)
    for name in () if resuming else replicas.names:
        ReplicaDisk(replicas.folder / name / "catalog").promise(2**40)
    starters = set()
    replicas.on_news = lambda name, news: news.phase != ReplicaPhase.STOPPED and starters.add(name)
    monkeypatch.setattr(roster, "next_change", lambda *_: None)
    if resuming:
        monkeypatch.setattr(MemberSupervisor, "look", lambda _: asyncio.sleep(0))
    replicas.start(*replicas.names)
    await until(
        lambda: len(starters) == 1 + resuming and all(replicas.catalogs[n].replica.member for n in starters)
    )
    await until(lambda: resuming or replicas.raft_leader())
    await asyncio.sleep(1.0)
    assert not any((replicas.folder / name / "catalog/quorum").exists() for name in starters)
    assert len(starters) == 1 + resuming


async def test_a_member_whose_disk_is_rolled_back_is_not_resumed(replicas: Replicas) -> None:
    await replicas.resumable()
    replicas.save_disk("c0")
    await replicas.write(note("w"))
    await replicas.resumable()
    old_id = replicas.catalogs["c0"].replica.describe().member_id
    await replicas.kill(*replicas.names)
    replicas.roll_back("c0")
    replicas.start(*replicas.names)
    assert await replicas.notes("c0") == {"w"}
    assert old_id not in member_ids(replicas)


@pytest.mark.parametrize("damage", ["flipped value", "garbled database"])
async def test_a_resumed_members_damage_is_not_copied(
    replicas: Replicas, damage: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The value is one that no image reads, and the damaged member leads, so it would be the source."""
    await replicas.write(Request("start/k", "precious", ()))
    # Enough entries for a snapshot, which sends the leader's database itself to those that join.
    etcd = replicas.catalogs["c0"].connection()
    for _ in range(22):
        await asyncio.gather(*(etcd.flush(60) for _ in range(100)))
    await replicas.resumable()
    leader = replicas.raft_leader()
    assert leader
    alone = replicas.catalogs[leader].connection()
    await replicas.kill(*(name for name in replicas.names if name != leader))
    # An entry that only it has, and does not hand over, so that no other can be elected.
    monkeypatch.setattr(wal, "append_entries", lambda *_: None)
    await asyncio.gather(alone.flush(0.2), return_exceptions=True)
    await replicas.kill(leader)
    (database,) = (replicas.folder / leader).glob("catalog/copy-*/member/snap/db")
    content = database.read_bytes()
    assert b"precious" in content
    flipped = content.replace(b"precious", b"previous")
    database.write_bytes(flipped if damage == "flipped value" else b"\xff" * len(content))

    replicas.start(*replicas.names)
    await replicas.settled()
    await until(lambda: len(member_ids(replicas) - {0}) == 3)
    for catalog in replicas.catalogs.values():
        assert (await catalog.read(Request, ["start/k"]))["start/k"] == Request("start/k", "precious", ())


async def test_a_disk_that_lacks_only_the_last_write_has_it_before_its_member_starts(
    replicas: Replicas, monkeypatch: pytest.MonkeyPatch
) -> None:
    """No disk says that the last write is committed, so the old disk looks like a sound one that lagged."""
    follower, leader = await leave_a_quorum(replicas)
    await replicas.write(note("the last write"))
    await replicas.kill(follower, leader)
    for name in (follower, leader):
        # One is rolled back to just before the write. The other loses only what etcd had not synced.
        (log,) = (replicas.folder / name).glob("catalog/copy-*/member/wal/*.wal")
        content = log.read_bytes()
        at = content.index(b"the last write")
        start, _, end = next(frame for frame in wal._frames(memoryview(content)) if frame[2] > at)
        os.truncate(log, start if name == follower else end)
    had_it = []

    def spawn(binary, config, listen, disk, copy, *others, resuming=()) -> EtcdProcess:
        if resuming:
            had_it.append(any(b"the last write" in log.read_bytes() for log in copy.glob("member/wal/*.wal")))
        return EtcdProcess(binary, config, listen, disk, copy, *others, resuming=resuming)

    monkeypatch.setattr("weightline.etcd.supervisor.replica.EtcdProcess", spawn)
    before = {wal.read_tail(copy).member_id for copy in replicas.folder.glob("c?/catalog/copy-*")}
    replicas.start(*replicas.names)
    await replicas.settled()
    assert had_it == [True, True] and len(before & member_ids(replicas)) == 2
    for name in replicas.names:
        assert await replicas.notes(name) == {"the last write"}


@pytest.mark.parametrize("damaged", [0, 1], ids=["follower", "leader"])
async def test_a_resumed_member_with_a_damaged_key_never_says_that_the_record_is_missing(
    replicas: Replicas, damaged: int
) -> None:
    """A checksum on reading cannot notice that, because etcd indexes the record under the damaged key."""
    saved = Request("start/precious", "body", ())
    await replicas.write(saved)
    quorum = await leave_a_quorum(replicas)
    database = next((replicas.folder / quorum[damaged]).glob("catalog/copy-*/member/snap/db"))
    key = codec.key_of(Request, saved.name)
    await until(lambda: key in database.read_bytes())
    await replicas.kill(*quorum)
    database.write_bytes(database.read_bytes().replace(key, key[:-1] + b"z"))

    replicas.start(*replicas.names)
    catalog = replicas.catalogs[quorum[damaged]]

    async def read() -> dict[str, Request]:
        await catalog.barrier()
        return await catalog.read(Request, [saved.name])

    assert await retried(read) == {saved.name: saved}
