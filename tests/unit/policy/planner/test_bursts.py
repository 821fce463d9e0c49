from tests.support.policy.planning import GB, Bench
from weightline.policy.planner import Feature
from weightline.policy.planner.index.copies import SLOW_FOR_S
from weightline.records.custody import CustodyReport
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase, Report
from weightline.records.sites import Site
from weightline.records.starts import StartSpec


def cold_burst(replicas, machines=60, **settings):
    bench = Bench(machines, **settings)
    bench.publish("a:1", warm=0)
    used = {start.machine for start in bench.start("a:1", replicas)}
    bench.step()
    return bench, used, bench.fetching("a:1") - used


def test_a_lone_cold_start_fetches_one_copy():
    bench, used, _ = cold_burst(1)
    for second in range(1, 10):
        bench.progress(*used, "a:1", second / 10)
        bench.step(1.0)
        assert bench.fetching("a:1") == used


def test_a_burst_gets_a_tenth_more_receivers_and_keeps_them_to_the_end():
    bench, used, spares = cold_burst(40)
    assert len(spares) == 4
    for second in range(1, 10):
        bench.now += 1
        for machine in used | spares:
            bench.progress(machine, "a:1", second / 10)
        assert bench.step() == []
        assert bench.fetching("a:1") == used | spares


def test_the_start_that_is_furthest_behind_takes_a_finished_spare():
    bench, used, spares = cold_burst(10)
    (spare,), laggard = spares, min(used)
    bench.now += 10
    for machine in used:
        bench.progress(machine, "a:1", 0.6 if machine == laggard else 0.99)
    bench.hold(spare, "a:1")
    assert bench.step() == [(laggard, spare)]


def test_a_start_leaves_a_slow_machine_which_is_then_left_alone():
    bench, used, spares = cold_burst(10)
    (spare,), slow = spares, min(used)
    bench.now += 2
    for machine in used | spares:
        bench.progress(machine, "a:1", 0.05 if machine == slow else 0.2)
    bench.planner.set_slow("a:1", {slow})
    assert bench.step() == [(slow, spare)]
    bench.planner.set_slow("a:1", set())
    assert bench.start("a:1")[0].machine != slow
    bench.step(1.0)
    assert slow not in bench.fetching("a:1")


def test_a_slow_link_is_remembered_for_a_while_after_its_fetch_has_ended():
    bench = Bench(2)
    for name in ("a:1", "b:1", "c:1"):
        bench.publish(name, gpus=1, warm=0)
    bench.start("a:1", machine="m0")
    bench.planner.set_slow("a:1", {"m0"})
    bench.hold("m0", "a:1")
    (start,) = bench.start("b:1")
    assert start.machine == "m1"
    bench.now += SLOW_FOR_S
    bench.hold("m1", "b:1")
    bench.stop(start)
    assert bench.start("c:1")[0].machine == "m0"


def test_a_lone_start_that_lags_gets_one_spare():
    bench, (slow,), _ = cold_burst(1)
    for second in range(1, 6):
        bench.now += 1
        bench.progress(slow, "a:1", second / 100, rate=GB / 10)
        bench.step()
    assert len(bench.fetching("a:1") - {slow}) == 1


def test_a_machine_that_must_give_up_a_custody_is_a_spare_only_for_a_start_that_lags():
    bench, custodians = Bench(24), {"m0", "m1", "m2"}
    bench.publish("a:1", warm=0)
    for machine in custodians:
        bench.planner.heard(Report(machine, 1, 1, 0, 0, custody=CustodyReport(ready_bytes=GB)), bench.now)
    used = {start.machine for start in bench.start("a:1", 20)}
    bench.step()
    (spare,) = bench.fetching("a:1") - used
    assert custodians.isdisjoint({spare, *used})
    bench.occupy(spare, "a:1", 8)
    for second in range(1, 6):
        bench.now += 1
        for machine in (spare, *used):
            bench.progress(machine, "a:1", second / (100 if machine == min(used) else 10))
        bench.step()
    assert len(bench.fetching("a:1") & custodians) == 1


def test_a_move_respects_machines_that_the_scheduler_rules_out():
    bench, _, (spare,) = cold_burst(10)
    bench.hold(spare, "a:1")
    assert list(bench.planner.moves(bench.now, lambda start: [spare])) == []


def ramp(bench, starts):
    for _ in range(starts):
        bench.start("a:1")
        bench.step(0.5)


def test_a_ramp_is_fetched_ahead_and_the_fetches_end_when_it_does():
    bench = Bench(200)
    bench.publish("a:1", 30 * GB, warm=0)
    ramp(bench, 16)
    # The 16, and between one and two fetch times of starts to come.
    assert 76 <= len(bench.fetching("a:1")) <= 136
    for _ in range(4):
        bench.step(3.0)
    assert len(bench.fetching("a:1")) <= 18


