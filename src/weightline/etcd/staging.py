"""Commits that are too large for one etcd transaction.

Such a commit is staged: its parts are first stored under `staged/`, where they change nothing. Writing the
marker then commits it. From there on anyone can finish it, one part a transaction, and no other commit is let
through until the last part has removed the marker. Images apply all the parts as one change.

Each step needs the one before it. So a member that skips any keeps its old fence, and is found out by that.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from aetcd import rpc
from msgspec import msgpack

from weightline.etcd import codec
from weightline.etcd.client import MAX_TRANSACTION_BYTES, SLOW_CALL_S, Etcd, UnavailableError, add_put
from weightline.records.base import Data
from weightline.records.limits import MAX_COMMIT_BYTES
from weightline.records.reasons import Code, WeightlineError

Write = tuple[bytes, bytes | None]
"""A key and its new value. None deletes it."""

PREFIX = b"staged/"
MARKER_KEY = PREFIX + b"committed"
_PART_BYTES = 2 * 1024 * 1024
_MAX_WRITE_BYTES = MAX_TRANSACTION_BYTES - 1024 * 1024
_OVERHEAD_BYTES = 24
"""What etcd's encoding adds to one write, at most."""


class _Marker(Data):
    parts: int
    fence: bytes | None
    """The fence that the commit replaces, as it is stored."""


def is_too_large(writes: Iterable[Write]) -> bool:
    return sum(map(_size, writes)) > MAX_COMMIT_BYTES


def check_fit(writes: Iterable[Write]) -> None:
    """Raises WeightlineError if one of them fits in no transaction, so that trying again would be in vain."""
    if (size := max(map(_size, writes))) > _MAX_WRITE_BYTES:
        message = f"this would make a record of {size:,} bytes; the limit is {_MAX_WRITE_BYTES:,}"
        raise WeightlineError(Code.TOO_LARGE, message)


def parts_of(writes: Iterable[Write]) -> Iterator[list[Write]]:
    """Splits writes into parts, in order.

    Only a part that is a single write can be larger than `_PART_BYTES`.
    """
    part: list[Write] = []
    total = 0
    for write in writes:
        size = _size(write)
        if part and total + size > _PART_BYTES:
            yield part
            part, total = [], 0
        part.append(write)
        total += size
    if part:
        yield part


def add_writes(transaction: Any, writes: Iterable[Write]) -> Any:
    for key, value in writes:
        if value is None:
            transaction.success.add().request_delete_range.key = key
        else:
            add_put(transaction, key, value)
    return transaction


def add_deletion_list(transaction: Any, writes: Iterable[Write]) -> Any:
    """Call it once for each transaction, before its writes. etcd's marks of deletions have no checksum."""
    if deleted := [key for key, value in writes if value is None]:
        add_put(transaction, codec.DELETIONS_KEY, codec.list_deletions(deleted))
    return transaction


def guarded(fence: bytes | None) -> Any:
    """An empty transaction that needs this fence, and no staged commit to be unfinished."""
    return rpc.TxnRequest(compare=[_holds(codec.FENCE_KEY, fence), _holds(MARKER_KEY, None)])


async def commit(etcd: Etcd, fence: bytes | None, writes: Sequence[Write]) -> None:
    """Applies all the writes or, if the fence is another, none. The last ones must replace the fence.

    Only the fence's holder may call this, since two commits that were staged at once would mix their parts.
    """
    staged = [(_part_key(index), part) for index, part in enumerate(parts_of(writes))]
    follows: list[Any] = []
    for key, content in [*staged, (MARKER_KEY, _Marker(len(staged), fence))]:
        request = add_writes(guarded(fence), [(key, codec.seal(key, content))])
        request.compare.extend(follows)
        if not (reply := await etcd.propose(etcd.kv.Txn, request, SLOW_CALL_S)).succeeded:
            break
        follows = [rpc.Compare(key=key, target=rpc.Compare.MOD, mod_revision=reply.header.revision)]
    await finish(etcd)


async def finish(etcd: Etcd) -> int:
    """Finishes a staged commit, if there is one. Returns a current revision that is not inside one."""
    while True:
        revision = await etcd.latest_revision(SLOW_CALL_S)
        if (stored := await etcd.get(MARKER_KEY, revision)) is None:
            return revision
        marker = msgpack.decode(codec.unseal(MARKER_KEY, stored), type=_Marker)
        if await etcd.get(codec.FENCE_KEY, revision) != marker.fence:
            # Release 0.3.0, which knew no marker, went on from this catalog. The parts would undo its work.
            request = add_clearing(rpc.TxnRequest(compare=[_holds(MARKER_KEY, stored)]))
            await etcd.propose(etcd.kv.Txn, request, SLOW_CALL_S)
            continue
        for index in range(marker.parts):
            if part := await etcd.get(_part_key(index), revision):
                await _apply(etcd, marker, index, part)
            elif index == marker.parts - 1:
                raise UnavailableError("a staged commit lacks its last part")


async def revision_outside(etcd: Etcd, revision: int) -> int:
    """The revision or, if that lies inside a staged commit, the last one before its marker."""
    if revision <= 1:
        return revision
    request = rpc.RangeRequest(key=MARKER_KEY, revision=revision, keys_only=True, serializable=True)
    markers = (await etcd.call(etcd.kv.Range, request)).kvs
    return int(markers[0].mod_revision) - 1 if markers else revision


async def _apply(etcd: Etcd, marker: _Marker, index: int, part: bytes) -> None:
    """Does nothing if another controller has applied this part already."""
    key, last = _part_key(index), index == marker.parts - 1
    turn = _holds(_part_key(index - 1), None) if index else _exists(_part_key(marker.parts - 1))
    request = rpc.TxnRequest(compare=[_holds(codec.FENCE_KEY, marker.fence), _exists(key), turn])
    writes = msgpack.decode(codec.unseal(key, part), type=list[Write])
    add_writes(add_deletion_list(request, writes), writes)
    await etcd.propose(
        etcd.kv.Txn, add_clearing(request) if last else add_writes(request, [(key, None)]), SLOW_CALL_S
    )


def add_clearing(transaction: Any) -> Any:
    """Makes the transaction delete all staged parts, also those of a commit that never got its marker."""
    deletion = transaction.success.add().request_delete_range
    deletion.key, deletion.range_end = codec.prefix_range(PREFIX)
    return transaction


def _holds(key: bytes, value: bytes | None) -> Any:
    if value is None:
        return rpc.Compare(key=key, target=rpc.Compare.VERSION, version=0)
    return rpc.Compare(key=key, target=rpc.Compare.VALUE, value=value)


def _exists(key: bytes) -> Any:
    return rpc.Compare(key=key, target=rpc.Compare.VERSION, result=rpc.Compare.GREATER, version=0)


def _part_key(index: int) -> bytes:
    return b"%s%08x" % (PREFIX, index)


def _size(write: Write) -> int:
    return len(write[0]) + len(write[1] or b"") + _OVERHEAD_BYTES
