"""Preemption in the simulator."""

import pytest
from msgspec.structs import replace

from weightline.lab.simulator import simulate
from weightline.lab.workloads.named import generate
from weightline.policy.planner import PlannerSettings


def test_a_cold_burst_onto_preemptible_work_waits_little_more_than_its_fetch():
    summary = simulate(generate("preempting-burst", 2), PlannerSettings()).summary
    assert (summary.starts, summary.refused, summary.failed, summary.violations) == (300, 0, 0, 0)
    assert summary.wait_p99_s <= 1.15 * summary.floor_s


@pytest.mark.parametrize("evidence", ["look", "hash", "read"])
def test_on_a_small_fleet_it_waits_for_no_read_of_its_victims(evidence):
    """Nearly every version loses a custodian here, and hashing them all takes the origin 0.7 floors."""
    workload = generate("preempting-burst", 1, machines=22)
    workload = replace(workload, fleet=replace(workload.fleet, origin_evidence=evidence))
    summary = simulate(workload, PlannerSettings()).summary
    assert summary.wait_p99_s <= 1.15 * summary.floor_s


def test_the_same_burst_is_refused_if_that_work_is_not_preemptible():
    workload = generate("preempting-burst", 2, machines=66)
    events = tuple(replace(event, preemptible=False) for event in workload.events)
    summary = simulate(replace(workload, events=events), PlannerSettings()).summary
    assert summary.refused == summary.starts == 60
