"""The GPUs that preemptible starts hold, and which of them a higher priority should take."""

import math
from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import NamedTuple

from weightline.policy.planner.index.entities import MachineEntry
from weightline.policy.planner.index.fleet import EFFORT_PER_CALL, Fleet
from weightline.policy.planner.index.gpus import free_gpus, pick
from weightline.policy.planner.index.masks import Mask, prefer, shun, without
from weightline.policy.planner.placement.filters import Need
from weightline.policy.state import CatalogState
from weightline.records.starts import LEFTOVER_CAUSES, Start, State

_REMEMBERED_PRIORITIES = 32
_CHEAPEST_FIRST = (State.STOPPING, State.QUEUED, State.PLACED, State.RUNNING)


class _Offer(NamedTuple):
    priorities: tuple[int, ...] = ()
    """For each GPU that could be taken, the priority that must be exceeded. In rising order."""
    least_loss: int = 0
    """The GPUs of the smallest replica that holds one of them."""
    doomed: tuple[int, ...] = ()
    """Those of `priorities` whose starts have to go anyway."""

    def gain(self, priority: int, ceiling: float) -> int:
        below = sum(each < priority and each <= ceiling for each in self.priorities)
        return below + sum(ceiling < each < priority for each in self.doomed)


class Yielding:
    """An index that is brought up to date only when it is used, and costs nothing without such starts."""

    def __init__(self, state: CatalogState, fleet: Fleet) -> None:
        self._state, self._fleet = state, fleet
        self._offers: dict[MachineEntry, _Offer] = {}
        self._stale: dict[MachineEntry, None] = {}
        self._gains: dict[tuple[int, float], dict[int, Mask]] = {}
        self._by_priority: dict[int, Mask] = {}
        self._by_loss: dict[int, Mask] = {}
        self._doomed: Mask = 0
        """Machines with a replica that has to go anyway, and holds GPUs that nobody awaits."""

    def start_changed(self, start: Start) -> None:
        """Call it for a start that is preemptible or awaits GPUs, with its record as it was and as it is."""
        if start.machine:
            losers = self._state.holders_of_awaited(start)
            bookings = (each for loser in losers for each in self._state.fellows(loser))
            for machine in (start.machine, *(each.machine for each in bookings)):
                if host := self._fleet.by_name.get(machine or ""):
                    self._stale[host] = None
            if len(self._stale) > EFFORT_PER_CALL:
                self.refresh()

    def gains(self, priority: int, ceiling: float = math.inf) -> Mapping[int, Mask]:
        """The machines, by how many GPUs a start of this priority could take there.

        Above the priority `ceiling`, it takes only those of starts that have to go anyway.
        """
        self.refresh()
        if not self._offers:
            return {}
        if (key := (priority, ceiling)) not in self._gains:
            if len(self._gains) >= _REMEMBERED_PRIORITIES:
                del self._gains[next(iter(self._gains))]
            gains = self._gains[key] = {}
            for host, offer in self._offers.items():
                _toggle(gains, offer.gain(*key), host.bit)
        return {gpus: machines for gpus, machines in self._gains[key].items() if gpus}

    def ceilings(self, priority: int) -> list[float]:
        """Those that spare some of the starts which this priority could preempt, lowest first."""
        return [-math.inf, *sorted(level for level in self._by_priority if level < priority)][:-1]

    def replicas_on(self, machine: str, gpus: Collection[int]) -> set[str]:
        starts = self._state.starts_on[machine].values()
        return {start.replica_id for start in starts if any(gpu in gpus for gpu in start.booked_gpus)}

    def machines_of(self, replicas: Collection[str]) -> Mask:
        live = filter(None, map(self._state.starts.get, replicas))
        return self._fleet.mask(machine for replica in live for machine in replica.machines)

    def cheapest(self, need: Need, candidates: Mask) -> Mask:
        """Those where nobody more has to go, or else the lowest priorities, and then the least work."""
        fleet = self._fleet
        candidates = prefer(candidates, self._doomed)
        lower = [mask for level, mask in sorted(self._by_priority.items()) if level < need.spec.priority]
        candidates = next((found for mask in lower if (found := candidates & mask)), candidates)
        for machines in reversed(lower):
            candidates = shun(candidates, machines)
        for loss, machines in sorted(self._by_loss.items(), reverse=True):
            if loss > need.gpus:
                candidates = shun(candidates, machines)
        version = need.version
        tiers = version.holders & version.verified, version.holders, version.incoming, candidates
        cheapest = fleet.emptiest(without(candidates, fleet.awaited | fleet.slow))
        for tier in tiers:
            cheapest |= fleet.emptiest(candidates & tier)
        return cheapest

    def gpus_to_take(self, host: MachineEntry, need: Need, free_count: int) -> tuple[int, ...]:
        """Up to that many free GPUs, and those of as few and as cheap starts as make up the rest."""
        takeable = {
            gpu: starts
            for gpu, starts in self._users(host).items()
            if all(start.spec.gives_way_to(need.spec) for start in starts)
        }
        free = [index for index, _ in free_gpus(host, host.busy_gpus)]

        def freed_by(losers: list[Start]) -> list[int]:
            names = {start.name for start in losers}
            emptied = (gpu for gpu, starts in takeable.items() if all(s.name in names for s in starts))
            return [*free[:free_count], *emptied]

        everybody = {start.name: start for starts in takeable.values() for start in starts}
        # The oldest of equals is spared first, as it has done the most work.
        losers = sorted(
            sorted(everybody.values(), key=lambda s: s.name), key=lambda s: self._worth(s, need), reverse=True
        )
        for spared in list(losers):
            if len(freed_by(rest := [start for start in losers if start is not spared])) >= need.gpus:
                losers = rest
        busy = without((1 << host.spec.gpus) - 1, sum(1 << gpu for gpu in freed_by(losers)))
        return pick(free_gpus(host, busy), need.gpus)

    def machine_changed(self, host: MachineEntry) -> None:
        if any(start.spec.preemptible for start in self._state.starts_on.get(host.name, {}).values()):
            self._stale[host] = None

    def deployment_changed(self, name: str) -> None:
        for replica in self._state.starts_of_deployment.get(name, {}).values():
            for start in self._state.bookings(replica) if replica.spec.preemptible else ():
                self.start_changed(start)

    def refresh(self) -> None:
        while self._stale:
            host = self._stale.popitem()[0]
            users = self._users(host).values()
            firsts = {starts[0].name: starts[0] for starts in users}
            doomed = {name for name, start in firsts.items() if self._is_doomed(start)}
            new = _Offer(
                tuple(sorted(max(start.spec.priority for start in starts) for starts in users)),
                min((_loss(start) for starts in users for start in starts), default=0),
                tuple(each[0].spec.priority for each in users if not each[1:] and each[0].name in doomed),
            )
            for offer in filter(lambda each: each.priorities, (self._offers.pop(host, _Offer()), new)):
                for key, gains in self._gains.items():
                    _toggle(gains, offer.gain(*key), host.bit)
                for priority in set(offer.priorities):
                    _toggle(self._by_priority, priority, host.bit)
                _toggle(self._by_loss, offer.least_loss, host.bit)
            if new.priorities:
                self._offers[host] = new
            self._doomed = without(self._doomed, host.bit)
            if doomed:
                self._doomed |= host.bit

    def _users(self, host: MachineEntry) -> dict[int, list[Start]]:
        """The starts that hold or await each GPU, for those that somebody could take."""
        users: defaultdict[int, list[Start]] = defaultdict(list)
        for start in self._state.starts_on.get(host.name, {}).values():
            for gpu in () if start.is_dispensable else start.booked_gpus:
                users[gpu].append(start)
        in_service = dict(free_gpus(host, 0)) if users else {}
        return {
            gpu: starts
            for gpu, starts in users.items()
            if gpu in in_service and all(self._can_go(start, host) for start in starts)
        }

    def _can_go(self, start: Start, host: MachineEntry) -> bool:
        if start.serves_an_outside_server(host.spec.default_runtime):
            return False
        # A deployment may have ceased to be preemptible since the backup.
        if (deployment := self._state.deployments.get(start.deployment or "")) and deployment.restored:
            return False
        return start.spec.preemptible and not (start.reason and start.reason.cause in LEFTOVER_CAUSES)

    def _is_doomed(self, start: Start) -> bool:
        return start.state is State.STOPPING or bool(self._state.winners_over(start))

    def _worth(self, start: Start, need: Need) -> tuple[int, ...]:
        return (
            not (start.replica_id in need.doomed or self._is_doomed(start)),
            start.spec.priority,
            _CHEAPEST_FIRST.index(start.state),
            _loss(start),
        )


def _loss(start: Start) -> int:
    return len(start.booked_gpus) * (start.spec.machines or 1)


def _toggle(masks: dict[int, Mask], key: int, machine: Mask) -> None:
    if mask := masks.pop(key, 0) ^ machine:
        masks[key] = mask
