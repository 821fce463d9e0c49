"""Commits, logs, pages and histories that are large."""

import asyncio
from contextlib import suppress
from pathlib import Path

import pytest
from aetcd import rpc
from msgspec import msgpack

from tests.support.catalog.replicas import Replicas, copy_of, note, retried, running_replicas, until
from weightline.catalog import operations
from weightline.etcd import codec, history_check, staging
from weightline.etcd.backup import check_backup
from weightline.etcd.client import Etcd, UnavailableError, add_put
from weightline.etcd.supervisor import wal
from weightline.etcd.supervisor.upkeep import Limits
from weightline.etcd.watch import watch
from weightline.records.catalog import Fence
from weightline.records.demand import Demand
from weightline.records.manifests import Manifest
from weightline.records.starts import Request
from weightline.records.versions import Version


def heavy(count: int, size: int = 100_000, prefix: str = "") -> list[Demand]:
    return [Demand(f"{prefix}{i}", 0.0, {"x" * size: 0.0}) for i in range(count)]


async def restart_all(replicas: Replicas) -> None:
    await replicas.kill(*replicas.names)
    replicas.start(*replicas.names)


async def test_a_commit_of_any_size_is_seen_whole_and_survives_a_restart(replicas: Replicas) -> None:
    seen = {name: [] for name in replicas.names}
    for name, catalog in replicas.catalogs.items():
        catalog.on_change = lambda changes, log=seen[name]: changes and log.append(len(changes))
    await replicas.write(*heavy(250), through="c0")
    await until(lambda: all(log and log[0] == 250 for log in seen.values()))
    await restart_all(replicas)
    assert len(await replicas.notes("c1")) == 250
    assert not wal.has_unreadable_record(copy_of(replicas, "c1"))


def lock_fence(request: rpc.TxnRequest) -> None:
    """Releases up to 0.6.0 store the fence as other bytes along with the marker."""
    if request.success[0].request_put.key == staging.MARKER_KEY:
        marker = msgpack.decode(codec.unseal(staging.MARKER_KEY, request.success[0].request_put.value))
        fence = msgpack.decode(codec.unseal(codec.FENCE_KEY, marker["fence"]))
        locked = codec.seal(codec.FENCE_KEY, fence | {"locked": True})
        request.success[0].request_put.value = codec.seal(staging.MARKER_KEY, marker | {"fence": locked})
        add_put(request, codec.FENCE_KEY, locked)


@pytest.mark.parametrize("successor", ["follower", "restart", "follower of 0.6.0's leader"])
@pytest.mark.parametrize("transactions", [2, 5, 7])
async def test_a_large_commit_whose_writer_dies_is_whole_or_absent(
    replicas: Replicas, monkeypatch: pytest.MonkeyPatch, transactions: int, successor: str
) -> None:
    """It takes four transactions to store the parts, one for the marker and four to apply them."""
    await replicas.write(note("before"))
    writer, left = replicas.catalogs["c0"], iter(range(transactions))
    await retried(writer.barrier)
    etcd = writer.connection()

    async def propose_until_dead(method, request, timeout_s):
        if method is etcd.kv.Txn and next(left, None) is None:
            raise UnavailableError("dead")
        if method is etcd.kv.Txn and "0.6.0" in successor:
            lock_fence(request)
        return await Etcd.propose(etcd, method, request, timeout_s)

    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="dead"):
        patch.setattr(etcd, "propose", propose_until_dead)
        await writer.commit(writer.fence, Fence("c0", 1, 1), heavy(70), 30)
    assert set(replicas.catalogs["c1"].state.demand) <= {"before"}
    if successor == "restart":
        await restart_all(replicas)
        await replicas.settled()
    else:
        # This is how a follower campaigns.
        await replicas.catalogs["c1"].commit(Fence("c1", 9, 9), Fence("c1", 10, 0), [], 30)
    await replicas.write(note("after"))
    for name in replicas.names:
        assert len(await replicas.notes(name)) == (2 if transactions < 5 else 72)


@pytest.mark.parametrize("database_has_it", [True, False])
async def test_a_log_with_a_record_that_etcd_cannot_read_is_repaired(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, database_has_it: bool
) -> None:
    with monkeypatch.context() as patch:
        # As release 0.3.0 wrote it.
        for module in ("client", "supervisor.process"):
            patch.setattr(f"weightline.etcd.{module}.MAX_TRANSACTION_BYTES", 256 << 20)
        patch.setattr(staging, "is_too_large", lambda writes: False)
        async with running_replicas(tmp_path) as replicas:
            await replicas.write(note("before"))
            await asyncio.sleep(1.0)
            early = {n: (copy_of(replicas, n) / "member/snap/db").read_bytes() for n in replicas.names}
            await replicas.write(*heavy(130))
            await replicas.write(note("after"))
            for name in replicas.names:
                await replicas.notes(name)
            await asyncio.sleep(1.0)
    for name in replicas.names:
        assert wal.has_unreadable_record(copy_of(replicas, name))
        if not database_has_it:
            (copy_of(replicas, name) / "member/snap/db").write_bytes(early[name])
    try:
        for _ in range(2):
            replicas.start(*replicas.names)
            for name in replicas.names:
                assert len(await replicas.notes(name)) == 132
            await replicas.kill(*replicas.names)
    finally:
        await replicas.kill(*replicas.catalogs)


