"""Machines that wait for their first plan do not wait for a long repair of the others' trees."""

from random import Random

import pytest
from msgspec.structs import replace

from tests.support.policy.fanout import LINK, World
from weightline.policy.fanout import Fanout

MACHINES = 600


def steps_of_a_plan(world: World) -> int:
    plan_in_steps, steps = world.fanout.plan_in_steps, []

    def counted(*arguments):
        steps.extend(plan_in_steps(*arguments))
        return steps

    world.fanout.plan_in_steps = counted
    world.plan()
    return len(steps)


@pytest.mark.parametrize("share", [0.05, 0.1, 0.3, 0.6])
@pytest.mark.parametrize("trouble", ["gone", "on the origin", "on any peer"])
def test_a_new_leader_has_sound_trees_within_a_few_steps(trouble: str, share: float):
    world, rng = World(50), Random(1)
    names = world.add(MACHINES)
    world.run(0.5)
    for name in rng.sample(names, round(share * MACHINES)):
        source = rng.choice(names) if trouble == "on any peer" else None
        world.feeds[name] = tuple(replace(feed, source=source) for feed in world.feeds[name])
        world.remove([name] * (trouble == "gone"))
    world.fanout = Fanout(LINK)
    assert steps_of_a_plan(world) <= 12
    world.check()
