"""A copy's record is written only once its bytes are there, or an examination would call it lost."""

import asyncio

import pytest

from tests.support.origin import noise, write_folder
from weightline.origin.bucket import Bucket
from weightline.publish.upload import upload


@pytest.mark.parametrize("size", [3_000_000, 20_000_000])
async def test_no_record_is_listed_while_its_bytes_are_on_their_way(origin, tmp_path, monkeypatch, size):
    events: list[str] = []

    def slowed(put):
        async def slowly(bucket, key, *arguments, **options):
            if "/data/" in key:
                await asyncio.sleep(0.2)
                await put(bucket, key, *arguments, **options)
                events.append("bytes")
            else:
                events.extend(["record"] * ("/files/" in key))
                await put(bucket, key, *arguments, **options)

        return slowly

    monkeypatch.setattr(Bucket, "put", slowed(Bucket.put))
    monkeypatch.setattr(Bucket, "put_parts", slowed(Bucket.put_parts))
    await upload(str(write_folder(tmp_path / "m", {"w": noise(size)})), origin.writer())
    assert events == ["bytes", "record"]
