"""The two things that a feed can read from, a peer and the origin, behind one blocking interface."""

import asyncio
import time
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import partial
from itertools import chain
from typing import Protocol

from weightline.chunks import Buffer
from weightline.records.manifests import FileEntry
from weightline.records.plans import Peer
from weightline.records.reasons import Code, WeightlineError
from weightline.transfer.station import Station
from weightline.transfer.stripes import Piece
from weightline.transfer.throttle import Throttle
from weightline.transfer.wire import (
    CHUNK_LIST,
    NOTE_S,
    Complaint,
    Hello,
    Note,
    ProtocolError,
    Terms,
    Want,
    Wire,
)

MIB = 1024 * 1024
AHEAD_S = 0.8
"""How far ahead to read the origin: longer than a request takes through full queues."""
LOST_S = 30.0
"""The origin's client has shorter limits, but an answer for which it cannot start a thread never arrives."""
_ANSWERS = (memoryview, Note)
Reply = tuple[memoryview | Note | None, float]
"""The piece, a note that it is still to come, or None if it will not; and the source's time starved."""


class Source(Protocol):
    def window_bytes(self, bytes_per_s: float) -> float:
        """How far ahead to ask, at that rate."""

    def expect(self, bytes_per_s: float) -> None:
        """Tells it its share of the link, ten times a second: 0 while that is unknown."""

    def ask(self, pieces: Sequence[Piece], window_bytes: float, awaited: bool) -> None: ...

    def receive(self, piece: Piece) -> Reply:
        """`piece` is the oldest that was asked for. The bytes are valid until the next call."""

    def abort(self) -> None:
        """From any thread."""

    def close(self) -> None: ...


def runs(pieces: Sequence[Piece], max_bytes: float) -> Iterator[list[Piece]]:
    """Groups neighbouring chunks."""
    run: list[Piece] = []
    for piece in pieces:
        if run:
            last = run[-1]
            follows = (piece.file, piece.stripe, piece.chunk - 1) == (last.file, last.stripe, last.chunk)
            if not follows or last.chunk == CHUNK_LIST or (len(run) + 1) * last.size > max_bytes:
                yield run
                run = []
        run.append(piece)
    if run:
        yield run


class PeerSource:
    """Raises OSError."""

    def __init__(self, station: Station, peer: Peer, stripe: int, timeout_s: float) -> None:
        self._stripe = stripe
        # A burst begins with thousands of handshakes at once, so they get longer.
        self._wire = wire = Wire(station.streams.connect(peer.address, 2 * timeout_s))
        plain = not station.config.encrypt_transfers
        try:
            if wire.stream.peer.credential in station.revoked:
                raise PermissionError("its credential is revoked")
            wire.send(Hello(station.config.rack, plain))
            if plain and wire.receive()[0] == Terms(plain=True):
                wire.stream.stop_encrypting()
            wire.stream.set_timeout(timeout_s)
        except OSError:
            self.close()
            raise

    def window_bytes(self, bytes_per_s: float) -> float:
        return min(bytes_per_s * 0.05, 16 * MIB)

    def expect(self, bytes_per_s: float) -> None:
        if bytes_per_s:
            self._wire.stream.limit_in_flight(bytes_per_s)

    def ask(self, pieces: Sequence[Piece], window_bytes: float, awaited: bool) -> None:
        # This peer was chosen for one stripe. For any other it may be waiting on us.
        wants = (
            Want(run[0].file.entry.digest, run[0].chunk, len(run), awaited, run[0].stripe == self._stripe)
            for run in runs(pieces, window_bytes)
        )
        self._wire.send(*wants)

    def receive(self, piece: Piece) -> Reply:
        reply, starved_s = self._wire.receive(piece.size)
        if isinstance(reply, _ANSWERS) or (reply is None and piece.stripe != self._stripe):
            return reply, starved_s
        raise ProtocolError(f"unexpected {reply!r}")

    def complain(self, piece: Piece) -> None:
        self._wire.send(Complaint(piece.file.entry.digest, piece.chunk))

    def abort(self) -> None:
        self._wire.stream.abort()

    def close(self) -> None:
        self._wire.stream.close()


