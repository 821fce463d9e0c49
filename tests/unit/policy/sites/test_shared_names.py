"""The pure rules of places, and of comparing rulings."""

from random import Random

import pytest

from weightline.policy.sites.places import check_places, may_hold
from weightline.policy.sites.rulings import TRUSTED, RulingIndex
from weightline.policy.sites.seniority import seniors
from weightline.policy.state import CatalogState
from weightline.records.catalog import Deletion
from weightline.records.reasons import WeightlineError
from weightline.records.rulings import Ruling
from weightline.records.sites import Site
from weightline.records.versions import Terms

SITES = {
    site.name: site
    for site in (
        Site("paris", "eu", own=True),
        Site("ohio", "us"),
        Site("nowhere"),
        Site("rented", "eu", guest=True),
        Site("gone", "eu", removed=True),
    )
}


@pytest.mark.parametrize(
    ("only_in", "guests", "holders"),
    [
        ((), (), {"paris", "ohio", "nowhere", None}),
        (("eu",), (), {"paris"}),
        (("ohio",), ("rented",), {"ohio", "rented"}),
        (("us", "rented", "gone"), ("paris",), {"ohio"}),
    ],
)
def test_who_may_hold_a_version(only_in, guests, holders):
    terms = Terms(only_in=only_in, guests=guests)
    assert {name for name in (*SITES, None) if may_hold(SITES.get(name), terms)} == holders


@pytest.mark.parametrize(
    ("only_in", "guests", "problem"),
    [
        (("eu", "asia"), (), "called asia"),
        (("gone",), (), "called gone"),
        (("eu", "rented"), (), "--allow-guest rented"),
        (("rented",), ("rented",), "fed by"),
        ((), ("us",), "takes a guest's name"),
        (("eu,us",), (), "not a site or region name"),
    ],
)
def test_a_slip_in_the_places_is_refused(only_in, guests, problem):
    check_places(Terms(only_in=("eu", "ohio"), guests=("rented", "not-yet-rented")), SITES)
    with pytest.raises(WeightlineError, match=problem):
        check_places(Terms(only_in=only_in, guests=guests), SITES)


def test_a_comparison_gives_every_missing_ruling_and_few_others():
    rng, (ours, theirs) = Random(1), [(CatalogState(), RulingIndex()) for _ in range(2)]
    rulings = [Ruling(f"m:{n}", True, guests=("rented",) * (n % 2)) for n in range(5_000)]
    for state, index in ours, theirs:
        index.follow(state, [state.apply(each) for each in rng.sample(rulings, len(rulings))])
    (state, index), sums = ours, theirs[1].sums()
    assert index.unlike(sums, TRUSTED) == []
    news = [Ruling("m:7", purged=True).merged(rulings[7]), Ruling("new:1", True)]
    index.follow(state, map(state.apply, news))
    assert set(news) <= set(found := index.unlike(sums, TRUSTED)) and len(found) < 250
    assert {each.guests for each in index.unlike(theirs[1].sums("rented"), "rented")} == {("rented",)}
    index.follow(state, map(state.apply, (rulings[7], Deletion(Ruling, "new:1"))))
    assert index.sums() == sums


def test_sites_rely_on_each_other_in_one_order_for_a_version_and_all_its_parts():
    names = [f"s{number}" for number in range(20)]
    above = {name: seniors(Site(name), "m:1", names) for name in names}
    assert sorted(map(len, above.values())) == list(range(20))
    assert all(set(above[senior]) < set(above[name]) for name in names for senior in above[name])
    assert all(seniors(Site(name), "m:1~3", names[::-1]) == above[name] for name in names)
    assert len(seniors(Site("s0", guest=True), "m:1", names[1:])) == 19
