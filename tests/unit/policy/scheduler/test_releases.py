"""What an operator can ask of a roll: `min_ready_s`, a canary, `promote` and `rollback`."""

import pytest

from tests.support.policy.deployments import change, chat, crash, deployed, move, rival, run_until, versions
from tests.support.policy.scheduling import Fleet
from weightline.records import commands
from weightline.records.deployments import RollLimits
from weightline.records.machines import Duty
from weightline.records.reasons import Code
from weightline.records.starts import StartSpec


def names(fleet: Fleet, version: str) -> set[str]:
    return {start.name for start in fleet.running(version)}


def with_canary(machines: int = 8, replicas: int = 4, canary: int = 1, **limits: float) -> Fleet:
    fleet = deployed(machines, replicas, drain_s=0, **limits)
    change(fleet, version="a:2", canary=canary)
    fleet.run(30)
    return fleet


def roll(fleet: Fleet, version: str, **changes: object) -> None:
    change(fleet, version=version, **changes)
    fleet.run(30)


def test_an_old_replica_goes_only_once_a_new_one_has_served_for_min_ready():
    fleet = deployed(4, 2, drain_s=0, min_ready_s=60)
    change(fleet, version="a:2")
    fleet.run(60)
    assert versions(fleet) == ["a:1", "a:1", "a:2"]
    fleet.run(60)
    assert versions(fleet) == ["a:1", "a:2", "a:2"] and not chat(fleet).has_arrived
    fleet.run(5)
    assert versions(fleet) == ["a:2", "a:2"] and chat(fleet).has_arrived


def test_min_ready_begins_again_after_a_failed_health_check_and_no_clock_shortens_it():
    fleet = deployed(2, 1, min_ready_s=60)
    roll(fleet, "a:2")
    fleet.unhealthy = names(fleet, "a:2")
    fleet.run(1)
    fleet.unhealthy, fleet.now = set(), fleet.now + 3_600
    fleet.run(58)
    assert fleet.running("a:1")
    fleet.run(4)
    assert not fleet.running("a:1")


def test_min_ready_goes_on_counting_when_the_same_controller_leads_again():
    fleet = deployed(2, 1, min_ready_s=40)
    roll(fleet, "a:2")
    fleet.scheduler.follow(fleet.catalog, fleet.now)
    fleet.scheduler.lead(2, fleet.now)
    fleet.run(12)
    assert versions(fleet) == ["a:2"]


@pytest.mark.parametrize("life_s", [40, 700])
def test_a_release_that_ends_within_min_ready_costs_no_good_replica(life_s):
    fleet = deployed(8, 4, min_ready_s=life_s + 5)
    good = names(fleet, "a:1")
    fleet.breaks = lambda start: start.spec.version == "a:2" and fleet.age_s(start) > life_s
    change(fleet, version="a:2")
    run_until(fleet, lambda: chat(fleet).halted, 3 * life_s + 10)
    assert names(fleet, "a:1") == good


@pytest.mark.parametrize("how", [{"min_ready_s": 600}, {"canary": 1}])
@pytest.mark.parametrize("gpus", [1, 2])
def test_a_release_that_was_given_up_goes_before_the_good_one(how, gpus):
    fleet = deployed(6, 4, gpus, drain_s=0, max_surge=1)
    roll(fleet, "a:2", **how)
    good = names(fleet, "a:1")
    change(fleet, version="a:3", min_ready_s=None)
    run_until(fleet, lambda: not fleet.running("a:2"))
    assert names(fleet, "a:1") == good


def test_min_ready_does_not_delay_a_higher_count_even_during_a_drain():
    fleet = deployed(8, 1, drain_s=0, min_ready_s=600)
    machine = fleet.running()[0].machine
    change(fleet, replicas=5)
    fleet.submit(commands.SetDuty((machine,), Duty.DRAINING))
    fleet.run(6)
    assert sum(start.machine != machine for start in fleet.running()) == 5
    fleet.run(590)
    assert [start.machine for start in fleet.running()].count(machine) == 1
    fleet.run(10)
    assert (len(fleet.running()), fleet.catalog.starts_on[machine]) == (5, {})


