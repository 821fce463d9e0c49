"""A start of a version that the origin has lost waits for a holder that may come back."""

import pytest
from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet, holding
from weightline.policy.scheduler.waiting import MAX_REJECTIONS
from weightline.records.commands import RegisterAgent, SetDuty
from weightline.records.machines import Duty
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase, Presence
from weightline.records.starts import Owner, Start, State


def run_without_origin(fleet: Fleet, start: Start, seconds: int) -> Start:
    """Every machine that the start is sent to finds nothing to fetch from."""
    for _ in range(seconds):
        start = fleet.latest(start)
        if start.state is State.QUEUED and start.machine:
            fleet.report(start.machine, holding(start, Phase.REJECTED, Reason(Code.ORIGIN_CHANGED, "lost")))
            fleet.commit()
        fleet.run(1)
    return fleet.latest(start)


def waiting_for_holder() -> tuple[Fleet, Start, str]:
    fleet = Fleet(3)
    fleet.publish("a:1")
    (first,) = fleet.start("a:1")
    fleet.run(2)
    assert first.machine
    fleet.silence(first.machine)
    fleet.stuck = set(fleet.catalog.machines)
    fleet.run(1)
    (start,) = fleet.start("a:1")
    return fleet, run_without_origin(fleet, start, 6), first.machine


@pytest.mark.parametrize("fails_over", [False, True])
def test_it_waits_for_a_silent_holder_and_then_runs(fails_over):
    fleet, start, holder = waiting_for_holder()
    if fails_over:
        fleet.fail_over()
        start = run_without_origin(fleet, start, 6)
    assert (start.state, start.attempt) == (State.QUEUED, 1)
    assert start.reason.code is Code.MACHINE_SILENT and holder in start.reason.message
    fleet.stuck.clear()
    fleet.restore(holder)
    fleet.run(5)
    assert fleet.latest(start).state is State.RUNNING


def test_it_fails_once_that_holder_is_dead():
    fleet, start, holder = waiting_for_holder()
    assert start.state is State.QUEUED
    start = run_without_origin(fleet, start, int(fleet.settings.dead_after_s) + 10)
    assert fleet.catalog.machines[holder].dead and start.state is State.FAILED


def test_it_goes_on_waiting_until_a_restarted_holder_has_listed_its_disk():
    fleet, start, holder = waiting_for_holder()
    fleet.submit(RegisterAgent(holder, f"key-{holder}", "second", 0, 0, fleet.spec))
    fleet.scheduler.set_presence(holder, Presence.HEARD, fleet.now)
    start = run_without_origin(fleet, start, 30)
    assert (start.state, start.attempt) == (State.QUEUED, 1)
    fleet.stuck.clear()
    fleet.restore(holder)
    fleet.run(5)
    assert fleet.latest(start).state is State.RUNNING


def sent_beside_a_cordoned_holder() -> tuple[Fleet, Start]:
    fleet = Fleet(2)
    fleet.publish("a:1")
    (first,) = fleet.start("a:1")
    fleet.run(2)
    assert first.machine
    fleet.submit(SetDuty((first.machine,), Duty.CORDONED))
    fleet.stuck = set(fleet.catalog.machines) - {first.machine}
    (start,) = fleet.start("a:1")
    return fleet, start


def test_the_only_machine_with_room_tries_again_if_it_gave_up_just_as_the_holder_returned():
    fleet, start = sent_beside_a_cordoned_holder()
    start = run_without_origin(fleet, start, 1)
    assert (start.state, start.attempt) == (State.QUEUED, 2)
    fleet.stuck.clear()
    fleet.run(5)
    assert fleet.latest(start).state is State.RUNNING


def test_it_does_not_try_for_ever_if_the_holder_never_feeds_it():
    start = run_without_origin(*sent_beside_a_cordoned_holder(), 20)
    assert (start.state, start.attempt) == (State.FAILED, MAX_REJECTIONS)


def claim(fleet: Fleet, start: Start, machine: str) -> None:
    start = fleet.latest(start)
    spec = replace(start.spec, machine=machine)
    fleet.catalog.apply(replace(start, spec=spec, machine=machine, owner=Owner("serving", "chat", "uid")))
    fleet.fail_over()


@pytest.mark.parametrize(("seconds", "state"), [(1, State.QUEUED), (20, State.FAILED)])
def test_a_start_that_a_pod_has_claimed_tries_again_too_but_not_for_ever(seconds, state):
    fleet, start = sent_beside_a_cordoned_holder()
    claim(fleet, start, start.machine)
    assert run_without_origin(fleet, start, seconds).state is state


def test_it_waits_on_its_own_node_for_a_holder_that_is_away():
    fleet, start, holder = waiting_for_holder()
    claim(fleet, start, node := min(fleet.catalog.machines.keys() - {holder}))
    start = run_without_origin(fleet, start, 20)
    assert (start.state, start.machine) == (State.QUEUED, node) and holder in start.reason.message
    fleet.restore(holder)
    fleet.run(2)
    assert fleet.latest(start).attempt == start.attempt + 1
    fleet.stuck.clear()
    fleet.run(2)
    assert fleet.latest(start).state is State.RUNNING
