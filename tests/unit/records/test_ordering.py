"""No clock decides between two settings that sites share."""

from random import Random

import pytest
from msgspec.structs import replace

from weightline.records.ordering import place_after
from weightline.records.retention import Retention
from weightline.records.teams import Team


def rule(last: int, cluster: str, now: float, known: Retention | None = None) -> Retention:
    at, seen = place_after(known, cluster, 1, now)
    return Retention("m", at, last, seen=seen)


def test_a_setting_replaces_what_its_writer_had_seen_and_otherwise_the_safer_holds():
    strict, off = rule(1, "a", 500), rule(0, "b", 10)
    assert strict.merged(off).last == off.merged(strict).last == 0
    assert strict.merged(rule(5, "b", 10)).last == 5
    assert off.merged(rule(2, "c", 1, strict.merged(off))).last == 2
    low, high = Team("t", 1, *place_after(None, "a", 1, 10)), Team("t", None, *place_after(None, "b", 1, 500))
    assert low.merged(high).gpus == high.merged(low).gpus == 1


def test_a_rule_that_0_7_0_passed_on_stays_and_its_own_replaces_none():
    first = rule(5, "a", 10)
    assert first.merged(replace(first, seen=())) == replace(first, seen=()).merged(first) == first
    assert first.merged(Retention("m", 11, 1)).last == 5


def test_sites_agree_in_whatever_order_they_hear_each_other():
    for rng in map(Random, range(200)):
        held = dict.fromkeys("abcd", rule(3, "a", 1))
        for _ in range(12):
            site, other = rng.sample("abcd", 2)
            setting = rule(rng.randrange(5), site, rng.uniform(0, 99), held[site])
            held[site] = rng.choice([setting, held[other].merged(held[site])])
        for site, other in 3 * [(site, other) for site in held for other in held]:
            held[site] = held[other].merged(held[site])
        assert len({*held.values()}) == 1


@pytest.mark.parametrize("seen", [(), (("b/1", 5.0),)], ids=["by 0.7.0 too", "by a later release"])
def test_no_clock_lets_a_setting_of_0_7_0_undo_a_safer_one(seen):
    withdrawn, rule = Retention("m", 5.0, seen=seen), Retention("m", 1e9, last=1)
    low, high = Team("t", 2, 5.0, seen), Team("t", 64, 1e9)
    assert withdrawn.merged(rule) == rule.merged(withdrawn) == replace(withdrawn, set_at=1e9)
    assert low.merged(high) == high.merged(low) == replace(low, set_at=1e9)


def test_a_setting_that_replaces_one_of_0_7_0_holds():
    old = Team("t", 2, 1e9)
    new = Team("t", 64, *place_after(old, "a", 1, 5.0))
    assert old.merged(new) == new.merged(old) == new
