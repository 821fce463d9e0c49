"""A name under `with` that the runtime does not use is refused, or gets a notice."""

import pytest
from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet
from weightline.policy.scheduler.further_versions import notice_of_unused
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges
from weightline.records.starts import StartSpec


@pytest.fixture
def fleet():
    fleet = Fleet(0)
    runtimes = {"checksum": (), "lora": (), "plain": ()}
    fleet.spec = replace(fleet.spec, runtimes=runtimes, runtime_versions={"lora": ("adapter",)})
    fleet.join("m0")
    fleet.publish("base:1", "lora:7", "lora:8")
    return fleet


def change(fleet, **changes):
    return fleet.submit(commands.ChangeDeployment("chat", DeploymentChanges(**changes))).refusal


def test_a_mistyped_name_does_not_begin_a_roll(fleet):
    fleet.scale(StartSpec("base:1", runtime="lora", with_versions={"adapter": "lora:7"}), 0)
    assert "it takes adapter" in change(fleet, with_versions={"adaptor": "lora:8"}).message
    assert change(fleet, with_versions={"adapter": "lora:8", "cache": "lora:7"}) is None


def test_a_deployment_that_has_such_a_name_can_still_be_changed(fleet):
    fleet.scale(StartSpec("base:1", with_versions={"spare": "lora:7"}), 0)
    assert change(fleet, runtime="plain") is None


def test_a_start_cannot_give_a_version_that_its_runtime_would_ignore(fleet):
    spec = StartSpec("base:1", runtime="lora", with_versions={"adapter": "lora:7", "adaptor": "lora:8"})
    assert fleet.submit(commands.CreateStarts("key", spec, 1)).refusal.cause == "unused_version"


def test_a_runtime_that_takes_no_version_gets_one_pinned_with_a_notice(fleet):
    spec = StartSpec("base:1", runtime="plain", with_versions={"adapter": "lora:7"})
    assert fleet.submit(commands.CreateStarts("key", spec, 1)).refusal is None
    assert "no {with.adapter}, so lora:7 is pinned but not given" in notice_of_unused(fleet.catalog, spec)
    assert notice_of_unused(fleet.catalog, replace(spec, runtime="lora")) is None


def test_a_cache_is_refused_where_no_server_would_see_it(fleet):
    fleet.spec = replace(fleet.spec, cacheless_runtimes=("checksum", "plain"))
    fleet.join("m0", "upgraded")
    fleet.scale(StartSpec("base:1", runtime="plain"), 0)
    assert "no {cache_dir}" in change(fleet, with_versions={"cache": "lora:7"}).message
    assert change(fleet, runtime="lora", with_versions={"adapter": "lora:8", "cache": "lora:7"}) is None
