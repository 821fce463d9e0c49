"""What a look or a read has found at the origin counts only for a while, from when it was seen."""

from types import SimpleNamespace

import pytest

from tests.support.origin.audits import rot
from tests.support.origin.stand_in import noise, save, write_folder
from weightline.origin import examiner, glance, proof
from weightline.origin.checks import Haste
from weightline.records.reasons import WeightlineError

FILES = {f"w{n}": noise(2_000_000, n) for n in range(3)}


@pytest.fixture
async def far(origin, tmp_path, monkeypatch):
    """Each examination takes 20 s, at the end of which `meanwhile` is called."""
    writer, far = origin.writer(), SimpleNamespace(now=0.0, meanwhile=lambda: None)
    monkeypatch.setattr(proof, "time", SimpleNamespace(monotonic=lambda: far.now))

    class Slow(examiner.Examiner):
        async def damage_in(self, *arguments, **options):
            damage = await super().damage_in(*arguments, **options)
            far.meanwhile()
            far.now += 20
            return damage

    far.files = (await save(writer, "m:1", write_folder(tmp_path / "m", FILES | {"small": b"s"}))).files
    far.examiner = Slow(writer.bucket, writer.copies)
    far.prover = proof.Prover(far.examiner)
    return far


@pytest.mark.parametrize("at_once", [2, 256], ids=["by a listing", "one by one"])
async def test_a_slow_look_finds_what_was_lost_behind_it(origin, far, monkeypatch, at_once):
    monkeypatch.setattr(glance, "_AT_ONCE", at_once)
    assert await far.prover.look(far.files) == []
    stored = origin.holding(FILES["w1"])
    far.meanwhile = lambda: stored.unlink(missing_ok=True)
    assert [each.path for each in await far.prover.look(far.files)] == ["w1"]


async def test_an_origin_that_is_too_slow_even_for_that_confirms_nothing(far):
    async def slowly(_):
        far.now += 11
        return []

    far.examiner.missing_since = slowly
    with pytest.raises(WeightlineError, match="may have gone since"):
        await far.prover.look(far.files)


async def test_a_drains_read_counts_for_ten_minutes_at_most(origin, far):
    prover = proof.Prover(far.examiner, keeps_reads=True)
    assert await prover.damage_in(far.files) == []
    rot(origin.holding(FILES["w1"]))
    far.now += 600
    assert [each.path for each in await prover.damage_in(far.files)] == ["w1"]


async def test_rot_that_follows_a_read_is_found_by_the_next_question(origin, far):
    await far.prover.damage_in(far.files, Haste.AHEAD)
    rot(origin.holding(FILES["w1"]))
    assert await far.prover.damage_in(far.files)
