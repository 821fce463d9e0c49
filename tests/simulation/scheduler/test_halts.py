"""While a release's servers fail, the good release keeps the count. The halt clears once a retry serves."""

import json
from itertools import chain, pairwise, repeat
from pathlib import Path

import pytest
from msgspec import convert, to_builtins

from tests.support.policy.deployments import (
    LOAD_S,
    change,
    chat,
    deployed,
    end_servers,
    move,
    rival,
    rolled,
    run_until,
    versions,
)
from tests.support.policy.scheduling import TICK_S, Fleet, holding
from tests.support.simulation.small_rolls import simulate_small_roll
from weightline.policy.scheduler.deployments.rollout import Rollout
from weightline.records import commands
from weightline.records.deployments import Deployment
from weightline.records.machines import Duty
from weightline.records.reasons import Code
from weightline.records.reports import Phase
from weightline.records.starts import Start, StartSpec, State

STORED = json.loads(Path(__file__).with_name("deployments_of_0.6.0.json").read_text())


def halted(machines: int, replicas: int, gpus: int = 1, **limits: float) -> Fleet:
    """Servers of a:2 exit at once."""
    fleet = deployed(machines, replicas, gpus, drain_s=0, **limits)
    fleet.breaks = lambda start: start.spec.version == "a:2"
    change(fleet, version="a:2")
    run_until(fleet, lambda: chat(fleet).halted and versions(fleet) == replicas * ["a:1"], 30)
    return fleet


def crashed(machines: int, replicas: int) -> tuple[Fleet, list[str]]:
    """Servers of a:2 end after 30 s, and the good release has just come to serve."""
    fleet, names = rolled(machines, replicas, gpus=1)
    end_servers(fleet, {}, of_release_s=30)
    run_until(fleet, lambda: chat(fleet).halted and versions(fleet) == replicas * ["a:1"])
    return fleet, names


def mend(fleet: Fleet) -> None:
    fleet.breaks = lambda _: False


# Machines at fault


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize("life_s", [5, 50])
@pytest.mark.parametrize(("replicas", "broken"), [(1, 2), (2, 2), (3, 3), (4, 3)])
def test_machines_that_end_ready_servers_are_left_and_no_halt_shows(replicas, broken, life_s, fails_over):
    fleet, machines = rolled(replicas + broken + 1, replicas, gpus=1)
    end_servers(fleet, dict.fromkeys(machines[:broken], life_s))

    def check():
        assert not chat(fleet).needs_operator and not fleet.running("a:1")

    for _ in range(8):
        fleet.run(life_s + LOAD_S + 15, check)
        if fails_over:
            fleet.fail_over()
    assert versions(fleet) == replicas * ["a:2"]
    assert {start.machine for start in fleet.running()}.isdisjoint(machines[:broken])
    assert (chat(fleet).last_good, chat(fleet).reason) == (chat(fleet).spec, None)


@pytest.mark.parametrize("spare", [0, 1])
@pytest.mark.parametrize("lives_s", [[40, 40, 5], [40, 40, -5], [40, 5, 5]])
def test_a_machine_that_ends_one_server_late_and_the_next_soon_undoes_no_roll(lives_s, spare):
    fleet, machines = rolled(1 + spare, 1, gpus=2)
    limits_s: dict[str, float] = {}
    turns = chain(lives_s, repeat(1e9))

    def breaks(start: Start) -> bool:
        if start.machine == machines[0] and start.name not in limits_s:
            limits_s[start.name] = LOAD_S + next(turns)
        return fleet.age_s(start) > limits_s.get(start.name, 1e9)

    fleet.breaks, halts = breaks, []
    fleet.run(300, lambda: halts.append(chat(fleet).halted))
    assert (any(halts), halts[-1], versions(fleet)) == (not spare, False, ["a:2"])


def test_a_roll_that_halted_on_broken_machines_finishes_on_sound_ones_and_does_not_halt_again():
    fleet = deployed(9, 6, max_surge=3, drain_s=0)
    broken = {name for name in fleet.catalog.machines if not fleet.catalog.starts_on[name]}
    fleet.breaks = lambda start: start.machine in broken
    change(fleet, version="a:2")
    run_until(fleet, lambda: chat(fleet).halted)
    fleet.join("sound")
    run_until(fleet, lambda: not chat(fleet).halted, 30)
    halts = []
    fleet.run(300, lambda: halts.append(chat(fleet).halted))
    assert (any(halts), versions(fleet)) == (False, 6 * ["a:2"])


