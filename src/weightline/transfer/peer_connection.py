"""One connection on which this machine reads from another."""

from collections import deque
from collections.abc import Callable

from msgspec.structs import replace

from weightline.records.plans import Peer
from weightline.transfer.context import TransferContext
from weightline.transfer.frames import ProtocolError
from weightline.transfer.intake import Halt, Intake, Job
from weightline.transfer.stripe_events import Received
from weightline.transfer.wire import MAX_MESSAGE_BYTES, ChunkRequest, Hello, Keepalive, frame_of, message_in


class PeerConnection:
    """Raises OSError."""

    intake: Intake
    """The thread that receives from it."""

    def __init__(
        self,
        context: TransferContext,
        peer: Peer,
        version: str,
        timeout_s: float,
        cancelled: Callable[[], bool],
    ) -> None:
        self.stream = context.streams.connect(
            peer, timeout_s, cancelled, context.inbound.packet_bytes, version
        )
        self._jobs: deque[Job] = deque()
        self._asked_pieces = self._reported_bytes = 0
        self._last: ChunkRequest | None = None
        self._open = context.source_streams
        # Listed before the check, so that no revocation falls between the two.
        self._open.add(self.stream)
        try:
            if self.stream.peer.credential in context.revoked:
                raise PermissionError("its credential is revoked")
            self.stream.send([frame_of(Hello(context.config.rack, context.encodings))])
        except OSError:
            self.close()
            raise

    def unanswered_pieces(self) -> int:
        while self._jobs and self._jobs[0].outcome:
            self._asked_pieces -= len(self._jobs.popleft().pieces)
        return self._asked_pieces - (self._jobs[0].stored if self._jobs else 0)

    def queue(self, request: ChunkRequest, job: Job) -> None:
        """The request goes with the stream's next flush."""
        self._queue(request)
        self._jobs.append(job)
        self._asked_pieces += len(job.pieces)
        self.intake.add(job)

    def hurry(self) -> None:
        """Tells the peer, with the next flush, that a start now waits for all that has been asked."""
        if self._last and not self._last.awaited:
            self._queue(replace(self._last, count=0, awaited=True))

    def attend(self, tally: Received) -> None:
        """Takes any frame that the intake has left, but only once the pieces before it have been reported."""
        if self.intake.halt == Halt.OTHER_FRAME and not (tally.kept or tally.wrong):
            frame = self.stream.receive(MAX_MESSAGE_BYTES, 0)
            if frame is None or not isinstance(message := message_in(frame), Keepalive):
                raise ProtocolError("unexpected message")
            tally.keepalive = message
            tally.starved_s += frame.starved_s
            self.intake.resume()
        reported, self._reported_bytes = self._reported_bytes, self.stream.received_bytes
        tally.arrived_bytes += self._reported_bytes - reported

    def close(self) -> None:
        """Stop its intake first."""
        self._open.discard(self.stream)
        self._jobs.clear()
        self.stream.close()

    def _queue(self, request: ChunkRequest) -> None:
        self.stream.outflow.queue(frame_of(request))
        self._last = request