async def test_large_records_are_read_backed_up_and_restored_in_small_pieces(tmp_path: Path) -> None:
    names = [f"m:{i}" for i in range(100)]
    async with running_replicas(tmp_path, 1) as replicas:
        await replicas.write(*(Request(str(i), "", ()) for i in range(2_000)))
        await replicas.write(*(Version(name, Manifest(1, "x" * 300_000, ()), 1, 0.0) for name in names))
        catalog, backup = replicas.catalogs["c0"], tmp_path / "backup"
        async for page in catalog.connection().pages(codec.ALL_KEYS, 0):
            assert sum(len(pair.value) for pair in page) < 10_000_000
        backup.write_bytes(b"".join([block async for block in await operations.back_up(catalog)]))
        await operations.restore(catalog, backup, catalog.generation, ())
        await restart_all(replicas)
        await replicas.settled()
        assert set(replicas.catalogs["c0"].state.versions) == set(names)


async def test_compaction_waits_for_a_slow_backup_on_any_replica(tmp_path: Path) -> None:
    async with running_replicas(tmp_path, 3, Limits(history_s=1.0, every_s=0.1)) as replicas:
        await replicas.write(note("n"), *(Request(str(i), "", ()) for i in range(2_000)))
        follower = next(name for name in replicas.names if name != replicas.raft_leader())
        await replicas.notes(follower)
        blocks = await retried(lambda: operations.back_up(replicas.catalogs[follower]))
        content = await anext(blocks) + await anext(blocks)
        for _ in range(30):
            await replicas.write(note("n"))
            await asyncio.sleep(0.1)
        (backup := tmp_path / "backup").write_bytes(content + b"".join([block async for block in blocks]))
        revision, etcd = check_backup(backup).revision, replicas.catalogs[follower].connection()
        with pytest.raises(UnavailableError, match="compacted"):
            async with asyncio.timeout(60):
                while await etcd.get(codec.FENCE_KEY, revision):
                    await replicas.write(note("n"))


async def test_a_catalog_that_reached_etcds_quota_reopens_and_says_that_it_is_full(tmp_path: Path) -> None:
    async with running_replicas(tmp_path, 3, Limits(quota_bytes=4_000_000)) as replicas:
        catalog = replicas.catalogs["c0"]
        assert catalog.shortage is None
        etcd, alarms = catalog.connection(), rpc.AlarmRequest(action=rpc.AlarmRequest.GET)
        for record in heavy(200):
            with suppress(UnavailableError):
                await replicas.try_write("c0", record)
            if (await etcd.call(etcd.maintenance.Alarm, alarms, 30)).alarms:
                break
        else:
            pytest.fail("etcd's quota was never reached")
        await replicas.kill(*replicas.names)
        # Release 0.3.0 gave etcd no reserve, so its full catalog is as large as today's quota.
        replicas.limits = Limits(quota_bytes=6_000_000)
        replicas.start(*replicas.names)
        await replicas.write(note("stop"))
        await replicas.settled()
        assert any("nearly full" in notice for notice in replicas.catalogs["c1"].notices())


async def test_small_records_that_follow_a_large_kind_are_read_in_large_pages(replicas: Replicas) -> None:
    """etcd counts all remaining keys for each page, so small pages would take quadratic time."""
    await replicas.write(*(Request(f"key-{i}", "", ()) for i in range(20_000)), through="c0")
    catalog = replicas.catalogs["c0"]
    await retried(catalog.barrier)
    counts = [
        sum(pair.key.startswith(b"request/") for pair in page)
        async for page in catalog.connection().pages(codec.ALL_KEYS, 0)
    ]
    assert sum(counts) == 20_000
    assert sum(map(bool, counts)) <= 3


@pytest.mark.parametrize("fits_in_memory", [True, False])
async def test_it_spares_etcd_the_cutting_into_fragments(tmp_path, monkeypatch, fits_in_memory):
    """That takes a time which grows with the square of the records in a fragment."""
    fragmented = set()

    def spy(etcd, after, patience_s, fragment=True):
        fragmented.add(fragment)
        return watch(etcd, after, patience_s, fragment)

    async with running_replicas(tmp_path, 1) as replicas:
        await replicas.write(note("w"))
        await replicas.kill("c0")
        replicas.forbid_resuming()
        monkeypatch.setattr(history_check, "watch", spy)
        if not fits_in_memory:
            monkeypatch.setattr(history_check, "_UNFRAGMENTED_BYTES", 0)
        replicas.start("c0")
        assert await replicas.notes("c0") == {"w"}
    assert fragmented == {not fits_in_memory}
