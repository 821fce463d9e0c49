"""A deployment whose version the catalog lacks, as in a new cluster before its restore."""

from tests.support.policy.scheduling import Fleet
from weightline.records.catalog import Deletion
from weightline.records.reasons import Code
from weightline.records.versions import Version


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
