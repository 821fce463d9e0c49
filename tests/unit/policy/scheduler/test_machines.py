from random import Random

import pytest
from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet, holding, manifest
from weightline.policy.scheduler import Scheduler, liveness
from weightline.records import commands
from weightline.records.machines import Duty
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase, Presence
from weightline.records.starts import Start, StartSpec, State


def serving(machines: int, replicas: int) -> Fleet:
    fleet = Fleet(machines, dead_after_s=30)
    fleet.publish("a:1")
    if replicas:
        fleet.start("a:1", replicas)
    fleet.run(1)
    return fleet


def test_a_placed_start_stays_on_a_silent_machine_until_it_is_dead():
    fleet = serving(2, 1)
    (start,) = fleet.running()
    fleet.silence(start.machine)
    fleet.run(29)
    assert fleet.latest(start).reason.code is Code.MACHINE_SILENT
    assert replace(fleet.latest(start), reason=None) == start
    fleet.run(2)
    assert (fleet.latest(start).state, fleet.latest(start).reason.code) == (State.LOST, Code.MACHINE_DEAD)


def test_time_without_a_catalog_does_not_count():
    fleet = serving(2, 2)
    fleet.silence("m0")
    fleet.now += 3600
    fleet.run(5)
    assert len(fleet.running()) == 2


def test_mass_silence_is_believed_later_but_not_never():
    fleet = serving(6, 6)
    fleet.silence("m0", "m1", "m2")
    fleet.run(85)
    assert fleet.scheduler.liveness.suspects_itself
    assert len(fleet.running()) == 6
    fleet.run(10)
    assert len(fleet.running()) == 3


def test_a_dead_machine_takes_work_only_after_stopping_what_was_lost():
    fleet = serving(1, 1)
    (start,) = fleet.running()
    fleet.submit(commands.DeclareDead(("m0",)))
    fleet.report("m0", holding(start, Phase.READY))
    assert fleet.start("a:1")[0].state is State.REFUSED
    assert fleet.catalog.machines["m0"].lost == (start.name,)
    fleet.report("m0", holding(start, Phase.EXITED))
    assert fleet.start("a:1")[0].state is State.QUEUED


def test_a_report_from_before_its_death_does_not_revive_a_machine():
    fleet = serving(1, 0)
    fleet.report("m0")
    fleet.submit(commands.DeclareDead(("m0",)))
    fleet.commit()
    assert fleet.catalog.machines["m0"].dead


def test_a_second_process_or_another_key_cannot_take_a_name():
    fleet = serving(1, 0)
    assert (
        fleet.submit(commands.RegisterAgent("m0", "key-m0", "other", 0, 0, fleet.spec)).refusal.code
        is Code.NAME_IN_USE
    )
    fleet.silence("m0")
    assert (
        fleet.submit(commands.RegisterAgent("m0", "stolen", "other", 0, 0, fleet.spec)).refusal.code
        is Code.NAME_IN_USE
    )


def test_forgetting_needs_an_empty_machine_and_revokes_its_key():
    fleet = serving(1, 1)
    assert fleet.submit(commands.ForgetMachines(("m0",))).refusal.code is Code.CONFLICT
    fleet.submit(commands.SetDuty(("m0",), Duty.DRAINING))
    fleet.run(7)
    assert fleet.submit(commands.ForgetMachines(("m0",))).refusal is None
    again = commands.RegisterAgent("m0", "key-m0", "other", 0, 0, fleet.spec)
    assert fleet.submit(again).refusal.code is Code.UNAUTHORIZED


def test_a_machine_that_breaks_servers_is_set_aside():
    fleet = serving(3, 0)
    fleet.breaks = lambda start: start.machine == "m0"
    for _ in range(5):
        fleet.start("a:1", 3 - len(fleet.running()))
        fleet.run(1)
    assert [name for name, machine in fleet.catalog.machines.items() if machine.set_aside_until] == ["m0"]
    assert sum(start.state is State.FAILED for start in fleet.ended.values()) == 3


