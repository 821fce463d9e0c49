"""Bounds the work of one call, which holds up the leader's event loop, without reading a clock."""

# A unit is the sorting of one copy, which takes about half a microsecond.
VALUATION = 30
MACHINE = 30
FETCH = 100
REVIEW = 60


class WorkBudget:
    def __init__(self) -> None:
        self.spent = 0
        self._limit = 0

    def allow(self, units: int) -> None:
        self._limit = self.spent + units

    @property
    def left(self) -> bool:
        return self.spent < self._limit
