"""Storing what a stripe's source delivers, and counting it. It decides nothing."""

import threading
import time
from collections.abc import Sequence

from weightline.common.chunks import Buffer
from weightline.transfer.chunks import Run
from weightline.transfer.context import TransferContext
from weightline.transfer.copy import ArrivingCopy
from weightline.transfer.native import Room, fastest
from weightline.transfer.pump import Flow
from weightline.transfer.source import Delivery, follows
from weightline.transfer.stripe_events import Received
from weightline.transfer.stripes import Piece
from weightline.transfer.wire import CHUNK_LIST

MOST_RUNS_PER_S = 800
LEAST_WAIT_MS = 10
"""The least time that a run waits for more chunks.

No chunk of a run is forwarded before the run ends, so the wait is short. It grows only to keep all stripes
together within MOST_RUNS_PER_S, which is what the interpreter can manage.
"""
SHORT_SLEEP_S = 0.1
"""A shorter pause is not worth making interruptible."""


class Mover:
    """Stores the deliveries of one connection. Raises OSError for this machine's disk.

    Nothing is written, and so nothing is forwarded, before it has passed its hash.
    """

    def __init__(
        self, context: TransferContext, copy: ArrivingCopy, rack: str | None, stop: threading.Event
    ) -> None:
        """The source's rack is None for the origin."""
        self._context = context
        self._copy = copy
        self._rack = rack
        self._stop = stop
        self._scratch = Room()

    def store(self, delivery: Delivery, asked: Sequence[Piece], run_bytes: int, tally: Received) -> None:
        """Adds the outcome to `tally`. It also stores a peer's next chunks, up to `run_bytes`."""
        tally.arrived_bytes += delivery.arrived_bytes
        tally.starved_s += delivery.starved_s
        tally.keepalive = delivery.keepalive
        answers, start = delivery.answers, 0
        while start < len(answers) and not tally.wrong:
            first, end = asked[start], start + 1
            if (data := answers[start]) is None:
                tally.kept.append(False)
            elif first.chunk == CHUNK_LIST:
                self._learn(first, data, tally)
            else:
                most = run_bytes // first.size if delivery.following else len(answers)
                while end < min(most, len(asked)) and follows(asked[end], asked[end - 1]):
                    end += 1
                arrived = [answer or b"" for answer in answers[start:end]]
                self._store_run(first, end - start, arrived, delivery.following, tally)
            start = end

    def _learn(self, piece: Piece, chunk_list: Buffer, tally: Received) -> None:
        self._context.inbound.reserve(len(chunk_list), piece.size, self._rack)
        tally.wrong = not piece.file.matches(CHUNK_LIST, chunk_list)
        if not tally.wrong:
            self._copy.learn(piece.file, bytes(chunk_list))
            tally.kept.append(True)
            tally.wire_bytes += piece.size

    def _store_run(
        self, first: Piece, count: int, arrived: Sequence[Buffer], flow: Flow | None, tally: Received
    ) -> None:
        file, began_at, total_bytes = first.file, time.monotonic(), flow.total_bytes if flow else 0
        run = Run(file.entry, first.chunk, count, fastest(), self._scratch)
        run.wait_ms = max(LEAST_WAIT_MS, len(self._context.inbound.readers) * 1000 // MOST_RUNS_PER_S)
        self._context.take_blocks(most_bytes := count * first.size)
        self._copy.store(file, run, arrived, flow)
        self._context.take_blocks(run.plain_bytes - most_bytes)
        tally.waited_s += (waited_s := run.waited_ns / 1e9)
        tally.disk_s += time.monotonic() - began_at - waited_s
        tally.arrived_bytes += flow.total_bytes - total_bytes if flow else 0
        tally.starved_s += run.starved_s
        tally.kept += [True] * run.chunks
        tally.wire_bytes += run.wire_bytes
        tally.wrong = bool(run.is_wrong)
        if run.chunks:
            self._sleep_until(self._context.inbound.reserve(run.wire_bytes, run.plain_bytes, self._rack))
            tally.forwarded |= self._context.served.is_awaited(file.entry.digest, first.chunk)
            self._copy.hold(file, range(first.chunk, first.chunk + run.chunks))
            self._context.cores.charge(run.thread_ns)

    def _sleep_until(self, due: float) -> None:
        if (delay := due - time.monotonic()) > SHORT_SLEEP_S:
            self._stop.wait(delay)
        elif delay > 0:
            time.sleep(delay)
