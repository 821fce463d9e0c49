"""Has another machine fetch a version for those that cannot read the origin, as with a wrong credential.

The start stays where it is and gets the copy from that peer, so this also serves one that cannot move.
"""

from weightline.policy.planner.caching.warmer import Warmer
from weightline.policy.planner.index.entities import Fetch, Purpose, VersionState

PATIENCE_S = 5.0
"""How long every fetch of a version must have stood still before one more is begun."""
MOST_FAILURES, MEMORY_S = 3, 300.0
"""If so many such fetches fail within that time, the origin itself is away, and more would only evict."""
MOST_WAITING = 4
"""So many may be under way that have yet to get their first byte."""
_ASKED_FOR = Purpose.OPERATOR, Purpose.ROLL


class Relief:
    def __init__(self, warmer: Warmer) -> None:
        self._warmer, self._index = warmer, warmer.index
        self._unproven: list[Fetch] = []
        self._failed_at: list[float] = []

    def steer(self, version: VersionState, now: float) -> None:
        fleet, fetches = self._index.fleet, list(version.fetches.values())
        wanting = [fetch for fetch in fetches if fetch.is_awaited or fetch.purpose in _ASKED_FOR]
        for fetch in () if wanting else fetches:
            if fetch.purpose is Purpose.RELIEF:
                self._warmer.call_off(fetch, now)
        if version.at_hand & fleet.alive or not any(fetch.is_stranded for fetch in wanting):
            return
        if any(now < fetch.advanced_at + PATIENCE_S for fetch in fetches) or not self._may_try(now):
            return
        if host := self._warmer.fetch(version, self._warmer.lacking(version), Purpose.RELIEF, now):
            self._unproven.append(version.fetches[host])

    def _may_try(self, now: float) -> bool:
        self._failed_at = [at for at in self._failed_at if at <= now < at + MEMORY_S]
        self._failed_at += [now for fetch in self._unproven if fetch.is_stranded]
        self._unproven = [
            fetch
            for fetch in self._unproven
            if fetch.version.fetches.get(fetch.host) is fetch
            and fetch.is_untried_relief
            and not fetch.is_stranded
        ]
        return len(self._failed_at) < MOST_FAILURES and len(self._unproven) < MOST_WAITING
