"""A GPU on which servers keep failing is set aside, as is one that is cordoned, and the rest go on."""

from itertools import cycle, islice
from random import Random

import pytest
from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet
from weightline.policy.scheduler import faulty
from weightline.records import commands
from weightline.records.machines import Duty, Inventory
from weightline.records.reasons import Code
from weightline.records.starts import Start, StartSpec, State

TWO_MODELS = ("a:1", "b:1")


def fleet_of(machines: int, gpus: int = 4) -> Fleet:
    fleet = Fleet(machines, gpus)
    fleet.publish("a:1", "b:1", "c:1")
    return fleet


def ask(fleet: Fleet, count: int = 1, version: str = "a:1", **spec: object) -> list[Start]:
    starts = fleet.submit(commands.CreateStarts("key", StartSpec(version, **spec), count)).starts
    fleet.run(2)
    return list(map(fleet.latest, starts))


def stop(fleet: Fleet, starts: list[Start]) -> None:
    fleet.submit(commands.StopStarts(tuple(start.name for start in starts)))
    fleet.run(1)


def churn(fleet: Fleet, rounds: int, wait_s: float = 0, versions: tuple[str, ...] = ("a:1",)) -> None:
    """Fills every GPU, and empties them again. The versions take turns."""
    for version in islice(cycle(versions), rounds):
        starts = ask(fleet, sum(each.spec.gpus for each in fleet.catalog.machines.values()), version)
        fleet.run(wait_s)
        stop(fleet, starts)


def aside(fleet: Fleet) -> dict[str, object]:
    machines = fleet.catalog.machines.values()
    return {m.name: found for m in machines if (found := "all" if m.set_aside_until else m.set_aside_gpus)}


def blamed(fleet: Fleet) -> dict[str, object]:
    """With the GPUs that are only named. One model's failures lead to no more than that."""
    return {m.name: (*m.accused_gpus,) for m in fleet.catalog.machines.values() if m.accused_gpus} | aside(
        fleet
    )


def set_duty(fleet: Fleet, duty: Duty, *gpus: int, machine: str = "m0") -> commands.Outcome:
    return fleet.submit(commands.SetDuty((machine,), duty, gpus=gpus))


def on_bad_gpu(start: Start) -> bool:
    return start.machine == "m0" and 3 in start.gpus


@pytest.fixture
def struck() -> Fleet:
    """GPU 3 of m0 is set aside."""
    fleet = fleet_of(3)
    fleet.breaks = on_bad_gpu
    churn(fleet, 4, versions=TWO_MODELS)
    return fleet


@pytest.mark.parametrize("lives_s", [None, 3])
def test_a_bad_gpu_is_set_aside_and_named_although_leaders_change_and_the_rest_go_on(lives_s):
    fleet = fleet_of(3)
    fleet.breaks = lambda start: on_bad_gpu(start) and (not lives_s or fleet.age_s(start) > lives_s)
    for version in 4 * TWO_MODELS:
        churn(fleet, 1, wait_s=8, versions=(version,))
        fleet.fail_over()
        fleet.run(1)
    assert aside(fleet) == {"m0": (3,)}
    assert "GPU 3 of m0" in fleet.scheduler.notices(fleet.now)[0]
    assert sum(start.state is State.FAILED for start in fleet.ended.values()) <= 4
    assert [start.state for start in ask(fleet, 12)] == [State.RUNNING] * 11 + [State.REFUSED]


def test_a_machine_whose_only_free_gpu_is_bad_stays_in_use():
    fleet = fleet_of(2)
    starts = ask(fleet, 8)
    stop(fleet, list(filter(on_bad_gpu, starts)))
    fleet.breaks = on_bad_gpu
    for _ in range(3):
        ask(fleet)
    stop(fleet, [start for start in starts if start.machine == "m1"][:1])
    assert ask(fleet)[0].state is State.RUNNING
    assert not blamed(fleet), "so far, an outage would explain it as well"
    ask(fleet)
    assert not aside(fleet) and "GPU 3 of m0" in fleet.scheduler.notices(fleet.now)[0]
    ask(fleet, version="b:1")
    stop(fleet, [start for start in starts if start.machine == "m1"][1:2])
    ask(fleet, version="b:1")
    assert aside(fleet) == {"m0": (3,)}


