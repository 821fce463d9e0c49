"""While a trial shows whether machines or the release end ready servers, the good release takes over."""

from collections.abc import Callable
from itertools import chain, repeat

import pytest
from msgspec import convert, to_builtins

from tests.policy.scheduler.test_small_deployments import change, chat, deployed
from tests.simulation.small_rolls import simulate_small_roll
from tests.support.scheduling import Fleet, holding
from weightline.policy.scheduler.faulty import set_aside
from weightline.records import commands
from weightline.records.deployments import Deployment
from weightline.records.machines import Duty
from weightline.records.reports import Phase
from weightline.records.starts import Start, State

LOAD_S = 10


def rolled(machines: int, replicas: int, gpus: int, **limits: float) -> tuple[Fleet, list[str]]:
    """Also returns the machines, those with replicas first."""
    fleet = deployed(machines, replicas, gpus=gpus, drain_s=0, **limits)
    change(fleet, version="a:2")
    fleet.run(8 * replicas)
    assert chat(fleet).last_good == chat(fleet).spec
    fleet.loads = lambda start: fleet.age_s(start) < LOAD_S
    hosts = sorted(start.machine for start in fleet.running())
    return fleet, list(dict.fromkeys([*hosts, *fleet.catalog.machines]))


def end_servers(fleet: Fleet, lives_s: dict[str, float], of_release_s: float = 1e9) -> None:
    """From now on, a ready server ends after its machine's time or its release's."""
    began_s = fleet.elapsed_s
    fleet.breaks = lambda start: (
        start.state is State.RUNNING
        and min(fleet.age_s(start) - LOAD_S, fleet.elapsed_s - began_s)
        > min(lives_s.get(start.machine, 1e9), of_release_s if start.spec.version == "a:2" else 1e9)
    )


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize("life_s", [5, 50])
@pytest.mark.parametrize(("replicas", "broken"), [(1, 2), (2, 2), (3, 3), (4, 3)])
def test_machines_that_end_ready_servers_are_left_and_the_release_stays(replicas, broken, life_s, fails_over):
    fleet, machines = rolled(replicas + broken + 1, replicas, gpus=1)
    end_servers(fleet, dict.fromkeys(machines[:broken], life_s))
    for _ in range(8):
        fleet.run(life_s + LOAD_S + 15)
        assert not chat(fleet).halted
        if fails_over:
            fleet.fail_over()
    fleet.run(3 * (life_s + LOAD_S))
    assert len(fleet.running("a:2")) == len(fleet.running()) == replicas
    assert {start.machine for start in fleet.running()}.isdisjoint(machines[:broken])
    assert chat(fleet).last_good == chat(fleet).spec and not chat(fleet).needs_operator


@pytest.mark.parametrize("life_s", [50, 200])
def test_the_only_machine_may_end_several_replicas_after_a_long_time(life_s):
    fleet, machines = rolled(1, 3, gpus=8)
    end_servers(fleet, {machines[0]: life_s})
    for _ in range(8 * life_s):
        fleet.run(1)
        assert not chat(fleet).needs_operator


@pytest.mark.parametrize("broken", range(3))
def test_one_broken_machine_does_not_bring_a_bad_release_back(broken):
    fleet, machines = rolled(6, 3, gpus=1)
    end_servers(fleet, {machines[broken]: 20}, of_release_s=20)
    while not chat(fleet).trial:
        fleet.run(0.25)
    known = {*fleet.catalog.starts, *fleet.ended}
    fleet.run(150)
    later = [start for start in (fleet.catalog.starts | fleet.ended).values() if start.name not in known]
    assert chat(fleet).halted and all(start.spec.version == "a:1" for start in later)


@pytest.mark.parametrize("surge", [1, 2])
def test_a_bad_releases_other_replicas_are_replaced_before_the_verdict(surge):
    fleet, _ = rolled(8, 6, gpus=2, max_surge=surge)
    while not chat(fleet).trial:
        fleet.run(150)
        youngest = sorted(fleet.running(), key=fleet.age_s)[:3]
        fleet.breaks = lambda start, ended=youngest: start.name in {each.name for each in ended}
        fleet.run(1)
    fleet.run(4 * (LOAD_S + 4))
    assert chat(fleet).trial and (len(fleet.running("a:1")), fleet.running("a:2")) == (6, [])
    assert chat(fleet).needs_operator and chat(fleet).reason.cause == "on_trial"
    fleet.run(250)
    assert chat(fleet).halted and chat(fleet).reason == chat(fleet).rollback


@pytest.mark.parametrize("ends", ["loading", "ready"])
def test_a_short_trial_does_not_hold_up_a_higher_count(ends):
    fleet = deployed(1, 1, gpus=8)
    fleet.loads = lambda start: start.spec.version == "a:1" and fleet.age_s(start) < 100
    fleet.breaks = lambda start: start.spec.version == "a:2" and (ends == "loading" or fleet.age_s(start) > 8)
    change(fleet, version="a:2")
    while not (chat(fleet).trial and chat(fleet).trial.replica):
        fleet.run(0.25)
    change(fleet, replicas=6)
    fleet.run(1)
    assert chat(fleet).trial and len(fleet.catalog.starts) == 6


