"""A rule spares the tags from before a restore, join or removal of which it did not know."""

import pytest

from weightline.policy.retention import Tag, reason_to_keep
from weightline.policy.sites.upheavals import Account, informed, known_here
from weightline.records.retention import Retention
from weightline.records.sites import Site

A, B, GONE = Site("a", own=True), Site("b"), Site("b", removed=True)
GUEST = Site("g", guest=True)


def by_name(*sites: Site) -> dict[str, Site]:
    return {site.name: site for site in sites}


def set_among(*sites: Site) -> Retention:
    """By a clock that is far ahead."""
    return Retention("m", 1e12, 1).noting(known_here(by_name(*sites), 1))


def spared(rule: Retention, guests: tuple[str, ...] = ()) -> list[int]:
    tags = {at: Tag(f"m:{at}", (at, at), False, False, 0, guests=guests) for at in (1, 2, 3)}
    return [at for at, tag in tags.items() if reason_to_keep(rule, tag)]


def accounts(*others: str, restored: str | None = None) -> dict[str, Account]:
    return {
        name: Account(1 + (name == restored), name == restored, latest={"m": 2}, has=frozenset("m"))
        for name in ("", *others)
    }


@pytest.mark.parametrize("rule", [set_among(), Retention("m", 1e12, 1)], ids=["new", "of 0.7.0"])
def test_a_restore_needs_no_mark_and_no_clock(rule):
    assert spared(informed(rule, {}, accounts())) == []
    assert spared(informed(rule, {}, accounts(restored=""))) == [1, 2]


def test_a_cluster_that_takes_a_name_has_had_no_upheaval():
    assert spared(informed(set_among(), by_name(A), accounts())) == []


def test_a_removal_spares_what_the_site_may_have_needed():
    assert spared(informed(set_among(A, B), by_name(A, GONE), accounts())) == [1, 2]


def test_a_join_under_a_new_name_spares_each_sides_tags_from_the_others_rule():
    fleet = by_name(A, GONE, Site("oslo"))
    assert spared(informed(set_among(A, GONE), fleet, accounts("oslo"))) == [1, 2]
    assert spared(informed(set_among(A, GONE), fleet, accounts() | {"oslo": Account(1)})) == []
    theirs = set_among(Site("a"), Site("b", own=True, removed=True))
    assert spared(informed(theirs, fleet, accounts("oslo"))) == [1, 2]


def test_a_guests_restore_spares_only_what_admits_it():
    rule = informed(set_among(A, GUEST), by_name(A, GUEST), accounts("g", restored="g"))
    assert (spared(rule), spared(rule, guests=("g",))) == ([], [1, 2])


def test_which_tags_came_before_is_not_settled_while_a_trusted_site_is_silent():
    assert informed(rule := set_among(A, B), by_name(A, B), accounts(restored="")) == rule


def test_a_rule_takes_note_of_an_older_cluster_under_a_freed_name():
    rule = informed(set_among(A, B), by_name(A, B), accounts() | {"b": Account(9)})
    heir = Site("b", tenure=1)
    rule = informed(rule, by_name(A, heir), accounts("b"))
    assert not rule.unaware_of(known_here(by_name(Site("a"), Site("b", own=True, tenure=1)), 1))
