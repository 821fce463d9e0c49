"""The origin is sent only what it lacks, in a safe order, and is left with no parts."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.origin.stand_in import noise, read_all, write_folder
from tests.support.publish.model_files import MIB
from weightline.origin.bucket import Bucket
from weightline.origin.tasks import SharedCalls
from weightline.publish.upload import upload
from weightline.records.reasons import WeightlineError


async def test_only_what_the_origin_lacks_is_sent(origin, tmp_path):
    files = {"big": noise(20 * MIB), "small": noise(500_000), "config.json": b"1"}
    await upload(write_folder(tmp_path / "1", files), origin.writer())
    before = await asyncio.to_thread(origin.counter, "received")
    seen = []
    await upload(
        write_folder(tmp_path / "2", files | {"config.json": b"22"}), origin.writer(), (), (), seen.append
    )
    assert await asyncio.to_thread(origin.counter, "received") - before == 2
    assert seen[-1].done_bytes == seen[-1].total_bytes == 20 * MIB + 500_002


async def test_a_file_that_only_resembles_a_stored_one_is_sent(origin, tmp_path):
    await upload(write_folder(tmp_path / "1", {"w": noise(20 * MIB)}), origin.writer())
    similar = {"w": b"different" + noise(20 * MIB)[9:]}
    entries = await upload(write_folder(tmp_path / "2", similar), origin.writer())
    assert await read_all(origin.reader(), entries) == similar


async def test_a_cancelled_upload_leaves_no_parts(origin, tmp_path):
    source = write_folder(tmp_path / "m", {str(n): bytes(60 * MIB) for n in range(3)})
    task = asyncio.create_task(
        upload(source, origin.writer(), on_progress=lambda now: now.done_bytes == 64 * MIB and task.cancel())
    )
    with pytest.raises(asyncio.CancelledError):
        await task
    assert origin.objects() == origin.drafts() == []


def test_threads_with_loops_of_their_own_can_share_calls():
    shared = SharedCalls(lambda key: asyncio.sleep(0.2, key))
    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(lambda _: asyncio.run(shared("a")), range(4))) == ["a"] * 4


@pytest.mark.parametrize("size", [3_000_000, 20_000_000])
async def test_no_record_is_listed_while_its_bytes_are_on_their_way(origin, tmp_path, monkeypatch, size):
    events: list[str] = []

    def slowed(put):
        async def slowly(bucket, key, *arguments, **options):
            if "/data/" in key:
                await asyncio.sleep(0.2)
                await put(bucket, key, *arguments, **options)
                events.append("bytes")
            else:
                events.extend(["record"] * ("/files/" in key))
                await put(bucket, key, *arguments, **options)

        return slowly

    monkeypatch.setattr(Bucket, "put", slowed(Bucket.put))
    monkeypatch.setattr(Bucket, "put_parts", slowed(Bucket.put_parts))
    await upload(str(write_folder(tmp_path / "m", {"w": noise(size)})), origin.writer())
    assert events == ["bytes", "record"]


async def test_a_file_of_over_4_tib_is_refused_before_its_upload_begins(origin, tmp_path):
    def stop(plan):
        raise AssertionError(f"about to upload {plan.files[0].bytes} bytes")

    with (tmp_path / "image.dat").open("wb") as sparse:
        sparse.truncate(4 * 1024**4 + 1)
    with pytest.raises(WeightlineError, match=r"image\.dat"):
        try:
            await upload(str(tmp_path / "image.dat"), origin.writer(), on_plan=stop)
        finally:
            (tmp_path / "image.dat").unlink()
