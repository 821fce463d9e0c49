"""A request that is called off leaves the bucket's client fit for the next."""

import asyncio
import gc
import sys
from contextlib import suppress

from weightline.common.config import OriginAccess
from weightline.origin.bucket import Bucket

EMPTY = b"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"


async def test_a_listing_that_is_called_off_does_not_make_the_client_panic(monkeypatch):
    asked, may_answer, panics = asyncio.Event(), asyncio.Event(), []
    monkeypatch.setattr(sys, "unraisablehook", panics.append)

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(asyncio.IncompleteReadError, ConnectionError):
            while await reader.readuntil(b"\r\n\r\n"):
                asked.set()
                await may_answer.wait()
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(EMPTY), EMPTY))
        writer.close()

    async def call_off(bucket: Bucket) -> None:
        asked.clear()
        may_answer.clear()
        listing = asyncio.create_task(bucket.sizes("folder"))
        await asked.wait()
        listing.cancel()
        await asyncio.wait([listing])
        may_answer.set()
        await asyncio.sleep(0.05)

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
        access = OriginAccess(url=f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
        for _ in range(5):
            await call_off(bucket := Bucket(access, token="token"))
            gc.collect()
            assert await bucket.sizes("folder") == {} and not panics
