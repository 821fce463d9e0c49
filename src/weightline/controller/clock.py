"""A controller's clocks."""

import logging
import statistics
import time

TICK_S = 0.1
MAX_TICK_S = 0.25
STALL_S = 0.3
TOLERANCE_S = 2.0
CONVINCED_AFTER_S = 2.0
"""Readings that were held up on their way look like a slow clock, until fresh ones follow."""

log = logging.getLogger(__name__)


class Clock:
    def __init__(self) -> None:
        self._wall_offset = time.time() - time.monotonic()
        self._ticked_at = time.monotonic()
        self._others: dict[str, tuple[float, float]] = {}
        self._agreed_s = 0.0
        self.awake_s = 0.0
        """Stands still while this process is paused or starved, so that others are not blamed for it."""

    def now(self) -> float:
        """Unix time as most controllers have it. It jumps only in `agree`."""
        return self._wall_offset + time.monotonic()

    def wall(self) -> float:
        """Unix time as this machine has it."""
        return time.time()

    def tick(self) -> None:
        ticked_at = time.monotonic()
        self.awake_s += min(ticked_at - self._ticked_at, MAX_TICK_S)
        if (still_s := ticked_at - self._ticked_at - TICK_S) > STALL_S:
            log.warning("this controller stood still for %.1f s", still_s)
        self._ticked_at = ticked_at

    def hear(self, controller: str, wall: float, awake_s: float) -> None:
        self._others[controller] = awake_s - self.awake_s, wall - time.monotonic()

    def agree(self, at_once: bool) -> bool:
        """Jumps to the median of the controllers' clocks if that is far off, and says whether it did."""
        own = time.time() - time.monotonic()
        votes = [(0.0, own), *self._others.values()]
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
