"""What a roll does with its room, and how it keeps its replicas spread."""

from collections import Counter

import pytest
from msgspec.structs import replace

from tests.support.policy.deployments import change, chat, crash, deployed, rival
from tests.support.policy.scheduling import Fleet, manifest
from tests.support.simulation.contests import simulate_contest
from tests.support.simulation.rollouts import simulate_rollouts
from weightline.records import commands
from weightline.records.deployments import RollLimits
from weightline.records.machines import Duty
from weightline.records.starts import StartSpec, State


def test_a_roll_keeps_its_room_across_a_failover_in_its_pause():
    fleet = deployed(1, 1, max_unavailable=1)
    rival(fleet, 1)
    fleet.loads = lambda start: start.spec.version == "a:1"
    fleet.breaks = lambda start: start.deployment == "chat" and 0 < len(fleet.ended) < 3
    change(fleet, version="a:2")
    while len(fleet.ended) < 3:
        fleet.run(0.25)
    fleet.submit(commands.RetireVersion("a:1", force=True))
    assert not fleet.catalog.starts
    fleet.fail_over()
    fleet.run(30)
    assert fleet.running("a:2")


def test_a_roll_keeps_its_room_when_a_rivals_comes_free_in_its_pause():
    fleet = deployed(1, 1, gpus=2, max_unavailable=1)
    rival(fleet, 9)
    fleet.loads = lambda start: start.spec.version == "a:1"
    fleet.breaks = lambda start: start.deployment == "chat" and 0 < len(fleet.ended) < 3
    change(fleet, version="a:2")
    while len(fleet.ended) < 3:
        fleet.run(0.25)
    crash(fleet, *fleet.running("other:1"))
    fleet.run(30)
    assert (len(fleet.running("a:2")), len(fleet.running("other:1"))) == (1, 1)


def most_on_one_machine(fleet) -> int:
    return max(Counter(start.machine for start in fleet.running()).values())


def test_a_roll_with_a_lower_count_keeps_the_old_replicas_spread():
    fleet = deployed(2, 8, gpus=8)
    fleet.breaks = lambda start: start.spec.version == "a:2"
    change(fleet, version="a:2", replicas=4)
    fleet.run(30)
    assert (chat(fleet).halted, most_on_one_machine(fleet)) == (True, 2)


@pytest.mark.parametrize("first", ["m0", "m1"])
def test_a_roll_stops_the_old_replica_beside_the_new_one_first(first):
    fleet = deployed(2, 2, gpus=8, drain_s=0)
    fleet.loads = lambda start: fleet.age_s(start) < 10
    fleet.submit(commands.SetDuty((first,), Duty.CORDONED))
    change(fleet, version="a:2")
    fleet.submit(commands.SetDuty((first,), Duty.ACTIVE))
    for _ in range(160):
        fleet.run(0.25)
        assert len({start.machine for start in fleet.running()}) == 2
    assert len(fleet.running("a:2")) == 2


def test_a_roll_still_empties_one_machine_first_if_no_disk_holds_both_versions():
    fleet = Fleet(2, 4, disk_bytes=15 * 10**6)
    for version in ("a:1", "a:2"):
        fleet.submit(commands.SaveVersion(manifest(version, size=10**7), gpus=1, warm=0))
    fleet.scale("a:1", 6, max_surge=1)
    fleet.run(5)
    fleet.join("m2")
    change(fleet, version="a:2")
    fleet.run(120)
    assert len(fleet.running("a:2")) == 6


@pytest.mark.parametrize("seed", [369, 659, 1352, 1687])
def test_a_rival_gets_none_of_a_rolls_room_while_its_own_comes_and_goes(seed):
    assert "halts" in simulate_contest(seed)


@pytest.mark.parametrize("fails", [False, True])
def test_a_deployment_that_waits_for_other_machines_makes_no_roll_close_one(fails):
    fleet = deployed(3, 4, gpus=8, max_surge=1, drain_s=0)
    fleet.spec = replace(fleet.spec, gpus=1, labels={"pool": "small"})
    fleet.join("small")
    fleet.submit(
        commands.SetDeployment("batch", StartSpec("other:1", labels={"pool": "small"}), 2, RollLimits())
    )
    fleet.loads = lambda start: fleet.age_s(start) < 5
    fleet.breaks = lambda start: fails and start.spec.version == "a:2"
    change(fleet, version="a:2")
    for _ in range(40):
        fleet.run(1)
        # Between two tries it keeps the GPU of the last one, and no more.
        assert sum(chat(fleet).room_due.values()) <= fails


@pytest.mark.parametrize("surge", [0, 1])
def test_a_roll_that_may_dip_keeps_the_rest_spread(surge):
    fleet = deployed(2, 4, gpus=8, max_surge=surge, max_unavailable=2)
    fleet.loads = lambda start: fleet.age_s(start) < 10
    change(fleet, version="a:2")
    for _ in range(300):
        fleet.run(0.25)
        assert len({start.machine for start in fleet.running()}) == 2
    assert len(fleet.running("a:2")) == 4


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


def test_a_drain_is_timed_from_its_own_commit_and_not_the_one_before():
    assert simulate_rollouts(1970)
