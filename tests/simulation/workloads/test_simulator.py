import json
import subprocess
import sys
from collections import Counter
from dataclasses import replace
from itertools import product
from random import Random

import msgspec
import pytest

from weightline.lab.baseline import Baseline
from weightline.lab.simulator import simulate
from weightline.lab.workloads.model import FaultEvent, Fleet, PublishEvent, StartEvent, Workload, load
from weightline.lab.workloads.named import RECIPES, generate
from weightline.lab.workloads.parts import make_model
from weightline.policy.planner import PlannerSettings
from weightline.records.reasons import WeightlineError

MB = 10**6
OURS, BASELINE = PlannerSettings(), Baseline()


def small(*events, machines=2, **fleet):
    """Versions a:1 and b:1 each take 10 s over a link."""
    sizes = {"disk_bytes": 1000 * MB, "link_bytes_per_s": 10 * MB, "origin_bytes_per_s": 100 * MB} | fleet
    models = tuple(make_model(name, 100 * MB, 8, Random(name)) for name in ("a:1", "b:1"))
    return Workload("small", Fleet(machines, 1, 8, **sizes), models, events)


def waits(workload, settings=OURS):
    samples = sorted(simulate(workload, settings).samples, key=lambda sample: sample.at_s)
    return [sample.wait_s for sample in samples]


def test_a_cold_start_takes_a_fetch_and_a_warm_one_does_not():
    workload = small(StartEvent(0, "a:1", 1, 5), StartEvent(100, "a:1", 1, 5))
    summary = simulate(workload, BASELINE).summary
    cold, warm = waits(workload)
    assert 10 < cold < 11 and warm < 0.5
    assert (summary.starts, summary.waited_share, summary.violations) == (2, 0.5, 0)
    assert summary.fetched_bytes == summary.origin_bytes == 100 * MB


@pytest.mark.parametrize("cap", ["origin_bytes_per_s", "rack_bytes_per_s"])
def test_two_cold_versions_share_the_origin_or_an_uplink(cap):
    workload = small(StartEvent(0, "a:1", 1, 5), StartEvent(0, "b:1", 1, 5), **{cap: 10 * MB})
    assert waits(workload) == pytest.approx([21, 21], abs=0.5)


def test_we_pay_for_a_reread_only_if_the_copy_has_left_memory():
    order = ("a:1", "a:1", "b:1", "a:1")
    events = [StartEvent(1000 * turn, version, 1, 1) for turn, version in enumerate(order)]
    reads = {"disk_bytes_per_s": 20 * MB, "page_cache_bytes_per_s": 100 * MB, "page_cache_bytes": 150 * MB}
    workload = small(*events, machines=1, **reads)
    without_loads = PlannerSettings(without=frozenset({"reread"}))
    assert waits(workload, without_loads)[1::2] == pytest.approx([1.04, 6.04], abs=0.11)
    assert waits(workload, BASELINE)[1::2] == pytest.approx([1.04, 5.04], abs=0.11)


def test_a_burst_in_four_steps_fetches_at_most_twice_what_it_needs():
    workload = generate("four-steps")
    summary = simulate(workload, OURS).summary
    assert summary.starts == 300 and summary.wait_p99_s < 1.15 * summary.floor_s
    assert summary.wait_mean_s < 0.95 * summary.floor_s
    assert summary.fetched_bytes < 2 * 300 * workload.models[-1].bytes


def test_a_start_waits_for_its_publish_and_refusals_are_counted():
    workload = small(StartEvent(0, "a:1", 3, 5), PublishEvent(20, "a:1"))
    summary = simulate(workload, OURS).summary
    assert (summary.starts, summary.refused) == (3, 1)
    assert 30 < summary.wait_mean_s < 31


