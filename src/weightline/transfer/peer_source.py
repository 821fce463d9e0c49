"""Reading a stripe from another agent."""

from collections.abc import Callable, Sequence
from itertools import islice

from weightline.records.plans import Peer
from weightline.transfer.context import TransferContext
from weightline.transfer.frames import Frame, Kind, ProtocolError, Scratch
from weightline.transfer.packing import unpack
from weightline.transfer.source import Answer, Delivery, runs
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
MAX_WINDOW_BYTES = 16 * 1024 * 1024


class PeerSource:
    """One connection to a peer. Raises OSError."""

    def __init__(
        self,
        context: TransferContext,
        peer: Peer,
        stripe: int,
        timeout_s: float,
        cancelled: Callable[[], bool],
    ) -> None:
        self._stripe = stripe
        self._codec = context.codec
        self._unpacked = Scratch()
        self._stream = context.streams.connect(peer, timeout_s, cancelled)
        try:
            if self._stream.peer.credential in context.revoked:
                raise PermissionError("its credential is revoked")
            self._stream.send(
                [frame_of(Hello(context.config.rack, self._codec.name if self._codec else None))]
            )
        except OSError:
            self.close()
            raise

    def window_bytes(self, bytes_per_s: float) -> float:
        return min(bytes_per_s * WINDOW_S, MAX_WINDOW_BYTES)

    def expect(self, bytes_per_s: float) -> None:
        if bytes_per_s:
            self._stream.limit_in_flight(bytes_per_s)

    def ask(self, pieces: Sequence[Piece], window_bytes: float, awaited: bool) -> None:
        # This peer was chosen for one stripe. For any other it may be waiting on us, so those must not block.
        requests = (
            ChunkRequest(
                run[0].file.entry.digest, run[0].chunk, len(run), awaited, run[0].stripe == self._stripe
            )
            for run in runs(pieces, window_bytes)
        )
        self._stream.send([*map(frame_of, requests)])

    def receive(self, asked: Sequence[Piece], run_bytes: int) -> Delivery:
        before = self._stream.received_bytes
        frames = self._stream.receive(max(asked[0].size, MAX_MESSAGE_BYTES), KEEPALIVE_S, run_bytes)
        replies, keepalive = [], None
        for frame in frames:
            if frame.kind != Kind.MESSAGE:
                replies.append(frame)
                keepalive = None
            elif isinstance(message := message_in(frame), Keepalive):
                keepalive = message
            else:
                raise ProtocolError(f"unexpected {message!r}")
        if len(replies) > len(asked):
            raise ProtocolError("it sent more than was asked for")
        answers = self._answers(replies, [*islice(asked, len(replies))])
        starved_s = sum(frame.starved_s for frame in frames)
        return Delivery(answers, self._stream.received_bytes - before, starved_s, keepalive)

    def complain(self, piece: Piece) -> None:
        self._stream.send([frame_of(Complaint(piece.file.entry.digest, piece.chunk))])

    def abort(self) -> None:
        self._stream.abort()

    def close(self) -> None:
        self._stream.close()

    def _answers(self, frames: list[Frame], pieces: list[Piece]) -> list[Answer]:
        answers, pairs = [], [*zip(frames, pieces, strict=True)]
        room = self._unpacked.take(
            sum(piece.size for frame, piece in pairs if frame.kind == Kind.PACKED_PIECE)
        )
        for frame, piece in pairs:
            size = len(frame.body)
            if frame.kind == Kind.PIECE and size == piece.size:
                answers.append(Answer(frame.body, size))
            elif frame.kind == Kind.PACKED_PIECE:
                answers.append(Answer(unpack(frame, self._codec, room[: piece.size]), size))
                room = room[piece.size :]
            elif frame.kind == Kind.NOT_AVAILABLE and piece.stripe != self._stripe:
                answers.append(Answer(None, 0))
            else:
                raise ProtocolError(f"unexpected frame of kind {frame.kind} and {size} bytes")
        return answers
