"""Creating, moving and stopping starts."""

from collections.abc import Collection

from msgspec.structs import replace

from weightline.policy.planner import Assignment, Planner
from weightline.policy.scheduler import roster
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.claims import Claims
from weightline.policy.scheduler.faulty import FaultyMachines
from weightline.policy.scheduler.load import Load
from weightline.policy.scheduler.wait_record import farthest_source
from weightline.records.levels import require_format
from weightline.records.machines import Machine
from weightline.records.pods import POD_RUNTIME
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.starts import Owner, Start, StartSpec, State, start_id

MAX_DECISIONS = 4


class Starts:
    """Writes the records of starts, on the machines that the planner chooses."""

    def __init__(self, cache: SchedulerCache, planner: Planner, faulty: FaultyMachines) -> None:
        self._cache = cache
        self._planner = planner
        self._faulty = faulty
        self.load = Load(cache)
        self._created = 0
        self.claims = Claims(planner)

    def resolve(self, spec: StartSpec) -> StartSpec:
        require_format(self._cache.format, spec.level, "groups and priorities")
        if spec.runtime == POD_RUNTIME:
            raise WeightlineError(Code.BAD_REQUEST, f"the runtime {POD_RUNTIME} is only for Kubernetes Pods")
        version, *_ = map(self._cache.version, spec.versions)
        return replace(spec, gpus=version.gpus) if spec.gpus is None else spec

    def admit(
        self, spec: StartSpec, count: int, deployment: str | None = None, avoid: Collection[str] = ()
    ) -> tuple[list[Start], Reason | None]:
        """As many queued starts as there is room for, and why not more."""
        if retired := self._cache.retirement(spec):
            return [], retired
        admitted: list[Start] = []
        while len(admitted) < count:
            spot = self.load.refusal(1) or self.find_spot(spec, avoid, deployment)
            if isinstance(spot, Reason):
                return admitted, spot if deployment else self._naming_claims(spec, spot)
            admitted.append(self.attempt(self.new(spec, deployment), spot))
        return admitted, None

    def _naming_claims(self, spec: StartSpec, refusal: Reason) -> Reason:
        """The caller may see free GPUs that are claimed."""
        if refusal.code is Code.NO_CAPACITY and (claimed := self.claims.against(None, spec.gpus or 0)):
            return replace(refusal, message=f"{refusal.message}; a roll keeps room on {min(claimed)} for now")
        return refusal

    def refuse(self, spec: StartSpec, reason: Reason, owner: Owner | None = None) -> Start:
        return self._cache.end(self.new(spec, owner=owner), State.REFUSED, reason)

    def find_spot(
        self, spec: StartSpec, avoid: Collection[str] = (), deployment: str | None = None
    ) -> Assignment | Reason:
        if not self.load.crowded:
            return self._find_spot(spec, avoid, deployment)
        spot = self._find_spot(spec, {*avoid, *self.load.crowded}, deployment)
        if isinstance(spot, Reason) and isinstance(
            any_spot := self._find_spot(spec, avoid, deployment), Assignment
        ):
            return self.load.crowding(any_spot.machine)
        return spot

    def _find_spot(
        self, spec: StartSpec, avoid: Collection[str], deployment: str | None
    ) -> Assignment | Reason:
        now, due = (
            self._cache.now,
            [name for name, gpus in self.claims.of(deployment).items() if gpus >= (spec.gpus or 0)],
        )
        if claimed := self.claims.against(deployment, spec.gpus or 0):
            avoid = {*avoid, *claimed}
        if suspects := self._faulty.suspects(spec):
            spot = self._planner.place(spec, now, {*avoid, *suspects}, deployment, due)
            if isinstance(spot, Assignment):
                return spot
        return self._planner.place(spec, now, avoid, deployment, due)

    def still_suits(self, start: Start, machine: Machine) -> bool:
        """Whether the machine has what the start was sent there for. Its agent may have been set up anew."""
        if start.owner:
            # Kubernetes decides where a Pod runs.
            return True
        return max(start.gpus, default=-1) < machine.spec.gpus and self._planner.suits(
            start.spec, machine.name
        )

    def attempt(self, start: Start, spot: Assignment, cause: str | None = None) -> Start:
        """The new attempt number voids any pin that an earlier machine holds or is about to take."""
        if start.state is not State.QUEUED:
            raise RuntimeError(f"start {start.name} is {start.state} and must not move")
        decision = spot.why + (f" (moved because {cause})" if cause else "")
        moved = replace(
            start,
            machine=spot.machine,
            gpus=() if start.owner else self._gpus_at(spot),
            attempt=start.attempt + 1,
            reason=None,
            fetched=start.fetched or spot.fetch,
            source=farthest_source(self._cache, start, spot.machine),
            decisions=(*start.decisions[1 - MAX_DECISIONS :], decision),
        )
        self.claims.take(start.deployment, spot.machine, len(moved.gpus))
        self._cache.write(moved)
        return moved

    def _gpus_at(self, spot: Assignment) -> tuple[int, ...]:
        failures = self._faulty.failed_gpus(spot.machine)
        if failures.keys().isdisjoint(spot.gpus):
            return spot.gpus
        return self._planner.soundest_gpus(spot.machine, len(spot.gpus), failures)

    def unassign(self, start: Start, reason: Reason) -> None:
        if start.machine is not None or start.reason != reason:
            self._cache.write(replace(start, machine=None, gpus=(), reason=reason))

    def form(self, replica: Start) -> Start:
        """Writes a new replica of several machines, once each of its `new_members` has had its attempt."""
        return roster.form(self._cache, replica)

    def stop(self, start: Start, drain_s: float = 0.0) -> Start:
        """Stops a start, with the whole of its group if it has one, and returns the replica."""
        state = self._cache.state
        if (replica := state.replica_of(start)).group is None:
            return self._stop_one(start, drain_s)
        for member in state.bookings(replica):
            self._stop_one(member, drain_s)
        roster.give_up_unheard(self._cache, replica.name)
        return roster.refresh(self._cache, replica.name)

    def _stop_one(self, start: Start, drain_s: float) -> Start:
        """A deployment's replica drains for that deployment's `drain_s`, whoever stops it."""
        cache = self._cache
        if start.state is State.QUEUED:
            return cache.end(start, State.STOPPED, None)
        if deployment := cache.state.deployments.get(start.deployment or ""):
            drain_s = deployment.limits.drain_s
        elif start.deployment and start.drain_s is not None:
            # Its deployment was deleted, and the drain that began then goes on.
            drain_s = start.drain_s
        if start.state is State.STOPPING and (drain_s or start.stop_at is None):
            return start
        stopping = replace(start, state=State.STOPPING, stop_at=None)
        if drain_s and start.state is State.RUNNING:
            stopping = replace(stopping, stop_at=cache.now + drain_s, drain_s=drain_s)
        cache.write(stopping)
        return stopping

    def new(self, spec: StartSpec, deployment: str | None = None, owner: Owner | None = None) -> Start:
        """Makes a start, which is not written until it has an attempt or is refused."""
        self._created += 1
        cache = self._cache
        name = start_id(cache.now, cache.epoch, self._created)
        return Start(name, spec, State.QUEUED, cache.now, deployment=deployment, owner=owner)
