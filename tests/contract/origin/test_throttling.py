"""A node slows down for a bucket that asks for that, and sends each request again by itself."""

import asyncio

import pytest
from aiohttp import web

from tests.support.origin.fake_bucket import fake_bucket, refusal
from weightline.common.config import OriginAccess
from weightline.net.network import HOST_NETWORK
from weightline.origin.bucket import Bucket
from weightline.origin.tasks import in_parallel
from weightline.records.reasons import WeightlineError

REFUSALS = [(503, "SlowDown"), (429, "Other"), (400, "ThrottlingException")]


@pytest.fixture
async def at_s3():
    async with fake_bucket() as fake:
        yield fake, Bucket(OriginAccess(url="s3://b", options=fake.options), HOST_NETWORK)


@pytest.fixture
def patient(monkeypatch):
    """A busy host must not seem to be a store that is away."""
    monkeypatch.setattr("weightline.origin.bucket._NODE_PATIENCE_S", 60.0)


@pytest.mark.parametrize("answer", REFUSALS, ids=str)
async def test_a_batch_that_is_far_over_the_allowance_ends_with_each_served_once(at_s3, patient, answer):
    fake, node = at_s3
    fake.objects = {f"k{number}": b"x" for number in range(120)}
    served, busy = [], []

    async def two_at_a_time(request):
        if len(busy) == 2:
            return refusal(*answer)
        busy.append(request)
        await asyncio.sleep(0.04)
        served.append(busy.pop(0).path)
        return None

    fake.fault, node.hedged = two_at_a_time, lambda request, *_: request()
    await in_parallel(lambda key: node.check_size(key, 1), fake.objects)
    assert len(served) == len(fake.objects) and node.limit.is_scarce


async def test_a_store_that_serves_nothing_is_given_up(at_s3):
    fake, node = at_s3
    asked = []

    async def be_away(request):
        asked.append(request)
        return refusal(503, "SlowDown")

    fake.fault = be_away
    with pytest.raises(WeightlineError, match="503"):
        await node.put("key", b"")
    assert len(asked) < 10 and not node.limit.is_scarce


@pytest.mark.parametrize("answer", REFUSALS, ids=str)
async def test_a_listing_goes_on_after_a_refused_page(at_s3, patient, answer):
    fake, node = at_s3
    fake.objects = {f"f/{number}": b"x" for number in range(4)}
    begun_after = []

    async def in_pages(request):
        after = request.query.get("continuation-token") or request.query.get("start-after", "")
        begun_after.append(after)
        if after and len(begun_after) < 6:
            return refusal(*answer)
        keys = [key for key in fake.objects if key > after][:2]
        listed = "".join(
            f"<Contents><Key>{key}</Key><Size>1</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
            for key in keys
        )
        more = "" if after else f"<NextContinuationToken>{keys[-1]}</NextContinuationToken>"
        return web.Response(text=f"<ListBucketResult>{listed}{more}</ListBucketResult>")

    fake.fault = in_pages
    assert [one["path"] async for page in node.pages("f", keys=2) for one in page] == list(fake.objects)
    assert begun_after.count("") == 1
