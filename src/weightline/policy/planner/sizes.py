"""A histogram of how many starts came together."""

import math
from itertools import accumulate

_CLASSES_PER_DOUBLING = 2
_CLASSES = 28


def _position(starts: float) -> float:
    return min(_CLASSES_PER_DOUBLING * math.log2(starts), _CLASSES - 1e-9)


class Sizes:
    def __init__(self, counts: tuple[float, ...] = ()) -> None:
        self.counts = [*counts, *[0.0] * _CLASSES][:_CLASSES]
        self._at_least: list[float] = []

    def grow(self, before: int, after: int, weight: float) -> None:
        """An entry that had `before` starts, perhaps none, now has `after`."""
        for size, change in (before, -weight), (after, weight):
            if size:
                index = int(_position(size))
                self.counts[index] = max(0.0, self.counts[index] + change)
        self._at_least = []

    def fade(self, factor: float) -> None:
        self.counts, self._at_least = [count * factor for count in self.counts], []

    def larger_than(self, starts: float) -> float:
        if not self._at_least:
            self._at_least = [*accumulate(reversed(self.counts), initial=0.0)][::-1]
        index, part = divmod(_position(starts + 1), 1)
        return self._at_least[int(index)] - part * self.counts[int(index)]