@pytest.mark.parametrize(("machines", "gpus"), [(1, 4), (1, 8), (3, 4)])
def test_a_bad_gpu_is_named_under_a_deployment_that_fills_the_fleet_at_once(machines, gpus):
    fleet = fleet_of(machines, gpus)
    fleet.breaks = on_bad_gpu
    fleet.scale(StartSpec("a:1", 1), machines * gpus)
    fleet.run(60)
    assert not aside(fleet) and len(fleet.running()) == machines * gpus - 1
    assert "one model keeps failing on GPU 3 of m0 but" in fleet.scheduler.notices(fleet.now)[0]
    fleet.run(900)
    assert len(fleet.catalog.machines["m0"].strikes) <= 5 and len(fleet.running()) == machines * gpus - 1


BAD_MODELS = {
    "as a bad GPU would": lambda fleet, start, luck: on_bad_gpu(start),
    "as a broken machine would": lambda fleet, start, luck: start.machine == "m0",
    "in 30% of its starts": lambda fleet, start, luck: luck < 0.3,
    "in 80% of its starts": lambda fleet, start, luck: luck < 0.8,
    "after a random time": lambda fleet, start, luck: fleet.age_s(start) > 6 * luck,
    "every other half minute": lambda fleet, start, luck: fleet.launched_s[start.name] // 30 % 2 == 1,
}


@pytest.mark.parametrize("as_draft", [False, True])
@pytest.mark.parametrize("how", BAD_MODELS)
def test_however_one_model_fails_another_can_have_every_gpu(how, as_draft):
    """Its tags count as one, and so do the models that are started with it."""
    fleet, rng, luck = fleet_of(3), Random(0), {}
    fleet.publish("bad:1", "bad:2")
    fleet.breaks = lambda start: (
        start.spec.version != "c:1"
        and BAD_MODELS[how](fleet, start, luck.setdefault(start.name, rng.random()))
    )
    for version, bad in 6 * (("a:1", "bad:1"), ("b:1", "bad:2")):
        spec = {"version": version, "with_versions": {"draft": bad}} if as_draft else {"version": bad}
        stop(fleet, ask(fleet, 12, **spec))
        assert not any(machine.set_aside_gpus for machine in fleet.catalog.machines.values())
        assert not any(map(fleet.catalog.is_set_aside, fleet.catalog.machines))
    assert fleet.ended.keys() & luck.keys()
    assert [start.state for start in ask(fleet, 12, "c:1")] == 12 * [State.RUNNING]


def test_a_broken_machine_is_set_aside_for_the_model_that_fails_there_and_then_for_all():
    fleet = fleet_of(3)
    fleet.breaks = lambda start: start.machine == "m0"
    churn(fleet, 1)
    fleet.fail_over()
    fleet.run(1)
    assert fleet.scheduler.notices(fleet.now)[0].startswith("no starts of a go to m0 for ten minutes")
    starts = ask(fleet, 12)
    assert [start.state for start in starts] == 8 * [State.RUNNING] + 4 * [State.REFUSED]
    stop(fleet, starts)
    churn(fleet, 1, versions=("b:1",))
    assert fleet.scheduler.notices(fleet.now)[0].startswith("no starts go to m0 for ten minutes")
    assert ask(fleet, 1, "c:1", machine="m0")[0].state is State.REFUSED


def test_a_model_that_has_failed_on_good_gpus_before_blames_no_gpu_or_machine():
    fleet = fleet_of(2)
    fleet.breaks = lambda start: start.spec.version == "a:1"
    ask(fleet, 4, machine="m0")
    stop(fleet, ask(fleet, 4, "b:1", machine="m0"))
    fleet.breaks = lambda start: start.machine == "m0"
    for _ in range(3):
        ask(fleet, 4, machine="m0")
        ask(fleet, machine="m1")
        assert not blamed(fleet)


