"""Whatever a machine has fetched is on record, however late its news is, and the record stays short."""

from collections import Counter

import pytest

from tests.support.simulation.losses import World
from weightline.policy.scheduler.errands import ErrandBook, may_have_fetched
from weightline.records.machines import Errands


def live(seed: int) -> Counter[str]:
    world, counts = World(seed, in_parts=seed % 2 == 1), Counter[str]()
    try:
        for _ in range(1200):
            world.step()
            for name, node in world.nodes.items():
                inventory = world.state.inventories.get(name)
                if (
                    inventory is None
                    or inventory.partial
                    or inventory.incarnation != node.agent.state.incarnation
                ):
                    continue
                unlisted = node.agent.state.store.usage.copies.keys() - {*inventory.held}
                assert unlisted <= {*may_have_fetched(world.state, name)}, f"{name} fetches off the record"
                counts["unlisted"] += bool(unlisted)
                counts["nothing to check"] += not may_have_fetched(world.state, name)
    finally:
        world.close()
    return counts


def test_no_machine_has_a_copy_that_is_neither_listed_nor_an_errand():
    counts = sum(map(live, range(8)), Counter())
    assert min(counts["unlisted"], counts["nothing to check"]) > 500, counts


@pytest.mark.parametrize(
    ("owner", "name", "broken"),
    [(ErrandBook, "_add", lambda *_: False), (Errands, "open_after", lambda self, _: Errands(self.name))],
)
def test_the_check_notices_an_errand_that_is_not_recorded_or_is_closed_early(
    monkeypatch, owner, name, broken
):
    monkeypatch.setattr(owner, name, broken)
    with pytest.raises(AssertionError, match="off the record"):
        list(map(live, range(8)))
