"""The origin's proof ends however slowly its bytes come, as long as they do."""

import asyncio
from types import SimpleNamespace

import pytest

from tests.support.origin.stand_in import noise, save, write_folder
from weightline.origin import examiner
from weightline.origin.bucket import Bucket
from weightline.origin.checks import Ask
from weightline.origin.copies import Place
from weightline.records.reasons import WeightlineError

pytestmark = pytest.mark.usefixtures("whole_reads")

SIZE, PIECES = 3_000_000, 10


async def examine(origin, tmp_path, monkeypatch, pause_s: float) -> tuple[list, list[int]]:
    """Each piece of a range takes so long, by a clock that jumps."""
    writer, loop, content, read = origin.writer(), asyncio.get_running_loop(), noise(SIZE), []
    manifest = await save(writer, "m:1", write_folder(tmp_path / "m", {"w": content}))
    stream, limits, timeout = Bucket.stream, {}, asyncio.timeout

    def noted_timeout(seconds: float) -> asyncio.Timeout:
        limits[asyncio.current_task()] = limit = timeout(seconds)
        return limit

    async def slowly(bucket, key, offset, length, size, version=None, at_once=False):
        if length < SIZE:
            async for piece in stream(bucket, key, offset, length, size, version, at_once):
                yield piece
            return
        limit = limits[asyncio.current_task()]
        for start in range(0, SIZE, SIZE // PIECES):
            limit.reschedule(limit.when() - pause_s)
            await asyncio.sleep(0 if limit.when() > loop.time() else 60)
            if not at_once:
                yield content[start : start + SIZE // PIECES]
        if at_once:
            yield content

    monkeypatch.setattr(Bucket, "stream", slowly)
    monkeypatch.setattr(asyncio, "timeout", noted_timeout)
    reader = examiner.Examiner(writer.bucket, writer.copies)
    reader.on_read = lambda count: asyncio.sleep(0, read.append(count))
    return await reader.damage_in(manifest.files, {manifest.files[0].sha256}), read


async def test_a_range_may_take_any_time_while_its_pieces_come(origin, tmp_path, monkeypatch):
    assert await examine(origin, tmp_path, monkeypatch, pause_s=60) == ([], [1, *[SIZE // PIECES] * PIECES])


async def test_a_range_that_stands_still_proves_nothing(origin, tmp_path, monkeypatch):
    with pytest.raises(WeightlineError, match="too slowly"):
        await examine(origin, tmp_path, monkeypatch, pause_s=130)


async def test_a_bucket_that_trickles_holds_up_no_read_of_another(origin, tmp_path):
    writer, begun = origin.writer(), asyncio.Event()
    far, near = [
        (await save(writer, f"m:{n}", write_folder(tmp_path / str(n), {"w": noise(SIZE, n)}))).files
        for n in (1, 2)
    ]
    reader = examiner.Examiner(writer.bucket, writer.copies, ranges_at_once=1)

    async def trickle(*_, **__):
        begun.set()
        yield await asyncio.Future()

    (copy,) = (await writer.copies.find([far[0].sha256]))[far[0].sha256]
    elsewhere = SimpleNamespace(access=SimpleNamespace(url="s3://far"), stream=trickle)
    slow = asyncio.create_task(reader._reads_right(copy, Place(elsewhere, "w"), set(), Ask()))
    await begun.wait()
    try:
        assert await asyncio.wait_for(reader.damage_in(near, {near[0].sha256}), 20) == []
    finally:
        slow.cancel()
