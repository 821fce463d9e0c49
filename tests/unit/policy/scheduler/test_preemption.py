"""Who gives way to whom, and when."""

from typing import Any

import pytest
from msgspec.structs import replace

from tests.support.policy.queueing import QueueFleet
from tests.support.policy.scheduling import TICK_S
from weightline.records import commands
from weightline.records.reasons import Code
from weightline.records.starts import Start, StartSpec, State

DRAIN_S = 5.0


def full_fleet(machines: int = 1, gpus: int = 1, **fields: Any) -> tuple[QueueFleet, tuple[Start, ...]]:
    fleet = QueueFleet(machines, gpus)
    losers = fleet.ask("a:1", machines * gpus, **{"preemptible": True} | fields)
    fleet.run(2)
    fleet.fetch_s = 20
    return fleet, losers


def serves(fleet: QueueFleet, start: Start) -> bool:
    return (fleet.latest(start).state, fleet.latest(start).reason) == (State.RUNNING, None)


def was_preempted(fleet: QueueFleet, start: Start) -> bool:
    ended = fleet.latest(start)
    return ended.state is State.STOPPED and ended.reason.cause == "preempted"


@pytest.mark.parametrize(
    ("loser", "priority", "gives_way"),
    [
        ({"preemptible": True}, 1, True),
        ({"preemptible": True, "priority": -1}, 0, True),
        ({"preemptible": True}, 0, False),
        ({"preemptible": True, "priority": 2}, 1, False),
        ({"preemptible": False, "priority": -5}, 9, False),
    ],
)
def test_only_a_preemptible_start_of_a_lower_priority_gives_way(loser, priority, gives_way):
    fleet, (running,) = full_fleet(**loser)
    (winner,) = fleet.ask("b:1", priority=priority)
    fleet.run(30)
    assert (serves(fleet, winner), serves(fleet, running)) == (gives_way, not gives_way)
    assert was_preempted(fleet, running) if gives_way else winner.state is State.REFUSED


def test_the_loser_serves_during_the_fetch_and_is_drained_by_its_end():
    fleet, (loser,) = full_fleet()
    (winner,) = fleet.ask("b:1", priority=1)
    began, serving_s, draining_s = fleet.now, 0.0, 0.0
    while fleet.latest(loser).state is State.RUNNING:
        serving_s += TICK_S * serves(fleet, loser)
        draining_s += TICK_S * (not serves(fleet, loser))
        fleet.run(TICK_S)
    fleet.run(2)
    assert serving_s >= 20 - DRAIN_S - 1 and draining_s >= DRAIN_S
    assert fleet.latest(winner).running_at - began <= 21
    assert winner.name in fleet.latest(loser).reason.message


@pytest.mark.parametrize("after_s", [1, 10, 17, 19.5])
@pytest.mark.parametrize("fails_over", [False, True])
def test_a_winner_that_goes_away_costs_the_loser_nothing(after_s, fails_over):
    fleet, (loser,) = full_fleet()
    (winner,) = fleet.ask("b:1", priority=1)
    fleet.run(after_s)
    if fails_over:
        fleet.fail_over()
    fleet.stop(winner)
    fleet.run(1)
    assert serves(fleet, loser)
    fleet.stop(loser)
    fleet.run(1)
    assert fleet.latest(loser).reason is None


def test_a_loser_serves_again_while_the_winners_fetch_stalls_near_its_end():
    fleet, (loser,) = full_fleet()
    (winner,) = fleet.ask("b:1", priority=1)
    fleet.run(18)
    assert fleet.latest(loser).reason.cause == "preempted"
    fleet.stuck.add("m0")
    fleet.run(15)
    assert serves(fleet, loser)
    fleet.run(300)
    assert fleet.latest(winner).state is State.FAILED and serves(fleet, loser)


@pytest.mark.parametrize("ticks", range(0, 34, 3))
def test_a_new_leader_carries_on_at_any_step(ticks):
    fleet, losers = full_fleet(2, 2)
    fleet.fetch_s = 7
    (winner,) = fleet.ask("b:1", priority=1, gpus=2)
    fleet.run(ticks * TICK_S)
    fleet.fail_over()
    fleet.run(10)
    assert serves(fleet, winner)
    for loser in losers:
        assert (was_preempted if loser.machine == winner.machine else serves)(fleet, loser)


