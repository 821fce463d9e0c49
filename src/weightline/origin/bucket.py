"""Object storage as a node or a publisher sees it. The stand-in speaks S3, so there is one code path."""

import asyncio
import os
import time
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from datetime import timedelta
from importlib import import_module
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, TypeVar
from urllib.parse import unquote, urlsplit

from weightline.common.chunks import Buffer
from weightline.common.config import OriginAccess, is_loopback
from weightline.common.waiting import within
from weightline.net.network import HOST_NETWORK, Network
from weightline.net.pki.tokens import tokens_in
from weightline.origin.errors import Gone as Gone
from weightline.origin.errors import (
    InArchive,
    Passing,
    TooSlow,
    cause_of,
    failed_url,
    is_archived,
    is_panic,
    kind_of,
    timed_out,
)
from weightline.origin.hedging import Hedger
from weightline.origin.providers import Provider
from weightline.origin.proxies import DIRECT, proxy_options
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import NO_ORIGIN

if TYPE_CHECKING:
    from obstore import GetOptions, GetResult, ObjectMeta
    from obstore.store import ObjectStore

T = TypeVar("T")

BUCKET_SCHEMES = ("s3", "s3a", "gs", "az", "azure", "abfs", "abfss", "adl")
STAND_IN_BUCKET = "weightline"
NODE_HEADER = "x-weightline-node"
"""Tells the own origin whether a request is a node's or a client's."""

PAGE_KEYS = 1_000
FEW_KEYS = 20
"""A listing that begins after a key is mostly a look at the next few, so its first page has only so many."""
IDLE_S = 4.0
"""An idle connection is closed after once or twice this long, since each keeps a buffer of up to 400 kB."""
_PIECE_BYTES = (16 * 1024, 256 * 1024)
"""A range comes in about 128 pieces of such a size. Only a whole piece shows that a slow read is moving."""
_NODE_SILENCE_S = 5.0
_CLIENT_SILENCE_S = 30.0
"""For an upload this is the time for a whole part, since nothing is heard until that has been sent."""
_CONNECT_S = 20.0
"""Includes the look-up of the name, which takes up to 10 s while a name server is down."""
_PATIENT_S = 300.0
"""The limit on silence covers the look-up too, so after a timeout a node raises it for this long."""
_ATTEMPTS = 4
_LONGEST_PAUSE_S = 3.0


