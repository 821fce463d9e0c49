"""A replica that was found wanting after an outage is shown as well again once it is."""

from unittest.mock import Mock, patch

from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet
from weightline.policy.doubts import UNREPORTED, Doubts


def test_also_if_the_controller_learns_of_that_by_loading_the_catalog_anew():
    fleet = Fleet(1)
    fleet.publish("a:1")
    fleet.start("a:1")
    fleet.run(5)
    (well,) = fleet.running()
    doubts = Doubts(fleet.catalog, Mock())
    with patch.object(doubts, "_is_reported", return_value=False) as is_reported:
        doubts.opened(100)
        fleet.catalog.apply(silent := replace(well, reason=UNREPORTED))
        doubts.committed([silent], 101)
        assert doubts.covers(well), "a slow read still has this record"
        fleet.catalog.apply(well)
        doubts.opened(110)
        assert doubts.covers(well), "its machine has yet to report"
        is_reported.return_value = True
        doubts.heard("m0")
        assert not doubts.covers(well)
