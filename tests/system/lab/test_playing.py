"""`bench` and `simulate` give each field of a workload the same meaning."""

import json
from collections import Counter
from unittest.mock import Mock

import pytest

from tests.support.clusters.local import weightline
from tests.support.clusters.workloads import (
    MB,
    event,
    fault,
    lone_fleet,
    model,
    start,
    two_sites,
    write_workload,
)
from weightline.lab.bench import crossings
from weightline.lab.bench.run import bench_new_cluster
from weightline.lab.workloads.model import load

A, B, C = model("a:1", 2 * MB, 1), model("b:1", 2 * MB, 2), model("c:1", 2 * MB, 3)


@pytest.fixture(params=["bench", "simulate"])
def play(request, tmp_path):
    def play(fleet, models, events, **more):
        result = weightline(request.param, write_workload(tmp_path, fleet, models, events, **more), "--json")
        assert result.stdout, result.stderr
        figures = json.loads(result.stdout)
        print(result.stderr)  # It names the first violation.
        assert bool(result.returncode) == bool(figures["violations"])
        return figures

    play.is_live = request.param == "bench"
    return play


def test_a_full_disk_gives_up_its_least_recently_used_copy(play):
    # By name, a:1 would go first.
    events = [
        start(1, "c:1", hold_s=0, label="new", expect="answered"),
        start(12, "a:1", hold_s=0, label="kept"),
    ]
    preload = [{"machine": 0, "versions": ["b:1", "a:1"]}]
    models = [each | {"gpus": 1} for each in (A, B, C)]
    result = play(lone_fleet(1, disk_bytes=5 * MB, disk_bytes_per_s=2 * MB), models, events, preload=preload)
    assert (result["starts"], result["failed"], result["refused"], result["violations"]) == (2, 0, 0, 0)
    assert result["fetched_bytes"] == pytest.approx(2 * MB, rel=0.05)
    assert list(result["labels"]) == ["new", "kept"]
    assert result["labels"]["new"]["floor_s"] == result["floor_s"] == 1.0
    if play.is_live:
        assert result["labels"]["new"]["wait_p99_s"] > 0.95, "the link alone would take a quarter of that"
        assert result["disk_read_bytes"] >= 2 * MB


def test_anywhere_goes_to_the_site_that_has_the_copy(play):
    events = [start(5, "a:1", site="far", anywhere=True, label="roaming")]
    result = play(two_sites(), [A], events, preload=[{"machine": 1, "versions": ["a:1"]}])
    assert (result["starts"], result["failed"], result["refused"], result["violations"]) == (1, 0, 0, 0)
    if not play.is_live:
        # On a loaded host, the other site's offer may come too late.
        assert result["labels"]["roaming"]["wait_p99_s"] < 1 and not result["sites"]["far"]["received_bytes"]


def test_each_site_pulls_its_own_copy_through_its_own_link(play):
    events = [
        event(0, "publish", "b:1", site="far"),
        start(0, "a:1", 2, site="near", label="near", hold_s=600),
        start(0, "b:1", 2, site="far", label="far"),
    ]
    preload = [{"machine": 1, "versions": ["a:1"]}]
    result = play(two_sites(), [A, B], events, preload=preload)
    near, far, origin = (result["sites"][name] for name in ("near", "far", "origin"))
    assert (result["starts"], result["failed"], result["refused"], result["violations"]) == (4, 0, 0, 0)
    assert result["labels"]["far"]["wait_mean_s"] > result["labels"]["far"]["floor_s"] == 2.0
    assert (result["labels"]["near"]["replicas"], result["labels"]["near"]["not_ready"]) == (2, 0)
    assert 2 * MB <= far["versions"]["b:1"]["received_bytes"] <= far["received_bytes"]
    assert near["received_bytes"] < MB
    assert sum(each["sent_bytes"] - each["received_bytes"] for each in (near, far, origin)) == 0
    assert near["sent_bytes"] + far["sent_bytes"] < MB / 4, "they send only requests and summaries"
    for name in ("a:1", "b:1"):
        here, there, source = (Counter(each["versions"].get(name)) for each in (near, far, origin))
        assert source["sent_bytes"] == here["received_bytes"] + there["received_bytes"]


