"""Moving one run of chunks from a source to the disk: receive, check, write. It decides nothing.

A run takes one turn at the GIL to be received and one to be written. Each chunk takes one to be decrypted
and one to be hashed.
"""

import threading
import time
from collections.abc import Sequence

from weightline.common.chunks import Buffer
from weightline.transfer.context import TransferContext
from weightline.transfer.copy import ArrivingCopy
from weightline.transfer.source import Delivery, follows
from weightline.transfer.stripe_events import Received
from weightline.transfer.stripes import Piece
from weightline.transfer.wire import CHUNK_LIST

SHORT_SLEEP_S = 0.1
"""A shorter pause is not worth making interruptible."""


class Mover:
    """Stores what a source delivered. Raises OSError for this machine's disk."""

    def __init__(self, context: TransferContext, copy: ArrivingCopy, stop: threading.Event) -> None:
        self._context = context
        self._copy = copy
        self._stop = stop

    def store(
        self, delivery: Delivery, asked: Sequence[Piece], rack: str | None, waited_s: float
    ) -> Received:
        """Nothing is written, and so nothing is forwarded, before it has passed its hash."""
        kept: list[bool] = []
        run: list[tuple[Piece, Buffer]] = []
        wire_bytes, disk_s, forwarded, wrong = 0, 0.0, False, False
        for piece, (data, size) in zip(asked, delivery.answers, strict=False):
            if data is None:
                kept.append(False)
                continue
            if run and not follows(piece, run[-1][0]):
                disk_s += self._write(run)
            due = self._context.inbound.reserve(size, piece.size, rack)
            if not piece.file.matches(piece.chunk, data):
                wrong = True
                break
            self._sleep_until(due)
            forwarded |= self._context.served.is_awaited(piece.file.entry.digest, piece.chunk)
            if piece.chunk == CHUNK_LIST:
                self._copy.learn(piece.file, bytes(data))
            else:
                run.append((piece, data))
            kept.append(True)
            wire_bytes += size
        if run:
            disk_s += self._write(run)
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

    def _write(self, run: list[tuple[Piece, Buffer]]) -> float:
        """Empties the run, and returns how long that took."""
        began_at, first = time.monotonic(), run[0][0]
        self._copy.write(first.file, first.chunk, [data for _, data in run])
        run.clear()
        return time.monotonic() - began_at

    def _sleep_until(self, due: float) -> None:
        if (delay := due - time.monotonic()) > SHORT_SLEEP_S:
            self._stop.wait(delay)
        elif delay > 0:
            time.sleep(delay)
