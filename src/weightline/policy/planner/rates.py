"""How fast this fleet fetches and reads. Every time constant of the planner derives from these."""

import math

from weightline.policy.planner.settings import PlannerSettings

_ASSUMED_LINK_BYTES_PER_S = 1e9
_SAMPLED_MACHINES = 64
_MACHINES_TO_OVERRULE = 5


class _Sampled:
    """A quantile of the latest rate of each of the machines that reported most recently."""

    def __init__(self, quantile: float) -> None:
        self._quantile = quantile
        self.latest: dict[str, float] = {}
        self.value = math.inf

    def add(self, machine: str, rate: float) -> None:
        self.latest.pop(machine, None)
        self.latest[machine] = rate
        if len(self.latest) > _SAMPLED_MACHINES:
            del self.latest[next(iter(self.latest))]
        self.value = sorted(self.latest.values())[int(self._quantile * len(self.latest))]


class Rates:
    def __init__(self, settings: PlannerSettings) -> None:
        self._configured_link = settings.link_bytes_per_s
        self._fetches = _Sampled(0.75)
        # Low, because reads from the page cache say nothing of the disk.
        self._reads = _Sampled(0.25)
        self.link = settings.link_bytes_per_s or _ASSUMED_LINK_BYTES_PER_S
        self.origin = settings.origin_bytes_per_s or math.inf
        self.read = math.inf

    @property
    def known(self) -> bool:
        """Whether `link` is good enough to call a fetch slow by."""
        return self._configured_link is not None or len(self._fetches.latest) > 1

    def saw_fetch(self, machine: str, bytes_per_s: float) -> None:
        self._fetches.add(machine, bytes_per_s)
        if self._configured_link is None:
            self.link = self._fetches.value
        elif len(self._fetches.latest) >= _MACHINES_TO_OVERRULE:
            self.link = min(self._configured_link, self._fetches.value)

    def saw_read(self, machine: str, bytes_per_s: float) -> None:
        self._reads.add(machine, bytes_per_s)
        self.read = self._reads.value