def test_the_link_rate_is_learnt_when_it_is_not_configured():
    bench = Bench(200, link_bytes_per_s=None)
    bench.publish("a:1", 30_000, warm=0)
    (first,) = bench.start("a:1")
    bench.progress(first.machine, "a:1", 0.0, rate=0)
    bench.now += 3
    bench.progress(first.machine, "a:1", 0.1, rate=1_000)
    ramp(bench, 16)
    assert 76 <= len(bench.fetching("a:1")) <= 136


def test_a_budget_of_nothing_turns_fetching_ahead_off():
    bench = Bench(200, warming_writes_per_day=0.0)
    bench.publish("a:1", 30 * GB)
    ramp(bench, 16)
    assert len(bench.fetching("a:1")) == 16


def test_copies_are_loaded_ahead_of_a_ramp_and_none_is_fetched():
    bench = Bench(100, memory=50 * GB, without=frozenset({Feature.REREAD}))
    bench.publish("a:1", 30 * GB)
    for name in bench.state.machines:
        bench.hold(name, "a:1")
    ramp(bench, 10)
    loading = bench.loading("a:1")
    assert len(loading) >= 15 and not bench.fetching("a:1")
    assert bench.start("a:1")[0].machine in loading


def test_a_packed_transfer_that_beats_the_link_is_expected_to_finish_sooner():
    bench, (first,), _ = cold_burst(1)
    for second in range(4):
        bench.progress(first, "a:1", second * 0.15, rate=1.5 * GB)
        bench.step(1.0)
    assert "(about 6.7 s)" in bench.planner.place(StartSpec("a:1"), bench.now).why


def test_a_new_leader_keeps_the_spares_that_reports_show():
    leader, used, spares = cold_burst(20)
    follower = Bench(60, lead=False)
    for record in (*leader.state.versions.values(), *leader.state.starts.values()):
        follower.apply(record)
    follower.now += 3
    for machine in used | spares:
        follower.progress(machine, "a:1", 0.3)
    follower.planner.lead(follower.now)
    follower.step()
    assert follower.fetching("a:1") == used | spares


def test_a_deposed_leader_forgets_fetches_that_have_ended():
    bench, used, spares = cold_burst(20)
    bench.planner.follow()
    for machine in spares:
        bench.planner.heard(Report(machine, 1, 2, 0, 0), bench.now)
    bench.now += 5
    bench.planner.lead(bench.now)
    bench.wants.clear()
    bench.step()
    assert bench.fetching("a:1") == used


def test_a_spare_that_its_agent_declines_is_replaced():
    bench, used, (spare,) = cold_burst(10)
    declined = CopyWork("a:1", Phase.WAITING, 0, 1, reason=Reason(Code.NO_DISK_SPACE, "full"))
    bench.planner.heard(Report(spare, 1, 2, 0, 0, work=(declined,)), bench.now)
    bench.step(0.1)
    (replacement,) = bench.fetching("a:1") - used
    assert replacement != spare


def test_spares_are_kept_while_most_machines_still_wait_for_their_first_bytes():
    bench, used, spares = cold_burst(40)
    waiting = CopyWork("a:1", Phase.FETCHING, 0, GB, reason=Reason(Code.STALLED, "waiting for bytes from m1"))
    for machine in sorted(used)[10:]:
        bench.planner.heard(Report(machine, 1, 2, 0, 0, work=(waiting,)), bench.now)
    bench.step(1.0)
    assert bench.fetching("a:1") == used | spares


def test_a_cluster_of_starts_within_a_steady_ramp_is_no_surge():
    bench = Bench(400)
    bench.publish("a:1", 30 * GB, warm=0)
    for pause_s in (*[2.0] * 20, 0.0):
        bench.start("a:1")
        bench.step(pause_s)
    before = len(bench.fetching("a:1"))
    for _ in range(3):
        bench.now += 1.6
        bench.start("a:1", 4)
        bench.step()
    # The 12, and a little for the higher mean rate.
    assert len(bench.fetching("a:1")) <= before + 12 + 12


def test_a_ramp_fetches_nothing_while_enough_holders_have_free_gpus():
    bench = Bench(100, memory=50 * GB)
    bench.publish("a:1", warm=0)
    bench.publish("busy:1", 45 * GB, gpus=1, warm=0)
    bench.amend("a:1", gpus=4)
    for index in range(60):
        bench.hold(f"m{index}", "a:1", "busy:1")
        bench.resident(f"m{index}", "busy:1")
        bench.occupy(f"m{index}", "busy:1", 1)
    ramp(bench, 10)
    assert not bench.fetching("a:1")


def test_a_fetch_from_beyond_its_site_gets_a_spare_only_once_it_has_had_time_to_begin():
    bench, (slow,), _ = cold_burst(1)
    for site in (Site("here", own=True), Site("there")):
        bench.apply(site)
    for second in range(1, 13):
        bench.now += 1
        bench.progress(slow, "a:1", second / 100, rate=GB / 10)
        bench.step()
        assert second > 9 or bench.fetching("a:1") == {slow}
    assert len(bench.fetching("a:1") - {slow}) == 1
