"""A connection to this controller's own etcd member, for as long as that process lives."""

import asyncio
import ctypes
import logging
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager
from itertools import pairwise
from os.path import commonprefix
from typing import Any, Self

import grpc
from aetcd import rpc

from weightline.common.config import ControllerConfig
from weightline.etcd import codec
from weightline.etcd.supervisor.binary import reads_soundly
from weightline.net.channel import split_address
from weightline.net.pki.identity import Credentials
from weightline.records.limits import MAX_COMMIT_BYTES
from weightline.records.reasons import Code, WeightlineError

MAX_TRANSACTION_BYTES = MAX_COMMIT_BYTES * 3 // 2
"""etcd refuses a larger request, so that not even a defect of ours can write a record that it cannot read."""
MAX_TRANSACTION_CHANGES = 1_000_000
SLOW_CALL_S = 10.0
_PAGE_BYTES = 8 * 1024 * 1024
_FIRST_PAGE_KEYS = 500
_MAX_PAGE_KEYS = 25_000
_PAGE_KEYS_OF_LARGE_KINDS = {b"version/": 32, b"purged/": 32, b"staged/": 32, b"inventory/": 250}
"""etcd limits a reply only by its number of keys, and one of these records can be megabytes."""
_PAGES_A_RANGE = 64
_SLICE = 1_000
_READ_INDEX_S = 0.1
_UNUSED_KEY = b"unused"
_LOOPBACK = {"0.0.0.0": "127.0.0.1", "::": "::1"}
_trim_heap = getattr(ctypes.CDLL(None), "malloc_trim", int)
log = logging.getLogger(__name__)


class UnavailableError(WeightlineError):
    """etcd did not serve a call. If that was a write, its outcome is unknown."""

    def __init__(self, cause: str) -> None:
        super().__init__(Code.CATALOG_UNAVAILABLE, f"the catalog is unavailable: {cause}")
        self.is_compacted = "revision has been compacted" in cause