def test_a_cut_site_starts_what_it_holds_and_a_power_cut_costs_only_time(play):
    events = [
        fault(0, "cut", "site:far", 25),
        start(1, "a:1", site="far", label="held"),
        start(1, "b:1", site="far", label="lacking"),
        start(1, "c:1", site="near", label="lost"),
        fault(12, "power", "site:near", 1),
    ]
    result = play(two_sites(), [A, B, C], events, preload=[{"machine": 2, "versions": ["a:1"]}])
    held, lacking, lost = (result["labels"][name] for name in ("held", "lacking", "lost"))
    assert held["wait_p99_s"] < 24 < lacking["wait_p99_s"]
    assert (lost["replicas"], result["starts"], result["failed"], result["violations"]) == (2, 4, 0, 0)


def test_expectations_that_are_met_are_no_violation(play):
    events = [
        event(0, "publish", "a:1", name="x:1", expect="at-most-one"),
        event(3, "publish", "b:1", name="x:1", expect="at-most-one"),
        start(0, "x:1", label="winner", expect="one-refused"),
        event(12, "delete", "x:1", expect="one-refused"),
        event(0, "delete", "c:1"),
        start(12, "c:1", label="deleted", expect="refused"),
    ]
    result = play(lone_fleet(), [A, B, C], events)
    assert (result["starts"], result["refused"], result["violations"]) == (2, 1, 0)
    assert {name: each["not_ready"] for name, each in result["labels"].items()} == {"winner": 0, "deleted": 1}


def test_sites_share_their_names_and_keep_to_a_versions_places(play):
    events = [
        event(0, "publish", "a:1", name="x:1", site="near", expect="at-most-one"),
        event(0, "publish", "b:1", name="x:1", site="far", expect="at-most-one"),
        start(0, "x:1", site="far", label="winner"),
        start(0, "c:1", site="near", label="inside"),
        start(0, "c:1", site="far", label="outside", expect="refused"),
        event(0, "delete", "d:1", site="far"),
        event(15, "delete", "x:1", site="near", expect="refused"),
        start(15, "d:1", site="near", label="deleted", expect="refused"),
    ]
    result = play(two_sites(), [A, B, C | {"only_in": ["eu"]}, model("d:1", MB, 4)], events)
    not_ready = {name: each["not_ready"] for name, each in result["labels"].items()}
    assert (result["violations"], not_ready) == (0, {"winner": 0, "inside": 0, "outside": 1, "deleted": 1})
    assert not result["sites"]["far"]["versions"].get("c:1", {}).get("received_bytes")


def test_each_breach_of_an_expectation_is_a_violation(play):
    events = [
        start(0, "a:1", expect="refused"),
        event(0, "publish", "b:1", name="x:1", expect="at-most-one"),
        event(1, "publish", "b:1", name="x:1", expect="at-most-one"),
        event(0, "retire", "c:1", expect="one-refused"),
        event(1, "delete", "c:1", expect="one-refused"),
    ]
    assert play(lone_fleet(), [A, B, C], events)["violations"] == 3


def test_an_update_moves_the_replicas_of_every_site_and_waits_for_the_new_bytes(play):
    events = [
        start(0, "a:1", 3, site="near", label="chat"),
        start(0, "a:1", 2, site="far", label="chat"),
        event(8, "publish", "b:1"),
        event(8, "update", "b:1", of="chat", label="superseded"),
        event(9, "update", "c:1", of="chat", label="last"),
    ]
    result = play(two_sites(), [A, B, C], events)
    assert (result["starts"], result["failed"], result["refused"], result["violations"]) == (13, 0, 1, 0)
    assert [(each["replicas"], each["not_ready"]) for each in result["labels"].values()] == [
        (5, 1),
        (4, 0),
        (4, 0),
    ]
    assert result["labels"]["last"]["wait_p99_s"] >= 0.95 * result["labels"]["last"]["floor_s"] > 0
    assert result["sites"]["far"]["versions"]["c:1"]["received_bytes"] >= 2 * MB


