"""One disk's rot hits what etcd notes about its records, which has no checksum."""

import asyncio
import re
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import psutil
import pytest
from aetcd import rpc

from tests.support.catalog.replicas import (
    Replicas,
    database,
    is_compacted,
    note,
    rot,
    running_replicas,
    until,
)
from tests.support.catalog.resumption import leave_a_quorum
from weightline.etcd import staging
from weightline.etcd.client import Etcd, UnavailableError
from weightline.etcd.supervisor import member, wal
from weightline.etcd.supervisor.upkeep import Limits
from weightline.records.demand import Demand


def set_number(path: Path, key: bytes, number: int) -> None:
    """In every page that has it, since only one of them counts."""
    content = path.read_bytes()
    assert key in content
    with open(path, "r+b") as file:
        for found in re.finditer(key, content):
            file.seek(found.end())
            file.write(number.to_bytes(8))


@asynccontextmanager
async def standing_still(replicas: Replicas, name: str) -> AsyncIterator[None]:
    """Keeps etcd from moving the pages of its file."""
    etcd = psutil.Process(replicas.catalogs[name].replica.process.pid)
    etcd.suspend()
    await until(lambda: etcd.status() == psutil.STATUS_STOPPED)
    await asyncio.sleep(0.1)
    yield
    etcd.resume()


async def assert_one_catalog(replicas: Replicas, notes: set[str]) -> None:
    await replicas.settled()
    for name in replicas.names:
        revision = await replicas.write(note(name), through=name)
        notes = notes | {name}
        assert [await replicas.notes(other) for other in replicas.names] == [notes] * len(replicas.names)
        assert {catalog.revision for catalog in replicas.catalogs.values()} == {revision}


@pytest.mark.parametrize("resuming", [True, False], ids=["resuming", "founding"])
@pytest.mark.parametrize("beyond", [0, 2**40], ids=["to the log's end", "far beyond"])
async def test_a_file_that_claims_entries_which_it_lacks_loses_no_write(
    replicas: Replicas, resuming: bool, beyond: int
) -> None:
    await replicas.write(note("early"))
    await until(lambda: all(b"early" in database(replicas, n).read_bytes() for n in replicas.names))
    pair = await leave_a_quorum(replicas)
    name = max(pair)
    async with standing_still(replicas, name):
        lagging = database(replicas, name).read_bytes()
    await replicas.write(note("late"), through=name)
    await replicas.kill(*pair)
    tail = wal.read_tail(database(replicas, name).parents[2])
    if not resuming:
        wal.commit_tail(tail, 1_000)
    database(replicas, name).write_bytes(lagging)
    set_number(database(replicas, name), b"consistent_index", tail.index + beyond)
    replicas.start(*replicas.names)
    await assert_one_catalog(replicas, {"early", "late"})


async def test_a_file_that_only_claims_entries_to_come_is_corrected(tmp_path: Path) -> None:
    async with running_replicas(tmp_path, 1) as replicas:
        await replicas.resumable()
        await replicas.write(note("last"))
        # Hashing makes etcd write its file.
        etcd = replicas.catalogs["c0"].connection()
        await etcd.call(etcd.maintenance.Hash, rpc.HashRequest(), 60)
        await replicas.kill("c0")
        set_number(database(replicas, "c0"), b"consistent_index", 2**40)
        replicas.start("c0")
        await assert_one_catalog(replicas, {"last"})


async def written_file(replicas: Replicas) -> bytes:
    etcd = replicas.catalogs["c0"].connection()
    await etcd.call(etcd.maintenance.Hash, rpc.HashRequest(), 60)
    async with standing_still(replicas, "c0"):
        return database(replicas, "c0").read_bytes()


async def reopened_notes(replicas: Replicas) -> set[str] | None:
    """None if the sole replica finds its disk damaged."""
    replicas.start("c0")
    catalog = replicas.catalogs["c0"]
    await until(lambda: catalog.loaded or catalog.replica.rejoin.lost_disks)
    return set(catalog.state.demand) if catalog.loaded else None


async def set_alarm(replicas: Replicas, action: int) -> None:
    replica = replicas.catalogs["c0"].replica
    request = rpc.AlarmRequest(action=action, memberID=replica.describe().member_id, alarm=rpc.NOSPACE)
    await replica.etcd.call(replica.etcd.maintenance.Alarm, request, 60)


@pytest.mark.parametrize("is_rotten", [True, False])
@pytest.mark.parametrize("is_lifted", [True, False])
async def test_a_skipped_commit_is_told_from_one_that_a_full_quota_refused(
    tmp_path: Path, is_rotten: bool, is_lifted: bool
) -> None:
    async with running_replicas(tmp_path, 1, Limits(every_s=3600)) as replicas:
        await replicas.resumable()
        await replicas.write(note("early"))
        lagging, etcd = await written_file(replicas), replicas.catalogs["c0"].connection()
        await replicas.write(note("late"))
        skipped = (await etcd.status()).raftIndex
        await set_alarm(replicas, rpc.AlarmRequest.ACTIVATE)
        with pytest.raises(UnavailableError):
            await replicas.try_write("c0", note("refused"))
        if is_lifted:
            await set_alarm(replicas, rpc.AlarmRequest.DEACTIVATE)
        await replicas.kill("c0")
        database(replicas, "c0").write_bytes(lagging)
        if is_rotten:
            set_number(database(replicas, "c0"), b"consistent_index", skipped)
        assert await reopened_notes(replicas) == (None if is_rotten else {"early", "late"})


