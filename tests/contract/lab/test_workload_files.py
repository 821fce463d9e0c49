"""What a workload file may say, and the bytes that are made for it."""

from dataclasses import replace
from random import Random

import msgspec
import numpy as np
import pytest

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
from weightline.lab.bench.server import digest_of
from weightline.lab.synthetic import write_models
from weightline.lab.workloads.expectations import Outcome, breaches
from weightline.lab.workloads.model import DeleteEvent, Model, ModelFile, StartEvent, load
from weightline.lab.workloads.named import RECIPES
from weightline.records.reasons import WeightlineError

A = model("a:1", 12 * MB, 1)
NEAR, FAR = two_sites()["sites"]


def file_of(content, **more):
    return {"path": f"{content}.bin", "bytes": 10, "content": content} | more


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"fleet": two_sites(sites=[NEAR, NEAR])}, "2 sites are called near"),
        ({"fleet": two_sites(sites=[NEAR | {"name": "origin"}, FAR])}, "cannot be called `origin`"),
        ({"fleet": two_sites(sites=[NEAR | {"name": "../x"}, FAR])}, r"sites\[0\].name"),
        ({"fleet": two_sites(sites=[NEAR, FAR | {"first_machine": 1}])}, "`first_machine` 2"),
        ({"fleet": two_sites(sites=[{"name": "far", "machines": 1}])}, "site far has `link_bytes_per_s`"),
        ({"fleet": two_sites(machines=5)}, "5 `machines`, but its sites have 4"),
        ({"fleet": two_sites(round_trips=[{"between": ["near", "moon"], "ms": 1}])}, "names moon"),
        ({"fleet": lone_fleet(flow_bytes_per_s=MB)}, "for a fleet with `sites`"),
        ({"fleet": {"machines": 2}}, "lacks `racks`"),
        ({"events": [start(0, "a:1", site="moon")]}, "made in moon"),
        ({"events": [fault(0, "cut", "site:moon", 1)]}, "site:moon"),
        ({"events": [fault(0, "kill", "member:nobody", 1)]}, "member:nobody"),
        ({"events": [event(0, "update", "a:1", of="nobody")]}, "no start's label"),
        ({"events": [start(0, "a:1", expect="one-refused")]}, "pairs of events, but 1"),
        ({"events": [start(0, "a:1", lable="x")]}, "did you mean `label`"),
        ({"preload": [{"machine": 4, "versions": []}]}, "machine 4"),
        ({"preload": [{"machine": 0, "versions": ["b:1"]}]}, "names b:1"),
        ({"preload": [{"machine": 0, "versions": ["a:1", "a:1"]}]}, "twice"),
        ({"preload": [{"machine": 0, "versions": ["a:1"]}], "events": [event(0, "publish", "a:1")]}, "later"),
        (
            {
                "preload": [{"machine": 0, "versions": ["a:1", "b:1"]}],
                "models": [A, model("b:1", 12 * MB, 2)],
            },
            "24 MB, more than its disk holds",
        ),
        ({"models": [A | {"gpus": 0}]}, "is no adapter"),
        ({"models": [A | {"files": [file_of(1, base=2)]}]}, "both `base` and `changed`"),
        (
            {"models": [A | {"files": [file_of(1, base=2, changed=0.1), file_of(2, base=1, changed=0.1)]}]},
            "its own `base`",
        ),
    ],
)
def test_a_mistake_is_named(tmp_path, change, cause):
    with pytest.raises(WeightlineError, match=cause):
        load(write_workload(tmp_path, **{"fleet": two_sites(), "models": [A], "events": []} | change))


def test_sites_may_say_where_their_machines_begin(tmp_path):
    sites = [NEAR | {"first_machine": 2}, FAR | {"first_machine": 0, "link_bytes_per_s": "3MB/s"}]
    fleet = load(write_workload(tmp_path, two_sites(sites=sites), [], [])).fleet
    assert [fleet.site_of(index).name for index in range(fleet.machines)] == ["far", "far", "near", "near"]
    assert (fleet.link_of(0), fleet.link_of(3), fleet.site(None).name) == (3 * MB, 8 * MB, "near")


@pytest.mark.parametrize("name", RECIPES)
def test_every_named_workload_reads_back_as_it_was_written(tmp_path, name):
    workload = replace(RECIPES[name], machines=20).generate(name, Random(1))
    (path := tmp_path / "workload.json").write_bytes(msgspec.json.encode(workload))
    assert load(path) == workload


@pytest.mark.parametrize("values", ["random", "bf16"])
def test_a_file_with_a_base_differs_in_that_share_of_its_low_bytes(tmp_path, values):
    files = [
        ModelFile("w", 3 * MB + 1, 3, values, base=2, changed=0.05),
        ModelFile("w", 3 * MB + 1, 2, values, base=1, changed=0.006),
        ModelFile("w", 3 * MB + 1, 1, values),
    ]
    folders = write_models([Model(f"m:{file.content}", 1, (file,)) for file in files], tmp_path)
    first, second, third = (np.fromfile(folders[f"m:{n}"] / "w", np.uint8) for n in (1, 2, 3))
    for before, after, share in ((first, second, 0.006), (second, third, 0.05)):
        [places] = np.nonzero(before != after)
        assert len(places) == pytest.approx(share * 1.5 * MB, abs=4) and not (places % 2).any()
        assert np.histogram(places, 30, (0, 3 * MB))[0].min() > len(places) / 45


def test_the_servers_digest_covers_every_byte_and_name(tmp_path):
    (tmp_path / "part").mkdir()
    digests = []
    for path, data in (("a", b"x"), ("a", b"y"), ("part/b", b""), ("part/c", b"")):
        (tmp_path / path).write_bytes(data)
        digests.append(digest_of(str(tmp_path)))
    assert len(set(digests)) == 4


def test_events_pair_up_by_their_version():
    first, second = (StartEvent(0, version, 1, 1, expect="one-refused") for version in ("a:1", "b:1"))
    third, fourth = (DeleteEvent(1, version, expect="one-refused") for version in ("a:1", "b:1"))
    done, refused = Outcome.DONE, Outcome.REFUSED
    assert not list(breaches([(first, done), (second, done), (third, refused), (fourth, refused)]))
    assert len(list(breaches([(first, done), (second, refused), (third, done), (fourth, refused)]))) == 2


@pytest.mark.parametrize(
    ("outcome", "count"), [(Outcome.WAITING, 0), (Outcome.REFUSED, 0), (Outcome.SILENT, 1)]
)
def test_a_visible_wait_is_an_answer(outcome, count):
    assert len(list(breaches([(StartEvent(0, "a:1", 1, 1, expect="answered"), outcome)]))) == count