@pytest.mark.parametrize(("prestart", "wait_s"), [(False, 9), (True, 5)])
def test_a_simulated_prestart_runs_beside_the_fetch(tmp_path, prestart, wait_s):
    fleet = lone_fleet(link_bytes_per_s=MB / 2, startup_s=5, prestart=prestart)
    result = weightline("simulate", write_workload(tmp_path, fleet, [A], [start(0, "a:1")]), "--json")
    assert json.loads(result.stdout)["wait_max_s"] == pytest.approx(wait_s, abs=0.2)


def test_an_attachment_waits_for_its_fetch_and_goes_to_the_replica_that_holds_it(play):
    events = [
        start(0, "a:1", 2, label="base", hold_s=600),
        event(0, "attach", "b:1", of="base", hold_s=0, label="cold"),
        event(12, "attach", "c:1", of="base", hold_s=1, label="warm"),
    ]
    models = [A, *(each | {"warm": 0, "adapter_of": "a:1", "gpus": 0} for each in (B, C))]
    preload = [{"machine": 0, "versions": ["a:1"]}, {"machine": 1, "versions": ["a:1", "c:1"]}]
    result = play(lone_fleet(2), models, events, preload=preload)
    cold, warm = result["labels"]["cold"], result["labels"]["warm"]
    assert (result["starts"], result["failed"], result["refused"], result["violations"]) == (4, 0, 0, 0)
    assert (cold["replicas"], warm["replicas"]) == (1, 1) and cold["wait_p99_s"] > 0.9 * cold["floor_s"] > 0
    if not play.is_live:
        # On a loaded host, the holder may not be running yet.
        assert result["fetched_bytes"] == pytest.approx(2 * MB) and warm["wait_p99_s"] < 0.1


def test_each_member_of_a_replica_needs_the_files_of_its_rank_and_those_of_none(play):
    own = [{"path": f"{rank}.bin", "bytes": MB, "content": 10 + rank, "rank": rank} for rank in range(2)]
    models = [A | {"machines": 2, "files": A["files"] + own}, B | {"machines": 2}]
    result = play(lone_fleet(4), models, [start(0, "a:1", label="parts"), start(0, "b:1", label="whole")])
    assert (result["starts"], result["failed"], result["refused"], result["violations"]) == (2, 0, 0, 0)
    assert result["fetched_bytes"] == pytest.approx(2 * 3 * MB + 2 * 2 * MB, rel=0.05)
    assert [each["floor_s"] for each in result["labels"].values()] == [3 / 8, 2 / 8]


def test_a_corrupt_origin_cannot_serve_what_no_machine_holds(play):
    events = [
        fault(0, "corrupt", "origin", 0),
        start(2, "a:1", expect="refused"),
        start(2, "b:1", label="held"),
    ]
    result = play(lone_fleet(), [A, B], events, preload=[{"machine": 0, "versions": ["b:1"]}])
    assert (result["starts"], result["labels"]["held"]["not_ready"], result["violations"]) == (2, 0, 0)


def test_files_of_any_name_are_played_although_their_bytes_are_random(play):
    # About one in 128 begins as JSON does.
    files = [{"path": f"{n}/generation_config.json", "bytes": 50, "content": n} for n in range(1, 600)]
    result = play(lone_fleet(1), [A | {"files": files}], [start(0, "a:1")])
    assert (result["starts"], result["failed"], result["refused"], result["violations"]) == (1, 0, 0, 0)


def test_what_a_deleted_version_cost_a_site_is_known_from_one_listing_of_the_origin(tmp_path, monkeypatch):
    listings = Mock(wraps=crossings.OriginDisk)
    monkeypatch.setattr(crossings, "OriginDisk", listings)
    events = [start(0, "a:1", hold_s=0), *(event(15, "delete", name) for name in ("a:1", "b:1", "c:1"))]
    workload = load(write_workload(tmp_path, two_sites(), [A, B, C], events))
    summary = bench_new_cluster(workload, "weightline", tmp_path, False, print).summary
    assert summary.sites["near"].versions["a:1"].received_bytes >= 2 * MB
    assert listings.call_count == 1