def test_a_faulty_machine_does_not_draw_starts_with_its_warm_copy():
    fleet = serving(3, 0)
    (first,) = fleet.start("a:1")
    fleet.breaks = lambda start: start.machine == first.machine
    fleet.run(1)
    (second,) = fleet.start("a:1")
    fleet.run(1)
    assert fleet.latest(second).state is State.RUNNING


def test_a_release_that_fails_everywhere_sets_no_machine_aside():
    fleet = serving(3, 0)
    fleet.breaks = lambda _: True
    for _ in range(6):
        fleet.start("a:1", 3)
        fleet.run(1)
    assert len(fleet.ended) == 18
    assert not any(machine.set_aside_until for machine in fleet.catalog.machines.values())


def register(fleet: Fleet, process: str, key: str = "key-m0", **spec) -> Reason | None:
    """A new agent process asks to be m0."""
    return fleet.submit(commands.RegisterAgent("m0", key, process, 0, 0, replace(fleet.spec, **spec))).refusal


def hosted() -> tuple[Fleet, Start]:
    """m0 runs a start, and its agent says which host it is on."""
    fleet = serving(1, 1)
    assert register(fleet, "first", host_id="original", hardware_id="board") is None
    return fleet, fleet.running()[0]


def end_agent(fleet: Fleet) -> None:
    fleet.scheduler.set_presence("m0", Presence.UNKNOWN, fleet.now)


def test_a_lost_start_is_stopped_when_its_machine_is_forgotten_and_enrolled_again():
    fleet = serving(1, 1)
    (start,) = fleet.running()
    fleet.submit(commands.DeclareDead(("m0",)))
    fleet.submit(commands.ForgetMachines(("m0",)))
    assert register(fleet, "second", key="new-key") is None
    fleet.report("m0", holding(start, Phase.READY))
    fleet.commit()
    assert fleet.catalog.machines["m0"].lost == (start.name,)
    assert fleet.start("a:1")[0].state is State.REFUSED
    fleet.report("m0")
    assert fleet.start("a:1")[0].state is State.QUEUED


def test_a_server_whose_end_is_on_record_is_stopped_under_any_machine_name():
    fleet = serving(1, 1)
    (start,) = fleet.running()
    fleet.submit(commands.DeclareDead(("m0",)))
    fleet.join("renamed")
    fleet.report("renamed", holding(start, Phase.READY))
    fleet.submit(commands.AdoptServers("renamed", (), ended=(start.name,)))
    assert fleet.catalog.machines["renamed"].lost == (start.name,)
    fleet.report("renamed", holding(start, Phase.EXITED))
    fleet.commit()
    assert fleet.catalog.machines["renamed"].lost == ()


def test_a_late_adoption_does_not_bring_back_a_stopped_start():
    fleet = serving(1, 1)
    (start,) = fleet.running()
    fleet.submit(commands.StopStarts((start.name,)))
    fleet.run(1)
    fleet.submit(commands.AdoptServers("m0", (holding(start, Phase.READY),)))
    assert fleet.latest(start).state is State.STOPPED


def test_a_clone_cannot_take_the_name_of_a_machine_with_servers_while_its_agent_is_down():
    fleet, start = hosted()
    end_agent(fleet)
    assert register(fleet, "twin", host_id="clone", peer_address="10.0.0.2:1").cause == "key_shared"
    assert register(fleet, "upgraded", host_id="original") is None
    fleet.run(1)
    assert fleet.latest(start).state is State.RUNNING
    (notice,) = fleet.scheduler.notices(fleet.now)
    assert "m0" in notice and "10.0.0.2:1" in notice
    fleet.run(601)
    assert not fleet.scheduler.notices(fleet.now)


