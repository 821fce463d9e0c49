"""A range that arrives slowly is seen to move."""

import asyncio

from aiohttp import web

from tests.support.origin.fake_bucket import fake_bucket
from weightline.common.config import OriginAccess
from weightline.origin.bucket import Bucket

SIZE = 512 * 1024


async def test_a_slow_range_shows_progress_long_before_its_end():
    seen = asyncio.Event()

    async def trickle(request: web.BaseRequest) -> web.StreamResponse:
        headers = {"etag": '"e"', "content-range": f"bytes 0-{SIZE - 1}/{SIZE}", "content-length": str(SIZE)}
        await (reply := web.StreamResponse(status=206, headers=headers)).prepare(request)
        await reply.write(bytes(SIZE // 16))
        await seen.wait()
        await reply.write(bytes(SIZE - SIZE // 16))
        return reply

    async with fake_bucket() as fake:
        fake.fault = trickle
        bucket = Bucket(OriginAccess(url="s3://b", options=fake.options))
        try:
            async with asyncio.timeout(20):
                async for _ in bucket.stream("w", 0, SIZE, SIZE):
                    seen.set()
        finally:
            seen.set()
