"""A count of the catalog's keys, which shows that none has vanished.

A member that opens a file takes its keys from the records in it. If a damaged key has become that of a record
which was written later, the later one hides it, and every value that can still be read is sound.
"""

from collections.abc import AsyncIterator
from itertools import pairwise

from aetcd import rpc
from msgspec import msgpack

from weightline.etcd import codec
from weightline.etcd.client import SLOW_CALL_S, Etcd, UnavailableError, add_put
from weightline.records.base import Data

KEYS_A_COUNT = 250_000
"""etcd applies no write while it counts, so a large catalog is counted in slices."""


class _Census(Data):
    generation: int
    """A backup by 0.5.0 carries the census into another, whose revisions are not the same."""
    revision: int
    counts: dict[tuple[bytes, bytes], int]


async def take_census(etcd: Etcd, revision: int) -> None:
    """Call it before each compaction. Until then the history shows every record's key."""
    if not (generation := await _generation(etcd)):
        return
    stored = await etcd.get(codec.CENSUS_KEY)
    with etcd.noting_damage():
        cuts = {*codec.ALL_KEYS}.union(*(_decode(stored).counts if stored else ()))
    counts: dict[tuple[bytes, bytes], int] = {}
    for keys in pairwise(sorted(cuts)):
        async for (start, end), count in _slices(etcd, *keys, revision):
            if counts and count + counts[last := next(reversed(counts))] <= KEYS_A_COUNT:
                start, count = last[0], count + counts.pop(last)
            counts[start, end] = count
    census = _Census(generation, revision, counts)
    request = rpc.TxnRequest()
    add_put(request, codec.CENSUS_KEY, codec.seal(codec.CENSUS_KEY, census))
    await etcd.call(etcd.kv.Txn, request, SLOW_CALL_S)


async def _slices(
    etcd: Etcd, start: bytes, end: bytes, revision: int
) -> AsyncIterator[tuple[tuple[bytes, bytes], int]]:
    """Divides a range until no part has too many keys, and gives each part with its count."""
    left, depth = await _count(etcd, (start, end), revision), 0
    while left > KEYS_A_COUNT:
        until = min(end, codec.end_of_branch(start, depth)) if depth else end
        request = rpc.RangeRequest(
            key=start, range_end=until, revision=revision, limit=1, keys_only=True, serializable=True
        )
        reply = await etcd.call(etcd.kv.Range, request, SLOW_CALL_S)
        if reply.count > KEYS_A_COUNT:
            until, count, depth = reply.kvs[0].key, 0, depth + 1
        else:
            count, depth = reply.count, min(depth, len(until) - 1) - 1
        if until > start:
            yield (start, until), count
            start, left = until, left - count
    if start < end:
        yield (start, end), left


async def counted_at(etcd: Etcd) -> int:
    """The revision of the last census, or 0. A compaction beyond it leaves nothing to compare."""
    stored = await etcd.get(codec.CENSUS_KEY)
    return _decode(stored).revision if stored else 0


def _decode(stored: bytes) -> _Census:
    return msgpack.decode(codec.unseal(codec.CENSUS_KEY, stored), type=_Census)


async def check_keys_and_values(etcd: Etcd) -> None:
    """Raises DamagedError, and notes it in `etcd`."""
    async for _ in etcd.checked_pairs(0):
        pass
    await check_counts(etcd)


async def check_counts(etcd: Etcd) -> None:
    """The part of that check which a compaction without a census makes impossible."""
    with etcd.noting_damage():
        if stored := await etcd.get(codec.CENSUS_KEY):
            await _compare(etcd, _decode(stored))


async def _compare(etcd: Etcd, census: _Census) -> None:
    if census.generation != await _generation(etcd):
        return
    try:
        for keys, count in census.counts.items():
            if await _count(etcd, keys, census.revision) != count:
                raise codec.DamagedError(b"the keys at revision %d" % census.revision)
    except UnavailableError as error:
        # History that fills etcd's quota by itself has to go before a census can be written.
        if not error.is_compacted:
            raise


async def _count(etcd: Etcd, keys: tuple[bytes, bytes], revision: int) -> int:
    request = rpc.RangeRequest(
        key=keys[0], range_end=keys[1], revision=revision, count_only=True, serializable=True
    )
    return int((await etcd.call(etcd.kv.Range, request, SLOW_CALL_S)).count)


async def _generation(etcd: Etcd) -> int:
    """0 while a founder has yet to write the header."""
    stored = await etcd.get(codec.HEADER_KEY)
    return codec.decode_header(stored).generation if stored else 0
