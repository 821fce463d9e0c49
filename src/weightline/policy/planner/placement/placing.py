"""Finds machines for a new replica."""

from collections.abc import Collection, Mapping

from weightline.policy.planner.index.fleet import Fleet
from weightline.policy.planner.index.masks import Mask
from weightline.policy.planner.placement import filters
from weightline.policy.planner.placement.filters import Need
from weightline.policy.planner.placement.grouping import Grouping
from weightline.policy.planner.placement.needs import Needs
from weightline.policy.planner.placement.placer import Assignment, Placer
from weightline.records.reasons import Code, Reason
from weightline.records.starts import StartSpec


class Placing:
    def __init__(self, fleet: Fleet, needs: Needs, placer: Placer) -> None:
        self._fleet = fleet
        self._needs = needs
        self._placer = placer
        self._grouping = Grouping(fleet, placer)

    def place(
        self, spec: StartSpec, now: float, avoid: Collection[str] = (), deployment: str | None = None
    ) -> Assignment | Reason:
        """Where a replica's first rank would go."""
        spots = self.place_replica(spec, now, avoid, deployment)
        return spots if isinstance(spots, Reason) else spots[0]

    def place_replica(
        self,
        spec: StartSpec,
        now: float,
        avoid: Collection[str] = (),
        deployment: str | None = None,
        suspects: Collection[str] = (),
        survivors: Mapping[int, str] = {},
        preempts: bool = True,
        closed: Mask | None = None,
    ) -> list[Assignment] | Reason:
        """A machine for every rank, or for none. It books nothing: the caller applies the starts.

        `suspects` are tried last. `survivors` has the machines of the group that this one replaces, by rank.
        `closed` is given for a standby, and adds to `avoid`.
        """
        wish, fleet, size = self._needs.of(spec, deployment, avoid), self._fleet, spec.machines or 1
        if isinstance(wish, Reason):
            return wish
        if closed is not None:
            # Once activated it would break up an idle machine, so in a busy fleet it waits for a fetch.
            last = fleet.idle if wish.gpus and 2 * fleet.idle.bit_count() < fleet.size else 0
            wish = wish._replace(avoided=wish.avoided | closed, standby=True, last=last)
        if survivors and size == 1:
            wish = wish._replace(
                near=fleet.mask(survivors.values()) & (wish.version.holders | wish.version.incoming)
            )
        for need in self._needs.ways_to_meet(wish, suspects, size > 1, preempts):
            if size > 1:
                needs = self._needs.of_ranks(need)
                bits = {rank: fleet.mask([machine]) for rank, machine in survivors.items()}
                if spots := self._grouping.choose(needs, bits, now):
                    return spots
            elif choice := self._placer.choose(need, fleet.registered, now):
                return [self._placer.assignment(need, choice)]
        if reason := filters.refusal_of_ranks(fleet, self._needs.of_ranks(need) if size > 1 else [need]):
            return reason
        if size > 1:
            return Reason(Code.NO_DISK_SPACE, f"too few machines with free GPUs have room for {need.names}")
        raise RuntimeError(f"no machine was chosen for {spec.version}, although one passes every rule")

    def place_alike(self, spec: StartSpec, last: Assignment, now: float) -> Assignment | None:
        """Spares a search, if the start that has just been booked at `last` leaves as good a place there."""
        need = self._needs.of(spec) if last.is_ideal else None
        return self._placer.alike(need, last, now) if isinstance(need, Need) else None
