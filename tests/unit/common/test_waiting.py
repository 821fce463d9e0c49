"""A task that is cancelled ends, even if what it waits for arrives in the same moment."""

import asyncio
from types import SimpleNamespace

import pytest

from weightline.common.config import OriginAccess
from weightline.common.waiting import within
from weightline.origin.bucket import Bucket


async def test_a_wait_gives_the_result_or_times_out():
    assert await within(asyncio.sleep(0, "result"), 60) == "result"
    with pytest.raises(TimeoutError):
        await within(asyncio.Event().wait(), 0.01)


@pytest.mark.parametrize("turns", range(12))
async def test_a_listing_ends_whenever_it_is_cancelled(turns):
    async def pages(*_args, **_kwargs):
        for _ in range(100):
            yield [{"path": "key"}]

    async def open_store():
        return SimpleNamespace(list=pages)

    async def list_all():
        bucket = Bucket(OriginAccess(url="http://127.0.0.1:1"))
        bucket._open = open_store
        async for _ in bucket.pages("folder", keys=1):
            pass

    listing = asyncio.create_task(list_all())
    for _ in range(turns):
        await asyncio.sleep(0)
    listing.cancel()
    await asyncio.wait([listing])
    assert listing.cancelled()
