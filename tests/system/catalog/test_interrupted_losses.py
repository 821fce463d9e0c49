"""Once an accepted loss has changed a log, the catalog opens from that log only in a new generation."""

import asyncio
from time import monotonic, time

import pytest

from tests.support.catalog.replicas import Replicas, note, until
from weightline.etcd.supervisor import replica


@pytest.mark.parametrize("has_written", [False, True])
async def test_the_founder_dies_and_then_all_return(
    replicas: Replicas, monkeypatch, has_written: bool
) -> None:
    async def never_finish(*arguments) -> None:
        if has_written:
            await found(*arguments)
        reached.set()
        await asyncio.Future()

    await replicas.write(note("early"))
    await replicas.notes("c0")
    generation = replicas.catalogs["c0"].generation
    await replicas.kill("c0")
    await replicas.write(note("late"))
    await replicas.kill("c1", "c2")
    found, reached = replica.found, asyncio.Event()
    with monkeypatch.context() as patch:
        patch.setattr(replica, "found", never_finish)
        # As if the others had held no election since.
        commit_tail = replica.wal.commit_tail
        patch.setattr(replica.wal, "commit_tail", lambda tail, term: commit_tail(tail, term + 100))
        replicas.start("c0")
        rejoin = replicas.catalogs["c0"].replica.rejoin
        await until(lambda: rejoin.waiting_for == ("c1", "c2") and rejoin.own.generation)
        rejoin.order(rejoin.waiting_for, False, monotonic(), time())
        await until(reached.is_set)
        await replicas.kill("c0")

    replicas.start("c0", "c1", "c2")
    await replicas.resumable()
    assert await replicas.notes("c1") == {"early"}
    assert (begun := replicas.catalogs["c1"].generation) > generation and replicas.catalogs[
        "c1"
    ].has_lost_writes

    await replicas.kill("c0", "c1", "c2")
    replicas.forbid_resuming()
    replicas.start("c0", "c1", "c2")
    await replicas.settled()
    assert replicas.catalogs["c1"].generation == begun
