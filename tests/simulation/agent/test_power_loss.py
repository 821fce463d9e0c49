"""The power goes at each step of a fetch that evicts."""

from itertools import count
from random import Random

import pytest

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import MB, Scene

MODEL = manifest_of("m:1", a=300 * MB, b=300 * MB)
OTHER = manifest_of("m:2", a=300 * MB, c=500 * MB)


@pytest.mark.parametrize("survival", [0.0, 0.3, 0.5, 0.7, 1.0])
def test_after_a_loss_of_power_at_any_step_every_copy_is_whole_and_a_reported_one_is_there(survival):
    for steps in count():
        for seed in range(5):
            scene = Scene()
            scene.cache(MODEL)
            start = scene.queue(OTHER)
            for _ in range(steps):
                if not scene.agent.chores():
                    assert steps > 20
                    return
                scene.agent.chores()[0]()
            reported = scene.inventory
            scene.drop(start)
            scene.agent.lose_power(Random(seed), survival)
            scene.welcome()
            scene.settle()
            assert {*reported} <= {*scene.inventory}
            assert all(scene.agent.is_whole(scene.manifests[version]) for version in scene.inventory)
            scene.run(OTHER)
