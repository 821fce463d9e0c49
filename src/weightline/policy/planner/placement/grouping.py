"""Chooses all the machines of a group at once: one for each rank, and within a rack where it fits."""

from collections.abc import Iterator, Mapping, Sequence
from functools import reduce
from itertools import chain
from operator import or_

from weightline.policy.planner.index.fleet import Fleet
from weightline.policy.planner.index.masks import Mask, members, without
from weightline.policy.planner.placement import filters
from weightline.policy.planner.placement.filters import Need
from weightline.policy.planner.placement.placer import Assignment, Placer


class Grouping:
    """Nothing is booked until every rank has a machine."""

    def __init__(self, fleet: Fleet, placer: Placer) -> None:
        self._fleet, self._placer = fleet, placer

    def choose(
        self, needs: Sequence[Need], survivors: Mapping[int, Mask], now: float
    ) -> list[Assignment] | None:
        """Takes each rank's need, and the machines that ranks had in the group that this one replaces."""
        passing = [filters.passing(self._fleet, need) for need in needs]
        survivors = {
            rank: bit for rank, bit in survivors.items() if rank < len(needs) and bit & passing[rank]
        }
        for scope in self._scopes(needs, reduce(or_, passing), sum(survivors.values())):
            if choices := self._fill(needs, [scope & each for each in passing], survivors, now):
                return choices
        return None

    def _scopes(self, needs: Sequence[Need], candidates: Mask, survivors: Mask) -> Iterator[Mask]:
        """The sets of machines to try in turn."""
        fleet, size = self._fleet, len(needs)
        if candidates.bit_count() < size:
            return
        liked = self._placer.preferred(needs[0], candidates)
        free = fleet.with_free_gpus(needs[0].gpus)

        holders = [_holders(need) & candidates for need in needs]
        any_holders = reduce(or_, holders)

        def held(machines: Mask) -> int:
            """About how many ranks would begin no fetch there."""
            count = (machines & any_holders).bit_count()
            return count and min(count, sum(bool(each & machines) for each in holders))

        def merit(rack: Mask) -> tuple[int, ...]:
            is_liked = (rack & liked).bit_count() >= size
            unforced = min(size, (rack & free).bit_count())
            # The tightest fit leaves the emptier racks to larger groups.
            return (rack & survivors).bit_count(), unforced, is_liked, held(rack), -rack.bit_count()

        fitting = [rack for rack in fleet.racks(candidates) if rack.bit_count() >= size]
        fitting.sort(key=merit, reverse=True)
        if needs[0].spec.same:
            yield from fitting
            return
        best = fitting[0] if fitting else candidates
        has_most_parts = _has_parts(needs) and held(candidates) > max((size - 1) // 2, held(best))
        if without(survivors, best) or has_most_parts:
            yield candidates
        yield from fitting
        yield candidates

    def _fill(
        self, needs: Sequence[Need], passing: Sequence[Mask], survivors: Mapping[int, Mask], now: float
    ) -> list[Assignment] | None:
        fleet = self._fleet
        wished = {rank: bit for rank, bit in survivors.items() if bit & passing[rank]}
        if not _has_parts(needs):
            return self._seat(needs, passing, wished, now)
        # A part's holder is not worth a further loser.
        free = without(fleet.with_free_gpus(needs[0].gpus), sum(wished.values()))
        others = (rank for rank in range(len(needs)) if rank not in wished)
        wished |= self._match(needs, {r: _by_nearness(needs[r], passing[r] & free) for r in others})
        if spots := self._seat(needs, passing, wished, now):
            return spots
        # A small part may have taken the only machine with room for a large one.
        able = [among & filters.passing(fleet, need) for need, among in zip(needs, passing, strict=True)]
        wished = self._match(needs, {r: (*_by_nearness(needs[r], each), each) for r, each in enumerate(able)})
        return self._seat(needs, passing, wished, now) if len(wished) == len(needs) else None

    def _seat(
        self, needs: Sequence[Need], passing: Sequence[Mask], wished: Mapping[int, Mask], now: float
    ) -> list[Assignment] | None:
        """Gives each rank the machine that it wishes for, or else the best that is left."""
        fleet = self._fleet
        spots: dict[int, Assignment] = {}
        taken, near, doomed = 0, 0, frozenset[str]()
        for rank, among in (*wished.items(), *enumerate(passing)):
            if rank in spots:
                continue
            need = needs[rank]._replace(possible=without(among, taken), near=near, doomed=doomed)
            if choice := self._placer.choose(need, fleet.registered, now):
                spots[rank], taken = self._placer.assignment(need, choice), taken | choice.host.bit
                near |= fleet.having("rack", choice.host.spec.rack)
                doomed |= self._placer.losers_at(spots[rank])
        return [spots[rank] for rank in range(len(needs))] if len(spots) == len(needs) else None

    def _match(self, needs: Sequence[Need], liked: Mapping[int, Sequence[Mask]]) -> dict[int, Mask]:
        """Gives as many ranks as possible one of the machines that they like, by augmenting paths."""
        fleet, rank_on = self._fleet, dict[int, int]()

        def seat(rank: int, tried: set[int]) -> bool:
            for machine in chain(*map(members, liked[rank])):
                if machine not in tried and fleet.has_room(fleet.hosts[machine], needs[rank].versions):
                    tried.add(machine)
                    if machine not in rank_on or seat(rank_on[machine], tried):
                        rank_on[machine] = rank
                        return True
            return False

        for rank in liked:
            seat(rank, set())
        return {rank: 1 << machine for machine, rank in rank_on.items()}


def _has_parts(needs: Sequence[Need]) -> bool:
    return needs[0].version is not needs[-1].version


def _holders(need: Need) -> Mask:
    return need.version.at_hand | need.version.incoming | need.version.with_base


def _by_nearness(need: Need, among: Mask) -> tuple[Mask, ...]:
    """The machines that have its part: verified, then at all, and then as a base to rebuild it from."""
    ready = among & need.version.holders & need.version.verified
    held = among & (need.version.at_hand | need.version.incoming)
    return ready, held, without(among & _holders(need), held)