@pytest.mark.parametrize(
    ("kind", "target"),
    [
        *product(["kill", "pause", "cut"], ["origin"]),
        *product(
            ["kill", "pause", "cut", "wipe", "corrupt"],
            ["machine:0", "rack:0", "catalog:leader", "catalog:1"],
        ),
    ],
)
def test_every_fault_costs_at_most_time(kind, target):
    workload = small(
        StartEvent(0, "a:1", 2, 50), FaultEvent(5, kind, target, 20), StartEvent(200, "a:1", 2, 1)
    )
    summary = simulate(workload, OURS).summary
    assert (summary.starts, summary.refused, summary.failed, summary.violations) == (4, 0, 0, 0)
    assert (summary.wait_max_s > 30) == (kind != "corrupt" and not target.startswith("catalog"))


@pytest.mark.parametrize("settings", [OURS, BASELINE])
@pytest.mark.parametrize("kind", ["wipe", "corrupt"])
def test_what_the_origin_has_lost_starts_only_if_a_machine_holds_it(kind, settings):
    events = (
        StartEvent(0, "a:1", 1, 5),
        StartEvent(45, "b:1", 1, 5),
        FaultEvent(50, kind, "origin", 20),
        StartEvent(100, "a:1", 2, 5),
        StartEvent(200, "b:1", 2, 5),
    )
    result = simulate(small(*events), settings)
    outcomes = Counter((sample.version, sample.wait_s is not None) for sample in result.samples)
    assert outcomes == {("a:1", True): 3, ("b:1", False): 3}
    assert (result.summary.failed, result.summary.violations) == (3, 0)


def test_a_version_published_after_the_origin_was_wiped_starts():
    events = FaultEvent(0, "wipe", "origin"), PublishEvent(10, "a:1"), StartEvent(20, "a:1", 2, 5)
    assert waits(small(*events)) == pytest.approx([10.35, 10.35], abs=0.1)


@pytest.mark.parametrize("name", ["standard-burst", "slow-machines", "killed-halfway", "three-bursts"])
def test_cold_bursts_finish_near_the_floor(name):
    summary = simulate(generate(name), OURS).summary
    assert summary.refused == summary.failed == summary.violations == 0
    assert 1.0 < summary.wait_max_s / summary.floor_s < 1.15


@pytest.mark.parametrize("name", ["standard-burst", "mixed-victims", "mixed-lab", "sites-burst"])
def test_the_disks_begin_at_their_caps_with_different_contents(name):
    workload = generate(name, machines=33)
    fleet, sizes = workload.fleet, {model.version: model.bytes for model in workload.models}
    assert fleet.disk_bytes_per_s and len(workload.preload) == fleet.machines
    assert len({frozenset(disk.versions) for disk in workload.preload}) > 0.9 * fleet.machines
    assert all(sum(map(sizes.get, disk.versions)) > 0.88 * fleet.disk_bytes for disk in workload.preload)
    idle = simulate(msgspec.structs.replace(workload, events=(), measure_from_s=0), BASELINE)
    assert idle.summary.violations == idle.summary.fetched_bytes == idle.unused_copies == 0


@pytest.mark.parametrize("seed", range(3))
def test_a_ramp_waits_little_and_a_stopped_one_wastes_little(seed):
    ramp = simulate(generate("ramp", seed), OURS).summary
    assert ramp.wait_mean_s < 0.15 * ramp.floor_s
    stopped = simulate(generate("stopped-ramp", seed), OURS)
    assert stopped.summary.starts == 20 and stopped.unused_copies <= 100


@pytest.mark.parametrize(
    ("changes", "share_of_baseline"),
    [
        ({}, 0.5),
        ({"false_bursts_per_day": 6}, 1.1),
        ({"releases_per_day": 6, "release_uptake": 0}, 1.1),
        ({"disk_bytes": 120 * MB}, 1.1),
        ({"drift": 4.0}, 1.1),
    ],
)
def test_mixed_traffic_beats_the_baseline_even_when_forecasts_mislead(changes, share_of_baseline):
    workload = replace(RECIPES["mixed-lab"], days=10, **changes).generate("mixed", Random(5))
    ours, baseline = (simulate(workload, settings).summary for settings in (OURS, BASELINE))
    assert ours.violations == baseline.violations == 0
    assert ours.fetch_wait_mean_s < share_of_baseline * baseline.fetch_wait_mean_s
    assert ours.fetched_bytes < 2.75 * baseline.fetched_bytes


