"""Keeps a version's warm slots ahead of its burst: spare receivers, and loading and fetching ahead."""

import math
from collections import deque

from weightline.policy.planner.caching.warmer import LEAST_LAG_S, Warmer
from weightline.policy.planner.index.entities import Purpose, VersionState
from weightline.policy.planner.index.fleet import SCARCE_IDLE_SHARE
from weightline.policy.planner.index.masks import shun, without
from weightline.policy.planner.index.rates import NEGLIGIBLE_SHARE
from weightline.policy.planner.settings import Feature

_HORIZON_FETCH_TIMES = 1.5
_STARTS_PER_CLUMP = 35.0
_GROWTH = 0.6
"""A forecast is capped at this share of the burst so far, plus _STARTS_PER_CLUMP for each clump of starts."""
_MEMORY_S = 30.0
_QUIET_GAPS = 3.0
"""A burst is over once it has been quiet for this many of its usual gaps."""
_SPARE_SHARE = 0.1
_NEARLY_DONE_SHARE = 0.25


class BurstPrefetcher:
    """Forecasts each version's next starts from its latest, and gets copies ready for them."""

    def __init__(self, warmer: Warmer, without: frozenset[Feature]) -> None:
        self._warmer, self._index = warmer, warmer.index
        self._without = without
        self._clumps: dict[VersionState, deque[tuple[float, int]]] = {}
        """Recent starts, by when each clump of them began. One clump shows no rate, however large it is."""

    def record(self, version: VersionState, count: int, now: float) -> None:
        clumps = self._clumps.setdefault(version, deque(maxlen=48))
        joins = clumps and now - clumps[-1][0] < NEGLIGIBLE_SHARE * self._index.rates.fetch_s(version)
        began_at, earlier = clumps.pop() if joins else (now, 0)
        clumps.append((began_at, earlier + count))

    def _forecast(self, version: VersionState, now: float) -> float:
        """Starts to expect within the horizon: the most that any run of the latest clumps suggests."""
        clumps, fetch_s = self._clumps.get(version) or deque(), self._index.rates.fetch_s(version)
        best, total, largest = 0.0, 0, 0
        for gaps, (at, count) in enumerate(reversed(clumps)):
            span_s, quiet_s = now - at, now - clumps[-1][0]
            if span_s > max(_MEMORY_S, 2 * fetch_s):
                break
            total, largest = total + count, max(largest, count)
            if total - largest > 1 and 0 <= quiet_s * gaps < _QUIET_GAPS * (span_s - quiet_s):
                at_this_rate = (total - largest) * _HORIZON_FETCH_TIMES * fetch_s / span_s
                # Arrivals are about Poisson, so one standard deviation is added.
                cap = _STARTS_PER_CLUMP * gaps + _GROWTH * total
                best = max(best, min(at_this_rate + math.sqrt(at_this_rate), cap))
        return best

    def steer(self, version: VersionState, now: float) -> bool:
        """Returns whether it must be steered again soon."""
        index, fleet, warmer = self._index, self._index.fleet, self._warmer
        ahead = version.startable and Feature.AHEAD not in self._without
        expected = round(self._forecast(version, now)) if ahead else 0
        if not (expected or version.fetches):
            return False
        spares, late_spares = self._spares(version, now)
        coming = without(version.warm | version.incoming, version.slow)
        supply = fleet.slots(coming & warmer.suited(version), version.gpus)
        # While no machine can get it, more receivers would only evict.
        stuck = not version.holders and any(fetch.blocked for fetch in version.fetches.values())
        while supply < max(expected, late_spares) and not stuck and index.effort > 0:
            usable = without(warmer.beside_gpus(version), version.warm | version.incoming | fleet.awaited)
            # Idle machines give the most slots for a copy, but large replicas need the last of them.
            if fleet.idle.bit_count() < SCARCE_IDLE_SHARE * fleet.size:
                usable = shun(usable, fleet.idle)
            host = warmer.load(version, fleet.emptiest(without(usable & version.holders, index.reading)), now)
            if host is None and warmer.budget.allows(version.bytes, now, in_burst=True):
                others = fleet.emptiest(usable & warmer.lacking(version))
                host = warmer.fetch(version, others, Purpose.BURST, now)
            if host is None:
                break
            supply += host.slots(version)
        if not expected:
            self._trim(version, supply - spares, now)
        return True

    def _spares(self, version: VersionState, now: float) -> tuple[int, int]:
        """Spare slots to keep for the starts that wait, and how many of them are still worth beginning.

        A blocked fetch keeps its spares, since in a deep tree most machines wait for their first bytes.
        """
        awaited = [fetch for fetch in version.fetches.values() if fetch.waiting]
        if not awaited or Feature.SPARES in self._without:
            return 0, 0
        rates = self._index.rates
        fetch_s = rates.fetch_s(version)
        moving = [fetch for fetch in awaited if not fetch.blocked]
        early = sum(fetch.ready_at - now > (1 - _NEARLY_DONE_SHARE) * fetch_s for fetch in moving)
        lag_s = max(LEAST_LAG_S, _HORIZON_FETCH_TIMES * fetch_s) if rates.known else math.inf
        # A spare for a lone start would double its cost, so it gets one only once it is seen to lag.
        lagging = any(fetch.ready_at - now > lag_s for fetch in moving)
        slots_each = max(len(fetch.waiting) for fetch in awaited)
        keep, begin = (max(round(_SPARE_SHARE * count), lagging) for count in (len(awaited), early))
        return max(1, keep) * slots_each, begin * slots_each

    def _trim(self, version: VersionState, surplus: int, now: float) -> None:
        """Ends the newest fetches that nothing needs now, unless they are nearly done."""
        done_soon_at = now + _NEARLY_DONE_SHARE * self._index.rates.fetch_s(version)
        for fetch in reversed(list(version.fetches.values())):
            slots, for_burst = fetch.host.slots(version), fetch.purpose is Purpose.BURST
            # A machine that is not usable may only be between controllers, and may be needed as a spare.
            unneeded = for_burst and not fetch.waiting and (fetch.host.usable or not version.spread)
            if unneeded and slots <= max(0, surplus) and fetch.ready_at > done_soon_at:
                surplus -= slots
                self._warmer.call_off(fetch, now)
