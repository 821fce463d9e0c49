"""Drains with a deadline, as the scheduler sees them."""

import pytest
from msgspec.structs import replace

from tests.support.policy.deployments import chat, run_until
from tests.support.policy.scheduling import Fleet
from weightline.records import commands
from weightline.records.deadlines import Deadline
from weightline.records.machines import Duty
from weightline.records.starts import Start, StartSpec, State


def serving(machines: int, replicas: int, size: int = 1, **limits: float) -> Fleet:
    fleet = Fleet(0)
    fleet.upgrade_agents()
    fleet.spec = replace(fleet.spec, host_id="first boot", runtimes={"checksum": (), "pin": ()})
    for index in range(machines):
        fleet.join(f"m{index}")
    fleet.publish("a:1")
    fleet.scale(StartSpec("a:1", machines=size), replicas, **limits)
    fleet.run(5)
    return fleet


def give_notice(fleet: Fleet, within_s: float, *machines: str, id: str = "", own: bool = False) -> None:
    deadline = Deadline(id or f"notice {fleet.revision}", fleet.now + within_s, within_s)
    assert fleet.submit(commands.DrainBy(machines, deadline, own)).refusal is None


def time_its_end(fleet: Fleet, start: Start) -> tuple[float, float]:
    """In how many seconds it leaves the endpoints, and in how many it gets SIGTERM."""
    began_s = fleet.elapsed_s
    run_until(fleet, lambda: fleet.latest(start).state is not State.RUNNING)
    withdrawn_s = fleet.elapsed_s - began_s
    run_until(fleet, lambda: fleet.latest(start).stop_at is None)
    return withdrawn_s, fleet.elapsed_s - began_s


@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("limits", [{"max_surge": 1}, {"max_surge": 0, "max_unavailable": 1}])
def test_all_replacements_begin_in_the_commit_of_the_notice_and_the_count_never_dips(limits, size):
    fleet = serving(8 * size, 4, size, **limits)
    old = list(fleet.catalog.starts_of_deployment["chat"].values())
    fleet.loads = lambda start: fleet.age_s(start) < 20
    give_notice(fleet, 120, *(start.machines[-1] for start in old[:3]))
    replicas = fleet.catalog.starts_of_deployment["chat"].values()
    assert sorted(start.state for start in replicas) == [State.QUEUED] * 3 + [State.RUNNING] * 4
    counts = []
    fleet.run(35, lambda: counts.append(sum(start.state is State.RUNNING for start in replicas)))
    assert min(counts) == len(replicas) == 4
    assert [fleet.latest(start).state for start in old] == [State.STOPPED] * 3 + [State.RUNNING]


@pytest.mark.parametrize("size", [1, 3])
def test_a_replica_with_no_room_elsewhere_serves_as_long_as_it_can_and_gets_its_whole_drain(size):
    fleet = serving(size, 1, size, drain_s=10)
    (replica,) = fleet.catalog.starts_of_deployment["chat"].values()
    give_notice(fleet, 120, replica.machines[-1])
    withdrawn_s, signalled_s = time_its_end(fleet, replica)
    assert withdrawn_s > 75 and withdrawn_s + 10 <= signalled_s <= 89
    fleet.run(2)
    assert not fleet.catalog.starts and fleet.latest(replica).state is State.STOPPED
    assert (chat(fleet).reason.code, chat(fleet).failed_on) == ("no_capacity", {})
    fleet.join("new")
    run_until(fleet, fleet.running, 2)


@pytest.mark.parametrize("within_s", [0, 4, 30])
def test_a_drain_that_does_not_fit_is_cut_short_even_if_it_began_earlier(within_s):
    fleet = serving(2, 2, drain_s=600)
    first, second = fleet.running()
    fleet.submit(commands.StopStarts((first.name,)))
    give_notice(fleet, within_s, "m0", "m1")
    withdrawn_s, signalled_s = time_its_end(fleet, second)
    assert withdrawn_s == 0 and 0.75 * within_s - 2 <= signalled_s <= max(0, 0.75 * within_s - 1)
    assert fleet.latest(first).stop_at is None


