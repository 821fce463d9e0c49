"""Object storage as a node or a publisher sees it. The stand-in speaks S3, so there is one code path."""

import asyncio
import math
import os
import random
import time
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from datetime import datetime, timedelta
from functools import cached_property
from importlib import import_module
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, TypeVar
from urllib.parse import unquote, urlsplit

from weightline.common.chunks import Buffer
from weightline.common.config import OriginAccess, is_loopback
from weightline.common.waiting import within
from weightline.net.network import HOST_NETWORK, Network
from weightline.net.pki.tokens import tokens_in
from weightline.origin.errors import (
    Away,
    Busy,
    InArchive,
    Passing,
    Silent,
    cause_of,
    failed_url,
    is_archived,
    is_of_a_part,
    is_panic,
    kind_of,
    timed_out,
)
from weightline.origin.errors import Gone as Gone
from weightline.origin.hedging import Hedger
from weightline.origin.providers import CHECKS_ITSELF, Provider
from weightline.origin.proxies import DIRECT, proxy_options
from weightline.origin.request_limit import RequestLimit
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import NO_ORIGIN

if TYPE_CHECKING:
    from obstore import GetOptions, GetResult, ListStream, ObjectMeta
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
_NODE_PATIENCE_S = 2.0
_ATTEMPTS, _BUSY_ATTEMPTS, _CLIENT_ATTEMPTS = 4, 20, 200
"""The second is for a store that asks for fewer requests. With the third, a client's time limit decides."""
_USUAL_PART_BYTES = 8 * 1024 * 1024
"""Only a very large file has larger parts."""
_LARGE_UPLOAD_PATIENCE_S = 280.0
"""How long such a part is sent again. obstore does not sign it afresh, and a signature lasts five minutes."""
_SLOWEST_JOIN_BYTES_PER_S = 100e6
_LONGEST_PAUSE_S = 3.0


