"""What could run under the documented rules comes to run, ahead of lower priorities."""

from collections import Counter

import pytest
from msgspec.structs import replace

from tests.support.policy.deployments import change, run_until
from tests.support.policy.queueing import QueueFleet
from tests.support.policy.scheduling import manifest
from weightline.records import commands
from weightline.records.machines import Duty
from weightline.records.names import copy_name
from weightline.records.starts import StartSpec, State
from weightline.records.versions import Terms

MB = 1_000_000


def test_a_roll_counts_on_its_own_and_on_preemptible_gpus_together():
    fleet = QueueFleet(2, gpus=2)
    fleet.deploy("chat", StartSpec("a:1"), 2, max_unavailable=2)
    fleet.deploy("evals", StartSpec("a:1", priority=-1, preemptible=True), 2)
    fleet.run(10)
    change(fleet, gpus=2)
    run_until(fleet, lambda: [start.spec.gpus for start in fleet.serving("chat")] == [2, 2], 60)


def test_so_does_a_group_that_has_lost_a_machine():
    fleet = QueueFleet(3)
    fleet.deploy("chat", StartSpec("a:1", machines=2), 1)
    fleet.ask("a:1", priority=-1, preemptible=True)
    fleet.run(10)
    fleet.silence(fleet.serving("chat")[0].machines[1])
    fleet.run(1)
    run_until(fleet, lambda: fleet.serving("chat"), 30)


def test_a_lower_priority_gets_none_of_the_machines_that_come_free_for_a_group():
    fleet = QueueFleet(3, gpus=2)
    others = fleet.ask("a:1", 3, gpus=2)
    fleet.deploy("big", StartSpec("a:1", 2, machines=2, priority=10), 1)
    fleet.deploy("low", StartSpec("a:1", priority=-10), 1)
    for start in others[:2]:
        fleet.stop(start)
        fleet.run(3)
        fleet.fail_over()
        fleet.run(1)
    assert fleet.serving("big")


@pytest.mark.parametrize("emptied", ["m0", "m1"])
def test_a_reservation_moves_to_the_machine_that_empties(emptied):
    fleet = QueueFleet(2, gpus=2)
    others = fleet.ask("a:1", 4)
    fleet.deploy("wide", StartSpec("a:1", 2, priority=10), 1)
    fleet.deploy("low", StartSpec("a:1", priority=-10), 1)
    for start in (each for each in others if each.machine == emptied):
        fleet.stop(start)
        fleet.run(2)
    assert fleet.serving("wide")


def test_a_rolling_group_keeps_its_room_through_a_short_silence():
    fleet = QueueFleet(2)
    fleet.deploy("chat", StartSpec("a:1", machines=2), 1, max_unavailable=1, drain_s=0)
    fleet.deploy("other", StartSpec("a:1"), 1)
    fleet.run(10)
    head, tail = fleet.catalog.bookings(fleet.serving("chat")[0])
    fleet.slow_to_end = {tail.name}
    change(fleet, version="b:1")
    run_until(fleet, lambda: head.name in fleet.ended)
    fleet.silence(head.machine)
    fleet.run(3)
    fleet.restore(head.machine)
    fleet.run(1)
    fleet.slow_to_end.clear()
    run_until(fleet, lambda: fleet.serving("chat"), 10)


@pytest.mark.parametrize("lost", ["a:1", "b:1"])
def test_the_drains_of_a_lower_count_keep_no_loss_from_being_replaced(lost):
    fleet = QueueFleet(10)
    fleet.deploy("chat", StartSpec("a:1"), 8)
    fleet.run(10)
    change(fleet, version="b:1", canary=1)
    fleet.run(20)
    change(fleet, replicas=2, drain_s=600)
    fleet.fail_over()
    fleet.run(5)
    fleet.silence(*(start.machine for start in fleet.running(lost)))
    fleet.run(20)
    assert sorted(start.spec.version for start in fleet.serving("chat")) == ["a:1", "b:1"]


def test_groups_are_spread_over_the_machines():
    fleet = QueueFleet(4, gpus=8)
    fleet.deploy("big", StartSpec("a:1", 2, machines=2), 4)
    fleet.run(5)
    assert {*Counter(name for group in fleet.serving("big") for name in group.machines).values()} == {2}


@pytest.mark.parametrize("sizes", [(5, 50), (50, 5)])
@pytest.mark.parametrize("cause", ["a small disk", "a pinned copy"])
def test_unequal_parts_find_the_machines_that_they_fit(sizes, cause):
    fleet = QueueFleet(1, gpus=8, disk_bytes=100 * MB)
    fleet.ask("a:1")
    fleet.spec = replace(fleet.spec, gpus=4, disk_bytes=(40 if cause == "a small disk" else 100) * MB)
    fleet.join("tight")
    fleet.submit(commands.SaveVersion(manifest("other:1", size=60 * MB), 1, 0))
    fleet.ask("other:1", machine="tight")
    files = tuple(
        replace(manifest(f"{size}", size=size * MB).files[0], path=f"w{rank}")
        for rank, size in enumerate(sizes)
    )
    terms = Terms(machines=2, parts=(("w0",), ("w1",)))
    fleet.submit(commands.SaveVersion(replace(manifest("big:1"), files=files), 1, 0, terms=terms))
    fleet.run(2)
    small = copy_name("big:1", sizes.index(5))
    fleet.scheduler.hear(replace(fleet.catalog.inventories["m0"], sequence=999, versions=(small,)), fleet.now)
    assert fleet.ask("big:1")[0].state is State.QUEUED


def test_a_halted_group_keeps_no_part_of_its_room_that_its_stand_in_cannot_use():
    fleet = QueueFleet(2)
    fleet.deploy("chat", StartSpec("a:1", machines=2), 1, drain_s=0)
    fleet.run(10)
    change(fleet, machines=3)
    fleet.submit(commands.SetDuty(("m1",), Duty.CORDONED))
    fleet.stop(*fleet.serving("chat"))
    fleet.run(5)
    assert fleet.ask("a:1")[0].state is State.QUEUED