@pytest.mark.parametrize("remedy", ["mended", "room"])
def test_a_halt_whose_only_room_is_a_broken_machine_names_it_and_clears_by_itself(remedy):
    fleet = deployed(4, 3, drain_s=0)
    (broken,) = (name for name in fleet.catalog.machines if not fleet.catalog.starts_on[name])
    fleet.breaks, good = lambda start: start.machine == broken, fleet.running()
    change(fleet, version="a:2")
    fleet.run(400)
    assert chat(fleet).halted and fleet.running() == good
    assert f"only on {broken}, which may be at fault" in chat(fleet).reason.message
    mend(fleet) if remedy == "mended" else fleet.join("sound")
    run_until(fleet, lambda: versions(fleet) == 3 * ["a:2"], 90)


def test_a_release_that_has_left_bad_machines_is_the_one_to_go_back_to():
    fleet, machines = rolled(5, 2, gpus=2)
    end_servers(fleet, dict.fromkeys(machines[:2], 6))
    fleet.run(120)
    assert (len(fleet.running("a:2")), chat(fleet).reason) == (2, None)
    assert set(fleet.scheduler._faulty.shunned_by(fleet.running()[0])) == set(machines[:2])
    fleet.breaks = lambda start: start.spec.version == "a:3"
    change(fleet, version="a:3")
    fleet.run(60)
    assert (chat(fleet).halted, len(fleet.running("a:2"))) == (True, 2)


def test_three_unrelated_failures_are_no_loop_while_the_last_replacement_serves():
    assert not simulate_small_roll(3205)["halts"]


# The release at fault


@pytest.mark.parametrize("broken", range(3))
def test_one_broken_machine_does_not_bring_a_bad_release_back(broken):
    fleet, machines = rolled(6, 3, gpus=1)
    end_servers(fleet, {machines[broken]: 20}, of_release_s=20)
    run_until(fleet, lambda: chat(fleet).halted)
    fleet.run(150)

    def check():
        assert chat(fleet).halted and len(fleet.running("a:1")) == 3 and len(fleet.running("a:2")) <= 1

    fleet.run(600, check)


@pytest.mark.parametrize("surge", [1, 2])
def test_a_bad_releases_other_replicas_are_replaced_before_they_end(surge):
    fleet, _ = rolled(8, 6, gpus=2, max_surge=surge)
    while not chat(fleet).halted:
        fleet.run(150)
        youngest = sorted(fleet.running(), key=fleet.age_s)[:3]
        fleet.breaks = lambda start, ended=youngest: start.name in {each.name for each in ended}
        fleet.run(1)
    run_until(fleet, lambda: versions(fleet) == 6 * ["a:1"], 4 * (LOAD_S + 4))
    assert chat(fleet).halted and chat(fleet).reason.code is Code.BAD_RELEASE


def test_one_long_life_before_the_trouble_does_not_delay_the_halt_on_a_lone_machine():
    fleet, _ = rolled(1, 1, gpus=2)
    fleet.run(300)
    end_servers(fleet, {}, of_release_s=5)
    fleet.run(5 + 3 * (LOAD_S + 5))
    assert chat(fleet).halted


@pytest.mark.parametrize("event", ["silence", "death", "cordon", "zero", "retire", "retire good", "failover"])
def test_only_a_retry_that_serves_lifts_a_halt(event):
    fleet, machines = crashed(9, 2)

    def check():
        assert chat(fleet).halted

    if event in ("silence", "death"):
        fleet.silence(*machines[:2])
        fleet.run(5 if event == "silence" else 400, check)
        for machine in machines[:2] if event == "silence" else ():
            fleet.restore(machine)
    elif event == "cordon":
        fleet.submit(commands.SetDuty(tuple(machines[:2]), Duty.CORDONED))
    elif event == "zero":
        change(fleet, replicas=0)
        change(fleet, replicas=2)
    elif event == "failover":
        fleet.fail_over()
    else:
        version = "a:2" if event == "retire" else "a:1"
        assert fleet.submit(commands.RetireVersion(version, force=version == "a:1")).refusal is None
    fleet.run(200, check)
    assert len(fleet.running("a:1")) == 2


def test_time_in_which_nobody_heard_from_the_retry_is_no_proof():
    fleet, _ = crashed(6, 2)
    run_until(fleet, lambda: fleet.running("a:2"))
    (retry,) = fleet.running("a:2")
    mend(fleet)
    fleet.run(25)
    fleet.silence(retry.machine)
    fleet.run(14)
    fleet.restore(retry.machine)
    fleet.run(25)
    assert chat(fleet).halted


@pytest.mark.parametrize("seed", [1618, 1813])
def test_a_release_that_ends_under_traffic_after_long_lives_is_halted(seed):
    assert simulate_small_roll(seed)["halts"]


# Retries


