"""A deployment that loses a replica gets its room back, unless a higher priority can use that."""

import pytest
from msgspec.structs import replace

from tests.support.policy.deployments import change, crash, run_until
from tests.support.policy.queueing import QueueFleet
from weightline.records import commands
from weightline.records.machines import Duty
from weightline.records.starts import StartSpec


@pytest.mark.parametrize("priority", [0, 1])
@pytest.mark.parametrize("ran_s", [2, 700])
def test_its_gpus_are_not_reserved_for_a_replica_that_cannot_fit(priority, ran_s):
    fleet = QueueFleet(1, gpus=8)
    for name in "other", "chat":
        fleet.deploy(name, StartSpec("a:1", 4), 1)
    fleet.deploy("wide", StartSpec("b:1", 8, priority=priority), 1)
    fleet.run(ran_s)
    (old,) = fleet.serving("chat")
    crash(fleet, old)
    fleet.run(5)
    assert [each.name != old.name for each in fleet.serving("chat")] == [True]


@pytest.mark.parametrize("event", ["roll", "drain", "death"])
def test_a_reservation_that_needs_replicas_to_leave_holds_back_no_replacement(event):
    fleet = QueueFleet(1, gpus=4)
    fleet.deploy("chat", StartSpec("a:1", 4), 1, max_unavailable=0)
    fleet.spec = replace(fleet.spec, gpus=8)
    fleet.join("large")
    fleet.deploy("other", StartSpec("a:1", 4), 1)
    fleet.deploy("wide", StartSpec("b:1", 8), 1)
    fleet.run(10)
    assert fleet.ask("a:1")[0].reason.cause == "held_back"
    if event == "roll":
        fleet.deploy("chat", StartSpec("c:1", 4), 1, max_unavailable=0)
    else:
        m0 = ("m0",)
        fleet.submit(commands.SetDuty(m0, Duty.DRAINING) if event == "drain" else commands.DeclareDead(m0))
    fleet.run(30)
    assert [each.machine for each in fleet.serving("chat")] == ["large"]


@pytest.mark.parametrize("fails_over", [False, True])
def test_a_lower_priority_does_not_get_them_during_the_pause(fails_over):
    fleet = QueueFleet(1, gpus=8)
    fleet.breaks = lambda start: start.deployment == "chat"
    fleet.deploy("chat", StartSpec("a:1", 8, priority=10), 1)
    fleet.deploy("low", StartSpec("b:1", 8, priority=-10), 1)
    fleet.run(6)
    if fails_over:
        fleet.fail_over()
    fleet.breaks = lambda _: False
    fleet.run(30)
    assert fleet.serving("chat") and not fleet.serving("low")


@pytest.mark.parametrize("machines", [None, 2])
@pytest.mark.parametrize("fails_over", [False, True])
def test_a_higher_priority_does(machines, fails_over):
    fleet = QueueFleet(machines or 1, gpus=8)
    fleet.breaks = lambda start: start.deployment == "low"
    fleet.deploy("low", StartSpec("b:1", 8, machines=machines, priority=-10), 1)
    fleet.run(25)
    if fails_over:
        fleet.fail_over()
    fleet.deploy("chat", StartSpec("a:1", 8, priority=10), 1)
    fleet.run(5)
    assert fleet.serving("chat")


@pytest.mark.parametrize("machines", [None, 2])
def test_an_equal_gets_them_from_a_deployment_that_keeps_failing(machines):
    fleet = QueueFleet(machines or 1, gpus=8)
    fleet.breaks = lambda start: start.deployment == "broken"
    fleet.deploy("broken", StartSpec("b:1", 8, machines=machines), 1)
    fleet.deploy("chat", StartSpec("a:1", 8), 1)
    fleet.run(20)
    assert fleet.serving("chat")


def test_a_higher_count_beside_a_canary_is_no_replacement():
    fleet = QueueFleet(1, gpus=8)
    fleet.deploy("chat", StartSpec("a:1", 2), 4, max_unavailable=1)
    fleet.run(10)
    change(fleet, version="c:1", canary=1)
    fleet.run(30)
    fleet.join("second")
    fleet.deploy("other", StartSpec("a:1", 2), 1)
    fleet.deploy("wide", StartSpec("b:1", 8), 1)
    change(fleet, replicas=7)
    fleet.run(5)
    fleet.submit(commands.DeleteDeployment("other"))
    fleet.run(20)
    assert fleet.serving("wide")


@pytest.mark.parametrize("event", ["silence", "drain"])
def test_a_group_that_is_stopped_for_room_keeps_the_free_machine_that_it_counts_on(event):
    fleet = QueueFleet(3, gpus=8)
    fleet.deploy("chat", StartSpec("a:1", 8, machines=2, priority=10), 1, drain_s=10, max_unavailable=1)
    fleet.run(10)
    (old,) = fleet.serving("chat")
    if event == "silence":
        fleet.silence(old.machines[1])
    else:
        fleet.submit(commands.SetDuty(old.machines[1:], Duty.DRAINING))
    run_until(fleet, lambda: fleet.latest(old).stop_at)
    fleet.deploy("low", StartSpec("b:1", 8, priority=-10), 1)
    fleet.run(30)
    assert fleet.serving("chat")
