"""A roll whose only spare room is on a machine where no server lasts."""

import pytest

from tests.support.policy.deployments import change, chat, crash, deployed, rival, versions
from tests.support.policy.scheduling import Fleet
from weightline.records import commands
from weightline.records.starts import State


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


def rolling_onto_a_new_machine(replicas: int, drain_s: float, load_s: float) -> Fleet:
    """A rival wants every GPU, and a new replica needs a whole machine."""
    fleet = deployed(replicas, replicas, gpus=2, max_surge=0, max_unavailable=replicas - 1, drain_s=drain_s)
    rival(fleet, replicas)
    fleet.run(5)
    fleet.join("new")
    fleet.loads = lambda start: fleet.age_s(start) < load_s
    change(fleet, version="a:2", gpus=2)
    rival(fleet, 20)
    return fleet


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize(("load_s", "life_s"), [(1, 2), (10, 0.3), (10, 8)])
@pytest.mark.parametrize("drain_s", [0, 5])
@pytest.mark.parametrize("replicas", [2, 3])
def test_a_rival_gets_no_sound_gpu_however_often_a_roll_tries_the_broken_machine(
    replicas, drain_s, load_s, life_s, fails_over
):
    fleet = rolling_onto_a_new_machine(replicas, drain_s, load_s)
    fleet.breaks = lambda start: start.machine == "new" and fleet.age_s(start) > life_s
    for seconds in (1, 3, 4, 100):
        fleet.run(seconds)
        assert sum(start.machine != "new" for start in fleet.running("other:1")) <= replicas
        if fails_over:
            fleet.fail_over()
    assert not chat(fleet).halted or versions(fleet) == replicas * ["a:1"]


def test_the_freed_gpu_is_kept_only_until_the_new_replica_serves():
    fleet = rolling_onto_a_new_machine(2, drain_s=0, load_s=10)
    fleet.run(9)
    assert chat(fleet).room_due
    fleet.run(7)
    assert not chat(fleet).room_due


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize(("replicas", "unavailable"), [(4, 2), (8, 0), (8, 2)])
def test_a_sound_roll_closes_no_machine_with_idle_gpus(replicas, unavailable, fails_over):
    fleet = deployed(2, replicas, gpus=8, max_surge=2, max_unavailable=unavailable, drain_s=20)
    fleet.loads = lambda start: start.spec.version == "a:2" and fleet.age_s(start) < 20
    change(fleet, version="a:2")
    for second in range(90):
        fleet.run(1)
        if fails_over and second % 10 == 0:
            fleet.fail_over()
            fleet.run(0.5)
        (start,) = fleet.start("other:1")
        assert start.state is not State.REFUSED
        fleet.submit(commands.StopStarts((start.name,)))


def test_the_freed_gpu_is_kept_when_another_server_on_its_machine_ends():
    fleet = deployed(1, 1, gpus=2, max_surge=0, max_unavailable=1, drain_s=0)
    rival(fleet, 1)
    fleet.run(5)
    fleet.join("new")
    fleet.loads = lambda start: start.machine == "new"
    change(fleet, version="a:2", gpus=2)
    fleet.run(2)
    rival(fleet, 2)
    crash(fleet, *fleet.running("other:1"))
    fleet.run(10)
    assert len(fleet.running("other:1")) == 1


def test_a_refusal_names_the_machine_that_a_roll_keeps():
    fleet = rolling_onto_a_new_machine(2, drain_s=0, load_s=100)
    fleet.run(5)
    (refused,) = fleet.start("other:1")
    assert refused.state is State.REFUSED and "a roll keeps room on m" in refused.reason.message


def test_idle_gpus_beside_a_kept_one_stay_open_to_others():
    fleet = deployed(1, 1, gpus=4, max_surge=0, max_unavailable=1, drain_s=0)
    fleet.breaks = lambda start: start.spec.version == "a:2"
    fleet.submit(commands.RetireVersion("a:1", force=True))
    change(fleet, version="a:2")
    fleet.run(20)
    assert (fleet.catalog.starts, chat(fleet).room_due) == ({}, {"m0": 1})
    assert [start.state for start in fleet.start("other:1", 4)] == [*3 * [State.QUEUED], State.REFUSED]
