"""Two versions take turns at an origin that keeps failing, and both their proofs end."""

from contextlib import suppress
from types import SimpleNamespace

import pytest

from tests.support.origin.stand_in import noise, save, write_folder
from weightline.origin import examiner, proof
from weightline.records.reasons import Code, WeightlineError

RANGE = 8 * 2**20


@pytest.fixture
async def scene(origin, tmp_path, monkeypatch):
    """Each version has three ranges. Each range takes `range_s`, and fails once `allowed` is used up."""
    writer, scene = origin.writer(), SimpleNamespace(now=0.0, range_s=0.0, allowed=0, versions=[], buckets={})
    for seed in (1, 2):
        folder = write_folder(tmp_path / str(seed), {"w": noise(2 * RANGE + 100_000, seed)})
        scene.versions.append((await save(writer, f"m:{seed}", folder)).files)

    class Flaky(examiner.Examiner):
        async def _read_range(self, place, start, length, size):
            scene.now += scene.range_s
            for files in scene.versions:  # An agent looks at a version before it joins the line.
                await scene.prover.look(files)
            if not scene.allowed:
                raise WeightlineError(Code.ORIGIN_UNAVAILABLE, "it answered 503")
            scene.allowed -= 1
            return await super()._read_range(place, start, length, size)

    async def attempt(files, ranges: int) -> bool:
        scene.allowed = ranges
        flaky.linked_in |= scene.buckets
        with suppress(WeightlineError):
            return await scene.prover.damage_in(files) == []
        return False

    monkeypatch.setattr(proof, "time", SimpleNamespace(monotonic=lambda: scene.now))
    flaky = Flaky(writer.bucket, writer.copies, ranges_at_once=1)
    scene.prover, scene.attempt = proof.Prover(flaky), attempt
    return scene


@pytest.mark.parametrize("range_s", [20, 1000])
async def test_a_part_does_not_age_while_another_version_is_read(scene, range_s):
    scene.range_s = range_s
    proved = [await scene.attempt(files, ranges=1) for files in scene.versions * 3]
    assert proved == [False] * 4 + [True] * 2


async def test_a_part_does_not_age_while_a_version_in_another_bucket_is_read(scene):
    scene.range_s = 20
    scene.buckets.update({file.sha256: "s3://other" for file in scene.versions[1]})
    proved = [await scene.attempt(files, ranges=1) for files in scene.versions * 3]
    assert proved == [False] * 4 + [True] * 2


async def test_a_part_ages_again_once_the_other_read_has_ended(scene):
    scene.range_s, (first, second) = 1000, scene.versions
    assert [await scene.attempt(first, ranges=2), await scene.attempt(second, ranges=3)] == [False, True]
    scene.now += 60
    assert not await scene.attempt(first, ranges=2)


@pytest.mark.parametrize(("tries", "resumes"), [(5, True), (7, False)])
async def test_a_part_ages_during_its_own_tries_that_get_no_further(scene, tries, resumes):
    scene.range_s, (first, second) = 100, scene.versions
    await scene.attempt(first, ranges=2)
    for files in [second, first] * tries:
        await scene.attempt(files, ranges=0)
    assert await scene.attempt(first, ranges=1) == resumes
