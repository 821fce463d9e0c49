import msgspec
import pytest

from tests.support.policy.planning import GB, Bench
from weightline.policy.planner.caching.budget import Budget
from weightline.records.custody import CustodyReport
from weightline.records.demand import Demand
from weightline.records.machines import Duty
from weightline.records.reasons import Code
from weightline.records.reports import Report


def busy_model(machines=40, **settings):
    bench = Bench(machines, **settings)
    bench.publish("a:1")
    for name in bench.state.machines:
        bench.hold(name, "a:1")
    bench.make_popular("a:1", 30, replicas=12)
    # Fetches that starts wait for earn the credit that warming spends.
    bench.publish("cold:1")
    for start in bench.start("cold:1", 10):
        bench.stop(start)
    bench.step()
    return bench


def test_a_release_of_a_busy_model_is_warmed_and_one_of_an_idle_model_is_not():
    bench = busy_model()
    bench.publish("a:2")
    bench.publish("b:1")
    bench.step(10)
    assert len(bench.fetching("a:2")) >= 3
    assert not bench.fetching("b:1")


def test_warm_0_makes_no_copies_ahead_of_the_first_start():
    bench = busy_model()
    bench.publish("a:2", warm=0)
    for _ in range(10):
        bench.make_popular("a:1", 3)
        bench.step()
        assert not bench.fetching("a:2")


def test_releases_that_nobody_starts_stop_being_warmed():
    bench = busy_model(disk=10_000 * GB, warming_writes_per_day=100.0)
    made = []
    for tag in range(2, 40):
        bench.publish(f"a:{tag}")
        bench.step(10)
        made.append(len(bench.fetching(f"a:{tag}")))
        bench.finish(f"a:{tag}")
        bench.make_popular("a:1", 3)
    assert made[0] >= 3
    assert sum(made[-10:]) == 0


def test_warming_never_evicts_something_worth_more():
    bench = Bench(6, disk=10 * GB)
    bench.publish("a:1")
    bench.publish("b:1")
    for name in bench.state.machines:
        bench.hold(name, "a:1")
    bench.make_popular("a:1", 200, replicas=60)
    bench.make_popular("b:1", 2)
    bench.step()
    assert not bench.fetching("b:1")


def test_warming_gives_up_its_link_to_a_start():
    bench = Bench(1)
    bench.publish("a:1", warm=1)
    bench.publish("b:1")
    bench.step()
    assert bench.wants["m0"].fetch == ("a:1",)
    bench.start("b:1")
    bench.step()
    assert bench.wants["m0"].fetch == ("b:1",)
    bench.finish("b:1")
    bench.step(2)
    assert bench.wants["m0"].fetch == ("a:1",)


def test_retired_copies_are_evicted_first_and_asked_for_ones_are_not_listed():
    bench = Bench(1)
    bench.publish("plain:1")
    bench.publish("retired:1")
    bench.hold("m0", "plain:1", "retired:1")
    bench.amend("retired:1", retired=True)
    bench.step()
    assert bench.wants["m0"].evict == ("retired:1",)
    bench.publish("asked:1", warm=1)
    bench.step()
    bench.finish("asked:1")
    assert bench.wants["m0"].evict == ("retired:1",) and bench.wants["m0"].warmed == ("asked:1",)


@pytest.mark.parametrize("by_0_3_0", [False, True])
def test_history_survives_a_restart(by_0_3_0):
    before, after = Bench(1), Bench(1, lead=False, memory=15 * GB)
    for bench in (before, after):
        bench.publish("busy:1")
        bench.publish("idle:1")
        bench.hold("m0", "idle:1", "busy:1")
    before.make_popular("busy:1", 20)
    stored = msgspec.json.encode(before.planner.demand(before.now))
    if by_0_3_0:
        stored = b"""{"type": "demand", "name": "demand", "at": 5.0, "waves": {"busy": 19.3}, "releases": 1.0,
            "large_waves": {"busy": 0.0}, "shares": {"busy:1": 1.0}, "wave_sizes": [19.3]}"""
    after.apply(msgspec.json.decode(stored, type=Demand))
    after.planner.lead(after.now)
    after.step()
    assert after.wants["m0"].reread == ("busy:1",)


@pytest.mark.parametrize(("step_s", "waited_s", "copies"), [(86_400, 10, 1), (-86_400, 4_000, 0)])
def test_a_request_lapses_after_an_hour_whatever_the_wall_clock_does(step_s, waited_s, copies):
    bench = Bench(1)
    bench.planner.set_usable("m0", False)
    bench.publish("a:1", warm=1)
    bench.step()
    bench.clock_error += step_s
    bench.step(step_s + waited_s)
    bench.planner.set_usable("m0", True)
    bench.planner.demand(bench.now)
    bench.step()
    assert len(bench.fetching("a:1")) == copies


def test_an_operators_request_is_met_once_across_racks():
    bench = Bench(12, racks=3)
    bench.publish("a:1", warm=3)
    bench.step()
    chosen = bench.fetching("a:1")
    assert len({bench.state.machines[name].spec.rack for name in chosen}) == len(chosen) == 3
    bench.finish("a:1")
    bench.drop(min(chosen), "a:1")
    bench.step(100)
    assert not bench.fetching("a:1")


