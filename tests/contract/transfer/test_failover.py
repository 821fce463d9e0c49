"""A reader gets each chunk from a store that has it right, and blames only one that sent it wrong."""

import asyncio
from dataclasses import dataclass
from unittest.mock import AsyncMock

import pytest

from tests.support.origin.mirrored import mirror_of
from tests.support.origin.stand_in import StandInOrigin, noise, read_range, save, write_folder
from tests.support.transfer.rig import Machine, Model, Rig, until
from weightline.origin import reading
from weightline.origin.download import download, read_right
from weightline.origin.store import Origin
from weightline.origin.stores import Stores
from weightline.records.mirrors import Mirror
from weightline.records.plans import FetchPlan, Route
from weightline.records.reasons import Code, WeightlineError

DATA = noise(1_000_000)
FROM_THE_STORES = FetchPlan((Route(),))


@dataclass
class Mirrored:
    model: Model
    machine: Machine
    origin: StandInOrigin
    mirror: StandInOrigin

    @property
    def stores(self) -> Stores:
        return self.machine.transfers.context.stores

    @property
    def file(self):
        return self.model.manifest.files[0]


@pytest.fixture
async def pair(rig: Rig):
    async with mirror_of(rig.origin, rig.folder / "mirror") as mirror:
        model, machine = await rig.publish({"w": DATA}), await rig.machine()
        await save(mirror.writer(), "model:1", write_folder(rig.folder / "again", {"w": DATA}))
        machine.transfers.context.stores.follow([Mirror("b", mirror.url)])
        yield Mirrored(model, machine, rig.origin, mirror)


def flip(store: StandInOrigin, *offsets: int) -> None:
    with store.holding(DATA).open("r+b") as file:
        for at in offsets:
            file.seek(at)
            file.write(bytes([DATA[at] ^ 1]))


def delay(store: Origin, seconds: float) -> None:
    stream = store.bucket.stream

    async def late(*given, **more):
        await asyncio.sleep(seconds)
        async for piece in stream(*given, **more):
            yield piece

    store.bucket.stream = late


@pytest.mark.parametrize("reader", ["machine", "pull"])
async def test_a_quick_rotten_store_does_not_beat_a_slow_sound_one(pair, tmp_path, monkeypatch, reader):
    monkeypatch.setattr(reading, "LATE_S", 0.01)
    monkeypatch.setattr(reading, "RACE_EVERY_S", 0.0)
    flip(pair.mirror, 100, 500_000, 999_999)
    delay(pair.stores.origin, 0.5)
    if reader == "machine":
        await pair.machine.get(pair.model, FROM_THE_STORES)
    else:
        await download(pair.stores, {tmp_path / "w": pair.file}, lambda *_: None)
        assert (tmp_path / "w").read_bytes() == DATA


async def test_stores_that_are_rotten_in_different_chunks_make_up_for_each_other(pair):
    flip(pair.origin, 100, 200_000)
    flip(pair.mirror, 70_000, 999_999)
    await pair.machine.get(pair.model, FROM_THE_STORES)


@pytest.mark.parametrize(
    ("offset", "length"), [(0, 1_000_000), (70_000, 10), (60_000, 150_000), (999_000, 1000)]
)
async def test_any_range_is_right_around_the_doubted_chunks(pair, offset, length):
    flip(pair.origin, 70_005, 140_000, 999_500)
    for at in (70_005, 140_000, 999_500):
        pair.stores.doubt(pair.file, at // pair.file.chunk_bytes)
    assert await read_range(pair.stores, pair.file, offset, length) == DATA[offset : offset + length]


async def test_rot_in_a_mirror_is_not_blamed_on_an_origin_that_is_away(pair, monkeypatch):
    flip(pair.mirror, 100)
    asked = AsyncMock(side_effect=WeightlineError(Code.ORIGIN_UNAVAILABLE, "it is away"))
    with monkeypatch.context() as away:
        away.setattr(pair.stores.origin.bucket, "sizes", asked)
        fetch, codes = pair.machine.fetch(pair.model, FROM_THE_STORES), set()
        await until(lambda: codes.add((why := fetch.work().reason) and why.code) or asked.call_count > 8)
        assert Code.ORIGIN_UNAVAILABLE in codes and Code.ORIGIN_CHANGED not in codes
    await pair.machine.finish(fetch, pair.model)


async def test_a_chunk_that_is_wrong_in_every_store_is_lost(pair):
    flip(pair.origin, 100)
    flip(pair.mirror, 200)
    with pytest.raises(WeightlineError) as failed:
        await read_right(pair.stores, pair.file, await pair.stores.chunk_list(pair.file), 0, len(DATA))
    assert failed.value.reason.code is Code.ORIGIN_CHANGED


async def test_a_silent_origin_is_left_although_the_first_mirror_lacks_the_file(pair, rig, monkeypatch):
    monkeypatch.setattr(reading, "RACE_EVERY_S", 600.0)
    async with mirror_of(rig.origin, rig.folder / "empty") as empty, asyncio.timeout(45):
        pair.stores.follow([Mirror("a", empty.url), Mirror("b", pair.mirror.url)], first="a")
        delay(pair.stores.origin, 600)
        for at in range(0, len(DATA), 100_000):
            assert await read_range(pair.stores, pair.file, at, 100_000) == DATA[at : at + 100_000]