class Etcd:
    """Reads and writes through the local etcd member."""

    def __init__(self, config: ControllerConfig) -> None:
        host, port = split_address(config.own_etcd)
        files = Credentials(config.etcd_credentials)
        self._channel = grpc.aio.secure_channel(
            join_address(_LOOPBACK.get(host, host), port),
            grpc.ssl_channel_credentials(
                files.authority.read_bytes(), files.key.read_bytes(), files.certificate.read_bytes()
            ),
            options=[
                ("grpc.ssl_target_name_override", split_address(config.member.etcd_client)[0]),
                ("grpc.max_receive_message_length", -1),
                ("grpc.max_send_message_length", MAX_TRANSACTION_BYTES),
                ("grpc.enable_http_proxy", 0),
                ("grpc.use_local_subchannel_pool", 1),
                ("grpc.initial_reconnect_backoff_ms", 100),
                ("grpc.max_reconnect_backoff_ms", 100),
            ],
        )
        self.kv = rpc.KVStub(self._channel)
        self.watch = rpc.WatchStub(self._channel)
        self.cluster = rpc.ClusterStub(self._channel)
        self.maintenance = rpc.MaintenanceStub(self._channel)
        self.closed = False
        self.damaged = False
        """A value failed its checksum, so the supervisor will fetch a new copy."""
        self.revision = 0
        """The member's revision when it was last asked."""
        self.used_bytes = 0
        """How much of the member's file was in use when it was last asked."""
        self.being_read: Counter[int] = Counter()
        """The revisions that are being read page by page, which should not be compacted meanwhile."""
        self.image_load = asyncio.Lock()
        """Held while the image is being loaded. Clients wait for that, so a read of everything gives way."""
        self.leader = (0, 0)
        """The Raft leader's id and term, as last seen."""
        self.stretch = 1.0
        """Every call gets this many times its time limit."""
        self._reads_soundly = False
        self._elected: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def close(self) -> None:
        self.closed = True
        await self._channel.close()

    async def call(self, method: Callable[..., Awaitable[Any]], request: Any, timeout_s: float = 1.0) -> Any:
        if self.closed:
            raise UnavailableError("this controller's replica has stopped")
        try:
            return await method(request, timeout=timeout_s * self.stretch)
        except grpc.aio.AioRpcError as error:
            late = error.code() == grpc.StatusCode.DEADLINE_EXCEEDED
            raise UnavailableError("no answer in time" if late else str(error.details())) from None
        except asyncio.CancelledError:
            # Closing the channel cancels its calls, which must not look like the caller's own cancellation.
            if self.closed and not being_cancelled():
                raise UnavailableError("this controller's replica has stopped") from None
            raise

    async def propose(self, method: Callable[..., Awaitable[Any]], request: Any, timeout_s: float) -> Any:
        """Sends a request that is safe to repeat, and again after each election.

        Raft silently drops what was forwarded to a dead leader.
        """
        clock = asyncio.get_running_loop().time
        deadline = clock() + timeout_s
        while True:
            attempt = asyncio.ensure_future(self.call(method, request, max(deadline - clock(), 0.001)))
            try:
                await asyncio.wait([attempt, self._elected], return_when=asyncio.FIRST_COMPLETED)
                if attempt.done():
                    return attempt.result()
            finally:
                attempt.cancel()

    async def status(self) -> Any:
        status = await self.call(self.maintenance.Status, rpc.StatusRequest())
        self.revision, self.used_bytes = status.header.revision, status.dbSizeInUse
        self._reads_soundly = reads_soundly(status.version)
        if status.leader and (status.leader, status.raftTerm) != self.leader:
            self.leader = (status.leader, status.raftTerm)
            self._elected.set_result(None)
            self._elected = asyncio.get_running_loop().create_future()
        return status

    async def latest_revision(self, timeout_s: float) -> int:
        """Linearizable. The member has applied that revision when this returns."""
        if not self._reads_soundly:
            return await self.flush(timeout_s)
        try:
            reply = await self.call(self.kv.Range, rpc.RangeRequest(key=_UNUSED_KEY), _READ_INDEX_S)
        except UnavailableError:
            # One read that is lost in an election blocks all later ones for 6 s. Writes have no such queue.
            return await self.flush(max(timeout_s - _READ_INDEX_S, _READ_INDEX_S))
        return int(reply.header.revision)

    async def flush(self, timeout_s: float) -> int:
        """The revision, once the member has applied all that was in the log. Deleting nothing makes none."""
        reply = await self.propose(self.kv.DeleteRange, rpc.DeleteRangeRequest(key=_UNUSED_KEY), timeout_s)
        return int(reply.header.revision)

    async def read(self, method: Callable[..., Awaitable[Any]], request: Any, since: int) -> Any:
        """From this member's own copy, at `since` or later. A watch can run slightly ahead of it."""
        while (reply := await self.call(method, request, 2.0)).header.revision < since:
            await asyncio.sleep(0.002)
        return reply

    async def get(self, key: bytes, revision: int = 0) -> bytes | None:
        """From this member's own copy, which may be behind."""
        request = rpc.RangeRequest(key=key, revision=revision, serializable=True)
        found = (await self.call(self.kv.Range, request)).kvs
        return found[0].value if found else None

    async def pages(self, keys: tuple[bytes, bytes], revision: int) -> AsyncIterator[Sequence[Any]]:
        """The keys and values of a range, in order. No page spans a kind of large records and another."""
        edges = (edge for prefix in _PAGE_KEYS_OF_LARGE_KINDS for edge in codec.prefix_range(prefix))
        cuts = sorted({*keys, *(edge for edge in edges if keys[0] < edge < keys[1])})
        pages = (page for keys in pairwise(cuts) async for page in self._pages(*keys, revision))
        coming = asyncio.ensure_future(anext(pages, None))
        self.being_read[revision] += 1
        try:
            while (page := await coming) is not None:
                # The request leaves in the second turn, and etcd then works while the caller does.
                coming = asyncio.ensure_future(anext(pages, None))
                for _ in range(2):
                    await asyncio.sleep(0)
                yield page
        finally:
            if not (coming.cancel() or coming.cancelled()):
                coming.exception()
            self.being_read -= Counter([revision])

    async def _pages(self, start: bytes, end: bytes, revision: int) -> AsyncIterator[Sequence[Any]]:
        """Pages aim at `_PAGE_BYTES`.

        etcd goes over a request's whole range for each. So while many keys remain, a request covers only
        those that begin as its first does.
        """
        most = most_keys(start)
        limit = min(_FIRST_PAGE_KEYS, most)
        depth = least_depth = len(commonprefix([start, end]))  # noqa: RUF071
        while True:
            until = min(end, codec.end_of_branch(start, depth))
            if depth <= least_depth or until <= start:
                until, depth = end, least_depth
            request = rpc.RangeRequest(
                key=start, range_end=until, limit=limit, revision=revision, serializable=True
            )
            try:
                reply = await self.call(self.kv.Range, request, SLOW_CALL_S)
            except UnavailableError:
                if limit == 1:
                    raise
                # These records may be much larger than those before them.
                limit = max(1, limit // 32)
                continue
            yield reply.kvs
            if reply.more:
                start = reply.kvs[-1].key + b"\0"
                depth += reply.count > _PAGES_A_RANGE * most
                limit = max(1, min(limit * _PAGE_BYTES // reply.ByteSize(), most))
            elif until == end:
                return
            else:
                start, depth = until, min(depth, len(until) - 1) - 1

    async def checked_pairs(self, revision: int) -> AsyncIterator[list[tuple[bytes, bytes]]]:
        """Every key and value. Raises DamagedError."""
        async for page in self.pages(codec.ALL_KEYS, revision):
            async with self.image_load:
                pass
            async for part in slices(page):
                pairs = [(pair.key, pair.value) for pair in part]
                with self.noting_damage():
                    for key, value in pairs:
                        codec.check(key, value)
                yield pairs
        await trim_heap()

    @contextmanager
    def noting_damage(self) -> Iterator[Self]:
        try:
            yield self
        except codec.DamagedError as error:
            log.error("%s", error)
            self.damaged = True
            raise

    async def swap(self, key: bytes, old: bytes, new: bytes) -> bool:
        request = rpc.TxnRequest(
            compare=[rpc.Compare(key=key, target=rpc.Compare.VALUE, value=old)],
            success=[rpc.RequestOp(request_put=rpc.PutRequest(key=key, value=new))],
        )
        return bool((await self.call(self.kv.Txn, request, 2.0)).succeeded)


async def trim_heap() -> None:
    """It would otherwise keep the memory that a long read has passed through."""
    await asyncio.to_thread(_trim_heap, 0)


def most_keys(key: bytes) -> int:
    """How many records one reply may hold, from this key on. The end of a kind's range is outside it."""
    for prefix, most in _PAGE_KEYS_OF_LARGE_KINDS.items():
        start, end = codec.prefix_range(prefix)
        if start <= key < end:
            return most
    return _MAX_PAGE_KEYS


def add_put(transaction: Any, key: bytes, value: bytes) -> None:
    put = transaction.success.add().request_put
    put.key, put.value = key, value


async def slices(items: Sequence[Any], size: int = _SLICE) -> AsyncIterator[Sequence[Any]]:
    """Gives the event loop a turn between them."""
    for start in range(0, len(items), size):
        if start:
            await asyncio.sleep(0)
        yield items[start : start + size]


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def being_cancelled() -> bool:
    task = asyncio.current_task()
    return task is not None and task.cancelling() > 0
