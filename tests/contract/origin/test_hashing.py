"""The own origin hashes its files on request: afresh, once for all who ask together, and within bounds."""

import asyncio
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from msgspec import msgpack

from tests.support.clusters.local import eventually
from tests.support.origin.audits import rot
from tests.support.origin.stand_in import noise, origin_in_loop, save, write_folder
from weightline.common.chunks import hash_chunks
from weightline.common.config import OriginAccess
from weightline.controller.pass_holders import note_scope
from weightline.origin import checker, layout
from weightline.origin.bad_spots import BadSpots
from weightline.origin.bucket import Gone
from weightline.origin.checks import HASH, LOOK, Ask, Checks, Hashed, Haste
from weightline.origin.disk import ObjectFiles
from weightline.origin.examiner import Examiner
from weightline.origin.machine_tokens import machine_token
from weightline.origin.store import Origin
from weightline.records.reasons import WeightlineError

CONTENT = noise(2_000_000)


async def saved(origin, folder) -> SimpleNamespace:
    (file,) = (await save(writer := origin.writer(), "m:1", write_folder(folder / "m", {"w": CONTENT}))).files
    (copy,) = (await writer.copies.find([file.sha256]))[file.sha256]
    reader, key = origin.reader(), layout.data_key(copy.id)

    async def hashes(ask: Ask, by: Origin = reader) -> bytes:
        found = b""
        while (offset := len(found) // 32 * copy.chunk_bytes) < copy.bytes:
            found += await Checks(by.bucket).hashes(key, copy, offset, ask)
        return found

    async def counted(name: str = "hashed") -> float:
        return await asyncio.to_thread(origin.counter, name)

    right = hash_chunks(CONTENT, copy.chunk_bytes)
    return SimpleNamespace(copy=copy, key=key, hashes=hashes, counted=counted, right=right, reader=reader)


@pytest.fixture
async def file(origin, tmp_path):
    return await saved(origin, tmp_path)


@pytest.fixture
def disk(monkeypatch):
    """Its reads wait until it is `free`."""
    disk, read = SimpleNamespace(free=threading.Event(), begun=[]), checker._from_disk
    monkeypatch.setattr(
        checker, "_from_disk", lambda *a: disk.begun.append(a) or (disk.free.wait(), read(*a))[1]
    )
    monkeypatch.setattr(checker, "ANSWER_S", 0.05)
    yield disk
    disk.free.set()


async def test_a_read_back_sends_no_weights_and_counts_for_the_scrubs_budget(file):
    examiner, paced = Examiner(file.reader.bucket, file.reader.copies), []
    examiner.on_read = lambda count: asyncio.sleep(0, paced.append(count))
    assert await examiner.confirms(file.copy, Haste.AHEAD)
    assert await file.counted("sent") < 2_000 and await file.counted() == len(CONTENT) <= sum(paced)


async def test_those_who_have_asked_by_then_share_a_read(file):
    asks = [Ask(haste, time.monotonic() - 30) for haste in [Haste.START, Haste.USUAL] * 10]
    assert await asyncio.gather(*map(file.hashes, asks)) == [file.right] * 20
    assert await file.counted() == len(CONTENT)


async def test_nobody_is_answered_from_a_read_that_began_before_they_asked(origin, file):
    assert await file.hashes(Ask()) == file.right
    rot(origin.holding(CONTENT))
    assert await file.hashes(Ask()) != file.right


async def test_it_reads_the_disk_and_not_the_page_cache(origin, file):
    def blocks_read() -> int:
        with open("/proc/self/io") as counts:
            return int(dict(line.split(":") for line in counts)["read_bytes"])

    origin.holding(CONTENT)  # It is in the cache now.
    before = blocks_read()
    await file.hashes(Ask())
    assert blocks_read() - before >= len(CONTENT) or os.major(os.stat(origin.config.dir).st_dev) == 0


async def test_a_slow_disk_gives_progress_at_the_origins_rate(tmp_path, monkeypatch):
    monkeypatch.setattr(checker, "ANSWER_S", 0.05)
    async with origin_in_loop(tmp_path / "origin", bytes_per_s=2_000_000) as origin:
        file, steps = await saved(origin, tmp_path), []
        examiner, began_at = Examiner(file.reader.bucket, file.reader.copies), time.monotonic()
        examiner.on_hashed = lambda count: asyncio.sleep(0, steps.append(count))
        assert await examiner.confirms(file.copy)
    assert time.monotonic() - began_at > 0.9 and len(steps) > 1 and sum(steps) == len(CONTENT)


@pytest.mark.parametrize(
    ("haste", "fetches", "rests"), [(Haste.AHEAD, 1, 1), (Haste.AHEAD, 0, 0), (Haste.START, 1, 0)]
)
async def test_a_read_that_nobody_waits_for_gives_way_to_fetches(file, monkeypatch, haste, fetches, rests):
    pauses = []
    monkeypatch.setattr(checker, "time", SimpleNamespace(monotonic=time.monotonic, sleep=pauses.append))
    monkeypatch.setattr(checker, "FETCHING_S", 600)
    if fetches:
        await file.reader.bucket.get(file.key)
    assert await file.hashes(Ask(haste)) == file.right
    assert len(pauses) == rests * len(file.right) // 32


@pytest.mark.parametrize(("silence_s", "reads"), [(0, 10), (60, checker.READERS)])
async def test_a_flood_gets_a_few_readers_and_a_short_queue_and_leaves_no_work(
    file, disk, monkeypatch, silence_s, reads
):
    monkeypatch.setattr(checker, "MOST_QUEUED", 10)
    monkeypatch.setattr(checker, "ABANDONED_S", 50)
    calls = [f"{HASH}65536.{first}.1.0.0/{file.key}" for first in range(30)] * 2
    answers = await asyncio.gather(*map(file.reader.bucket.call, calls))
    assert {msgpack.decode(each, type=Hashed) for each in answers} == {Hashed(len(CONTENT))}
    await asyncio.to_thread(eventually, lambda: len(disk.begun) == checker.READERS)
    assert await file.reader.bucket.get(file.key) == CONTENT
    monkeypatch.setattr(checker, "time", SimpleNamespace(monotonic=lambda: time.monotonic() + silence_s))
    disk.free.set()
    assert await Checks(file.reader.bucket).hashes(file.key, file.copy, 30 * 65536, Ask()) == file.right[-32:]
    await asyncio.to_thread(eventually, lambda: len(disk.begun) == reads + 1)


async def test_in_a_long_queue_each_caller_has_one_place(file, disk, monkeypatch):
    monkeypatch.setattr(checker, "ABANDONED_S", 600)
    for first in range(0, 28, 4):
        await file.reader.bucket.call(f"{HASH}65536.{first}.4.0.0/{file.key}")
    disk.free.set()
    await Checks(file.reader.bucket).hashes(file.key, file.copy, 30 * 65536, Ask())
    await asyncio.to_thread(eventually, lambda: len(disk.begun) >= 20)
    assert {offset // 65536 for _, offset, _ in disk.begun} == {*range(16), 16, 20, 24, 30}


async def test_the_caller_that_asked_first_is_served_first_and_the_others_still_advance(
    file, disk, monkeypatch
):
    monkeypatch.setattr(checker, "ABANDONED_S", 600)
    turn, read = threading.Lock(), checker.Checker._read_next

    def alone(own, is_ahead):
        with turn:
            read(own, is_ahead)

    monkeypatch.setattr(checker.Checker, "_read_next", alone)
    for index, age_s in enumerate([0, *range(100, 900, 100)]):
        await file.reader.bucket.call(f"{HASH}65536.{index}.1.{age_s * 1000}.0/{file.key}")
        await asyncio.to_thread(eventually, lambda: disk.begun)
    disk.free.set()
    await asyncio.to_thread(eventually, lambda: len(disk.begun) == 9)
    order = [offset // 65536 for _, offset, _ in disk.begun]
    assert order == [0, 8, 7, 1, 6, 5, 4, 2, 3]


async def test_only_those_who_may_read_a_file_may_have_it_hashed(origin, file):
    stranger = Origin(OriginAccess(url=origin.url), token="s" * 32)
    for call in (f"{HASH}65536.0.1.0.0/{file.key}", LOOK + file.copy.sha256):
        with pytest.raises(WeightlineError, match="401"):
            await stranger.bucket.call(call)
    await note_scope(origin.writer().bucket, "a" * 32, "ml", ["ml"])
    token = machine_token(origin.admin_token, f"{'a' * 32}-{int(time.time()) + 3600}")
    team = Origin(OriginAccess(url=origin.url), token=token)
    with pytest.raises(Gone):
        await file.hashes(Ask(), team)
    await Checks(team.bucket).look({file.copy.sha256})
    assert await file.hashes(Ask(), team) == file.right
    other = await team.bucket.call(f"{HASH}65536.0.1.0.0/{layout.scope_key('a' * 32)}")
    assert msgpack.decode(other, type=Hashed) == Hashed(None)


@pytest.mark.parametrize("call", [f"{LOOK}abc", LOOK + "0" * 64 * 121, f"{HASH}1.0.1.0.0/v1/a", f"{HASH}x"])
async def test_a_malformed_call_is_refused(file, call):
    with pytest.raises(WeightlineError, match="400"):
        await file.reader.bucket.call(call)


async def test_looks_that_wait_together_share_their_work_and_those_given_up_cost_none(origin, file, disk):
    own = checker.Checker(ObjectFiles(Path(origin.config.dir)), BadSpots(), lambda _: None)
    turns, arrived = own._looking, []
    own._looking = MagicMock(__enter__=lambda _: arrived.append(1) or turns.acquire())
    own._looking.__exit__.side_effect = lambda *_: turns.release()
    look = partial(own.look, file.copy.sha256, "")
    with ThreadPoolExecutor(100) as pool:
        looks = [pool.submit(look, lambda: False) for _ in range(100)]
        await asyncio.to_thread(eventually, lambda: len(arrived) == 100)
        disk.free.set()
    assert all(each.result().intact for each in looks) and len(disk.begun) <= 2 * checker.LOOKS_AT_ONCE
    disk.begun.clear()
    with pytest.raises(ConnectionError):
        look(lambda: True)
    assert not disk.begun
    origin.holding(CONTENT).write_bytes(b"")
    assert not look(lambda: False).intact


async def test_a_slow_look_does_not_replace_the_finding_of_a_later_one(origin, file, monkeypatch):
    own = checker.Checker(ObjectFiles(Path(origin.config.dir)), BadSpots(), lambda _: None)
    look, look_at, later = partial(own.look, file.copy.sha256, "", lambda: False), own._look_at, []

    def overtaken(sha256):
        monkeypatch.setattr(own, "_look_at", look_at)
        look()
        later.append(own._looked[sha256])
        return look_at(sha256)

    monkeypatch.setattr(own, "_look_at", overtaken)
    look()
    assert [own._looked[file.copy.sha256]] == later
