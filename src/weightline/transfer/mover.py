"""Keeping count of what a stripe's native threads store. It decides nothing."""

import time
from collections import deque
from collections.abc import Sequence

from weightline.transfer.context import TransferContext
from weightline.transfer.copy import ArrivingCopy
from weightline.transfer.intake import Crew, Halt, Intake, Job, Outcome
from weightline.transfer.pump import Flow
from weightline.transfer.stripe_events import Received
from weightline.transfer.stripes import Piece
from weightline.transfer.wire import CHUNK_LIST, KEEPALIVE_S

RUN_S = 0.05
"""After this long, any piece ends a wait for a whole run, in case the source has slowed down."""


class Mover:
    """The jobs and threads of one open source. It must be closed."""

    def __init__(self, context: TransferContext, copy: ArrivingCopy, rack: str | None) -> None:
        """The source's rack is None for the origin."""
        self._context = context
        self._copy = copy
        self._crew = Crew(context, rack)
        self._intakes: list[Intake] = []
        self._jobs: deque[Job] = deque()
        self.wake = self._crew.wake
        self.run = 0, RUN_S
        """The bytes that `collect` waits for, and the time after which any piece will do."""

    def start_intake(self, flow: Flow | None) -> Intake:
        self._intakes.append(intake := Intake(self._crew, flow))
        return intake

    def stop_intake(self, intake: Intake) -> None:
        self._intakes.remove(intake)
        intake.stop()

    def new_job(self, pieces: Sequence[Piece], may_lack: bool = False) -> Job:
        """Make jobs in the order of asking, and give each to an intake. It may wait for room on the disk."""
        self._jobs.append(job := Job(pieces, may_lack))
        self._context.take_blocks(job.plain_bytes())
        return job

    def collect(self, most_bytes: int) -> Received:
        """Waits a short while for a run to be stored. Raises OSError for this machine's disk."""
        began_at, longest_s = time.monotonic(), max(KEEPALIVE_S, self.run[1] + RUN_S)
        counts = self._crew.wait(min(self.run[0], most_bytes), self.run[1], longest_s)
        tally = Received(
            # Any more than that was this machine's own pause.
            waited_s=max(min(time.monotonic() - began_at, longest_s) - counts.own_s, 0.0),
            starved_s=counts.starved_s,
            busy_s=counts.busy_s,
            disk_s=counts.disk_s,
            forwarded=bool(counts.forwarded),
        )
        for intake in self._intakes:
            if intake.halt == Halt.UNWRITTEN:
                intake.mend_write()
        while self._jobs and self._report(self._jobs[0], tally):
            self._end(self._jobs.popleft())
        return tally

    def close(self) -> None:
        """Shut the connections down first. Pieces that were stored out of turn are kept."""
        while self._intakes:
            self._intakes.pop().stop()
        while self._jobs:
            self._hold(self._jobs[0])
            self._end(self._jobs.popleft())

    def _report(self, job: Job, tally: Received) -> bool:
        """Adds the job's news to the tally, and returns whether it has been answered in full."""
        outcome = job.outcome  # Read first, since the count is final only after it.
        self._hold(job)
        wire_bytes = job.wire_bytes
        tally.kept += [True] * (job.held - job.reported) + [False] * (outcome == Outcome.LACKING)
        tally.wire_bytes += wire_bytes - job.reported_wire_bytes
        tally.wrong = outcome == Outcome.WRONG
        job.reported, job.reported_wire_bytes = job.held, wire_bytes
        return outcome in (Outcome.STORED, Outcome.LACKING)

    def _hold(self, job: Job) -> None:
        first, before, job.held = job.pieces[0], job.held, job.stored
        if job.held > before and first.chunk == CHUNK_LIST:
            self._copy.learn(first.file, first.file.chunk_list_bytes())
        elif job.held > before:
            self._copy.hold(first.file, range(first.chunk + before, first.chunk + job.held))

    def _end(self, job: Job) -> None:
        job.leave_file()
        if unwritten_bytes := job.plain_bytes(job.held):
            self._context.take_blocks(-unwritten_bytes)
