"""Keeps one long step from unseating every leader in turn."""

import math
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

LONG_S = 0.3
REMEMBER_S = 30.0
MARGIN = 3


class LongSteps:
    """A controller that lost the lead over a long step will meet it again, and then warns the followers.

    It outlasts the terms of its controller.
    """

    def __init__(self, monotonic: Callable[[], float]) -> None:
        self._monotonic = monotonic
        self._uncommitted_s = self._lost_s = 0.0
        self._warns_until = -math.inf

    @contextmanager
    def timing(self) -> Iterator[None]:
        """A process that was merely paused has used no processor time."""
        began, used = self._monotonic(), time.thread_time()
        yield
        self._uncommitted_s = min(self._monotonic() - began, MARGIN * (time.thread_time() - used))

    def committed(self) -> None:
        self._uncommitted_s = 0.0

    def begin_term(self) -> None:
        if self._uncommitted_s >= LONG_S:
            self._lost_s, self._warns_until = self._uncommitted_s, self._monotonic() + REMEMBER_S

    @property
    def warning_s(self) -> float:
        """For how long the followers should wait for the next step, if that is longer than usual."""
        return MARGIN * self._lost_s if self._monotonic() < self._warns_until else 0.0