def test_min_ready_does_not_delay_a_drain_that_others_can_already_cover():
    fleet = deployed(8, 2, drain_s=0, min_ready_s=600)
    fleet.run(600)
    machine = fleet.running()[0].machine
    fleet.submit(commands.SetDuty((machine,), Duty.DRAINING))
    change(fleet, replicas=1)
    fleet.run(6)
    assert (len(fleet.running()), fleet.catalog.starts_on[machine]) == (1, {})


@pytest.mark.parametrize(("machines", "surge", "unavailable"), [(8, None, 0), (8, 0, 1), (5, 1, 2)])
def test_a_canary_moves_only_its_count_and_promote_keeps_its_servers(machines, surge, unavailable):
    fleet = with_canary(machines, 5, 2, max_surge=surge, max_unavailable=unavailable)
    rival(fleet, 0 if unavailable == 0 else 20)
    canaries = names(fleet, "a:2")
    fleet.fail_over()
    fleet.run(700)
    assert (len(canaries), names(fleet, "a:2"), len(fleet.running("a:1"))) == (2, canaries, 3)
    assert chat(fleet).has_arrived and chat(fleet).reason is None and len(fleet.ended) == 2
    assert move(fleet, "promote") is None
    fleet.run(60)
    assert versions(fleet) == 5 * ["a:2"] and canaries < names(fleet, "a:2")
    assert move(fleet, "promote").cause == "no_canary"


@pytest.mark.parametrize("lost", ["a:1", "a:2"])
def test_a_canary_keeps_its_share_through_losses_drains_and_changes_of_count(lost):
    fleet = with_canary(10)
    crash(fleet, fleet.running(lost)[0])
    fleet.run(10)
    fleet.submit(commands.SetDuty((fleet.running(lost)[0].machine,), Duty.DRAINING))
    for replicas in (4, 7, 2, 1, 0, 3):
        change(fleet, replicas=replicas)
        fleet.run(10)
        assert versions(fleet) == (replicas - 1) * ["a:1"] + min(1, replicas) * ["a:2"]
        assert len(fleet.catalog.starts) == replicas
    assert fleet.submit(commands.RetireVersion("a:1")).refusal.cause == "version_in_use"


def test_a_canary_grows_shrinks_and_changes_release_at_full_count():
    fleet = with_canary()

    def check():
        assert len(fleet.running()) >= 4

    for changes, expected in [
        ({"canary": 3}, ["a:1", "a:2", "a:2", "a:2"]),
        ({"canary": 2}, ["a:1", "a:1", "a:2", "a:2"]),
        ({"version": "a:2"}, ["a:1", "a:1", "a:2", "a:2"]),
        ({"version": "a:3", "canary": 1}, ["a:1", "a:1", "a:1", "a:3"]),
        ({"version": "a:2"}, 4 * ["a:2"]),
    ]:
        change(fleet, **changes)
        fleet.run(30, check)
        assert versions(fleet) == expected


def test_a_canary_that_fails_halts_and_comes_back_as_a_canary():
    fleet = with_canary()
    fleet.breaks = lambda start: start.spec.version == "a:2"
    fleet.run(30)
    assert (chat(fleet).halted, versions(fleet)) == (True, 4 * ["a:1"])
    assert move(fleet, "promote").cause == "halted"
    fleet.breaks = lambda _: False
    fleet.run(200)
    assert (chat(fleet).halted, versions(fleet)) == (False, ["a:1", "a:1", "a:1", "a:2"])


@pytest.mark.parametrize(("version", "moved"), [("a:2", 1), ("a:3", 5)])
def test_an_autoscaler_that_puts_back_what_it_read_promotes_no_canary(version, moved):
    fleet = with_canary()
    fleet.scale(version, 5, drain_s=0)
    fleet.run(30)
    assert versions(fleet) == (5 - moved) * ["a:1"] + moved * [version]


