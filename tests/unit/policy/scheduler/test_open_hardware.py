"""Open bugs: hardware is set aside if it breaks servers, and only then."""

import pytest
from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet
from weightline.records import commands
from weightline.records.starts import Start, StartSpec, State

MODELS = ("a:1", "b:1", "c:1")


def fleet_of(machines: int, gpus: int = 1) -> Fleet:
    fleet = Fleet(machines, gpus)
    fleet.publish(*MODELS)
    return fleet


def ask(fleet: Fleet, version: str, count: int = 1, **spec: object) -> list[Start]:
    starts = fleet.submit(commands.CreateStarts("key", StartSpec(version, **spec), count)).starts
    fleet.run(3)
    return list(map(fleet.latest, starts))


def stop(fleet: Fleet, starts: list[Start]) -> None:
    fleet.submit(commands.StopStarts(tuple(start.name for start in starts)))
    fleet.run(1)


def edit_runtime(fleet: Fleet, digest: str) -> None:
    for name, machine in list(fleet.catalog.machines.items()):
        fleet.spec = replace(machine.spec, runtime_digests={"checksum": digest})
        fleet.join(name, digest)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only two models' failures set a GPU aside")
def test_a_bad_gpu_under_a_single_model_does_not_get_one_server_after_another():
    fleet = fleet_of(2, 4)
    fleet.breaks = lambda start: start.state is State.PLACED and start.machine == "m0" and 3 in start.gpus
    for _ in range(15):
        stop(fleet, ask(fleet, "a:1", 8))
    assert sum(start.state is State.FAILED for start in fleet.ended.values()) < 12


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a server from before the break is a witness")
def test_a_broken_runtime_does_not_set_the_only_free_machine_aside():
    fleet = fleet_of(3)
    for version in MODELS[:2]:
        ask(fleet, version)
    fleet.run(60)
    edit_runtime(fleet, "broken")
    fleet.breaks = lambda start: start.state is State.PLACED
    for version in 2 * MODELS[:2]:
        ask(fleet, version)
    assert not any(map(fleet.catalog.is_set_aside, fleet.catalog.machines))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a member's exit counts against its machine")
def test_a_member_that_gives_up_on_a_hanging_peer_does_not_set_its_own_machine_aside():
    fleet = fleet_of(6)
    for version in MODELS[:2]:
        ask(fleet, version, machines=2)
    sound, hanging = (name for name in fleet.catalog.machines if not fleet.catalog.starts_on[name])
    fleet.loads = lambda start: start.machine == hanging
    fleet.breaks = lambda start: start.state is State.PLACED and start.machine == sound
    for version in 2 * MODELS[:2]:
        ask(fleet, version, machines=2)
    assert not fleet.catalog.is_set_aside(sound)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a witness may be on another kind of machine")
def test_models_that_are_too_large_for_a_machine_leave_it_to_those_that_fit():
    fleet = fleet_of(2)
    for version in MODELS[:2]:
        ask(fleet, version)
    fleet.spec = replace(fleet.spec, labels={"gpu": "small"})
    fleet.join("small")
    fleet.breaks = lambda start: start.machine == "small" and start.spec.version != "c:1"
    for version in 2 * MODELS[:2]:
        ask(fleet, version)
    assert ask(fleet, "c:1", labels={"gpu": "small"})[0].state is State.RUNNING


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a ready server clears its machine's strikes")
def test_a_machine_that_crashes_every_server_just_after_it_is_ready_is_named():
    fleet = fleet_of(3)
    fleet.breaks = lambda start: start.machine == "m0" and fleet.age_s(start) > 1
    for version in 3 * MODELS:
        starts = ask(fleet, version, 3)
        fleet.run(5)
        stop(fleet, starts)
    assert any("m0" in notice for notice in fleet.scheduler.notices(fleet.now))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a server from after the outage is a witness")
def test_a_runtime_that_was_broken_for_a_moment_sets_no_gpu_aside():
    fleet = fleet_of(2, 4)
    fleet.publish("filler:1")
    fillers = ask(fleet, "filler:1", 7)
    edit_runtime(fleet, "broken")
    fleet.breaks = lambda start: start.state is State.PLACED
    for version in MODELS:
        ask(fleet, version)
    edit_runtime(fleet, "mended")
    fleet.breaks = lambda _: False
    stop(fleet, fillers)
    for version in MODELS:
        ask(fleet, version)
    assert not any(machine.set_aside_gpus for machine in fleet.catalog.machines.values())
