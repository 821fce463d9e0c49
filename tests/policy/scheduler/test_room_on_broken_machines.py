"""A roll whose only spare room is on a machine where no server lasts."""

import pytest

from tests.policy.scheduler.test_small_deployments import change, deployed, rival
from weightline.records.starts import State


@pytest.mark.xfail(strict=True, reason="roll_trades_a_sound_gpu_for_a_broken_machine: a rival gets the GPU")
def test_a_roll_does_not_trade_a_sound_gpu_for_a_broken_machine():
    fleet = deployed(2, 2, gpus=2, max_surge=0, max_unavailable=1)
    rival(fleet, 2)
    fleet.run(5)
    fleet.join("broken")
    fleet.loads = lambda start: fleet.age_s(start) < 1
    fleet.breaks = lambda start: start.machine == "broken" and fleet.age_s(start) > 2
    rival(fleet, 4)
    change(fleet, version="a:2", gpus=2)
    fleet.run(90)
    replicas = fleet.catalog.starts_of_deployment["chat"].values()
    assert sum(start.state is State.RUNNING and start.machine != "broken" for start in replicas) == 2
