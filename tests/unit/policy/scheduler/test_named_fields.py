"""A write changes only what it names."""

import pytest
from msgspec.structs import replace

from tests.support.policy.deployments import change, chat, deployed, move
from tests.support.policy.queueing import QueueFleet
from tests.support.policy.scheduling import manifest
from weightline.records import commands
from weightline.records.starts import StartSpec
from weightline.records.versions import Terms


def with_a_large_version() -> QueueFleet:
    fleet = QueueFleet(4, gpus=4)
    fleet.submit(commands.SaveVersion(manifest("large:1"), gpus=4, warm=0, terms=Terms(machines=2)))
    return fleet


@pytest.mark.parametrize("given", [{"gpus": 1}, {"gpus": 4}, {"machines": 1}, {"machines": 2}, {}])
@pytest.mark.parametrize("is_put", [True, False])
def test_only_what_was_never_given_follows_a_versions_default(given, is_put):
    fleet = with_a_large_version()
    fleet.scale(StartSpec("a:1", **given if is_put else {}), 1)
    change(fleet, **{} if is_put else given)
    for version, gpus, machines in ("large:1", 4, 2), ("b:1", 1, 1):
        etag = chat(fleet).etag
        read = replace(chat(fleet).spec, machines=chat(fleet).spec.machines or 1)
        fleet.scale(read, 1)
        assert chat(fleet).etag == etag
        change(fleet, version=version)
        spec = chat(fleet).spec
        assert {"gpus": spec.gpus, "machines": spec.machines or 1} == {
            "gpus": gpus,
            "machines": machines,
        } | given


@pytest.mark.parametrize("given", [{"gpus": 1}, {"machines": 1}, {}])
def test_a_rollback_goes_back_to_what_had_been_given(given):
    fleet = with_a_large_version()
    fleet.scale(StartSpec("a:1", **given), 1)
    fleet.run(5)
    change(fleet, gpus=2, machines=3)
    assert move(fleet, "rollback") is None
    change(fleet, version="large:1")
    spec = chat(fleet).spec
    assert {"gpus": spec.gpus, "machines": spec.machines or 1} == {"gpus": 4, "machines": 2} | given


@pytest.mark.parametrize("given", [{"gpus": 3}, {}])
def test_it_goes_by_the_defaults_for_a_release_that_0_8_0_left(given):
    fleet = with_a_large_version()
    fleet.scale(StartSpec("a:1", **given), 1)
    fleet.run(5)
    change(fleet, gpus=2, machines=3)
    earlier = tuple(replace(each, given=None) for each in chat(fleet).earlier)
    fleet.catalog.apply(replace(chat(fleet), earlier=earlier))
    fleet.fail_over()
    assert move(fleet, "rollback") is None
    change(fleet, version="large:1")
    spec = chat(fleet).spec
    assert {"gpus": spec.gpus, "machines": spec.machines or 1} == {"gpus": 4, "machines": 2} | given


def test_one_rack_is_remembered_while_a_replica_has_one_machine():
    fleet = with_a_large_version()
    fleet.scale(StartSpec("a:1", same="rack"), 1)
    change(fleet, version="large:1")
    assert chat(fleet).spec.same == "rack"


def test_another_runtime_keeps_the_params_that_are_not_named():
    fleet = QueueFleet(1)
    fleet.scale(StartSpec("a:1", runtime="old", params={"a": "1", "b": "2", "c": "3"}), 0)
    change(fleet, runtime="new", params={"a": "5", "c": None})
    assert chat(fleet).spec.params == {"a": "5", "b": "2"}


@pytest.mark.parametrize(("given", "canary"), [({}, 1), ({"canary": None}, None)])
def test_a_whole_write_ends_a_canary_only_if_it_says_so(given, canary):
    fleet = deployed(4, 3)
    change(fleet, version="a:2", canary=1)
    fleet.submit(commands.SetDeployment("chat", chat(fleet).spec, 3, chat(fleet).limits, **given))
    assert chat(fleet).canary == canary
