"""Reading a stripe from another agent."""

from collections.abc import Callable, Sequence

from weightline.records.plans import Peer
from weightline.transfer.context import TransferContext
from weightline.transfer.frames import Kind, ProtocolError
from weightline.transfer.source import Delivery, runs
from weightline.transfer.stripes import Piece
from weightline.transfer.wire import (
    KEEPALIVE_S,
    MAX_MESSAGE_BYTES,
    ChunkRequest,
    Complaint,
    Hello,
    Keepalive,
    frame_of,
    message_in,
)

WINDOW_S = 0.05
MAX_WINDOW_BYTES = 96 * 1024 * 1024
RUNS_IN_WINDOW = 4
ROUND_TRIPS_IN_WINDOW = 3
"""On a long path. With more than one, a rate that the window limits soon rises."""


class PeerSource:
    """One connection to a peer. Raises OSError."""

    def __init__(
        self,
        context: TransferContext,
        peer: Peer,
        version: str,
        stripe: int,
        timeout_s: float,
        cancelled: Callable[[], bool],
    ) -> None:
        self._stripe = stripe
        self._inbound = context.inbound
        self._run_bytes = 0
        self._stream = context.streams.connect(
            peer, timeout_s, cancelled, context.inbound.packet_bytes, version
        )
        self._open = context.source_streams
        # Listed before the check, so that no revocation falls between the two.
        self._open.add(self._stream)
        try:
            if self._stream.peer.credential in context.revoked:
                raise PermissionError("its credential is revoked")
            self._stream.send(
                [frame_of(Hello(context.config.rack, context.codec.name if context.codec else None))]
            )
        except OSError:
            self.close()
            raise

    def window_bytes(self, bytes_per_s: float) -> float:
        """How far ahead to ask at that rate. It also sets the size of the next runs."""
        self._run_bytes = self._inbound.run_bytes(bytes_per_s)
        near_bytes = min(max(bytes_per_s * WINDOW_S, RUNS_IN_WINDOW * self._run_bytes), MAX_WINDOW_BYTES)
        return near_bytes + bytes_per_s * ROUND_TRIPS_IN_WINDOW * self._stream.round_trip_s

    def expect(self, bytes_per_s: float) -> None:
        if bytes_per_s:
            self._stream.limit_in_flight(bytes_per_s)

    def ask(self, pieces: Sequence[Piece], window_bytes: float, awaited: bool) -> None:
        run_bytes, frames = self._run_bytes, []
        for run in runs(pieces, window_bytes):
            file, first = run[0].file.entry, run[0]
            # This peer was chosen for one stripe. For others it may be waiting on us, so they must not block.
            blocking = first.stripe == self._stripe
            longest = run_bytes if run_bytes >= 2 * file.chunk_bytes else 0
            frames.append(
                frame_of(ChunkRequest(file.digest, first.chunk, len(run), awaited, blocking, longest))
            )
        self._stream.send(frames)

    def receive(self, asked: Sequence[Piece], run_bytes: int) -> Delivery:
        """Receives one frame. The mover takes the chunks that follow it straight from the connection."""
        before = self._stream.received_bytes
        frame = self._stream.receive(max(asked[0].size, MAX_MESSAGE_BYTES), KEEPALIVE_S)
        arrived_bytes = self._stream.received_bytes - before
        if frame is None:
            return Delivery((), arrived_bytes)
        if frame.kind == Kind.MESSAGE:
            if not isinstance(message := message_in(frame), Keepalive):
                raise ProtocolError(f"unexpected {message!r}")
            return Delivery((), arrived_bytes, frame.starved_s, message)
        if frame.kind == Kind.NOT_AVAILABLE and asked[0].stripe != self._stripe:
            return Delivery([None], arrived_bytes, frame.starved_s)
        if frame.kind != Kind.PIECE or len(frame.body) > asked[0].size:
            raise ProtocolError(f"unexpected frame of kind {frame.kind} and {len(frame.body)} bytes")
        return Delivery([frame.body], arrived_bytes, frame.starved_s, None, self._stream.inflow())

    def complain(self, piece: Piece) -> None:
        self._stream.send([frame_of(Complaint(piece.file.entry.digest, piece.chunk))])

    def abort(self) -> None:
        self._stream.abort()

    def close(self) -> None:
        self._open.discard(self._stream)
        self._stream.close()
