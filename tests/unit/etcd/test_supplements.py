"""A long list of lasting facts gets a short supplement, and the two together say what the whole would."""

from random import Random
from types import SimpleNamespace

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from weightline.etcd import lasting
from weightline.etcd.lasting import Cordon, Enrolled, Kept, Lasting

LONG = Lasting("ours", retired=frozenset(f"old:{n}" for n in range(2000)))


def some_fact(rng: Random, step: int) -> Lasting:
    name, key = f"n{(number := rng.randrange(40))}", f"key{number}"
    return rng.choice(
        [
            Lasting(retired=frozenset({name, f"new:{step}"})),
            Lasting(purged=frozenset({name})),
            Lasting(kept={name: Kept(step, 1)}),
            Lasting(enrolled={key: Enrolled(name, False)}),
            Lasting(revoked=frozenset({(name, key)})),
            Lasting(lapsed=frozenset({key})),
            Lasting(cordons={name: Cordon((1, step), rng.random() < 0.5)}),
        ]
    )


@pytest.mark.parametrize("seed", range(2))
def test_the_disk_always_has_every_fact_and_the_list_is_seldom_rewritten(tmp_path, monkeypatch, seed):
    monkeypatch.setattr("weightline.common.files.sync", lambda _: None)
    config, rng, facts, written, rewrites = (
        SimpleNamespace(etcd_credentials=tmp_path),
        Random(seed),
        LONG,
        None,
        0,
    )
    for step in range(400):
        before, written = (
            written,
            lasting.remember(config, facts := facts.merged(some_fact(rng, step)), written),
        )
        rewrites += written is not before
        assert lasting.recall(config) == facts
    assert 1 < rewrites < 10


def test_the_supplement_of_another_cluster_counts_for_nothing(tmp_path):
    config, recent = SimpleNamespace(etcd_credentials=tmp_path), tmp_path / "lasting-recent.json"
    lasting.remember(config, LONG.merged(Lasting(purged=frozenset({"a"}))), lasting.remember(config, LONG))
    left_by_a_crash = recent.read_bytes()
    lasting.remember(config, Lasting("new"))
    recent.write_bytes(left_by_a_crash)
    assert lasting.recall(config) == Lasting("new")


def test_a_lapsed_key_takes_its_pairs_along_in_any_order():
    pair, lapse = Lasting(revoked=frozenset({("m", "key")})), Lasting(lapsed=frozenset({"key"}))
    enrolled = Lasting(enrolled={"key": Enrolled("m", False)}, released=pair.revoked)
    assert pair.merged(lapse).merged(enrolled) == enrolled.merged(lapse.merged(pair)) == lapse


@pytest.mark.parametrize("most_extra", [0, 5, 1000])
def test_any_two_lists_differ_by_the_same_facts_however_each_has_grown(monkeypatch, most_extra):
    monkeypatch.setattr(lasting, "MOST_EXTRA", most_extra)
    rng, lists = Random(0), [replace(LONG, revoked=frozenset((f"n{n}", f"key{n}") for n in range(20, 90)))]
    for step in range(300):
        lists.append(rng.choice(lists[-5:]).merged(some_fact(rng, step)))
        some, other = lists[-1], rng.choice(lists)
        for field in ("retired", "purged", "revoked", "lapsed"):
            assert getattr(some.beyond(other), field) == {*getattr(some, field)} - {*getattr(other, field)}
    assert msgpack.decode(msgpack.encode(some), type=Lasting) == some


def test_the_news_in_a_long_list_are_found_without_looking_at_its_old_names():
    class Name(str):
        """All collide, so each look for one is counted."""

        looks = 0

        def __hash__(self) -> int:
            return 0

        def __eq__(self, other: object) -> bool:
            Name.looks += 1
            return str.__eq__(self, other)

    before = Lasting("ours", retired=frozenset(Name(f"old:{n}") for n in range(100)))
    after, Name.looks = before.merged(Lasting(retired=frozenset({"new:1"}))), 0
    assert after.beyond(before).retired == {"new:1"} and not Name.looks
