"""The rules by which sites agree on who belongs."""

from random import Random

import pytest
from msgspec.structs import replace

from weightline.policy.sites.membership import believed, news_in
from weightline.records.sites import Site

HOME, FAR = Site("home", own=True, authority="home's"), Site("far", authority="far's")
GUEST = Site("rented", "us", guest=True, authority="its own")
KNOWN = {site.name: site for site in (HOME, FAR, GUEST)}


@pytest.mark.parametrize("seed", range(20))
def test_the_order_of_hearing_does_not_matter_and_no_removal_is_undone(seed):
    rng, outcomes = Random(seed), []
    heard = [
        Site(
            rng.choice("ab"),
            tenure=rng.randrange(2),
            removed=rng.random() < 0.2,
            serial=rng.randrange(2),
            authority=str(n),
        )
        for n in range(10)
    ]
    for _ in range(5):
        known = {"home": HOME}
        for site in rng.sample(heard, len(heard)):
            known |= {each.name: each for each in news_in(known, [site])}
        outcomes.append(known)
    assert all(each == known for each in outcomes)
    for gone in (site for site in heard if site.removed):
        assert known[gone.name].removed or known[gone.name].tenure > gone.tenure


def test_a_site_whose_name_another_has_taken_counts_itself_removed():
    assert news_in(KNOWN, [Site("home", tenure=1)]) == [replace(HOME, removed=True)]


@pytest.mark.parametrize(
    "word",
    [
        replace(FAR, removed=True),
        Site("made-up"),
        replace(GUEST, tenure=1),
        replace(GUEST, authority=FAR.authority),
        replace(GUEST, authority="x" * 10_000),
        replace(GUEST, controllers=("no port",)),
        replace(GUEST, controllers=("host:1",) * 100),
    ],
)
def test_a_guest_is_not_believed(word):
    assert believed(KNOWN, "rented", 0, [word]) == []


def test_a_guest_may_move_but_keeps_its_region_and_standing():
    moved = replace(GUEST, controllers=("host:1",), serial=1)
    assert believed(KNOWN, "rented", 0, [replace(moved, guest=False, region="eu")]) == [moved]


def test_a_removed_site_is_not_believed_even_once_its_name_is_in_use_again():
    for later in (replace(FAR, removed=True), replace(FAR, tenure=1)):
        assert believed(KNOWN | {"far": later}, "far", 0, [replace(GUEST, removed=True)]) == []
