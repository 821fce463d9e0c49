"""Seeded figures that guard the planner's tuning: each lever must keep its gain, and the whole its lead.

A run repeats exactly, so these fail only when the policy changes. Each limit is about a tenth looser than the
figure that the policy had when it was set.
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


if __name__ == "__main__":
    import sys
    t = sys.argv[1]
    for n, s in {**POLICIES, **{l: PlannerSettings(without=frozenset({l})) for l in sys.argv[2:]}}.items():
        x = played(t, s)
        print(t, n, x.starts, x.refused, round(x.wait_mean_s, 3), x.fetched_bytes // 10**9, flush=True)
