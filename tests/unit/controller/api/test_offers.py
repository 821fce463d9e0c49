"""Gathering sites' offers while the catalog changes."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from weightline.controller.api.across.offers import Offers
from weightline.records.anywhere import Offer
from weightline.records.catalog import STILL_RECOVERING
from weightline.records.reasons import WeightlineError
from weightline.records.starts import StartSpec


async def test_a_version_that_a_restore_takes_away_meanwhile_is_asked_for_again() -> None:
    async def offer_during_a_restore(_: StartSpec) -> Offer:
        versions.clear()
        return Offer("a")

    versions = {"m:1": Mock()}
    catalog = SimpleNamespace(state=SimpleNamespace(versions=versions))
    core = SimpleNamespace(catalog=catalog, sites=Mock(round_trip_s=lambda _: 0.01))
    offers = Offers(SimpleNamespace(name="a", core=core, offer=offer_during_a_restore))
    with pytest.raises(WeightlineError) as refused:
        await offers.gather(StartSpec("m:1"), 1, ["a", "b"])
    assert refused.value.reason == STILL_RECOVERING