@pytest.mark.parametrize("hardware", ["other board", ""])
def test_a_clone_at_the_same_address_is_not_taken_for_a_reboot(hardware):
    fleet, start = hosted()
    end_agent(fleet)
    refusal = register(fleet, "twin", host_id="clone", hardware_id=hardware)
    assert refusal and refusal.cause == "key_shared"
    assert register(fleet, "upgraded", host_id="original", hardware_id="board") is None
    fleet.run(1)
    assert fleet.latest(start).state is State.RUNNING
    assert "m0" in fleet.scheduler.notices(fleet.now)[0]


def test_a_clone_with_the_same_address_and_hardware_is_known_once_both_were_seen():
    fleet, _ = hosted()
    for _ in range(6):
        assert register(fleet, "twin", host_id="clone", hardware_id="board").code is Code.NAME_IN_USE
        fleet.run(1)
    end_agent(fleet)
    assert register(fleet, "twin", host_id="clone", hardware_id="board").cause == "key_shared"


def test_an_agent_that_states_no_hardware_can_be_upgraded_in_a_new_container():
    fleet = serving(1, 1)
    assert register(fleet, "first", host_id="container") is None
    end_agent(fleet)
    assert register(fleet, "second", host_id="new container", hardware_id="board") is None


@pytest.mark.parametrize(
    "spec",
    [{"host_id": "rebooted", "hardware_id": "board"}, {"host_id": "original", "peer_address": "new:1"}],
)
def test_a_reboot_or_a_new_address_alone_is_no_clone(spec):
    fleet, _ = hosted()
    assert register(fleet, "second", **spec).code is Code.NAME_IN_USE
    end_agent(fleet)
    assert register(fleet, "second", **spec) is None
    assert not fleet.scheduler.notices(fleet.now)


def test_a_machine_that_reboots_with_a_new_address_gets_in_once_it_is_dead():
    fleet, _ = hosted()
    fleet.silence("m0")
    assert register(fleet, "second", host_id="rebooted", peer_address="new:1")
    fleet.run(31)
    assert register(fleet, "second", host_id="rebooted", peer_address="new:1") is None
    assert not fleet.scheduler.notices(fleet.now)


@pytest.mark.parametrize(("runtime", "default"), [("pin", "checksum"), (None, "pin")])
def test_a_drain_leaves_a_pin_to_its_owner(runtime, default):
    fleet = serving(1, 0)
    register(fleet, "first", gpus=2, runtimes={"pin": (), "checksum": ()}, default_runtime=default)
    pin, server = (
        fleet.submit(commands.CreateStarts("key", StartSpec("a:1", runtime=name), 1)).starts[0]
        for name in (runtime, "checksum")
    )
    fleet.run(1)
    fleet.submit(commands.SetDuty(("m0",), Duty.DRAINING))
    fleet.run(30)
    assert (fleet.latest(pin).state, fleet.latest(server).state) == (State.RUNNING, State.STOPPED)


@pytest.mark.parametrize("die_first", [True, False])
def test_at_most_a_third_of_the_live_machines_are_set_aside(die_first):
    fleet = serving(12, 1)
    (first,) = fleet.running()
    fleet.breaks = lambda start: start.machine != first.machine

    def die() -> None:
        machines = fleet.catalog.machines
        names = sorted(machines, key=lambda name: (name == first.machine, machines[name].set_aside_until))
        fleet.silence(*names[:8])
        fleet.submit(commands.DeclareDead(tuple(names[:8])))

    if die_first:
        die()
    for _ in range(8):
        # It keeps coming up there, so the release is not to blame.
        fleet.submit(commands.StopStarts(tuple(start.name for start in fleet.running())))
        fleet.run(1)
        fleet.start("a:1", 12)
        fleet.run(1)
    if not die_first:
        die()
    fleet.run(1)
    assert sum(bool(machine.set_aside_until) for machine in fleet.catalog.machines.values()) == 1


