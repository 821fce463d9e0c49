"""Seeded figures that guard the planner's tuning: each lever must keep its gain, and the whole its lead.

A run repeats exactly, so these fail only when the policy changes. Each limit is a little looser than the
figure that the policy had when it was set. Spares and fetching ahead are guarded in `test_simulator.py`.
"""

from dataclasses import replace
from functools import cache
from random import Random

import pytest
from msgspec import structs

from weightline.lab.baseline import POLICIES
from weightline.lab.simulator import simulate
from weightline.lab.workloads.mixed import MixedTraffic
from weightline.lab.workloads.summary import Summary
from weightline.policy.planner import PlannerSettings

_SMALL = MixedTraffic(
    "",
    machines=40,
    models=150,
    disk_bytes_per_s=5e9,
    page_cache_bytes_per_s=20e9,
    warm_up_days=0.1,
    days=0.2,
    starts_per_machine_day=120,
    releases_per_day=5,
)
TRAFFIC = {
    "lone starts": replace(_SMALL, burst_share=0.0),
    "small disks": replace(_SMALL, burst_share=0.0, disk_bytes=500 * 10**9, models=60),
    "bursts": replace(_SMALL, burst_share=0.7, burst_sizes=(6, 20), load=0.5),
}


@cache
def played(traffic: str, settings: PlannerSettings) -> Summary:
    workload = TRAFFIC[traffic].generate(traffic, Random(1))
    fleet = structs.replace(workload.fleet, page_cache_bytes=300 * 10**9)
    return simulate(structs.replace(workload, fleet=fleet), settings).summary


@pytest.mark.parametrize(
    ("traffic", "wait_share", "bytes_share"),
    [("lone starts", 0.63, 2.7), ("small disks", 0.81, 1.25), ("bursts", 0.71, 1.85)],
)
def test_the_whole_wait_stays_below_both_rivals(traffic, wait_share, bytes_share):
    ours, kubernetes, serverless = (played(traffic, settings) for settings in POLICIES.values())
    assert ours.wait_mean_s < wait_share * kubernetes.wait_mean_s
    assert ours.wait_mean_s < 0.88 * serverless.wait_mean_s
    assert ours.fetched_bytes < bytes_share * kubernetes.fetched_bytes
    assert ours.refused <= kubernetes.refused + 0.004 * ours.starts


@pytest.mark.parametrize(
    ("lever", "traffic", "loss"),
    [("value", "lone starts", 1.03), ("reread", "lone starts", 1.18), ("standing", "small disks", 1.05)],
)
def test_the_wait_rises_without_a_lever(lever, traffic, loss):
    without = played(traffic, PlannerSettings(without=frozenset({lever})))
    assert without.wait_mean_s > loss * played(traffic, PlannerSettings()).wait_mean_s
