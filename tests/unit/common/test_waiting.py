"""A task that is cancelled ends, even if what it waits for arrives in the same moment."""

import asyncio
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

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
            yield ["page"]

    async def open_store():
        return SimpleNamespace(list=pages)

    async def list_all():
        async for _ in Bucket.pages(SimpleNamespace(_errors=nullcontext, _open=open_store), "folder"):
            pass

    listing = asyncio.create_task(list_all())
    for _ in range(turns):
        await asyncio.sleep(0)
    listing.cancel()
    await asyncio.wait([listing])
    assert listing.cancelled()