def test_free_gpus_are_used_first_and_then_the_lowest_priorities_and_the_newest_go():
    fleet = QueueFleet(1, gpus=5)
    low, newer_low, lowest, middle = (fleet.ask("a:1", priority=p, preemptible=True)[0] for p in (1, 1, 0, 2))
    fleet.run(2)
    (winner,) = fleet.ask("b:1", priority=3, gpus=3)
    fleet.run(10)
    assert [serves(fleet, s) for s in (winner, low, middle, newer_low, lowest)] == [True] * 3 + [False] * 2


def test_the_machine_with_the_lowest_priority_is_chosen_even_over_a_copy():
    fleet = QueueFleet(8)
    fleet.ask("b:1", 7, priority=1, preemptible=True)
    (lowest,) = fleet.ask("a:1", preemptible=True)
    fleet.run(2)
    assert fleet.ask("b:1", priority=2)[0].machine == lowest.machine


def test_small_winners_share_the_gpus_of_one_large_loser():
    fleet = QueueFleet(12, gpus=2)
    groups = fleet.ask("a:1", 4, machines=3, gpus=2, preemptible=True)
    fleet.run(2)
    winners = fleet.ask("b:1", 6, priority=1)
    fleet.run(10)
    assert all(serves(fleet, winner) for winner in winners)
    assert sorted(serves(fleet, group) for group in groups) == [False, True, True, True]
    assert sum(was_preempted(fleet, group) for group in groups) == 1


def test_nobody_takes_the_gpus_that_a_winner_awaits():
    fleet, losers = full_fleet(1, 2)
    (winner,) = fleet.ask("b:1", priority=1, gpus=2)
    fleet.stop(losers[0])
    fleet.run(2)
    assert [fleet.ask("a:1", priority=p)[0].state for p in (0, 1, 2)] == [State.REFUSED] * 3
    fleet.run(25)
    assert serves(fleet, winner)


def test_gpus_that_come_free_in_time_spare_the_loser():
    fleet, (older, newer) = full_fleet(1, 2)
    (winner,) = fleet.ask("b:1", priority=1)
    assert winner.awaited_gpus == newer.gpus
    fleet.stop(older)
    fleet.run(25)
    assert serves(fleet, winner) and serves(fleet, newer)


def test_a_preemptible_winner_gives_way_in_its_turn():
    fleet, (loser,) = full_fleet()
    (middle,) = fleet.ask("b:1", priority=1, preemptible=True)
    fleet.run(2)
    (top,) = fleet.ask("c:1", priority=2)
    fleet.run(25)
    assert serves(fleet, top) and was_preempted(fleet, middle) and was_preempted(fleet, loser)


def test_no_loser_of_a_group_is_stopped_until_every_member_is_pinned():
    fleet, losers = full_fleet(3)
    fleet.stuck.add("m2")
    (group,) = fleet.ask("b:1", priority=1, machines=3)
    fleet.run(60)
    assert all(serves(fleet, loser) for loser in losers)
    fleet.stuck.clear()
    fleet.run(25)
    assert serves(fleet, group) and all(was_preempted(fleet, loser) for loser in losers)


def test_a_group_that_would_not_fit_even_so_preempts_nobody():
    fleet = QueueFleet(3)
    starts = [*fleet.ask("a:1", 2, preemptible=True), *fleet.ask("a:1")]
    assert fleet.ask("b:1", priority=1, machines=3)[0].state is State.REFUSED
    fleet.run(10)
    assert all(serves(fleet, start) for start in starts)


def test_a_winner_whose_machine_goes_silent_preempts_elsewhere_and_the_first_loser_is_spared():
    fleet, losers = full_fleet(2)
    (winner,) = fleet.ask("b:1", priority=1)
    fleet.run(18)
    fleet.silence(winner.machine)
    fleet.run(25)
    fleet.restore(winner.machine)
    fleet.run(1)
    assert serves(fleet, winner)
    assert [serves(fleet, s) for s in losers] == [s.machine == winner.machine for s in losers]


