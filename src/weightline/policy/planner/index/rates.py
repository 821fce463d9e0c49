"""How fast this fleet fetches and reads, and so how long a version takes to arrive."""

import math

from weightline.policy.planner.index.entities import VersionState
from weightline.policy.planner.settings import PlannerSettings

NEGLIGIBLE_SHARE = 0.05
"""Times that differ by less than this share of a fetch count as equal."""
_LEAST_FETCH_S = 0.05
"""The least time that a fetch is expected to take, since even an empty file takes a few messages."""
_ASSUMED_LINK_BYTES_PER_S = 1e9
ASSUMED_REBUILD_BYTES_PER_S = 4e9
"""On the fewest cores that transfers get by default."""
SAMPLED_MACHINES = 64
_MACHINES_TO_OVERRULE = 5


class Rates:
    """Quartiles of the latest rates of the machines that reported most recently."""

    def __init__(self, settings: PlannerSettings) -> None:
        self._configured_link = settings.link_bytes_per_s
        self._fetches: dict[str, float] = {}
        self._reads: dict[str, float] = {}
        self.link = settings.link_bytes_per_s or _ASSUMED_LINK_BYTES_PER_S
        self.origin = settings.origin_bytes_per_s or math.inf
        self.read = math.inf
        self._rebuilds: dict[str, float] = {}
        self._rebuild = ASSUMED_REBUILD_BYTES_PER_S

    @property
    def known(self) -> bool:
        """Whether `link` is good enough to call a fetch slow by."""
        return self._configured_link is not None or len(self._fetches) > 1

    @property
    def reads_matter(self) -> bool:
        return self.link > NEGLIGIBLE_SHARE * self.read

    def fetch_s(self, version: VersionState) -> float:
        rate = max(self.link, version.fetch_bytes_per_s)
        return max(_LEAST_FETCH_S, version.bytes / (rate if version.holders else min(rate, self.origin)))

    def read_s(self, version: VersionState) -> float:
        return version.bytes / self.read

    def rebuild_s(self, version: VersionState, delta_bytes: int) -> float:
        fetch_s = self.fetch_s(version)
        seconds = fetch_s * delta_bytes / version.bytes + version.bytes / self._rebuild
        return min(max(_LEAST_FETCH_S, seconds), fetch_s)

    def saw_rebuild(self, machine: str, bytes_per_s: float) -> None:
        self._rebuild = _sampled(self._rebuilds, machine, bytes_per_s)[len(self._rebuilds) // 2]

    def saw_fetch(self, machine: str, bytes_per_s: float) -> None:
        upper = _sampled(self._fetches, machine, bytes_per_s)[3 * len(self._fetches) // 4]
        if self._configured_link is None or len(self._fetches) >= _MACHINES_TO_OVERRULE:
            self.link = min(self._configured_link or math.inf, upper)

    def saw_read(self, machine: str, bytes_per_s: float) -> None:
        # The lower quartile, because reads from the page cache say nothing of the disk.
        self.read = _sampled(self._reads, machine, bytes_per_s)[len(self._reads) // 4]


def _sampled(latest: dict[str, float], machine: str, rate: float) -> list[float]:
    latest.pop(machine, None)
    latest[machine] = rate
    if len(latest) > SAMPLED_MACHINES:
        del latest[next(iter(latest))]
    return sorted(latest.values())
