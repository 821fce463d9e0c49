"""What is worked out from etcd's revisions."""

from pathlib import Path

from tests.support.catalog import note, running_replicas
from weightline.records.demand import Demand
from weightline.records.starts import Request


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