def test_a_large_request_is_begun_over_several_calls_and_in_full():
    bench = Bench(1500)
    bench.publish("a:1", warm=1200)
    begun = []
    for _ in range(30):
        bench.step()
        begun.append(len(bench.fetching("a:1")))
    assert 0 < begun[0] < 400
    assert begun[-1] == 1200


def test_kept_copies_are_protected_replaced_and_released():
    bench = Bench(3, disk=15 * GB)
    bench.publish("a:1", keep=2)
    bench.publish("b:1")
    bench.step()
    bench.finish("a:1")
    kept = {name for name, wants in bench.wants.items() if wants.protect == ("a:1",)}
    assert len(kept) == 2
    first, second = bench.start("b:1", 2)
    assert first.machine not in kept and second.code is Code.NO_DISK_SPACE
    bench.stop(first)
    bench.drop(min(kept), "a:1")
    bench.step()
    bench.step(2)
    assert len(bench.fetching("a:1")) == 1
    bench.amend("a:1", keep=0)
    bench.step()
    assert not any(wants.protect or wants.fetch for wants in bench.wants.values())


def test_the_last_copies_of_a_broken_origin_are_protected():
    bench = Bench(6)
    bench.publish("a:1")
    for name in bench.state.machines:
        bench.hold(name, "a:1")
    bench.amend("a:1", origin_broken=True)
    bench.step()
    protected = [wants for wants in bench.wants.values() if "a:1" in wants.protect]
    assert len(protected) == 3
    assert not any("a:1" in wants.evict for wants in protected)


def test_a_roll_warms_the_machines_that_it_names():
    bench = Bench(4)
    bench.publish("a:1")
    bench.publish("a:2")
    bench.occupy("m1", "a:1", 8)
    bench.planner.warm_on("a:2", ["m1", "m2"])
    bench.step()
    assert bench.fetching("a:2") == {"m1", "m2"}
    bench.planner.warm_on("a:2", [])
    bench.step()
    assert not bench.fetching("a:2")


def test_fetching_ahead_spares_the_copies_that_an_operator_asked_for():
    bench = Bench(30, disk=10 * GB)
    bench.publish("asked:1", warm=20)
    bench.publish("a:1")
    bench.step()
    bench.finish("asked:1")
    for _ in range(8):
        bench.start("a:1")
        bench.step(0.5)
    used = {start.machine for start in bench.state.starts.values()}
    assert bench.fetching("a:1") - used
    assert not any(bench.held(name) for name in bench.fetching("a:1") - used)


@pytest.mark.parametrize("slip", [{"labels": {"gpu": "h1000"}}, {"runtime": "vlm"}, {"gpus": 80}])
def test_a_request_that_no_machine_could_run_does_not_turn_off_warming(slip):
    bench = busy_model()
    assert bench.start("a:1", **slip)[0].message
    bench.publish("a:2")
    assert bench.start("a:2", **slip)[0].message
    bench.step(10)
    assert len(bench.fetching("a:2")) >= 3


def test_the_last_copy_of_a_broken_origin_is_protected_on_a_draining_machine_until_others_have_it():
    bench = Bench(5)
    bench.publish("a:1", origin_broken=True)
    bench.apply(msgspec.structs.replace(bench.state.machines["m0"], duty=Duty.DRAINING))
    bench.planner.set_usable("m0", False)
    bench.hold("m0", "a:1")
    bench.step()
    rescuers = bench.fetching("a:1")
    assert len(rescuers) == 3 and bench.wants["m0"].protect == ("a:1",)
    bench.finish("a:1")
    bench.amend("a:1", retired=True)
    bench.step()
    assert {name for name, wants in bench.wants.items() if wants.protect} == rescuers


def guesses_allowed(budget, host, version, in_burst):
    count = 0
    while budget.allows(GB, 0.0, in_burst):
        budget.guessed(host, version, GB, in_burst, False)
        count += 1
    return count


def test_what_bursts_earn_is_for_bursts_alone():
    def after(earning, in_burst):
        planner = Bench(10).planner
        budget, host, version = Budget(100.0, planner._fleet), object(), object()
        for _ in range(earning):
            assert budget.allows(GB, 0.0, True)
            budget.guessed(host, version, GB, True, False)
            budget.used(host, version, 0)
        return guesses_allowed(budget, host, version, in_burst)

    assert after(50, in_burst=True) >= after(0, in_burst=True) + 30
    assert after(50, in_burst=False) == after(0, in_burst=False) > 0


@pytest.mark.parametrize(("reserve_gb", "is_warmed"), [(1, True), (3, False)])
def test_a_forecast_leaves_the_reserve_alone_and_an_operator_need_not(reserve_gb, is_warmed):
    bench = busy_model(disk=22 * GB, warming_writes_per_day=100.0)
    for name in bench.state.machines:
        bench.occupy(name, "a:1", 0)
        bench.planner.heard(
            Report(name, 1, 1, 0, 0, custody=CustodyReport(reserve_bytes=reserve_gb * GB)), bench.now
        )
    bench.publish("a:2")
    bench.step(10)
    bench.publish("b:1", warm=2)
    bench.hold("m0", "b:1")
    bench.step()
    assert bool(bench.fetching("a:2")) == is_warmed and bench.fetching("b:1")
    assert {version for wants in bench.wants.values() for version in wants.guessed} == (
        {"a:2"} if is_warmed else set()
    )
