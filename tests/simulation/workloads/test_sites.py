"""How simulated sites share the origin, and feed each other."""

from dataclasses import replace
from random import Random

import pytest

from tests.support.clusters.workloads import MB, fault, model, start, two_sites, write_workload
from weightline.lab.baseline import settings_of
from weightline.lab.simulator import simulate
from weightline.lab.simulator.network import EFFICIENCY
from weightline.lab.workloads.model import load
from weightline.lab.workloads.named import RECIPES, generate
from weightline.policy.planner import PlannerSettings

BURSTS = [start(0, "a:1", 2, site=site, label=site) for site in ("near", "far")]


def waits(tmp_path, fleet, events=BURSTS, policy="kubernetes"):
    """Under the baseline, each site pulls from the origin for itself."""
    workload = load(write_workload(tmp_path, fleet, [model("a:1", 12 * MB, 1)], events))
    return [
        each.wait_p99_s * EFFICIENCY
        for each in simulate(workload, settings_of(policy)).summary.labels.values()
    ]


@pytest.mark.parametrize(("origin", "expected"), [(32 * MB, [3, 12]), (3 * MB, [6, 12]), (MB, [24, 24])])
def test_what_a_narrow_site_cannot_use_goes_to_the_others(tmp_path, origin, expected):
    fleet = two_sites(origin_bytes_per_s=origin, round_trips=[])
    assert waits(tmp_path, fleet) == pytest.approx(expected, abs=0.1)


def test_only_the_distant_site_pays_for_its_round_trips(tmp_path):
    near, far = waits(tmp_path, two_sites())
    assert near == pytest.approx(3, abs=0.1) and 12.3 < far < 14
    near, far = waits(tmp_path, two_sites(), policy="weightline")
    assert 3 < near < 3.3 and 12 < far < 14


@pytest.mark.parametrize("kind", ["cut", "cut-in", "cut-out", "pause", "kill", "power", "wipe"])
def test_a_fault_on_one_site_costs_it_time_and_the_other_nothing(tmp_path, kind):
    near, far = waits(tmp_path, two_sites(), [*BURSTS, fault(1, kind, "site:far", 20)])
    assert near == pytest.approx(3, abs=0.1) and 30 < far < 40


def test_sites_that_feed_each_other_read_a_slow_origin_once(tmp_path):
    relayed = waits(tmp_path, two_sites(origin_bytes_per_s=MB, round_trips=[]), policy="weightline")
    assert all(12 < each < 13.5 for each in relayed)


@pytest.mark.parametrize("kind", ["cut", "cut-in", "cut-out", "pause", "kill", "power", "wipe"])
def test_a_site_that_is_fed_by_another_goes_on_after_its_fault(tmp_path, kind):
    near, far = waits(tmp_path, two_sites(), [*BURSTS, fault(1, kind, "site:far", 20)], "weightline")
    assert 3 < near < 3.3 and 30 < far < 40


@pytest.mark.parametrize("name", ["burst", "held", "origin-away", "one-dies", "cut-off", "mixed"])
def test_the_named_workloads_are_served(name):
    summary = simulate(generate(f"sites-{name}"), PlannerSettings()).summary
    assert summary.starts > summary.refused and summary.failed == summary.violations == 0
    assert summary.refused == 0 or name == "mixed"
    assert summary.sites["origin"].sent_bytes == summary.origin_bytes


@pytest.mark.parametrize("trickle_floors", [0, 0.25])
def test_many_sites_take_little_longer_than_one_however_their_requests_come(trickle_floors):
    shape = {"sites": 24, "machines": 48, "origin_evidence": "look", "trickle_floors": trickle_floors}
    workload = replace(RECIPES["hundred-sites"], **shape).generate("sites", Random(5))
    summary = simulate(workload, PlannerSettings()).summary
    assert max(each.wait_p99_s / each.floor_s for each in summary.labels.values()) < 1.35
    assert summary.origin_bytes < 1.05 * workload.models[-1].bytes and summary.violations == 0