@pytest.mark.parametrize("trouble", ["new leaders", "an outage", "a clock set back"])
def test_nothing_that_befalls_the_controllers_moves_the_deadline(trouble):
    fleet = serving(1, 1)
    (replica,) = fleet.running()
    give_notice(fleet, 60, "m0")
    due_s = fleet.elapsed_s + 44
    if trouble == "an outage":
        fleet.now, fleet.elapsed_s = fleet.now + 30, fleet.elapsed_s + 30
    fleet.now -= 3600 * (trouble == "a clock set back")
    while fleet.elapsed_s < due_s:
        if trouble == "new leaders":
            fleet.fail_over()
        assert fleet.running() or fleet.elapsed_s > due_s - 9
        fleet.run(2)
    assert not fleet.running() and fleet.latest(replica).stop_at is None


def test_a_member_does_not_wait_for_a_rank_0_that_is_slow_to_exit():
    fleet = serving(2, 1, 2)
    head, other = sorted((start for start in fleet.running() if start.member), key=lambda start: start.rank)
    give_notice(fleet, 40, other.machine)
    fleet.silent.add(head.machine)  # It sends heartbeats, but no news.
    head_s = time_its_end(fleet, head)[1]
    assert head_s + 5 <= head_s + time_its_end(fleet, other)[1] <= 34


def test_a_spare_machine_fetches_while_a_group_that_needs_its_own_gpus_back_still_serves(monkeypatch):
    fleet, warmed = serving(4, 1, 3), {}
    monkeypatch.setattr(fleet.scheduler.planner, "warm_on", warmed.__setitem__)
    (replica,) = fleet.catalog.starts_of_deployment["chat"].values()
    (spare,) = fleet.catalog.machines.keys() - replica.machines
    give_notice(fleet, 60, replica.machines[1])
    assert warmed == {"a:1": [spare]} and fleet.latest(replica).state is State.RUNNING
    fleet.run(48)
    (successor,) = fleet.catalog.starts_of_deployment["chat"].values()
    assert successor.state is State.RUNNING and spare in successor.machines and warmed == {"a:1": []}


def test_the_earliest_deadline_holds_until_the_drain_is_called_off_and_a_repeat_does_not_renew_it():
    fleet = serving(1, 1)
    give_notice(fleet, 600, "m0")
    give_notice(fleet, 60, "m0", id="own", own=True)
    give_notice(fleet, 300, "m0")
    fleet.submit(commands.SetDuty(("m0",), Duty.DRAINING))
    assert fleet.catalog.machines["m0"].deadline.within_s == 60
    fleet.submit(commands.SetDuty(("m0",), Duty.ACTIVE))
    give_notice(fleet, 60, "m0", id="own", own=True)
    fleet.run(100)
    assert fleet.catalog.machines["m0"].duty is Duty.ACTIVE and not fleet.ended


def test_a_pin_stays_past_the_deadline():
    fleet = serving(1, 0)
    fleet.scale(StartSpec("a:1", runtime="pin"), 1)
    fleet.run(5)
    give_notice(fleet, 1, "m0")
    fleet.run(30)
    assert len(fleet.running()) == 1


@pytest.mark.parametrize("own", [False, True])
def test_a_machine_that_boots_again_returns_to_work_only_if_it_had_drained_itself(own):
    fleet = serving(1, 1)
    give_notice(fleet, 20, "m0", own=own)
    fleet.run(30)
    fleet.join("m0", "restarted")
    assert fleet.catalog.machines["m0"].duty is Duty.DRAINING
    fleet.spec = replace(fleet.spec, host_id="second boot")
    fleet.join("m0", "rebooted")
    fleet.run(5)
    assert len(fleet.running()) == own


@pytest.mark.parametrize("own", [False, True])
def test_a_cordon_calls_off_no_drain(own):
    fleet = serving(1, 1)
    give_notice(fleet, 30, "m0", own=own)
    fleet.submit(commands.SetDuty(("m0",), Duty.CORDONED))
    fleet.run(30)
    assert not fleet.running() and fleet.catalog.machines["m0"].resumes == (Duty.CORDONED if own else None)
