"""Moving one run of chunks from a source to peers and the disk: check, forward, write. It decides nothing."""

import threading
import time
from collections.abc import Sequence

from weightline.common.chunks import Buffer
from weightline.transfer.context import TransferContext
from weightline.transfer.copy import ArrivingCopy
from weightline.transfer.frames import Frame
from weightline.transfer.hashes import hash_each
from weightline.transfer.packing import Packer
from weightline.transfer.ring import KeptFrame
from weightline.transfer.source import Delivery, follows
from weightline.transfer.stripe_events import Received
from weightline.transfer.stripes import Piece
from weightline.transfer.wire import CHUNK_LIST

SHORT_SLEEP_S = 0.1
"""A shorter pause is not worth making interruptible."""


class Mover:
    """Stores what one stripe's source delivered. Raises OSError for this machine's disk."""

    def __init__(
        self, context: TransferContext, copy: ArrivingCopy, stripe: int, stop: threading.Event
    ) -> None:
        self._context = context
        self._copy = copy
        self._stripe = copy.version, stripe
        self._stop = stop
        self._packer = context.codec and Packer(context.codec)

    def store(
        self, delivery: Delivery, asked: Sequence[Piece], rack: str | None, waited_s: float
    ) -> Received:
        """Nothing is forwarded or written before it has passed its hash."""
        kept: list[bool] = []
        runs: list[tuple[Piece, list[Buffer]]] = []
        wire_bytes, disk_s, due, last, forwarded, wrong = 0, 0.0, 0.0, None, False, False
        hashes = hash_each([answer.data or b"" for answer in delivery.answers])
        for piece, answer, digest in zip(asked, delivery.answers, hashes, strict=False):
            if (data := answer.data) is None:
                kept.append(False)
                continue
            due = self._context.inbound.reserve(answer.wire_bytes, piece.size, rack)
            if not piece.file.has_hash(piece.chunk, digest):
                wrong = True
                break
            forwarded |= self._context.served.is_awaited(piece.file.entry.digest, piece.chunk)
            if piece.chunk == CHUNK_LIST:
                self._copy.learn(piece.file, bytes(data))
            elif last and follows(piece, last):
                runs[-1][1].append(data)
            else:
                runs.append((piece, [data]))
            kept.append(True)
            wire_bytes, last = wire_bytes + answer.wire_bytes, piece
        self._sleep_until(due)
        for first, chunks in runs:
            # A frame may go on as it came only if all of it has been verified.
            is_whole = len(chunks) == len(delivery.answers)
            self._forward(first, chunks, delivery.frame if is_whole else None)
            began_at = time.monotonic()
            self._copy.write(first.file, first.chunk, chunks)
            disk_s += time.monotonic() - began_at
        return Received(
            kept=kept,
            wrong=wrong,
            wire_bytes=wire_bytes,
            arrived_bytes=delivery.arrived_bytes,
            waited_s=waited_s,
            starved_s=delivery.starved_s,
            disk_s=disk_s,
            forwarded=forwarded,
            keepalive=delivery.keepalive,
        )

    def _forward(self, first: Piece, chunks: list[Buffer], frame: Frame | None) -> None:
        """Plain bytes from the origin are packed here, once for all the peers that follow this stripe."""
        ring, digest = self._context.ring, first.file.entry.digest
        if not ring.is_followed(self._stripe):
            return
        if frame is None and self._packer:
            frame = self._packer.pack(digest, chunks)
        if frame:
            is_packed = len(frame.body) < sum(map(len, chunks))
            ring.keep(self._stripe, kept := KeptFrame(first.chunk, frame, is_packed, first.file.in_ring))
            self._context.served.announce(digest, kept.chunks)

    def _sleep_until(self, due: float) -> None:
        if (delay := due - time.monotonic()) > SHORT_SLEEP_S:
            self._stop.wait(delay)
        elif delay > 0:
            time.sleep(delay)
