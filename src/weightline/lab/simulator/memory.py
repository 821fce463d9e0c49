"""One machine's page cache, which holds whole versions."""

import math
from collections.abc import Collection, Mapping, Sequence

from weightline.lab.simulator.disk import Disk
from weightline.lab.workloads.model import Fleet


class Memory:
    """The page cache. A copy stays verified for as long as it stays here."""

    def __init__(self, fleet: Fleet, disk: Disk) -> None:
        self._disk = disk
        self._cache_rate = fleet.page_cache_bytes_per_s or math.inf
        self.capacity = fleet.page_cache_bytes or fleet.disk_bytes // 8
        self._cached: dict[str, tuple[int, float]] = {}
        """Least recently read first, each with its size and the time from which it is all there."""
        self._in_tmpfs: Mapping[str, int] = {}
        self.drop_first: Sequence[str] = ()
        self.drop_last: Collection[str] = ()

    def set_aside(self, sizes: Mapping[str, int]) -> None:
        """These copies are in a tmpfs, so their pages stay."""
        if sizes != self._in_tmpfs:
            self._in_tmpfs = sizes
            self.make_room(0)

    def load(self, version: str, size: int, now: float) -> float:
        """Loads a version, and returns when it will all be in memory.

        Readers of the same version share one pass over the disk.
        """
        if version in self._in_tmpfs:
            return now
        loaded_at = self._cached[version][1] if version in self._cached else self._disk.read(size, now)
        self.keep(version, size, loaded_at)
        return max(now, loaded_at)

    def read(self, version: str, size: int, now: float) -> float:
        """The time at which a server's read ends, if it begins now."""
        return max(self.load(version, size, now), now + size / self._cache_rate)

    def call_off(self, version: str, now: float) -> None:
        """Ends a load, unless it has finished or another is queued behind it. Reads under way finish."""
        size, loaded_at = self._cached.get(version, (0, now))
        if now < loaded_at == self._disk.free_at:
            self._disk.call_off(size, now)
            self.forget(version)

    def resident(self, now: float) -> tuple[str, ...]:
        return tuple([version for version, (_, at) in self._cached.items() if at <= now])

    def loading(self, now: float) -> list[str]:
        return [version for version, (_, at) in self._cached.items() if now < at]

    def forget(self, version: str) -> None:
        self._cached.pop(version, None)

    def keep(self, version: str, size: int, loaded_at: float) -> None:
        if self._cached.pop(version, None) or version in self._in_tmpfs or self.make_room(size):
            self._cached[version] = size, loaded_at

    def make_room(self, size: int) -> bool:
        """False if a copy of this size can never stay, so that every reader goes to the disk."""
        room = self.capacity - sum(self._in_tmpfs.values())
        excess = size + sum([n for v, (n, _) in self._cached.items() if v not in self._in_tmpfs]) - room
        if excess > 0 and size <= room:
            for other in sorted(
                dict.fromkeys((*self.drop_first, *self._cached)), key=self.drop_last.__contains__
            ):
                if excess > 0 and other in self._cached and other not in self._in_tmpfs:
                    excess -= self._cached.pop(other)[0]
        return size <= room
