"""The stand-in for object storage: the part of S3 that we use, with bearer tokens and throttled reads."""

import asyncio
import os
import time
from collections.abc import AsyncIterator, Callable
from email.utils import formatdate
from hmac import compare_digest
from itertools import islice
from pathlib import Path

from aiohttp import ClientPayloadError, web
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, Counter, generate_latest

from weightline.common.config import OriginConfig
from weightline.common.rate_limiter import RateLimiter
from weightline.net.partition_switch import POLL_S, PartitionSwitch
from weightline.net.pki.tokens import TokenFile
from weightline.origin.bucket import NODE_HEADER, PAGE_KEYS, STAND_IN_BUCKET
from weightline.origin.disk import KEY, Draft, ObjectFiles
from weightline.origin.multipart import MultipartUploads

BLOCK_BYTES = 2 * 1024 * 1024
_TURN_S = 0.002
"""Readers take turns of this long, so even hundreds of them each hear something every second."""
_DIRECT_READ_BYTES = 64 * 1024


class StandIn:
    def __init__(self, config: OriginConfig) -> None:
        self._disk = ObjectFiles(Path(config.dir))
        self._uploads = MultipartUploads(self._disk)
        self._tokens = TokenFile(config.tokens_file)
        self._read_token_file = Path(config.read_token_file)
        self._gate = PartitionSwitch(config.gate_file)
        self._limiter = RateLimiter(config.bytes_per_s)
        self._turn_bytes = max(1024, int(config.bytes_per_s * _TURN_S)) if config.bytes_per_s else BLOCK_BYTES
        self._metrics = CollectorRegistry()
        self._sent = self._counter("sent", "Bytes of objects sent to readers")
        self._received = self._counter("received", "Bytes of objects received from writers")

    def _counter(self, name: str, meaning: str) -> Counter:
        return Counter(f"weightline_origin_{name}_bytes_total", meaning, registry=self._metrics)

    async def handle(self, request: web.BaseRequest) -> web.StreamResponse:
        await self._hold(request, lambda: self._gate.can_receive)
        try:
            self._authorise(request)
            response = await self._route(request)
        except web.HTTPException as refusal:
            response = _error(refusal.status, refusal.text or "")
        except (ConnectionError, ClientPayloadError):
            response = _error(400, "the connection was lost")
        except OSError as error:
            response = _error(507, f"disk error at the origin: {error.strerror or error}")
        await self._hold(request, lambda: self._gate.can_send)
        return response

    async def _hold(self, request: web.BaseRequest, is_open: Callable[[], bool]) -> None:
        while not is_open() and request.headers.get(NODE_HEADER) == "1":
            if request.transport is None:
                raise asyncio.CancelledError
            await asyncio.sleep(POLL_S)

    def _authorise(self, request: web.BaseRequest) -> None:
        token = request.headers.get("authorization", "").removeprefix("Bearer ")
        role = self._tokens.role_of(token)
        reads = request.method in ("GET", "HEAD")
        if role == "admin" or (reads and request.path == "/metrics" and role in ("metrics", "read", "start")):
            return
        if role is None and not self._is_read_token(token.encode(errors="replace")):
            raise web.HTTPUnauthorized(text="the token is not valid at the origin")
        if role is not None or not reads or request.path == "/metrics":
            raise web.HTTPForbidden(text="this needs the admin token")

    def _is_read_token(self, token: bytes) -> bool:
        """The file is read each time, so that adding or withdrawing a token needs no restart."""
        return any(compare_digest(token, known) for known in self._read_token_file.read_bytes().split())

    async def _route(self, request: web.BaseRequest) -> web.StreamResponse:
        if request.path == "/metrics":
            return web.Response(
                body=generate_latest(self._metrics), headers={"content-type": CONTENT_TYPE_LATEST}
            )
        bucket, _, key = request.path[1:].partition("/")
        if bucket == STAND_IN_BUCKET and not key and request.method == "GET":
            return self._list(request)
        if bucket != STAND_IN_BUCKET or not KEY.fullmatch(key):
            raise web.HTTPNotFound(text="no such object")
        match request.method, request.query.get("uploadId"):
            case "GET" | "HEAD", None:
                return await self._get(request, key)
            case "PUT", None:
                return await self._put(request, key)
            case "DELETE", None:
                await self._disk.delete(key)
            case "POST", None if "uploads" in request.query:
                return _xml(
                    "InitiateMultipartUploadResult", f"<UploadId>{self._uploads.begin(key)}</UploadId>"
                )
            case "PUT", str(upload_id):
                return await self._put_part(request, key, upload_id)
            case "POST", str(upload_id):
                return await self._complete(request, key, upload_id)
            case "DELETE", str(upload_id):
                self._uploads.end(upload_id)
            case _:
                raise web.HTTPBadRequest(text="the stand-in has no such call")
        return web.Response(status=204)

    def _list(self, request: web.BaseRequest) -> web.Response:
        query = request.query
        after = query.get("continuation-token") or query.get("start-after", "")
        page = list(islice(self._disk.list(query.get("prefix", ""), after), PAGE_KEYS))
        body = "".join(
            f"<Contents><Key>{key}</Key><Size>{status.st_size}</Size><LastModified>"
            f"{time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime(status.st_mtime))}</LastModified></Contents>"
            for key, status in page
        )
        if len(page) == PAGE_KEYS:
            body += (
                f"<IsTruncated>true</IsTruncated><NextContinuationToken>{page[-1][0]}</NextContinuationToken>"
            )
        return _xml("ListBucketResult", body)

    async def _get(self, request: web.BaseRequest, key: str) -> web.StreamResponse:
        if not self._disk.has(key):
            raise web.HTTPNotFound(text="no such object")
        try:
            file = open(self._disk.path(key), "rb", buffering=0)  # noqa: SIM115
        except FileNotFoundError:
            raise web.HTTPNotFound(text="no such object") from None
        with file:
            status = os.fstat(file.fileno())
            response = web.StreamResponse(
                headers={"etag": _etag(status), "last-modified": formatdate(status.st_mtime, usegmt=True)}
            )
            try:
                at, end, _ = request.http_range.indices(status.st_size)
            except ValueError:
                raise web.HTTPBadRequest(text="the range is malformed") from None
            if "range" in request.headers:
                if at >= end:
                    raise web.HTTPRequestRangeNotSatisfiable(text="the object is shorter than that")
                response.set_status(206)
                response.headers["content-range"] = f"bytes {at}-{end - 1}/{status.st_size}"
            response.content_length = end - at
            await self._hold(request, lambda: self._gate.can_send)
            await response.prepare(request)
            try:
                if request.method == "GET":
                    await self._send(request, response, file.fileno(), at, end)
            except (OSError, EOFError):
                # The head has gone out, so anything more on this connection would be taken for data.
                if request.transport is not None:
                    request.transport.abort()
            return response

    async def _send(
        self, request: web.BaseRequest, response: web.StreamResponse, descriptor: int, at: int, end: int
    ) -> None:
        while at < end:
            size = min(BLOCK_BYTES, 16 * self._turn_bytes, end - at)
            if size <= _DIRECT_READ_BYTES:
                block = memoryview(os.pread(descriptor, size, at))
            else:
                block = memoryview(await asyncio.to_thread(os.pread, descriptor, size, at))
            if not block:
                raise EOFError
            at += len(block)
            for start in range(0, len(block), self._turn_bytes):
                turn = block[start : start + self._turn_bytes]
                await self._hold(request, lambda: self._gate.can_send and self._gate.can_receive)
                await self._limiter.take(len(turn))
                await response.write(turn)
                self._sent.inc(len(turn))

    async def _put(self, request: web.BaseRequest, key: str) -> web.Response:
        size = _body_size(request)
        draft: Draft | None = None
        at = 0
        tail: list[bytes] = []
        try:
            async for pieces, count in self._blocks(request):
                if at + count == size:
                    tail = pieces
                else:
                    draft = draft or self._disk.draft()
                    await asyncio.to_thread(draft.write, at, pieces)
                    at += count
        except BaseException:
            if draft is not None:
                draft.discard()
            raise
        created = await self._disk.keep(key, draft, tail, at)
        if not created and "if-none-match" in request.headers:
            raise web.HTTPPreconditionFailed(text="the object exists")
        return web.Response(headers={"etag": self._kept(key, created)})

    async def _put_part(self, request: web.BaseRequest, key: str, upload_id: str) -> web.Response:
        upload = self._uploads.get(upload_id, key)
        text = request.query.get("partNumber", "")
        number, size = int(text) if text.isdecimal() and len(text) < 6 else 0, _body_size(request)
        at = await upload.offset_of(number, size)
        async for pieces, count in self._blocks(request):
            await upload.write(at, pieces)
            at += count
        upload.sizes[number] = size
        await asyncio.to_thread(upload.draft.sync)
        return web.Response(headers={"etag": f'"{number}"'})

    async def _complete(self, request: web.BaseRequest, key: str, upload_id: str) -> web.Response:
        upload = self._uploads.get(upload_id, key)
        parts = (await request.content.read()).count(b"<PartNumber>")
        upload.close(parts)
        try:
            created = await self._disk.keep(key, upload.draft)
        finally:
            self._uploads.end(upload_id)
        return _xml("CompleteMultipartUploadResult", f"<ETag>{self._kept(key, created)}</ETag>")

    def _kept(self, key: str, created: bool | None) -> str:
        if created is False:
            raise web.HTTPConflict(text="the object exists with other bytes, and is written only once")
        return _etag(os.stat(self._disk.path(key)))

    async def _blocks(self, request: web.BaseRequest) -> AsyncIterator[tuple[list[bytes], int]]:
        """The body in the pieces that it came in, gathered so that a thread has enough to do."""
        pieces: list[bytes] = []
        count = 0
        while piece := (await request.content.readchunk())[0]:
            pieces.append(piece)
            count += len(piece)
            self._received.inc(len(piece))
            if count >= BLOCK_BYTES:
                yield pieces, count
                pieces, count = [], 0
        if count:
            yield pieces, count


def _body_size(request: web.BaseRequest) -> int:
    if request.content_length is None and request.can_read_body:
        raise web.HTTPLengthRequired(text="give a Content-Length")
    return request.content_length or 0


def _etag(status: os.stat_result) -> str:
    return f'"{status.st_ino:x}-{status.st_size:x}-{status.st_mtime_ns:x}"'


def _xml(root: str, body: str, status: int = 200) -> web.Response:
    return web.Response(status=status, text=f"<{root}>{body}</{root}>", content_type="application/xml")


def _error(status: int, message: str) -> web.Response:
    return _xml("Error", f"<Message>{message}</Message>", status)
