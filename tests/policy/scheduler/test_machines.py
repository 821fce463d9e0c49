from tests.support.scheduling import Fleet, holding
from weightline.records import commands
from weightline.records.machines import Duty
from weightline.records.reasons import Code
from weightline.records.reports import Phase
from weightline.records.starts import State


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
    assert fleet.latest(start) == start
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
