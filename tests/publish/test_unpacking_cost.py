"""Unpacking an archive's last member costs one more reading of it, and little memory."""

import tracemalloc
import zipfile

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tests.publish.test_formats import check
from tests.publish.test_interrupted_saves import array, zipped
from tests.support.origin import noise
from weightline.publish.upload import upload
from weightline.records.reasons import WeightlineError

SIZE = 64_000_000


@pytest.fixture(scope="module")
def archive() -> bytes:
    return zipped({"a.npy": array("'|u1'", (SIZE,), 0) + noise(SIZE)}, zipfile.ZIP_DEFLATED)


async def test_a_server_that_ignores_ranges_is_not_asked_for_each_block(origin, archive):
    served, requests = [archive], []

    async def handle(request):
        requests.append(request)
        return web.Response(body=served[-1], headers={"etag": f'"{len(served)}"'})

    async with RawTestServer(handle) as server:
        await upload(url := str(server.make_url("/m.npz")), origin.writer())
        assert len(requests) <= 14
        served.append(archive[: SIZE // 2] + bytes(100_000) + archive[SIZE // 2 + 100_000 :])
        with pytest.raises(WeightlineError, match="lacks the end of"):
            await upload(url, origin.writer())


async def test_blocks_that_have_been_unpacked_are_not_kept(tmp_path, archive):
    (tmp_path / "m.npz").write_bytes(archive)
    tracemalloc.start()
    try:
        await check(tmp_path, {})
        assert tracemalloc.get_traced_memory()[1] < SIZE / 2
    finally:
        tracemalloc.stop()
