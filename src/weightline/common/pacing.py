"""Keeping work that handles a whole state to a share of the event loop's time."""

import asyncio
import time
from collections.abc import Callable

FREE_S = 0.0005
"""Work that is as quick as this is never put off."""
LONGEST_REST_S = 0.25
SAVED_S = 0.5
"""How much idle time counts as rest for later runs, so that the steps of one request follow at once."""


class Paced:
    """Does its work when asked, but rests after a costly run, and then does it once for all who have asked.

    So a burst of N changes to a state of size N costs time in proportion to N, and not to its square.
    """

    def __init__(self, work: Callable[[], object], rest_ratio: float) -> None:
        self._work = work
        self._rest_ratio = rest_ratio
        self._rested_at = 0.0
        self._timer: asyncio.TimerHandle | None = None

    def soon(self) -> None:
        if self._timer is None:
            if (delay_s := self._rested_at - time.monotonic()) > 0:
                self._timer = asyncio.get_running_loop().call_later(delay_s, self.now)
            else:
                self.now()

    def now(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None
        began_at, began_s = time.monotonic(), time.thread_time()
        self._work()
        if (took_s := time.thread_time() - began_s) > FREE_S:
            now = time.monotonic()
            # A wait for a core or for the interpreter during the run was no rest.
            due = max(self._rested_at + now - began_at, now - SAVED_S) + self._rest_ratio * took_s
            self._rested_at = min(due, now + LONGEST_REST_S)
