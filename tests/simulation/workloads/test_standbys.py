"""Standbys in the simulator, with what they cost."""

from random import Random

import pytest
from msgspec.structs import replace

from weightline.lab.baseline import Baseline
from weightline.lab.simulator import simulate
from weightline.lab.workloads.model import Fleet, Preload, StartEvent, Workload
from weightline.lab.workloads.named import generate
from weightline.lab.workloads.parts import make_model
from weightline.policy.planner import PlannerSettings

MB = 10**6
STARTUP_S, EXIT_S, FETCH_S = 60, 2, 10.4


def waits(*events, machines=1, gpus=1, disk=1000, held=("a:1", "b:1"), size=1, settings=None):
    """The first start of a:1 is over after 100 s, and leaves a standby."""
    fleet = Fleet(machines, 1, gpus, disk * MB, 10 * MB, 100 * MB, origin_evidence="look")
    fleet = replace(fleet, startup_s=STARTUP_S, exit_s=EXIT_S, standby=1)
    a, b = (make_model(name, 100 * MB, 1, Random(name), warm=0) for name in ("a:1", "b:1"))
    preload = tuple(Preload(index, held) for index in range(machines))
    events = (StartEvent(0, "a:1", 1, 30), *events)
    workload = Workload("few", fleet, (replace(a, machines=size), b), events, 100, preload=preload)
    result = simulate(workload, settings or PlannerSettings())
    assert not result.summary.violations
    return [sample.wait_s for sample in result.samples]


@pytest.mark.parametrize("size", [1, 2])
def test_a_standby_serves_at_once_and_its_successor_needs_the_engines_time(size):
    events = StartEvent(200, "a:1", 1, 500), StartEvent(220, "a:1", 1, 500)
    assert waits(*events, machines=2 * size, size=size) == pytest.approx([0, 40], abs=0.2)


@pytest.mark.parametrize(
    ("options", "more_s"),
    [
        ({}, EXIT_S),
        ({"held": ("a:1",)}, FETCH_S),
        ({"held": ("a:1",), "gpus": 2, "disk": 120}, EXIT_S + FETCH_S),
    ],
)
def test_a_start_waits_for_a_standbys_exit_unless_it_can_fetch_meanwhile(options, more_s):
    assert waits(StartEvent(200, "b:1", 1, 5), **options) == pytest.approx([STARTUP_S + more_s], abs=0.5)


@pytest.mark.parametrize(("spares", "wait_s"), [({"a": 1}, 0), ({"b": 1}, STARTUP_S)])
def test_the_rival_keeps_only_its_fixed_counts(spares, wait_s):
    rival = Baseline(spare_replicas=spares)
    assert waits(StartEvent(200, "a:1", 1, 5), settings=rival) == pytest.approx([wait_s], abs=0.2)


def test_standbys_cut_the_wait_of_mixed_traffic_for_few_further_launches():
    workload = generate("no-bursts", 1, machines=100, days=0.2)
    events = tuple(event for event in workload.events if event.at_s < 6 * 3600)
    fleet = replace(workload.fleet, startup_s=STARTUP_S, exit_s=EXIT_S, standby=4)
    result = simulate(
        replace(workload, fleet=fleet, events=events, measure_from_s=3 * 3600), PlannerSettings()
    )
    summary = result.summary
    assert (summary.refused, summary.failed, summary.violations) == (0, 0, 0)
    assert summary.wait_mean_s < 0.6 * STARTUP_S and result.launches < 2 * summary.starts
