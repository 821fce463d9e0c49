"""A bucket that speaks enough of S3 and of Google's XML API, and misbehaves as a test tells it to."""

import re
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from urllib.parse import quote_plus
from xml.sax.saxutils import escape, unescape

from aiohttp import web

Fault = Callable[[web.BaseRequest], Awaitable[web.StreamResponse | None]]


def refusal(status: int, code: str, more: str = "") -> web.Response:
    return web.Response(
        status=status, text=f"<Error><Code>{code}</Code><Message>{code}</Message>{more}</Error>"
    )


@dataclass
class FakeBucket:
    endpoint: str = ""
    objects: dict[str, bytes] = field(default_factory=dict)
    headers: dict[str, str] = field(default_factory=dict)
    fault: Fault | None = None
    """Asked first. None lets the request through."""
    _parts: dict[tuple[str, int], bytes] = field(default_factory=dict)

    @property
    def options(self) -> dict[str, str]:
        return {"endpoint": self.endpoint, "access_key_id": "key", "secret_access_key": "secret"}

    async def handle(self, request: web.BaseRequest) -> web.StreamResponse:
        if self.fault and (reply := await self.fault(request)) is not None:
            return reply
        key, query = request.path[1:].partition("/")[2], request.query
        if "list-type" in query:
            return self._list(query.get("prefix", ""), query.get("encoding-type"))
        if request.method in ("GET", "HEAD"):
            return self.get(request, key)
        body = await request.content.read()
        if "delete" in query:
            return self._delete(re.findall("<Key>(.*?)</Key>", body.decode()))
        if "uploads" in query:
            return web.Response(text="<R><UploadId>u</UploadId></R>")
        if "partNumber" in query:
            self._parts[key, int(query["partNumber"])] = body
        elif request.method == "PUT":
            if key in self.objects and "if-none-match" in request.headers:
                return refusal(412, "PreconditionFailed")
            self.objects[key] = body
        elif request.method == "POST":
            self.objects[key] = b"".join(self._parts[part] for part in sorted(self._parts) if part[0] == key)
        return web.Response(text="<R><ETag>e</ETag></R>", headers={"etag": '"e"'})

    def get(self, request: web.BaseRequest, key: str) -> web.Response:
        if (data := self.objects.get(key)) is None:
            return refusal(404, "NoSuchKey")
        headers = {"etag": '"e"', "last-modified": "Thu, 01 Jan 2026 00:00:00 GMT", **self.headers}
        if "range" not in request.headers:
            return web.Response(body=data, headers=headers)
        start, stop, _ = request.http_range.indices(len(data))
        if start >= len(data):
            return refusal(416, "InvalidRange")
        headers["content-range"] = f"bytes {start}-{stop - 1}/{len(data)}"
        return web.Response(status=206, body=data[start:stop], headers=headers)

    def _delete(self, keys: list[str]) -> web.Response:
        for key in keys:
            self.objects.pop(unescape(key), None)
        deleted = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        return web.Response(text=f"<DeleteResult>{deleted}</DeleteResult>")

    def _list(self, prefix: str, encoding: str | None) -> web.Response:
        """Always from the first key, as Azure's emulator does."""
        listed = "".join(
            f"<Contents><Key>{quote_plus(key) if encoding else escape(key)}</Key><Size>{len(data)}</Size>"
            '<ETag>"e"</ETag><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>'
            for key, data in sorted(self.objects.items())
            if key.startswith(prefix)
        )
        stated = f"<EncodingType>{encoding}</EncodingType>" if encoding else ""
        return web.Response(text=f"<ListBucketResult>{stated}{listed}</ListBucketResult>")


@asynccontextmanager
async def fake_bucket() -> AsyncIterator[FakeBucket]:
    bucket = FakeBucket()
    runner = web.ServerRunner(web.Server(bucket.handle), shutdown_timeout=0.1)
    await runner.setup()
    try:
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        bucket.endpoint = f"http://127.0.0.1:{runner.addresses[0][1]}"
        yield bucket
    finally:
        await runner.cleanup()
