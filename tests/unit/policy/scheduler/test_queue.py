"""The order in which deployments get room, and what they reserve while they wait."""

import pytest

from tests.support.policy.queueing import QueueFleet
from weightline.records import commands
from weightline.records.starts import Start, StartSpec, State


def churn(fleet: QueueFleet, small: list[Start], turns: int) -> None:
    """Each turn stops the oldest small start, and asks for all the room that there is."""
    for _ in range(turns):
        fleet.stop(*small[:1])
        fleet.run(1)
        small[:] = [*small[1:], *(s for s in fleet.ask("a:1", 4) if s.state is State.QUEUED)]


@pytest.mark.parametrize("fails_over", [False, True])
def test_freed_room_goes_to_the_highest_priority_and_then_to_the_longest_wait(fails_over):
    fleet = QueueFleet(3)
    small = fleet.ask("a:1", 3)
    fleet.deploy("later", StartSpec("b:1"), 0)
    for name, priority in ("earlier", 0), ("later", 0), ("urgent", 1):
        fleet.deploy(name, StartSpec("b:1", priority=priority), 1)
    for start, name in zip(small, ("urgent", "earlier", "later"), strict=True):
        if fails_over:
            fleet.fail_over()
        fleet.stop(start)
        fleet.run(2)
        assert fleet.serving(name)


@pytest.mark.parametrize("same", [None, "rack"])
@pytest.mark.parametrize("fails_over", [False, True])
def test_small_starts_do_not_pass_a_group_for_ever(same, fails_over):
    fleet = QueueFleet(8, gpus=4, racks=2)
    small = sorted(fleet.ask("a:1", 32), key=lambda start: start.gpus)
    fleet.deploy("big", StartSpec("b:1", 4, machines=4, same=same), 1)
    for _ in range(5):
        churn(fleet, small, 8)
        if fails_over:
            fleet.fail_over()
            fleet.run(1)
    assert fleet.serving("big") and len(small) == 16


def test_two_groups_do_not_each_hold_half_of_the_room():
    fleet = QueueFleet(4, gpus=2)
    small = list(fleet.ask("a:1", 8))
    for name in "first", "second":
        fleet.deploy(name, StartSpec("b:1", 2, machines=3), 1)
    churn(fleet, small, 16)
    assert fleet.serving("first") and not fleet.catalog.starts_of_deployment["second"]
    fleet.submit(commands.DeleteDeployment("first"))
    churn(fleet, small, 8)
    assert fleet.serving("second")


def test_a_group_with_no_room_in_sight_keeps_nobody_off_the_idle_machines():
    fleet = QueueFleet(6, gpus=2)
    fleet.ask("a:1", machines=4, gpus=2)
    fleet.deploy("big", StartSpec("b:1", 2, machines=4), 1)
    churn(fleet, small := [], 10)
    assert len(small) == 4 and "needs 4 machines" in fleet.catalog.deployments["big"].reason.message


def test_a_group_gives_up_what_it_has_reserved_if_a_machine_stops_emptying():
    fleet = QueueFleet(2, gpus=2)
    fleet.deploy("big", StartSpec("b:1", 2, machines=2), 0)
    _, *others = fleet.ask("a:1", 4)
    fleet.deploy("big", StartSpec("b:1", 2, machines=2), 1)
    fleet.stop(*others)
    fleet.run(2)
    assert fleet.ask("a:1")[0].reason.cause == "held_back"
    fleet.run(601)
    assert {start.state for start in fleet.ask("a:1", 3)} == {State.QUEUED}


def test_only_the_reserved_gpus_of_a_machine_are_closed():
    fleet = QueueFleet(2, gpus=4)
    first, *_ = fleet.ask("a:1", 4, machine="m0")
    fleet.deploy("big", StartSpec("b:1", 2, machines=2), 1)
    fleet.stop(first)
    fleet.run(2)
    assert [start.machine for start in fleet.ask("a:1", 3)] == ["m1", "m1", None]


def test_a_group_in_a_large_fleet_lends_to_its_own_priority_as_a_last_resort_and_only_so_much():
    fleet = QueueFleet(20, gpus=2)
    starts = fleet.ask("a:1", 40)
    fleet.deploy("big", StartSpec("b:1", 2, machines=2), 1)
    fleet.stop(
        *(s for s in starts if s.machine == "m0" or (s.machine, s.gpus) in [("m1", (0,)), ("m2", (0,))])
    )
    fleet.run(2)
    assert fleet.ask("a:1")[0].machine not in fleet.catalog.deployments["big"].room_awaited
    assert fleet.ask("a:1", priority=-1)[0].reason.cause == "held_back"
    for _ in range(4 * 4):
        (borrower,) = fleet.ask("a:1")
        assert borrower.state is State.QUEUED
        fleet.stop(borrower)
        fleet.fail_over()
        fleet.run(1)
    assert fleet.ask("a:1")[0].reason.cause == "held_back"


def test_groups_that_have_lost_a_member_do_not_keep_their_other_machines_from_each_other():
    fleet = QueueFleet(6)
    for name in "first", "second":
        fleet.deploy(name, StartSpec("b:1", machines=3), 1)
    fleet.run(10)
    fleet.silence(*(lost := [fleet.serving(name)[0].machines[0] for name in ("first", "second")]))
    fleet.submit(commands.DeclareDead(tuple(lost)))
    fleet.run(30)
    assert len(fleet.serving("first") + fleet.serving("second")) == 1


def test_reserved_gpus_are_open_to_a_higher_priority_and_to_work_that_will_give_way():
    fleet = QueueFleet(1, gpus=4)
    (blocker,) = fleet.ask("a:1")
    fleet.deploy("big", StartSpec("b:1", 4), 1)
    assert (
        fleet.ask("a:1")[0].reason.cause == fleet.ask("a:1", preemptible=True)[0].reason.cause == "held_back"
    )
    urgent, filler = *fleet.ask("a:1", priority=1), *fleet.ask("a:1", priority=-1, preemptible=True)
    fleet.run(10)
    assert len(fleet.running()) == 3
    fleet.stop(blocker, urgent)
    fleet.run(10)
    assert fleet.serving("big") and fleet.latest(filler).reason.cause == "preempted"


@pytest.mark.parametrize(("machines", "gpus", "same"), [(2, 2, None), (4, 1, "rack")])
def test_groups_keep_no_freed_gpus_that_could_not_make_one_group(machines, gpus, same):
    """They are enough in number, but all on one machine, or in different racks."""
    fleet = QueueFleet(machines, gpus, racks=2)
    fleet.deploy("big", StartSpec("a:1", machines=2, same=same), 2)
    fleet.run(5)
    assert len(fleet.serving("big")) == 2
    fleet.silence(*(gone := tuple(f"m{index}" for index in range(machines // 2))))
    fleet.submit(commands.DeclareDead(gone))
    fleet.run(30)
    assert [start.state for start in fleet.ask("b:1", 2, priority=1)] == [State.QUEUED] * 2
