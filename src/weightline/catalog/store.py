"""The catalog as a controller uses it: a mirror, a barrier, guarded commits and reads of history."""

import asyncio
import logging
import os
from collections.abc import Iterable, Sequence
from contextlib import aclosing
from typing import Any, TypeVar

from aetcd import rpc

from weightline.catalog import codec
from weightline.catalog.etcd import Etcd, UnavailableError, add_put, slices
from weightline.catalog.mirror import Mirror, read_records, watch_revisions
from weightline.catalog.replica import Replica
from weightline.protocol.config import MemberConfig
from weightline.records.catalog import Change, Deletion, Fence, Record

R = TypeVar("R", bound=Record)

_POLL_S = 0.02
_MAX_REPLAYED_EVENTS = 200_000
log = logging.getLogger(__name__)


class Catalog(Mirror):
    """Calls raise WeightlineError(CATALOG_UNAVAILABLE) instead of hanging. Callers retry."""

    def __init__(self, replica: Replica) -> None:
        super().__init__()
        self.replica = replica
        self._etcd: Etcd | None = None
        self._next_round: asyncio.Task[int | UnavailableError] | None = None
        self._one_round = asyncio.Lock()

    @property
    def members(self) -> tuple[MemberConfig, ...]:
        return self.replica.members

    def notices(self) -> list[str]:
        return self.replica.notices()

    async def run(self) -> None:
        while True:
            if etcd := self.replica.etcd:
                self._etcd = etcd
                loads = self.loads
                try:
                    with etcd.noting_damage():
                        await self._follow(etcd)
                except (UnavailableError, codec.DamagedError) as error:
                    if self.loads > loads:
                        log.warning("reloading the mirror: %s", error)
            await asyncio.sleep(_POLL_S)

    async def barrier(self, timeout_s: float = 1.0) -> None:
        """Returns once the mirror has everything that was committed before the call."""
        self.connection()
        # A round that has begun may be too early for this caller, so all who come meanwhile share the next.
        self._next_round = self._next_round or asyncio.create_task(self._round())
        try:
            async with asyncio.timeout(timeout_s):
                revision = await asyncio.shield(self._next_round)
                if isinstance(revision, UnavailableError):
                    raise UnavailableError(self.replica.trouble() or "no quorum answers")
                await self.reach(revision, timeout_s)
        except TimeoutError:
            raise UnavailableError(self.replica.trouble() or "no quorum answers") from None

    async def reach(self, revision: int, timeout_s: float = 1.0) -> None:
        if self.loaded and self.revision >= revision:
            return
        waiter = asyncio.get_running_loop().create_future()
        self._waiters[waiter] = revision
        try:
            await asyncio.wait_for(waiter, timeout_s)
        except TimeoutError:
            raise UnavailableError("this controller's mirror is behind") from None
        finally:
            del self._waiters[waiter]

    async def commit(
        self, expected: Fence | None, new: Fence, changes: Sequence[Change], timeout_s: float = 1.0
    ) -> int | None:
        """The revision, or None if the fence is not `expected`. If it raises, the outcome is unknown."""
        etcd, loads = self.connection(), self.loads
        receipt = codec.seal(codec.RECEIPT_KEY, os.urandom(8))
        request = await _guarded(expected, new, receipt, changes)
        reply = await etcd.propose(etcd.kv.Txn, request, timeout_s)
        revision = int(reply.header.revision)
        if not reply.succeeded:
            latest = reply.responses[0].response_range.kvs
            if not latest or latest[0].value != receipt:
                return None
            revision = latest[0].mod_revision
        if self.loaded and self.loads == loads:
            # Spares the busiest controller from decoding what it has just encoded.
            self._advance(revision, new, changes)
        return revision

    async def read(self, kind: type[R], names: Iterable[str], *, revision: int = 0) -> dict[str, R]:
        """At `revision`, or else no older than the mirror. Call `barrier` first for the latest."""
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
        """In order of name, and as fresh as `read`."""
        if limit <= 0:
            return []
        start, end = codec.prefix_range(codec.key_of(kind, prefix))
        if after is not None:
            start = max(start, codec.key_of(kind, after) + b"\0")
        request = rpc.RangeRequest(
            key=start, range_end=end, limit=limit, revision=revision, serializable=True
        )
        with self.connection().noting_damage() as etcd:
            reply = await etcd.read(etcd.kv.Range, request, self.revision)
            return [codec.decode(kind, pair.key, pair.value) for pair in reply.kvs]

    async def replay(self, after: int, upto: int) -> list[tuple[int, list[Record]]] | None:
        """The records put by each revision in (after, upto]. None if they are compacted or too many."""
        replayed: list[tuple[int, list[Record]]] = []
        if after >= upto:
            return replayed
        events_left = _MAX_REPLAYED_EVENTS
        try:
            async with asyncio.timeout(5.0), aclosing(watch_revisions(self.connection(), after)) as revisions:
                async for revision, events in revisions:
                    if (events_left := events_left - len(events)) < 0:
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

    async def _round(self) -> int | UnavailableError:
        async with self._one_round:
            self._next_round = None
            try:
                return await self.connection().latest_revision(1.0)
            except UnavailableError as error:
                return error


async def _guarded(expected: Fence | None, new: Fence, receipt: bytes, changes: Sequence[Change]) -> Any:
    if expected is None:
        guard = rpc.Compare(key=codec.FENCE_KEY, target=rpc.Compare.VERSION, version=0)
    else:
        guard = rpc.Compare(
            key=codec.FENCE_KEY, target=rpc.Compare.VALUE, value=codec.seal(codec.FENCE_KEY, expected)
        )
    request = rpc.TxnRequest(compare=[guard])
    request.failure.add().request_range.key = codec.RECEIPT_KEY
    async for part in slices(changes):
        for change in part:
            if isinstance(change, Deletion):
                request.success.add().request_delete_range.key = codec.key_of(change.kind, change.name)
            else:
                key = codec.key_of(type(change), change.name)
                add_put(request, key, codec.seal(key, change))
    add_put(request, codec.FENCE_KEY, codec.seal(codec.FENCE_KEY, new))
    add_put(request, codec.RECEIPT_KEY, receipt)
    return request
