"""Gives a machine that joins with an empty disk the copies that it is most likely to be asked for."""

import heapq
from itertools import islice

from weightline.policy.planner.caching.warmer import Warmer
from weightline.policy.planner.index.entities import MachineEntry, Purpose, VersionState
from weightline.policy.planner.settings import PlannerSettings

MOST_COPIES = 4
BUDGET_SHARE = 0.5
"""Of what background warming may overdraw, so that a wave of machines leaves the rest for other demand."""
_CONSIDERED_VERSIONS = 32
_MACHINES_A_PASS = 50
_PAUSE_S = 1.0


class Newcomers:
    """It evicts nothing, never reads the origin, and leaves a version alone while starts wait for it."""

    def __init__(self, warmer: Warmer, settings: PlannerSettings) -> None:
        self._warmer, self._index, self._histories = warmer, warmer.index, warmer.values.histories
        self._share = settings.standing_share
        self._joined_at: dict[MachineEntry, float] = {}
        self._passed_at = 0.0

    def joined(self, host: MachineEntry, now: float) -> None:
        if self._histories and self._share:
            self._joined_at[host] = now

    def forget(self, host: MachineEntry) -> None:
        self._joined_at.pop(host, None)

    def advance(self, now: float) -> None:
        if not self._joined_at or 0 <= now - self._passed_at < _PAUSE_S:
            return
        self._passed_at, fleet = now, self._index.fleet
        wanted = [v for v, history in self._histories.items() if v.startable and (history.recurs or v.spread)]
        likely = heapq.nlargest(_CONSIDERED_VERSIONS, wanted, key=lambda version: self._chance(version, now))
        for host in list(islice(self._joined_at, _MACHINES_A_PASS)):
            joined_at = self._joined_at.pop(host)
            if not fleet.staying & host.bit or len(host.held) >= MOST_COPIES:
                continue
            is_busy = host.fetches or self._index.fetching.bit_count() >= self._share * fleet.size
            known = [version for version in likely if self._histories[version].first_at <= joined_at]
            if is_busy or not host.usable or self._fetch_one(host, known, now):
                self._joined_at[host] = joined_at

    def _fetch_one(self, host: MachineEntry, versions: list[VersionState], now: float) -> bool:
        """Returns False once there is nothing more to give it."""
        warmer, free_bytes = self._warmer, host.free_bytes() - host.reserve_bytes
        for version in sorted(versions, key=lambda version: -self._chance(version, now)):
            if (
                version.room_bytes <= free_bytes
                and version.at_hand & self._index.fleet.usable
                and warmer.beside_gpus(version) & warmer.lacking(version) & host.bit
                and not (
                    version.of_other_ranks & host.bit or any(f.waiting for f in version.fetches.values())
                )
                and warmer.budget.allows(version.bytes, now, in_burst=False, share=BUDGET_SHARE)
            ):
                return warmer.fetch(version, host.bit, Purpose.BACKGROUND, now) is not None
        return False

    def _chance(self, version: VersionState, now: float) -> float:
        """Its starts are shared among all the room that is beside its copies."""
        return self._histories[version].rate(now) / (1 + version.slots)
