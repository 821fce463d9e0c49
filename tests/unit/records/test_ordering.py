"""No clock decides between two settings that sites share."""

from random import Random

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


def test_a_site_of_the_last_release_can_pass_a_rule_on_and_replace_it():
    first = rule(5, "a", 10)
    assert first.merged(replace(first, seen=())) == replace(first, seen=()).merged(first) == first
    assert first.merged(Retention("m", 11, 1)).last == 1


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