def test_a_canary_needs_a_release_to_run_beside():
    fleet = deployed(2, 2)
    for name in ("chat", "new"):
        command = commands.SetDeployment(name, StartSpec("a:1"), 2, RollLimits(), canary=1)
        assert fleet.submit(command).refusal.cause == "no_previous_release"
    assert chat(fleet).canary is None and "new" not in fleet.catalog.deployments


def test_a_rollback_restores_the_whole_release_but_not_the_count_and_a_second_undoes_it():
    fleet = deployed(4, 2, gpus=2, drain_s=0)
    first = chat(fleet).spec
    assert move(fleet, "rollback").cause == "no_previous_release"
    roll(fleet, "a:2", gpus=2, replicas=3)
    fleet.run(700)
    second = chat(fleet).spec
    for expected in (first, second):
        assert move(fleet, "rollback") is None
        fleet.run(30)
        assert [start.spec for start in fleet.running()] == 3 * [expected]


@pytest.mark.parametrize("moved", [0, 2])
def test_a_second_rollback_undoes_one_that_came_in_the_middle_of_a_roll(moved):
    fleet = deployed(6, 3, drain_s=0, max_surge=1)
    roll(fleet, "a:2")
    change(fleet, version="a:3")
    run_until(fleet, lambda: versions(fleet).count("a:3") == moved)
    assert move(fleet, "rollback") is None
    fleet.run(30)
    assert versions(fleet) == 3 * ["a:2"] and chat(fleet).previous_release.version == "a:3"
    assert move(fleet, "rollback") is None and chat(fleet).spec.version == "a:3"
    change(fleet, version="other:1")
    assert chat(fleet).last_good.version == "a:2", (
        "a halt would fall back to a release that never served alone"
    )


@pytest.mark.parametrize("how", ["rollback", "version"])
def test_going_back_in_the_middle_of_a_roll_keeps_to_min_ready(how):
    fleet = deployed(6, 3, drain_s=0, max_surge=2, min_ready_s=20)
    change(fleet, version="a:2")
    run_until(fleet, lambda: versions(fleet).count("a:1") == 1)
    change(fleet, version="a:1") if how == "version" else move(fleet, how)
    for _ in range(240):
        fleet.run(0.25)
        assert sum(fleet.age_s(start) >= 19 for start in fleet.running()) >= 3
    assert versions(fleet) == 3 * ["a:1"]


def test_a_rollback_ends_a_canary_or_a_halt_and_touches_no_good_replica():
    fleet = with_canary()
    for _ in ("canary", "halt"):
        good = names(fleet, "a:1")
        assert move(fleet, "rollback") is None
        fleet.run(10)
        assert versions(fleet) == 4 * ["a:1"] and good <= names(fleet, "a:1")
        assert chat(fleet).has_arrived and (chat(fleet).canary, chat(fleet).previous_release) == (None, None)
        fleet.breaks = lambda start: start.spec.version == "a:3"
        roll(fleet, "a:3")


def test_the_previous_release_outlasts_any_number_that_never_served():
    fleet = deployed(4, 1, drain_s=0)
    roll(fleet, "a:2")
    for number in range(30):
        change(fleet, labels={"typo": str(number)})
    assert chat(fleet).previous_release == StartSpec("a:2", 1) and len(chat(fleet).earlier) <= 12
    move(fleet, "rollback")
    fleet.run(700)
    assert chat(fleet).previous_release == StartSpec("a:1", 1)


def test_a_release_that_was_fallen_back_from_is_not_the_previous_one():
    fleet = deployed(6, 2, drain_s=0)
    roll(fleet, "a:2")
    fleet.breaks = lambda start: start.spec.version == "a:2"
    run_until(fleet, lambda: chat(fleet).halted)
    roll(fleet, "a:3")
    fleet.run(700)
    assert chat(fleet).previous_release.version == "a:1"


def test_a_rollback_to_a_retired_version_is_refused():
    fleet = deployed(4, 1)
    roll(fleet, "a:2")
    fleet.submit(commands.RetireVersion("a:1"))
    assert move(fleet, "rollback").code is Code.VERSION_RETIRED and chat(fleet).spec.version == "a:2"
