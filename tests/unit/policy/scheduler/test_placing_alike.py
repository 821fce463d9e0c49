"""The replicas of one request fill a machine without a search for each."""

import pytest

from tests.support.policy.scheduling import Fleet
from weightline.policy.planner.index.entities import Fetch
from weightline.policy.planner.placement import soonest
from weightline.policy.planner.placement.placing import Placing
from weightline.records.commands import CreateStarts, StopStarts
from weightline.records.starts import StartSpec


@pytest.mark.parametrize("gpus", [1, 2, 3, 4])
def test_they_take_the_same_gpus_of_as_few_machines(gpus, monkeypatch):
    def layout() -> list[list[tuple[int, ...]]]:
        fleet = Fleet(6, gpus=8)
        fleet.publish("a:1")
        fleet.submit(CreateStarts("key", StartSpec("a:1", 8), 6))
        fleet.run(10)
        fleet.submit(StopStarts(version="a:1"))
        fleet.run(10)
        for replicas in (3, 6):
            fleet.submit(CreateStarts("key", StartSpec("a:1", gpus), replicas))
        return sorted(
            sorted(start.gpus for start in on.values()) for on in fleet.catalog.starts_on.values() if on
        )

    spared, place_alike = [], Placing.place_alike
    monkeypatch.setattr(
        Placing, "place_alike", lambda *given: spared.append(place_alike(*given)) or spared[-1]
    )
    quick = layout()
    monkeypatch.setattr(Placing, "place_alike", lambda *_: None)
    assert any(spared) and quick == layout()


def test_they_do_not_each_compare_every_fetch_that_is_under_way(monkeypatch):
    monkeypatch.setattr(soonest, "_MANY_ARRIVING", 50)
    fleet = Fleet(600, gpus=3)
    fleet.publish("a:1")
    fleet.submit(CreateStarts("key", StartSpec("a:1", 2), 600))
    compared = []
    monkeypatch.setattr(Fetch, "remaining_s", lambda *_: compared.append(1) or 1.0)
    starts = fleet.scheduler.submit(CreateStarts("key", StartSpec("a:1", 1), 600), fleet.now).starts
    assert all(start.machine for start in starts) and len(compared) < 50 * 600