class Bucket:
    """Requests to one bucket.

    On a node, which passes its network, they fail within seconds so that it can try elsewhere. For a
    client they wait the trouble out.
    """

    def __init__(
        self,
        access: OriginAccess,
        network: Network | None = None,
        token: str | None = None,
        trouble: Code = Code.ORIGIN_UNAVAILABLE,
    ) -> None:
        self.access = access
        self.check_writable: Callable[[], None] = lambda: None
        """Raises to forbid a write. Every write and deletion asks it, just before it is sent."""
        self._scheme = urlsplit(access.url).scheme
        if self._scheme not in ("http", "https", *BUCKET_SCHEMES):
            raise WeightlineError(
                Code.BAD_CONFIG, f"the origin {access.url!r} is not an s3://, gs://, az:// or https:// URL"
            )
        self._is_object_storage = self._scheme in BUCKET_SCHEMES
        self._network = network
        self.given_token = token
        """Any thread may replace it, for the requests that begin later."""
        self._trouble = trouble
        self._store: ObjectStore | None = None
        self._hedger = Hedger(margin=1.25, least_s=0.1, first_guess_s=0.1)
        self._opened_patient = False
        self._patient_until = 0.0
        self._is_linked = False
        self._token: str | None = None
        self._authorities: bytes | None = None

    def elsewhere(self, url: str, settings: dict[str, str]) -> "Bucket":
        """Another bucket, with this one's other settings if it is of the same provider."""
        scheme = urlsplit(url).scheme
        options = Provider(scheme, self.access.options if scheme == self._scheme else {}).options_with(
            settings
        )
        linked = Bucket(OriginAccess(url=url, options=options, ca_file=self.access.ca_file), self._network)
        linked._is_linked = True
        return linked

    @property
    def answer_s(self) -> float:
        """How long a node usually waits for the head of a reply."""
        return self._hedger.usual_s

    @property
    def quickest_answer_s(self) -> float:
        """Of late. Unlike the usual time, it hardly grows when the node's own requests fill a queue."""
        return self._hedger.quickest_s

    @property
    def repeated_bytes(self) -> int:
        """What has been asked for again because no head had come."""
        return self._hedger.repeated_bytes

    async def hedged(
        self, request: Callable[[], Awaitable[T]], reply_bytes: int = 0, object_bytes: int = 0
    ) -> T:
        """For a request that changes nothing. A node repeats it if it is late."""
        return await (
            request() if self._network is None else self._hedger.first(request, reply_bytes, object_bytes)
        )

    async def get(self, key: str) -> bytes:
        async def get() -> bytes:
            return bytes(await (await self._request(key, {})).bytes_async())

        return await self._call(get)

    async def head(self, key: str, version: str | None = None) -> "ObjectMeta":
        options: GetOptions = {"head": True, "version": version} if version else {"head": True}
        return (await self.open_object(key, options)).meta

    async def open_object(self, key: str, options: "GetOptions") -> "GetResult":
        """The head of a reply. `pieces` gives its body."""
        return await self._call(lambda: self._request(key, options))

    async def pieces(self, reply: "GetResult", least_bytes: int | None) -> AsyncIterator[Buffer]:
        """None gives the whole body in one piece."""
        with self._errors():
            async for piece in _whole(reply) if least_bytes is None else reply.stream(least_bytes):
                yield memoryview(piece)

    async def stream(
        self,
        key: str,
        offset: int,
        length: int,
        size: int,
        version: str | None = None,
        at_once: bool = False,
        on_head: Callable[[], object] = lambda: None,
    ) -> AsyncIterator[Buffer]:
        """Exactly that range, and only of an object of `size` bytes.

        Pieces show progress, but are copied under the interpreter lock. `at_once` gives one, with no copy.
        """
        options: GetOptions = {"range": (offset, offset + length)}
        if version:
            options["version"] = version
        try:
            with self._errors():
                reply = await self._request(key, options, size)
        except WeightlineError as error:
            if "416 Range Not Satisfiable" in str(error):
                raise Gone("was cut short") from None
            raise
        if reply.meta["size"] != size:
            raise Gone(f"has {reply.meta['size']} bytes instead of {size}")
        on_head()
        piece_bytes = min(max(length // 128, _PIECE_BYTES[0]), _PIECE_BYTES[1])
        with self._errors():
            async for piece in _whole(reply) if at_once else reply.stream(piece_bytes):
                await self._route()
                length -= len(piece)
                if length < 0:
                    break
                yield piece
        if length:
            raise WeightlineError(
                self._trouble, f"{self.access.url} sent another range than the one asked for"
            )

    async def check_size(self, key: str, size: int, version: str | None = None) -> None:
        """Raises Gone unless it serves an object of that size. HEAD would pass an archived one."""

        async def fetch_a_byte() -> None:
            async for _ in self.stream(key, 0, 1, size, version, at_once=True):
                pass

        await self._call(fetch_a_byte)

    async def pages(
        self, folder: str, after: str | None = None, keys: int = 0
    ) -> AsyncGenerator[Sequence["ObjectMeta"]]:
        """Pages of objects in key order, each fetched when it is asked for. A server may ignore `after`.

        They may end early with no error, so only origin/listing.py can show that a key is absent.
        It asks the server for more until a page has so many `keys`.
        """
        with self._errors():
            pages = (await self._open()).list(
                folder, offset=after, chunk_size=min(keys or PAGE_KEYS, PAGE_KEYS)
            )
            while page := await within(_uncancelled(anext(pages, None)), _call_s()):
                yield page

    async def sizes(self, folder: str) -> dict[str, int]:
        return {meta["path"]: meta["size"] async for page in self.pages(folder) for meta in page}

    async def put(self, key: str, data: Buffer) -> None:
        async def put() -> None:
            await (await self._open_to_write()).put_async(key, data, use_multipart=False)

        await self._call(put, uploading=True)

    async def put_parts(self, key: str, parts: AsyncIterator[Buffer], part_bytes: int, width: int) -> None:
        """Leaves no parts behind if `parts` raises or the caller is cancelled."""
        cancelled = False

        async def until_cancelled() -> AsyncIterator[Buffer]:
            async for part in parts:
                if cancelled:
                    raise InterruptedError
                yield part

        with self._errors(uploading=True):
            store = await self._open_to_write()
            upload = asyncio.ensure_future(
                store.put_async(key, until_cancelled(), chunk_size=part_bytes, max_concurrency=width)
            )
            try:
                await asyncio.shield(upload)
            except asyncio.CancelledError:
                # obstore aborts an upload whose input fails, but not one that is merely dropped.
                cancelled = True
                with suppress(Exception):
                    await within(upload, _NODE_SILENCE_S)
                raise

    async def create(self, key: str, data: Buffer) -> bool:
        """False if the key is taken."""
        _load_library()
        from obstore.exceptions import AlreadyExistsError

        async def create() -> bool:
            try:
                await (await self._open_to_write()).put_async(key, data, mode="create")
            except AlreadyExistsError:
                return False
            return True

        # obstore does not repeat a conditional write that timed out. Our callers can bear a repeat.
        return await self._call(create, uploading=True, again_on=(Passing, TooSlow))

    async def delete(self, key: str) -> None:
        async def delete() -> None:
            await (await self._open_to_write()).delete_async(key)

        with suppress(Gone):
            await self._call(delete)

    async def signed_url(self, method: Literal["GET", "DELETE"], target: str) -> str:
        """For a request of S3's for which obstore has no call. `target` is `KEY?QUERY` or `?QUERY`.

        obstore itself says where the bucket is, so every setting applies as it does to other requests.
        """
        provider = Provider(self._scheme, self.access.options)

        async def sign(settings: dict[str, str]) -> str:
            self._authorities = self._read_authorities()
            store: Any = self._connect(provider.options_with(settings))
            return str(await import_module("obstore").sign_async(store, method, "", timedelta(hours=1)))

        with self._errors():
            place = await sign({"access_key_id": "unused", "secret_access_key": "unused"})
            url = place.partition("?")[0] + target
            if provider.flag("skip_signature"):
                return url
            # It signs an endpoint as it stands, but adds a slash, which `x-id` takes up.
            return await sign({"endpoint": f"{url}&x-id=", "virtual_hosted_style_request": "true"})

    async def _call(
        self,
        call: Callable[[], Awaitable[T]],
        uploading: bool = False,
        again_on: tuple[type[WeightlineError], ...] = (Passing,),
    ) -> T:
        """A request with a short reply, which a server that only trickles cannot hold for long."""
        give_up_at = time.monotonic() + (_CLIENT_SILENCE_S * 1.5 if self._network is None else 2.0)
        attempt = 0
        while True:
            attempt += 1
            try:
                with self._errors(uploading):
                    async with asyncio.timeout(_call_s()):
                        return await call()
            except again_on:
                if attempt == _ATTEMPTS or time.monotonic() > give_up_at:
                    raise
            await asyncio.sleep(0.1 * 2**attempt)

    async def _request(self, key: str, options: "GetOptions", object_bytes: int = 0) -> "GetResult":
        store = await self._open()
        start, end = asked if isinstance(asked := options.get("range"), tuple) else (0, 0)
        try:
            return await self.hedged(lambda: store.get_async(key, options=options), end - start, object_bytes)
        except FileNotFoundError as error:
            # A reply to HEAD never says who sent it.
            is_doubted = not (self._is_linked or options.get("head") or "<Code>" in str(error))
            if self._is_object_storage and is_doubted and await self._may_have(store, key):
                raise self._answered_by_a_proxy() from None
            raise

    async def _may_have(self, store: "ObjectStore", key: str) -> bool:
        pages = store.list(key.rpartition("/")[0], offset=key[:-1], chunk_size=PAGE_KEYS)
        try:
            return any(meta["path"] == key for meta in await _uncancelled(anext(pages, None)) or ())
        except Exception:
            return True

    def _answered_by_a_proxy(self) -> Passing:
        message = f"cannot use {self.access.url}: a proxy, and not the object store, answered 404"
        return Passing(self._trouble, message)

    async def _route(self) -> None:
        try:
            await (self._network or HOST_NETWORK).route(_NODE_SILENCE_S)
        except TimeoutError:
            raise WeightlineError(self._trouble, f"{self.access.url} does not answer") from None

    async def _open(self) -> "ObjectStore":
        if self.access.url == NO_ORIGIN:
            raise WeightlineError(
                self._trouble, "this site is a guest, and has no origin of its own", "guest"
            )
        await self._route()
        patient = time.monotonic() < self._patient_until
        if (
            self._store is None
            or patient != self._opened_patient
            or self.given_token not in (None, self._token)
        ):
            self._opened_patient = patient
            self._token, self._authorities = self._read_token(), self._read_authorities()
            self._store = self._connect(self.access.options)
        return self._store

    async def _open_to_write(self) -> "ObjectStore":
        store = await self._open()
        self.check_writable()
        return store

    def _read_token(self) -> str | None:
        if self.given_token or self.access.token_file is None:
            return self.given_token
        return next(iter(tokens_in(self.access.token_file)), None)

    def _read_authorities(self) -> bytes | None:
        return Path(self.access.ca_file).read_bytes() if self.access.ca_file else None

    def _connect(self, settings: Mapping[str, str]) -> "ObjectStore":
        _load_library()
        from obstore.store import S3Store, from_url

        node = self._network is not None
        retries: Any = {
            # For a client, so many that its time limit decides.
            "max_retries": 2 if node else 1_000,
            "retry_timeout": timedelta(seconds=2 if node else _CLIENT_SILENCE_S * 1.5),
            "backoff": {
                "init_backoff": timedelta(seconds=0.1),
                "max_backoff": timedelta(seconds=_LONGEST_PAUSE_S),
                "base": 3,
            },
        }
        node_silence_s = _CONNECT_S if self._opened_patient else _NODE_SILENCE_S
        client: Any = {
            "read_timeout": timedelta(seconds=node_silence_s if node else _CLIENT_SILENCE_S),
            "connect_timeout": timedelta(seconds=_CONNECT_S),
            "timeout": timedelta(days=1) if node else timedelta(minutes=10),
            "pool_idle_timeout": timedelta(seconds=IDLE_S),
        }
        if self._authorities is not None:
            client["root_certificate"] = self._authorities
        options: Any = dict(settings)
        if self._is_object_storage:
            provider = Provider(self._scheme, options)
            endpoint = provider.endpoint or ""
            client |= proxy_options(
                endpoint, provider.setting("proxy_url"), provider.setting("proxy_excludes")
            )
            if allow_http := options.pop("allow_http", None) or os.environ.get("AWS_ALLOW_HTTP"):
                client["allow_http"] = allow_http
            elif is_loopback(urlsplit(endpoint).hostname or ""):
                client["allow_http"] = True
            arguments = Provider(self._scheme, options).arguments()
            if "aws_endpoint_url_s3" in arguments["config"]:
                # `from_url` does not take that setting.
                url = urlsplit(self.access.url)
                arguments["prefix"] = unquote(url.path).strip("/") or None
                return S3Store(url.netloc, client_options=client, retry_config=retries, **arguments)
            return from_url(self.access.url, client_options=client, retry_config=retries, **arguments)
        # Like a controller, the own origin is a node of the cluster.
        client |= DIRECT | {"allow_http": self._scheme == "http"}
        client["default_headers"] = {"authorization": f"Bearer {self._token}", NODE_HEADER: str(int(node))}
        url = urlsplit(self.access.url.rstrip("/"))
        endpoint = url._replace(netloc=(self._network or HOST_NETWORK).via(url.netloc)).geturl()
        # Each of these is spelt out because AWS_* variables, set for some other bucket, would apply.
        stand_in: Any = {
            "endpoint": endpoint,
            "aws_endpoint_url_s3": endpoint,
            "virtual_hosted_style_request": False,
            "skip_signature": True,
            "disable_bulk_delete": True,
        }
        return S3Store(STAND_IN_BUCKET, config=stand_in, client_options=client, retry_config=retries)

    def _is_named(self) -> bool:
        """Whether a new connection has to ask a name server."""
        own = (
            Provider(self._scheme, self.access.options).endpoint
            if self._is_object_storage
            else self.access.url
        )
        host = urlsplit(own or "").hostname or "the provider's"
        return not (is_loopback(host) or ":" in host or host.replace(".", "").isdecimal())

    def _is_of_credentials(self, error: Exception) -> bool:
        """Whether the request that failed was not for the bucket, and so for the keys to it."""
        if not self._is_object_storage or (url := failed_url(error)) is None:
            return False
        provider, asked = Provider(self._scheme, self.access.options), urlsplit(url)
        if provider.endpoint and provider.flag("virtual_hosted_style_request"):
            return asked.hostname != urlsplit(provider.endpoint).hostname
        name = urlsplit(self.access.url).netloc.partition("@")[0]
        return name not in unquote(asked.path).split("/") and not asked.netloc.startswith(f"{name}.")

    @contextmanager
    def _errors(self, uploading: bool = False) -> Iterator[None]:
        _load_library()
        from obstore.exceptions import BaseError, NotFoundError, PreconditionError

        try:
            yield
        except (FileNotFoundError, NotFoundError) as error:
            if self._store is None:
                raise WeightlineError(self._trouble, f"cannot open {self.access.url}: {error}") from None
            # No listing bears out the absence of an object in place, so the store itself must have said it.
            if self._is_linked and "<Code>" not in str(error):
                raise self._answered_by_a_proxy() from None
            raise Gone("is gone") from None
        except PreconditionError:
            raise Gone("has changed") from None
        except (BaseError, OSError, ValueError) as error:
            if is_archived(error):
                raise InArchive("is in an archive tier") from None
            if self._network is not None and timed_out(error) and self._is_named():
                self._patient_until = time.monotonic() + _PATIENT_S
            with suppress(OSError):
                if (self._read_token(), self._read_authorities()) != (self._token, self._authorities):
                    self._store = None
            if self._is_of_credentials(error):
                # It says nothing of the object, which must not count as denied.
                message = (
                    f"cannot get credentials for {self.access.url} from their service: {cause_of(error)}"
                )
                raise WeightlineError(self._trouble, message) from None
            raise kind_of(error, uploading)(
                self._trouble, f"cannot use {self.access.url}: {cause_of(error)}"
            ) from None
        except BaseException as error:
            if not is_panic(error):
                raise
            # A panic, as when descriptors run out, can leave the store's pool of connections unusable.
            self._store = None
            raise Passing(self._trouble, f"cannot use {self.access.url}: its client failed") from None


def _call_s() -> float:
    """Long enough for obstore to meet silence once and try again."""
    return _CLIENT_SILENCE_S * 2.2


def _uncancelled(request: Awaitable[T]) -> Awaitable[T]:
    """obstore panics if a listing is dropped in the middle of a request, and that spoils its connections."""
    running = asyncio.ensure_future(request)
    running.add_done_callback(lambda done: done.cancelled() or done.exception())
    return asyncio.shield(running)


async def _whole(reply: "GetResult") -> AsyncIterator[Buffer]:
    yield memoryview(await reply.bytes_async())


def _load_library() -> None:
    """Call it before importing a part of obstore. Two threads that begin with parts get it half loaded."""
    import_module("obstore")
