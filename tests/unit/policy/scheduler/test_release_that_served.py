"""A halt and a `rollback` go to the release that served last, and to no other."""

import pytest

from tests.support.policy.deployments import change, chat, crash, deployed, move, run_until, versions
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges
from weightline.records.reasons import Code


@pytest.mark.parametrize("halts", [True, False])
def test_a_release_serves_although_the_fleet_has_no_room_for_its_count(halts):
    fleet = deployed(4, 5, drain_s=0, max_unavailable=2)
    change(fleet, version="a:2")
    fleet.run(60)
    assert chat(fleet).last_good.version == "a:2"
    fleet.breaks = lambda start: halts and start.spec.version == "a:3"
    change(fleet, version="a:3")
    fleet.run(60)
    assert chat(fleet).halted if halts else move(fleet, "rollback") is None
    fleet.run(60)
    assert versions(fleet) == ["a:2"] * 4


def test_so_does_one_whose_last_replica_is_still_loading():
    fleet = deployed(4, 4, drain_s=0, max_unavailable=1)
    change(fleet, version="a:2")
    run_until(fleet, lambda: versions(fleet) == ["a:2"] * 3)
    change(fleet, version="a:3")
    assert chat(fleet).previous_release.version == "a:2"


def test_neither_a_repeat_nor_later_crashes_undo_a_rollback():
    fleet = deployed(6, 3, drain_s=0)
    change(fleet, version="a:2")
    fleet.run(30)
    assert move(fleet, "rollback") is None and move(fleet, "rollback").cause == "rolling_back"
    fleet.run(30)
    for _ in range(3):
        crash(fleet, *fleet.running())
        fleet.run(20)
        assert versions(fleet) == ["a:1"] * 3


@pytest.mark.parametrize(
    ("present", "changes", "how", "is_refused"),
    [
        ("ads/m:1", {}, "rollback", True),
        ("ads/m:1", {"replicas": 3}, None, False),
        ("search/m:1", {"replicas": 3}, None, True),
        ("search/m:1", {"gpus": 0}, None, True),
        ("search/m:1", {"version": "ads/m:1", "canary": 1}, None, True),
        ("search/m:1", {"replicas": 1}, None, False),
        ("search/m:1", {"version": "ads/m:1"}, None, False),
    ],
)
def test_no_write_of_a_team_starts_another_teams_version(present, changes, how, is_refused):
    fleet = deployed(4, 2, drain_s=0)
    fleet.publish("search/m:1", "ads/m:1")
    for version in ("search/m:1", present):
        change(fleet, version=version)
        fleet.run(30)
    asker = commands.Asker("ads", ("ads", "search"))
    command = commands.ChangeDeployment("chat", DeploymentChanges(**changes), move=how, asker=asker)
    refusal = fleet.submit(command).refusal
    assert (refusal and refusal.code) == (Code.FORBIDDEN if is_refused else None)


def test_a_halted_canary_stays_one_when_its_good_release_is_retired_and_stopped():
    fleet = deployed(6, 3, drain_s=0)
    fleet.breaks = lambda start: start.spec.version == "a:2"
    change(fleet, version="a:2", canary=1)
    run_until(fleet, lambda: chat(fleet).halted)
    fleet.breaks = lambda _: False
    fleet.submit(commands.RetireVersion("a:1", force=True))
    fleet.submit(commands.StopStarts(version="a:1"))
    fleet.run(120)
    assert versions(fleet) == ["a:2"] and chat(fleet).reason.code is Code.VERSION_RETIRED


def test_a_count_of_zero_forgets_no_release_that_served_alone():
    fleet = deployed(4, 4, drain_s=0, max_unavailable=1)
    change(fleet, version="a:2")
    run_until(fleet, lambda: versions(fleet) == ["a:2"] * 3)
    change(fleet, replicas=0)
    fleet.run(5)
    change(fleet, version="a:3", replicas=4)
    assert chat(fleet).previous_release.version == "a:2"


def test_nor_a_first_release_that_had_only_just_come_up():
    fleet = deployed(2, 0, drain_s=0)
    change(fleet, replicas=2)
    run_until(fleet, lambda: versions(fleet) == ["a:1"] * 2)
    change(fleet, replicas=0)
    fleet.run(5)
    change(fleet, version="a:2", replicas=2)
    assert move(fleet, "rollback") is None


def test_the_rollback_of_a_canary_is_not_repeated_while_that_serves():
    fleet = deployed(6, 3, drain_s=0)
    for changes in {"version": "a:2"}, {"version": "a:3", "canary": 1}:
        change(fleet, **changes)
        fleet.run(30)
    assert move(fleet, "rollback") is None and move(fleet, "rollback").cause == "rolling_back"


@pytest.mark.parametrize("count", [0, 3])
def test_a_canary_does_not_bring_back_the_release_that_a_rollback_gave_up(count):
    fleet = deployed(6, 3, drain_s=0)
    for changes in {"version": "a:2"}, {"replicas": count}:
        change(fleet, **changes)
        fleet.run(30)
    assert move(fleet, "rollback") is None
    change(fleet, version="a:3", canary=1, replicas=3)
    fleet.run(60)
    assert versions(fleet) == ["a:1", "a:1", "a:3"]