@pytest.mark.xfail(
    strict=True, reason="two_machines_kill_ready_servers: the rollback holds until the trial ends"
)
def test_two_machines_that_end_ready_servers_never_show_a_halt():
    fleet, machines = rolled(5, 2, gpus=1)
    end_servers(fleet, dict.fromkeys(machines[:2], 5))
    for _ in range(100):
        fleet.run(1)
        assert not chat(fleet).needs_operator


@pytest.mark.parametrize("life_s", [2, LOAD_S + 2])
@pytest.mark.parametrize("at_fault", ["machine", "release"])
def test_a_smaller_releases_own_replicas_make_room_for_the_trial(at_fault, life_s):
    fleet = deployed(3, 2, gpus=2, width=2, max_surge=2)
    old = set(fleet.catalog.starts)
    fleet.loads = lambda start: fleet.age_s(start) < LOAD_S
    fleet.breaks = lambda start: (
        start.name not in old
        and fleet.age_s(start) > life_s + sum(start.gpus) / 2
        and (at_fault == "machine" or start.spec.version == "a:2")
    )
    change(fleet, version="a:2", gpus=1)
    fleet.run(60)
    assert chat(fleet).halted == (at_fault == "release")


@pytest.mark.parametrize("event", ["silence", "death", "cordon", "zero", "retire"])
def test_only_the_good_releases_failure_lifts_a_halt_that_has_been_shown(event):
    fleet, machines = rolled(4, 2, gpus=2)
    end_servers(fleet, {}, of_release_s=30)
    while not chat(fleet).needs_operator:
        fleet.run(0.25)
    fleet.run(LOAD_S + 5)
    assert chat(fleet).trial

    def check():
        assert chat(fleet).needs_operator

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
    else:
        assert fleet.submit(commands.RetireVersion("a:2", force=False)).refusal is None
    fleet.run(60, check)
    assert chat(fleet).halted and len(fleet.running("a:1")) == 2


def test_a_moment_of_silence_does_not_make_the_halt_of_a_good_release_final():
    fleet, machines = rolled(5, 2, gpus=1)
    end_servers(fleet, dict.fromkeys(machines[:2], 30))
    while not chat(fleet).needs_operator:
        fleet.run(0.25)
    fleet.silence(*machines[:2])
    fleet.run(5)
    for machine in machines[:2]:
        fleet.restore(machine)
    fleet.run(200)
    assert not chat(fleet).needs_operator and len(fleet.running("a:2")) == 2


def test_a_release_that_has_been_cleared_is_no_crash_loop():
    fleet, machines = rolled(5, 2, gpus=2)
    end_servers(fleet, dict.fromkeys(machines[:2], 6))
    fleet.run(120)
    assert (len(fleet.running("a:2")), chat(fleet).reason) == (2, None)
    fleet.breaks = lambda start: start.spec.version == "a:3"
    change(fleet, version="a:3")
    fleet.run(60)
    assert (chat(fleet).halted, len(fleet.running("a:2"))) == (True, 2)


def test_a_queued_replica_does_not_move_to_a_machine_that_took_the_blame():
    fleet, machines = rolled(5, 2, gpus=2)
    end_servers(fleet, dict.fromkeys(machines[:2], 6))
    fleet.run(120)
    assert set(fleet.scheduler._deployments.shunned_by(fleet.running()[0])) == set(machines[:2])


@pytest.mark.parametrize("seed", [1618, 1813])
def test_the_machine_that_can_give_a_verdict_soonest_is_tried_first(seed):
    assert simulate_small_roll(seed)["halts"]


def suspended(machines: int, replicas: int, broken: bool) -> tuple[Fleet, list[str]]:
    """Servers end after 30 s, and the good release has just come to serve."""
    fleet, names = rolled(machines, replicas, gpus=1)
    end_servers(fleet, dict.fromkeys(names[:replicas] if broken else (), 30), 1e9 if broken else 30)
    while not chat(fleet).needs_operator:
        fleet.run(0.25)
    fleet.run(LOAD_S + 5)
    return fleet, names


@pytest.mark.parametrize("event", ["retire", "set aside"])
def test_no_other_news_lifts_a_halt_that_has_been_shown(event):
    fleet, machines = suspended(9, 2, broken=False)
    if event == "retire":
        fleet.submit(commands.RetireVersion("a:1", force=True))
    for machine in machines[:2] if event == "set aside" else ():
        set_aside(fleet.scheduler._cache, machine)
    fleet.run(20)
    assert chat(fleet).needs_operator and len(fleet.running("a:1")) == 2


def test_a_trial_leaves_idle_gpus_to_others():
    fleet, _ = suspended(4, 3, broken=False)
    started = fleet.start("other:1")
    assert chat(fleet).trial and not chat(fleet).room_due and started[0].state is not State.REFUSED


