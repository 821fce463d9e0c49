"""One machine's reads: a disk that does one at a time, and a page cache of whole versions."""

import math

from weightline.lab.workloads.model import Fleet
from weightline.policy.agent.verifier import FRESH_S


class Memory:
    def __init__(self, fleet: Fleet) -> None:
        self._disk_rate = fleet.disk_bytes_per_s or math.inf
        self._cache_rate = fleet.page_cache_bytes_per_s or math.inf
        self._capacity = fleet.page_cache_bytes or fleet.disk_bytes // 8
        self._cached: dict[str, tuple[int, float]] = {}
        """Least recently read first, each with its size and the time from which it is all there."""
        self._disk_free_at = 0.0
        self.verified_at: dict[str, float] = {}

    def fetched(self, version: str, size: int, now: float) -> None:
        self._cache(version, size, now)
        self.verified_at[version] = now

    def read(self, version: str, size: int, now: float) -> float:
        """When a read that begins now ends. Readers of the same version share one pass over the disk."""
        if version in self._cached:
            loaded_at = self._cached[version][1]
        else:
            loaded_at = self._disk_free_at = max(now, self._disk_free_at) + size / self._disk_rate
        self._cache(version, size, loaded_at)
        return max(loaded_at, now + size / self._cache_rate)

    def verify(self, version: str, size: int, now: float) -> float:
        """When the copy may be pinned."""
        if self.verified_at.get(version, -math.inf) + FRESH_S <= now:
            self.verified_at[version] = self.read(version, size, now)
        return max(now, self.verified_at[version])

    def renew(self, version: str, size: int, now: float) -> None:
        """The agent has been re-reading it from memory all along, because the planner asked."""
        if self.verified_at.get(version, math.inf) <= now:
            self.verified_at[version] = now
            self._cache(version, size, now)

    def fresh(self, now: float) -> tuple[str, ...]:
        self.verified_at = {version: at for version, at in self.verified_at.items() if at + FRESH_S > now}
        return tuple(version for version, at in self.verified_at.items() if at <= now)

    def verifying(self, now: float) -> list[str]:
        return [version for version, at in self.verified_at.items() if at > now]

    def forget(self, version: str) -> None:
        self._cached.pop(version, None)
        self.verified_at.pop(version, None)

    def _cache(self, version: str, size: int, loaded_at: float) -> None:
        self._cached.pop(version, None)
        self._cached[version] = size, loaded_at
        # The newest stays even if it is too large, which spares small fleets a special case.
        while len(self._cached) > 1 and sum(n for n, _ in self._cached.values()) > self._capacity:
            del self._cached[next(iter(self._cached))]