class Bucket:
    """Requests to one bucket.

    On a node, which passes its network, they fail within seconds so that it can try elsewhere. For a
    client they wait the trouble out. If the bucket asks for fewer requests, all of them slow down, and
    each is sent again for as long as others are served.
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
        self.network = network
        self.given_token = token
        """Any thread may replace it, for the requests that begin later."""
        self._trouble = trouble
        self._store: ObjectStore | None = None
        self._part_stores: dict[int, ObjectStore] = {}
        self.limit = RequestLimit()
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
        endpoint, own = Provider(scheme, options).endpoint, self.access.options
        if CHECKS_ITSELF in own and not self.is_own and endpoint == Provider(self._scheme, own).endpoint:
            options[CHECKS_ITSELF] = own[CHECKS_ITSELF]
        linked = Bucket(OriginAccess(url=url, options=options, ca_file=self.access.ca_file), self.network)
        linked._is_linked = True
        return linked

    @property
    def is_own(self) -> bool:
        return not self._is_object_storage

    @cached_property
    def checks_itself(self) -> bool:
        """Whether it keeps checksummed replicas, so that a read would find no rot."""
        if (declared := self.access.options.get(CHECKS_ITSELF)) is not None:
            return declared == "true"
        return self._is_object_storage and Provider(self._scheme, self.access.options).is_real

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
        if self.network is None or self.limit.is_scarce:
            return await request()
        return await self._hedger.first(request, reply_bytes, object_bytes)

    async def get(self, key: str) -> bytes:
        return (await self.get_dated(key))[0]

    async def get_dated(self, key: str) -> tuple[bytes, datetime]:
        async def get() -> tuple[bytes, datetime]:
            written_at = (reply := await self._request(key, {})).meta["last_modified"]
            return bytes(await reply.bytes_async()), written_at

        return await self._call(get)

    async def call(self, key: str) -> bytes:
        """A read that makes the own origin work, and so is not sent again merely because it is late."""

        async def get() -> bytes:
            return bytes(await (await (await self._open()).get_async(key)).bytes_async())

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
        end, breaks = offset + length, 0
        piece_bytes = min(max(length // 128, _PIECE_BYTES[0]), _PIECE_BYTES[1])
        while True:
            reply = await self._open_range(key, offset, end, size, version)
            on_head()
            try:
                with self._errors():
                    async for piece in _whole(reply) if at_once else reply.stream(piece_bytes):
                        await self._route()
                        if (offset := offset + len(piece)) > end:
                            break
                        yield piece
                break
            except (Passing, Away) as error:
                # The caller would give up every range that it has asked for behind this one.
                breaks += 1
                if breaks == _ATTEMPTS or offset == end or isinstance(error, Silent):
                    raise
        if offset != end:
            raise WeightlineError(
                self._trouble, f"{self.access.url} sent another range than the one asked for"
            )

    async def _open_range(
        self, key: str, start: int, end: int, size: int, version: str | None
    ) -> "GetResult":
        options: GetOptions = {"range": (start, end)}
        if version:
            options["version"] = version
        try:
            reply = await self._call(lambda: self._request(key, options, size), is_timed=False)
        except WeightlineError as error:
            if "416 Range Not Satisfiable" in str(error):
                raise Gone("was cut short") from None
            raise
        if reply.meta["size"] != size:
            raise Gone(f"has {reply.meta['size']} bytes instead of {size}")
        return reply

    async def check_size(self, key: str, size: int, version: str | None = None) -> "ObjectMeta":
        """Raises Gone unless it serves an object of that size. HEAD would pass an archived one."""
        with self._errors():
            async with asyncio.timeout(2 * _call_s()):
                meta = (reply := await self._open_range(key, 0, 1, size, version)).meta
                await reply.bytes_async()
        return meta

    async def pages(
        self, folder: str, after: str | None = None, keys: int = 0
    ) -> AsyncGenerator[Sequence["ObjectMeta"]]:
        """Pages of objects in key order, each fetched when it is asked for. A server may ignore `after`.

        They may end early with no error, so only origin/listing.py can show that a key is absent.
        It asks the server for more until a page has so many `keys`.
        """
        keys = min(keys or PAGE_KEYS, PAGE_KEYS)
        sound: list[ListStream[Sequence[ObjectMeta]]] = []

        async def next_page() -> Sequence["ObjectMeta"]:
            """A listing that has failed is of no more use, so another begins after its last key."""
            listing = (
                sound.pop() if sound else (await self._open()).list(folder, offset=after, chunk_size=keys)
            )
            page = await _uncancelled(anext(listing, None))
            sound.append(listing)
            return page or ()

        while page := await self._call(next_page):
            yield page
            if len(page) < keys:
                return
            after = max(after or "", page[-1]["path"])

    async def sizes(self, folder: str) -> dict[str, int]:
        return {meta["path"]: meta["size"] async for page in self.pages(folder) for meta in page}

    async def put(self, key: str, data: Buffer, patiently: bool = False) -> str | None:
        """Returns the object's ETag. `patiently` gives it as long as a part of an upload has."""

        async def put() -> str | None:
            store = await self._open_to_write()
            store = self._store_for_parts(1) if patiently else store
            return (await store.put_async(key, data, use_multipart=False))["e_tag"]

        return await self._call(put, uploading=True)

    async def put_parts(
        self, key: str, parts: AsyncIterator[Buffer], part_bytes: int, width: int
    ) -> str | None:
        """Returns the object's ETag. Leaves no parts behind if `parts` raises or the caller is cancelled."""
        cancelled, sent_bytes, is_all_sent = False, 0, False

        async def until_cancelled() -> AsyncIterator[Buffer]:
            nonlocal sent_bytes, is_all_sent
            async for part in parts:
                if cancelled:
                    raise InterruptedError
                sent_bytes += len(part)
                yield part
            is_all_sent = True

        with _as_passing(), self._errors(uploading=True):
            await self._open_to_write()
            upload = asyncio.ensure_future(
                self._store_for_parts(max(part_bytes // _USUAL_PART_BYTES, 1)).put_async(
                    key, until_cancelled(), chunk_size=part_bytes, max_concurrency=width
                )
            )
            try:
                return (await asyncio.shield(upload))["e_tag"]
            except asyncio.CancelledError:
                # obstore aborts an upload whose input fails, but not one that is merely dropped.
                cancelled = True
                with suppress(Exception):
                    await within(upload, _NODE_SILENCE_S)
                raise
            except Exception as error:
                if not (is_all_sent and (joined := await self._joined(key, sent_bytes, error))):
                    raise
                return joined["e_tag"]

    def _store_for_parts(self, scale: int) -> "ObjectStore":
        if scale not in self._part_stores:
            self._part_stores[scale] = self._connect(self.access.options, scale)
        return self._part_stores[scale]

    async def _joined(self, key: str, size: int, error: Exception) -> "ObjectMeta | None":
        """A store may be silent for minutes while it joins the parts, and refuses to do it a second time."""
        if is_of_a_part(error):
            return None
        join_s = 10 * _CLIENT_SILENCE_S + size / _SLOWEST_JOIN_BYTES_PER_S
        give_up_at = time.monotonic() + (join_s if timed_out(error) else 0.0)
        with suppress(WeightlineError):
            while True:
                with suppress(Gone):
                    return meta if (meta := await self.head(key))["size"] == size else None
                if time.monotonic() > give_up_at:
                    break
                await asyncio.sleep(_CLIENT_SILENCE_S / 10)
        return None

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

        # A write that is sent again may find its own first try. Our callers can bear that.
        return await self._call(create, uploading=True)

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
            store: Any = self._connect(provider.options_with(settings), 1)
            return str(await import_module("obstore").sign_async(store, method, "", timedelta(hours=1)))

        with self._errors():
            place = await sign({"access_key_id": "unused", "secret_access_key": "unused"})
            url = place.partition("?")[0] + target
            if provider.flag("skip_signature"):
                return url
            # It signs an endpoint as it stands, but adds a slash, which `x-id` takes up.
            return await sign({"endpoint": f"{url}&x-id=", "virtual_hosted_style_request": "true"})

    async def _call(
        self, call: Callable[[], Awaitable[T]], uploading: bool = False, is_timed: bool = True
    ) -> T:
        """One request, sent again while that is of use. A server that trickles cannot hold a timed one."""
        attempt, began_at = 0, math.inf
        while True:
            sent_at = await self.limit.turn()
            attempt, began_at = attempt + 1, min(began_at, sent_at)
            try:
                with self._errors(uploading):
                    async with asyncio.timeout(_call_s() if is_timed else None):
                        answer = await call()
            except Gone:
                self.limit.note_served()
                raise
            except (Passing, Away) as error:
                if isinstance(error, Busy):
                    self.limit.note_refused(sent_at)
                if not self._may_repeat(error, attempt, began_at):
                    raise
            else:
                self.limit.note_served()
                return answer
            await asyncio.sleep(min(0.05 * 2**attempt, _LONGEST_PAUSE_S) * random.uniform(0.5, 1.5))

    def _may_repeat(self, error: Passing | Away, attempt: int, began_at: float) -> bool:
        is_busy, is_node = isinstance(error, Busy), self.network is not None
        most = (_BUSY_ATTEMPTS if is_busy else _ATTEMPTS) if is_node else _CLIENT_ATTEMPTS
        most = _ATTEMPTS if isinstance(error, Passing) else most
        since = max(began_at, self.limit.served_at) if is_busy else began_at
        patience_s = _NODE_PATIENCE_S if is_node else _CLIENT_SILENCE_S * 1.5
        return attempt < most and time.monotonic() < since + patience_s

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
            await (self.network or HOST_NETWORK).route(_NODE_SILENCE_S)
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
            self._store, self._part_stores = self._connect(self.access.options), {}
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

    def _connect(self, settings: Mapping[str, str], part_scale: int = 0) -> "ObjectStore":
        """obstore repeats requests only for an upload in parts, whose size is `part_scale` times the usual.

        It would hide a store's refusals from the limit, but gives no other way to send one part again.
        """
        _load_library()
        from obstore.store import S3Store, from_url

        node = self.network is not None
        retries: Any = {
            "max_retries": _CLIENT_ATTEMPTS if part_scale else 0,
            "retry_timeout": timedelta(
                seconds=_LARGE_UPLOAD_PATIENCE_S if part_scale > 1 else _CLIENT_SILENCE_S * 1.5
            ),
            "backoff": {
                "init_backoff": timedelta(seconds=0.1),
                "max_backoff": timedelta(seconds=_LONGEST_PAUSE_S),
                "base": 3,
            },
        }
        node_silence_s = _CONNECT_S if self._opened_patient else _NODE_SILENCE_S
        silence_s = _CLIENT_SILENCE_S * part_scale or (node_silence_s if node else _CLIENT_SILENCE_S)
        client: Any = {
            "read_timeout": timedelta(seconds=silence_s),
            "connect_timeout": timedelta(seconds=_CONNECT_S),
            "timeout": timedelta(days=1) if node else timedelta(minutes=10 * max(part_scale, 1)),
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
        endpoint = url._replace(netloc=(self.network or HOST_NETWORK).via(url.netloc)).geturl()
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
            if self.network is not None and timed_out(error) and self._is_named():
                self._patient_until = time.monotonic() + _PATIENT_S
            with suppress(OSError):
                if (self._read_token(), self._read_authorities()) != (self._token, self._authorities):
                    self._store = None
            if self._is_of_credentials(error):
                # It says nothing of the object, which must not count as denied.
                message = (
                    f"cannot get credentials for {self.access.url} from their service: {cause_of(error)}"
                )
                is_away = issubclass(kind_of(error, False), Away)
                raise (Away if is_away else WeightlineError)(self._trouble, message) from None
            raise kind_of(error, uploading)(
                self._trouble, f"cannot use {self.access.url}: {cause_of(error)}"
            ) from None
        except BaseException as error:
            if not is_panic(error):
                raise
            # A panic, as when descriptors run out, can leave the store's pool of connections unusable.
            self._store = None
            raise Passing(self._trouble, f"cannot use {self.access.url}: its client failed") from None


@contextmanager
def _as_passing() -> Iterator[None]:
    """For an answer to a part that obstore does not repeat. Only the caller can send the file again."""
    try:
        yield
    except Busy as error:
        raise Passing.of(error.reason) from None


def _call_s() -> float:
    """Well over the limit on silence, so it ends only a reply that trickles."""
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
