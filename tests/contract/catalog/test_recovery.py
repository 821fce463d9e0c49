"""Real etcd members that come back with old, empty or damaged disks."""

import asyncio
import errno
import os
import signal
from pathlib import Path
from types import SimpleNamespace

import pytest
from aetcd import rpc
from msgspec.structs import replace

from tests.support.catalog.replicas import Replicas, copy_of, note, running_replicas, until
from weightline.etcd.gossip import ReplicaPhase
from weightline.etcd.supervisor import roster, wal
from weightline.etcd.supervisor.replica import Replica
from weightline.records.reasons import WeightlineError


async def assert_stays_closed(replicas: Replicas, waiting_for: tuple[str, ...]) -> None:
    await until(lambda: all(c.replica.waiting_for == waiting_for for c in replicas.catalogs.values()))
    for catalog in replicas.catalogs.values():
        with pytest.raises(WeightlineError, match=f"waiting for {', '.join(waiting_for)}"):
            await catalog.barrier()


@pytest.mark.parametrize("fault", [Replicas.wipe, Replicas.roll_back])
async def test_a_write_survives_on_the_only_good_disk(replicas: Replicas, fault) -> None:
    """The case in which etcd alone loses it."""
    await replicas.kill("c0")
    replicas.save_disk("c0")
    replicas.start("c0")
    await replicas.settled()
    await replicas.kill("c2")
    await replicas.write(note("w"))
    await replicas.kill("c0", "c1")
    fault(replicas, "c0")

    replicas.start("c0", "c2")
    await assert_stays_closed(replicas, ("c1",))
    replicas.start("c1")
    for name in replicas.names:
        assert await replicas.notes(name) == {"w"}


async def test_a_member_that_kept_running_does_not_win_with_its_stale_log(replicas: Replicas) -> None:
    pid = replicas.catalogs["c2"].replica.process.pid
    os.kill(pid, signal.SIGSTOP)
    # More than the paused member's socket buffers hold.
    for i in range(12):
        await replicas.write(note("x" * 1_000_000 + str(i)), through="c0")
    await replicas.write(note("w"), through="c0")
    await replicas.kill("c0", "c1")
    replicas.wipe("c0")
    os.kill(pid, signal.SIGCONT)

    replicas.start("c0")
    await assert_stays_closed(replicas, ("c1",))
    replicas.start("c1")
    assert "w" in await replicas.notes("c2")


async def test_an_etcd_that_dies_comes_back_as_a_new_member(replicas: Replicas) -> None:
    await replicas.write(note("before"))
    replica = replicas.catalogs[replicas.raft_leader()].replica
    old_id = replica.describe().member_id
    replica.process.kill()
    await replicas.write(note("during"))
    await until(lambda: replica.state == "voting" and replica.describe().member_id != old_id)
    assert await replicas.notes(replica.config.name) == {"before", "during"}


@pytest.mark.parametrize(
    ("resuming", "phase"),
    [
        *((False, phase) for phase in (ReplicaPhase.FOUNDING, ReplicaPhase.LEARNING, ReplicaPhase.CAUGHT_UP)),
        *((True, phase) for phase in (ReplicaPhase.LEARNING, ReplicaPhase.VOTING)),
    ],
)
async def test_a_crash_during_recovery_loses_nothing(
    replicas: Replicas, resuming: bool, phase: ReplicaPhase
) -> None:
    await replicas.write(note("w"))
    await replicas.resumable()
    await replicas.kill(*replicas.names)
    if not resuming:
        replicas.forbid_resuming()
    replicas.start(*replicas.names)
    caught = asyncio.get_running_loop().create_future()
    replicas.on_news = lambda name, news: (
        news.phase == phase and not caught.done() and caught.set_result(name)
    )
    victim = await asyncio.wait_for(caught, 60)
    await replicas.kill(*replicas.names)
    replicas.wipe(victim)
    replicas.start(*replicas.names)
    assert await replicas.notes(victim) == {"w"}


async def test_a_learner_with_the_freshest_log_can_found(replicas: Replicas, monkeypatch) -> None:
    def never_promote(*view):
        change = next_change(*view)
        return None if isinstance(change, roster.Promote) else change

    next_change = roster.next_change
    with monkeypatch.context() as patch:
        patch.setattr(roster, "next_change", never_promote)
        await replicas.kill("c2")
        replicas.start("c2")
        await until(lambda: replicas.catalogs["c2"].replica.describe().phase == ReplicaPhase.CAUGHT_UP)
        # Enough entries for a snapshot, which then lists it as a learner.
        etcd = replicas.catalogs["c0"].connection()
        for _ in range(22):
            request = rpc.DeleteRangeRequest(key=b"nothing")
            await asyncio.gather(*(etcd.propose(etcd.kv.DeleteRange, request, 60) for _ in range(100)))
        await replicas.write(note("w"), through="c0")
        learner = replicas.catalogs["c2"].replica.member.etcd
        while await learner.get(b"demand/w") is None:
            await asyncio.sleep(0.02)
        await asyncio.sleep(0.5)
        await replicas.kill(*replicas.names)
    wal.commit_tail(wal.read_tail(copy_of(replicas, "c2")), 1_000)
    founders = set()
    replicas.on_news = lambda name, news: news.phase == ReplicaPhase.FOUNDING and founders.add(name)
    replicas.start(*replicas.names)
    assert await replicas.notes("c0") == {"w"}
    assert founders == {"c2"}


