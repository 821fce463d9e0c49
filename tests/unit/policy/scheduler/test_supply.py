"""A roll stops no replica for a release whose files cannot be had."""

import pytest
from msgspec.structs import replace

from tests.support.policy.deployments import change, chat, deployed, versions
from tests.support.policy.scheduling import Fleet
from weightline.policy.sites.entrances import Entrances
from weightline.records.crossings import Offer, Outlet
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase


@pytest.mark.parametrize(("machines", "surge"), [(2, 1), (3, 0)])
def test_it_waits_while_the_origin_is_away_and_says_so(machines, surge):
    fleet = deployed(machines, 2, max_surge=surge, max_unavailable=1, drain_s=0)
    fleet.origin_is_away, before = True, fleet.running()
    change(fleet, version="a:2")
    fleet.run(30)
    assert fleet.running() == before and chat(fleet).reason.code is Code.ORIGIN_UNAVAILABLE
    fleet.origin_is_away = False
    fleet.run(30)
    assert versions(fleet) == ["a:2"] * 2


def test_a_holder_makes_up_for_the_origin():
    fleet = deployed(3, 2, max_unavailable=1, drain_s=0)
    fleet.start("a:2")
    fleet.run(1)
    fleet.origin_is_away = True
    change(fleet, version="a:2")
    fleet.run(30)
    assert versions(fleet) == ["a:2"] * 2


def test_it_waits_for_the_fetch_of_its_first_replica():
    fleet = deployed(3, 2, max_unavailable=1, drain_s=0)
    fleet.stuck, before = set(fleet.catalog.machines), fleet.running()
    change(fleet, version="a:2")
    fleet.run(60)
    assert fleet.running() == before


def test_a_fetch_that_was_called_off_is_no_sign_of_a_full_disk():
    fleet = deployed(2, 2, max_unavailable=1, drain_s=0)
    before, away = fleet.running(), Reason(Code.ORIGIN_UNAVAILABLE, "it does not answer this machine")
    fleet.work = lambda _: (CopyWork("a:2", Phase.FETCHING, 0, 1_000_000, 0, reason=away),)
    change(fleet, version="a:2")
    fleet.run(10)
    fleet.work = lambda _: ()
    fleet.run(70)
    assert fleet.running() == before


def test_a_version_that_is_lost_costs_no_good_replica():
    fleet = deployed(2, 2, max_unavailable=1, drain_s=0)
    before = fleet.running()
    fleet.catalog.apply(replace(fleet.catalog.versions["a:2"], origin_broken=True))
    fleet.fail_over()
    change(fleet, version="a:2")
    fleet.run(60)
    assert fleet.running() == before and chat(fleet).reason.code is Code.ORIGIN_CHANGED


def losing(machines: int) -> Fleet:
    fleet = deployed(machines, 2, max_unavailable=1, drain_s=0)
    fleet.catalog.apply(replace(fleet.catalog.versions["a:2"], origin_broken=True))
    fleet.fail_over()
    return fleet


def test_the_origin_is_not_blamed_while_a_fetch_advances():
    fleet = losing(3)
    fleet.stuck = set(fleet.catalog.machines)
    fleet.work = lambda _: (CopyWork("a:2", Phase.FETCHING, int(fleet.elapsed_s), 1_000_000, 1.0),)
    change(fleet, version="a:2")
    fleet.run(20)
    assert chat(fleet).reason is None


def test_a_site_that_cannot_feed_it_costs_no_replica(monkeypatch):
    monkeypatch.setattr(type(Entrances().neighbours), "holders", lambda *_: {"guest": Offer()})
    fleet = losing(2)
    before = fleet.running()
    change(fleet, version="a:2")
    fleet.run(60)
    assert fleet.running() == before and chat(fleet).reason.code is Code.ORIGIN_CHANGED


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="nothing proves another site's copy")
def test_another_site_makes_up_for_the_origin_where_no_fetch_has_room(monkeypatch):
    offer = Offer(outlets=(Outlet("there", "m", "gateway:1"),))
    monkeypatch.setattr(type(Entrances().neighbours), "holders", lambda *_: {"there": offer})
    fleet = losing(2)
    change(fleet, version="a:2")
    fleet.run(60)
    assert versions(fleet) == ["a:2"] * 2
