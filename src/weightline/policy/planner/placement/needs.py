"""Works out what a spec, or a queued start, needs of a machine."""

import math
from bisect import bisect_left
from collections.abc import Collection, Iterator

from weightline.policy.planner.index.copies import CopyIndex
from weightline.policy.planner.index.masks import without
from weightline.policy.planner.placement import filters
from weightline.policy.planner.placement.filters import Need
from weightline.policy.planner.placement.queue import Queue
from weightline.policy.planner.placement.yielding import Yielding
from weightline.policy.state import CatalogState
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, StartSpec, State


class Needs:
    def __init__(self, state: CatalogState, index: CopyIndex, queue: Queue, yielding: Yielding) -> None:
        self._state = state
        self._index = index
        self._queue = queue
        self._yielding = yielding
        self._fleet = index.fleet
        self.latest: dict[str, Need] = {}
        """By version. They hold until a machine, a version or a group of Pods changes."""

    def of(
        self, spec: StartSpec, deployment: str | None = None, avoid: Collection[str] = ()
    ) -> Need | Reason:
        need = self.latest.get(spec.version)
        if need is None or need.spec != spec:
            if unknown := [name for name in spec.versions if not self._state.holdable(name)]:
                return Reason(Code.UNKNOWN_VERSION, f"{unknown[0]} is not a saved version")
            gpus = self._state.versions[spec.version].gpus if spec.gpus is None else spec.gpus
            versions = tuple(map(self._index.version, spec.versions))
            need = Need(
                versions, spec, gpus, self._fleet.registered, set_aside=self._fleet.set_aside_for(spec)
            )
            if spec.part is None and spec.machines:
                # A replica in parts is judged by the largest, since no machine needs room for the whole.
                need = max(self.of_ranks(need), key=Need.room_bytes)._replace(spec=spec)
            need = need._replace(possible=filters.passing(self._fleet, need, filters.LASTING))
            self.latest[spec.version] = need
        if deployment or avoid or self._queue.reserving:
            avoided, reserved = self._fleet.mask(avoid), self._queue.against(spec, deployment)
            return need._replace(deployment=deployment, avoided=avoided, reserved=reserved)
        return need

    def to_move(self, start: Start, avoid: Collection[str], keeps_rack: bool = True) -> Need | Reason:
        need, fleet = self.of(start.spec, start.deployment, avoid), self._fleet
        if start.member is None or isinstance(need, Reason):
            return need
        others = [m.machine for m in self._state.fellows(start) if m.machine and m.name != start.name]
        near = sum(fleet.having("rack", rack) for rack in {fleet.host(name).spec.rack for name in others})
        far = without(fleet.registered, near) if keeps_rack else 0
        return need._replace(avoided=need.avoided | fleet.mask(others) | far, near=near)

    def for_rank(self, need: Need, rank: int) -> Need:
        spec = need.spec.for_rank(rank, self._state.versions[need.spec.version].terms)
        if spec is need.spec:
            return need
        versions = tuple(map(self._index.version, spec.versions))
        need = need._replace(spec=spec, versions=versions, possible=self._fleet.registered)
        return need._replace(possible=filters.passing(self._fleet, need, filters.LASTING))

    def of_ranks(self, need: Need) -> list[Need]:
        return [self.for_rank(need, rank) for rank in range(need.spec.machines or 1)]

    def preempting(self, need: Need, ceiling: float = math.inf) -> Need:
        known = self._state.deployments.get(need.deployment or "")
        if known and known.restored and not (known.is_vouched_for or "replicas" in known.named):
            return need  # Only a backup says that it wants this replica.
        return need._replace(gains=self._yielding.gains(need.spec.priority, ceiling)) if need.gpus else need

    def as_gentle_as(self, winner: Start, need: Need) -> Need:
        """For a move that only gains time. It may take no higher priority than it would spare."""
        state = self._state
        losers = (each for each in state.holders_of_awaited(winner) if each.state is not State.STOPPING)
        spared = (each for each in losers if all(s.name == winner.name for s in state.winners_over(each)))
        return self.preempting(need, max((each.spec.priority for each in spared), default=-math.inf))

    def ways_to_meet(
        self, need: Need, suspects: Collection[str], is_whole: bool, preempts: bool = True
    ) -> Iterator[Need]:
        """Free GPUs go before preemption, and in each case sound machines before suspects.

        `is_whole`: every rank of a replica is to be placed. The last way leaves nothing out.
        """
        cautious = need.avoided | self._fleet.mask(suspects) if suspects else 0
        if cautious:
            yield need._replace(avoided=cautious)
        yield need
        if preempts and (need := self.preempting(need)).gains:
            for way in (need._replace(avoided=cautious), need) if cautious else (need,):
                tried = [way.gains]
                # A try shows which disks lack room, so that the next may have to go further.
                while (gentle := self._gentlest(way, is_whole)).gains not in tried:
                    tried.append(gentle.gains)
                    yield gentle
                yield way

    def _gentlest(self, need: Need, is_whole: bool) -> Need:
        """A need that preempts, with only the losers up to the lowest priority that will do."""

        def will_do(ceiling: float) -> bool:
            way = self.preempting(need, ceiling)
            ranks = self.of_ranks(way) if is_whole else [way]
            return filters.refusal_of_ranks(self._fleet, ranks) is None

        ceilings = self._yielding.ceilings(need.spec.priority)
        found = bisect_left(ceilings, True, key=will_do)
        return self.preempting(need, ceilings[found]) if found < len(ceilings) else need
