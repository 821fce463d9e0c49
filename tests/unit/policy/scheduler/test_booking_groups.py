"""A group is booked whole or not at all, and where its members are best off."""

from msgspec.structs import replace

from tests.support.policy.queueing import QueueFleet
from weightline.records import commands
from weightline.records.reasons import Code
from weightline.records.starts import StartSpec, State


def test_a_group_that_does_not_fit_books_nothing():
    fleet = QueueFleet(6, gpus=2)
    booked, refused = fleet.ask("a:1", 2, machines=4, gpus=2)
    assert len(set(fleet.machines_of(booked))) == sum(map(len, fleet.catalog.starts_on.values())) == 4
    assert (refused.state, refused.reason.code) == (State.REFUSED, Code.NO_CAPACITY)
    assert "needs 4 machines, and only 2" in refused.reason.message
    assert {start.state for start in fleet.ask("a:1", 4)} == {State.QUEUED}


def test_members_share_no_machine_even_if_it_has_the_gpus():
    fleet = QueueFleet(2, gpus=8)
    assert fleet.ask("a:1", machines=3)[0].state is State.REFUSED
    assert sorted(fleet.machines_of(fleet.ask("a:1", machines=2)[0])) == ["m0", "m1"]


def test_a_group_stays_within_a_rack_while_it_fits_and_always_if_it_must():
    fleet = QueueFleet(12, racks=3)
    assert [len(fleet.racks_of(group)) for group in fleet.ask("a:1", 3, machines=3)] == [1, 1, 1]
    (refused,) = fleet.ask("a:1", machines=3, same="rack")
    assert "3 machines in one rack, and only 1" in refused.reason.message
    assert len(fleet.racks_of(fleet.ask("a:1", machines=3)[0])) == 3


def test_a_group_goes_to_the_rack_that_has_its_copies():
    fleet = QueueFleet(16, racks=4)
    warm = [fleet.ask("a:1", machine=name)[0] for name in ("m1", "m5", "m9")]
    fleet.run(2)
    fleet.stop(*warm)
    fleet.run(2)
    assert sorted(fleet.machines_of(fleet.ask("a:1", machines=3)[0])) == ["m1", "m5", "m9"]


def test_a_replacement_gives_each_surviving_machine_its_rank_again():
    fleet = QueueFleet(12, racks=3)
    survivors = {0: "m6", 1: "m0", 3: "m3"}
    fleet.submit(commands.DeclareDead(("m9",)))
    spec = StartSpec("a:1", 1, machines=4)
    spots = fleet.scheduler.planner.place_replica(spec, fleet.now, survivors=survivors)
    assert {rank: spots[rank].machine for rank in survivors} == survivors
    spots = fleet.scheduler.planner.place_replica(replace(spec, same="rack"), fleet.now, survivors=survivors)
    assert len({fleet.catalog.machines[spot.machine].spec.rack for spot in spots}) == 1


def test_a_queued_member_moves_alone_and_stays_in_its_rack():
    fleet = QueueFleet(12, gpus=2, racks=3)
    fleet.stuck = set(fleet.catalog.machines)
    (group,) = fleet.ask("a:1", machines=3)
    first, lost, third = fleet.machines_of(group)
    fleet.silence(lost)
    fleet.run(1)
    assert fleet.machines_of(group)[::2] == [first, third]
    assert fleet.machines_of(group)[1] not in (first, lost, third) and len(fleet.racks_of(group)) == 1


def test_a_group_that_cannot_replace_a_member_gives_all_its_gpus_back_and_is_booked_anew():
    fleet = QueueFleet(6, racks=2)
    fleet.stuck = set(fleet.catalog.machines)
    group, other = fleet.ask("a:1", 2, machines=3, same="rack")
    rack = fleet.racks_of(other)
    fleet.silence(lost := fleet.machines_of(group)[2])
    fleet.submit(commands.DeclareDead((lost,)))
    fleet.run(1)
    assert fleet.machines_of(group) == [None] * 3
    fleet.stop(other)
    fleet.run(1)
    assert fleet.racks_of(group) == rack
