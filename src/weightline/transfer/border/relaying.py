"""Passing on chunks that a gateway does not have, so that it needs no room on its disk. Raises OSError."""

import time
from collections import deque
from collections.abc import Callable, Mapping
from concurrent.futures import Future, wait

from msgspec.structs import replace

from weightline.records.crossings import LOST_AT_ORIGIN, ORIGIN_UNREAD
from weightline.records.manifests import FileEntry
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.transfer.border.checkpoint import Checkpoint, WrongChunk
from weightline.transfer.context import TransferContext
from weightline.transfer.frames import Frame, Kind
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
LINGER_S = 2.0
LOOK_S = 0.01
"""How often to look for further requests while a chunk is awaited."""


def relay(
    context: TransferContext, outer: Stream, files: Mapping[str, FileEntry], inner: Stream, rack: str
) -> None:
    """From the machine at the other end of `inner`, which is in that rack."""
    outer.timeout_s = IDLE_S
    checkpoint = Checkpoint(files)
    while True:
        if (
            frame := outer.receive(MAX_MESSAGE_BYTES, 0)
            if checkpoint.awaits_answers
            else outer.receive_one(MAX_MESSAGE_BYTES)
        ):
            match next_message(frame, files):
                case Hello() as hello:
                    inner.send([frame_of(replace(hello, rack=context.config.rack))])
                case ChunkRequest() as request:
                    inner.send([*map(frame_of, checkpoint.requests_for(request))])
                case message:
                    inner.send([frame_of(message)])
        elif frame := inner.receive(max(checkpoint.most_bytes, MAX_MESSAGE_BYTES), LOOK_S):
            _pass_on(context, outer, checkpoint.cleared(frame), rack)


def relay_origin(
    context: TransferContext, outer: Stream, files: Mapping[str, FileEntry], on_failure: Callable[[], None]
) -> None:
    """For a guest, which cannot read the origin itself."""
    outer.timeout_s = IDLE_S
    wanted: deque[tuple[FileEntry, int]] = deque()
    reads: deque[Future[bytes]] = deque()
    repeated: Future[bytes] | None = None
    checkpoint, keepalive_at = Checkpoint(files), 0.0
    try:
        while True:
            if not (wanted or reads):
                wanted += _pieces_in(outer.receive_one(MAX_MESSAGE_BYTES), files, checkpoint)
                keepalive_at = time.monotonic() + KEEPALIVE_S
            elif wanted and len(reads) < ORIGIN_READS:
                reads.append(context.origin_reader.submit(_read(context, *wanted.popleft())))
            elif not wanted and (frame := outer.receive(MAX_MESSAGE_BYTES, 0)):
                wanted += _pieces_in(frame, files, checkpoint)
            elif wait([reads[0]], LOOK_S).done:
                piece = Frame(Kind.PIECE, (read := reads.popleft()).result())
                try:
                    cleared = checkpoint.cleared(piece, can_ask_again=read is not repeated)
                except WrongChunk as wrong:
                    context.stores.doubt(*wrong.args)
                    reads.appendleft(repeated := context.origin_reader.submit(_read(context, *wrong.args)))
                    continue
                if cleared and len(cleared.body) < len(piece.body):
                    on_failure()
                    _tell_of_failure(outer, Code.ORIGIN_CHANGED)
                _pass_on(context, outer, cleared, None)
                keepalive_at = time.monotonic() + KEEPALIVE_S
            elif time.monotonic() >= keepalive_at:
                outer.send([frame_of(Keepalive())])
                keepalive_at = time.monotonic() + KEEPALIVE_S
    except WeightlineError as error:
        on_failure()
        _tell_of_failure(outer, error.reason.code)
        _linger(outer)
    finally:
        for read in reads:
            read.cancel()


def _tell_of_failure(outer: Stream, code: Code) -> None:
    """The code itself would send an agent of 0.7.0 to an origin that it does not have."""
    cause = LOST_AT_ORIGIN if code is Code.ORIGIN_CHANGED else ORIGIN_UNREAD
    reason = Reason(Code.ORIGIN_UNAVAILABLE, f"its gateway cannot read the origin ({code})", cause)
    outer.send([frame_of(Keepalive(reason=reason))])


def _linger(outer: Stream) -> None:
    """Hanging up before the visitor does could drop the last message."""
    until = time.monotonic() + LINGER_S
    while time.monotonic() < until:
        outer.receive(MAX_MESSAGE_BYTES, KEEPALIVE_S)


def _pieces_in(
    frame: Frame, files: Mapping[str, FileEntry], checkpoint: Checkpoint
) -> list[tuple[FileEntry, int]]:
    if not isinstance(request := next_message(frame, files), ChunkRequest):
        return []
    return [
        (files[each.digest], index)
        for each in checkpoint.requests_for(request)
        for index in range(each.first, each.first + each.count)
    ]


async def _read(context: TransferContext, file: FileEntry, index: int) -> bytes:
    if index == CHUNK_LIST:
        return await context.stores.chunk_list(file)
    offset = index * file.chunk_bytes
    length = min(file.chunk_bytes, file.bytes - offset)
    return b"".join([buffer async for buffer in context.stores.read(file, offset, length, True)])


def _pass_on(context: TransferContext, outer: Stream, frame: Frame | None, from_rack: str | None) -> None:
    if frame is None:
        return
    size = len(frame.body)
    due = max(context.inbound.reserve(size, 0, from_rack), context.outbound.reserve(size, 0, ""))
    time.sleep(max(due - time.monotonic(), 0))
    outer.send([frame])
