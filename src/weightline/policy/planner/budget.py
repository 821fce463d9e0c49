"""How many bytes warming may risk."""

import math

from weightline.policy.planner.fleet import Fleet
from weightline.policy.planner.popularity import Popularity
from weightline.policy.planner.settings import PlannerSettings

_DAY_S = 86_400
_LEAST_DRIVE_BYTES = 10**12
"""A smaller cap is taken to be part of a drive of this size, which is what wears out."""
_WEAR_SAVED_DAYS = 0.25
_BYTES_PER_MISSED_BYTE = 2.4
_SAVED_SHARE_OF_DISKS = 0.012
_BURST_OVERDRAFT_COPIES_PER_MACHINE = 0.3
_LEAST_PRICE = 0.01
_PRICE_RISE = 20.0
"""From a full account to an empty one."""


class Budget:
    """Two accounts. Every fetch draws on both, and every miss of the shadow cache pays in.

    Traffic gets a small multiple of the miss, which bounds all fetching however wrong the forecasts are.
    Wear gets the miss once, and a daily allowance on top.
    """

    def __init__(self, settings: PlannerSettings, fleet: Fleet, popularity: Popularity) -> None:
        self._writes_per_day = settings.warming_writes_per_day
        self._fleet = fleet
        self._popularity = popularity
        self._traffic = 0.0
        self._wear = 0.0
        self._wear_at = -math.inf

    def spend(self, size: float) -> None:
        # A debt that could grow without end would turn warming off long after its cause had passed.
        deepest = (
            self._fleet.size * max(abs(size), self._popularity.typical_bytes) + self._fleet.disk_bytes / 10
        )
        self._traffic = max(-deepest, self._traffic - size)
        self._wear -= size

    def missed(self, size: int) -> None:
        self._traffic = min(self._traffic + _BYTES_PER_MISSED_BYTE * size, self._most_traffic())
        self._wear += size

    def price(self, now: float) -> float:
        """How many starts a copy made in the background must be expected to spare a fetch."""
        fullness = min(self._traffic / self._most_traffic(), self._wear_fullness(now))
        return _LEAST_PRICE * math.pow(_PRICE_RISE, 1 - fullness) if fullness > -1 else math.inf

    def allows_burst(self, size: int, now: float) -> bool:
        """A burst under way is the best forecast there is, so it may overdraw."""
        overdraft = max(self._most_traffic(), _BURST_OVERDRAFT_COPIES_PER_MACHINE * self._fleet.size * size)
        return self._traffic > -overdraft and self._wear_fullness(now) > -1

    def _most_traffic(self) -> float:
        a_copy_each = self._fleet.size * self._popularity.typical_bytes
        return max(1.0, min(a_copy_each, _SAVED_SHARE_OF_DISKS * self._fleet.disk_bytes))

    def _wear_fullness(self, now: float) -> float:
        daily = self._writes_per_day * max(self._fleet.disk_bytes, self._fleet.size * _LEAST_DRIVE_BYTES)
        if not daily:
            return -math.inf
        most = _WEAR_SAVED_DAYS * daily
        self._wear = min(most, self._wear + daily * max(0.0, now - self._wear_at) / _DAY_S)
        self._wear_at = now
        return self._wear / most
