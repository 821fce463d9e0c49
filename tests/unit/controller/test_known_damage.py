"""A file's damage is known in little memory and time, however many versions have it."""

from random import Random

from weightline.controller.leader.known_damage import KnownDamage
from weightline.records.versions import Damage


def test_the_record_that_trusts_the_fewest_copies_counts():
    rng, known, model = Random(0), KnownDamage(), dict[str, tuple[Damage, ...] | None]()
    for _ in range(2000):
        damage = tuple(Damage("w", each, True, rng.choice(["", "1", "2"])) for each in rng.sample("abc", 2))
        known.note(name := f"m:{rng.randrange(4)}", damage := rng.choice([damage, damage[:1], (), None]))
        model[name] = damage
        assert known.by_version == {name: each for name, each in model.items() if each is not None}
        for sha256 in "abc":
            ids = [each.newest for some in model.values() for each in some or () if each.sha256 == sha256]
            assert known.newest(sha256) == ("" if "" in ids else max(ids, default=None))


def test_versions_that_agree_about_a_file_share_one_entry():
    known = KnownDamage()
    for number in range(1000):
        known.note(f"m:{number}", (Damage(f"w{number}", "shared", True, "1"),))
    assert known._newest == {"shared": {"1": 1000}}
