"""Checking the revisions that etcd has yet to compact.

etcd stores a deletion as a mark that names the key, and has no checksum. A member that opens a file with a
damaged mark brings the record back. So every deletion must be of a record that existed, and in the list that
its transaction wrote. Release 0.5.0 writes no such list.
"""

from collections import Counter
from contextlib import aclosing

from aetcd import rpc

from weightline.etcd import codec, staging
from weightline.etcd.client import SLOW_CALL_S, Etcd, slices
from weightline.etcd.watch import CompactedError, GapError, watch

_EMPTY_REVISION = 1
_PATIENCE_S = 60.0
_UNFRAGMENTED_BYTES = 512 * 1024 * 1024
"""etcd takes minutes to cut many small records into fragments, but a whole reply must fit in memory."""


async def check_history(etcd: Etcd, alone: bool = False) -> None:
    """Raises DamagedError, and notes it in `etcd`. etcd does not let a learner do this.

    `alone`: the member serves nobody yet, so a large reply may hold up its controller for a second.
    """
    with etcd.noting_damage():
        try:
            await _check(etcd, alone)
        except GapError as first:
            # etcd may skip a revision by mistake, but skips the same again only if its number is damaged.
            try:
                await _check(etcd, alone)
            except GapError as second:
                if second.gap == first.gap:
                    raise codec.DamagedError(b"the history after revision %d" % first.gap[0]) from None
                raise


async def _check(etcd: Etcd, alone: bool) -> None:
    try:
        await _check_since(etcd, _EMPTY_REVISION, alone)
    except CompactedError as compacted:
        await _check_since(etcd, compacted.revision, alone)


async def _check_since(etcd: Etcd, oldest: int, alone: bool) -> None:
    if (newest := (await etcd.status()).header.revision) <= oldest:
        return
    exists: dict[bytes, bool] = {}
    existed_before: dict[bytes, bool] = {}
    fragment = not alone or etcd.used_bytes > _UNFRAGMENTED_BYTES
    etcd.being_read[oldest] += 1
    try:
        async with aclosing(watch(etcd, oldest, _PATIENCE_S, fragment)) as revisions:
            async for revision, events in revisions:
                deleted: list[bytes] = []
                async for part in slices(events):
                    for event in part:
                        pair, is_put = event.kv, not event.type
                        # A record's first version follows its absence, and any other event its presence.
                        key, existed = pair.key, pair.version != 1
                        if is_put:
                            codec.check(key, pair.value)
                        elif not key.startswith(staging.PREFIX):
                            deleted.append(key)
                        if key not in exists and (not is_put or key.startswith(codec.LIVE_PREFIXES)):
                            existed_before[key] = existed
                        if exists.get(key, existed) != existed:
                            raise codec.DamagedError(key)
                        exists[key] = is_put
                if events[0].kv.key == codec.DELETIONS_KEY:
                    codec.check_deletions(deleted, events[0].kv.value)
                if revision >= newest:
                    break
        await _check_existed(etcd, existed_before, oldest)
    finally:
        etcd.being_read -= Counter([oldest])


async def _check_existed(etcd: Etcd, expected: dict[bytes, bool], revision: int) -> None:
    async for keys in slices(list(expected)):
        for part in staging.parts_of((key, None) for key in keys):
            request = rpc.TxnRequest()
            for key, _ in part:
                query = request.success.add().request_range
                query.key, query.revision, query.serializable, query.count_only = key, revision, True, True
            replies = (await etcd.call(etcd.kv.Txn, request, SLOW_CALL_S)).responses
            for (key, _), reply in zip(part, replies, strict=True):
                if bool(reply.response_range.count) != expected[key]:
                    raise codec.DamagedError(key)
