"""Buckets of one name on several servers, and the providers' own ways."""

from tests.publish.test_replies import as_origin, bucket
from tests.support.fake_bucket import fake_bucket, refusal
from tests.support.origin import noise, read_all, write_folder
from weightline.publish.upload import upload

__all__ = ["bucket"]


async def test_a_source_is_read_where_the_variables_say(bucket, monkeypatch):
    async with fake_bucket() as origins:
        bucket.objects["m/w"], origins.objects["m/w"] = b"research", b"production"
        origin = as_origin(origins)
        assert await read_all(origin, await upload("s3://b/m", origin)) == {"w": b"research"}
        monkeypatch.delenv("AWS_ENDPOINT_URL")
        assert await read_all(origin, await upload("s3://b/m", origin)) == {"w": b"production"}


async def test_a_file_is_sent_again_if_its_blocks_are_committed_already(bucket, tmp_path):
    faults = [refusal(400, "InvalidBlockList")]

    async def refuse_once(request):
        return faults.pop() if faults and request.method == "POST" and "uploadId" in request.query else None

    bucket.fault, files = refuse_once, {"w": noise(20_000_000)}
    entries = await upload(write_folder(tmp_path / "m", files), as_origin(bucket))
    assert not faults and await read_all(as_origin(bucket), entries) == files
