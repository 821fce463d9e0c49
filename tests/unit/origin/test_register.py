"""A shelf of the register keeps every name that was entered, or shows that it is lost."""

import asyncio
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from weightline.origin.bucket import Gone
from weightline.origin.layout import WITNESS
from weightline.origin.register import Shelf
from weightline.records.rulings import Taken


class ShuffledBucket:
    """Each request takes effect after a random number of the others' steps."""

    access = SimpleNamespace(url="memory")

    def __init__(self, rng):
        self.objects, self._rng = {}, rng

    async def _travel(self):
        for _ in range(int(self._rng.expovariate(0.2))):
            await asyncio.sleep(0)

    async def sizes(self, _):
        await self._travel()
        return {key: len(content) for key, content in self.objects.items()}

    async def pages(self, *_):
        yield [{"path": key, "size": 0} for key in (*sorted(self.objects), WITNESS)]

    async def get(self, key):
        await self._travel()
        if key not in self.objects:
            raise Gone("is gone")
        return self.objects[key]

    async def put(self, key, content):
        await self._travel()
        self.objects[key] = content

    async def delete(self, key):
        await self._travel()
        self.objects.pop(key, None)


@pytest.mark.parametrize("seed", range(5))
async def test_a_flood_of_saves_in_several_sites_shares_its_writes(seed):
    async def save(number):
        for _ in range(number):
            await asyncio.sleep(0)
        assert await sites[number % 4].contents_of(names[number].name) == ()
        assert await sites[number % 4].enter([names[number]])
        assert await sites[(number + 1) % 4].contents_of(names[number].name) == names[number].contents

    bucket, names = ShuffledBucket(Random(seed)), [Taken(f"m:{n}", (f"{n:024x}",)) for n in range(400)]
    sites, bucket.put = [Shelf(bucket, "fleet", 0) for _ in range(4)], AsyncMock(wraps=bucket.put)
    bucket.pages = Mock(wraps=bucket.pages)
    await sites[0].enter([], are_all=True)
    await asyncio.gather(*map(save, range(len(names))))
    assert bucket.put.call_count < len(names) / 4
    assert not bucket.pages.called, "a listing that runs on beyond its folder is not needed after a race"


@pytest.mark.parametrize("seed", range(20))
def test_no_loss_frees_a_name_after_writers_have_raced(seed):
    bucket, names = ShuffledBucket(Random(seed)), [Taken(f"m:{n}", (f"{n:024x}",)) for n in range(12)]

    def shelf():
        return Shelf(bucket, "fleet", 0)

    async def check():
        assert not await shelf().enter(names) and not bucket.objects
        await shelf().enter([], are_all=True)
        assert all(await asyncio.gather(*(shelf().enter([each]) for each in names)))
        assert await shelf().contents_of("free:1") == ()
        for key, content in dict(bucket.objects).items():
            bucket.objects = {key: content}
            assert [await shelf().contents_of(each.name) for each in names] == [n.contents for n in names]
            for bucket.objects in ({}, {key: b""}, {key: content[24:]}):
                assert await shelf().contents_of("free:1") is None

    asyncio.run(check())
