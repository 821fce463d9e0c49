"""Virtual time."""

import heapq
import math
from collections.abc import Callable
from itertools import count


class VirtualClock:
    """A queue of callbacks by simulated time."""

    def __init__(self) -> None:
        self.now = 0.0
        self._due: list[tuple[float, int, Callable[..., None], tuple[object, ...]]] = []
        self._order = count()

    def at(self, time: float, action: Callable[..., None], *arguments: object) -> None:
        heapq.heappush(self._due, (time, next(self._order), action, arguments))

    def after(self, delay_s: float, action: Callable[..., None], *arguments: object) -> None:
        self.at(self.now + delay_s, action, *arguments)

    def next_at(self) -> float:
        return self._due[0][0] if self._due else math.inf

    def advance_to(self, time: float) -> None:
        """`time` must not be after `next_at`."""
        self.now = max(self.now, time)
        while self._due and self._due[0][0] <= self.now:
            _, _, action, arguments = heapq.heappop(self._due)
            action(*arguments)
