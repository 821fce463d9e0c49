"""What a controller may assume of its catalog. The real one and the simulation's take the same tests."""

import asyncio
from collections.abc import AsyncIterator
from pathlib import Path
from random import Random

import pytest

from tests.support.catalog.replicas import PATIENCE_S, note, running_replicas, until
from tests.support.simulation.catalog import Consensus, FakeCatalog
from tests.support.simulation.clockwork import Process
from tests.support.simulation.network import Network
from weightline.catalog.catalog import Catalog
from weightline.records.catalog import Change, Deletion, Fence
from weightline.records.demand import Demand
from weightline.records.starts import EndedStart, Request, Start, StartSpec, State


@pytest.fixture(params=["real", "fake"])
async def catalogs(request: pytest.FixtureRequest, tmp_path: Path) -> AsyncIterator[list[Catalog]]:
    """The same empty catalog, as three controllers see it."""
    if request.param == "real":
        async with running_replicas(tmp_path) as replicas:
            yield list(replicas.catalogs.values())
        return
    consensus = Consensus(Network(Random(0)), lambda _: None)
    consensus.is_flaky = False
    fakes = [FakeCatalog(consensus, None, Process(f"c{index}")) for index in range(3)]
    tasks = [asyncio.create_task(fake.run()) for fake in fakes]
    await until(lambda: all(fake.loaded for fake in fakes))
    yield fakes
    for task in tasks:
        task.cancel()


async def write(catalog: Catalog, *changes: Change) -> int:
    await catalog.barrier(PATIENCE_S)
    old = catalog.fence
    revision = await catalog.commit(old, Fence("c0", 1, old.sequence + 1 if old else 0), changes, PATIENCE_S)
    assert revision
    return revision


async def test_a_commit_succeeds_only_on_the_latest_fence(catalogs: list[Catalog]) -> None:
    fences = [Fence(f"c{index}", 1, 0) for index in range(3)]
    racing = [
        catalog.commit(None, fence, [note(fence.leader)], PATIENCE_S)
        for catalog, fence in zip(catalogs, fences, strict=True)
    ]
    [winner] = [fence for fence, won in zip(fences, await asyncio.gather(*racing), strict=True) if won]
    await write(catalogs[0], note("next"))
    assert await catalogs[1].commit(winner, Fence("c1", 2, 0), [note("late")], PATIENCE_S) is None
    for catalog in catalogs:
        await catalog.barrier(PATIENCE_S)
        assert set(catalog.state.demand) == {winner.leader, "next"}
        assert catalog.fence == Fence("c0", 1, 1)


async def test_every_image_sees_each_commit_once_whole_and_in_order(catalogs: list[Catalog]) -> None:
    logs = [[] for _ in catalogs]
    for catalog, log in zip(catalogs, logs, strict=True):
        catalog.on_change = lambda changes, c=catalog, log=log: log.append((c.revision, len(changes)))
    start = Start("s1", StartSpec("m:1"), State.RUNNING, 0.0)
    ended = []
    catalogs[1].on_ended = ended.extend
    expected = [
        (await write(catalogs[0], note("a"), note("b"), start), 3),
        (await write(catalogs[1]), 0),
        (await write(catalogs[2], Deletion(Demand, "a"), Deletion(Start, "s1"), EndedStart("s1", start)), 2),
    ]
    await until(lambda: all(log == expected for log in logs))
    assert ended == [start]
    assert all(set(catalog.state.demand) == {"b"} and not catalog.state.starts for catalog in catalogs)


async def test_history_is_read_by_name_and_by_range(catalogs: list[Catalog]) -> None:
    names = ["a/1", "a/2", "a/é\U0001f600", "b/1"]
    await write(catalogs[0], *(Request(name, "", ()) for name in reversed(names)))
    last = await write(catalogs[0], Deletion(Request, "a/2"))
    reader = catalogs[1]
    await reader.reach(last, PATIENCE_S)
    assert list(await reader.read(Request, ["a/2", "b/1", "c"])) == ["b/1"]
    assert [each.name for each in await reader.scan(Request, "a/1", 9, prefix="a/")] == [names[2]]
    assert [each.name for each in await reader.scan(Request, None, 2)] == [names[0], names[2]]
    assert await reader.scan(Request, None, 0) == []