def test_a_gpu_that_has_failed_several_untried_releases_is_used_last_until_they_run_elsewhere():
    fleet = fleet_of(2)
    others = ask(fleet, 4, machine="m1")
    ask(fleet, 3, machine="m0")
    fleet.breaks = on_bad_gpu
    releases = [{"version": "b:1"}, {"version": "c:1"}, {"version": "c:1", "runtime": "checksum"}]
    for release in releases:
        assert ask(fleet, **release)[0].state is State.FAILED
    stop(fleet, others)
    assert not blamed(fleet) and fleet.scheduler._faulty.suspects(StartSpec("a:1", 1)) == ["m0"]
    for release in releases:
        ask(fleet, **release)
    assert aside(fleet) == {"m0": (3,)}


@pytest.mark.parametrize("lives_s", [None, 5])
@pytest.mark.parametrize("free_gpus", [1, 2, 9])
def test_a_release_that_breaks_while_its_old_servers_run_sets_nothing_aside(free_gpus, lives_s):
    """As when its runtime is edited. It works again in the end."""
    fleet = fleet_of(4)
    starts = ask(fleet, 16)
    stop(fleet, sorted(starts, key=lambda start: (start.gpus, start.machine))[:free_gpus])
    fleet.breaks = lambda s: (
        s.name not in {each.name for each in starts} and (not lives_s or fleet.age_s(s) > lives_s)
    )
    for _ in range(6):
        ask(fleet, free_gpus)
        fleet.run(6)
        assert not blamed(fleet)
    fleet.breaks = lambda _: False
    ask(fleet, max(1, free_gpus - 1))
    fleet.run(20)
    assert not blamed(fleet)


def test_old_servers_vouch_for_no_release_that_now_fails_on_many_machines():
    fleet = fleet_of(6, 1)
    (old,) = ask(fleet)
    fleet.breaks = lambda start: start.name != old.name
    for _ in range(5):
        ask(fleet, 5)
        assert not blamed(fleet)


def test_one_success_after_an_outage_proves_nothing_against_the_gpus_that_it_hit():
    fleet = fleet_of(3)
    starts = ask(fleet, 12)
    hit, spared = (
        [s for s in starts if s.gpus == (0,) and (s.machine == "m2") == m2] for m2 in (False, True)
    )
    stop(fleet, hit)
    fleet.breaks = lambda start: start.name not in {each.name for each in starts}
    for _ in range(3):
        ask(fleet, 2)
    fleet.breaks = lambda _: False
    stop(fleet, spared)
    assert ask(fleet)[0].machine == "m2" and not blamed(fleet)


def test_a_release_that_fails_on_one_kind_of_machine_sets_no_gpu_aside():
    fleet = fleet_of(1, 8)
    fleet.spec = replace(fleet.spec, labels={"gpu": "small"})
    fleet.join("small")
    ask(fleet, 7, "b:1", machine="small")
    fleet.breaks = lambda start: start.machine == "small" and start.spec.version == "a:1"
    churn(fleet, 6)
    assert not blamed(fleet)


def test_a_release_that_fails_at_random_sets_no_gpu_aside():
    fleet, fates = fleet_of(3), {}
    rng = fleet.scheduler._rng
    fleet.breaks = lambda start: fates.setdefault(start.name, rng.random() < 0.5)
    for _ in range(30):
        churn(fleet, 1)
        assert not any(machine.accused_gpus for machine in fleet.catalog.machines.values())


def test_at_most_a_third_of_the_gpus_are_set_aside(monkeypatch):
    monkeypatch.setattr(faulty, "WITNESSES_A_FAILURE", 0)
    fleet = fleet_of(3)
    fleet.breaks = lambda start: start.gpus[0] >= 2
    churn(fleet, 8, versions=TWO_MODELS)
    assert sum(len(machine.set_aside_gpus) for machine in fleet.catalog.machines.values()) == 4


