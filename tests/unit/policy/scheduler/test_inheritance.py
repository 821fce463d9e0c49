"""Whose compile cache a start is told to begin with."""

from msgspec.structs import replace

from tests.support.policy.deployments import change, move
from tests.support.policy.scheduling import Fleet


def fleet_with_caches(caches: dict[str, list[str]]) -> Fleet:
    fleet = Fleet(len(caches), gpus=4)
    for version in ("a:1", "a:2", "b:1", "a:3"):
        fleet.publish(version)
        fleet.run(1)
    hear = fleet.scheduler.hear

    def with_caches(news, now):
        names = caches.get(getattr(news, "machine", ""))
        hear(replace(news, caches=tuple(("checksum", name) for name in names)) if names else news, now)

    fleet.scheduler.hear = with_caches
    fleet.run(1)
    return fleet


def test_a_start_goes_to_the_newest_earlier_cache_of_its_model():
    fleet = fleet_with_caches({"m0": [], "m1": ["a", "a:1", "a:2", "b", "b:1"], "m2": []})
    told = [(s.machine, s.cache_from) for tag in (3, 2, 1) for s in fleet.start(f"a:{tag}")]
    assert told == [("m1", "a:2"), ("m1", "a:1"), ("m1", None)]


def test_nothing_is_inherited_from_a_release_that_was_rolled_back():
    fleet = fleet_with_caches({"m0": ["a", "a:1", "a:2"]})
    fleet.scale("a:1", 1, drain_s=0)
    told = []
    for step in (
        lambda: change(fleet, version="a:2"),
        lambda: move(fleet, "rollback"),
        lambda: change(fleet, version="a:3"),
    ):
        fleet.run(10)
        step()
        fleet.run(10)
        told += [(start.spec.version, start.cache_from) for start in fleet.running()]
    assert told == [("a:2", "a:1"), ("a:1", None), ("a:3", "a:1")]


def test_a_rollback_counts_although_the_history_has_dropped_it():
    fleet = fleet_with_caches({"m0": ["a", "a:1", "a:2"]})
    fleet.scale("a:1", 1, drain_s=0)
    for fields in (
        {"version": "a:2"},
        {"version": "a:1"},
        *[{"gpus": 2}, {"gpus": 1}] * 6,
        {"version": "a:3"},
    ):
        fleet.run(10)
        change(fleet, **fields)
    fleet.run(10)
    assert [(start.spec.version, start.cache_from) for start in fleet.running()] == [("a:3", "a:1")]


def test_a_plain_start_inherits_nothing_from_a_release_that_any_deployment_has_rolled_back():
    fleet = fleet_with_caches({"m0": ["a", "a:1", "a:2"]})
    fleet.scale("a:1", 1, drain_s=0)
    for step in (lambda: change(fleet, version="a:2"), lambda: move(fleet, "rollback")):
        fleet.run(10)
        step()
    fleet.run(10)
    assert [start.cache_from for start in fleet.start("a:3")] == ["a:1"]
