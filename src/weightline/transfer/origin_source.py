"""Reading a stripe from the origin, whatever kind it is."""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Sequence
from concurrent.futures import Future
from functools import partial
from itertools import chain
from statistics import median_high
from typing import NamedTuple

from weightline.common.chunks import Buffer
from weightline.net.pki.refusals import REFUSED
from weightline.origin.errors import Unauthorized
from weightline.origin.tasks import together
from weightline.records.manifests import FileEntry
from weightline.records.plans import TINY_BYTES
from weightline.records.reasons import Code, WeightlineError
from weightline.transfer.context import TransferContext
from weightline.transfer.copy import ArrivingCopy
from weightline.transfer.intake import Job, Outcome
from weightline.transfer.mover import RUN_S, Mover
from weightline.transfer.source import runs
from weightline.transfer.stripe_events import Received
from weightline.transfer.stripes import Piece
from weightline.transfer.wire import CHUNK_LIST

log = logging.getLogger(__name__)

RANGE_BYTES = 8 * 1024 * 1024
"""The longest range to ask for.

Longer ones would cost fewer requests, but at one connection's rate each would hold its memory longer.
"""
REQUESTS_PER_S = 100
"""Ranges grow to keep all stripes together near this. Each request takes many turns at the GIL."""
SCARCE_RANGES = 2
"""While the store refuses requests, a stripe asks for at least so many ranges, of the longest kind."""
FIRST_READS = 32
"""The most reads that all stripes have in flight until a range has arrived or the link proves fast.

The first ranges are small, and are received in pieces, which is costly.
"""
FAST_BYTES_PER_S = 100e6
"""From this rate on, each range is received in one buffer.

Even the smallest windows of all stripes then arrive within two seconds, so none has to show progress.
"""
AHEAD_S = (0.25, 2.0)
AHEAD_ANSWERS = 6
"""A stripe reads ahead by the time of so many answers, within AHEAD_S. That leaves time to ask twice."""
RANGE_S = 0.3
"""A range takes at most this long on one connection, or too few would be used where each is capped."""
SLOW_RANGE_S, AHEAD_RANGES, EVEN_RANGES = 0.25, 1.5, 8
"""If no range is quicker than this, a stripe reads ahead by so many ranges' time, and so many ranges more.

The second part is the same for all stripes, so they share a link evenly. A longer window would reach the
machines below in bursts.
"""
LEAST_SPAN_S = 0.05
PEAK_S = 1.0
"""LEAST_SPAN_S is the least time over which a rate is taken, and PEAK_S is how long the best one counts."""
PART_S = 0.03
LEAST_PART_BYTES = 64 * 1024
"""A paced request asks for PART_S of the rate, and at least this much.

It is small because its answer comes in a burst, which has to fit in the link's queue.
"""
PACED_AHEAD_S, PACED_AHEAD_ANSWERS = 0.3, 4
"""Paced requests that are unanswered cover at most that time, or so many of the quickest answers.

If the link gives less than the pace, each further request would open a connection and add to the losses.
"""
LONGEST_PAUSE_S = 0.5
"""The longest pause between paced requests.

A very low rate may come from a stall that waiting will not cure.
"""
QUEUE_ANSWERS, EASING_PER_S, MOST_EASING = 8, 2.0, 0.12
"""If the last answers were all late, a queue stands on the site's link, and the pace eases in proportion."""
OTHERS_PARTS = 0.75
"""For this share of its own time, a part may wait behind those of other stripes, which is no queue."""
LIST_BYTES_PER_S = 1e6
"""A chunk list comes in one piece, so it shows no progress. It has the time that it takes at this rate."""
LOST_S = 30.0
"""A read that shows no progress for this long counts as lost.

The origin's client has shorter limits, but an answer for which it cannot start a thread never arrives.
"""


class _Read(NamedTuple):
    """A run of pieces that has been asked for."""

    job: Job
    outcome: Future[None]
    booked_bytes: int
    sent_at: float
    received_before: int

    @property
    def excused_until(self) -> float:
        first = self.job.pieces[0]
        return self.sent_at + (first.size / LIST_BYTES_PER_S if first.chunk == CHUNK_LIST else 0.0)


