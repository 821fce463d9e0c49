"""A catalog that was reopened under an old list of controllers gives way to that of the others."""

from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path

import pytest

from tests.support.catalog.replicas import Replicas, note, retried, running_replicas, until
from weightline.catalog import operations
from weightline.etcd.supervisor import remembered


@pytest.fixture
async def grown(tmp_path: Path) -> AsyncIterator[Replicas]:
    """All three are down, and c0 has its folder from when it was alone."""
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
        yield replicas


async def meet_the_lone_controller(replicas: Replicas, *others: str) -> None:
    replicas.start("c0")
    await replicas.settled()
    replicas.start(*others)
    supervisor = replicas.tasks["c0"][0]
    await until(lambda: supervisor.done() or replicas.catalogs["c1"].loaded)
    assert supervisor.done(), "c1 has copied the old catalog"
    assert "older than its fellow controllers" in str(replicas.tasks["c0"].pop(0).exception())
    # A controller's process begins anew after this.
    await replicas.kill("c0")
    replicas.start("c0")


async def assert_nothing_is_lost(replicas: Replicas, *wiped: str) -> None:
    supervisor = replicas.tasks["c0"][0]
    await until(lambda: supervisor.done() or replicas.catalogs["c0"].loaded)
    if supervisor.done():
        assert "set aside" in str(replicas.tasks["c0"].pop(0).exception())
        await replicas.kill("c0")
        replicas.start("c0")
        if wiped:
            # Two of three disks are now empty, so a write may be gone, and only an operator can go on.
            sound, lost = replicas.catalogs["c2"], ("c0", *wiped)
            await until(lambda: sorted(sound.replica.rejoin.lost_disks) == sorted(lost))
            assert not any(each.loaded for each in replicas.catalogs.values())
            await retried(partial(operations.accept_loss, sound, lost))
    assert [await replicas.notes(name) for name in ("c0", "c1", "c2")] == [{"early", "late"}] * 3
    assert len([*replicas.folder.glob("c0/catalog/generation-*")]) == 1


async def test_a_controller_from_before_the_growth_does_not_overwrite_the_majority(grown: Replicas) -> None:
    await meet_the_lone_controller(grown, "c1", "c2")
    await assert_nothing_is_lost(grown)


async def test_nor_does_it_with_the_help_of_an_empty_disk(grown: Replicas) -> None:
    grown.wipe("c1")
    await meet_the_lone_controller(grown, "c1")
    await until(lambda: all(each.replica.waiting_for == ("c2",) for each in grown.catalogs.values()))
    grown.start("c2")
    await assert_nothing_is_lost(grown, "c1")
