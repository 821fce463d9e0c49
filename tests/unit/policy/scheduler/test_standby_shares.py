"""Idle GPUs are shared among deployments' standbys by demand, and the shares do not swing."""

from typing import Any

from msgspec.structs import replace

from tests.support.policy.queueing import QueueFleet
from weightline.policy.planner import Feature, PlannerSettings
from weightline.policy.planner.placement.sharing import PERIOD_S
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges
from weightline.records.starts import StartSpec, State

SETTLED_S = PERIOD_S + 5


def fleet_of(machines: int, gpus: int = 1, **options: Any) -> QueueFleet:
    return with_copies(QueueFleet(machines, gpus, **options))


def with_copies(fleet: QueueFleet) -> QueueFleet:
    for name in fleet.catalog.machines:
        fleet._copies[name] = dict.fromkeys(["a:1", "b:1", "c:1"])
        fleet._list_copies(name)
    return fleet


def wish(fleet: QueueFleet, name: str, limit: int, starts: int, **fields: Any) -> None:
    """Its version has been started so often."""
    changes = DeploymentChanges(f"{name}:1", 0, standby=limit, **fields)
    assert fleet.submit(commands.ChangeDeployment(name, changes, create=True)).refusal is None
    fleet.scheduler.planner.requested(StartSpec(f"{name}:1"), starts, fleet.now)


def ready(fleet: QueueFleet, *names: str) -> list[int]:
    standbys = (fleet.catalog.standbys_of[name].values() for name in names)
    return [sum(start.state is State.RUNNING for start in each) for each in standbys]


def test_each_has_its_limit_if_all_fit_whatever_the_demand():
    fleet = fleet_of(12, 8)
    wish(fleet, "a", 8, 1000, gpus=8)
    wish(fleet, "b", 32, 0)
    fleet.run(SETTLED_S)
    assert ready(fleet, "a", "b") == [8, 32]


def test_a_deployment_in_demand_takes_the_gpus_of_one_that_came_first():
    fleet = fleet_of(6)
    wish(fleet, "a", 6, 1)
    fleet.run(2)
    assert ready(fleet, "a") == [6]
    wish(fleet, "b", 6, 100)
    fleet.run(SETTLED_S)
    assert ready(fleet, "a", "b") == [1, 5]


def test_shares_are_equal_without_the_lever():
    fleet = fleet_of(8, planner=PlannerSettings(without=frozenset({Feature.DEMAND})))
    fleet.scheduler.planner.requested(StartSpec("b:1"), 1000, fleet.now)
    wish(fleet, "a", 8, 1)
    wish(fleet, "b", 8, 100)
    fleet.run(3 * SETTLED_S)
    assert min(ready(fleet, "a", "b")) >= 3


def test_no_standby_is_given_up_while_the_lead_in_demand_changes_hands():
    fleet = fleet_of(5)
    wish(fleet, "a", 5, 10)
    wish(fleet, "b", 5, 10)
    fleet.run(2 * SETTLED_S)
    before = set(fleet.catalog.starts)
    for name, starts in ("a", 5), ("b", 12), ("a", 15), ("b", 20):
        fleet.scheduler.planner.requested(StartSpec(f"{name}:1"), starts, fleet.now)
        fleet.run(SETTLED_S)
    assert set(fleet.catalog.starts) == before and len(before) == 5


def test_a_new_leader_gives_up_no_standby_while_machines_have_yet_to_report():
    fleet = fleet_of(4)
    wish(fleet, "a", 8, 1)
    fleet.run(SETTLED_S)
    before = set(fleet.catalog.starts)
    fleet.fail_over()
    fleet.commit()
    fleet.run(5)
    assert set(fleet.catalog.starts) == before and ready(fleet, "a") == [4]


def test_demand_for_other_machines_takes_nothing_from_a_deployment():
    fleet = QueueFleet(2)
    fleet.spec = replace(fleet.spec, labels={"gpu": "large"})
    fleet.join("large")
    wish(with_copies(fleet), "a", 3, 1000, labels={"gpu": "large"})
    wish(fleet, "b", 3, 0)
    fleet.run(SETTLED_S)
    assert ready(fleet, "a", "b") == [1, 2]


def test_wide_replicas_that_fit_nowhere_take_nothing_from_narrow_ones():
    fleet = fleet_of(4, 2)
    for machine in fleet.catalog.machines:
        fleet.ask("c:1", machine=machine)
    wish(fleet, "a", 4, 1000, gpus=2)
    wish(fleet, "b", 4, 0)
    fleet.run(SETTLED_S)
    assert ready(fleet, "a", "b") == [0, 4]


def test_standbys_return_within_seconds_once_there_is_room_again():
    fleet = fleet_of(2)
    wish(fleet, "a", 2, 1)
    fleet.run(2)
    starts = fleet.ask("b:1", 2)
    fleet.run(3)
    fleet.stop(*starts)
    fleet.run(5)
    assert ready(fleet, "a") == [2]


def test_a_large_fleet_that_is_short_keeps_gpus_idle_and_pauses_after_a_kill():
    fleet = fleet_of(20, 8)
    fleet.run(1)
    wish(fleet, "a", 1, 1, gpus=8)
    fleet.run(1)
    changes = DeploymentChanges(standby=40)
    fleet.now += PERIOD_S
    fleet.submit(commands.ChangeDeployment("a", changes))
    fleet.run(5)
    assert ready(fleet, "a") == [11]
    fleet.stop(*fleet.ask("b:1", machine=next(iter(fleet.catalog.standbys_of["a"].values())).machine))
    fleet.run(60)
    assert ready(fleet, "a") == [10]
    assert fleet.catalog.deployments["a"].why_fewer_standbys.cause == "gave_way"
    fleet.run(70)
    assert ready(fleet, "a") == [11]


def test_the_standby_on_the_fullest_machine_is_activated_first():
    fleet = fleet_of(4, 2)
    wish(fleet, "a", 4, 1)
    fleet.run(2)
    last = max(fleet.catalog.standbys_of["a"].values(), key=lambda start: start.name)
    fleet.ask("b:1", machine=last.machine)
    fleet.submit(commands.ChangeDeployment("a", DeploymentChanges(replicas=1)))
    assert [start.machine for start in fleet.serving("a")] == [last.machine]
