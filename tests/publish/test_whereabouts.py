"""Buckets of one name on several servers, and the providers' own ways."""

import pytest

from tests.publish.test_replies import as_origin, bucket
from tests.support.fake_bucket import fake_bucket, refusal
from tests.support.origin import noise, read_all, save, write_folder
from weightline.common.config import OriginAccess
from weightline.origin.store import Origin
from weightline.publish.sources.bucket_requests import list_any_keys
from weightline.publish.sources.objects import Objects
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
    faults = [refusal(400, "InvalidBlockList"), refusal(503, "Lost")]

    async def refuse_once(request):
        return faults.pop() if faults and request.method == "POST" and "uploadId" in request.query else None

    bucket.fault, files = refuse_once, {"w": noise(20_000_000)}
    entries = await upload(write_folder(tmp_path / "m", files), as_origin(bucket))
    assert not faults and await read_all(as_origin(bucket), entries) == files


async def test_a_link_replaces_any_spelling_of_its_settings(bucket, monkeypatch):
    monkeypatch.setenv("AWS_REGION", "eu-west-1")
    options = {f"aws_{name}": value for name, value in bucket.options.items()} | {"aws_region": "us-east-1"}
    origin, content = Origin(OriginAccess(url="s3://b", options=options)), noise(2_000_000)
    bucket.objects["m/w"], bucket.headers["x-amz-version-id"] = content, "1"
    manifest = await save(origin, "m:1", "s3://team/m", in_place=True)
    assert await read_all(origin, manifest.files) == {"w": content}


async def test_only_time_ends_a_publishers_retries(bucket, monkeypatch):
    monkeypatch.setattr("weightline.origin.bucket._LONGEST_PAUSE_S", 0.11, raising=False)
    faults = [refusal(503, "Away") for _ in range(30)]

    async def be_away(_):
        return faults.pop() if faults else None

    bucket.fault = be_away
    await as_origin(bucket).bucket.put("key", b"x")
    assert bucket.objects == {"key": b"x"}


@pytest.mark.parametrize("name", ["AWS_SKIP_SIGNATURE", "AWS_ENDPOINT_URL_S3", "AWS_SESSION_TOKEN"])
async def test_a_sources_variables_do_not_override_the_origins_options(bucket, monkeypatch, name):
    monkeypatch.setenv(name, bucket.endpoint if "URL" in name else "true")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "the-sources")
    headers = {}

    async def note(request):
        headers.update((key.lower(), value) for key, value in request.headers.items())

    async with fake_bucket() as origins:
        origins.fault = note
        await as_origin(origins).bucket.put("key", b"x")
    assert "authorization" in headers and "x-amz-security-token" not in headers


@pytest.mark.parametrize("name", ["AWS_SKIP_SIGNATURE", "AWS_ENDPOINT_URL_S3", "AWS_SESSION_TOKEN"])
async def test_nor_do_they_in_requests_that_are_signed_apart(bucket, monkeypatch, name):
    monkeypatch.setenv(name, bucket.endpoint if "URL" in name else "true")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "the-sources")
    query = {}

    async def note(request):
        query.update(request.query)

    async with fake_bucket() as origins:
        origins.fault = note
        await list_any_keys(OriginAccess(url="s3://b", options=origins.options), "m/")
    assert query["X-Amz-Credential"].startswith("key/") and "X-Amz-Security-Token" not in query


@pytest.mark.parametrize(
    ("source", "origin", "shared"),
    [
        ("s3a", "s3", True),
        ("s3", "s3a", True),
        ("abfs", "az", True),
        ("gs", "s3", False),
        ("az", "https", False),
    ],
)
def test_the_origins_bucket_is_known_under_any_scheme_of_its_service(source, origin, shared):
    access = OriginAccess(url=f"{origin}://b/live", options={"endpoint": "http://127.0.0.1:1"})
    assert bool(Objects(f"{source}://b/m", access)._bucket.access.options) == shared
