"""Finds other machines for queued starts."""

from collections.abc import Callable, Collection, Iterable
from functools import reduce
from operator import and_

from weightline.policy.planner.index.entities import VersionState
from weightline.policy.planner.index.fleet import Fleet
from weightline.policy.planner.placement import filters
from weightline.policy.planner.placement.filters import Need
from weightline.policy.planner.placement.needs import Needs
from weightline.policy.planner.placement.placer import Assignment, Moves, Placer
from weightline.policy.planner.placement.standing_by import NO_IDLE_GPUS
from weightline.records.reasons import Reason
from weightline.records.starts import Start


class Moving:
    def __init__(self, fleet: Fleet, needs: Needs, placer: Placer) -> None:
        self._fleet = fleet
        self._needs = needs
        self._placer = placer

    def place_again(
        self, start: Start, now: float, avoid: Collection[str], suspects: Collection[str]
    ) -> Assignment | Reason:
        """Another machine for a queued start. The rest of its group stays where it is."""
        wish = self._needs.to_move(start, avoid, keeps_rack=bool(start.spec.same))
        if isinstance(wish, Reason):
            return wish
        for need in self._needs.ways_to_meet(wish, suspects, is_whole=False):
            if choice := self._placer.choose(need, self._fleet.registered, now):
                return self._placer.assignment(need, choice)
        if reason := filters.refusal(self._fleet, need):
            return reason
        raise RuntimeError(f"no machine was chosen for {start.name}, although one passes every rule")

    def place_on_free_gpus(
        self, start: Start, now: float, avoid: Collection[str], within_s: float
    ) -> Assignment | None:
        """Where a queued start need not preempt, and would fetch nothing or be ready within that time."""
        if not self._fleet.with_free_gpus(start.spec.gpus or 0):
            return None
        if isinstance(need := self._needs.to_move(start, avoid), Reason):
            return None
        holders = reduce(and_, [version.at_hand for version in need.versions], need.possible)
        if choice := self._placer.choose(need._replace(possible=holders), holders, now):
            return self._placer.assignment(need, choice)
        choice = self._placer.choose(need, self._fleet.registered, now)
        return self._placer.assignment(need, choice) if choice and choice.seconds <= within_s else None

    def moves(
        self, versions: Iterable[VersionState], now: float, avoid: Callable[[Start], Collection[str]]
    ) -> Moves:
        def need_of(start: Start) -> Need | Reason:
            if start.standby:
                return NO_IDLE_GPUS
            need = self._needs.to_move(start, avoid(start))
            return (
                self._needs.as_gentle_as(start, need)
                if start.awaited_gpus and isinstance(need, Need)
                else need
            )

        for version in versions:
            yield from self._placer.moves(version, need_of, now)
