"""What is worked out from etcd's revisions."""

from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

from tests.support.catalog.replicas import note, running_replicas
from weightline.controller.api import stops
from weightline.controller.api.index import StartIndex
from weightline.controller.api.viewer import Viewer
from weightline.records.commands import Outcome
from weightline.records.demand import Demand
from weightline.records.starts import Request, Start, StartSpec, State, start_id


async def test_a_replay_that_begins_inside_a_staged_commit_has_all_of_it(tmp_path: Path) -> None:
    async with running_replicas(tmp_path, 1) as replicas:
        await replicas.write()
        large = [Demand(f"n{i}", 0.0, {"x" * 1_000_000: 0.0}) for i in range(8)]
        revision = await replicas.write(*large)
        assert await replicas.catalogs["c0"].replay(revision - 1, revision) == [(revision, large)]


async def test_records_made_after_a_request_are_told_from_older_ones_whatever_their_names(
    tmp_path: Path,
) -> None:
    async with running_replicas(tmp_path, 1) as replicas:
        await replicas.write(note("old"), note("rewritten"))
        await replicas.write(Request("once/k", "", ()))
        await replicas.write(note("a new one"), note("rewritten"))
        assert await replicas.catalogs["c0"].created_since(Demand, "once/k") == {"a new one"}


async def test_a_repeated_large_stop_spares_a_newer_start_with_an_earlier_id(tmp_path: Path) -> None:
    def start(at: float, number: int = 0) -> Start:
        return Start(start_id(at, 1, number), StartSpec("m:1"), State.QUEUED, at)

    older, after_the_clock_went_back = start(1.8e9 - 1), start(1.8e9 - 3_600)
    first_slice = tuple(start(1.8e9, number) for number in range(stops.STOP_SLICE))
    async with running_replicas(tmp_path, 1) as replicas:
        for record in older, Request("once/k", "", ()), after_the_clock_went_back:
            await replicas.write(record)
        catalog, index = replicas.catalogs["c0"], StartIndex()
        for each in catalog.state.starts.values():
            index.put(each)
        core = SimpleNamespace(catalog=catalog, submit=AsyncMock(return_value=Outcome(first_slice)))
        api = SimpleNamespace(core=core, state=catalog.state, starts=index, live_indexed=AsyncMock())
        assert (await stops._stop_newest(api, "m:1", "k", Viewer()))[1] == [older.name]
