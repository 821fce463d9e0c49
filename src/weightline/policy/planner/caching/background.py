"""Keeps the most valuable copies warm beside free GPUs, as starts take GPUs and give them back."""

import heapq
import math
from itertools import islice
from operator import itemgetter

from weightline.policy.planner.caching.demand import HOUR_S
from weightline.policy.planner.caching.warmer import PRICE, Warmer
from weightline.policy.planner.index.copies import COMPARED_MACHINES
from weightline.policy.planner.index.entities import MachineEntry, Purpose, VersionState
from weightline.policy.planner.index.masks import Mask, without
from weightline.policy.planner.settings import Feature, PlannerSettings

_MARGIN = 1.5
"""A copy must be worth this many times what it displaces, so that the two do not swap back."""
_PAUSE_S = 1.0
_DISK_SHARE = 0.25
"""Loads use at most this share of a disk's time, even if the kernel keeps taking the memory back."""


class BackgroundWarmer:
    """Looks at each version that has lost slots or gained demand, and each machine that has come free."""

    def __init__(self, warmer: Warmer, settings: PlannerSettings) -> None:
        self._warmer = warmer
        self._index, self._values, self._fleet = warmer.index, warmer.values, warmer.index.fleet
        self._loads = Feature.REREAD not in settings.without
        self._share = 0.0 if Feature.STANDING in settings.without else settings.warming_share
        self._unmet: dict[VersionState, None] = {}
        """Versions that are worth a fetch but found no machine. They take turns to try again."""
        self._rested_at: dict[Mask, float] = {}
        """By machine: when its disk will have had its rest after the loads so far."""
        self._resting: Mask = 0
        self._passed_at = -math.inf

    def next_at(self) -> float:
        has_work = (self._fleet.thinned or self._fleet.freed) and (self._loads or self._share)
        return self._passed_at + _PAUSE_S if has_work else math.inf

    def advance(self, now: float) -> None:
        index, fleet = self._index, self._fleet
        if self._passed_at <= now < self.next_at():
            return
        self._passed_at = now
        self._warmer.call_off_late_loads(now)
        if self._resting:
            self._resting = sum([bit for bit, at in self._rested_at.items() if now < at < now + HOUR_S])
        offers = []
        for version in (*islice(self._unmet, COMPARED_MACHINES), *fleet.thinned):
            self._unmet.pop(version, None)
            if version in self._values.histories:
                offers.append((-self._values.of_next(version, now), version.name))
        offers = sorted(set(offers))
        while offers and index.effort > 0:
            worth, version = -offers[0][0], index.versions[heapq.heappop(offers)[1]]
            if self._load(version, version.holders, worth, now) or self._fetch(version, worth, now):
                heapq.heappush(offers, (-self._values.of_next(version, now), version.name))
        for host in list(islice(fleet.freed, max(0, index.effort))):
            del fleet.freed[host]
            if host.level and index.memory_bytes(host) and not (host.fetches or host.reads):
                self._fill(host, now)
        fleet.thinned.clear()

    def _fill(self, host: MachineEntry, now: float) -> None:
        """Loads one of the most valuable copies that are on its disk but not in its memory."""
        cold = [v for v in host.held if v in self._values.histories and v not in host.warm and host.slots(v)]
        worths = [(self._values.of_next(version, now), version) for version in cold]
        for worth, version in heapq.nlargest(2, worths, key=itemgetter(0)):
            if self._load(version, host.bit, worth, now):
                return

    def _quiet(self, version: VersionState) -> Mask:
        return without(self._warmer.beside_gpus(version), self._index.reading | self._index.fetching)

    def _load(self, version: VersionState, holders: Mask, worth: float, now: float) -> bool:
        cold = without(holders, version.warm | self._resting) if self._loads else 0
        if host := cold and self._warmer.load(version, cold & self._quiet(version), now, worth / _MARGIN):
            rest_s = self._index.rates.read_s(version) / _DISK_SHARE
            self._rested_at[host.bit] = max(self._rested_at.get(host.bit, -math.inf), now - HOUR_S) + rest_s
            self._resting |= host.bit if self._rested_at[host.bit] > now else 0
        return bool(host)

    def _fetch(self, version: VersionState, worth: float, now: float) -> bool:
        warmer, fleet = self._warmer, self._fleet
        if worth <= PRICE or not (version.startable and self._values.histories[version].recurs):
            return False
        room = self._index.fetching.bit_count() < self._share * fleet.size and warmer.origin_has_room(version)
        if room and warmer.budget.allows(version.bytes, now, worth):
            others = fleet.emptiest(self._quiet(version) & warmer.lacking(version))
            if warmer.fetch(version, others, Purpose.BACKGROUND, now, (worth - PRICE) / _MARGIN):
                return True
        self._unmet[version] = None
        return False
