"""What a node may assume of a bucket. A real S3 server, the own origin and the fake take the same tests."""

import secrets
from collections.abc import AsyncIterator

import pytest

from tests.support.origin.fake_bucket import fake_bucket
from tests.support.origin.seaweed import s3_server
from tests.support.origin.stand_in import noise, origin_in_loop
from weightline.common.config import OriginAccess
from weightline.origin.bucket import Bucket, Gone
from weightline.origin.listing import whole_sizes

MIB = 1024 * 1024


@pytest.fixture(scope="module")
def s3(tmp_path_factory):
    with s3_server(tmp_path_factory.mktemp("seaweed")) as server:
        yield server


@pytest.fixture(params=["s3", "own origin", "fake"])
async def bucket(request, s3, tmp_path) -> AsyncIterator[Bucket]:
    match request.param:
        case "s3":
            s3.make_bucket(name := f"b{secrets.token_hex(6)}")
            yield Bucket(OriginAccess(url=f"s3://{name}", options=s3.options))
        case "own origin":
            async with origin_in_loop(tmp_path / "origin") as origin:
                yield origin.writer().bucket
        case "fake":
            async with fake_bucket() as fake:
                yield Bucket(OriginAccess(url="s3://b", options=fake.options))


async def read(bucket: Bucket, key: str, offset: int, length: int, size: int) -> bytes:
    return b"".join([piece async for piece in bucket.stream(key, offset, length, size)])


async def test_an_object_is_read_whole_and_by_range(bucket):
    await bucket.put("v1/a", data := noise(1000))
    assert await bucket.get("v1/a") == data
    assert (await bucket.head("v1/a"))["size"] == 1000
    assert await read(bucket, "v1/a", 990, 10, 1000) == data[990:]


async def test_a_missing_object_and_one_of_another_size_are_gone(bucket):
    await bucket.put("v1/a", b"abc")
    for call in (bucket.get("v1/b"), read(bucket, "v1/a", 0, 2, 4), read(bucket, "v1/a", 5, 2, 9)):
        with pytest.raises(Gone):
            await call


async def test_a_listing_has_one_folder_and_loses_what_is_deleted(bucket):
    for key, size in {"v1/a/2": 2, "v1/a/1": 1, "v1/ab/3": 3}.items():
        await bucket.put(key, noise(size))
    assert list((await bucket.sizes("v1/a")).items()) == [("v1/a/1", 1), ("v1/a/2", 2)]
    await bucket.delete("v1/a/1")
    assert await bucket.sizes("v1/a") == {"v1/a/2": 2}


@pytest.mark.parametrize("folder", ["v1/a/0", "v1/a/10", "v1/b"])
async def test_a_whole_listing_has_a_folder_however_short_its_name_is(bucket, folder):
    for key in ("v1/a/0/x", "v1/a/10/x", "v1/b/x", "v1/c/x"):
        await bucket.put(key, b"1")
    assert await whole_sizes(bucket, folder) == {f"{folder}/x": 1}


async def test_of_two_creations_the_first_stays(bucket):
    assert await bucket.create("v1/a", b"first")
    assert not await bucket.create("v1/a", b"second")
    assert await bucket.get("v1/a") == b"first"


async def test_parts_are_joined_in_order(bucket):
    parts = [noise(5 * MIB, 1), noise(5 * MIB, 2), noise(10)]

    async def each() -> AsyncIterator[bytes]:
        for part in parts:
            yield part

    await bucket.put_parts("v1/a", each(), 5 * MIB, 3)
    assert await bucket.get("v1/a") == b"".join(parts)
