"""How often each version is started, counted with decays of a minute, an hour and a day."""

import math
from collections import Counter
from dataclasses import dataclass
from heapq import nlargest

from weightline.policy.planner.index.copies import CopyIndex
from weightline.policy.planner.index.entities import REMEMBERED, VersionState
from weightline.records.demand import DEMAND_NAME, Demand

HOUR_S = 3_600.0
_MINUTE_WEIGHT = 10.0


@dataclass(slots=True)
class History:
    """One version's decayed counts of starts."""

    at: float
    first_at: float = -math.inf
    recurs: bool = True
    """Whether it has been wanted on more than one occasion, the least that a forecast can rest on."""
    minute: float = 0.0
    hour: float = 0.0
    day: float = 0.0

    def rate(self, now: float) -> float:
        """About how many starts to expect in an hour."""
        if abs(now - self.at) >= 1:
            hours, self.at = max(0.0, now - self.at) / HOUR_S, now
            self.minute *= math.exp(-60 * hours)
            self.hour *= math.exp(-hours)
            self.day *= math.exp(-hours / 24)
        return _MINUTE_WEIGHT * self.minute + self.hour + self.day / 24

    def steady_rate(self, now: float) -> float:
        return self.rate(now) - _MINUTE_WEIGHT * self.minute


class Histories:
    """The history of each version that can still be started."""

    def __init__(self, index: CopyIndex) -> None:
        self._index = index
        self.of: dict[VersionState, History] = {}
        self._latest: dict[str, History] = {}
        """By model: that of the version that was started last."""
        self._unstarted_releases = 0

    def record(self, version: VersionState, count: int, now: float) -> None:
        history = self.of.get(version) or self.of.setdefault(version, History(now, now, recurs=False))
        history.rate(now)
        if history.first_at == -math.inf:
            history.first_at, self._unstarted_releases = now, 0
        history.recurs |= now - history.first_at > self._index.rates.fetch_s(version)
        history.minute += count
        history.hour += count
        history.day += count
        self._latest[version.model] = history

    def record_end(self, version: VersionState, now: float) -> None:
        """The end of its last replica counts as a start, since the next request will need one."""
        if version.spread is None and (history := self.of.get(version)):
            history.rate(now)
            history.hour += 1

    def inherit(self, release: VersionState) -> None:
        """Gives a new release its model's demand.

        It is expected to take over that traffic, unless the last few releases were never started.
        """
        if (old := self._latest.get(release.model)) and old.recurs:
            uptake = 0.25**self._unstarted_releases
            self.of.setdefault(release, History(old.at, hour=uptake * old.hour, day=uptake * old.day))
            self._unstarted_releases += 1

    def save(self, now: float) -> Demand:
        busiest = nlargest(REMEMBERED, self.of.items(), key=lambda each: each[1].rate(now))
        totals: Counter[str] = Counter()
        for version, history in busiest:
            totals[version.model] += math.ceil(history.day)
        shares = {v.name: round(history.day / max(1, totals[v.model]), 3) for v, history in busiest}
        return Demand(DEMAND_NAME, now, dict(totals), shares)

    def restore(self, saved: Demand, now: float) -> None:
        """Takes in the saved demand, since a follower has seen only the starts since it came up."""
        for name, share in saved.shares.items():
            version = self._index.version(name)
            day = share * saved.waves.get(version.model, 0.0)
            if day and not (version.record and version.record.retired):
                history = self.of.setdefault(version, History(now, now, day > 1))
                history.rate(now)
                history.day = max(history.day, day)
                self._latest.setdefault(version.model, history)