@pytest.mark.parametrize(
    ("written", "skipped"),
    [(0, 0), (0, 1), (1, 2), (4, 5), (4, 7), (6, 7)],
    ids=["nothing", "the first part", "a later part", "a part's writes", "all writes", "the last writes"],
)
async def test_no_skipped_step_of_a_staged_commit_goes_unnoticed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, written: int, skipped: int
) -> None:
    """Three transactions store the parts, one the marker, and three apply them."""
    async with running_replicas(tmp_path, 1, Limits(every_s=3600)) as replicas:
        await replicas.resumable()
        etcd, steps = replicas.catalogs["c0"].connection(), []

        async def propose(method, request, timeout_s):
            if method is etcd.kv.Txn and request.compare:
                steps.append((await written_file(replicas), (await etcd.status()).raftIndex))
            return await Etcd.propose(etcd, method, request, timeout_s)

        with monkeypatch.context() as patch:
            patch.setattr(staging, "is_too_large", lambda writes: len(writes) > 3)
            patch.setattr(staging, "_PART_BYTES", 15_000)
            patch.setattr(etcd, "propose", propose)
            await replicas.write(*(Demand(name, 0, {"x" * 10_000: 0}) for name in "abc"))
            await replicas.write(note("late"))
        assert len(steps) == 8
        await replicas.kill("c0")
        database(replicas, "c0").write_bytes(steps[written][0])
        set_number(database(replicas, "c0"), b"consistent_index", steps[skipped][1])
        assert await reopened_notes(replicas) == (None if skipped else {"a", "b", "c", "late"})


async def make_leader(replicas: Replicas, name: str) -> None:
    heir = replicas.catalogs[name].replica
    await until(lambda: all(state == "voting" for state in heir.states().values()))
    request = rpc.MoveLeaderRequest(targetID=heir.describe().member_id)
    async with asyncio.timeout(60):
        while (leader := replicas.raft_leader()) != name:
            with suppress(UnavailableError, KeyError):
                etcd = replicas.catalogs[leader].connection()
                await etcd.call(etcd.maintenance.MoveLeader, request)
            await asyncio.sleep(0.2)


async def compacted(replicas: Replicas) -> None:
    """Also past a snapshot, so that a member which joins is sent the leader's file."""
    revision = await replicas.write(note("old"))
    etcd = replicas.catalogs["c0"].connection()
    for _ in range(22):
        await asyncio.gather(*(etcd.flush(60) for _ in range(100)))
    async with asyncio.timeout(60):
        while not all([await is_compacted(replicas, name, revision) for name in replicas.names]):
            await replicas.write()


async def test_a_member_whose_revision_has_jumped_does_not_serve_beside_the_others(tmp_path: Path) -> None:
    async with running_replicas(tmp_path, 3, Limits(history_s=1.0, every_s=0.2)) as replicas:
        await compacted(replicas)
        pair = await leave_a_quorum(replicas)
        await replicas.kill(*pair)
        set_number(database(replicas, pair[0]), b"finishedCompactRev", 70_000)
        replicas.limits = None
        replicas.start(*replicas.names)
        await assert_one_catalog(replicas, {"old"})


async def test_a_resumed_member_that_has_lost_its_header_copies_afresh(
    replicas: Replicas, caplog: pytest.LogCaptureFixture
) -> None:
    pair = await leave_a_quorum(replicas)
    await replicas.kill(*pair)
    rot(database(replicas, pair[0]), b"\n\x06header")
    replicas.start(*replicas.names)
    await assert_one_catalog(replicas, set())
    assert "has not answered" not in caplog.text


@pytest.mark.parametrize("leader_sees_it", [True, False])
async def test_a_leaders_file_that_no_learner_can_open_keeps_nobody_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, leader_sees_it: bool
) -> None:
    async with running_replicas(tmp_path, 3, Limits(history_s=1.0, every_s=0.2)) as replicas:
        await compacted(replicas)
        if not leader_sees_it:
            monkeypatch.setattr(member, "check_keys_and_values", lambda _: asyncio.sleep(0))
        leader = replicas.raft_leader()
        path = database(replicas, leader)
        async with standing_still(replicas, leader):
            with open(path, "r+b") as file:
                for found in re.finditer(b"\n\ndemand/old", path.read_bytes()):
                    file.seek(found.start())
                    file.write(b"\x0e")
        follower = next(name for name in replicas.names if name != leader)
        await replicas.kill(follower)
        replicas.start(follower)
        await replicas.settled()
        assert await replicas.notes(follower) == {"old"}
        if not leader_sees_it:
            await make_leader(replicas, leader)
            await replicas.kill(follower)
            replicas.start(follower)
            await replicas.settled()
