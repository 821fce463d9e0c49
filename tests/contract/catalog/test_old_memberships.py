"""A catalog that was reopened under an old list of controllers gives way to that of the others."""

import asyncio
from functools import partial
from pathlib import Path

from tests.support.catalog.replicas import note, retried, running_replicas, until
from weightline.catalog import operations
from weightline.etcd.supervisor import remembered


async def test_a_controller_from_before_the_growth_does_not_overwrite_the_majority(tmp_path: Path) -> None:
    async with running_replicas(tmp_path, 1) as replicas:
        await replicas.write(note("early"))
        await replicas.kill("c0")
        replicas.save_disk("c0")
        alone = remembered.recall(replicas.configs["c0"])
        replicas.start("c0")
        await replicas.settled()
        catalog = replicas.catalogs["c0"]
        for name in ("c1", "c2"):
            await until(lambda: set(catalog.replica.states().values()) == {"voting"})
            await retried(partial(operations.add_controller, catalog, replicas.new_member(name)))
            replicas.configure(name, catalog.replica.describe().membership.members)
            replicas.start(name)
            await replicas.settled()
        await replicas.write(note("late"))
        assert [await replicas.notes(name) for name in ("c1", "c2")] == [{"early", "late"}] * 2
        await replicas.kill("c0", "c1", "c2")

        replicas.roll_back("c0")
        remembered.remember(replicas.configs["c0"], alone).result()
        replicas.start("c0")
        await replicas.settled()
        replicas.start("c1", "c2")
        supervisor = replicas.tasks["c0"][0]
        await until(lambda: supervisor.done() or replicas.catalogs["c1"].loaded)
        if (await asyncio.wait([supervisor], timeout=30))[0]:
            # A controller's process begins anew after this.
            assert "set aside" in str(replicas.tasks["c0"].pop(0).exception())
            await replicas.kill("c0")
            replicas.start("c0")
        assert [await replicas.notes(name) for name in ("c0", "c1", "c2")] == [{"early", "late"}] * 3
        assert len([*tmp_path.glob("c0/catalog/generation-*")]) == 1