def test_a_release_that_ran_on_a_machine_that_has_died_still_shows_up_a_broken_one():
    fleet = serving(2, 1)
    (first,) = fleet.running()
    fleet.breaks = lambda start: start.machine != first.machine
    fleet.silence(first.machine)
    fleet.submit(commands.DeclareDead((first.machine,)))
    for _ in range(3):
        fleet.start("a:1")
        fleet.run(1)
    assert all(machine.dead or machine.set_aside_until for machine in fleet.catalog.machines.values())


def test_a_long_dead_machine_is_removed_and_can_return_as_it_was(monkeypatch):
    monkeypatch.setattr(liveness, "REMOVE_DEAD_AFTER_S", 20)
    fleet = serving(1, 1)
    (start,) = fleet.running()
    fleet.submit(commands.SetDuty(("m0",), Duty.CORDONED))
    fleet.silence("m0")
    fleet.run(45)
    assert fleet.catalog.machines["m0"].dead
    fleet.run(10)
    assert not fleet.catalog.machines and not fleet.catalog.inventories
    assert register(fleet, "repaired") is None
    machine = fleet.catalog.machines["m0"]
    assert (machine.duty, machine.lost) == (Duty.CORDONED, (start.name,))


def test_a_machine_stays_set_aside_for_the_same_time_when_the_clock_steps_back():
    fleet = serving(3, 0)
    fleet.breaks = lambda start: start.machine == "m0"
    for _ in range(5):
        fleet.start("a:1", 3 - len(fleet.running()))
        fleet.run(1)
    assert fleet.catalog.machines["m0"].set_aside_until
    fleet.now -= 86_400
    fleet.scheduler = Scheduler(fleet.settings, Random(1))
    fleet.scheduler.follow(fleet.catalog, fleet.now)
    fleet.scheduler.lead(2, fleet.now)
    fleet.run(605)
    assert not fleet.catalog.machines["m0"].set_aside_until


def test_the_machine_with_the_last_copy_of_a_version_lost_at_the_origin_is_not_forgotten():
    fleet = serving(1, 1)
    fleet.submit(commands.StopStarts(version="a:1"))
    fleet.run(1)
    fleet.scheduler.observe(replace(fleet.catalog.versions["a:1"], origin_broken=True), fleet.now)
    assert fleet.submit(commands.ForgetMachines(("m0",))).refusal.cause == "last_copy"
    fleet.silence("m0")
    fleet.submit(commands.DeclareDead(("m0",)))
    assert fleet.submit(commands.ForgetMachines(("m0",))).refusal is None


def test_a_warm_that_fits_no_disk_is_refused_and_one_that_fits_too_few_is_noticed():
    fleet = serving(2, 0)
    fleet.submit(commands.SaveVersion(manifest("big:1", size=2 * 10**9), gpus=1, warm=0))
    assert fleet.submit(commands.WarmVersion("big:1", 1, keep=True)).refusal.code is Code.MODEL_TOO_LARGE
    fleet.submit(commands.WarmVersion("a:1", 2, keep=True))
    assert not fleet.scheduler.notices(fleet.now)
    fleet.submit(commands.WarmVersion("a:1", 3, keep=True))
    assert "a:1" in fleet.scheduler.notices(fleet.now)[0]


@pytest.mark.parametrize("is_forgotten", [True, False])
def test_a_new_machine_that_is_refused_a_dead_ones_name_is_named_while_that_lasts(is_forgotten):
    fleet = serving(2, 0)
    fleet.silence("m0")
    fleet.run(40)
    assert fleet.submit(commands.EnrolMachine("m0", "new")).refusal.code is Code.NAME_IN_USE
    fleet.fail_over()
    assert any("forget m0" in notice for notice in fleet.scheduler.notices(fleet.now))
    if is_forgotten:
        fleet.submit(commands.ForgetMachines(("m0",)))
        assert not fleet.submit(commands.EnrolMachine("m0", "new")).refusal
    assert not fleet.scheduler.notices(fleet.now + 601 * (not is_forgotten))
