"""`bench` and `simulate` publish a changed model with its base, and agree on what its delta costs."""

import json

import msgspec
import pytest

from tests.support.clusters.local import weightline
from tests.support.clusters.workloads import MB, event, lone_fleet, model, start, two_sites, write_workload
from tests.support.origin.stand_in import noise
from tests.support.transfer.delta_codec import DeltaCodec
from weightline.lab.simulator.deltas import delta_share
from weightline.lab.weights import with_changes
from weightline.lab.workloads.bases import bases_of
from weightline.lab.workloads.model import Model


def chain(size: int, releases: int) -> list[dict]:
    models = [model(f"m:{n}", size, n) for n in range(releases)]
    for before, each in enumerate(models[1:]):
        each["files"][0] |= {"base": before, "changed": 0.01}
    return models


def play(*command) -> dict:
    result = json.loads(weightline(*command, "--json").stdout)
    assert (result["failed"], result["refused"], result["violations"]) == (0, 0, 0)
    return result


def test_the_base_is_the_earlier_model_with_most_of_the_old_bytes():
    mixed = model("mixed:1", 0, 0, files=[{"path": "a", "bytes": 5, "content": 8, "base": 7, "changed": 0.1}])
    mixed["files"].append({"path": "b", "bytes": 9, "content": 9, "base": 1, "changed": 0.1})
    bases = bases_of(msgspec.convert([*chain(9, 3), model("small:1", 5, 7), mixed], list[Model]))
    assert {name: base.version for name, base in bases.items()} == {
        "m:1": "m:0",
        "m:2": "m:1",
        "mixed:1": "m:1",
    }


@pytest.mark.parametrize("changed", [0.002, 0.01, 0.05, 0.3])
def test_the_simulators_deltas_are_as_large_as_the_codecs(changed):
    record = DeltaCodec().make(base := noise(MB), with_changes(base, changed, 0))
    assert delta_share(changed) == pytest.approx(len(record) / MB, rel=0.06)


@pytest.mark.parametrize("player", ["bench", "simulate"])
def test_only_deltas_enter_a_site_in_which_one_machine_is_two_releases_behind(player, tmp_path):
    events = [event(0, "publish", "m:2", name="new:1", site="near"), start(0, "new:1", 2, site="far")]
    preload = [{"machine": 2, "versions": ["m:0"]}]
    result = play(player, write_workload(tmp_path, two_sites(), chain(8 * MB, 3), events, preload=preload))
    assert result["starts"] == 2 and 0.02 * 8 * MB < result["sites"]["far"]["received_bytes"] < 4 * MB


@pytest.mark.parametrize("player", ["bench", "simulate"])
def test_a_delta_counts_for_its_release_whether_the_origin_or_a_site_sends_it(player, tmp_path):
    events = [start(0, "m:1", site="near"), start(3, "m:1", site="far")]
    preload = [{"machine": machine, "versions": ["m:0"]} for machine in range(4)]
    sites = play(player, write_workload(tmp_path, two_sites(), chain(8 * MB, 2), events, preload=preload))[
        "sites"
    ]
    for name in ("near", "far"):
        assert sites[name]["versions"].keys() <= {"m:0", "m:1"}
        assert sites[name]["versions"]["m:1"]["received_bytes"] > 0.9 * delta_share(0.01) * 8 * MB


def test_a_base_is_saved_first_although_it_is_listed_later_or_published_at_the_same_time(tmp_path):
    events = [event(0, "publish", "m:2"), event(0, "publish", "m:3"), start(0, "m:3")]
    preload, models = [{"machine": 0, "versions": ["m:0"]}], chain(8 * MB, 4)[::-1]
    workload = write_workload(tmp_path, lone_fleet(1), models, events, preload=preload)
    assert all(play(player, workload)["fetched_bytes"] < 4 * MB for player in ("simulate", "bench"))


def test_a_simulated_rebuild_takes_the_disks_time_and_a_rival_the_origins(tmp_path):
    fleet = lone_fleet(4, disk_bytes=100_000 * MB, disk_bytes_per_s=100 * MB, link_bytes_per_s=80 * MB)
    preload = [{"machine": machine, "versions": ["m:0"]} for machine in (1, 3)]
    workload = write_workload(tmp_path, fleet, chain(4000 * MB, 2), [start(100, "m:1", 2)], preload=preload)
    ours, rival = (play("simulate", workload, "--policy", each) for each in ("weightline", "kubernetes"))
    assert ours["fetched_bytes"] == pytest.approx(2 * 4000 * MB * delta_share(0.01), rel=0.01)
    assert 40 < ours["wait_p99_s"] < 45 and rival["wait_p99_s"] > 125
