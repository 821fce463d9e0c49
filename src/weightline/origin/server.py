"""The stand-in for object storage: the part of S3 that we use, with bearer tokens and throttled reads."""

import errno
import logging
import os
import random
import re
import sys
import threading
import time
from collections.abc import Iterator
from email.utils import formatdate
from functools import lru_cache
from hmac import compare_digest
from http import HTTPStatus
from pathlib import Path

from msgspec import msgpack
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, Counter, generate_latest

from weightline.common.config import OriginConfig
from weightline.common.rate_limiter import RateLimiter
from weightline.net.pki.tokens import TokenFile, stamp_of, tokens_in
from weightline.origin.bad_spots import BadSpots
from weightline.origin.bucket import FEW_KEYS, PAGE_KEYS, STAND_IN_BUCKET
from weightline.origin.checker import Checker
from weightline.origin.checks import FILES_A_LOOK, HASH, LOOK
from weightline.origin.copies import LIST
from weightline.origin.disk import KEY, etag_of
from weightline.origin.http_server import SEND_BYTES, Refusal, Reply, Request
from weightline.origin.known_stores import FOLDER_NOTE, device_of, open_store
from weightline.origin.layout import DEVICE, FILES, WITNESS, copy_at, is_data, is_hint
from weightline.origin.machine_tokens import CLOSED, credential_in, revocation_key
from weightline.origin.multipart import MultipartUploads
from weightline.origin.passes import HINT_BYTES, PassRights, is_of_a_pass, suspension_key
from weightline.origin.sight import Sight
from weightline.origin.vetting import is_true
from weightline.records.reasons import WeightlineError
from weightline.records.teams import TOKEN_UNKNOWN_AT_ORIGIN

FAR_DELAY_S = (0.03, 0.1)
FAR_SLOW_SHARE = 0.01
FAR_SLOW_S = 1.0
FAR_BYTES_PER_S = 85e6
"""A far origin's time to answer, the share of requests that take far longer, and one connection's rate."""
SHORT_LISTING, LONG_LISTINGS_AT_ONCE = 64, 2
"""Each key takes a turn at the interpreter lock, so more long listings would make every request late."""
_TURN_S = 0.002
"""Readers take turns of this long, so even hundreds of them each hear something every second."""
_LIST_OF_PARTS_BYTES = 4 * 1024 * 1024
_RANGE = re.compile(r"bytes=(\d{0,18})-(\d{0,18})")

log = logging.getLogger(__name__)


def byte_counters(registry: CollectorRegistry) -> list[Counter]:
    return [
        Counter(f"weightline_origin_{way}_bytes_total", f"Bytes of objects {way} {whom}", registry=registry)
        for way, whom in (("sent", "to readers"), ("received", "from writers"), ("hashed", "on request"))
    ]


