"""Lets one machine empty for a deployment whose large replica would otherwise be passed for ever."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import islice

from weightline.policy.planner.index.entities import MachineEntry
from weightline.policy.planner.index.fleet import Fleet
from weightline.policy.planner.index.gpus import gpus_of
from weightline.policy.planner.index.masks import Mask, members, without
from weightline.policy.planner.placement import filters
from weightline.policy.planner.placement.filters import Need
from weightline.policy.state import CatalogState

MOST_HELD_SHARE = 0.1
PATIENCE_S = 600.0
"""A machine on which no GPU has come free for this long is given up for another."""
_COMPARED_MACHINES = 64


@dataclass(slots=True)
class _Progress:
    free_gpus: int
    at: float
    given_up: Mask = 0


class HoldingBack:
    """Chooses the machines in `Fleet.held_back`. Nothing is stored: a new leader is asked again."""

    def __init__(self, state: CatalogState, fleet: Fleet, working_s: Callable[[], float]) -> None:
        self._working_s = working_s
        self._state = state
        self._fleet = fleet
        self._progress: dict[str, _Progress] = {}

    def hold(self, deployment: str, need: Need) -> MachineEntry | None:
        fleet, now = self._fleet, self._working_s()
        possible = filters.passing(fleet, need, (filters.USABLE, filters.NOT_HELD_BACK))
        given_up = 0
        if host := fleet.held_back.get(deployment):
            progress = self._progress[deployment]
            if (host.level or 0) > progress.free_gpus:
                progress.free_gpus, progress.at = host.level or 0, now
            if possible & host.bit and self._can_empty(host, need) and now - progress.at < PATIENCE_S:
                return host
            given_up = progress.given_up | host.bit
            self.release(deployment)
        # A start of one GPU takes the next that comes free, so nothing can pass it.
        if need.gpus <= 1 or len(fleet.held_back) >= max(1, int(MOST_HELD_SHARE * fleet.usable.bit_count())):
            return None
        host = self._nearest(without(possible, given_up), need)
        if host is None:
            host, given_up = self._nearest(possible & given_up, need), 0
        if host:
            fleet.held_back[deployment] = host
            self._progress[deployment] = _Progress(host.level or 0, now, given_up)
        return host

    def release(self, deployment: str) -> None:
        self._fleet.held_back.pop(deployment, None)
        self._progress.pop(deployment, None)

    def release_all(self) -> None:
        self._fleet.held_back.clear()
        self._progress.clear()

    def _nearest(self, machines: Mask, need: Need) -> MachineEntry | None:
        """The emptiest, but first those that need no replica to leave, since replicas seldom do."""
        hosts = (host for host in self._emptiest_first(machines) if self._can_empty(host, need))
        return min(
            islice(hosts, _COMPARED_MACHINES),
            key=lambda host: self._gpus_beside_replicas(host, None) < need.gpus,
            default=None,
        )

    def _emptiest_first(self, machines: Mask) -> Iterator[MachineEntry]:
        for level in reversed(self._fleet.by_free_gpus):
            yield from (self._fleet.hosts[index] for index in members(level & machines))

    def _can_empty(self, host: MachineEntry, need: Need) -> bool:
        """Whether the replica would fit once all but its own deployment's had left."""
        if self._gpus_beside_replicas(host, need.deployment) < need.gpus:
            return False
        starts = self._state.starts_on[host.name].values()
        own = {name for s in starts if s.deployment == need.deployment for name in s.spec.versions}
        return host.has_room(need.versions, [version for version in host.live if version.name in own])

    def _gpus_beside_replicas(self, host: MachineEntry, deployment: str | None) -> int:
        """Beside those of one deployment, or of any."""
        starts = self._state.starts_on[host.name].values()
        return host.gpus - sum(
            gpus_of(s) for s in starts if s.deployment and deployment in (None, s.deployment)
        )