def test_time_in_which_nobody_heard_from_the_replica_is_no_proof():
    fleet, machines = suspended(6, 2, broken=True)
    fleet.silence(*machines[:2])
    fleet.run(60)
    for machine in machines[:2]:
        fleet.restore(machine)
    fleet.commit()
    assert not chat(fleet).halted


def test_a_machines_latest_server_sets_the_length_of_its_trial():
    fleet = deployed(5, 2, gpus=2, max_surge=2, drain_s=0)
    machines = [start.machine for start in fleet.running()]
    fleet.submit(commands.SetDuty(tuple(fleet.catalog.machines.keys() - machines), Duty.CORDONED))
    change(fleet, version="a:2")
    fleet.breaks = lambda start: start.spec.version == "a:2" and fleet.age_s(start) > 4
    fleet.run(6)
    fleet.breaks = lambda start: fleet.age_s(start) > 30 + 2 * machines.index(start.machine)
    fleet.run(90)
    assert not chat(fleet).halted


def test_a_shown_halt_outlasts_a_leader_that_drops_new_fields():
    fleet, _ = suspended(4, 2, broken=False)
    stored = to_builtins(chat(fleet))
    known = "name spec replicas limits updated_at last_good previous failures crashes rounds halted reason"
    fleet.catalog.apply(convert({key: stored[key] for key in known.split() if key in stored}, Deployment))
    fleet.fail_over()
    fleet.run(25)
    assert chat(fleet).halted and chat(fleet).reason.cause is None
    assert not fleet.running("a:2")


def run_until(fleet: Fleet, is_done: Callable[[], bool]) -> None:
    while not is_done():
        assert fleet.elapsed_s < 600
        fleet.run(0.25)


def end_servers_after(fleet: Fleet, lives_s: dict[str, list[float]]) -> None:
    """Each machine ends its servers after these times of being ready, and then after the first again."""
    limits_s: dict[str, float] = {}
    turns = {machine: chain(lives, repeat(lives[0])) for machine, lives in lives_s.items()}

    def breaks(start: Start) -> bool:
        if start.machine in turns and start.name not in limits_s:
            limits_s[start.name] = LOAD_S + next(turns[start.machine])
        return fleet.age_s(start) > limits_s.get(start.name, 1e9)

    fleet.breaks = breaks


LIKE_A_BAD_RELEASE = pytest.mark.xfail(
    strict=True, reason="short_life_cuts_a_trial: a release that dies under traffic looks the same"
)


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize(
    ("replicas", "lives_s"),
    [
        (1, [[40, 40, 5]]),
        (1, [[40, 40, -5]]),
        (2, [[40, 5], [40, 40]]),
        (2, [[5], [40]]),
        pytest.param(1, [[40, 5, 5]], marks=LIKE_A_BAD_RELEASE),
    ],
)
def test_a_short_life_does_not_cut_the_trial_of_a_machine_whose_servers_lasted_longer(
    replicas, lives_s, fails_over
):
    fleet, machines = rolled(replicas, replicas, gpus=2)
    end_servers_after(fleet, dict(zip(machines, lives_s, strict=False)))
    run_until(fleet, lambda: chat(fleet).trial is not None)
    if fails_over:
        fleet.fail_over()
    run_until(fleet, lambda: chat(fleet).trial is None)
    assert not chat(fleet).halted


def test_one_long_life_before_the_trouble_does_not_delay_the_halt_on_a_lone_machine():
    fleet, _ = rolled(1, 1, gpus=2)
    fleet.run(300)
    end_servers(fleet, {}, of_release_s=5)
    fleet.run(5 + 3 * (LOAD_S + 5) + 15)
    assert chat(fleet).halted


def short_of_room() -> tuple[Fleet, tuple[Start, ...]]:
    """The count of a halt on trial rises when other starts have taken all free GPUs."""
    fleet, _ = suspended(4, 2, broken=False)
    others = fleet.start("other:1", 2)
    change(fleet, replicas=3)
    fleet.run(1)
    return fleet, others


def test_a_halt_on_trial_says_that_it_waits_for_room():
    fleet, _ = short_of_room()
    assert chat(fleet).reason.cause == "on_trial" and "free GPU" in chat(fleet).reason.message


def test_a_halt_on_trial_gets_a_freed_gpu_before_a_later_start():
    fleet, others = short_of_room()
    fleet.submit(commands.StopStarts((others[0].name,)))
    fleet.report(others[0].machine, holding(fleet.latest(others[0]), Phase.EXITED))
    assert fleet.start("other:1")[0].state is State.REFUSED
    fleet.run(1)
    assert chat(fleet).trial and "free GPU" not in chat(fleet).reason.message


def test_a_halt_on_trial_says_that_it_waits_for_a_silent_machine():
    fleet, _ = suspended(4, 2, broken=False)
    fleet.silence(machine := chat(fleet).trial.machine)
    fleet.run(1)
    assert f"{machine} is silent" in chat(fleet).reason.message
