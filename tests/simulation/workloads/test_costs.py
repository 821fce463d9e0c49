"""The simulator charges Weightline for what its checks cost, and the rivals for none of it."""

from dataclasses import replace as replace_fields
from random import Random

import pytest
from msgspec.structs import replace

from weightline.lab.baseline import Baseline
from weightline.lab.simulator import simulate
from weightline.lab.simulator.disk import Disk
from weightline.lab.workloads.model import FaultEvent, Fleet, Preload, StartEvent, Workload
from weightline.lab.workloads.named import RECIPES, generate
from weightline.lab.workloads.parts import make_model
from weightline.policy.agent.locks import LONGEST_DELAY_S
from weightline.policy.planner import PlannerSettings

MB = 10**6
OURS = PlannerSettings()


def full_disks(holders, *events, disk_bytes_per_s=20 * MB, evidence="read"):
    """Each machine has room for one version, and holds old:1. A fetch takes 10 s, and a read 5 s."""
    fleet = Fleet(
        holders,
        1,
        8,
        120 * MB,
        10 * MB,
        100 * MB,
        None,
        disk_bytes_per_s,
        page_cache_bytes=10**9,
        origin_evidence=evidence,
    )
    models = tuple(make_model(name, 100 * MB, 8, Random(name), warm=0) for name in ("old:1", "new:1"))
    preload = tuple(Preload(index, ("old:1",)) for index in range(holders))
    return Workload("full", fleet, models, events, preload=preload)


def spare_no_memory(monkeypatch):
    """A smaller page cache would also cost each start its reads of the disk."""
    monkeypatch.setattr("weightline.policy.agent.in_memory.MOST_AWAITING_DISK", 0)


@pytest.mark.parametrize(
    ("holders", "evidence", "wait_s", "reads"),
    [
        (1, "read", 20.7, 1),
        (1, "hash", 10.4, 0),
        (1, "look", 10.4, 0),
        (2, "read", 13.9, 0.345),  # The other custodian's read ends first, and the head start hides 2 s.
        (2, "hash", 10.4, 0),
        (2, "look", 10.4, 0),
        (5, "read", 10.4, 0),
    ],
)
def test_a_fetch_waits_only_for_a_whole_read_of_its_victim_and_only_with_no_memory(
    monkeypatch, holders, evidence, wait_s, reads
):
    workload = full_disks(holders, StartEvent(1, "new:1", 1, 5), evidence=evidence)
    assert simulate(workload, OURS).summary.wait_max_s == pytest.approx(10.4, abs=0.2)
    spare_no_memory(monkeypatch)
    result = simulate(workload, OURS)
    assert result.summary.wait_max_s == pytest.approx(wait_s, abs=0.3)
    assert result.proof_bytes == pytest.approx(reads * 100 * MB, abs=MB)
    assert simulate(workload, Baseline()).summary.wait_max_s == pytest.approx(10.4, abs=0.1)


def test_after_a_quiet_spell_the_reserve_has_been_made_and_paid_for():
    workload = full_disks(1, StartEvent(60, "new:1", 1, 5))
    models = [make_model(f"old:{n}", 100 * MB, 8, Random(n), warm=0) for n in range(12)]
    preload = (Preload(0, tuple(model.version for model in models)),)
    fleet = replace(workload.fleet, disk_bytes=1250 * MB)
    result = simulate(
        replace(workload, fleet=fleet, models=(*models, workload.models[1]), preload=preload), OURS
    )
    assert result.summary.wait_max_s == pytest.approx(10.4, abs=0.1)
    assert result.summary.origin_bytes >= 199 * MB


def test_a_rivals_long_fetch_is_not_taken_for_a_stalled_one():
    workload = full_disks(4, StartEvent(1, "new:1", 2, 5))
    slow = replace(workload, fleet=replace(workload.fleet, link_bytes_per_s=MB / 5))
    assert simulate(slow, Baseline()).summary.wait_max_s == pytest.approx(515, abs=2)


def test_a_last_copy_stays_once_the_origin_has_lost_it():
    events = FaultEvent(0, "corrupt", "origin"), StartEvent(1, "new:1", 1, 5), StartEvent(900, "old:1", 1, 5)
    waits = {sample.version: sample.wait_s for sample in simulate(full_disks(1, *events), OURS).samples}
    assert waits == {"new:1": None, "old:1": pytest.approx(5.04, abs=0.1)}


def test_a_fetch_is_no_faster_than_the_disk_writes():
    workload = full_disks(5, StartEvent(1, "new:1", 1, 5), disk_bytes_per_s=5 * MB)
    assert simulate(workload, OURS).summary.wait_max_s == pytest.approx(20.04, abs=0.1)


def test_the_read_behind_a_launch_gives_way_until_it_is_overdue():
    disk = Disk(MB)
    disk.read_behind("a:1", 50 * MB, 0.0)
    assert disk.read(100 * MB, 0.0) == 100 < LONGEST_DELAY_S
    assert disk.read(100 * MB, 100.0) == 250
    disk.read_behind("a:1", 50 * MB, 1000.0)
    assert disk.read(200 * MB, 1050.0) == 1250


@pytest.mark.parametrize("seed", [2, 3])
def test_no_start_circles_among_machines_that_lack_room(seed):
    summary = simulate(generate("mixed-lab", seed, machines=12), OURS).summary
    assert summary.wait_max_s < 3 * summary.floor_s and not summary.failed


def test_a_ramp_amid_traffic_keeps_off_the_slow_machines():
    burst = simulate(generate("ramp-amid-traffic", 2, machines=33), OURS, 2).summary.labels["burst"]
    assert burst.wait_p99_s < 1.5 * burst.floor_s


@pytest.mark.parametrize("seed", [5, 6])
def test_custody_does_not_go_round_among_machines_that_all_need_room(seed):
    summary = simulate(generate("standard-burst", seed, machines=22), OURS).summary
    assert summary.wait_p99_s < 1.4 * summary.floor_s


def test_a_burst_onto_last_copies_takes_one_fetch():
    summary = simulate(generate("sole-victims", 5), OURS).summary
    assert summary.wait_p99_s < 1.1 * summary.floor_s and not summary.violations


def test_with_no_memory_it_also_takes_the_origins_time_to_hash_them(monkeypatch):
    spare_no_memory(monkeypatch)
    summary = simulate(generate("sole-victims", 5), OURS).summary
    assert 16 / 4 + 0.88 < summary.wait_p99_s / summary.floor_s < 16 / 4 + 1.1


def test_two_machines_do_not_keep_leaving_each_other_a_last_copy():
    summary = simulate(generate("sites-burst", 8301), OURS, 8301).summary
    assert max(each.wait_p99_s / each.floor_s for each in summary.labels.values()) < 1.5


def test_a_stream_of_releases_costs_each_site_little_more_than_its_deltas():
    stream = replace_fields(RECIPES["release-stream"], releases=8)
    summary = simulate(stream.generate("stream", Random(1)), OURS).summary
    assert not (summary.failed or summary.refused or summary.violations)
    assert 0 < max(site.received_bytes for site in summary.sites.values()) < stream.model_bytes / 4
