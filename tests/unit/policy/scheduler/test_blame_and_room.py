"""Who is blamed for failures, where a rollback goes, and what a roll keeps: its room and its spread."""

from collections import Counter

import pytest
from msgspec.structs import replace

from tests.support.policy.deployments import change, chat, crash, deployed, rival, run_until, versions
from tests.support.policy.scheduling import Fleet, manifest
from tests.support.simulation.contests import simulate_contest
from tests.support.simulation.rollouts import simulate_rollouts
from weightline.records import commands
from weightline.records.deployments import RollLimits
from weightline.records.machines import Duty
from weightline.records.starts import StartSpec, State


@pytest.mark.parametrize("lasts_s", [0, 8, 100])
@pytest.mark.parametrize("at_fault", ["machine", "release"])
def test_a_halt_on_the_only_machine_lasts_as_long_as_ready_servers_end(at_fault, lasts_s):
    fleet = deployed(1, 1, gpus=2)
    change(fleet, version="a:2")
    fleet.run(20)
    fleet.breaks = lambda start: (
        start.state is State.RUNNING
        and fleet.age_s(start) > lasts_s
        and (at_fault == "machine" or start.spec.version == "a:2")
    )
    fleet.run(40 + 5 * lasts_s)
    assert chat(fleet).halted
    fleet.breaks = lambda _: False
    run_until(fleet, lambda: versions(fleet) == ["a:2"] and not chat(fleet).halted, 130 + 2 * lasts_s)


def test_a_release_that_fails_on_many_machines_is_rolled_back():
    fleet = deployed(12, 6, max_surge=6)
    fleet.breaks = lambda start: start.spec.version == "a:2"
    change(fleet, version="a:2")
    fleet.run(5)
    assert (chat(fleet).halted, len(fleet.running("a:1"))) == (True, 6)


@pytest.mark.parametrize("free", [2, 3])
def test_a_machine_is_not_set_aside_for_two_failures(free):
    fleet = deployed(3 + free, 3, max_surge=free)
    old = set(fleet.catalog.starts)
    fleet.breaks = lambda start: start.name not in old
    change(fleet, version="a:2")

    def check():
        failures = Counter(start.machine for start in fleet.ended.values())
        assert all(failures[m.name] >= 3 for m in fleet.catalog.machines.values() if m.set_aside_until)

    fleet.run(60, check)


def test_a_machine_where_other_servers_start_is_not_set_aside():
    fleet = deployed(0, 0)
    fleet.join("m0")
    change(fleet, replicas=1)
    fleet.run(5)
    fleet.spec = replace(fleet.spec, gpus=8)
    fleet.join("m1")
    old = set(fleet.catalog.starts)
    fleet.breaks = lambda start: start.deployment == "chat" and start.name not in old
    change(fleet, version="a:2")
    for _ in range(20):
        others = fleet.start("other:1")
        fleet.run(1)
        fleet.submit(commands.StopStarts(tuple(start.name for start in others)))
        assert not fleet.catalog.machines["m1"].set_aside_until


def test_a_release_that_had_yet_to_show_that_it_is_bad_is_not_the_last_resort():
    fleet = deployed(4, 2)
    change(fleet, version="a:2")
    fleet.run(30)
    fleet.breaks = lambda start: start.spec.version == "a:3"
    change(fleet, version="a:3")
    fleet.run(30)
    assert (chat(fleet).halted, len(fleet.running("a:2"))) == (True, 2)
    fleet.breaks = lambda start: start.spec.version != "a:1" and start.state is State.RUNNING
    fleet.run(60)
    assert (chat(fleet).halted, len(fleet.running("a:1"))) == (True, 2)
    assert all(version in chat(fleet).reason.message for version in ("a:1", "a:2", "a:3"))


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


@pytest.mark.parametrize("at_fault", ["gpu", "release"])
@pytest.mark.parametrize(("replicas", "machines"), [(1, 1), (4, 3)])
def test_a_replica_that_ends_at_once_is_not_relied_on(replicas, machines, at_fault):
    fleet = deployed(1 if replicas == 1 else 2, replicas, gpus=2, max_surge=1)
    if machines == 3:
        fleet.join("m2")
    old = {start.name for start in fleet.running()}
    fleet.breaks = lambda start: (
        start.name not in old
        and fleet.age_s(start) > 1
        and (at_fault == "gpu" or start.spec.version == "a:2")
    )
    change(fleet, version="a:2")
    for _ in range(480):
        assert old <= {start.name for start in fleet.running()}
        fleet.run(0.25)
    assert chat(fleet).halted


@pytest.mark.parametrize("surge", [0, 1])
def test_a_roll_that_may_dip_keeps_the_rest_spread(surge):
    fleet = deployed(2, 4, gpus=8, max_surge=surge, max_unavailable=2)
    fleet.loads = lambda start: fleet.age_s(start) < 10
    change(fleet, version="a:2")
    for _ in range(300):
        fleet.run(0.25)
        assert len({start.machine for start in fleet.running()}) == 2
    assert len(fleet.running("a:2")) == 4


def test_a_fleet_that_kills_ready_servers_for_a_while_rolls_no_release_back_for_good():
    fleet = deployed(2, 2, gpus=2)
    change(fleet, version="a:2")
    fleet.run(30)
    fleet.breaks = lambda start: start.state is State.RUNNING and fleet.age_s(start) > 5
    fleet.run(60)
    fleet.breaks = lambda _: False
    fleet.run(120)
    assert (chat(fleet).halted, versions(fleet)) == (False, 2 * ["a:2"])


def test_a_drain_is_timed_from_its_own_commit_and_not_the_one_before():
    assert simulate_rollouts(1970)
