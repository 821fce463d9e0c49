import asyncio

import pytest

from tests.support.catalog.replicas import Replicas, back_up, note
from weightline.catalog import operations
from weightline.records.reasons import WeightlineError


async def test_of_two_restores_at_once_only_the_one_that_took_effect_succeeds(
    replicas: Replicas, monkeypatch: pytest.MonkeyPatch
) -> None:
    backups, contents = {}, {"c0": {"first"}, "c1": {"first", "second"}}
    for name, latest in (("c0", "first"), ("c1", "second")):
        await replicas.write(note(latest))
        backups[name] = (await back_up(replicas)).rename(replicas.folder / latest)
    generation, together = replicas.catalogs["c1"].generation, asyncio.Barrier(2)

    async def knock(*_: object) -> dict:
        await together.wait()
        return {}

    monkeypatch.setattr(operations, "_knock", knock)
    monkeypatch.setattr(operations, "time", lambda: generation + 100)
    calls = (operations.restore(replicas.catalogs[n], path, generation, ()) for n, path in backups.items())
    outcomes = dict(zip(backups, await asyncio.gather(*calls, return_exceptions=True), strict=True))
    assert [contents[name] for name, error in outcomes.items() if not error] == [await replicas.notes("c2")]
    (error,) = filter(None, outcomes.values())
    assert isinstance(error, WeightlineError) and "was not restored" in str(error)
