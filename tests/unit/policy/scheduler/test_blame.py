"""Who is blamed for a deployment's failures, and where its replicas go next."""

from collections import Counter

import pytest
from msgspec.structs import replace

from tests.support.policy.deployments import change, chat, deployed, run_until, versions
from tests.support.policy.queueing import QueueFleet
from tests.support.policy.scheduling import Fleet
from weightline.records import commands
from weightline.records.commands import SetDuty
from weightline.records.machines import Duty
from weightline.records.reasons import Code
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


def test_a_fleet_that_kills_ready_servers_for_a_while_rolls_no_release_back_for_good():
    fleet = deployed(2, 2, gpus=2)
    change(fleet, version="a:2")
    fleet.run(30)
    fleet.breaks = lambda start: start.state is State.RUNNING and fleet.age_s(start) > 5
    fleet.run(60)
    fleet.breaks = lambda _: False
    fleet.run(120)
    assert (chat(fleet).halted, versions(fleet)) == (False, 2 * ["a:2"])


@pytest.mark.parametrize("sound", [0, 1, 2])
@pytest.mark.parametrize("machines", [3, 4])
def test_a_sound_machine_is_tried_again_when_the_others_end_every_server(sound, machines):
    fleet = Fleet(machines, 2)
    fleet.publish("a:1")
    names = sorted(fleet.catalog.machines)
    hit = names.pop(sound)
    killers = tuple(names[:-1])
    fleet.submit(SetDuty(killers, Duty.CORDONED))
    fleet.scale(StartSpec("a:1", 1), 4)
    fleet.run(30)
    fleet.submit(SetDuty(killers, Duty.ACTIVE))
    once = {start.name for start in fleet.running() if start.machine == hit}
    fleet.breaks = lambda s: (
        s.name in once or (s.machine in killers and s.state is State.RUNNING and fleet.age_s(s) > 5)
    )
    fleet.run(120)
    assert sorted(start.machine for start in fleet.running()) == sorted([hit, names[-1]] * 2)


@pytest.mark.parametrize("once_ready", [False, True])
@pytest.mark.parametrize(("gpus", "width"), [(8, 1), (8, 2), (8, 4), (3, 2), (4, 3)])
@pytest.mark.parametrize("broken", [0, 1])
def test_a_deployment_comes_up_beside_a_broken_gpu(gpus, width, broken, once_ready):
    fleet = Fleet(1, gpus)
    fleet.publish("a:1")
    fleet.breaks = lambda start: broken in start.gpus and (not once_ready or fleet.age_s(start) > 5)
    fleet.scale(StartSpec("a:1", width), 1)
    fleet.run(60)
    (replica,) = fleet.running()
    assert broken not in replica.gpus and not fleet.catalog.machines["m0"].set_aside_until
    assert len(fleet.ended) <= (1 if gpus >= 2 * width else gpus - 1)


def test_a_start_that_is_asked_for_again_gets_another_gpu_and_the_failed_one_is_used_last():
    fleet = Fleet(1, 2)
    fleet.publish("a:1")
    fleet.breaks = lambda start: not fleet.ended
    (first,) = fleet.start("a:1")
    fleet.run(2)
    assert fleet.latest(first).state is State.FAILED
    assert [start.gpus for start in fleet.start("a:1", 2)] == [(1,), (0,)]


def test_a_server_that_runs_alone_is_no_witness_against_the_machines_of_a_group():
    fleet = QueueFleet(3)
    fleet.ask("a:1")
    fleet.breaks = lambda start: start.member is not None
    for _ in range(8):
        fleet.ask("a:1", machines=2)
        fleet.run(2)
    assert not any(machine.set_aside_until for machine in fleet.catalog.machines.values())


@pytest.mark.parametrize("size", [1, 2])
def test_a_queued_replica_with_nowhere_to_go_fails_with_a_reason_and_no_blame(size):
    fleet = QueueFleet(size)
    fleet.stuck.add("m0")
    fleet.deploy("chat", StartSpec("a:1", machines=size), 1)
    (replica,) = fleet.catalog.starts_of_deployment["chat"].values()
    fleet.silence("m0")
    fleet.run(60)
    assert (fleet.latest(replica).state, fleet.catalog.deployments["chat"].rounds) == (State.FAILED, 0)
    assert fleet.latest(replica).reason.code is Code.MACHINE_SILENT
