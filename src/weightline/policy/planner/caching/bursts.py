"""Keeps a version's warm slots ahead of its burst: spare receivers, and loading and fetching ahead."""

import math
from collections import deque
from operator import itemgetter

from weightline.policy.planner.caching.warmer import LEAST_LAG_S, Warmer
from weightline.policy.planner.index.entities import Purpose, VersionState
from weightline.policy.planner.index.fleet import SCARCE_IDLE_SHARE
from weightline.policy.planner.index.masks import Mask, shun, without
from weightline.policy.planner.index.rates import NEGLIGIBLE_SHARE
from weightline.policy.planner.settings import Feature

_HORIZON_FETCH_TIMES = 1.1
_RATE_MARGIN = 0.7
"""In standard deviations of the estimate, so it is large only while a burst is young."""
_LAGGING_FETCH_TIMES = 1.5
_ENTERING_S = 10.0
"""A fetch from beyond its site takes seconds to begin, so it is not said to lag before this."""
_STARTS_PER_CLUMP = (35.0, 0.25)
"""The lesser of so many, and so many for each machine, since a small fleet has small bursts."""
_GROWTH = 0.6
"""A forecast is capped at this share of the burst so far, plus _STARTS_PER_CLUMP for each clump of starts."""
_MEMORY_S = 30.0
_QUIET_GAPS = 3.0
"""A burst is over once it has been quiet for this many of its usual gaps."""
_SPARE_SHARE = 0.1
_NEARLY_DONE_SHARE = 0.25
_MOST_CLUMPS = 2 * _HORIZON_FETCH_TIMES / NEGLIGIBLE_SHARE
"""No forecast, with its margins, is for more than so many clumps like the largest."""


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

    def forget(self, version: VersionState) -> None:
        self._clumps.pop(version, None)

    def _forecast(self, version: VersionState, now: float) -> float:
        """Starts to expect within the horizon, at the rate of the run of clumps that is least like chance.

        The highest rate of any run would take each cluster within a steady burst for a surge.
        """
        if not (clumps := self._clumps.get(version)) or (quiet_s := now - clumps[-1][0]) < 0:
            return 0.0
        fetch_s = self._index.rates.fetch_s(version)
        memory_s, total, largest, most, best = max(_MEMORY_S, 2 * fetch_s), 0, 0, -math.inf, None
        for gaps, (at, count) in enumerate(reversed(clumps)):
            if (span_s := now - at) > memory_s:
                break
            total += count
            largest = count if count > largest else largest
            if total - largest > 1 and quiet_s * gaps < _QUIET_GAPS * (span_s - quiet_s):
                # The logarithm of the odds against one clump in `memory_s`.
                evidence = gaps * (math.log(gaps * memory_s / span_s) - 1)
                if evidence > most:
                    most, best = evidence, (gaps, span_s, total, largest)
        if best is None:
            return 0.0
        gaps, span_s, total, largest = best
        at_this_rate = (total - largest) * _HORIZON_FETCH_TIMES * fetch_s / span_s
        # Arrivals are about Poisson. The count gets one standard deviation more.
        likely = at_this_rate * (1 + _RATE_MARGIN / math.sqrt(gaps)) + math.sqrt(at_this_rate)
        per_clump = min(_STARTS_PER_CLUMP[0], _STARTS_PER_CLUMP[1] * self._index.fleet.size)
        return min(likely, per_clump * gaps + _GROWTH * total)

    def steer(self, version: VersionState, now: float, behind: bool = False) -> bool:
        """Returns whether it must be steered again soon."""
        fleet, warmer = self._index.fleet, self._warmer
        if behind and not version.incoming & fleet.awaited:
            return True
        ahead = version.startable and Feature.AHEAD not in self._without
        coming = without(version.warm | version.incoming, version.slow)
        supply = fleet.slots(coming & warmer.suited(version), version.gpus)
        if not version.fetches and self._is_ample(version, supply):
            return False
        expected = round(self._forecast(version, now)) if ahead else 0
        if not (expected or version.fetches):
            return False
        spares, late_spares, lagging = self._spares(version, now)
        # While no machine can get it, more receivers would only evict.
        stuck = not version.holders and any(fetch.blocked for fetch in version.fetches.values())
        if not stuck:
            supply = self._supply(version, supply, max(0 if behind else expected, lagging), 0, now)
            # A spare is seldom used, so it is not worth a last copy's check, or the marks of other machines.
            supply = self._supply(version, supply, late_spares, fleet.unready(version), now)
        if not expected:
            self._trim(version, supply - spares, now)
        return True

    def _is_ample(self, version: VersionState, slots: int) -> bool:
        """It then needs no forecast, and no further look until its next start."""
        return slots >= _MOST_CLUMPS * max(map(itemgetter(1), self._clumps.get(version, ())), default=0)

    def _supply(self, version: VersionState, slots: int, wanted: int, unfit: Mask, now: float) -> int:
        """Loads copies, and then fetches more, until there are enough slots. Returns how many are warm."""
        index, fleet, warmer = self._index, self._index.fleet, self._warmer
        while slots < wanted and index.effort > 0:
            able = without(self._able(version), unfit)
            cold = able & version.holders
            quiet = without(cold, index.reading)
            host = warmer.load(version, fleet.emptiest(quiet), now) or warmer.load(version, quiet, now)
            # A copy that cannot be loaded just now still serves a start no later than a new one would.
            is_short = slots + fleet.slots(cold, version.gpus) < wanted
            if host is None and is_short and warmer.budget.allows(version.bytes, now, in_burst=True):
                others = fleet.emptiest(able & warmer.lacking(version))
                host = warmer.fetch(version, others, Purpose.BURST, now)
            if host is None:
                break
            slots += host.slots(version)
        return slots

    def _able(self, version: VersionState) -> Mask:
        fleet = self._index.fleet
        able = without(self._warmer.beside_gpus(version), version.warm | version.incoming | fleet.awaited)
        # Idle machines give the most slots for a copy, but large replicas need the last of them.
        return shun(able, fleet.idle) if fleet.idle.bit_count() < SCARCE_IDLE_SHARE * fleet.size else able

    def _spares(self, version: VersionState, now: float) -> tuple[int, int, int]:
        """Spare slots for the starts that wait: to keep, still worth beginning, and for one that lags.

        A blocked fetch keeps its spares, since in a deep tree most machines wait for their first bytes.
        """
        awaited = [fetch for fetch in version.fetches.values() if fetch.waiting]
        if not awaited or Feature.SPARES in self._without:
            return 0, 0, 0
        rates = self._index.rates
        fetch_s = rates.fetch_s(version)
        moving = [fetch for fetch in awaited if not fetch.blocked]
        early = sum(fetch.ready_at - now > (1 - _NEARLY_DONE_SHARE) * fetch_s for fetch in moving)
        lag_s = max(LEAST_LAG_S, _LAGGING_FETCH_TIMES * fetch_s) if rates.known else math.inf
        # A spare for a lone start would double its cost, so it gets one only once it is seen to lag.
        entering_s = _ENTERING_S * (not version.holders and len(self._index.state.sites) > 1)
        lagging = any(f.ready_at - now > lag_s and now >= f.began_at + entering_s for f in moving)
        slots_each = max(len(fetch.waiting) for fetch in awaited)
        keep, begin = (round(_SPARE_SHARE * count) for count in (len(awaited), early))
        return max(1, keep) * slots_each, begin * slots_each, lagging * slots_each

    def _trim(self, version: VersionState, surplus: int, now: float) -> None:
        """Ends the newest fetches that nothing needs now, unless they are nearly done."""
        done_soon_at = now + _NEARLY_DONE_SHARE * self._index.rates.fetch_s(version)
        for fetch in reversed(list(version.fetches.values())):
            slots, for_burst = fetch.host.slots(version), fetch.purpose is Purpose.BURST
            # A machine that is not usable may only be between controllers, and may be needed as a spare.
            unneeded = for_burst and not fetch.is_awaited and (fetch.host.usable or not version.spread)
            if unneeded and slots <= max(0, surplus) and fetch.ready_at > done_soon_at:
                surplus -= slots
                self._warmer.call_off(fetch, now)
