"""A deployment keeps the versions that it needs, and bears the lack of one."""

import pytest

from tests.support.policy.scheduling import Fleet
from weightline.records.catalog import Deletion
from weightline.records.commands import DeleteDeployment, PurgeVersion, RetireVersion
from weightline.records.reasons import Code
from weightline.records.starts import StartSpec
from weightline.records.versions import Version

OLD = StartSpec("a:1", with_versions={"adapter": "b:1"})
NEW = StartSpec("a:2", with_versions={"adapter": "b:2"})


def asleep(*releases: StartSpec) -> Fleet:
    """The first release has served, and the others were set while it slept."""
    fleet = Fleet(0)
    fleet.upgrade_agents()
    fleet.join("m0")
    fleet.publish(*OLD.versions, *NEW.versions)
    fleet.scale(releases[0], 1)
    fleet.run(5)
    for release in releases:
        fleet.scale(release, 0, drain_s=0)
    fleet.run(2)
    assert not fleet.catalog.starts
    return fleet


@pytest.mark.parametrize("version", [*OLD.versions, *NEW.versions])
def test_a_sleeping_deployment_keeps_its_release_and_the_one_that_it_would_fall_back_to(version):
    fleet = asleep(OLD, NEW)
    assert fleet.submit(RetireVersion(version)).refusal.cause == "version_in_use"
    assert fleet.submit(PurgeVersion(version)).refusal
    fleet.scale(NEW, 1)
    fleet.run(5)
    assert fleet.running("a:2")


@pytest.mark.parametrize("version", OLD.versions)
def test_a_version_that_was_retired_by_force_is_purged_only_once_no_deployment_names_it(version):
    fleet = asleep(OLD)
    assert fleet.submit(RetireVersion(version, force=True)).refusal is None
    assert fleet.catalog.deployments["chat"].reason.code is Code.VERSION_RETIRED
    assert fleet.submit(PurgeVersion(version)).refusal.cause == "version_in_use"
    fleet.submit(DeleteDeployment("chat"))
    assert fleet.submit(PurgeVersion(version)).refusal is None


def test_it_is_not_called_retired_and_no_roll_is_advised():
    fleet = Fleet(2)
    fleet.publish("a:1")
    fleet.scale("a:1", 1)
    fleet.run(2)
    fleet.catalog.apply(Deletion(Version, "a:1"))
    fleet.fail_over()
    fleet.run(2)
    reason = fleet.catalog.deployments["chat"].reason
    assert reason.code is Code.UNKNOWN_VERSION
    assert "restore" in reason.message and "roll" not in reason.message
    assert len(fleet.running()) == 1
