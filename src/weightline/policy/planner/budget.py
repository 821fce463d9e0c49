"""How many bytes warming may risk."""

import math

from weightline.policy.planner.fleet import Fleet
from weightline.policy.planner.popularity import Popularity
from weightline.policy.planner.settings import PlannerSettings

_DAY_S = 86_400
_LEAST_DRIVE_BYTES = 10**12
"""A smaller cap is taken to be part of a drive of this size, which is what wears out."""
_RISK_PER_NEEDED_BYTE = 1.4
_SAVED_COPIES_PER_MACHINE = 1.0


class Budget:
    """Two debts, which grow when warming makes a copy and shrink again if a start turns out to need it.

    Wear is paid off by time. Risk is paid off by fetches that starts needed, so that all fetching stays
    within a small multiple of what fetching on demand would move, however wrong the forecasts.
    """

    def __init__(self, settings: PlannerSettings, fleet: Fleet, popularity: Popularity) -> None:
        self._writes_per_day = settings.warming_writes_per_day
        self._fleet = fleet
        self._popularity = popularity
        self._wear = 0.0
        self._wear_at = 0.0
        self._risk = 0.0

    def spend(self, size: float) -> None:
        self._wear = max(0.0, self._wear + size)
        self._risk = max(0.0, self._risk + size)

    def needed(self, size: int, warmed: bool) -> None:
        if warmed:
            self.spend(-size)
        self._risk = max(0.0, self._risk - _RISK_PER_NEEDED_BYTE * size)

    def left(self, size: int, now: float) -> float:
        """From 1, with no debt, to 0 or less, when a copy of this size cannot be afforded."""
        daily = self._writes_per_day * max(self._fleet.disk_bytes, self._fleet.size * _LEAST_DRIVE_BYTES)
        self._wear = max(0.0, self._wear - daily * max(0.0, now - self._wear_at) / _DAY_S)
        self._wear_at = now
        savings = _SAVED_COPIES_PER_MACHINE * self._fleet.size * (self._popularity.typical_bytes or size)
        return 1 - max(self._wear / (0.25 * daily), self._risk / savings) if daily and savings else -math.inf
