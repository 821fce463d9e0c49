"""A roll that stops a replica only because of `max_surge` keeps the free room that it means to use."""

import pytest

from tests.support.policy.deployments import change, chat, deployed, rival
from weightline.records.starts import State


@pytest.mark.parametrize("fails_over", [False, True])
def test_no_start_takes_the_only_free_machine_while_the_old_replica_drains(fails_over):
    fleet = deployed(2, 2, gpus=2, max_surge=0, max_unavailable=1)
    rival(fleet, 2)
    fleet.run(5)
    fleet.join("free")
    change(fleet, version="a:2", gpus=2)
    fleet.run(1)
    assert len(fleet.running("a:1")) == 1
    if fails_over:
        fleet.fail_over()
        fleet.run(1)
    assert fleet.start("other:1")[0].state is State.REFUSED
    fleet.run(15)
    assert (len(fleet.running("a:1")), len(fleet.running("a:2"))) == (1, 1)
    assert not chat(fleet).room_due
