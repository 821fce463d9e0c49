"""A proof that breaks off goes on from there, but only soon after, and on the same object."""

import os
from contextlib import suppress
from types import SimpleNamespace

import pytest

from tests.support.origin.stand_in import noise, save, write_folder
from weightline.origin import examiner, proof
from weightline.records.reasons import Code, WeightlineError

pytestmark = pytest.mark.usefixtures("whole_reads")

RANGE = 8 * 2**20
CONTENT = noise(2 * RANGE + 100_000)


@pytest.fixture
async def broken_off(origin, tmp_path):
    """The last range of the second file has failed."""
    writer, read, failing = origin.writer(), [], [2 * RANGE]
    folder = write_folder(tmp_path / "m", {"a": noise(2_000_000, 1), "w": CONTENT})
    files = (await save(writer, "m:1", folder)).files

    class Flaky(examiner.Examiner):
        async def _read_range(self, place, start, length, size):
            if start in failing:
                raise WeightlineError(Code.ORIGIN_UNAVAILABLE, "it answered 503")
            read.append(length)
            return await super()._read_range(place, start, length, size)

    prover = proof.Prover(Flaky(writer.bucket, writer.copies, ranges_at_once=1))
    with pytest.raises(WeightlineError, match="503"):
        await prover.damage_in(files)
    read.clear()
    failing.clear()
    return SimpleNamespace(prover=prover, files=files, read=read)


async def test_the_next_try_reads_only_the_rest(broken_off):
    assert await broken_off.prover.damage_in(broken_off.files) == []
    assert broken_off.read == [100_000]


@pytest.mark.parametrize(
    ("pauses_s", "resumes"),
    [([60], False), ([10] * 6, True), ([10] * 61, False)],
    ids=["nobody has tried meanwhile", "somebody has", "for too long"],
)
async def test_a_try_that_comes_late_reads_it_all(broken_off, monkeypatch, pauses_s, resumes):
    clock = [proof.time.monotonic()]
    monkeypatch.setattr(proof, "time", SimpleNamespace(monotonic=lambda: clock[0]))
    for pause_s in pauses_s:
        clock[0] += pause_s
        await broken_off.prover.look(broken_off.files)
    assert await broken_off.prover.damage_in(broken_off.files) == []
    assert sum(broken_off.read) == (100_000 if resumes else 2_000_000 + len(CONTENT))


async def test_an_object_that_was_written_meanwhile_is_read_from_its_beginning(broken_off, origin):
    stored = origin.holding(CONTENT)
    stamp = stored.stat().st_mtime + 5
    stored.write_bytes(b"wrong" + CONTENT[5:])
    os.utime(stored, (stamp, stamp))
    assert [each.path for each in await broken_off.prover.damage_in(broken_off.files)] == ["w"]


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
