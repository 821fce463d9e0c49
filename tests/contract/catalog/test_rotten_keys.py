"""One flipped bit in etcd's file turns a key into that of another record."""

import asyncio
from contextlib import suppress
from itertools import count
from pathlib import Path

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
from weightline.etcd import census, staging
from weightline.etcd.client import UnavailableError
from weightline.etcd.supervisor import founding, member, upkeep, wal
from weightline.etcd.supervisor.upkeep import Limits
from weightline.records.catalog import Deletion
from weightline.records.demand import Demand

MARK = b"t\n\x0cdemand/web-0"
"""The end of a deletion's revision, and the key that it deletes."""
RECORD = b"\n\x0cdemand/web-0"


async def meet_damage(replicas: Replicas, text: bytes, how: str) -> None:
    """Damages the copy that the others are about to take over."""
    await until(lambda: all(text in database(replicas, name).read_bytes() for name in replicas.names))
    # Enough entries for a snapshot, so that a member which starts takes its keys from a database.
    etcd = replicas.catalogs["c0"].connection()
    for _ in range(22):
        await asyncio.gather(*(etcd.flush(60) for _ in range(100)))
    leader = replicas.raft_leader()
    assert leader
    if how == "rejoining":
        rot(database(replicas, leader), text)
        follower = next(name for name in replicas.names if name != leader)
        await replicas.kill(follower)
        replicas.start(follower)
    else:
        await replicas.kill(*replicas.names)
        if how == "founding":
            replicas.forbid_resuming()
        wal.commit_tail(wal.read_tail(database(replicas, leader).parents[2]), 1_000)
        rot(database(replicas, leader), text)
        replicas.start(*replicas.names)
    await replicas.settled()


@pytest.mark.parametrize("how", ["rejoining", "reopening", "reopening after a staged commit"])
async def test_a_deletion_does_not_pass_to_another_record(
    replicas: Replicas, monkeypatch: pytest.MonkeyPatch, how: str
) -> None:
    await replicas.write(note("web-0"), note("web-1"))
    with monkeypatch.context() as patch:
        patch.setattr(staging, "is_too_large", lambda _: "staged" in how)
        await replicas.write(Deletion(Demand, "web-0"), Deletion(Demand, "never written"))
    await meet_damage(replicas, MARK, how)
    assert [await replicas.notes(name) for name in replicas.names] == [{"web-1"}] * 3


@pytest.mark.parametrize("how", ["rejoining", "reopening"])
async def test_a_record_does_not_vanish_behind_a_later_one(tmp_path: Path, how: str) -> None:
    async with running_replicas(tmp_path, 3, Limits(history_s=1.0, every_s=0.2)) as replicas:
        await replicas.write(note("web-0"))
        revision = await replicas.write(note("web-1"))
        async with asyncio.timeout(60):
            while not all([await is_compacted(replicas, name, revision) for name in replicas.names]):
                await replicas.write()
        await meet_damage(replicas, RECORD, how)
        assert [await replicas.notes(name) for name in replicas.names] == [{"web-0", "web-1"}] * 3


async def test_a_history_that_takes_long_to_read_is_dropped_with_its_damage(
    replicas: Replicas, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def check_history(etcd) -> None:
        while not await is_compacted(replicas, replicas.raft_leader(), revision):
            await asyncio.sleep(0.05)
        await check(etcd)

    await replicas.write(note("web-0"), note("web-1"))
    revision = await replicas.write(Deletion(Demand, "web-0"))
    await replicas.write()
    check = member.check_history
    monkeypatch.setattr(member, "check_history", check_history)
    await meet_damage(replicas, MARK, "rejoining")
    assert [await replicas.notes(name) for name in replicas.names] == [{"web-1"}] * 3


async def test_a_deletion_that_an_older_release_made_is_no_damage(replicas: Replicas) -> None:
    await replicas.write(note("web-0"), note("web-1"))
    etcd = replicas.catalogs["c0"].connection()
    await etcd.propose(etcd.kv.DeleteRange, rpc.DeleteRangeRequest(key=b"demand/web-0"), 60)
    await replicas.kill(*replicas.names)
    replicas.forbid_resuming()
    replicas.start(*replicas.names)
    assert await replicas.notes("c0") == {"web-1"}


async def test_a_founder_takes_no_census_before_its_copy_is_checked(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def check_slowly(etcd) -> None:
        await asyncio.sleep(3)
        await check(etcd)

    async with running_replicas(tmp_path, 3, Limits(history_s=1.0, every_s=0.2)) as replicas:
        await replicas.write(note("web-0"))
        revision = await replicas.write(note("web-1"))
        async with asyncio.timeout(60):
            while not all([await is_compacted(replicas, name, revision) for name in replicas.names]):
                await replicas.write()
        check = founding.check_keys_and_values
        monkeypatch.setattr(founding, "check_keys_and_values", check_slowly)
        await meet_damage(replicas, RECORD, "founding")
        assert [await replicas.notes(name) for name in replicas.names] == [{"web-0", "web-1"}] * 3


async def test_a_founder_at_its_quota_counts_the_keys_before_it_makes_room(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async with running_replicas(tmp_path, 3, Limits(history_s=1.0, every_s=0.2)) as replicas:
        await replicas.write(note("web-0"))
        revision = await replicas.write(note("web-1"))
        async with asyncio.timeout(60):
            while not all([await is_compacted(replicas, name, revision) for name in replicas.names]):
                await replicas.write()
        monkeypatch.setattr(upkeep, "is_full", lambda _: True)
        await meet_damage(replicas, RECORD, "founding")
        assert [await replicas.notes(name) for name in replicas.names] == [{"web-0", "web-1"}] * 3


@pytest.mark.parametrize("is_history", [False, True], ids=["live records", "history"])
async def test_a_leader_at_etcds_quota_leaves_a_census_that_can_be_checked(
    tmp_path: Path, is_history: bool
) -> None:
    """It cannot write one just then. History that fills the quota must go anyway, and is counted after."""
    async with running_replicas(tmp_path, 1, Limits(quota_bytes=4_000_000, every_s=3600)) as replicas:
        revision = await replicas.write(note("web-0"))
        etcd = replicas.catalogs["c0"].connection()
        await census.take_census(etcd, revision)
        with suppress(UnavailableError):
            for number in count():
                name = "large" if is_history else f"large-{number}"
                await replicas.try_write("c0", Demand(name, number, {"x" * 200_000: 0}))
                await asyncio.sleep(0.02)
        assert upkeep.is_full(await etcd.status())
        limits = Limits(quota_bytes=4_000_000 if is_history else 6_000_000, every_s=1.0)
        keeping = asyncio.create_task(upkeep.keep_up(etcd, limits, lambda: None, list))
        async with asyncio.timeout(60):
            while (
                upkeep.is_full(await etcd.status())
                if is_history
                else not await is_compacted(replicas, "c0", 1)
            ):
                await asyncio.sleep(0.05)
        await asyncio.sleep(0.5)
        keeping.cancel()
        assert not await is_compacted(replicas, "c0", await census.counted_at(etcd))
