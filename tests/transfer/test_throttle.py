import asyncio
import math

import pytest

from tests.support.transfer import Rig
from weightline.common.config import OriginAccess
from weightline.origin import store
from weightline.transfer import throttle as throttling
from weightline.transfer.origin_source import OriginSource
from weightline.transfer.throttle import FAR_AFTER, LEAST_BYTES, PARTS, QUICK_S, Throttle

MIB = 1024 * 1024


class Origin:
    def __init__(self) -> None:
        self.asked: list[tuple[int, int]] = []
        self.in_flight = self.most_in_flight = 0
        self.fails_at: int | None = None

    async def read(self, offset: int, length: int) -> range:
        self.asked.append((offset, length))
        self.in_flight += length
        self.most_in_flight = max(self.most_in_flight, self.in_flight)
        try:
            await asyncio.sleep(0)
            if offset == self.fails_at:
                raise ConnectionError
            return range(offset, offset + length)
        finally:
            self.in_flight -= length


def throttle_at(bytes_per_s: float) -> Throttle:
    throttle = Throttle()
    throttle.share_bytes_per_s = bytes_per_s
    return throttle


async def test_on_a_slow_link_ranges_come_whole_and_in_order_with_little_in_flight(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(throttling, "QUICK_S", math.inf)
    origin, throttle, lengths = Origin(), throttle_at(1), [MIB + 1, 7, LEAST_BYTES]
    offsets = [sum(lengths[:index]) for index in range(len(lengths))]
    ranges = await asyncio.gather(*map(throttle.read, offsets, lengths, [origin.read] * len(lengths)))
    assert [at for parts in ranges for part in parts for at in part] == [*range(sum(lengths))]
    assert origin.asked == sorted(origin.asked)
    assert origin.most_in_flight <= 1.5 * LEAST_BYTES


@pytest.mark.parametrize("bytes_per_s", [1e9, math.inf])
async def test_a_fast_or_uncontended_link_is_left_alone(
    bytes_per_s: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(throttling, "QUICK_S", math.inf)
    origin, throttle = Origin(), throttle_at(bytes_per_s)
    await throttle.read(0, MIB, Origin().read)
    await asyncio.gather(*(throttle.read(index * 8 * MIB, 8 * MIB, origin.read) for index in range(8)))
    assert (len(origin.asked), origin.most_in_flight) == (8, 64 * MIB)


@pytest.mark.parametrize("cancelled", [False, True])
async def test_a_range_that_fails_or_is_cancelled_stops_and_frees_its_room(cancelled: bool) -> None:
    origin, throttle = Origin(), throttle_at(1)
    for _ in range(2 * PARTS):
        origin.fails_at, origin.asked = None if cancelled else 0, []
        reading = asyncio.create_task(throttle.read(0, 10 * MIB, origin.read))
        await asyncio.sleep(0)
        if cancelled:
            reading.cancel()
        with pytest.raises(asyncio.CancelledError if cancelled else ConnectionError):
            await reading
        assert len(origin.asked) <= 2 * PARTS
    assert await throttle.read(1, 5, origin.read) == [range(1, 6)]
    assert origin.in_flight == 0


async def test_a_far_origin_is_let_go_after_a_few_small_requests() -> None:
    origin, throttle = Origin(), throttle_at(1)

    async def read_slowly(offset: int, length: int) -> range:
        await asyncio.sleep(2 * QUICK_S)
        return await origin.read(offset, length)

    await throttle.read(0, 10 * MIB, read_slowly)
    assert len(origin.asked) <= FAR_AFTER + PARTS
    assert throttle.in_flight_bytes == math.inf


@pytest.mark.parametrize(("url", "throttled"), [("s3://weights", False), ("http://127.0.0.1:1", True)])
async def test_object_storage_is_never_throttled(rig: Rig, url: str, throttled: bool) -> None:
    context = (await rig.machine()).transfers.context
    options = {"endpoint": "http://127.0.0.1:1", "access_key_id": "key", "secret_access_key": "secret"}
    context.origin = store.Origin(OriginAccess(url=url, options=options))
    source = OriginSource(context)
    source.expect(1e6)
    assert (source._throttle.in_flight_bytes < math.inf) == throttled
    source.close()
