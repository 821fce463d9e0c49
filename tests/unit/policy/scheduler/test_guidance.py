"""How much of the leader's time goes to fan-outs."""

from collections import Counter

from tests.support.policy.scheduling import Fleet
from weightline.policy.fanout import Fanout, planner
from weightline.policy.planner import advice
from weightline.policy.planner.caching.bursts import BurstPrefetcher
from weightline.policy.scheduler import guidance
from weightline.records.commands import CreateStarts, StopStarts
from weightline.records.reports import CopyWork, Phase
from weightline.records.starts import StartSpec


def calls_by_version(monkeypatch, kind: type, name: str) -> Counter[str]:
    calls, method = Counter[str](), getattr(kind, name)

    def counted(self, version, *arguments):
        calls[version.name] += 1
        return method(self, version, *arguments)

    monkeypatch.setattr(kind, name, counted)
    return calls


def test_swarms_get_their_first_plan_at_once_and_then_take_turns_within_a_budget(monkeypatch):
    monkeypatch.setattr(guidance, "REST_S_A_FEED", 0.025)
    planned = calls_by_version(monkeypatch, Fanout, "plan_in_steps")
    fleet = Fleet(30)
    fleet.stuck = set(fleet.catalog.machines)
    fleet.publish("a:1", "b:1", "c:1")
    for version in ("a:1", "b:1", "c:1"):
        fleet.start(version, 10)
        assert planned[version] == 1
    planned.clear()
    fleet.run(9)
    # Ten receivers earn half a second of rest.
    assert all(6 <= planned[version] <= 7 for version in ("a:1", "b:1", "c:1")), planned


def test_a_new_leader_plans_one_large_swarm_a_step_and_sends_nobody_to_fetch_without_a_plan(monkeypatch):
    monkeypatch.setattr(guidance, "FEEDS_A_STEP", 20)
    fleet = Fleet(30)
    fleet.stuck = set(fleet.catalog.machines)
    fleet.publish("a:1", "b:1", "c:1")
    for version in ("a:1", "b:1", "c:1"):
        fleet.start(version, 10)
    fleet.scheduler.follow(fleet.catalog, fleet.now)
    fleet.scheduler.lead(2, fleet.now)
    steps = [fleet.scheduler.step(fleet.now).guidance for _ in range(5)]
    assert [len(step) for step in steps] == [0, 10, 10, 10, 0]
    assert all(tuple(each.plans) == each.wants.fetch != () for step in steps for each in step.values())


def test_a_large_swarm_is_planned_over_several_steps_and_told_all_at_once(monkeypatch):
    monkeypatch.setattr(planner, "FEEDS_A_STEP", 20)
    fleet = Fleet(30)
    fleet.stuck = set(fleet.catalog.machines)
    fleet.publish("a:1")
    fleet.start("a:1", 30)
    steps = [fleet.scheduler.step(fleet.now) for _ in range(6)]
    assert [(len(step.guidance), step.unfinished) for step in steps] == [(0, True)] * 5 + [(30, False)]
    assert all("a:1" in each.plans for each in steps[-1].guidance.values())


def test_a_large_swarm_that_keeps_growing_does_not_hold_up_another(monkeypatch):
    monkeypatch.setattr(guidance, "FEEDS_A_STEP", 2)
    fleet = Fleet(30)
    fleet.stuck = set(fleet.catalog.machines)
    fleet.publish("a:1", "b:1")
    fleet.start("a:1", 10)
    for version in ("b:1", "a:1"):
        fleet.scheduler.submit(CreateStarts("key", StartSpec(version), 1), fleet.now)
    assert any("b:1" in each.plans for each in fleet.scheduler.step(fleet.now).guidance.values())


