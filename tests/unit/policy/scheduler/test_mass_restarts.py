"""While most agents restart, starts wait for them, and keep what their machines have fetched."""

import pytest

from tests.support.policy.scheduling import Fleet
from weightline.policy.fanout import Fanout
from weightline.policy.planner import PlannerSettings
from weightline.policy.scheduler.restarts import PAUSE_S, RESTART_S
from weightline.records import commands
from weightline.records.machines import Duty
from weightline.records.reasons import Code
from weightline.records.reports import CopyWork, Phase, Presence
from weightline.records.starts import Start, StartSpec, State

SIZE, FETCH_S = 1_000_000, 20


def fleet_of(machines: int) -> Fleet:
    fleet = Fleet(machines, planner=PlannerSettings(link_bytes_per_s=SIZE / FETCH_S))
    fleet.publish("m:1")
    return fleet


def restart(fleet: Fleet, *names: str) -> None:
    for name in names:
        fleet.silent.remove(name)
        fleet.join(name, "second")


def half_fetched(fleet: Fleet, replicas: int) -> tuple[Start, ...]:
    fleet.stuck = {*fleet.catalog.machines}
    starts = fleet.start("m:1", replicas)
    done = {start.machine: 0 for start in starts}
    fleet.work = lambda name: (CopyWork("m:1", Phase.FETCHING, done[name], SIZE),) if name in done else ()
    for second in range(1, FETCH_S // 2 + 1):
        done = dict.fromkeys(done, second * SIZE // FETCH_S)
        fleet.run(1)
    return starts


def test_starts_are_queued_for_the_gpus_that_restarting_machines_will_have_and_no_more():
    fleet = fleet_of(6)
    fleet.start("m:1")
    fleet.submit(commands.SetDuty(("m0",), Duty.CORDONED))
    fleet.run(1)
    free = sum(not fleet.catalog.starts_on[name] for name in fleet.catalog.machines if name != "m0")
    fleet.silence(*fleet.catalog.machines)
    starts = [*fleet.start("m:1", 2), *fleet.start("m:1", 4)]
    assert [start.state for start in starts] == [State.QUEUED] * free + [State.REFUSED] * (6 - free)
    fleet.run(10)
    assert {fleet.latest(start).reason.code for start in starts[:free]} == {Code.MACHINE_SILENT}
    restart(fleet, *fleet.catalog.machines)
    fleet.run(2)
    assert {fleet.latest(start).state for start in starts[:free]} == {State.RUNNING}


def test_a_group_is_queued_whole_for_restarting_machines():
    fleet = fleet_of(0)
    fleet.upgrade_agents()
    for name in "abc":
        fleet.join(name)
    fleet.silence(*"abc")
    first, second = fleet.submit(commands.CreateStarts("key", StartSpec("m:1", machines=2), 2)).starts
    assert (first.state, second.state) == (State.QUEUED, State.REFUSED)
    restart(fleet, *"abc")
    fleet.run(3)
    assert fleet.latest(first).state is State.RUNNING


def test_starts_are_refused_again_once_the_machines_have_stayed_away():
    fleet = fleet_of(6)
    fleet.silence(*fleet.catalog.machines)
    (early,) = fleet.start("m:1")
    fleet.run(RESTART_S + 1)
    (late,) = fleet.start("m:1")
    assert (late.state, fleet.latest(early).state) == (State.REFUSED, State.FAILED)
    assert fleet.latest(early).reason.code is Code.NO_CAPACITY


def test_starts_that_are_queued_one_by_one_must_each_fit_on_a_machine():
    fleet = Fleet(4, 8)
    fleet.publish("m:1")
    fleet.silence(*fleet.catalog.machines)
    specs = [StartSpec("m:1", gpus=gpus) for gpus in (*[5] * 6, *[3] * 5)]
    starts = [fleet.submit(commands.CreateStarts("key", spec, 1)).starts[0] for spec in specs]
    assert [start.spec.gpus for start in starts if start.state is State.QUEUED] == [5] * 4 + [3] * 4


@pytest.mark.parametrize("size", [1, 2])
def test_a_start_fails_at_once_if_the_machines_are_back_with_no_room_for_it(size: int):
    fleet = fleet_of(0)
    fleet.upgrade_agents()
    for name in "abc":
        fleet.join(name)
    fleet.silence(*"abc")
    (start,) = fleet.submit(commands.CreateStarts("key", StartSpec("m:1", machines=size), 1)).starts
    fleet.submit(commands.SetDuty((*"abc",), Duty.CORDONED))
    restart(fleet, *"abc")
    fleet.run(1)
    assert (fleet.latest(start).state, fleet.latest(start).reason.code) == (State.FAILED, Code.NO_CAPACITY)
    assert not fleet.catalog.starts


def test_a_start_that_no_restarting_machine_suits_is_refused_at_once():
    fleet = fleet_of(6)
    fleet.silence(*fleet.catalog.machines)
    for spec in (StartSpec("m:1", gpus=2), StartSpec("m:1", labels={"kind": "other"})):
        assert fleet.submit(commands.CreateStarts("key", spec, 1)).starts[0].state is State.REFUSED


@pytest.mark.parametrize("all_return", [True, False])
def test_a_half_fetched_start_waits_for_its_machine_while_the_others_keep_returning(all_return: bool):
    fleet = fleet_of(12)
    (start,) = half_fetched(fleet, 1)
    fleet.silence(*fleet.catalog.machines)
    fleet.run(12)
    for name in sorted(fleet.catalog.machines.keys() - {start.machine}):
        restart(fleet, name)
        fleet.run(1)
    if all_return:
        restart(fleet, start.machine)
    fleet.run(PAUSE_S)
    assert (fleet.latest(start).machine == start.machine) == all_return


def test_a_half_fetched_start_leaves_a_machine_at_once_if_most_of_the_fleet_is_still_there():
    fleet = fleet_of(12)
    starts = half_fetched(fleet, 5)
    fleet.silence(*(start.machine for start in starts))
    fleet.commit()
    assert fleet.silent.isdisjoint(fleet.latest(start).machine for start in starts)


def test_nothing_is_fetched_for_the_replicas_of_restarting_machines_until_the_returns_have_ended():
    fleet = fleet_of(12)
    fleet.scale("m:1", 2)
    fleet.run(5)
    busy, before = {start.machine for start in fleet.running()}, fleet.fetches()
    fleet.silence(*fleet.catalog.machines)
    for name in sorted(fleet.catalog.machines.keys() - busy):
        restart(fleet, name)
        fleet.run(0.5)
        assert fleet.fetches() <= before
    fleet.run(PAUSE_S + 1)
    assert len(fleet.fetches() - before) == 2


def test_trees_are_not_planned_around_what_an_earlier_agent_has_reported(monkeypatch):
    fleet = fleet_of(12)
    (start,) = half_fetched(fleet, 1)
    fleet.silence(*fleet.catalog.machines)
    fleet.run(1)
    given, plan = {}, Fanout.plan_in_steps
    monkeypatch.setattr(Fanout, "plan_in_steps", lambda *each: given.update(each[2]) or plan(*each))
    fleet.submit(commands.RegisterAgent(start.machine, f"key-{start.machine}", "second", 0, 0, fleet.spec))
    fleet.scheduler.set_presence(start.machine, Presence.HEARD, fleet.now)
    fleet.run(1)
    assert given[start.machine].work is None
