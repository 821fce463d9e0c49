"""Object storage as a node or a publisher sees it. The stand-in speaks S3, so there is one code path."""

import asyncio
import os
import re
import time
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import contextmanager, suppress
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Any
from urllib.parse import urlsplit

from weightline.chunks import Buffer
from weightline.protocol.config import OriginAccess, is_loopback
from weightline.protocol.gate import POLL_S, Gate
from weightline.records.reasons import Code, WeightlineError

if TYPE_CHECKING:
    from obstore import GetOptions, GetResult, ObjectMeta
    from obstore.store import ObjectStore

BUCKET_SCHEMES = ("s3", "s3a", "gs", "az", "azure", "abfs", "abfss", "adl")
STAND_IN_BUCKET = "weightline"
NODE_HEADER = "x-weightline-node"
"""Tells the stand-in that a request is a node's, which a cut holds, and not a client's."""

PAGE_KEYS = 1_000
_PIECE_BYTES = 256 * 1024
_NODE_SILENCE_S = 5.0
_CLIENT_SILENCE_S = 60.0


class Gone(Exception):
    """The object is missing, or is not the one that was asked for."""


class Bucket:
    """A node (it has a gate) hears of trouble within seconds and tries elsewhere. A client waits it out."""

    def __init__(
        self,
        access: OriginAccess,
        gate: Gate | None = None,
        token: str | None = None,
        trouble: Code = Code.ORIGIN_UNAVAILABLE,
    ) -> None:
        self.access = access
        self._scheme = urlsplit(access.url).scheme
        if self._scheme not in ("http", "https", *BUCKET_SCHEMES):
            raise WeightlineError(
                Code.BAD_CONFIG, f"the origin {access.url!r} is not an s3://, gs://, az:// or https:// URL"
            )
        self.is_object_storage = self._scheme in BUCKET_SCHEMES
        self._gate = gate
        self._given_token = token
        self._trouble = trouble
        self._store: ObjectStore | None = None
        self._token: str | None = None
        self._authorities: bytes | None = None

    def elsewhere(self, url: str, settings: dict[str, str]) -> "Bucket":
        """Another bucket, with this one's other settings if it is of the same provider."""
        options = (self.access.options if urlsplit(url).scheme == self._scheme else {}) | settings
        return Bucket(OriginAccess(url=url, options=options, ca_file=self.access.ca_file), self._gate)

    async def get(self, key: str) -> bytes:
        with self._errors():
            return bytes(await (await self._request(key, {})).bytes_async())

    async def head(self, key: str, version: str | None = None) -> "ObjectMeta":
        options: GetOptions = {"head": True, "version": version} if version else {"head": True}
        with self._errors():
            return (await self._request(key, options)).meta

    async def stream(
        self, key: str, offset: int, length: int, size: int, version: str | None = None, at_once: bool = False
    ) -> AsyncIterator[Buffer]:
        """Exactly that range, and only of an object of `size` bytes.

        Pieces show progress, but are copied under the interpreter lock. `at_once` gives one, with no copy.
        """
        options: GetOptions = {"range": (offset, offset + length)}
        if version:
            options["version"] = version
        try:
            with self._errors():
                reply = await self._request(key, options)
        except WeightlineError as error:
            if "416 Range Not Satisfiable" in str(error):
                raise Gone("was cut short") from None
            raise
        if reply.meta["size"] != size:
            raise Gone(f"has {reply.meta['size']} bytes instead of {size}")
        with self._errors():
            async for piece in _whole(reply) if at_once else reply.stream(_PIECE_BYTES):
                await self._pass_gate()
                length -= len(piece)
                if length < 0:
                    break
                yield piece
        if length:
            raise WeightlineError(
                self._trouble, f"{self.access.url} sent another range than the one asked for"
            )

    async def get_range(
        self, key: str, start: int, end: int, options: "GetOptions"
    ) -> tuple[Buffer, "ObjectMeta"]:
        with self._errors():
            reply = await self._request(key, {**options, "range": (start, end)})
            meta = reply.meta
            return memoryview(await reply.bytes_async()), meta

    async def is_object(self, key: str) -> bool:
        """Not a folder, which some servers let answer to its name."""
        try:
            with self._errors():
                reply = await self._request(key, {"head": True})
        except Gone:
            return False
        return "directory" not in reply.attributes.get("Content-Type", "")

    async def pages(self, folder: str, after: str | None = None) -> AsyncIterator[Sequence["ObjectMeta"]]:
        """Pages of objects in key order. A page is fetched only when it is asked for."""
        with self._errors():
            async for page in (await self._open()).list(folder, offset=after, chunk_size=PAGE_KEYS):
                yield page

    async def sizes(self, folder: str) -> dict[str, int]:
        return {meta["path"]: meta["size"] async for page in self.pages(folder) for meta in page}

    async def put(self, key: str, data: Buffer) -> None:
        with self._errors():
            await (await self._open()).put_async(key, data, use_multipart=False)

    async def put_parts(self, key: str, parts: AsyncIterator[Buffer], part_bytes: int, width: int) -> None:
        """Leaves no parts behind if `parts` raises or the caller is cancelled."""
        cancelled = False

        async def until_cancelled() -> AsyncIterator[Buffer]:
            async for part in parts:
                if cancelled:
                    raise InterruptedError
                yield part

        with self._errors():
            store = await self._open()
            upload = asyncio.ensure_future(
                store.put_async(key, until_cancelled(), chunk_size=part_bytes, max_concurrency=width)
            )
            try:
                await asyncio.shield(upload)
            except asyncio.CancelledError:
                # obstore aborts an upload whose input fails, but not one that is merely dropped.
                cancelled = True
                with suppress(Exception):
                    await asyncio.wait_for(upload, _NODE_SILENCE_S)
                raise

    async def create(self, key: str, data: Buffer) -> bool:
        """False if the key is taken."""
        from obstore.exceptions import AlreadyExistsError

        with self._errors():
            try:
                await (await self._open()).put_async(key, data, mode="create")
            except AlreadyExistsError:
                return False
        return True

    async def delete(self, key: str) -> None:
        with suppress(Gone), self._errors():
            await (await self._open()).delete_async(key)

    async def _request(self, key: str, options: "GetOptions") -> "GetResult":
        return await (await self._open()).get_async(key, options=options)

    async def _pass_gate(self) -> None:
        deadline = time.monotonic() + _NODE_SILENCE_S
        while self._gate is not None and not (self._gate.can_send and self._gate.can_receive):
            if time.monotonic() > deadline:
                raise WeightlineError(self._trouble, f"{self.access.url} does not answer")
            await asyncio.sleep(POLL_S)

    async def _open(self) -> "ObjectStore":
        await self._pass_gate()
        if self._store is None:
            self._token, self._authorities = self._read_token(), self._read_authorities()
            self._store = self._connect()
        return self._store

    def _read_token(self) -> str | None:
        if self._given_token or self.access.token_file is None:
            return self._given_token
        return Path(self.access.token_file).read_text().strip().partition("\n")[0].strip()

    def _read_authorities(self) -> bytes | None:
        return Path(self.access.ca_file).read_bytes() if self.access.ca_file else None

    def _connect(self) -> "ObjectStore":
        from obstore.store import S3Store, from_url

        node = self._gate is not None
        retries: Any = {
            "max_retries": 2 if node else 12,
            "retry_timeout": timedelta(seconds=2 if node else 15),
            "backoff": {
                "init_backoff": timedelta(seconds=0.1),
                "max_backoff": timedelta(seconds=3),
                "base": 3,
            },
        }
        client: Any = {
            "read_timeout": timedelta(seconds=_NODE_SILENCE_S if node else _CLIENT_SILENCE_S),
            "timeout": timedelta(days=1),
            # Each idle connection keeps a buffer of up to 400 kB.
            "pool_idle_timeout": timedelta(seconds=10),
        }
        if self._authorities is not None:
            client["root_certificate"] = self._authorities
        options: Any = dict(self.access.options)
        if self.is_object_storage:
            endpoint = options.get("endpoint") or os.environ.get("AWS_ENDPOINT_URL", "")
            if allow_http := options.pop("allow_http", None) or os.environ.get("AWS_ALLOW_HTTP"):
                client["allow_http"] = allow_http
            elif is_loopback(urlsplit(endpoint).hostname or ""):
                client["allow_http"] = True
            return from_url(self.access.url, config=options, client_options=client, retry_config=retries)
        client["allow_http"] = self._scheme == "http"
        client["default_headers"] = {"authorization": f"Bearer {self._token}", NODE_HEADER: str(int(node))}
        endpoint = self.access.url.rstrip("/")
        # Each of these is spelt out because AWS_* variables, set for some other bucket, would apply.
        stand_in: Any = {
            "endpoint": endpoint,
            "aws_endpoint_url_s3": endpoint,
            "virtual_hosted_style_request": False,
            "skip_signature": True,
            "disable_bulk_delete": True,
        }
        return S3Store(STAND_IN_BUCKET, config=stand_in, client_options=client, retry_config=retries)

    @contextmanager
    def _errors(self) -> Iterator[None]:
        from obstore.exceptions import BaseError, NotFoundError, PreconditionError

        try:
            yield
        except (FileNotFoundError, NotFoundError) as error:
            if self._store is None:
                raise WeightlineError(self._trouble, f"cannot open {self.access.url}: {error}") from None
            raise Gone("is gone") from None
        except PreconditionError:
            raise Gone("has changed") from None
        except (BaseError, OSError, ValueError) as error:
            with suppress(OSError):
                if (self._read_token(), self._read_authorities()) != (self._token, self._authorities):
                    self._store = None
            raise WeightlineError(self._trouble, f"cannot use {self.access.url}: {_cause(error)}") from None


async def _whole(reply: "GetResult") -> AsyncIterator[Buffer]:
    yield memoryview(await reply.bytes_async())


def _cause(error: Exception) -> str:
    """One line, without the request's URL, which may be signed."""
    summary, _, detail = str(error).partition("\n\nDebug source:")
    if re.search(r"/latest/api/token|/computeMetadata/|/metadata/identity/", summary):
        return "found no credentials; set the provider's variables, such as AWS_ACCESS_KEY_ID"
    if "BadScheme" in detail:
        return "plain HTTP is for loopback only; use https://, or set AWS_ALLOW_HTTP=true"
    if status := re.search(r"status code: (\d+ [A-Za-z ]+)", summary):
        said = re.search(r"<Message>(.{1,200}?)</Message>", summary)
        return f"it answered {status[1]}" + (f" ({said[1]})" if said else "")
    if system := re.search(r'message: "([^"]+)"', detail):
        return system[1]
    if "TimedOut" in detail:
        return "it does not answer"
    if certificate := re.search(r"InvalidCertificate\(\s*(\w+)", detail):
        return f"its certificate was refused ({certificate[1]})"
    return re.sub(r"\?\S+", "", " ".join(summary.split()))[:300]