class OriginSource:
    """Keeps as many ranges in flight as the link needs, and hands them to an intake. Raises WeightlineError.

    The origin's client hides its sockets, so their windows cannot be limited as a peer's are. On a link that
    others need too, the requests are paced instead, which works however long the origin takes to answer.
    """

    def __init__(self, context: TransferContext, copy: ArrivingCopy) -> None:
        self.mover = Mover(context, copy, None)
        self._intake = self.mover.start_intake(None)
        self._reader = reader = context.origin_reader
        self._inbound = context.inbound
        self._unsent: deque[Piece] = deque()
        self._window_bytes = 0.0
        self._reads: deque[_Read] = deque()
        self._received_bytes = 0
        self._arrived_bytes = self._reported_bytes = 0
        """What the reader's thread has read so far, and how much of that has been reported."""
        self._first_bytes_at = math.inf
        self._peak_bytes_per_s = self._peak_at = self._last_bytes_per_s = 0.0
        self._body_rates = deque[float](maxlen=32)
        self._answers_s, self._quickest_answer_s = deque[float](maxlen=QUEUE_ANSWERS), math.inf
        self._quickest_range_s = self._range_bytes = 0.0
        self._connection_bytes_per_s = math.inf
        self._ahead_bytes = 0.0
        """What the link carries in the time that it reads ahead, whether or not there is room for it."""
        self._paced_bytes_per_s = math.inf
        self._next_request_at = 0.0
        self._line = asyncio.Lock()
        self._parts_out: set[asyncio.Task[list[Buffer]]] = set()
        self._bytes_per_s = 0.0
        self._waited_at = -math.inf
        self._has_had_range = False
        reader.join(self.mover.wake)

    def window_bytes(self, bytes_per_s: float) -> float:
        """How far to read ahead, from the rate of delivery and, while it waits, the rate of arrivals.

        Delivery is in order, so it lags behind a rise. Arrivals do not, but they ignore a disk that is
        slower.
        """
        reader, self.mover.run = self._reader, (self._inbound.run_bytes(bytes_per_s), RUN_S)
        self._bytes_per_s = min(self._peak_bytes_per_s, reader.link_bytes_per_s)
        if time.monotonic() < self._waited_at + PEAK_S:
            self._bytes_per_s = max(self._bytes_per_s, reader.arriving_bytes_per_s / reader.source_count)
        answers_s = AHEAD_ANSWERS * reader.stores.origin.bucket.answer_s
        self._ahead_bytes = self._bytes_per_s * min(max(answers_s, AHEAD_S[0]), AHEAD_S[1])
        if (range_s := self._quickest_range_s) and range_s > SLOW_RANGE_S:
            # Such ranges end in batches, which inflate the peaks.
            in_flight_bytes = self._last_bytes_per_s * range_s
            self._ahead_bytes = AHEAD_RANGES * in_flight_bytes + EVEN_RANGES * self._range_bytes
        if self._are_requests_scarce:
            return min(max(self._ahead_bytes, SCARCE_RANGES * RANGE_BYTES), reader.share_bytes)
        if self._paced_bytes_per_s < math.inf:
            return min(
                max(self._ahead_bytes, self._paced_bytes_per_s * min(answers_s, PEAK_S)), reader.share_bytes
            )
        return min(self._ahead_bytes, reader.share_bytes)

    def expect(self, bytes_per_s: float) -> None:
        self._paced_bytes_per_s = bytes_per_s or math.inf

    @property
    def share_without_queue(self) -> float:
        """The share of a nominal rate that the link seems to carry."""
        late_s = min(self._answers_s.copy(), default=0.0) - self._quickest_answer_s
        usual_s = OTHERS_PARTS * max(PART_S, LEAST_PART_BYTES / self._paced_bytes_per_s)
        return 1 - min(max(late_s - usual_s, 0.0) * EASING_PER_S, MOST_EASING)

    def ask(self, pieces: Sequence[Piece], window_bytes: float, awaited: bool) -> None:
        self._unsent += pieces
        self._window_bytes = window_bytes
        self._send_reads()

    def attend(self, tally: Received) -> None:
        if tally.waited_s > tally.disk_s:
            self._waited_at = time.monotonic()
        for read in self._reads:
            if read.job.outcome:
                read.job.data = None
        while self._reads and self._reads[0].job.outcome == Outcome.STORED:
            read = self._reads.popleft()
            self._reader.release(read.booked_bytes)
            self._received_bytes += read.job.plain_bytes()
            self._measure(read)
        if self._reads and (now := time.monotonic()) < self._reads[0].excused_until:
            tally.starved_s, self._reader.heard_at = tally.waited_s, now
        reported, self._reported_bytes = self._reported_bytes, self._arrived_bytes
        tally.arrived_bytes = self._reported_bytes - reported
        if self._reads and (oldest := self._reads[0].outcome).done() and oldest.exception():
            self.mover.wake() if tally.kept or tally.wrong else oldest.result()

    def abort(self) -> None:
        self.mover.wake()

    def close(self) -> None:
        self.mover.close()
        used = self._received_bytes + sum(read.job.wire_bytes for read in self._reads)
        dropped = sum(read.job.plain_bytes(read.job.stored) for read in self._reads)
        repeated = self._reader.bodies.repeated_bytes + self._reader.stores.origin.bucket.repeated_bytes
        if used:
            counts = {"used": used, "dropped": dropped, "repeated_by_agent": repeated}
            log.info("stopped reading a stripe from the origin", extra={"bytes": counts})
        while self._reads:
            read = self._reads.popleft()
            read.outcome.cancel()
            self._reader.release(read.booked_bytes)
        self._reader.leave(self.mover.wake)

    @property
    def _bytes_per_request(self) -> float:
        """The size of range that gives REQUESTS_PER_S, if the other stripes are as fast as this one."""
        return self._bytes_per_s * self._reader.source_count / REQUESTS_PER_S

    @property
    def _are_requests_scarce(self) -> bool:
        return self._reader.stores.origin.bucket.limit.is_scarce

    def _measure(self, read: _Read) -> None:
        """Measures the rate from all that was delivered while this read was in flight.

        That way, ranges that end together do not inflate it.
        """
        now = time.monotonic()
        span_s = max(now - max(read.sent_at, self._first_bytes_at), LEAST_SPAN_S)
        bytes_per_s = (self._received_bytes - read.received_before) / span_s
        self._last_bytes_per_s = bytes_per_s * span_s / max(now - read.sent_at, span_s)
        if bytes_per_s > self._peak_bytes_per_s or now > self._peak_at + PEAK_S:
            self._peak_bytes_per_s, self._peak_at = bytes_per_s, now

    def _send_reads(self) -> None:
        while self._unsent:
            is_new = not (self._has_had_range or self._reader.arriving_bytes_per_s > FAST_BYTES_PER_S)
            if is_new and len(self._reads) > max(FIRST_READS / self._reader.source_count, 1):
                return
            run = self._next_range()
            booked = self._reader.book(sum(piece.size for piece in run))
            if not booked and self._reads:
                return
            # A stripe's thread is allowed one piece, so it gets on even while others have all the room.
            run = run if booked else run[:1]
            booked = booked or self._reader.book(run[0].size, is_owed=True)
            for _ in run:
                self._unsent.popleft()
            self._intake.add(job := self.mover.new_job(run))
            outcome = self._reader.submit(self._deliver(job))
            outcome.add_done_callback(self._wake_if_failed)
            self._reads.append(_Read(job, outcome, booked, time.monotonic(), self._received_bytes))

    def _wake_if_failed(self, outcome: Future[None]) -> None:
        if not outcome.cancelled() and outcome.exception():
            self.mover.wake()

    def _next_range(self) -> list[Piece]:
        """Neighbouring pieces are cut into equal ranges, since a short remainder costs a whole request."""
        window = self._window_bytes
        in_time_bytes = RANGE_S * self._connection_bytes_per_s
        aim_bytes = min(
            max(min(window / 8, in_time_bytes), min(self._bytes_per_request, window / 2)), RANGE_BYTES
        )
        aim_bytes = RANGE_BYTES if self._are_requests_scarce else aim_bytes
        if (file_bytes := self._unsent[0].file.entry.bytes) <= TINY_BYTES:
            aim_bytes = max(aim_bytes, file_bytes)
        near = next(runs(self._unsent, 3 * aim_bytes))
        ranges = max(round(len(near) * near[0].size / max(aim_bytes, 1)), 1)
        return near[: -(-len(near) // ranges)]

    async def _deliver(self, job: Job) -> None:
        try:
            data = await self._read(job.pieces)
        except WeightlineError as error:
            if error.reason.code is Code.ORIGIN_UNAVAILABLE:
                self._reader.refusal.begin(job.pieces[0].file.entry)
            raise
        if job.pieces[0].chunk != CHUNK_LIST:  # That may have come from memory.
            self._reader.refusal.end()
        # Peers below want the chunks in order, and on a slow link they would never make up a range's time.
        self._intake.fill(job, data, may_overtake=self._bytes_per_s > FAST_BYTES_PER_S)

    async def _read(self, run: Sequence[Piece]) -> memoryview:
        file = run[0].file.entry
        try:
            if run[0].chunk == CHUNK_LIST:
                async with asyncio.timeout(LOST_S):
                    chunk_list = await self._reader.chunk_list(file)
                self._arrived_bytes += len(chunk_list)
                return memoryview(chunk_list)
            offset, length = run[0].chunk * file.chunk_bytes, sum(piece.size for piece in run)
            if self._paced_bytes_per_s < math.inf:
                buffers = await self._read_paced(file, offset, length)
            else:
                buffers = await self._read_range(file, offset, length)
            return memoryview(buffers[0] if len(buffers) == 1 else b"".join(buffers))
        except Unauthorized:
            REFUSED.set()
            raise
        except TimeoutError:
            raise WeightlineError(
                Code.ORIGIN_UNAVAILABLE, "a read of the origin was never answered"
            ) from None

    async def _read_paced(self, file: FileEntry, offset: int, length: int) -> list[Buffer]:
        """In parts, each asked for when the rate allows. Earlier ranges go first."""
        parts: list[asyncio.Task[list[Buffer]]] = []
        try:
            async with self._line:
                while length and not any(part.done() and part.exception() for part in parts):
                    await self._await_room_for_part()
                    await asyncio.sleep(self._next_request_at - time.monotonic())
                    rate = self._paced_bytes_per_s
                    part_s = LONGEST_PAUSE_S if self._are_requests_scarce else PART_S
                    count = -(-length // max(round(length / max(rate * part_s, LEAST_PART_BYTES)), 1))
                    began_at = max(self._next_request_at, time.monotonic() - PART_S / 2)
                    self._next_request_at = began_at + min(count / rate, LONGEST_PAUSE_S)
                    parts.append(asyncio.create_task(self._read_range(file, offset, count)))
                    self._parts_out.add(parts[-1])
                    parts[-1].add_done_callback(self._parts_out.discard)
                    offset, length = offset + count, length - count
            await together(*parts)
            return [*chain(*(part.result() for part in parts))]
        finally:
            for part in parts:
                part.cancel()

    async def _await_room_for_part(self) -> None:
        ahead_s = max(
            PACED_AHEAD_S,
            2 * self._quickest_range_s,
            PACED_AHEAD_ANSWERS * self._reader.stores.origin.bucket.quickest_answer_s,
        )
        while len(self._parts_out) >= ahead_s / PART_S:
            await asyncio.wait(self._parts_out, return_when=asyncio.FIRST_COMPLETED)

    async def _read_range(self, file: FileEntry, offset: int, length: int) -> list[Buffer]:
        return await self._reader.bodies.first(partial(self._request, file, offset, length), length)

    async def _request(self, file: FileEntry, offset: int, length: int) -> list[Buffer]:
        buffers, heads, asked_at = [], list[float](), time.monotonic()

        def on_head() -> None:
            heads.append(time.monotonic())
            self._reader.heard_at = heads[-1]

        # Only a range that may take long has to show that it is moving. Others come in one buffer.
        at_once = length <= self._ahead_bytes or self._reader.arriving_bytes_per_s > FAST_BYTES_PER_S
        async with asyncio.timeout(LOST_S) as silence:
            async for buffer in self._reader.stores.read(file, offset, length, at_once, on_head):
                buffers.append(buffer)
                self._arrived_bytes += len(buffer)
                self._reader.heard_at = now = time.monotonic()
                self._first_bytes_at = min(self._first_bytes_at, now)
                if not at_once:
                    silence.reschedule(asyncio.get_running_loop().time() + LOST_S)
        self._has_had_range = True
        self._reader.note_arrival(length, heads[0])
        self._answers_s.append(heads[0] - asked_at)
        self._quickest_answer_s = min(self._quickest_answer_s, self._answers_s[-1])
        if length >= file.chunk_bytes:
            now = time.monotonic()
            if now - asked_at < (self._quickest_range_s or math.inf):
                self._quickest_range_s, self._range_bytes = now - asked_at, length
            self._body_rates.append(length / max(now - heads[0], 1e-6))
            # Not the best, since a head that is noticed late makes its body look fast.
            self._connection_bytes_per_s = median_high(self._body_rates)
        return buffers
