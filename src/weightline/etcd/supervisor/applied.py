"""Making sure that a member which reopens its disk has applied all of its log.

etcd's file says how much of the log is in it, and that number has no checksum. If it is too high, the member
skips entries but goes on voting, and then answers from another state than the others.
"""

import logging
import mmap
import os
import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from aetcd import rpc
from google.protobuf.message import DecodeError

from weightline.etcd import codec, staging
from weightline.etcd.client import SLOW_CALL_S, Etcd
from weightline.etcd.supervisor import wal
from weightline.etcd.supervisor.upkeep import is_full

_PAGE_HEADER = _ELEMENT = _BUCKET_HEADER = 16
_BRANCH = 1
log = logging.getLogger(__name__)


def prepare(copy: Path, tail: wal.Tail) -> frozenset[bytes]:
    """Blocks. Call it once the log has every entry that counts, and give the result to `check_applied`."""
    _limit_to_log(copy, tail)
    return _replaced_fences(tail)


def _limit_to_log(copy: Path, tail: wal.Tail) -> None:
    """No entry that is still to come is skipped then. A file that cannot be parsed is left to etcd."""
    with (
        suppress(FileNotFoundError, ValueError, KeyError, struct.error, OverflowError, RecursionError),
        open(copy / "member/snap/db", "r+b") as file,
    ):
        with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
            at = _place_of_number(content)
            (applied,) = struct.unpack_from(">Q", content, at)
        if applied > tail.index:
            log.warning("etcd's file claims %d log entries of %d, which is corrected", applied, tail.index)
            file.seek(at)
            file.write(tail.index.to_bytes(8))
            file.flush()
            os.fsync(file.fileno())


def _replaced_fences(tail: wal.Tail) -> frozenset[bytes]:
    """The fences that the last commits in the log were to replace.

    Such a commit fails only if the fence is another already, and no fence comes back. It can also fail
    for want of room, or for a leftover staged commit, so none counts from before either was dealt with.
    """
    fences: set[bytes] = set()
    for entry in reversed(tail.entries):
        try:
            request = wal.decode(wal.request_in(entry))[1]
            transaction = rpc.TxnRequest.FromString(bytes(request.get(wal.TRANSACTION_FIELD, b"")))
        except (IndexError, DecodeError):
            break
        compared = {each.key: each.value for each in transaction.compare}
        if wal.ALARM_FIELD in request or compared.keys() == {staging.MARKER_KEY}:
            break
        if any(each.request_put.key == codec.FENCE_KEY for each in transaction.success):
            fences.add(compared.get(codec.FENCE_KEY, b""))
    return frozenset(fences)


async def check_applied(etcd: Etcd, replaced: frozenset[bytes]) -> None:
    """Raises DamagedError, and notes it in `etcd`, if the member has skipped one of those commits."""
    await etcd.flush(SLOW_CALL_S)
    if is_full(await etcd.status()) or await etcd.get(staging.MARKER_KEY):
        return
    if await etcd.get(codec.FENCE_KEY) in replaced:
        with etcd.noting_damage():
            raise codec.DamagedError(b"the count of applied log entries")


def _place_of_number(content: mmap.mmap) -> int:
    """The file is a bbolt database: two heads, each with a root and a serial number, and trees of buckets."""
    (page_bytes,) = struct.unpack_from("<I", content, 24)
    heads = (struct.unpack_from("<Q24xQ", content, at + 32) for at in (0, page_bytes))
    root, _ = max(heads, key=lambda head: head[1])
    bucket = dict(_leaves(content, root * page_bytes, page_bytes))[b"meta"]
    (page,) = struct.unpack_from("<Q", content, bucket)
    # A small bucket has no page of its own.
    return dict(_leaves(content, page * page_bytes or bucket + _BUCKET_HEADER, page_bytes))[
        b"consistent_index"
    ]


def _leaves(content: mmap.mmap, page: int, page_bytes: int) -> Iterator[tuple[bytes, int]]:
    """Each key under a page, and where its value is."""
    flags, count = struct.unpack_from("<HH", content, page + 8)
    for element in range(page + _PAGE_HEADER, page + _PAGE_HEADER + count * _ELEMENT, _ELEMENT):
        if flags & _BRANCH:
            (child,) = struct.unpack_from("<Q", content, element + 8)
            yield from _leaves(content, child * page_bytes, page_bytes)
        else:
            offset, size = struct.unpack_from("<II", content, element + 4)
            yield (
                content[element + offset : element + offset + min(size, page_bytes)],
                element + offset + size,
            )
