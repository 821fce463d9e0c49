"""Keeps the most valuable copies warm beside free GPUs, as starts take GPUs and raise demand."""

import heapq
import math
from functools import partial
from itertools import islice

from weightline.policy.planner.caching.warmer import PRICE, Warmer
from weightline.policy.planner.index.copies import COMPARED_MACHINES
from weightline.policy.planner.index.entities import Purpose, VersionState
from weightline.policy.planner.index.fleet import EFFORT_PER_CALL
from weightline.policy.planner.index.masks import Mask, members, without
from weightline.policy.planner.settings import Feature, PlannerSettings

_MARGIN = 1.5
"""A copy must be worth this many times what it displaces, so that the two do not swap back."""
_PAUSE_S = 1.0


class BackgroundWarmer:
    """Offers one more copy of each version that has lost slots or gained demand, the most valuable first."""

    def __init__(self, warmer: Warmer, settings: PlannerSettings) -> None:
        self._warmer = warmer
        self._index, self._values, self._fleet = warmer.index, warmer.values, warmer.index.fleet
        self._loads = Feature.REREAD not in settings.without
        self._share = settings.standing_share
        self._unmet: dict[VersionState, None] = {}
        """Versions that are worth a fetch but found no machine. They take turns to try again."""
        self._passed_at = -math.inf

    def next_at(self) -> float:
        has_work = (self._fleet.thinned or self._fleet.freed) and (self._loads or self._share)
        return self._passed_at + _PAUSE_S if has_work else math.inf

    def advance(self, now: float) -> None:
        index, fleet = self._index, self._fleet
        if self._passed_at <= now < self.next_at():
            return
        self._passed_at = now
        for host in [fleet.hosts[i] for i in members(index.reading)]:
            if host.load and now > host.load_deadline:
                index.set_load(host, None)
        worth_of = partial(self._values.of_next, now=now)
        versions = dict.fromkeys(islice(self._unmet, COMPARED_MACHINES)) | fleet.thinned
        for host in list(islice(fleet.freed, EFFORT_PER_CALL)):
            del fleet.freed[host]
            if host.level and index.memory_bytes(host) and not (host.fetches or host.reads):
                unread = [v for v in host.held if v not in host.warm and host.slots(v)]
                versions |= dict.fromkeys(heapq.nlargest(2, unread, key=worth_of))
        for version in [each for each in versions if each in self._unmet and not worth_of(each)]:
            del self._unmet[version]
        offers = sorted((-worth_of(version), version.name) for version in versions)
        while offers and offers[0][0] and index.effort > 0:
            worth, version = -offers[0][0], index.versions[heapq.heappop(offers)[1]]
            self._unmet.pop(version, None)
            quiet = without(self._warmer.beside_gpus(version), index.reading | index.fetching)
            cold = without(quiet & version.holders, version.warm) if self._loads else 0
            loads = self._warmer.load(version, cold, now, worth / _MARGIN)
            if loads or self._fetch(version, quiet, worth, now):
                heapq.heappush(offers, (-worth_of(version), version.name))
        fleet.thinned.clear()

    def _fetch(self, version: VersionState, quiet: Mask, worth: float, now: float) -> bool:
        warmer, fleet = self._warmer, self._fleet
        if worth <= PRICE or not (version.startable and self._values.histories[version].recurs):
            return False
        room = self._index.fetching.bit_count() < self._share * fleet.size and warmer.origin_has_room(version)
        if room and warmer.budget.allows(version.bytes, now, in_burst=False):
            others = fleet.emptiest(quiet & warmer.lacking(version))
            if warmer.fetch(version, others, Purpose.BACKGROUND, now, (worth - PRICE) / _MARGIN):
                return True
        self._unmet[version] = None
        return False
