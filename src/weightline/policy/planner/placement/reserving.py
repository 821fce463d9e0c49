"""Where a waiting replica reserves GPUs, so that smaller starts do not take each one as it comes free.

A replica never reserves where an entry ahead of it has, and a group that has only some of its machines in
sight keeps off none but lower priorities. So the first in the queue waits only for running starts, and no two
wait for each other.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import islice

from weightline.policy.planner.index.entities import MachineEntry
from weightline.policy.planner.index.fleet import Fleet
from weightline.policy.planner.index.gpus import free_gpus, gpus_of
from weightline.policy.planner.index.masks import Mask, members, without
from weightline.policy.planner.index.rates import SAMPLED_MACHINES
from weightline.policy.planner.placement import filters
from weightline.policy.planner.placement.filters import Need
from weightline.policy.planner.placement.queue import Entry, Queue
from weightline.policy.state import CatalogState
from weightline.records.machines import Duty

MOST_RESERVED_SHARE = 0.1
"""Of the ready machines. The first entry that reserves may exceed it, or a large group could never."""
PATIENCE_S = 600.0
"""A machine on which no GPU has come free for this long is given up for another."""


@dataclass(slots=True)
class _Search:
    still: Mask
    """The machines that show no sign of emptying."""
    stirred: Mask = 0
    """The machines on which GPUs have come free since it last looked."""
    patience_s: float = PATIENCE_S
    progress: dict[MachineEntry, tuple[int, float]] = field(default_factory=dict)
    """The most GPUs that it could have had on each of its machines, and since when."""


class Reserving:
    """Sets each entry's `awaited`.

    A group leaves whole machines idle while it waits. So it counts only on those that have room, or on which
    a start has ended while it waited, and leaves them open to its equals until there are enough of them.
    """

    def __init__(
        self, state: CatalogState, fleet: Fleet, queue: Queue, working_s: Callable[[], float]
    ) -> None:
        self._state, self._fleet, self._queue, self._working_s = state, fleet, queue, working_s
        self._searches: dict[str, _Search] = {}
        self._stirred: Mask = 0

    def gpus_freed(self, host: MachineEntry) -> None:
        if self._searches:
            self._stirred |= host.bit

    def forget(self, name: str) -> None:
        self._searches.pop(name, None)

    def reserve(self, entry: Entry, need: Need) -> None:
        fleet, size = self._fleet, need.spec.machines or 1
        search = self._search(entry, size)
        others = (each for each in self._queue.reserving.values() if each.place < entry.place)
        others = (each for each in others if not each.is_partial or each.spec.priority > entry.spec.priority)
        ahead = [machine for each in others for machine in each.awaited]
        hosts: list[MachineEntry] = []
        if size > (most := MOST_RESERVED_SHARE * fleet.usable.bit_count()):
            # A busy fleet never has so much room by chance.
            self._queue.stop_lending(entry)
        # A start of one GPU takes the next that comes free, so nothing can pass it.
        if size * need.gpus > 1 and not (ahead and len(ahead) + size > most):
            possible = without(filters.passing(fleet, need, (filters.USABLE,)), fleet.mask(ahead))
            held = self._still_worth_it(entry, search, need, possible) if len(entry.awaited) == size else []
            choose = self._for_group if size > 1 else self._for_one
            hosts = choose(search, need, possible, held)
        now = self._working_s()
        timed = hosts if len(hosts) == size else []
        search.progress = {host: search.progress.get(host, (need.room_on(host), now)) for host in timed}
        search.stirred = 0
        # Others' copies would keep its disk full, so there it waits for the whole machine.
        roomy = [host for host in hosts if fleet.has_room(host, need.versions)]
        gpus = {host.name: need.gpus if host in roomy else len(free_gpus(host, 0)) for host in hosts}
        long_shots = (host.name for host in hosts if self._gpus_beside(host, need, None) < need.gpus)
        self._queue.set_awaited(entry, gpus, long_shots)

    def _search(self, entry: Entry, size: int) -> _Search:
        for search in self._searches.values() if self._stirred else ():
            search.still = without(search.still, self._stirred)
            search.stirred |= self._stirred
        self._stirred = 0
        if entry.name not in self._searches:
            unproven = without(self._fleet.registered, self._fleet.mask(entry.awaited))
            self._searches[entry.name] = _Search(unproven if size > 1 else 0)
        return self._searches[entry.name]

    def _still_worth_it(
        self, entry: Entry, search: _Search, need: Need, possible: Mask
    ) -> list[MachineEntry]:
        now, held = self._working_s(), []
        for host in filter(None, map(self._fleet.by_name.get, entry.awaited)):
            most, since = search.progress.get(host, (-1, now))
            if (room := need.room_on(host)) > most:
                since, search.progress[host] = now, (room, now)
            is_ready = room >= need.gpus and self._fleet.has_room(host, need.versions)
            if not is_ready and now - since >= search.patience_s:
                search.still |= host.bit
            elif possible & host.bit and self._can_empty(host, need):
                held.append(host)
        return held

    def _for_one(
        self, search: _Search, need: Need, possible: Mask, held: list[MachineEntry]
    ) -> list[MachineEntry]:
        others = possible & search.stirred if held else without(possible, search.still)
        if hosts := self._nearest(others, need, held, 1):
            return hosts
        search.still = 0
        return self._nearest(possible, need, [], 1)

    def _for_group(
        self, search: _Search, need: Need, possible: Mask, held: list[MachineEntry]
    ) -> list[MachineEntry]:
        fleet, size = self._fleet, need.spec.machines or 1
        hopeful = without(possible, without(search.still, filters.with_gpus(fleet, need, need.gpus)))
        scopes = (
            [each for each in fleet.racks(hopeful) if each.bit_count() >= size]
            if need.spec.same
            else [hopeful]
        )
        own = sum(host.bit for host in held)
        scopes.sort(key=lambda scope: (self._lacking_gpus(scope, need, size), not scope & own))
        for scope in scopes:
            hosts = self._nearest(scope, need, [host for host in held if scope & host.bit], size)
            if len(hosts) == size:
                return hosts
        if search.still & sum(host.bit for host in search.progress):
            # It ran out of patience and has lost what it had. With more, it outlasts any start that ends.
            search.patience_s *= 2
        return self._for_part(need, hopeful, size)

    def _for_part(self, need: Need, hopeful: Mask, size: int) -> list[MachineEntry]:
        """The machines that it has in sight, where enough others stay that may yet empty or answer again."""
        fleet = self._fleet
        away = (fleet.hosts[i] for i in members(without(need.possible & fleet.staying, fleet.usable)))
        able = filters.passing(fleet, need, (filters.USABLE,))
        able |= sum(host.bit for host in away if host.record and host.record.duty is Duty.ACTIVE)
        scopes = fleet.racks(able) if need.spec.same else [able]
        in_sight = (scope & hopeful for scope in scopes if scope.bit_count() >= size)
        best = min(in_sight, key=lambda scope: (self._lacking_gpus(scope, need, size), not scope), default=0)
        return self._nearest(best, need, [], size)

    def _lacking_gpus(self, machines: Mask, need: Need, size: int) -> int:
        having = (filters.with_gpus(self._fleet, need, gpus) & machines for gpus in range(1, need.gpus + 1))
        return sum(max(0, size - each.bit_count()) for each in having)

    def _nearest(self, machines: Mask, need: Need, held: list[MachineEntry], size: int) -> list[MachineEntry]:
        """The emptiest, but first those with some room that need no replica to leave, as few do."""
        fleet, machines = self._fleet, without(machines, sum(host.bit for host in held))
        hosts = (fleet.hosts[i] for level in reversed(fleet.by_free_gpus) for i in members(level & machines))
        able = [*held, *islice((h for h in hosts if self._can_empty(h, need)), SAMPLED_MACHINES + size - 1)]
        able.sort(
            key=lambda h: (
                not need.room_on(h),
                self._gpus_beside(h, need, None) < need.gpus,
                -min(need.gpus, need.room_on(h)),
            )
        )
        return able[:size]

    def _can_empty(self, host: MachineEntry, need: Need) -> bool:
        """Whether the replica would fit once all but its own deployment's had left."""
        if self._gpus_beside(host, need, need.deployment) < need.gpus:
            return False
        starts = (each for each in self._state.starts_on[host.name].values() if not each.is_dispensable)
        own = {name for s in starts if s.deployment == need.deployment for name in s.spec.versions}
        return host.has_room(need.versions, [version for version in host.live if version.name in own])

    def _gpus_beside(self, host: MachineEntry, need: Need, deployment: str | None) -> int:
        """Its GPUs, less those of one deployment's replicas, or of any that would not give way."""
        starts = self._state.starts_on[host.name].values()
        replicas = (each for each in starts if each.deployment and not each.is_dispensable)
        replicas = (each for each in replicas if not each.spec.gives_way_to(need.spec))
        return len(free_gpus(host, 0)) - sum(
            gpus_of(each, host.closed_gpus) for each in replicas if deployment in (None, each.deployment)
        )
