"""A controller's two clocks."""

import time

TICK_S = 0.1
MAX_TICK_S = 0.25


class Clock:
    def __init__(self) -> None:
        self._wall_offset = time.time() - time.monotonic()
        self._ticked_at = time.monotonic()
        self.awake_s = 0.0
        """Stands still while this process is paused or starved, so that others are not blamed for it."""

    def now(self) -> float:
        """Unix time, without its jumps."""
        return self._wall_offset + time.monotonic()

    def tick(self) -> None:
        ticked_at = time.monotonic()
        self.awake_s += min(ticked_at - self._ticked_at, MAX_TICK_S)
        self._ticked_at = ticked_at