def test_a_winner_leaves_a_loser_that_cannot_be_killed():
    fleet, losers = full_fleet(2)
    (winner,) = fleet.ask("a:1", priority=1)
    fleet.unkillable = {loser.name for loser in losers if loser.machine == winner.machine}
    fleet.run(15)
    assert serves(fleet, winner) and fleet.latest(winner).machine != winner.machine


def test_a_winner_outwaits_a_drain_that_is_longer_than_the_stall_timeout():
    fleet = QueueFleet(1, stall_timeout_s=20)
    fleet.deploy("batch", StartSpec("a:1", preemptible=True), 1, drain_s=60)
    fleet.run(5)
    (winner,) = fleet.ask("b:1", priority=1)
    fleet.run(59)
    assert len(fleet.running("a:1")) == 1 and fleet.latest(winner).delays[0].reason.cause == "preempting"
    fleet.run(3)
    assert serves(fleet, winner)


def test_a_preempted_deployment_says_why_is_not_blamed_and_comes_back():
    fleet = QueueFleet(4)
    fleet.deploy("batch", StartSpec("a:1", preemptible=True), 4)
    fleet.run(5)
    fleet.deploy("chat", StartSpec("b:1", priority=1), 3)
    fleet.run(10)
    batch = fleet.catalog.deployments["batch"]
    assert (len(fleet.serving("chat")), len(fleet.serving("batch"))) == (3, 1)
    assert (batch.reason.code, batch.failures, batch.crashes) == (Code.NO_CAPACITY, 0, 0)
    fleet.submit(commands.DeleteDeployment("chat"))
    fleet.run(10)
    assert len(fleet.serving("batch")) == 4


def test_a_deployments_priority_changes_without_a_restart_and_outlasts_a_rollback():
    fleet = QueueFleet(3)
    for version in "a:1", "b:1":
        fleet.deploy("batch", StartSpec(version), 2)
        fleet.run(30)
    replicas = {start.name for start in fleet.serving("batch")}
    fleet.deploy("batch", spec := StartSpec("b:1", priority=-1, preemptible=True), 2)
    fleet.fetch_s = 20
    winners = fleet.ask("c:1", 3)
    fleet.run(18)
    assert {start.name for start in fleet.running()} == replicas and not fleet.serving("batch")
    fleet.deploy("batch", replace(spec, preemptible=False), 2)
    fleet.run(20)
    assert {start.name for start in fleet.serving("batch")} == replicas
    fleet.stop(*winners)
    assert fleet.catalog.deployments["batch"].previous_release == StartSpec("a:1", 1, priority=-1)


def test_a_leader_that_has_missed_commits_times_a_drain_anew_since_the_loser_may_have_served_meanwhile():
    fleet, (loser,) = full_fleet()
    fleet.ask("a:1", priority=1)
    fleet.run(DRAIN_S - 1)
    fleet.scheduler.follow(fleet.catalog, fleet.now)
    fleet.scheduler.lead(fleet.epoch + 2, fleet.now)
    fleet.run(DRAIN_S - TICK_S)
    assert fleet.latest(loser).state is State.RUNNING
    fleet.run(2)
    assert was_preempted(fleet, loser)


@pytest.mark.parametrize("size", [1, 2])
def test_nothing_gives_way_on_the_word_of_a_backup(size):
    fleet = QueueFleet(size)
    fleet.deploy("batch", spec := StartSpec("a:1", machines=size, preemptible=True), 1)
    fleet.run(5)
    fleet.catalog.apply(fleet.catalog.deployments["batch"].as_restored(fleet.now))
    fleet.fail_over()
    fleet.run(1)
    assert fleet.ask("b:1", priority=1)[0].state is State.REFUSED
    fleet.deploy("chat", StartSpec("b:1", priority=1), 1)
    fleet.run(30)
    assert fleet.serving("batch") and not fleet.serving("chat")
    fleet.deploy("batch", spec, 1)
    fleet.run(30)
    assert fleet.serving("chat") and not fleet.serving("batch")
