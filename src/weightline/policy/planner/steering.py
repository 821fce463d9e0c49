"""Gives each part of the caching its turn, within a bounded effort, before the agents are advised."""

import math

from weightline.policy.agent import line
from weightline.policy.planner.advice import Advisor
from weightline.policy.planner.caching.background import BackgroundWarmer
from weightline.policy.planner.caching.bursts import BurstPrefetcher
from weightline.policy.planner.caching.newcomers import Newcomers
from weightline.policy.planner.caching.relief import Relief
from weightline.policy.planner.caching.requests import Requests
from weightline.policy.planner.caching.warmer import Warmer
from weightline.policy.planner.index.copies import CopyIndex
from weightline.policy.planner.index.entities import VersionState
from weightline.policy.planner.index.fleet import EFFORT_PER_CALL
from weightline.policy.planner.index.rates import NEGLIGIBLE_SHARE
from weightline.records.guidance import Wants


class Steering:
    def __init__(
        self,
        index: CopyIndex,
        warmer: Warmer,
        requests: Requests,
        bursts: BurstPrefetcher,
        background: BackgroundWarmer,
        newcomers: Newcomers,
        advisor: Advisor,
    ) -> None:
        self._index = index
        self._warmer = warmer
        self._requests = requests
        self._bursts = bursts
        self._relief = Relief(warmer)
        self._background = background
        self._newcomers = newcomers
        self._advisor = advisor
        self._fleet = index.fleet
        self._review_at: dict[VersionState, float] = {}
        self._movable: dict[VersionState, None] = {}

    def take_movable(self) -> list[VersionState]:
        """The versions whose queued starts may be better off elsewhere by now."""
        movable, self._movable = self._movable | self._index.dirty_versions, {}
        return [version for version in movable if version.fetches]

    def wants(self, now: float, behind: bool = False) -> dict[str, Wants]:
        """What has changed since the last call. A leader that is `behind` begins no fetch on a guess."""
        index, dirty = self._index, self._index.dirty_versions
        index.effort = EFFORT_PER_CALL
        self._fleet.count_slots()
        for version in [version for version, at in self._review_at.items() if at <= now]:
            del self._review_at[version]
            dirty[version] = self._movable[version] = None
        for version in list(dirty):
            index.effort -= 1 + len(version.fetches) // 50
            self._warmer.call_off_hopeless(version, now)
            self._relief.steer(version, now)
            if self._requests.steer(version, now) | self._bursts.steer(version, now, behind):
                pause_s = 2 * NEGLIGIBLE_SHARE * max(1.0, index.rates.fetch_s(version))
                review_at = now + pause_s * _turns_away(version)
                self._review_at[version] = min(review_at, self._review_at.get(version, review_at))
            dirty.pop(version, None)
            if index.effort <= 0:
                # It may have been cut short. It goes on at the next call, after the others.
                dirty[version] = None
                break
        if not behind:
            self._background.advance(now)
            self._newcomers.advance(now)
        index.effort = EFFORT_PER_CALL
        return self._advisor.changes(now)

    def next_call_at(self) -> float:
        """When `moves` and `wants` next have work, if nothing happens meanwhile. For the simulator."""
        if self._index.dirty_versions or self._index.dirty_machines or self._movable:
            return -math.inf
        return min(self._background.next_at(), *self._review_at.values(), math.inf)


def _turns_away(version: VersionState) -> float:
    """Nothing happens to fetches that stand in long lines, and the version is looked at when one begins."""
    turns = math.inf if version.fetches else 1.0
    for fetch in version.fetches.values():
        if not fetch.stands_in_line:
            return 1.0
        turns = min(turns, len(fetch.host.fetches) / line.AT_ONCE)
    return turns
