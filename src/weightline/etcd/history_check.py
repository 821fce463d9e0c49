"""Checking the revisions that etcd has yet to compact.

etcd stores a deletion as a mark that names the key, and has no checksum. A member that opens a file with a
damaged mark brings the record back. So every deletion must be of a record that existed.
"""

from collections import Counter
from contextlib import aclosing

from aetcd import rpc

from weightline.etcd import codec
from weightline.etcd.client import SLOW_CALL_S, Etcd, slices
from weightline.etcd.watch import CompactedError, GapError, watch

_EMPTY_REVISION = 1
_PATIENCE_S = 60.0


async def check_history(etcd: Etcd) -> None:
    """Raises DamagedError, and notes it in `etcd`. etcd does not let a learner do this."""
    with etcd.noting_damage():
        try:
            await _check(etcd)
        except GapError as first:
            # etcd may skip a revision by mistake, but skips the same again only if its number is damaged.
            try:
                await _check(etcd)
            except GapError as second:
                if second.gap == first.gap:
                    raise codec.DamagedError(b"the history after revision %d" % first.gap[0]) from None
                raise


async def _check(etcd: Etcd) -> None:
    try:
        await _check_since(etcd, _EMPTY_REVISION)
    except CompactedError as compacted:
        await _check_since(etcd, compacted.revision)


async def _check_since(etcd: Etcd, oldest: int) -> None:
    if (newest := (await etcd.status()).header.revision) <= oldest:
        return
    exists: dict[bytes, bool] = {}
    older: list[bytes] = []
    etcd.being_read[oldest] += 1
    try:
        async with aclosing(watch(etcd, oldest, _PATIENCE_S)) as revisions:
            async for revision, events in revisions:
                async for part in slices(events):
                    for event in part:
                        key, existed = event.kv.key, exists.get(event.kv.key)
                        if not event.type:
                            codec.check(key, event.kv.value)
                        elif existed is None:
                            older.append(key)
                        # A record's first version follows its absence, and any other event its presence.
                        if existed == (event.kv.version == 1):
                            raise codec.DamagedError(key)
                        exists[key] = not event.type
                if revision >= newest:
                    break
        await _check_existed(etcd, older, oldest)
    finally:
        etcd.being_read -= Counter([oldest])


async def _check_existed(etcd: Etcd, keys: list[bytes], revision: int) -> None:
    async for part in slices(keys):
        request = rpc.TxnRequest()
        for key in part:
            query = request.success.add().request_range
            query.key, query.revision, query.serializable, query.count_only = key, revision, True, True
        replies = (await etcd.call(etcd.kv.Txn, request, SLOW_CALL_S)).responses
        for key, reply in zip(part, replies, strict=True):
            if not reply.response_range.count:
                raise codec.DamagedError(key)