def test_retries_come_one_at_a_time_ever_more_seldom_and_on_the_machines_with_the_fewest_failures():
    fleet = halted(8, 3)
    good, known = {start.name for start in fleet.running()}, set(fleet.ended)

    def check():
        assert {start.name for start in fleet.running()} == good and len(fleet.catalog.starts) <= 4

    fleet.run(400, check)
    retries = [start for name, start in fleet.ended.items() if name not in known]
    gaps = [round(later.created_at - earlier.created_at) for earlier, later in pairwise(retries)]
    assert gaps == sorted(gaps) and gaps[0] >= 16 and gaps[-1] <= 61 and len(retries) >= 7
    failures = chat(fleet).failed_on.values()
    assert len(failures) == 5 and max(failures) - min(failures) <= 1


@pytest.mark.parametrize("fails_over", [False, True])
def test_the_halt_clears_and_the_roll_finishes_once_a_retry_serves(fails_over):
    fleet = halted(6, 4)
    fleet.run(200)
    mend(fleet)
    if fails_over:
        fleet.fail_over()
    run_until(fleet, lambda: not chat(fleet).halted, 70)
    (retry,) = fleet.running("a:2")
    fleet.run(30)
    assert (versions(fleet), chat(fleet).reason) == (4 * ["a:2"], None)
    assert fleet.latest(retry).state is State.RUNNING


@pytest.mark.parametrize(("machines", "surge"), [(3, 1), (8, 0)])
@pytest.mark.parametrize("remedy", ["room", "setting it again"])
def test_a_retry_waits_before_it_takes_a_good_replicas_place_and_the_reason_says_so(machines, surge, remedy):
    fleet = halted(machines, 3, max_surge=surge, max_unavailable=1)
    good = fleet.running()
    fleet.run(240)
    assert list(fleet.catalog.starts.values()) == good
    reason = chat(fleet).reason
    assert reason.cause == "retry_waits" and ("free GPU" if surge else "max_surge") in reason.message
    mend(fleet)
    if remedy == "room":
        fleet.join("spare")
        change(fleet, max_surge=1)
    else:
        assert move(fleet, "rollback") is None
        change(fleet, version="a:2")
    run_until(fleet, lambda: versions(fleet) == 3 * ["a:2"], 45)


@pytest.mark.parametrize(("machines", "surge"), [(3, 1), (3, 0), (8, 0)])
@pytest.mark.parametrize("unavailable", [1, 3])
def test_retries_with_no_spare_room_take_one_place_ever_more_seldom_and_give_it_back(
    machines, surge, unavailable
):
    fleet, good = halted(machines, 3, max_surge=surge, max_unavailable=unavailable), []
    rival(fleet, 2)
    earlier = set(fleet.ended)
    fleet.run(2_400, lambda: good.append(len(fleet.running("a:1"))))
    tried = [s.created_at for n, s in fleet.ended.items() if n not in earlier and s.spec.version == "a:2"]
    assert len(tried) == 3 and tried[1] - tried[0] >= 600 and tried[2] - tried[1] >= 1_200
    assert min(good) == 2 and good.count(2) * TICK_S < 3 * 10 and good[-1] == 3
    mend(fleet)
    run_until(fleet, lambda: (versions(fleet), chat(fleet).reason) == (3 * ["a:2"], None), 2_400)


def test_retries_that_have_spare_room_never_take_a_good_replicas_place():
    fleet = halted(4, 3, max_surge=1, max_unavailable=1)
    good = fleet.running("a:1")
    fleet.run(1_000)
    assert fleet.running("a:1") == good


@pytest.mark.parametrize(("unavailable", "cause"), [(1, "no_retry"), (2, "retry_waits")])
def test_a_wider_retry_takes_two_places_only_if_max_unavailable_allows_it(unavailable, cause):
    fleet = deployed(1, 4, gpus=4, max_unavailable=2)
    fleet.breaks = lambda start: start.spec.version == "a:2"
    change(fleet, version="a:2", gpus=2)
    run_until(fleet, lambda: chat(fleet).halted and versions(fleet) == 4 * ["a:1"])
    change(fleet, max_unavailable=unavailable)
    good = []
    fleet.run(500, lambda: good.append(len(fleet.running("a:1"))))
    assert (min(good), good[-1], chat(fleet).reason.cause) == (4 if unavailable == 1 else 2, 4, cause)


def test_a_halted_group_on_a_full_fleet_is_retried():
    fleet = Fleet(0)
    fleet.upgrade_agents()
    for index in range(4):
        fleet.join(f"m{index}")
    fleet.publish("a:1", "a:2", "other:1")
    fleet.scale(StartSpec("a:1", machines=2), 2, max_unavailable=1)
    fleet.run(5)
    rival(fleet, 2)
    fleet.breaks = lambda start: start.spec.version == "a:2"
    change(fleet, version="a:2")
    fleet.run(500)
    assert chat(fleet).retry and sum(bool(start.group) for start in fleet.running("a:1")) == 2
    mend(fleet)
    run_until(fleet, lambda: sum(bool(start.group) for start in fleet.running("a:2")) == 2, 600)


