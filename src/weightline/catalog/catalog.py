"""The catalog as a controller uses it: an image, a barrier, guarded commits and reads of history."""

import asyncio
import logging
import os
from collections.abc import Iterable, Sequence
from contextlib import aclosing, suppress
from typing import TypeVar

from aetcd import rpc

from weightline.catalog.image import CatalogImage, watch_revisions
from weightline.common.config import MemberConfig
from weightline.common.waiting import within
from weightline.etcd import codec, staging
from weightline.etcd.client import SLOW_CALL_S, Etcd, UnavailableError, most_keys, slices
from weightline.etcd.reads import read_records
from weightline.etcd.supervisor.replica import Replica
from weightline.etcd.supervisor.upkeep import Limits
from weightline.records.catalog import Change, Fence, Record
from weightline.records.starts import Request

R = TypeVar("R", bound=Record)

_POLL_S = 0.02
_ROUND_S = 1.0
_MAX_REPLAYED_EVENTS = 200_000
_MAX_REPLAYED_BYTES = 256 * 1024 * 1024
log = logging.getLogger(__name__)


class Catalog(CatalogImage):
    """One controller's access to the catalog: its image, barriers and commits.

    Calls raise WeightlineError(CATALOG_UNAVAILABLE) instead of hanging. Callers retry.
    """

    def __init__(self, replica: Replica) -> None:
        super().__init__()
        self.replica = replica
        self._etcd: Etcd | None = None
        self._next_round: asyncio.Future[int] | None = None
        self._round_wanted = asyncio.Event()

    @property
    def members(self) -> tuple[MemberConfig, ...]:
        return self.replica.members

    @property
    def limits(self) -> Limits:
        return self.replica.limits

    @property
    def slow(self) -> frozenset[str]:
        """The controllers whose commits are slow, while a majority's are not."""
        return self.replica.slow

    @property
    def shortage(self) -> str | None:
        """Why new work is refused, while the catalog is nearly full."""
        if self._etcd is None or not self.limits.is_nearly_full(self._etcd.used_bytes):
            return None
        return (
            f"the catalog is nearly full ({self._etcd.used_bytes:,} of {self.limits.quota_bytes:,} bytes), "
            "so it takes no new starts, deployments or versions until old history has expired; "
            "stops and clean-up still work"
        )

    def notices(self) -> list[str]:
        return [*self.replica.notices(), *filter(None, [self.shortage])]

    async def run(self) -> None:
        rounds = asyncio.create_task(self._run_rounds())
        try:
            await self._keep_image()
        finally:
            rounds.cancel()

    async def _keep_image(self) -> None:
        while True:
            if etcd := self.replica.etcd:
                self._etcd = etcd
                loads = self.loads
                try:
                    with etcd.noting_damage():
                        await self._follow(etcd)
                except (UnavailableError, codec.DamagedError) as error:
                    if self.loads > loads:
                        log.warning("reloading the image: %s", error)
            await asyncio.sleep(_POLL_S)

    async def barrier(self, timeout_s: float = 1.0) -> None:
        """Returns once the image has everything that was committed before the call."""
        # A round that has begun may be too early for this caller, so all who come meanwhile share the next.
        self._next_round = self._next_round or asyncio.get_running_loop().create_future()
        self._round_wanted.set()
        try:
            async with asyncio.timeout(timeout_s):
                await self.reach(await asyncio.shield(self._next_round), timeout_s)
        except TimeoutError:
            self.connection()
            raise UnavailableError(self.replica.trouble() or "no quorum answers") from None

    async def reach(self, revision: int, timeout_s: float = 1.0) -> None:
        if self.loaded and self.revision >= revision:
            return
        waiter = asyncio.get_running_loop().create_future()
        self._waiters[waiter] = revision
        try:
            await within(waiter, timeout_s)
        except TimeoutError:
            raise UnavailableError("this controller's image is behind") from None
        finally:
            del self._waiters[waiter]

    async def commit(
        self, expected: Fence | None, new: Fence, changes: Sequence[Change], timeout_s: float = 1.0
    ) -> int | None:
        """The revision, or None if the fence is not `expected`. If it raises, the outcome is unknown."""
        etcd, loads = self.connection(), self.loads
        receipt = codec.seal(codec.RECEIPT_KEY, os.urandom(8))
        fence = codec.seal(codec.FENCE_KEY, expected) if expected else None
        writes = [write async for part in slices(changes) for write in map(codec.write_of, part)]
        writes += [(codec.FENCE_KEY, codec.seal(codec.FENCE_KEY, new)), (codec.RECEIPT_KEY, receipt)]
        if staging.is_too_large(writes):
            staging.check_fit(writes)
            await staging.commit(etcd, fence, writes)
            await self.barrier(SLOW_CALL_S)
            return self.revision if self.fence == new else None
        request = staging.add_deletion_list(staging.guarded(fence), writes)
        async for part in slices(writes):
            staging.add_writes(request, part)
        if expected and expected.epoch != new.epoch:
            staging.add_clearing(request)
        for key in (codec.RECEIPT_KEY, staging.MARKER_KEY):
            request.failure.add().request_range.key = key
        self._proposed = receipt, new, changes
        reply = await etcd.propose(etcd.kv.Txn, request, self._allowing_for_lag(timeout_s))
        revision = int(reply.header.revision)
        if not reply.succeeded:
            latest, unfinished = (response.response_range.kvs for response in reply.responses)
            if unfinished:
                await staging.finish(etcd)
            if not latest or latest[0].value != receipt:
                return None
            revision = latest[0].mod_revision
        if self.loaded and self.loads == loads:
            # Spares the busiest controller from decoding what it has just encoded.
            self._advance(revision, new, changes)
        return revision

    async def read(self, kind: type[R], names: Iterable[str], *, revision: int = 0) -> dict[str, R]:
        """Reads records by name, at `revision` or else no older than the image.

        Call `barrier` first for the latest.
        """
        with self.connection().noting_damage() as etcd:
            return await read_records(etcd, kind, names, revision, self.revision)

    async def scan(
        self,
        kind: type[R],
        after: str | None,
        limit: int,
        *,
        prefix: str = "",
        revision: int = 0,
    ) -> list[R]:
        """Reads records in order of name, as fresh as `read` does.

        Of large records it gives fewer than `limit`.
        """
        if limit <= 0:
            return []
        start, end = codec.prefix_range(codec.key_of(kind, prefix))
        if after is not None:
            start = max(start, codec.key_of(kind, after) + b"\0")
        request = rpc.RangeRequest(
            key=start, range_end=end, limit=min(limit, most_keys(start)), revision=revision, serializable=True
        )
        with self.connection().noting_damage() as etcd:
            reply = await etcd.read(etcd.kv.Range, request, self.revision)
            return [codec.decode(kind, pair.key, pair.value) for pair in reply.kvs]

    async def created_since(self, kind: type[R], key: str) -> set[str]:
        """The names of the records of this kind that were first written after a request with this key."""
        etcd = self.connection()
        since = 0
        # A restore writes all records anew, in order of key, and then the header.
        for earlier in codec.key_of(Request, key), codec.HEADER_KEY:
            request = rpc.RangeRequest(key=earlier, keys_only=True, serializable=True)
            for pair in (await etcd.read(etcd.kv.Range, request, self.revision)).kvs:
                since = max(since, pair.create_revision)
        start, end = codec.prefix_range(codec.key_of(kind, ""))
        request = rpc.RangeRequest(
            key=start, range_end=end, keys_only=True, serializable=True, min_create_revision=since + 1
        )
        return {
            codec.parse_key(pair.key)[1]
            for pair in (await etcd.call(etcd.kv.Range, request, SLOW_CALL_S)).kvs
        }

    async def replay(self, after: int, upto: int) -> list[tuple[int, list[Record]]] | None:
        """The records put by each revision in (after, upto]. None if they are compacted or too many."""
        replayed: list[tuple[int, list[Record]]] = []
        if after >= upto:
            return replayed
        events_left, bytes_left = _MAX_REPLAYED_EVENTS, _MAX_REPLAYED_BYTES
        try:
            etcd = self.connection()
            outside = await staging.revision_outside(etcd, after)
            async with asyncio.timeout(5.0), aclosing(watch_revisions(etcd, outside)) as revisions:
                async for revision, events in revisions:
                    events_left -= len(events)
                    bytes_left -= sum(event.ByteSize() for event in events)
                    if min(events_left, bytes_left) < 0 or revision > upto:
                        break
                    puts = ((codec.parse_key(e.kv.key)[0], e.kv) for e in events if not e.type)
                    replayed.append(
                        (revision, [codec.decode(kind, kv.key, kv.value) for kind, kv in puts if kind])
                    )
                    if revision == upto:
                        return replayed
        except (UnavailableError, codec.DamagedError, TimeoutError):
            pass
        return None

    def connection(self) -> Etcd:
        if self._etcd is None or self._etcd.closed or not self.loaded:
            raise UnavailableError(self.replica.trouble() or "this controller's replica is catching up")
        return self._etcd

    async def _run_rounds(self) -> None:
        """Finds the latest revision for the callers of `barrier`. In an outage only this loop retries."""
        while await self._round_wanted.wait():
            self._round_wanted.clear()
            answer, self._next_round = self._next_round, None
            while answer and not answer.done():
                with suppress(UnavailableError):
                    answer.set_result(
                        await self.connection().latest_revision(self._allowing_for_lag(_ROUND_S))
                    )
                    break
                await asyncio.sleep(_POLL_S)

    def _allowing_for_lag(self, timeout_s: float) -> float:
        """Lengthens a time limit while etcd lags.

        A fixed one would stop a catalog that is slow but working.
        """
        return max(timeout_s, min(3 * self.replica.describe().lag_s, SLOW_CALL_S))
