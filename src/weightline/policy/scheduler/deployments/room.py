"""The room that a deployment's stopping replicas free, and its claims on that room.

A deployment that lacks replicas, and has no room for them elsewhere, claims what its own replicas free,
whoever stopped them. That follows from the records, so a new leader or a new release finds the same claims.
A roll that dips also keeps the room that it has freed for the good release, until its replacements serve.
Room that is free already is noted in the deployment's record.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence

from weightline.policy.planner.index.gpus import gpus_of
from weightline.policy.scheduler.claims import Claim
from weightline.policy.scheduler.deployments.context import Context
from weightline.records.deployments import Deployment
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, StartSpec, State


def by_machine(starts: Iterable[Start]) -> defaultdict[str, list[Start]]:
    groups: defaultdict[str, list[Start]] = defaultdict(list)
    for start in starts:
        groups[start.machine or ""].append(start)
    return groups


def lacks_room(deployment: Deployment) -> bool:
    return deployment.reason is not None and deployment.reason.code in (Code.NO_CAPACITY, Code.NO_DISK_SPACE)


class Room:
    """One deployment's view of it."""

    def __init__(self, context: Context, deployment: Deployment) -> None:
        self._context, self._deployment, self._name = context, deployment, deployment.name
        self._claims = context.starts.claims
        self._replicas = context.cache.state.starts_of_deployment[deployment.name]

    @property
    def clearing(self) -> dict[str, Claim]:
        """The claims that a replica could use as soon as their room is free."""
        usable = self._context.liveness.usable
        return {machine: claim for machine, claim in self._claims.of(self._name).items() if machine in usable}

    def gain(self, spec: StartSpec, machine: str, leaving: Sequence[Start], more: Sequence[Start]) -> int:
        """How many more replicas the machine could take if `more` ended too."""
        return self._freed_by(spec, machine, [*leaving, *more]) - self._freed_by(spec, machine, leaving)

    def presume(self) -> None:
        """Claims all that could be needed. A new leader may see a replica end before its first pass."""
        due, stopping = self._deployment.room_due, self._stopping()
        claims = {
            machine: Claim(_names(stopping[machine]), len(stopping[machine]), due.get(machine, 0))
            for machine in dict.fromkeys([*stopping, *due])
        }
        self._claims.set(self._name, claims)

    @property
    def due(self) -> dict[str, int]:
        return {machine: claim.due for machine, claim in self._claims.of(self._name).items() if claim.due}

    def note_stopped(self, start: Start) -> None:
        """Its room was not claimed while there was other room, but that may have been taken since."""
        claim = self._claims.of(self._name).get(start.machine or "")
        is_claimed = claim is not None and start.name in claim.leaving
        if start.machine and not is_claimed and gpus_of(start) >= (self._deployment.target.gpus or 0):
            self._claims.give_back(self._name, start.machine)

    def reserve(self, spec: StartSpec) -> None:
        """Claims the free room for which a replica was stopped. It is kept only if there is no other."""
        spot = self._context.starts.find_spot(spec, deployment=self._name)
        if not isinstance(spot, Reason):
            self._claims.give_back(self._name, spot.machine)

    def collect(self) -> None:
        """Makes the room due that has come free since the last pass."""
        for machine, claim in self._claims.of(self._name).items():
            left = [self._replicas[name] for name in claim.leaving if name in self._replicas]
            if len(left) < len(claim.leaving):
                coming = min(claim.coming, self._expected(self._deployment.target, machine, left))
                claim.due += claim.coming - coming
                claim.leaving, claim.coming = _names(left), coming

    def claim(self, claims: dict[str, Claim]) -> None:
        self._claims.set(self._name, claims)

    def to_go_on(self, specs: Sequence[StartSpec], wanted: int, paused: bool) -> dict[str, Claim]:
        """The room for `wanted` replicas of any of these releases."""
        earlier, stopping = self._claims.of(self._name), self._stopping() if specs else {}
        due = self._claims.due_to(self._name)
        scarce = [spec for spec in specs if (due or stopping) and self._has_no_room(spec, due)]
        # Whatever other room there is now will be gone by the end of a pause, if others wait for it.
        coveted = [machine for machine in due if paused and self._is_coveted(machine, specs)]
        claims: dict[str, Claim] = {}
        for machine in dict.fromkeys([*due, *stopping]) if scarce else coveted:
            starts = stopping.get(machine, [])
            coming = max((self._expected(spec, machine, starts) for spec in scarce), default=0)
            keeps = machine in coveted or (machine in due and self._still_needs(scarce, machine, wanted))
            kept = earlier[machine].due if keeps else 0
            if wanted > 0 and coming + kept:
                claims[machine] = Claim(_names(starts), coming, kept)
                wanted -= coming + kept if machine in self._context.liveness.usable else 0
        return claims

    def with_way_back(
        self, claims: dict[str, Claim], good: StartSpec, wanted: int, doubtful: Collection[str]
    ) -> dict[str, Claim]:
        """Adds the freed room that `good` would need if the `doubtful` machines turned out to be broken.

        A claim closes its machine, so none is made where there is more room than the roll has freed.
        """
        due, stopping, failed_on = self.due, self._stopping(), self._deployment.failed_on
        freed = [machine for machine in dict.fromkeys([*due, *stopping]) if machine not in failed_on]
        if not (freed and self._has_no_room(good, [*due, *failed_on, *doubtful])):
            return claims
        claims = dict(claims)
        for machine in freed:
            kept = due.get(machine, 0)
            if machine in self._context.liveness.usable:
                if (slots := self._context.planner.slots(good, machine)) > kept:
                    continue
                kept = slots
            coming = self._expected(good, machine, stopping[machine])
            if claim := claims.get(machine):
                claims[machine] = Claim(claim.leaving, max(claim.coming, coming), max(claim.due, kept))
            elif wanted > 0 and coming + kept:
                claims[machine] = Claim(_names(stopping[machine]), coming, kept)
                wanted -= coming + kept
        return claims

    def _stopping(self) -> defaultdict[str, list[Start]]:
        stuck = self._deployment.stuck
        return by_machine(
            s for s in self._replicas.values() if s.state is State.STOPPING and s.name not in stuck
        )

    def _is_coveted(self, machine: str, specs: Sequence[StartSpec]) -> bool:
        """Whether both this deployment and another that waits could use the machine's free room."""
        slots, deployments = self._context.planner.slots, self._context.cache.state.deployments.values()
        waiting = (other for other in deployments if other.name != self._name and lacks_room(other))
        return any(slots(spec, machine) for spec in specs) and any(
            slots(other.target, machine) for other in waiting
        )

    def _has_no_room(self, spec: StartSpec, apart_from: list[str]) -> bool:
        return isinstance(self._context.starts.find_spot(spec, apart_from, self._name), Reason)

    def _still_needs(self, specs: list[StartSpec], machine: str, wanted: int) -> bool:
        """Whether to keep room that is free, but that a pause or `max_surge` has left unused so far."""
        if machine not in self._context.liveness.usable:
            return True
        return any(0 < self._context.planner.slots(spec, machine) <= wanted for spec in specs)

    def _expected(self, spec: StartSpec, machine: str, leaving: Sequence[Start]) -> int:
        """A machine that takes no starts now may do so by the time that they end."""
        usable = machine in self._context.liveness.usable
        return self._freed_by(spec, machine, leaving) if usable else len(leaving)

    def _freed_by(self, spec: StartSpec, machine: str, leaving: Sequence[Start]) -> int:
        if not leaving:
            return 0
        planner = self._context.planner
        freed = planner.slots(spec, machine, leaving) - planner.slots(spec, machine)
        if spec.gpus and machine not in self._claims.of(self._name) and self._is_contested(machine):
            # Another deployment was there first, and counts on the GPUs that are idle.
            return min(freed, sum(map(gpus_of, leaving)) // spec.gpus)
        return freed

    def _is_contested(self, machine: str) -> bool:
        held_for = self._context.planner.held_back_for(machine)
        return held_for not in (None, self._name) or machine in self._claims.against(self._name)


def _names(starts: Iterable[Start]) -> frozenset[str]:
    return frozenset(start.name for start in starts)
