"""Passing on chunks that a gateway does not have, so that it needs no room on its disk. Raises OSError.

It checks no hash, since the receiver does.
"""

import time
from collections import deque
from collections.abc import Mapping
from concurrent.futures import Future, wait

from msgspec.structs import replace

from weightline.common.chunks import HASH_BYTES
from weightline.records.manifests import FileEntry
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.transfer.context import TransferContext
from weightline.transfer.frames import Frame, Kind, ProtocolError
from weightline.transfer.stream import Stream
from weightline.transfer.upload import IDLE_S, next_message
from weightline.transfer.wire import (
    CHUNK_LIST,
    KEEPALIVE_S,
    MAX_MESSAGE_BYTES,
    ChunkRequest,
    Hello,
    Keepalive,
    frame_of,
)

ORIGIN_READS = 32
"""The most chunks that one visit has on their way from the origin."""
LOOK_S = 0.01
"""How often to look for further requests while a chunk is awaited."""


def relay(
    context: TransferContext, outer: Stream, files: Mapping[str, FileEntry], inner: Stream, rack: str
) -> None:
    """From the machine at the other end of `inner`, which is in that rack."""
    outer.timeout_s = IDLE_S
    unanswered, most_bytes = 0, MAX_MESSAGE_BYTES
    while True:
        if (
            frame := outer.receive(MAX_MESSAGE_BYTES, 0)
            if unanswered
            else outer.receive_one(MAX_MESSAGE_BYTES)
        ):
            message = next_message(frame, files)
            if isinstance(message, Hello):
                message = replace(message, rack=context.config.rack)
            elif isinstance(message, ChunkRequest):
                file, unanswered = files[message.digest], unanswered + max(message.count, 0)
                most_bytes = max(most_bytes, file.chunk_bytes, _chunk_count(file) * HASH_BYTES)
            inner.send([frame_of(message)])
        elif frame := inner.receive(most_bytes, LOOK_S):
            unanswered -= frame.kind != Kind.MESSAGE
            _pass_on(context, outer, frame, rack)


def relay_origin(context: TransferContext, outer: Stream, files: Mapping[str, FileEntry]) -> None:
    """For a guest, which cannot read the origin itself."""
    outer.timeout_s = IDLE_S
    wanted: deque[tuple[FileEntry, int]] = deque()
    reads: deque[Future[bytes]] = deque()
    keepalive_at = 0.0
    try:
        while True:
            if not (wanted or reads):
                wanted += _pieces_in(outer.receive_one(MAX_MESSAGE_BYTES), files)
                keepalive_at = time.monotonic() + KEEPALIVE_S
            elif wanted and len(reads) < ORIGIN_READS:
                reads.append(context.origin_reader.submit(_read(context, *wanted.popleft())))
            elif not wanted and (frame := outer.receive(MAX_MESSAGE_BYTES, 0)):
                wanted += _pieces_in(frame, files)
            elif wait([reads[0]], LOOK_S).done:
                _pass_on(context, outer, Frame(Kind.PIECE, reads.popleft().result()), None)
                keepalive_at = time.monotonic() + KEEPALIVE_S
            elif time.monotonic() >= keepalive_at:
                outer.send([frame_of(Keepalive())])
                keepalive_at = time.monotonic() + KEEPALIVE_S
    except WeightlineError as error:
        reason = Reason(Code.ORIGIN_UNAVAILABLE, f"its gateway cannot read the origin ({error.reason.code})")
        outer.send([frame_of(Keepalive(reason=reason))])
    finally:
        for read in reads:
            read.cancel()


def _pieces_in(frame: Frame, files: Mapping[str, FileEntry]) -> list[tuple[FileEntry, int]]:
    if not isinstance(request := next_message(frame, files), ChunkRequest):
        return []
    file, end = files[request.digest], request.first + request.count
    if request.first < CHUNK_LIST or end > _chunk_count(file):
        raise ProtocolError("there is no such piece")
    return [(file, index) for index in range(request.first, end)]


async def _read(context: TransferContext, file: FileEntry, index: int) -> bytes:
    if index == CHUNK_LIST:
        return await context.origin.chunk_list(file)
    offset = index * file.chunk_bytes
    length = min(file.chunk_bytes, file.bytes - offset)
    return b"".join([buffer async for buffer in context.origin.read(file, offset, length, True)])


def _pass_on(context: TransferContext, outer: Stream, frame: Frame, from_rack: str | None) -> None:
    size = len(frame.body)
    due = max(context.inbound.reserve(size, 0, from_rack), context.outbound.reserve(size, 0, ""))
    time.sleep(max(due - time.monotonic(), 0))
    outer.send([frame])


def _chunk_count(file: FileEntry) -> int:
    return -(-file.bytes // file.chunk_bytes)