def test_a_halt_says_that_a_retired_release_is_not_retried():
    fleet = halted(4, 2)
    assert fleet.submit(commands.RetireVersion("a:2")).refusal is None
    fleet.run(1)
    reason = chat(fleet).reason
    assert (reason.code, reason.cause) == (Code.BAD_RELEASE, "no_retry") and "retired" in reason.message


def test_a_halt_that_clears_after_an_outage_sets_no_sound_machine_aside():
    fleet = halted(6, 2, gpus=2)
    fleet.run(1_500)
    mend(fleet)
    run_until(fleet, lambda: versions(fleet) == 2 * ["a:2"], 90)
    assert not any(machine.set_aside_until for machine in fleet.catalog.machines.values())


def test_a_halt_between_its_retries_is_seldom_looked_at(monkeypatch):
    fleet, passes, advance = halted(6, 2), [], Rollout.advance
    fleet.run(200)
    monkeypatch.setattr(Rollout, "advance", lambda *given: passes.append(1) or advance(*given))
    fleet.run(60)
    assert 0 < len(passes) < 20


def test_a_halt_says_when_no_retry_can_have_room():
    fleet = halted(3, 2)
    (other,) = fleet.start("other:1")
    fleet.run(400)
    assert other.state is not State.REFUSED and versions(fleet) == 2 * ["a:1"]
    assert chat(fleet).reason.cause == "no_retry"


@pytest.mark.parametrize("gpus", [3, 8])
def test_a_retry_that_loads_does_not_hold_up_a_higher_count(gpus):
    fleet = halted(1, 1, gpus)
    mend(fleet)
    fleet.loads = lambda start: start.spec.version == "a:2"
    run_until(fleet, lambda: len(fleet.catalog.starts) == 2)
    change(fleet, replicas=min(6, gpus))
    fleet.run(2)
    assert versions(fleet) == min(6, gpus) * ["a:1"]


def test_a_halt_that_waits_for_room_says_so_and_gets_a_freed_gpu_before_a_later_start():
    fleet = halted(4, 2)
    others = fleet.start("other:1", 2)
    change(fleet, replicas=3)
    fleet.run(1)
    assert chat(fleet).reason.cause == "no_capacity" and "free GPU" in chat(fleet).reason.message
    fleet.submit(commands.StopStarts((others[0].name,)))
    fleet.report(others[0].machine, holding(fleet.latest(others[0]), Phase.EXITED))
    assert fleet.start("other:1")[0].state is State.REFUSED
    fleet.run(1)
    assert chat(fleet).reason == chat(fleet).why_halted


def test_a_good_release_that_fails_too_says_that_it_has_no_other_room():
    assert simulate_small_roll(3125, controls=True)["halts"]


# Records of earlier releases


@pytest.mark.parametrize("is_mended", [False, True])
@pytest.mark.parametrize("state", STORED)
def test_a_deployment_that_0_6_0_stored_opens_and_goes_on(state, is_mended):
    fleet, stored = deployed(6, 2), convert(STORED[state], Deployment)
    assert (stored.halted, stored.previous_release.version) == (state.startswith("halted"), "a:1")
    fleet.catalog.apply(stored)
    fleet.fail_over()
    fleet.breaks = lambda start: not is_mended and start.spec.version == "a:2" and fleet.age_s(start) > 30

    def check():
        """Nothing says how long its servers lasted, so the first retry must be steady."""
        assert chat(fleet).halted or not stored.halted

    fleet.run(600, check)
    fleet.run(60)
    assert (chat(fleet).halted, len(fleet.running("a:2" if is_mended else "a:1"))) == (not is_mended, 2)


def test_controllers_of_both_releases_work_out_the_same_etag():
    fleet, stored = deployed(6, 2), convert(STORED["halted"], Deployment)
    fleet.catalog.apply(stored)
    fleet.fail_over()
    change(fleet, min_ready_s=0.0, canary=None)
    assert chat(fleet).etag == stored.etag == "fc573c88cfd2736b"


@pytest.mark.parametrize("more", ["", "rollback standing failed_on has_served"], ids=["0.5.0", "0.6.0"])
def test_a_halt_outlasts_a_record_without_the_newer_fields(more):
    fleet, _ = crashed(4, 2)
    stored, why = to_builtins(chat(fleet)), chat(fleet).why_halted
    known = f"name spec replicas limits updated_at last_good previous failures crashes halted reason {more}"
    fleet.catalog.apply(convert({key: stored[key] for key in known.split() if key in stored}, Deployment))
    fleet.fail_over()
    fleet.run(200)
    assert (chat(fleet).halted, chat(fleet).reason, len(fleet.running("a:1"))) == (True, why, 2)