async def test_members_that_join_from_a_snapshot_do_not_wait_for_etcd_to_announce_them_again(
    replicas: Replicas,
) -> None:
    etcd, request = replicas.catalogs["c0"].connection(), rpc.DeleteRangeRequest(key=b"nothing")
    for _ in range(22):
        await asyncio.gather(*(etcd.propose(etcd.kv.DeleteRange, request, 60) for _ in range(100)))
    await replicas.write(note("w"))
    for _ in range(2):
        await replicas.kill(*replicas.names)
        replicas.start(*replicas.names)
        await replicas.settled()
    assert await replicas.notes("c0") == {"w"}
    logs = "".join((replicas.folder / name / "catalog/etcd.log").read_text() for name in replicas.names)
    assert "applied incoming Raft snapshot" in logs
    after_snapshots = [run.partition("etcd Version")[0] for run in logs.split("applied snapshot")[1:]]
    assert not any("failed to publish" in run.partition("serving client")[0] for run in after_snapshots)


async def test_the_others_name_a_replica_whose_disk_is_full(replicas: Replicas, monkeypatch) -> None:
    def refuse() -> Path:
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    replica = replicas.catalogs["c2"].replica
    with monkeypatch.context() as patch:
        patch.setattr(replica.disk, "new_copy", refuse)
        patch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=0))
        replica.process.kill()
        await until(lambda: "c2 cannot run: its disk is full" in str(replicas.catalogs["c0"].notices()))
    await until(lambda: "cannot run" not in str(replicas.catalogs["c0"].notices()))


async def test_torn_logs_lose_only_their_torn_ends(replicas: Replicas) -> None:
    await replicas.write(note("w"))
    await replicas.kill(*replicas.names)
    for name in replicas.names:
        tail = wal.read_tail(copy_of(replicas, name))
        with open(tail.segment, "r+b") as segment:
            segment.seek(tail.offset)
            segment.write((4096).to_bytes(8, "little") + b"\x08\x02\x10\x55\x1a\xff\x1f" + os.urandom(300))
        assert wal.read_tail(copy_of(replicas, name)) == tail
    replicas.start(*replicas.names)
    assert await replicas.notes("c0") == {"w"}


@pytest.mark.parametrize("damage", ["flipped value", "garbled database"])
async def test_the_freshest_disk_is_passed_over_if_it_is_damaged(replicas: Replicas, damage: str) -> None:
    await replicas.write(note("precious"))
    await replicas.notes("c0")
    await replicas.notes("c1")
    # Long enough for etcd to write its database.
    await asyncio.sleep(1.0)
    await replicas.kill(*replicas.names)
    wal.commit_tail(wal.read_tail(copy_of(replicas, "c2")), 1_000)
    database = copy_of(replicas, "c2") / "member" / "snap" / "db"
    content = database.read_bytes()
    assert b"\xa8precious" in content
    flipped = content.replace(b"\xa8precious", b"\xa8previous")
    database.write_bytes(flipped if damage == "flipped value" else os.urandom(len(content)))
    replicas.start(*replicas.names)
    assert await replicas.notes("c2") == {"precious"}


async def test_of_five_one_can_return_while_another_is_gone(tmp_path: Path) -> None:
    async with running_replicas(tmp_path, 5) as replicas:
        await replicas.write(note("w"))
        await replicas.kill("c0")
        for name in ("c1", "c2"):
            await replicas.kill(name)
            replicas.wipe(name)
            replicas.start(name)
            assert await replicas.notes(name) == {"w"}
        replicas.start("c0")
        await replicas.settled()
        await until(lambda: len(replicas.catalogs["c3"].replica.rejoin.seats) == 5)


async def test_a_second_supervisor_on_the_same_folder_is_refused(replicas: Replicas) -> None:
    with pytest.raises(WeightlineError, match="another controller is using"):
        await Replica(replicas.configs["c0"]).run()


async def test_a_single_replica_restarts_from_its_own_disk(tmp_path: Path) -> None:
    async with running_replicas(tmp_path, 1) as replicas:
        await replicas.write(note("w"))
        await replicas.kill("c0")
        replicas.start("c0")
        assert await replicas.notes("c0") == {"w"}


async def test_the_wrong_etcd_is_named_and_no_disk_is_taken_for_damaged(replicas: Replicas) -> None:
    await replicas.write(note("w"))
    await replicas.kill(*replicas.names)
    wrong, right = replicas.folder / "etcd", dict(replicas.configs)
    wrong.write_text("#!/bin/sh\necho 'etcd Version: 3.99.0'; exit 1\n")
    wrong.chmod(0o755)
    replicas.configs = {name: replace(config, etcd_binary=str(wrong)) for name, config in right.items()}
    replicas.start(*replicas.names)
    await until(lambda: any(tasks[0].done() for tasks in replicas.tasks.values()))
    assert not any(catalog.replica.rejoin.lost_disks for catalog in replicas.catalogs.values())
    with pytest.raises(WeightlineError, match=r"is etcd 3\.99\.0, and the catalog was written by 3\."):
        await replicas.kill(*replicas.names)

    replicas.configs = right
    replicas.start(*replicas.names)
    assert await replicas.notes("c0") == {"w"}


async def test_a_new_cluster_that_lacks_a_controller_does_not_speak_of_lost_writes(tmp_path: Path) -> None:
    replicas = Replicas(tmp_path, 3)
    replicas.start("c0", "c1")
    try:
        await assert_stays_closed(replicas, ("c2",))
        assert "a new catalog begins" in (replicas.catalogs["c0"].replica.trouble() or "")
    finally:
        await replicas.kill("c0", "c1")
