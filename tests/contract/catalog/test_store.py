import asyncio
import os
import signal
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest
from aetcd import rpc
from msgspec.structs import replace

from tests.support.catalog.replicas import Replicas, database, note, retried, rot, running_replicas, until
from weightline.catalog import image
from weightline.catalog.image import watch_revisions
from weightline.etcd import codec
from weightline.etcd.client import UnavailableError
from weightline.etcd.supervisor.upkeep import Limits
from weightline.records.catalog import CATALOG_FORMAT, Deletion, Fence
from weightline.records.demand import Demand
from weightline.records.reasons import WeightlineError
from weightline.records.starts import EndedStart, Request, Start, StartSpec, State

START = Start("s1", StartSpec("m:1"), State.RUNNING, 0.0)
ENDING = (Deletion(Start, "s1"), EndedStart("s1", replace(START, state=State.STOPPED)))


async def test_of_racing_commits_on_one_fence_exactly_one_wins(replicas: Replicas) -> None:
    commits = [c.commit(None, Fence(name, 1, 0), [note(name)], 30) for name, c in replicas.catalogs.items()]
    winners = [name for name, won in zip(replicas.names, await asyncio.gather(*commits), strict=True) if won]
    assert len(winners) == 1
    for name, catalog in replicas.catalogs.items():
        assert await replicas.notes(name) == set(winners)
        assert catalog.fence == Fence(winners[0], 1, 0)


async def test_every_image_sees_each_batch_once_and_whole(replicas: Replicas) -> None:
    seen = {name: [] for name in replicas.names}
    for name, catalog in replicas.catalogs.items():
        catalog.on_change = lambda changes, c=catalog, log=seen[name]: log.append((c.revision, len(changes)))
    expected = []
    for size in (1, 20_000, 0, 3):
        changes, writer = [note(f"{size}-{i}") for i in range(size)], replicas.catalogs["c0"]
        await retried(writer.barrier)
        revision = await writer.commit(writer.fence, Fence("c0", 1, len(expected)), changes, 60)
        expected.append((revision, size))
    await until(lambda: all(log == expected for log in seen.values()))


async def test_history_is_read_by_name_by_range_and_by_revision(replicas: Replicas) -> None:
    names = ["a/1", "a/2", "a/é\U0001f600", "b/1"]
    first = await replicas.write(*(Request(name, "", ()) for name in names))
    last = await replicas.write(Deletion(Request, "a/2"), note("n"))
    catalog = replicas.catalogs["c1"]
    await catalog.reach(last, 30)
    assert list(await catalog.read(Request, ["a/2", "b/1", "c"])) == ["b/1"]
    assert [r.name for r in await catalog.scan(Request, "a/1", 9, prefix="a/")] == [names[2]]
    assert [r.name for r in await catalog.scan(Request, None, 3, revision=first)] == names[:3]
    assert await catalog.replay(last - 1, last) == [(last, [note("n")])]


async def test_a_reload_comes_as_a_difference_with_the_starts_that_ended(replicas: Replicas) -> None:
    await replicas.write(START, note("kept"))
    await replicas.notes("c1")
    catalog, changes, ended = replicas.catalogs["c1"], [], []
    catalog.on_change, catalog.on_ended = changes.extend, ended.extend
    replicas.muted.add("c1")
    catalog.replica.process.kill()
    await replicas.write(*ENDING, note("new"), through="c0")
    replicas.muted.clear()
    await replicas.notes("c1")
    assert changes == [(START, None), (None, note("new"))]
    assert ended == [ENDING[1].start]


async def test_a_member_without_a_quorum_refuses_instead_of_answering(replicas: Replicas) -> None:
    pids = [replicas.catalogs[name].replica.process.pid for name in ("c1", "c2")]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    # The signal takes effect only once one of the threads has had a core.
    threads = [thread.id for pid in pids for thread in psutil.Process(pid).threads()]
    await until(lambda: all(psutil.Process(each).status() == psutil.STATUS_STOPPED for each in threads))
    with pytest.raises(WeightlineError, match="unavailable"):
        await replicas.catalogs["c0"].barrier()
    with pytest.raises(WeightlineError, match="unavailable"):
        await replicas.catalogs["c0"].commit(None, Fence("c0", 1, 0), [])
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    await replicas.write(note("w"), through="c0")


async def test_a_commit_that_was_sent_to_a_dead_leader_is_sent_again(replicas: Replicas) -> None:
    leader = replicas.raft_leader()
    follower = next(catalog for name, catalog in replicas.catalogs.items() if name != leader)
    os.kill(replicas.catalogs[leader].replica.process.pid, signal.SIGSTOP)
    assert await follower.commit(None, Fence("f", 1, 0), [note("w")], 30)