class StandIn:
    """The own origin's S3 calls. It answers requests from many threads at once."""

    def __init__(self, config: OriginConfig, note: str = FOLDER_NOTE) -> None:
        self._disk = open_store(Path(config.dir), Path(config.tokens_file).with_name(note))
        self._device = device_of(Path(config.dir))
        self._bad_spots = BadSpots()
        self._uploads = MultipartUploads(self._disk)
        self._pass_rights = PassRights(self._disk)
        self._sight = Sight(self._disk)
        self._tokens = TokenFile(config.tokens_file)
        self._read_token_file = config.read_token_file
        self._far = config.far
        self._listing = threading.Semaphore(LONG_LISTINGS_AT_ONCE)
        self._limiter = RateLimiter(config.bytes_per_s)
        turn_bytes = int(config.bytes_per_s * _TURN_S) if config.bytes_per_s else SEND_BYTES
        self._turn_bytes = min(max(1024, turn_bytes), SEND_BYTES // 2 if config.far else SEND_BYTES)
        self._metrics = CollectorRegistry()
        self._sent, self._received, self._hashed = byte_counters(self._metrics)
        self._checker = Checker(self._disk, self._bad_spots, self._pay_for_hashing)

    def answer(self, request: Request) -> Reply | None:
        try:
            holder = self._authorise(request)
            request.trust()
            reply = self._route(request, holder)
        except Refusal as refusal:
            reply = error_reply(refusal.status, str(refusal))
        except ConnectionError:
            raise
        except OSError as error:
            if error.errno in (errno.ENOSPC, errno.EDQUOT) and not _is_upload(request):
                self._disk.reserve.release()  # For its next try.
            reply = error_reply(507, f"disk error at the origin: {error.strerror or error}")
        return reply

    def _authorise(self, request: Request) -> str | None:
        """Returns the holder, if the token is a publisher's pass."""
        token = request.headers.get("authorization", "").removeprefix("Bearer ")
        reads, of_metrics = request.command in ("GET", "HEAD"), request.path == "/metrics"
        if reads and not of_metrics and self._is_read_token(token):
            return None
        try:
            role = self._tokens.role_of(token)
            sealers, is_part = () if role else self._tokens.admin_tokens(), "uploadId" in request.query
            holder = self._pass_rights.holder_in(token, sealers, time.time(), is_part and not reads)
        except WeightlineError as error:
            raise Refusal(HTTPStatus.SERVICE_UNAVAILABLE, str(error)) from None
        if role == "admin" or (reads and of_metrics and role in ("metrics", "read", "start")):
            return None
        if holder and not any(map(self._disk.has, (revocation_key(holder), suspension_key(holder), CLOSED))):
            key = request.path[1:].partition("/")[2]
            exists = bool(KEY.fullmatch(key)) and self._disk.has(key)
            if not of_metrics and self._pass_rights.allow(holder, request.command, key, exists):
                return holder
        elif role is None and not self._is_read_token(token):
            raise Refusal(HTTPStatus.UNAUTHORIZED, TOKEN_UNKNOWN_AT_ORIGIN)
        raise _forbidden()

    def _is_read_token(self, token: str) -> bool:
        """A standing token, or a machine's that has not been revoked.

        The file is looked at each time, so that adding or withdrawing a token needs no restart.
        """
        try:
            known = _read_tokens(self._read_token_file, stamp_of(self._read_token_file))
        except FileNotFoundError:
            return False
        if (credential := credential_in(token, known)) is not None:
            # A spare cluster has the read token in place of the write token, and might seal a pass with it.
            return not (
                is_of_a_pass(credential) or any(map(self._disk.has, (revocation_key(credential), CLOSED)))
            )
        return any(compare_digest(token.encode(errors="replace"), each.encode()) for each in known)

    def _route(self, request: Request, holder: str | None) -> Reply | None:
        if request.path == "/metrics":
            return Reply(200, generate_latest(self._metrics), {"content-type": CONTENT_TYPE_LATEST})
        if self._far:
            time.sleep(FAR_SLOW_S if random.random() < FAR_SLOW_SHARE else random.uniform(*FAR_DELAY_S))
        bucket, _, key = request.path[1:].partition("/")
        confined = holder if holder and self._sight.is_confined(holder) else None
        if bucket == STAND_IN_BUCKET and not key and request.command == "GET":
            return self._list(request, confined)
        if bucket == STAND_IN_BUCKET and key.startswith((LOOK, HASH)) and request.command == "GET":
            return self._check(request, key, confined)
        if bucket == STAND_IN_BUCKET and key.startswith(LIST) and request.command == "GET":
            return self._list_files(key.removeprefix(LIST), confined)
        if bucket != STAND_IN_BUCKET or not KEY.fullmatch(key):
            raise _no_such_object()
        if _is_upload(request):
            self._disk.reserve.hold()
        match request.command, request.query.get("uploadId"):
            case "GET", None if key == DEVICE:
                return Reply(200, self._device.encode(), _headers_of(os.stat(self._disk.path(""))))
            case "GET", None if is_hint(key):
                return self._get_hint(key, holder, own_only=bool(confined))
            case "GET" | "HEAD", None if confined and not self._sight.may_read(confined, key):
                raise _no_such_object()
            case "GET" | "HEAD", None:
                return self._get(request, key)
            case "PUT", None:
                return self._put(request, key, holder)
            case "DELETE", None if holder:
                if not self._pass_rights.delete(holder, key):
                    raise _forbidden()
            case "DELETE", None:
                self._disk.delete(key)
                if copy := copy_at(key):
                    self._sight.forget(copy)
            case "POST", None if "uploads" in request.query:
                return _xml(
                    "InitiateMultipartUploadResult", f"<UploadId>{self._uploads.begin(key)}</UploadId>"
                )
            case "PUT", str(upload_id):
                return self._put_part(request, key, upload_id)
            case "POST", str(upload_id):
                return self._complete(request, key, upload_id)
            case "DELETE", str(upload_id):
                self._uploads.end(upload_id)
            case _:
                raise Refusal(HTTPStatus.BAD_REQUEST, "the stand-in has no such call")
        return Reply(204)

    def _list(self, request: Request, confined: str | None) -> Reply:
        self._uploads.end_abandoned()  # Controllers list every few seconds.
        query, prefix = request.query, request.query.get("prefix", "")
        after = query.get("continuation-token") or query.get("start-after", "")
        count = min(FEW_KEYS, PAGE_KEYS) if after and "continuation-token" not in query else PAGE_KEYS
        if confined and not self._sight.may_list(prefix):
            # The witness still shows that the listing is whole.
            page = self._disk.list(WITNESS, after, 1) if WITNESS.startswith(prefix) else []
        elif confined:
            found = dict(self._disk.list(prefix, after, sys.maxsize))
            page = [(key, found[key]) for key in sorted(self._sight.show(confined, found))[:count]]
        else:
            page = self._disk.list(prefix, after, min(count, SHORT_LISTING))
        if not confined and len(page) == SHORT_LISTING < count:
            with self._listing:
                if request.is_closed:  # Its caller has given up, and may be in the line again.
                    raise ConnectionAbortedError
                page += self._disk.list(prefix, page[-1][0], count - len(page))
        body = "".join(
            f"<Contents><Key>{key}</Key><Size>{status.st_size}</Size><LastModified>"
            f"{time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime(status.st_mtime))}</LastModified></Contents>"
            for key, status in page
        )
        if len(page) == count:
            body += (
                f"<IsTruncated>true</IsTruncated><NextContinuationToken>{page[-1][0]}</NextContinuationToken>"
            )
        return _xml("ListBucketResult", body)

    def _list_files(self, hashes: str, confined: str | None) -> Reply:
        if not re.fullmatch(rf"(?:[0-9a-f]{{64}}){{1,{FILES_A_LOOK}}}", hashes):
            raise Refusal(HTTPStatus.BAD_REQUEST, f"name 1 to {FILES_A_LOOK} files by their SHA-256s")
        folders = (f"{FILES}/{hashes[at : at + 64]}/" for at in range(0, len(hashes), 64))
        sizes = {key: each.st_size for one in folders for key, each in self._disk.list(one, "", sys.maxsize)}
        if confined:
            sizes = {key: sizes[key] for key in self._sight.show(confined, sizes)}
        return Reply(200, msgpack.encode(sizes))

    def _check(self, request: Request, call: str, confined: str | None) -> Reply:
        def may_read(key: str) -> bool:
            return (is_data(key) or bool(copy_at(key))) and (
                not confined or self._sight.may_read(confined, key)
            )

        if call.startswith(HASH):
            return Reply(200, msgpack.encode(self._checker.hash(call.removeprefix(HASH), may_read)))
        seen = self._checker.look(call.removeprefix(LOOK), self._device, lambda: request.is_closed)
        if confined:
            shown = self._sight.show(confined, seen.sizes)
            for found in (seen.sizes, seen.intact):
                for key in found.keys() - shown:
                    del found[key]
        return Reply(200, msgpack.encode(seen))

    def _pay_for_hashing(self, count: int) -> None:
        """A reader of the disk takes turns at the origin's rate, as a connection does."""
        for at in range(0, count, self._turn_bytes):
            time.sleep(max(self._limiter.reserve(min(self._turn_bytes, count - at)) - time.monotonic(), 0))
        self._hashed.inc(count)

    def _get_hint(self, key: str, holder: str | None, own_only: bool) -> Reply:
        try:
            file, status = self._disk.open(key)
        except FileNotFoundError:
            raise _no_such_object() from None
        content = os.pread(file.fileno(), 4 * HINT_BYTES, 0)
        if (left_by := content[HINT_BYTES:]) != (holder or "").encode() and (left_by or own_only):
            raise _no_such_object()
        return Reply(200, content[:HINT_BYTES], _headers_of(status))

    def _get(self, request: Request, key: str) -> Reply | None:
        try:
            file, status = self._disk.open(key)
        except FileNotFoundError:
            raise _no_such_object() from None
        if self._bad_spots.is_unreadable(key, file.fileno()):
            raise Refusal(HTTPStatus.NOT_FOUND, "the origin's disk cannot read this object")
        headers = _headers_of(status)
        at, end = 0, status.st_size
        if asked := request.headers.get("range"):
            at, end = range_in(asked, status.st_size)
            headers["content-range"] = f"bytes {at}-{end - 1}/{status.st_size}"
        try:
            request.send_head(206 if asked else 200, headers, end - at)
            if request.command == "GET":
                self._send(request, key, file.fileno(), at, end)
        except (OSError, EOFError):
            # The head has gone out, so anything more on this connection would be taken for data.
            raise ConnectionAbortedError from None
        return None

    def _send(self, request: Request, key: str, descriptor: int, at: int, end: int) -> None:
        connection_due, is_fetch = time.monotonic(), is_data(key) and end > at + 1
        while at < end:
            if is_fetch:
                self._checker.fetched_at = time.monotonic()
            count = min(self._turn_bytes, end - at)
            connection_due += count / FAR_BYTES_PER_S if self._far else 0.0
            self._wait_for_turn(request, count, connection_due)
            with self._bad_spots.watching(key, at, count):
                count = request.send_file(descriptor, at, count)
            if not count:
                raise EOFError
            at += count
            self._sent.inc(count)

    def _wait_for_turn(self, request: Request, count: int, not_before: float) -> None:
        """Waits until the origin's rate allows `count` more bytes for that request."""
        if (delay_s := max(not_before, self._limiter.reserve(count)) - time.monotonic()) > 0:
            time.sleep(delay_s)

    def _put(self, request: Request, key: str, holder: str | None) -> Reply:
        draft = self._disk.draft()
        try:
            for at, block in self._blocks(request, 0):
                draft.write(at, block)
            if holder and is_hint(key):
                draft.write(HINT_BYTES, memoryview(holder.encode()))
            if copy := copy_at(key):
                self._pass_rights.note_record(copy)
                if holder and not is_true(copy, draft, self._disk):
                    raise Refusal(HTTPStatus.BAD_REQUEST, "the bytes do not have the hashes in the key")
                if holder and self._sight.is_confined(holder):
                    self._sight.note_upload(holder, copy)
            created = self._disk.keep(key, draft)
        finally:
            draft.discard()
        if not created and "if-none-match" in request.headers:
            raise Refusal(HTTPStatus.PRECONDITION_FAILED, "the object exists")
        return Reply(headers={"etag": self._kept(key, created)})

    def _put_part(self, request: Request, key: str, upload_id: str) -> Reply:
        upload = self._uploads.get(upload_id, key)
        text = request.query.get("partNumber", "")
        number = int(text) if text.isdecimal() and len(text) < 6 else 0
        for at, block in self._blocks(request, upload.offset_of(number, request.body_bytes)):
            upload.write(at, block)
        upload.sizes[number] = request.body_bytes
        upload.draft.sync()
        return Reply(headers={"etag": f'"{number}"'})

    def _complete(self, request: Request, key: str, upload_id: str) -> Reply:
        upload = self._uploads.get(upload_id, key)
        if request.body_bytes > _LIST_OF_PARTS_BYTES:
            raise Refusal(HTTPStatus.BAD_REQUEST, "the list of parts is too long")
        upload.close(b"".join(map(bytes, request.blocks())).count(b"<PartNumber>"))
        try:
            created = self._disk.keep(key, upload.draft)
        finally:
            self._uploads.end(upload_id)
        return _xml("CompleteMultipartUploadResult", f"<ETag>{self._kept(key, created)}</ETag>")

    def _kept(self, key: str, created: bool | None) -> str:
        if created is False:
            raise Refusal(HTTPStatus.CONFLICT, "the object exists with other bytes, and is written only once")
        return etag_of(self._disk.locate(key)[1])

    def _blocks(self, request: Request, at: int) -> Iterator[tuple[int, memoryview]]:
        """The body's blocks, each with its offset in the object."""
        for block in request.blocks():
            self._received.inc(len(block))
            yield at, block
            at += len(block)


def _is_upload(request: Request) -> bool:
    key = request.path[1:].partition("/")[2]
    return request.command in ("PUT", "POST") and (is_data(key) or copy_at(key) is not None)


def range_in(header: str, size: int) -> tuple[int, int]:
    """The start and the end that a Range header asks for."""
    if not (found := _RANGE.fullmatch(header)) or not (found[1] or found[2]):
        raise Refusal(HTTPStatus.BAD_REQUEST, "the range is malformed")
    first, last = found.groups()
    at = int(first) if first else max(size - int(last), 0)
    end = min(int(last) + 1, size) if first and last else size
    if at >= end:
        raise Refusal(HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE, "the object is shorter than that")
    return at, end


@lru_cache(maxsize=4)
def _read_tokens(path: str, stamp: object) -> list[str]:
    tokens = tokens_in(path)
    log.info("%s holds %d tokens; comments and lines that are no token are ignored", path, len(tokens))
    return tokens


def _headers_of(status: os.stat_result) -> dict[str, str]:
    return {"etag": etag_of(status), "last-modified": formatdate(status.st_mtime, usegmt=True)}


def _xml(root: str, body: str, status: int = 200) -> Reply:
    return Reply(status, f"<{root}>{body}</{root}>".encode(), {"content-type": "application/xml"})


def error_reply(status: int, message: str) -> Reply:
    code = "<Code>AccessDenied</Code>" if status == HTTPStatus.FORBIDDEN else ""
    return _xml("Error", f"{code}<Message>{message}</Message>", status)


def _forbidden() -> Refusal:
    return Refusal(HTTPStatus.FORBIDDEN, "this needs the admin token")


def _no_such_object() -> Refusal:
    return Refusal(HTTPStatus.NOT_FOUND, "no such object")
