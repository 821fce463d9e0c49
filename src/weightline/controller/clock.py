"""A controller's clocks."""

import logging
import math
import statistics
import time
from collections.abc import Callable
from typing import NamedTuple, Protocol

TICK_S = 0.1
MAX_TICK_S = 0.25
MIN_PACE = 0.1
"""However starved this controller is, a dead leader is noticed in ten times the usual time."""
MIN_LISTENING_PACE = 0.55
"""A silent machine is then noticed within 4 s, which leaves a second to commit that."""
MAX_LISTENING_TICK_S = 0.5
"""Well under the time that makes a machine late, since no heartbeat is read during one long wait."""
STRETCH_WINDOW_S = 2.0
STARVED_STRETCH = 3.0
"""Above this, the controller spends two thirds of its time waiting for a core."""
STALL_S = 0.3
TOLERANCE_S = 2.0
CONVINCED_AFTER_S = 2.0
DRIFT = 0.02
"""How fast the estimate of another controller's clock may fall, in seconds a second.

A reading that was delayed on its way looks like a slow clock, so a lower one is not believed at once.
"""

log = logging.getLogger(__name__)


class HostClocks(Protocol):
    """The machine's own two clocks, as the `time` module has them."""

    def time(self) -> float: ...

    def monotonic(self) -> float: ...


class _Reading(NamedTuple):
    head_start_s: float
    """How much longer than this controller the other has been running."""
    offset: float
    wall: float
    awake_s: float


class Clock:
    """Gives Unix time for stamping records, and three clocks that are never set, for timing."""

    def __init__(self, denied_s: Callable[[], float] = lambda: 0.0, host: HostClocks = time) -> None:
        """`denied_s` is how long this thread has waited for a core so far."""
        self._host = host
        self._read_denied_s = denied_s
        self._denied_s = denied_s()
        self._wall_offset = self._host.time() - self._host.monotonic()
        self._ticked_at = self._host.monotonic()
        self._others: dict[str, _Reading] = {}
        self._agreed_s = 0.0
        self._denied_share = 0.0
        self.awake_s = 0.0
        """Leaves out this process's pauses and waits for a core, so that others are not blamed for them."""
        self.listening_s = 0.0
        """Times machines' silence. It is like `awake_s`, but leaves out less while `hears_fleet`."""
        self.passed_on_s = -math.inf
        """What had reached this controller's host by that `listening_s` has since been read."""
        self.hears_fleet: Callable[[], bool] = lambda: False
        """Whether heartbeats get through in time, so that want of a core does not explain a late one."""

    def now(self) -> float:
        """Unix time as most controllers have it. It jumps only in `agree`."""
        return self._wall_offset + self._host.monotonic()

    def monotonic(self) -> float:
        return self._host.monotonic()

    def wall(self) -> float:
        """Unix time as this machine has it."""
        return self._host.time()

    @property
    def stretch(self) -> float:
        """How many times longer than usual everything has lately taken, for want of a core.

        Time limits are multiplied by it, because work that is given up and begun again costs twice.
        """
        return 1 / max(1 - self._denied_share, MIN_PACE)

    def tick(self) -> None:
        ticked_at = self._host.monotonic()
        gap_s, denied_s = ticked_at - self._ticked_at, self._read_denied_s()
        waited_s = min(denied_s - self._denied_s, gap_s)
        awake_s = min(max(gap_s - waited_s, MIN_PACE * gap_s), MAX_TICK_S)
        self.awake_s += awake_s
        counted_s = min(MIN_LISTENING_PACE * waited_s, MAX_LISTENING_TICK_S) if self.hears_fleet() else 0.0
        self.listening_s += max(awake_s, counted_s)
        weight = gap_s / (gap_s + STRETCH_WINDOW_S)
        share = waited_s / gap_s if gap_s else 0.0
        self._denied_share += weight * (share - self._denied_share)
        if (still_s := gap_s - TICK_S) > STALL_S:
            log.warning("this controller stood still for %.1f s", still_s)
        self._ticked_at, self._denied_s = ticked_at, denied_s

    def hear(self, controller: str, wall: float, awake_s: float) -> None:
        offset, last = wall - self._host.monotonic(), self._others.get(controller)
        # Its two clocks tell whether it was set back, whatever became of the reading on its way.
        if last and 0 <= (elapsed_s := awake_s - last.awake_s) <= wall - last.wall + TOLERANCE_S / 2:
            offset = max(offset, last.offset - DRIFT * elapsed_s)
        self._others[controller] = _Reading(awake_s - self.awake_s, offset, wall, awake_s)

    def agree(self, at_once: bool) -> bool:
        """Jumps to the median of the controllers' clocks if that is far off, and says whether it did."""
        own = self._host.time() - self._host.monotonic()
        votes = [(0.0, own), *((other.head_start_s, other.offset) for other in self._others.values())]
        if len(votes) % 2 == 0:
            # The longest-running controller breaks a tie.
            votes.append(max(votes))
        median = statistics.median(offset for _, offset in votes)
        if abs(median - self._wall_offset) <= TOLERANCE_S:
            self._agreed_s = self.awake_s
        elif at_once or self.awake_s - self._agreed_s > CONVINCED_AFTER_S:
            self._wall_offset = own if abs(median - own) <= TOLERANCE_S / 2 else median
            return True
        return False
