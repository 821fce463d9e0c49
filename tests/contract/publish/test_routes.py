"""Every request goes where the settings say: past a proxy or through it, in either style, in ranges."""

import json
import time

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from cryptography.hazmat.primitives.asymmetric import rsa
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from tests.support.origin.fake_bucket import fake_bucket, refusal
from tests.support.origin.stand_in import noise, read_all, save, write_folder
from tests.support.publish.publishing import as_origin
from weightline.common.config import OriginAccess
from weightline.origin import layout
from weightline.origin.bucket import Bucket
from weightline.origin.errors import Denied
from weightline.origin.store import Origin
from weightline.publish.abandoned import abort_old_uploads
from weightline.publish.sources.bucket_requests import list_any_keys
from weightline.publish.sources.objects import Objects
from weightline.publish.sources.web import Web
from weightline.publish.upload import upload
from weightline.records.reasons import WeightlineError


@pytest.fixture(params=["http_proxy", "HTTP_PROXY", "ALL_PROXY"])
async def proxied(request, monkeypatch):
    """The hosts that the proxy was asked for."""
    asked = []

    async def refuse(request):
        asked.append(request.host)
        return web.Response(status=403)

    async with RawTestServer(refuse) as proxy:
        for name in ("no_proxy", "NO_PROXY"):
            monkeypatch.delenv(name, raising=False)
        for name in (request.param, "https_proxy"):
            monkeypatch.setenv(name, str(proxy.make_url("")))
        yield asked


@pytest.fixture
async def credentials(bucket, monkeypatch, tmp_path):
    """A service in the style of EKS, which refuses with the replies that are put into this list."""
    refusals = []

    async def handle(_):
        keys = {
            "AccessKeyId": "k",
            "SecretAccessKey": "s",
            "Token": "t",
            "Expiration": "2100-01-01T00:00:00Z",
        }
        return refusals.pop() if refusals else web.json_response(keys)

    async with RawTestServer(handle) as service:
        (tmp_path / "token").write_text("made-up")
        monkeypatch.delenv("AWS_ACCESS_KEY_ID")
        monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
        monkeypatch.setenv("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", str(tmp_path / "token"))
        for name in ("AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_METADATA_ENDPOINT"):
            monkeypatch.setenv(name, str(service.make_url("/v1/keys")))
        yield refusals


async def test_googles_token_is_not_fetched_from_this_machine_through_a_proxy(bucket, proxied, monkeypatch):
    async def grant(_):
        return web.json_response({"access_token": "made-up", "expires_in": 3600})

    async with RawTestServer(grant) as service:
        private = rsa.generate_private_key(65537, 2048).private_bytes(
            Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()
        )
        key = {"client_email": "a@b.invalid", "private_key": private.decode(), "private_key_id": "1"}
        key |= {"gcs_base_url": bucket.endpoint, "token_uri": str(service.make_url("/token"))}
        monkeypatch.setenv("GOOGLE_SERVICE_ACCOUNT_KEY", json.dumps(key))
        bucket.objects["m/w"] = b"w"
        assert await list_any_keys(OriginAccess(url="gs://b"), "m/")
    assert not proxied


async def test_the_own_origin_is_never_reached_through_a_proxy(origin, proxied, tmp_path):
    entries = await upload(write_folder(tmp_path / "m", {"w": b"w"}), origin.writer())
    assert await read_all(origin.reader(), entries) == {"w": b"w"}
    assert not proxied


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
async def test_nor_is_a_source_or_a_service_of_credentials_on_this_machine(
    origin, bucket, credentials, proxied, monkeypatch, host
):
    monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint := bucket.endpoint.replace("127.0.0.1", host))
    bucket.objects |= {"m/w": b"w", "m/logs//odd": b"x"}
    for source in ("s3://b/m", f"{endpoint}/b/m/w"):
        assert [file.path for file in await upload(source, origin.writer(), exclude=["logs"])] == ["w"]
    assert not proxied


