"""Open bugs: a bad adapter leaves the base model a replica, and a sound one is not blamed."""

import pytest

from tests.support.policy.attaching import AttachingFleet
from tests.support.policy.deployments import change, crash
from weightline.policy.scheduler.attachments.trials import TRIAL_S
from weightline.records.starts import State


def attached(replicas: int, for_s: float) -> AttachingFleet:
    fleet = AttachingFleet(replicas + 2)
    fleet.scale("m:1", replicas)
    fleet.run(5)
    for machine in fleet.catalog.machines:
        fleet.hold(machine, "a:1")
    fleet.attach("sql", "a:1")
    fleet.run(for_s)
    return fleet


def survivors_of_its_use(fleet: AttachingFleet) -> set[str]:
    """A request and its retries crash each replica that is listed with the adapter."""
    before = {start.name for start in fleet.running()}
    crash(fleet, *map(fleet.catalog.starts.__getitem__, fleet.routed("sql")))
    fleet.run(2)
    return before & {start.name for start in fleet.running()}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a server that never ran counts as having it")
def test_a_replica_that_exits_at_launch_does_not_fail_a_sound_adapter():
    fleet, states = attached(2, 3), set()
    fleet.breaks = lambda start: start.state is State.PLACED and not fleet.ended
    change(fleet, replicas=3)
    fleet.run(10, lambda: states.add(fleet.view("sql").state))
    assert "failed" not in states and len(fleet.routed("sql")) == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an adapter is trusted before it is used")
def test_an_adapter_that_crashes_servers_when_it_is_first_used_leaves_one_replica():
    assert survivors_of_its_use(attached(3, 2 * TRIAL_S))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lower count may stop the spared replica")
def test_a_lower_count_still_leaves_one_replica_free_of_a_bad_adapter():
    fleet = attached(4, 2 * TRIAL_S)
    survivors_of_its_use(fleet)
    fleet.run(5 * TRIAL_S)
    change(fleet, replicas=2)
    fleet.run(TRIAL_S)
    assert survivors_of_its_use(fleet)
