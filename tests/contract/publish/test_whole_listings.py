"""A source's listing is believed only if it shows that it has ended."""

import pytest
from aiohttp import web

from tests.support.publish.publishing import paths
from weightline.records.reasons import Code, WeightlineError

NAMES = [f"{number}.dat" for number in range(5)]
PAGE = "<html><body>Down for maintenance</body></html>"


def in_pages_of_two(bucket, word: str, parameter: str, later: str | None = None) -> None:
    """`word` tells where to go on, `parameter` takes that back, and `later` replaces the further pages."""
    bucket.objects |= {f"m/{name}": b"x" for name in NAMES}

    async def answer(request: web.BaseRequest) -> web.Response | None:
        if "prefix" not in request.query:
            return None
        if (after := request.query.get(parameter, "")) and later:
            return web.Response(text=later, status=404 if "NoSuch" in later else 200)
        rest = [key for key in bucket.objects if key > after and key.startswith(request.query["prefix"])]
        body = "".join(
            f'<Contents><Key>{key}</Key><Size>1</Size><ETag>"e"</ETag>'
            "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
            for key in rest[:2]
        )
        if rest[2:]:
            body += f"<IsTruncated>true</IsTruncated><{word}>{rest[1]}</{word}>"
        return web.Response(text=f"<ListBucketResult>{body}</ListBucketResult>")

    bucket.fault = answer


@pytest.mark.parametrize("scheme", ["s3", "gs"])
@pytest.mark.parametrize(
    "way", [("NextContinuationToken", "continuation-token"), ("NextMarker", "marker"), ("Nothing", "marker")]
)
async def test_every_page_is_taken(origin, bucket, scheme, way):
    in_pages_of_two(bucket, *way)
    assert await paths(origin, f"{scheme}://b/m") == NAMES


@pytest.mark.parametrize("scheme", ["s3", "gs"])
@pytest.mark.parametrize(
    "way",
    [
        ("NextMarker", "ignored"),
        ("NextContinuationToken", "ignored"),
        ("NextContinuationToken", "continuation-token", PAGE),
        ("NextContinuationToken", "continuation-token", "<Error><Code>NoSuchKey</Code></Error>"),
    ],
)
async def test_a_listing_that_does_not_reach_its_end_is_refused(origin, bucket, scheme, way):
    in_pages_of_two(bucket, *way)
    with pytest.raises(WeightlineError) as refusal:
        await paths(origin, f"{scheme}://b/m")
    assert refusal.value.reason.code is Code.BAD_SOURCE
    assert not origin.objects()


async def test_a_gateways_page_does_not_end_a_listing_of_azure(origin, bucket, monkeypatch):
    first = (
        "<EnumerationResults><Blobs><Blob><Name>m/0.dat</Name><Properties><Etag>e</Etag>"
        "<Last-Modified>Thu, 01 Jan 2026 00:00:00 GMT</Last-Modified><Content-Length>1</Content-Length>"
        "<Content-Type>a/b</Content-Type></Properties></Blob></Blobs><NextMarker>more</NextMarker>"
        "</EnumerationResults>"
    )
    markers = []

    async def answer(request: web.BaseRequest) -> web.Response | None:
        if "prefix" not in request.query:
            return None
        markers.append(request.query.get("marker"))
        return web.Response(text=PAGE if markers[-1] else first)

    bucket.fault, bucket.objects["m/0.dat"] = answer, b"x"
    monkeypatch.setenv("AZURE_STORAGE_ENDPOINT", bucket.endpoint)
    monkeypatch.setenv("AZURE_STORAGE_ACCOUNT_NAME", "account")
    monkeypatch.setenv("AZURE_STORAGE_ACCOUNT_KEY", "c2VjcmV0")
    with pytest.raises(WeightlineError):
        await paths(origin, "az://b/m")
    assert "more" in markers
    assert not origin.objects()
