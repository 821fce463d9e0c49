"""The native threads that receive, check and write pieces. intake.h describes the fields."""

import ctypes
import time
from collections.abc import Sequence
from enum import IntEnum

from weightline.transfer.context import TransferContext
from weightline.transfer.descriptors import SPARE, is_shortage
from weightline.transfer.files import Place
from weightline.transfer.native import Shared, check, fastest, fields, library, pointer
from weightline.transfer.pump import Flow
from weightline.transfer.stripes import Piece


class Outcome(IntEnum):
    UNDER_WAY = 0
    STORED = 1
    LACKING = 2
    WRONG = 3


class Halt(IntEnum):
    RUNNING = 0
    OTHER_FRAME = 1
    UNWRITTEN = 2


class Job(Shared):
    """Neighbouring pieces that have been asked for."""

    _fields_ = [
        *fields("file"),
        ("place", Place),
        *fields("first count may_lack arrived arrived_bytes may_overtake stored wire_bytes outcome next"),
    ]
    stored: int
    wire_bytes: int
    outcome: int

    def __init__(self, pieces: Sequence[Piece], may_lack: bool = False) -> None:
        first = pieces[0]
        self._place = first.file.place()
        super().__init__(first.file.native.address, self._place, first.chunk, len(pieces), may_lack)
        self.pieces = pieces
        self.data: memoryview | None = None
        self.held = self.reported = self.reported_wire_bytes = 0
        """How far the copy, and the stripe's state machine, have been told."""

    def leave_file(self) -> None:
        """Call it once no intake works on it. The traceback of a failed read may keep a job for long."""
        del self._place

    def plain_bytes(self, first: int = 0) -> int:
        """Of the pieces from that one on."""
        count = len(self.pieces) - first
        return count and (count - 1) * self.pieces[0].size + self.pieces[-1].size


class Counts(ctypes.Structure):
    _fields_ = fields("plain_bytes forwarded", "starved_s own_s disk_s busy_s")


class Crew(Shared):
    """What the intakes of one source share. Make it on the thread that will wait."""

    _fields_ = [*fields("exchange link cores other_end instructions", "paid_s"), ("counted", Counts)]
    whole = "Crew"

    def __init__(self, context: TransferContext, rack: str | None) -> None:
        inbound = context.inbound
        shared = context.served.exchange.address, inbound.address, context.cores.cap.address
        super().__init__(*shared, inbound.other_end(rack), fastest(), time.thread_time())
        self._context = context
        library(keep_gil=True).crew_init(self.address)

    def wait(self, count: int, soon_s: float, longest_s: float) -> Counts:
        library().crew_wait(self.address, count, soon_s, longest_s)
        counts: Counts = self.counted
        return counts

    def wake(self) -> None:
        """Ends the wait in progress, or the next. Any thread may call it."""
        library(keep_gil=True).crew_wake(self.address)


class Intake(Shared):
    """One thread, and the connection that it reads if any. It must be stopped."""

    _fields_ = fields("crew flow halt error")
    whole = "Intake"
    halt: int

    def __init__(self, crew: Crew, flow: Flow | None) -> None:
        """Raises OSError if the system has no thread to give."""
        super().__init__(crew.address, flow.address if flow else 0)
        self._kept = crew, flow
        check(library().intake_start(self.address))

    def add(self, job: Job) -> None:
        library(keep_gil=True).intake_add(self.address, job.address)

    def fill(self, job: Job, data: memoryview, may_overtake: bool = False) -> None:
        job.data = data
        library(keep_gil=True).intake_fill(self.address, job.address, pointer(data), len(data), may_overtake)

    def resume(self) -> None:
        library(keep_gil=True).intake_resume(self.address)

    def mend_write(self) -> None:
        """Raises the failure of its write, unless that was a shortage which the spare descriptor cures."""
        try:
            check(self.error)
        except OSError as error:
            if not is_shortage(error):
                raise
        SPARE.run(lambda: check(library().intake_write(self.address)))
        self.resume()

    def stop(self) -> None:
        library().intake_stop(self.address)
