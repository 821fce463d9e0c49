"""Which versions read the origin first, when more are needed from it than it can send at full speed.

Sharing it evenly would have them all arrive at the end. So only as many read it as keep it busy: the highest
priority first, and then the one that would be done soonest. A version waits only if nothing but deployments
need it. The number grows whenever the origin turns out to have room, so it is never idle for long.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

SETTLE_S = 3.0
"""Rates are believed this long after a change of who reads."""
BUSY_SHARE = 0.8
HANDOVER_S = 0.75
"""The next version begins this long before the last is done, since reports and guidance take their time."""
WORTH_S = 5.0
"""No version waits if all will have arrived within this time."""
WORTH_A_TRIAL_S = 30.0
"""The same among equals if no link's rate is configured, since only a trial shows what fills the origin."""


class Cold(NamedTuple):
    """A version that starts or spares wait for, and that no machine can feed."""

    version: str
    priority: int
    may_wait: bool
    links: int
    """How many machines' links it can fill: one for each part."""
    lacking_bytes: int
    bytes_per_s: float


class OriginTurns:
    def __init__(self, link_bytes_per_s: float | None, origin_bytes_per_s: float | None) -> None:
        self._link, self._configured = link_bytes_per_s, origin_bytes_per_s or 0.0
        self._due_s: dict[str, tuple[float, int]] = {}
        """When each version was first needed, and what it lacked then."""
        self._reading: set[str] = set()
        self._changed_s, self._try_fewer_after_s = 0.0, SETTLE_S
        self._capacity = self._configured
        self._links: int | None = None
        """How many links may read the origin. None until it has been found too slow for all."""

    def knows(self, version: str) -> bool:
        return version in self._due_s

    def review(self, cold: Sequence[Cold], now_s: float) -> dict[str, str]:
        """The versions that are to wait, each with one that goes before it."""
        self._due_s = {c.version: self._due_s.get(c.version, (now_s, c.lacking_bytes)) for c in cold}
        if len(cold) < 2:
            self._capacity, self._links, self._reading = self._configured, None, set()
            self._try_fewer_after_s = SETTLE_S
            return {}
        is_steady = self._reading <= self._due_s.keys() and now_s - self._changed_s >= SETTLE_S
        if self._reading and is_steady:
            self._measure([each for each in cold if each.version in self._reading], now_s)
        is_ranked = len({each.priority for each in cold}) > 1
        worth_bytes = self._capacity * (WORTH_S if self._link or is_ranked else WORTH_A_TRIAL_S)
        if self._links is None and 0 < worth_bytes < sum(each.lacking_bytes for each in cold):
            self._links = self._fewest_links
        order, left = sorted(cold, key=self._rank), self._links or math.inf
        reading = set()
        for each in order:
            if each.lacking_bytes <= each.bytes_per_s * HANDOVER_S:
                reading.add(each.version)
            elif left > 0 or not each.may_wait:
                reading.add(each.version)
                left -= each.links
        if reading != self._reading:
            self._reading, self._changed_s = reading, now_s
        return {each.version: order[0].version for each in order if each.version not in reading}

    @property
    def _fewest_links(self) -> int:
        return max(1, math.ceil(self._capacity / (self._link or math.inf) + BUSY_SHARE - 1))

    def _measure(self, reading: list[Cold], now_s: float) -> None:
        rate, links = sum(each.bytes_per_s for each in reading), sum(each.links for each in reading)
        if self._links is None:
            self._capacity = self._configured or rate
        elif rate < BUSY_SHARE * self._capacity:
            self._links = math.ceil(links * self._capacity / max(rate, self._capacity / 4))
        elif self._configured and self._link and now_s - self._changed_s >= self._try_fewer_after_s:
            # Whatever held the first ones back may have passed.
            self._links, self._changed_s = max(self._fewest_links, links // 2), now_s
            self._try_fewer_after_s *= 3

    def _rank(self, cold: Cold) -> tuple[int, float, str]:
        """It never changes with progress, and no stream of small versions holds a large one up for ever."""
        since_s, size = self._due_s[cold.version]
        return -cold.priority, since_s + size / (self._capacity or math.inf), cold.version
