"""Reading a stripe from the origin."""

import asyncio
import time
from collections import deque
from collections.abc import Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import partial
from itertools import chain

from weightline.common.chunks import Buffer
from weightline.records.manifests import FileEntry
from weightline.records.reasons import Code, WeightlineError
from weightline.transfer.context import TransferContext
from weightline.transfer.source import Answer, Delivery, runs
from weightline.transfer.stripes import Piece
from weightline.transfer.throttle import Throttle
from weightline.transfer.wire import CHUNK_LIST, KEEPALIVE_S

MIB = 1024 * 1024
AHEAD_S = 0.8
"""How far ahead to read the origin: longer than a request takes through full queues."""
LOST_S = 30.0
"""The origin's client has shorter limits, but an answer for which it cannot start a thread never arrives."""


class OriginSource:
    """Keeps several ranges in flight, since each request to a bucket is slow. Raises WeightlineError."""

    def __init__(self, context: TransferContext) -> None:
        self._context = context
        self._unsent: deque[list[Piece]] = deque()
        self._reads: deque[tuple[Future[memoryview], int]] = deque()
        """Each with the bytes that it has booked, oldest first."""
        self._unread = memoryview(b"")
        self._unread_booked = self._received_bytes = 0
        self._arrived_bytes = self._reported_bytes = 0
        """What the event loop has read so far, and how much of that has been in a delivery."""
        self._opened_at = time.monotonic()
        self._ahead_bytes = 0.0
        """What arrives in AHEAD_S, whether or not there is room for it."""
        self._throttle = Throttle()
        self._aborted: Future[memoryview] = Future()
        context.read_ahead.readers.add(self)

    def window_bytes(self, bytes_per_s: float) -> float:
        if self._throttle.probing:
            self._opened_at = time.monotonic()
        # Ranges in flight tend to end together, which looks far faster than the link. Asking on that evidence
        # would leave nothing to forward for seconds, so the rate since the start decides.
        steady = self._received_bytes * AHEAD_S / max(time.monotonic() - self._opened_at, AHEAD_S)
        self._ahead_bytes = min(steady, 2 * AHEAD_S * bytes_per_s, 4 * self._throttle.in_flight_bytes)
        return min(self._ahead_bytes, self._context.read_ahead.share_bytes)

    def expect(self, bytes_per_s: float) -> None:
        # A bucket may answer quickly at first, but it has a long tail and bills each request.
        if not self._context.origin.bucket.is_object_storage:
            self._throttle.share_bytes_per_s = bytes_per_s

    def ask(self, pieces: Sequence[Piece], window_bytes: float, awaited: bool) -> None:
        # Where room and not the link limits the window, fewer and longer ranges fill it at less cost.
        quarter = max(window_bytes, self._ahead_bytes) / 4
        self._unsent += runs(pieces, min(quarter, window_bytes / 2, 8 * MIB))

    def receive(self, asked: Sequence[Piece], run_bytes: int) -> Delivery:
        if not self._unread:
            self._drop_unread()
        self._send_reads()
        if not self._unread:
            wait((self._reads[0][0], self._aborted), KEEPALIVE_S, FIRST_COMPLETED)
            if self._reads[0][0].done():
                read, self._unread_booked = self._reads.popleft()
                self._unread = read.result()
        answers: list[Answer] = []
        for piece in asked:
            run_bytes -= piece.size
            if not self._unread or (answers and run_bytes < 0):
                break
            answers.append(Answer(self._unread[: piece.size], piece.size))
            self._unread = self._unread[piece.size :]
            self._received_bytes += piece.size
        reported, self._reported_bytes = self._reported_bytes, self._arrived_bytes
        return Delivery(answers, self._reported_bytes - reported)

    def abort(self) -> None:
        if not self._aborted.done():
            self._aborted.set_result(memoryview(b""))

    def close(self) -> None:
        self._context.read_ahead.readers.discard(self)
        self._drop_unread()
        while self._reads:
            read, booked = self._reads.popleft()
            read.cancel()
            self._context.read_ahead.release(booked)

    def _drop_unread(self) -> None:
        self._context.read_ahead.release(self._unread_booked)
        self._unread, self._unread_booked = memoryview(b""), 0

    def _send_reads(self) -> None:
        while self._unsent:
            run = self._unsent[0]
            booked = self._context.read_ahead.book(sum(piece.size for piece in run))
            if not booked and (self._reads or self._unread):
                return
            self._unsent.popleft()
            # A stripe's thread is allowed one piece, so it gets on even while others have all the room.
            if not booked and len(run) > 1:
                self._unsent.appendleft(run[1:])
                run = run[:1]
            self._reads.append(
                (asyncio.run_coroutine_threadsafe(self._read(run), self._context.loop), booked)
            )

    async def _read(self, run: list[Piece]) -> memoryview:
        file = run[0].file.entry
        try:
            if run[0].chunk == CHUNK_LIST:
                async with asyncio.timeout(LOST_S):
                    chunk_list = await self._context.origin.chunk_list(file)
                self._arrived_bytes += len(chunk_list)
                return memoryview(chunk_list)
            offset, length = run[0].chunk * file.chunk_bytes, sum(piece.size for piece in run)
            parts = [*chain(*await self._throttle.read(offset, length, partial(self._read_range, file)))]
            return memoryview(parts[0] if len(parts) == 1 else b"".join(parts))
        except TimeoutError:
            raise WeightlineError(
                Code.ORIGIN_UNAVAILABLE, "a read of the origin was never answered"
            ) from None

    async def _read_range(self, file: FileEntry, offset: int, length: int) -> list[Buffer]:
        parts = []
        async with asyncio.timeout(LOST_S) as silence:
            # Only a range that may take long has to show that it is moving.
            async for part in self._context.origin.read(file, offset, length, length <= self._ahead_bytes):
                parts.append(part)
                self._arrived_bytes += len(part)
                silence.reschedule(asyncio.get_running_loop().time() + LOST_S)
        return parts