def test_a_leader_that_is_behind_reviews_less_but_plans_a_new_start_at_once(monkeypatch):
    monkeypatch.setattr(guidance, "REST_S_A_FEED", 0.025)
    planned, plan = [], Fanout.plan_in_steps
    monkeypatch.setattr(Fanout, "plan_in_steps", lambda *given: planned.append(1) or plan(*given))
    fleet = Fleet(30)
    fleet.stuck = set(fleet.catalog.machines)
    fleet.publish("a:1", "b:1")
    fleet.start("a:1", 10)
    reviews = []
    for behind in (False, True):
        planned.clear()
        for _ in range(200):
            fleet.now += 0.1
            fleet.scheduler.step(fleet.now, behind)
        reviews.append(len(planned))
    assert 0 < 3 * reviews[1] < reviews[0]
    fleet.scheduler.submit(CreateStarts("key", StartSpec("b:1"), 1), fleet.now)
    assert any("b:1" in each.plans for each in fleet.scheduler.step(fleet.now, True).guidance.values())


def test_a_long_line_of_fetches_has_plans_only_for_its_ends(monkeypatch):
    monkeypatch.setattr(guidance, "PLANNED_AT_EACH_END", 2)
    fleet, versions = Fleet(1, gpus=8), [f"a{n}:1" for n in range(7)]
    fleet.stuck = set(fleet.catalog.machines)
    fleet.publish(*versions)
    for version in versions:
        fleet.start(version, 1)
    fleet.scheduler.follow(fleet.catalog, fleet.now)
    fleet.scheduler.lead(2, fleet.now)
    sent = [each for _ in range(5) for each in fleet.scheduler.step(fleet.now).guidance.values()]
    fetch = sent[-1].wants.fetch
    assert sorted(fetch) == versions and tuple(sent[-1].plans) == (*fetch[:2], *fetch[-2:])


def test_fetches_in_a_long_line_cost_next_to_nothing_until_they_begin(monkeypatch):
    fleet, versions = Fleet(1, gpus=200), [f"a{n}:1" for n in range(200)]
    fleet.stuck = set(fleet.catalog.machines)
    fleet.publish(*versions)
    for version in versions:
        fleet.start(version)
    fleet.run(1)
    planned = calls_by_version(monkeypatch, Fanout, "plan_in_steps")
    steered = calls_by_version(monkeypatch, BurstPrefetcher, "steer")
    fleet.run(5)
    assert not planned and max(steered.values()) < 8, "of 20 steps"
    steered.clear()
    fleet.work = lambda _: (CopyWork("a100:1", Phase.FETCHING, 1, 1_000_000),)
    fleet.run(1)
    assert planned == {"a100:1": 4} and steered["a100:1"] == 4


def test_a_burst_that_takes_several_steps_to_advise_has_its_trees_built_once(monkeypatch):
    monkeypatch.setattr(advice, "EFFORT_PER_CALL", 20)
    fleet = Fleet(100, racks=5)
    fleet.stuck = set(fleet.catalog.machines)
    fleet.publish("a:1")
    fleet.run(2)
    planned = calls_by_version(monkeypatch, Fanout, "plan_in_steps")
    fleet.scheduler.submit(CreateStarts("key", StartSpec("a:1"), 100), fleet.now)
    sent = Counter(machine for _ in range(10) for machine in fleet.scheduler.step(fleet.now).guidance)
    assert sent == dict.fromkeys(fleet.catalog.machines, 1) and planned == {"a:1": 1}


def test_steady_starts_of_a_version_with_ample_copies_need_no_forecast(monkeypatch):
    fleet = Fleet(30, gpus=8)
    fleet.publish("a:1")
    everywhere = fleet.start("a:1", 240)
    fleet.run(1)
    fleet.submit(StopStarts(tuple(start.name for start in everywhere)))
    fleet.run(1)
    fleet.fail_over()
    fleet.run(1)
    forecasts = calls_by_version(monkeypatch, BurstPrefetcher, "_forecast")
    fleet.run(5, lambda: fleet.start("a:1"))
    assert len(fleet.running()) > 15 and not forecasts
