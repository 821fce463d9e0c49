"""The two things that a feed can read from, a peer and the origin, behind one blocking interface."""

import asyncio
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from typing import Protocol

from weightline.records.plans import Peer
from weightline.transfer.station import Station
from weightline.transfer.stripes import Piece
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
_ANSWERS = (memoryview, Note)
Reply = tuple[memoryview | Note | None, float]
"""The piece, a note that it is still to come, or None if it will not; and the source's time starved."""


class Source(Protocol):
    def window_bytes(self, bytes_per_s: float) -> float:
        """How far ahead to ask, at that rate."""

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

    MEMORY_BYTES = 96 * MIB
    """For all of an agent's reads together."""

    def __init__(self, station: Station) -> None:
        self._station = station
        self._reads: deque[Future[memoryview]] = deque()
        self._unread = memoryview(b"")
        self._aborted: Future[memoryview] = Future()
        station.origin_readers.add(self)

    def window_bytes(self, bytes_per_s: float) -> float:
        return min(bytes_per_s * 0.4, self.MEMORY_BYTES / len(self._station.origin_readers))

    def ask(self, pieces: Sequence[Piece], window_bytes: float, awaited: bool) -> None:
        for run in runs(pieces, min(window_bytes / 4, 8 * MIB)):
            self._reads.append(asyncio.run_coroutine_threadsafe(self._read(run), self._station.loop))

    def receive(self, piece: Piece) -> Reply:
        if not self._unread:
            wait((self._reads[0], self._aborted), NOTE_S, FIRST_COMPLETED)
            if not self._reads[0].done():
                return Note(), 0.0
            self._unread = self._reads.popleft().result()
        data, self._unread = self._unread[: piece.size], self._unread[piece.size :]
        return data, 0.0

    def abort(self) -> None:
        if not self._aborted.done():
            self._aborted.set_result(memoryview(b""))

    def close(self) -> None:
        self._station.origin_readers.discard(self)
        for read in self._reads:
            read.cancel()

    async def _read(self, run: list[Piece]) -> memoryview:
        origin, file = self._station.origin, run[0].file.entry
        if run[0].chunk == CHUNK_LIST:
            return memoryview(await origin.chunk_list(file))
        offset, length = run[0].chunk * file.chunk_bytes, sum(piece.size for piece in run)
        return memoryview(b"".join([part async for part in origin.read(file, offset, length)]))
