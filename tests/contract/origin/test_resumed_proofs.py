"""A proof that breaks off goes on from there, but only soon after, and on the same object."""

import os
from types import SimpleNamespace

import pytest

from tests.support.origin.stand_in import noise, save, write_folder
from weightline.origin import examiner, proof
from weightline.records.reasons import Code, WeightlineError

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
