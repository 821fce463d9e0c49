"""Making sure that a member which reopens its disk has applied all of its log.

etcd's file says how much of the log is in it, and that number has no checksum. If it is too high, the member
skips entries but goes on voting, and then answers from another state than the others.
"""

import logging
import mmap
import os
import struct
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from aetcd import rpc
from google.protobuf.message import DecodeError

from weightline.etcd import codec, staging
from weightline.etcd.client import SLOW_CALL_S, Etcd
from weightline.etcd.supervisor import wal

_PAGE_HEADER = _ELEMENT = _BUCKET_HEADER = 16
_BRANCH = 1
log = logging.getLogger(__name__)


class _Commit(NamedTuple):
    """A transaction that was to replace the fence."""

    old: bytes
    new: bytes
    waits_for_staged: bool


class _Alarm(NamedTuple):
    member: int
    is_raised: bool


Steps = Sequence[_Commit | _Alarm]
"""What the end of a log says of the fence."""


def prepare(copy: Path, tail: wal.Tail) -> Steps:
    """Blocks. Call it once the log has every entry that counts, and give the result to `check_applied`."""
    _limit_to_log(copy, tail)
    return _steps_in(tail)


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


def _steps_in(tail: wal.Tail) -> Steps:
    steps: list[_Commit | _Alarm] = []
    for entry in reversed(tail.entries):
        try:
            request = wal.decode(wal.request_in(entry))[1]
            transaction = rpc.TxnRequest.FromString(bytes(request.get(wal.TRANSACTION_FIELD, b"")))
            alarm = rpc.AlarmRequest.FromString(bytes(request.get(wal.ALARM_FIELD, b"")))
        except (IndexError, DecodeError):
            break
        compared = {each.key: each.value for each in transaction.compare}
        if compared.keys() == {staging.MARKER_KEY}:
            break  # A leftover staged commit was dropped here, and may have failed the earlier ones.
        if alarm.action != rpc.AlarmRequest.GET:
            steps.append(_Alarm(alarm.memberID, alarm.action == rpc.AlarmRequest.ACTIVATE))
        for put in (each.request_put for each in transaction.success):
            if put.key == codec.FENCE_KEY and (old := compared.get(codec.FENCE_KEY)) is not None:
                steps.append(_Commit(old, put.value, staging.MARKER_KEY in compared))
    return steps[::-1]


def _replaced_fences(steps: Steps, alarmed: set[int], is_staged: bool) -> Iterator[bytes]:
    """The fences that a member cannot have once it has applied these steps. `alarmed` holds after them.

    No fence comes back. A commit leaves the fence that it expects only while some member's alarm of a full
    quota is raised, or while it must wait for a staged commit.
    """
    expected = {step.old for step in steps if isinstance(step, _Commit)}
    unsure = {step.member for step in steps if isinstance(step, _Alarm)}
    raised, written = alarmed - unsure, set[bytes]()
    for step in steps:
        if isinstance(step, _Alarm):
            unsure.discard(step.member)
            raised = raised | {step.member} if step.is_raised else raised - {step.member}
            continue
        # Only a committed fence is ever expected, so no alarm was raised then. A retry proves nothing.
        if step.new in expected and step.old in written and step.new not in written:
            unsure.clear()
        written.add(step.new)
        if step.new in expected or not (raised or unsure or (is_staged and step.waits_for_staged)):
            yield step.old


async def check_applied(etcd: Etcd, steps: Steps) -> None:
    """Raises DamagedError, and notes it in `etcd`, if the member has skipped one of those commits."""
    await etcd.flush(SLOW_CALL_S)
    request = rpc.AlarmRequest(action=rpc.AlarmRequest.GET)
    alarmed = {
        each.memberID for each in (await etcd.call(etcd.maintenance.Alarm, request, SLOW_CALL_S)).alarms
    }
    is_staged = await etcd.get(staging.MARKER_KEY) is not None
    if await etcd.get(codec.FENCE_KEY) in set(_replaced_fences(steps, alarmed, is_staged)):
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