@pytest.mark.parametrize("how", ["uncordon", "uncordon --gpu", "reboot", "a day", "restart"])
def test_a_gpu_that_is_set_aside_comes_back(struck, how):
    assert aside(struck) == {"m0": (3,)}
    if how.startswith("uncordon"):
        set_duty(struck, Duty.ACTIVE, *[3] * how.endswith("gpu"))
    struck.now += faulty.PROVEN_STRIKE_S * (how == "a day")
    for host_id in {"reboot": "12", "restart": "11"}.get(how, ""):
        struck.spec = replace(struck.spec, host_id=host_id)
        struck.silence("m0")
        struck.reboot("m0")
    struck.run(1)
    assert bool(aside(struck)) == (how == "restart")


def test_a_cordon_names_a_device_and_outlasts_the_machines_own():
    fleet = fleet_of(0)
    fleet.spec = replace(fleet.spec, gpus=2, gpu_indexes=(4, 6))
    fleet.join("m0")
    assert "it has 4, 6" in set_duty(fleet, Duty.CORDONED, 4, 1).refusal.message
    set_duty(fleet, Duty.CORDONED, 4)
    for duty in (Duty.DRAINING, Duty.ACTIVE):
        set_duty(fleet, duty)
    assert [start.gpus for start in ask(fleet, 2)] == [(1,), ()]
    set_duty(fleet, Duty.ACTIVE, 4)
    assert ask(fleet)[0].gpus == (0,)


def test_a_queued_start_leaves_a_gpu_that_is_cordoned_and_a_running_one_stays():
    fleet = fleet_of(1)
    (running,) = ask(fleet)
    fleet.stuck.add("m0")
    (queued,) = ask(fleet)
    set_duty(fleet, Duty.CORDONED, *running.gpus, *queued.gpus)
    fleet.stuck.clear()
    fleet.run(3)
    assert sorted(start.gpus for start in fleet.running()) == [(0,), (2,)]


def test_nobody_is_preempted_for_a_cordoned_gpu():
    fleet = fleet_of(1, 2)
    ask(fleet, 2, preemptible=True)
    set_duty(fleet, Duty.CORDONED, 0)
    assert ask(fleet, gpus=2, priority=5)[0].reason.code is Code.NO_CAPACITY
    assert ask(fleet, priority=5)[0].booked_gpus == (1,)


def test_a_roll_stops_no_replica_for_a_gpu_that_it_could_not_use_again():
    fleet = fleet_of(1, 2)
    fleet.scale(StartSpec("a:1", 1), 2)
    fleet.run(5)
    set_duty(fleet, Duty.CORDONED, 0, 1)
    fleet.scale(StartSpec("b:1", 1), 2, max_unavailable=1)
    fleet.run(60)
    assert len(fleet.running("a:1")) == 2


@pytest.mark.parametrize("gpu", range(4))
def test_a_roll_on_a_full_machine_passes_over_the_replica_on_a_cordoned_gpu(gpu):
    fleet = fleet_of(1)
    fleet.scale(StartSpec("a:1", 1), 4)
    fleet.run(5)
    set_duty(fleet, Duty.CORDONED, gpu)
    fleet.scale(StartSpec("b:1", 1), 4, max_unavailable=1)
    fleet.run(120)
    assert [start.gpus for start in fleet.running("a:1")] == [(gpu,)] and len(fleet.running("b:1")) == 3


def test_a_machine_with_a_failed_store_is_named_and_gets_no_starts_until_it_works():
    fleet = fleet_of(1)
    listing = Inventory("m0", fleet.catalog.machines["m0"].incarnation, 10**6, (), "/")
    fleet.scheduler.hear(replace(listing, partial=True, failure="Input/output error"), fleet.now)
    fleet.run(1)
    fleet.fail_over()
    fleet.run(1)
    assert "m0 answers only with errors (Input/output error)" in fleet.scheduler.notices(fleet.now)[0]
    assert ask(fleet)[0].state is State.REFUSED
    fleet.scheduler.hear(replace(listing, sequence=10**6 + 1), fleet.now)
    assert ask(fleet)[0].state is State.RUNNING and not fleet.scheduler.notices(fleet.now)
