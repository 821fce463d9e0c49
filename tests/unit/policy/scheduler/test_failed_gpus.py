"""A start gets the GPUs of its machine on which the fewest servers have lately failed."""

import pytest

from tests.support.policy.scheduling import Fleet
from weightline.records.starts import StartSpec, State


@pytest.mark.parametrize("once_ready", [False, True])
@pytest.mark.parametrize(("gpus", "width"), [(8, 1), (8, 2), (8, 4), (3, 2), (4, 3)])
@pytest.mark.parametrize("broken", [0, 1])
def test_a_deployment_comes_up_beside_a_broken_gpu(gpus, width, broken, once_ready):
    fleet = Fleet(1, gpus)
    fleet.publish("a:1")
    fleet.breaks = lambda start: broken in start.gpus and (not once_ready or fleet.age_s(start) > 5)
    fleet.scale(StartSpec("a:1", width), 1)
    fleet.run(60)
    (replica,) = fleet.running()
    assert broken not in replica.gpus and not fleet.catalog.machines["m0"].set_aside_until
    assert len(fleet.ended) <= (1 if gpus >= 2 * width else gpus - 1)


def test_a_start_that_is_asked_for_again_gets_another_gpu_and_the_failed_one_is_used_last():
    fleet = Fleet(1, 2)
    fleet.publish("a:1")
    fleet.breaks = lambda start: not fleet.ended
    (first,) = fleet.start("a:1")
    fleet.run(2)
    assert fleet.latest(first).state is State.FAILED
    assert [start.gpus for start in fleet.start("a:1", 2)] == [(1,), (0,)]
