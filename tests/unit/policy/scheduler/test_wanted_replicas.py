"""A replica's wait counts from the moment at which its deployment wanted it."""

from unittest.mock import Mock

import pytest

from tests.support.policy.deployments import change, chat, crash, deployed, rival, run_until
from tests.support.policy.queueing import QueueFleet
from tests.support.policy.scheduling import Fleet
from weightline.controller.api import start_metrics
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges
from weightline.records.starts import Start, StartSpec, State


def waits(fleet: Fleet) -> list[int]:
    """How long each replica that runs had no machine, to the second."""
    replicas = (each for each in fleet.running() if each.deployment == "chat" and not each.member)
    return sorted(round(each.seconds(fleet.now).get("waiting", 0)) for each in replicas)


def crowded(machines: int, replicas: int) -> Fleet:
    fleet = deployed(machines, replicas, drain_s=0)
    rival(fleet, machines - replicas)
    fleet.run(5)
    return fleet


def free_gpus(fleet: Fleet) -> None:
    fleet.submit(commands.ChangeDeployment("batch", DeploymentChanges(replicas=0, drain_s=0)))
    fleet.run(3)


def test_each_raise_of_the_count_waits_from_its_own_moment_under_any_leader():
    fleet = crowded(5, 1)
    change(fleet, replicas=3)
    fleet.run(20)
    fleet.fail_over()
    change(fleet, replicas=5)
    fleet.run(10)
    change(fleet, replicas=4)
    free_gpus(fleet)
    assert waits(fleet) == pytest.approx([0, 10, 30, 30], abs=1) and not chat(fleet).wanted


def test_a_count_that_fell_and_rose_again_waits_anew():
    fleet = crowded(2, 1)
    for replicas in 2, 1, 2:
        change(fleet, replicas=replicas)
        fleet.run(20)
    free_gpus(fleet)
    assert waits(fleet) == pytest.approx([0, 20], abs=1)


def test_a_lost_replica_waits_from_its_loss_through_a_new_release():
    fleet = crowded(2, 1)
    fleet.silence(machine := next(each.machine for each in fleet.running("a:1")))
    fleet.submit(commands.DeclareDead((machine,)))
    fleet.run(20)
    change(fleet, version="a:2")
    free_gpus(fleet)
    assert waits(fleet) == pytest.approx([20], abs=1)


def test_a_rolls_step_waits_only_from_when_the_surge_allows_it():
    fleet = crowded(4, 3)
    change(fleet, version="a:2", max_surge=1)
    fleet.run(20)
    free_gpus(fleet)
    run_until(fleet, lambda: len(fleet.running("a:2")) == 3 and not fleet.running("a:1"))
    assert waits(fleet) == pytest.approx([0, 0, 20], abs=1)


def test_a_stand_in_is_not_charged_with_its_rolls_wait():
    fleet = crowded(3, 1)
    change(fleet, version="a:2")
    fleet.run(60)
    fleet.silence(machine := fleet.running("a:1")[0].machine)
    fleet.submit(commands.DeclareDead((machine,)))
    fleet.run(20)
    fleet.loads = lambda start: start.spec.version == "a:2"
    free_gpus(fleet)
    assert waits(fleet) == pytest.approx([20], abs=1)


def test_the_wait_goes_on_in_the_replacement_of_a_replica_that_never_served():
    fleet = deployed(2, 0)
    fleet.loads = lambda _: True
    change(fleet, replicas=1)
    fleet.run(20)
    crash(fleet, *fleet.catalog.starts.values())
    fleet.loads = lambda _: False
    run_until(fleet, fleet.running)
    assert waits(fleet)[0] >= 20


def test_a_groups_wait_is_counted_once_in_the_metrics():
    fleet = QueueFleet(2)
    (blocker,) = fleet.ask("b:1")
    fleet.deploy("chat", StartSpec("a:1", machines=2), 1)
    fleet.run(20)
    fleet.stop(blocker)
    run_until(fleet, lambda: fleet.serving("chat"))
    usage = Mock()
    changes = [(Start(each.name, each.spec, State.PLACED, 0), each) for each in fleet.running()]
    start_metrics.count(changes, (), usage)
    assert [call.args[1] for call in usage.waited.call_args_list] == [pytest.approx(21, abs=1)]


def test_the_record_stays_small_and_shortens_no_wait():
    fleet = crowded(2, 1)
    for replicas in range(2, 102):
        change(fleet, replicas=replicas)
        fleet.run(0.25)
    wanted = chat(fleet).wanted
    assert len(wanted) == 32 and sum(count for _, count in wanted) == 100 and wanted[0][0] == fleet.now - 25
