"""Nothing gives way beside free GPUs, and otherwise the fewest starts of the lowest priorities do."""

import pytest
from msgspec.structs import replace

from tests.support.policy.deployments import change, run_until
from tests.support.policy.queueing import QueueFleet
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges
from weightline.records.reasons import Code
from weightline.records.starts import StartSpec, State

BATCH = {"priority": -1, "preemptible": True}


def test_the_highest_priority_among_them_is_as_low_as_can_be():
    fleet = QueueFleet(2, gpus=2)
    for machine, priority in ("m0", -9), ("m0", -1), ("m1", -8), ("m1", -8):
        fleet.ask("a:1", machine=machine, priority=priority, preemptible=True)
    fleet.run(2)
    assert fleet.ask("a:1", gpus=2)[0].machine == "m1"


def test_a_group_takes_the_machines_of_one_group_although_its_copies_lie_under_two():
    fleet = QueueFleet(4)
    groups = fleet.ask("a:1", 2, machines=2, **BATCH)
    for group in groups:
        fleet.ask("b:1", gpus=0, machine=group.machines[0])
    fleet.run(2)
    fleet.ask("b:1", machines=2)
    fleet.run(10)
    assert sorted(fleet.latest(group).state for group in groups) == [State.RUNNING, State.STOPPED]


def test_a_canarys_deployment_would_rather_crowd_a_machine():
    fleet = QueueFleet(2, gpus=8)
    fleet.deploy("evals", StartSpec("a:1", 8, **BATCH), 1, drain_s=30)
    fleet.deploy("chat", StartSpec("a:1"), 3)
    fleet.run(10)
    change(fleet, version="b:1", canary=1)
    fleet.run(20)
    change(fleet, replicas=4)
    assert not any(start.awaited_gpus or start.attempt > 1 for start in fleet.catalog.starts.values())


def test_a_machine_that_empties_during_the_drain_spares_the_loser():
    fleet = QueueFleet(2)
    fleet.deploy("evals", StartSpec("a:1", **BATCH), 1, drain_s=30)
    blockers = fleet.ask("a:1")
    fleet.run(5)
    before, (winner,) = fleet.serving("evals"), fleet.ask("b:1")
    fleet.run(2)
    fleet.stop(*blockers)
    fleet.run(3)
    assert fleet.serving("evals") == before and fleet.latest(winner).is_serving


def test_a_loser_is_replaced_while_it_drains():
    fleet = QueueFleet(2, gpus=2)
    fleet.deploy("evals", StartSpec("a:1", **BATCH), 1, drain_s=40)
    fleet.run(5)
    (loser,) = fleet.serving("evals")
    fleet.ask("a:1", machine=({"m0", "m1"} - {loser.machine}).pop())
    fleet.ask("a:1", gpus=2)
    fleet.run(5)
    assert fleet.latest(loser).yields_to and fleet.serving("evals")


@pytest.mark.parametrize("changes", [{"preemptible": False}, {"priority": 5}])
def test_of_two_winners_that_no_longer_give_way_to_each_other_one_runs(changes):
    fleet = QueueFleet(1)
    fleet.deploy("batch", StartSpec("a:1", priority=-2, preemptible=True), 1, drain_s=15)
    fleet.run(5)
    fleet.deploy("chat", StartSpec("a:1", **BATCH), 1)
    fleet.deploy("top", StartSpec("a:1", priority=5), 1)
    change(fleet, **changes)
    run_until(fleet, lambda: fleet.serving("chat" if "priority" in changes else "top"), 40)


def test_the_wait_for_a_loser_that_has_gone_is_no_stall():
    fleet = QueueFleet(1, gpus=2, stall_timeout_s=20)
    fleet.deploy("evals", StartSpec("a:1", **BATCH), 1, drain_s=30)
    fleet.slow_to_end = {fleet.ask("a:1", **BATCH)[0].name}
    fleet.run(5)
    (winner,) = fleet.ask("a:1", gpus=2)
    fleet.run(40)
    fleet.slow_to_end.clear()
    fleet.run(2)
    assert fleet.latest(winner).is_serving


@pytest.mark.parametrize("runtime", ["pin", "pin-direct"])
def test_a_pin_never_gives_way_and_cannot_be_told_to(runtime):
    fleet = QueueFleet(0)
    fleet.spec = replace(fleet.spec, runtimes={runtime: ()}, default_runtime=runtime)
    fleet.join("m0")
    fleet.ask("a:1", **BATCH)
    fleet.run(2)
    assert fleet.ask("b:1")[0].state is State.REFUSED
    fleet.deploy("chat", StartSpec("a:1", runtime=runtime), 0)
    for command in (
        commands.CreateStarts("key", StartSpec("a:1", runtime=runtime, **BATCH), 1),
        commands.ChangeDeployment("chat", DeploymentChanges(preemptible=True)),
    ):
        assert fleet.submit(command).refusal.code is Code.BAD_REQUEST