async def test_a_bucket_elsewhere_is_reached_through_the_proxy(bucket, proxied):
    options = bucket.options | {"endpoint": "http://store.invalid", "allow_http": "true"}
    with pytest.raises(WeightlineError, match="403"):
        await Bucket(OriginAccess(url="s3://b", options=options)).get("w")
    assert proxied == ["store.invalid"]


async def test_a_refusal_of_credentials_is_not_the_buckets(bucket, credentials):
    credentials.append(refusal(403, "AccessDenied"))
    with pytest.raises(WeightlineError, match=r"cannot get credentials for s3://b .* 403") as refused:
        await Bucket(OriginAccess(url="s3://b")).get("w")
    assert not isinstance(refused.value, Denied)


@pytest.mark.parametrize("virtual", [True, False])
async def test_all_requests_and_links_keep_the_buckets_style(origin, bucket, monkeypatch, virtual):
    abandoned, aborted = f"live/{layout.data_key(layout.new_id())}", []

    async def handle(request):
        path = f"/b{request.path}" if virtual else request.path
        if ("uploads" in request.query or "list-type" in request.query) and path.rstrip("/") != "/b":
            return refusal(404, "NoSuchKey")
        if "uploads" in request.query:
            return web.Response(text=f"<R><Upload><Key>{abandoned}</Key><UploadId>u</UploadId></Upload></R>")
        if request.method == "DELETE":
            aborted.append(path)
            return web.Response(status=204)
        return None if "list-type" in request.query else bucket.get(request, path.removeprefix("/b/"))

    bucket.fault, bucket.headers["x-amz-version-id"] = handle, "1"
    bucket.objects |= {"m/w": noise(2_000_000), "m/logs//odd": b"x"}
    monkeypatch.setenv("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", str(virtual))
    manifest = await save(origin.writer(), "m:1", "s3://b/m", in_place=True, exclude=["logs"])
    await abort_old_uploads(OriginAccess(url="s3://b/live"), time.time() + 30 * 86400)
    assert aborted == [f"/b/{abandoned}"]
    monkeypatch.setenv("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", str(not virtual))
    assert await read_all(Origin(origin.access), manifest.files) == {"w": noise(2_000_000)}


@pytest.mark.parametrize("size", [0, 250_000])
@pytest.mark.parametrize("headers", [{}, {"etag": "", "last-modified": ""}], ids=["an ETag", "none"])
async def test_no_request_asks_for_more_than_a_cdn_sends(origin, bucket, monkeypatch, size, headers):
    monkeypatch.setattr(Web, "most_bytes_a_request", 100_000)

    async def limit(request):
        return web.Response(status=400) if len(range(size)[request.http_range]) > 100_000 else None

    bucket.objects["w"], bucket.fault, bucket.headers = noise(size), limit, headers
    entries = await upload(f"{bucket.endpoint}/b/w", origin.writer())
    assert [(file.path, file.bytes) for file in entries] == [("w", size)]
    assert not size or await read_all(origin.reader(), entries) == {"w": noise(size)}


async def test_a_source_is_read_where_the_variables_say(bucket, monkeypatch):
    async with fake_bucket() as origins:
        bucket.objects["m/w"], origins.objects["m/w"] = b"research", b"production"
        origin = as_origin(origins)
        assert await read_all(origin, await upload("s3://b/m", origin)) == {"w": b"research"}
        monkeypatch.delenv("AWS_ENDPOINT_URL")
        assert await read_all(origin, await upload("s3://b/m", origin)) == {"w": b"production"}


async def test_a_link_replaces_any_spelling_of_its_settings(bucket, monkeypatch):
    monkeypatch.setenv("AWS_REGION", "eu-west-1")
    options = {f"aws_{name}": value for name, value in bucket.options.items()} | {"aws_region": "us-east-1"}
    origin, content = Origin(OriginAccess(url="s3://b", options=options)), noise(2_000_000)
    bucket.objects["m/w"], bucket.headers["x-amz-version-id"] = content, "1"
    manifest = await save(origin, "m:1", "s3://team/m", in_place=True)
    assert await read_all(origin, manifest.files) == {"w": content}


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