def test_runs_repeat_exactly():
    assert generate("mixed-lab", 1) == generate("mixed-lab", 1) != generate("mixed-lab", 2)
    assert simulate(generate("mixed-lab"), OURS) == simulate(generate("mixed-lab"), OURS)


FLEET, MODEL = msgspec.to_builtins((small().fleet, small().models[0]))


def test_remarks_in_a_workload_are_named_and_ignored(tmp_path, capsys):
    path = tmp_path / "workload.json"
    workload = small(StartEvent(0, "a:1", 1, 5))
    document = msgspec.to_builtins(workload) | {"description": "mine", "fleet": {**FLEET, "comment": ""}}
    path.write_text(json.dumps(document))
    assert load(path) == workload
    assert capsys.readouterr().err.endswith(": comment, description\n")


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"events": [{"at_s": 0, "do": "start", "version": "x:1", "replicas": 1, "hold_s": 1}]}, "x:1"),
        ({"events": [{"at_s": 0, "do": "fault", "kind": "kill", "target": "machine:9"}]}, "machine:9"),
        ({"events": [{"at_s": 0, "do": "dance"}]}, "dance"),
        ({"fleet": {"machines": 0}}, "machines"),
        ({"measure_from": 5}, "`measure_from`; did you mean `measure_from_s`"),
        ({"fleet": {**FLEET, "rack_bytes_per_sec": 5}}, "did you mean `rack_bytes_per_s`"),
        ({"models": [{**MODEL, "warn": 0}]}, "did you mean `warm`"),
        ({"events": [{"at_s": 0, "do": "fault", "kind": "cut", "target": "origin", "for": 5}]}, "`for_s`"),
    ],
)
def test_a_bad_workload_names_its_fault(tmp_path, change, cause):
    path = tmp_path / "workload.json"
    path.write_text(json.dumps(msgspec.to_builtins(small()) | change))
    with pytest.raises(WeightlineError, match=cause):
        load(path)


def test_the_commands_write_a_workload_and_compare_policies(tmp_path):
    def weightline(*words):
        command = [sys.executable, "-m", "weightline", *words]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, check=True, text=True).stdout

    (tmp_path / "w.json").write_text(weightline("workload", "ramp", "--machines", "110"))
    ours, baseline = map(
        json.loads, weightline("simulate", "w.json", "--compare", "--json", "--plot", "p.png").splitlines()
    )
    assert (ours["policy"], ours["starts"], baseline["policy"]) == ("weightline", 100, "kubernetes")
    assert ours["wait_mean_s"] < baseline["wait_mean_s"] / 2
    assert (tmp_path / "p.png").read_bytes().startswith(b"\x89PNG")


def test_a_workload_may_be_empty_and_may_write_sizes_with_units(tmp_path):
    fleet = {
        "machines": 2,
        "racks": 1,
        "gpus": 8,
        "disk_bytes": "4GB",
        "link_bytes_per_s": "125MB/s",
        "origin_bytes_per_s": 5e8,
    }
    path = tmp_path / "workload.json"
    path.write_text(json.dumps({"name": "empty", "fleet": fleet, "models": [], "events": []}))
    assert load(path).fleet.link_bytes_per_s == 125 * MB
    assert simulate(load(path), OURS).summary.starts == 0


def test_the_schedulers_deadline_fails_a_start_that_waits_for_a_dead_origin():
    outage = FaultEvent(at_s=0, kind="cut", for_s=1000, target="origin")
    starts = (StartEvent(at_s=at_s, version="a:1", replicas=1, hold_s=1) for at_s in (1, 900))
    summary = simulate(small(outage, *starts), OURS).summary
    assert (summary.starts, summary.failed) == (2, 1)


@pytest.mark.parametrize("name", ["standard-burst", "sole-victims", "deep-disks", "parts-burst"])
def test_no_replica_of_a_burst_ends_while_another_may_wait(name):
    holds = [event.hold_s for event in generate(name).events if isinstance(event, StartEvent)]
    assert holds and min(holds) > 10 * RECIPES[name].floor_s