class OriginSource:
    """Keeps several ranges in flight, since each request to a bucket is slow. Raises WeightlineError."""

    def __init__(self, station: Station) -> None:
        self._station = station
        self._unsent: deque[list[Piece]] = deque()
        self._reads: deque[tuple[Future[memoryview], int]] = deque()
        """Each with the bytes that it has booked, oldest first."""
        self._unread = memoryview(b"")
        self._unread_booked = self._received_bytes = 0
        self._opened_at = time.monotonic()
        self._ahead_bytes = 0.0
        """What arrives in AHEAD_S, whether or not there is room for it."""
        self._throttle = Throttle()
        self._aborted: Future[memoryview] = Future()
        station.read_ahead.readers.add(self)

    def window_bytes(self, bytes_per_s: float) -> float:
        if self._throttle.probing:
            self._opened_at = time.monotonic()
        # Ranges in flight tend to end together, which looks far faster than the link. Asking on that evidence
        # would leave nothing to forward for seconds, so the rate since the start decides.
        steady = self._received_bytes * AHEAD_S / max(time.monotonic() - self._opened_at, AHEAD_S)
        self._ahead_bytes = min(steady, 2 * AHEAD_S * bytes_per_s, 4 * self._throttle.in_flight_bytes)
        return min(self._ahead_bytes, self._station.read_ahead.share_bytes)

    def expect(self, bytes_per_s: float) -> None:
        # A bucket may answer quickly at first, but it has a long tail and bills each request.
        if not self._station.origin.bucket.is_object_storage:
            self._throttle.share_bytes_per_s = bytes_per_s

    def ask(self, pieces: Sequence[Piece], window_bytes: float, awaited: bool) -> None:
        # Where room and not the link limits the window, fewer and longer ranges fill it at less cost.
        quarter = max(window_bytes, self._ahead_bytes) / 4
        self._unsent += runs(pieces, min(quarter, window_bytes / 2, 8 * MIB))

    def receive(self, piece: Piece) -> Reply:
        if not self._unread:
            self._drop_unread()
        self._send_reads()
        if not self._unread:
            wait((self._reads[0][0], self._aborted), NOTE_S, FIRST_COMPLETED)
            if not self._reads[0][0].done():
                return Note(), 0.0
            read, self._unread_booked = self._reads.popleft()
            self._unread = read.result()
        data, self._unread = self._unread[: piece.size], self._unread[piece.size :]
        self._received_bytes += len(data)
        return data, 0.0

    def abort(self) -> None:
        if not self._aborted.done():
            self._aborted.set_result(memoryview(b""))

    def close(self) -> None:
        self._station.read_ahead.readers.discard(self)
        self._drop_unread()
        while self._reads:
            read, booked = self._reads.popleft()
            read.cancel()
            self._station.read_ahead.release(booked)

    def _drop_unread(self) -> None:
        self._station.read_ahead.release(self._unread_booked)
        self._unread, self._unread_booked = memoryview(b""), 0

    def _send_reads(self) -> None:
        while self._unsent:
            run = self._unsent[0]
            booked = self._station.read_ahead.book(sum(piece.size for piece in run))
            if not booked and (self._reads or self._unread):
                return
            self._unsent.popleft()
            # A feed's thread is allowed one piece, so it gets on even while others have all the room.
            if not booked and len(run) > 1:
                self._unsent.appendleft(run[1:])
                run = run[:1]
            self._reads.append(
                (asyncio.run_coroutine_threadsafe(self._read(run), self._station.loop), booked)
            )

    async def _read(self, run: list[Piece]) -> memoryview:
        file = run[0].file.entry
        try:
            if run[0].chunk == CHUNK_LIST:
                async with asyncio.timeout(LOST_S):
                    return memoryview(await self._station.origin.chunk_list(file))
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
            async for part in self._station.origin.read(file, offset, length, length <= self._ahead_bytes):
                parts.append(part)
                silence.reschedule(asyncio.get_running_loop().time() + LOST_S)
        return parts