@pytest.mark.parametrize("revisions", [(6, 8), (6, 5), (7,)])
async def test_a_watch_that_skips_or_goes_back_is_abandoned(revisions: tuple[int, ...]) -> None:
    async def read() -> rpc.WatchResponse:
        return rpc.WatchResponse(events=[rpc.Event(kv=rpc.KeyValue(mod_revision=r)) for r in revisions])

    stream = SimpleNamespace(write=lambda _: asyncio.sleep(0), read=read, cancel=lambda: None)
    etcd = SimpleNamespace(stretch=1.0, closed=False, revision=0, watch=SimpleNamespace(Watch=lambda: stream))
    with pytest.raises(UnavailableError, match=f"to {revisions[-1]}"):
        async for revision, _ in watch_revisions(etcd, 5):
            assert revision == 6


async def test_a_replica_that_reads_a_damaged_value_gets_a_new_copy(replicas: Replicas) -> None:
    catalog = replicas.catalogs["c1"]
    old_id, saved = catalog.replica.describe().member_id, Request("r", "precious", ())
    await replicas.write(saved)
    await until(lambda: b"precious" in database(replicas, "c1").read_bytes())
    # etcd goes on answering from memory until its next write to the file.
    await replicas.write(note("flushed"))
    await until(lambda: b"flushed" in database(replicas, "c1").read_bytes())
    rot(database(replicas, "c1"), b"precious")
    with pytest.raises(WeightlineError, match="damaged"):
        await catalog.read(Request, ["r"])
    await until(lambda: catalog.replica.describe().member_id not in (0, old_id))
    assert await retried(lambda: catalog.read(Request, ["r"])) == {"r": saved}


async def test_a_newer_format_is_refused(tmp_path: Path) -> None:
    async with running_replicas(tmp_path, 1) as replicas:
        member = replicas.catalogs["c0"].replica.member
        newer = codec.seal(codec.HEADER_KEY, replace(member.header, format=CATALOG_FORMAT + 1))
        await member.etcd.call(member.etcd.kv.Put, rpc.PutRequest(key=codec.HEADER_KEY, value=newer), 30)
        for _ in ("running", "restarted"):
            await asyncio.wait(replicas.tasks["c0"], timeout=60, return_when=asyncio.FIRST_COMPLETED)
            with pytest.raises(WeightlineError, match="upgrade Weightline"):
                await replicas.kill("c0")
            replicas.start("c0")


async def test_ten_quotas_of_writes_leave_the_catalog_writable(tmp_path: Path) -> None:
    limits = Limits(quota_bytes=8_000_000, history_s=0.3, every_s=0.1, turn_s=0.5)
    async with running_replicas(tmp_path, 3, limits) as replicas:
        for i in range(200):
            await replicas.write(Demand("big", i, {"x" * 400_000: 0.0}))
        await replicas.notes("c0")
        assert replicas.catalogs["c0"].state.demand["big"].at == 199


async def test_a_barrier_goes_through_the_log_where_reads_can_be_stale(
    replicas: Replicas, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("weightline.etcd.client.reads_soundly", lambda release: False)
    catalog = replicas.catalogs["c1"]
    revision = await replicas.write(note("n"))
    await retried(catalog.barrier)
    before = await retried(catalog.connection().status)
    for _ in range(20):
        await retried(catalog.barrier)
    after = await retried(catalog.connection().status)
    assert after.raftIndex >= before.raftIndex + 20
    assert catalog.revision == revision


async def test_what_is_committed_during_a_load_is_watched_meanwhile_and_applied_after_it(
    replicas: Replicas, monkeypatch
) -> None:
    """etcd is so slow to send a backlog of small records that the watch was given up, and all began again."""
    catalog, reading, may_end = replicas.catalogs["c1"], asyncio.Event(), asyncio.Event()
    await replicas.notes("c1")
    difference, watched, applied = catalog._difference, [], []

    async def slow_difference(*given):
        reading.set()
        await may_end.wait()
        return await difference(*given)

    async def noted_watch(etcd, after):
        async for revision, events in watch_revisions(etcd, after):
            watched.extend([revision] * (etcd is catalog._etcd))
            yield revision, events

    monkeypatch.setattr(image, "watch_revisions", noted_watch)
    catalog._difference = slow_difference
    catalog.replica.process.kill()
    await reading.wait()
    catalog.on_change = lambda changes: applied.extend(new.name for _, new in changes)
    last = [await replicas.write(note(name), through="c0") for name in "abc"][-1]
    await until(lambda: last in watched)
    assert not applied and not catalog.loaded
    may_end.set()
    await replicas.write(note("d"), through="c0")
    await replicas.notes("c1")
    assert applied == [note(name).name for name in "abcd"]
