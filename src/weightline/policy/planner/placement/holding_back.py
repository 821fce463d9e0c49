"""Lets one machine empty for a deployment whose large replica would otherwise be passed for ever."""

from collections.abc import Callable
from itertools import islice

from weightline.policy.planner.index.entities import MachineEntry
from weightline.policy.planner.index.fleet import Fleet
from weightline.policy.planner.index.gpus import gpus_of
from weightline.policy.planner.index.masks import Mask, members, without
from weightline.policy.planner.index.rates import SAMPLED_MACHINES
from weightline.policy.planner.placement import filters
from weightline.policy.planner.placement.filters import Need
from weightline.policy.state import CatalogState

MOST_HELD_SHARE = 0.1
PATIENCE_S = 600.0
"""A machine on which no GPU has come free for this long is given up for another."""


class HoldingBack:
    """Chooses the machines in `Fleet.held_back`. Nothing is stored: a new leader is asked again."""

    def __init__(self, state: CatalogState, fleet: Fleet, working_s: Callable[[], float]) -> None:
        self._state, self._fleet, self._working_s = state, fleet, working_s
        self._progress: dict[MachineEntry, tuple[int, float, Mask]] = {}
        """The most GPUs that were free on it, since when, and the machines that were given up before it."""

    def hold(self, deployment: str, need: Need) -> MachineEntry | None:
        fleet, now, given_up = self._fleet, self._working_s(), 0
        possible = filters.passing(fleet, need, (filters.USABLE, filters.NOT_HELD_BACK))
        if host := fleet.held_back.get(deployment):
            most_free, since, given_up = self._progress[host]
            if (host.level or 0) > most_free:
                since, self._progress[host] = now, (host.level or 0, now, given_up)
            if possible & host.bit and self._can_empty(host, need) and now - since < PATIENCE_S:
                return host
            given_up |= fleet.held_back.pop(deployment).bit
        # A start of one GPU takes the next that comes free, so nothing can pass it.
        if need.gpus <= 1 or len(fleet.held_back) >= max(1, int(MOST_HELD_SHARE * fleet.usable.bit_count())):
            return None
        if (host := self._nearest(without(possible, given_up), need)) is None:
            host, given_up = self._nearest(possible & given_up, need), 0
        if host:
            self._progress = {other: self._progress[other] for other in fleet.held_back.values()}
            fleet.held_back[deployment], self._progress[host] = host, (host.level or 0, now, given_up)
        return host

    def _nearest(self, machines: Mask, need: Need) -> MachineEntry | None:
        """The emptiest, but first those that need no replica to leave, since replicas seldom do."""
        fleet = self._fleet
        hosts = (fleet.hosts[i] for level in reversed(fleet.by_free_gpus) for i in members(level & machines))
        able = islice((host for host in hosts if self._can_empty(host, need)), SAMPLED_MACHINES)
        return min(able, key=lambda host: self._gpus_beside_replicas(host, None) < need.gpus, default=None)

    def _can_empty(self, host: MachineEntry, need: Need) -> bool:
        """Whether the replica would fit once all but its own deployment's had left."""
        if self._gpus_beside_replicas(host, need.deployment) < need.gpus:
            return False
        starts = self._state.starts_on[host.name].values()
        own = {name for s in starts if s.deployment == need.deployment for name in s.spec.versions}
        return host.has_room(need.versions, [version for version in host.live if version.name in own])

    def _gpus_beside_replicas(self, host: MachineEntry, deployment: str | None) -> int:
        """Its GPUs, less those of one deployment's replicas, or of any deployment's."""
        replicas = (start for start in self._state.starts_on[host.name].values() if start.deployment)
        return host.spec.gpus - sum(
            gpus_of(each) for each in replicas if deployment in (None, each.deployment)
        )
