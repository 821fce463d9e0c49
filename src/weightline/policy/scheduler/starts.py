"""Creating, moving and stopping starts."""

from collections import deque
from collections.abc import Collection, Mapping, Sequence

from msgspec.structs import replace

from weightline.policy.planner import Assignment, Planner
from weightline.policy.scheduler import roster
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.cancelling import cancel
from weightline.policy.scheduler.faulty import FaultyMachines
from weightline.policy.scheduler.inheritance import cache_to_inherit
from weightline.policy.scheduler.load import Load
from weightline.policy.scheduler.wait_record import farthest_source
from weightline.records.catalog import AWAITING_FACTS
from weightline.records.machines import Duty, Machine
from weightline.records.pods import POD_RUNTIME
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.sites import Site
from weightline.records.starts import PIN_RUNTIMES, Owner, Start, StartSpec, State, start_id
from weightline.records.teams import team_asking

MAX_DECISIONS = 4


class Starts:
    """Writes the records of starts, on the machines that the planner chooses."""

    def __init__(self, cache: SchedulerCache, planner: Planner, faulty: FaultyMachines) -> None:
        self._cache = cache
        self._planner = planner
        self.faulty = faulty
        self.load = Load(cache, planner)
        self.fetch_s = planner.fetch_s
        self._created = 0
        self.given_request = ""
        self.given_ids: deque[str] = deque()
        """For the next replicas that a caller asks for, if another command has chosen their ids."""
        self._site = ""
        cache.listen(Site, self._site_changed)

    def _site_changed(self, old: Site | None, new: Site | None) -> None:
        if new and new.own:
            self._site = new.name

    def resolve(self, spec: StartSpec) -> StartSpec:
        if spec.runtime == POD_RUNTIME:
            raise WeightlineError(Code.BAD_REQUEST, f"the runtime {POD_RUNTIME} is only for Kubernetes Pods")
        if spec.preemptible and spec.runtime in PIN_RUNTIMES:
            message = f"a `{spec.runtime}` start cannot be preemptible, as only its owner can stop its server"
            raise WeightlineError(Code.BAD_REQUEST, message)
        version, *_ = map(self._cache.version, spec.whole.versions)
        spec = spec.with_defaults(version.gpus, version.terms.machines)
        if spec.machine and (size := spec.machines or 1) > 1:
            raise WeightlineError(Code.BAD_REQUEST, f"a replica of {size} machines cannot name one `machine`")
        return spec

    def within_quota(self, spec: StartSpec, count: int) -> tuple[int, Reason | None]:
        """How many of so many replicas of no deployment their team may have, and why not all."""
        state = self._cache.state
        return state.quotas.fit(team_asking(spec, state.teams), spec, count) if state.teams else (count, None)

    def admit(
        self,
        spec: StartSpec,
        count: int,
        deployment: str | None = None,
        avoid: Collection[str] = (),
        prefer: Sequence[Mapping[int, str]] = (),
        preempts: bool = True,
        owed: int = 0,
        standby: bool = False,
    ) -> tuple[list[Start], Reason | None]:
        """Books as many whole replicas as there is room for. Returns them, and why not more.

        `prefer` gives, for each of the first replicas, the machines of a group that it replaces, by rank.
        The first `owed` replace replicas that have run, and no limit on the queue holds those back.
        """
        if retired := self._cache.retirement(spec):
            return [], retired
        if self._cache.state.deleted_deployments.awaits_facts:
            return [], AWAITING_FACTS
        admitted: list[Start] = []
        alike: Assignment | None = None
        while len(admitted) < count:
            survivors = prefer[len(admitted)] if len(admitted) < len(prefer) else {}
            is_exempt = standby or len(admitted) < owed
            is_full = None if is_exempt else self.load.refusal(spec, spec.machines or 1, deployment)
            spots = is_full or (
                [alike] if alike else self.find_spots(spec, avoid, deployment, survivors, preempts, standby)
            )
            if isinstance(spots, Reason):
                return admitted, spots
            admitted.append(self._book(self.new(spec, deployment, standby=standby), spots))
            if len(spots) == 1 and len(admitted) < count and not standby:
                alike = self._planner.place_alike(spec, spots[0], self._cache.now)
        return admitted, None

    def _book(self, replica: Start, spots: Sequence[Assignment]) -> Start:
        if len(spots) == 1:
            return self.attempt(replica, spots[0])
        for member, spot in zip(self._members_of(replica), spots, strict=True):
            self.attempt(member, spot)
        return self.form(replica)

    def queue(self, spec: StartSpec, reason: Reason) -> Start:
        """Writes a replica that has no machine yet."""
        replica = replace(self.new(spec), reason=reason)
        is_group = (spec.machines or 1) > 1
        for start in self._members_of(replica) if is_group else [replica]:
            self._cache.write(start)
        return self.form(replica) if is_group else replica

    def _members_of(self, replica: Start) -> list[Start]:
        terms = self._cache.version(replica.spec.version).terms
        return [replace(each, spec=each.spec.for_rank(each.rank, terms)) for each in replica.new_members()]

    def free_gpus(self, spec: StartSpec, machine: Machine) -> int | None:
        """What a machine that is away will have for such starts, or None if it will take none."""
        if machine.duty is not Duty.ACTIVE or not self._planner.suits(spec, machine.name):
            return None
        starts = self._cache.state.starts_on[machine.name].values()
        booked = (start.booked_gpus for start in starts if not start.is_dispensable)
        return machine.spec.gpus - len({*machine.closed_gpus}.union(*booked))

    def find_spots(
        self,
        spec: StartSpec,
        avoid: Collection[str] = (),
        deployment: str | None = None,
        survivors: Mapping[int, str] = {},
        preempts: bool = True,
        standby: bool = False,
    ) -> list[Assignment] | Reason:
        """Where each rank of one replica would go. It books nothing."""
        suspects = self.faulty.suspects(spec)
        if standby:
            return self._planner.place_standby(spec, self._cache.now, avoid, deployment, suspects)
        return self._planner.place_replica(
            spec, self._cache.now, avoid, deployment, suspects, survivors, preempts
        )

    def find_spot(
        self, spec: StartSpec, avoid: Collection[str] = (), deployment: str | None = None
    ) -> Assignment | Reason:
        spots = self.find_spots(spec, avoid, deployment)
        return spots if isinstance(spots, Reason) else spots[0]

    def move(self, start: Start, cause: str, only_to_a_copy: bool = False) -> Reason | None:
        """Gives a queued start another machine, or says why not. A group that has none is booked anew.

        A standby is stopped instead, and its deployment makes another.
        """
        avoid = self.faulty.rejected_by(start)
        if start.standby:
            self.stop(start)
        elif start.machine:
            suspects = self.faulty.suspects(start.spec)
            spot = self._planner.place_again(start, self._cache.now, [*avoid, start.machine], suspects)
            if isinstance(spot, Reason):
                return spot
            if not (only_to_a_copy and spot.fetch):
                self.attempt(start, spot, cause)
        elif isinstance(
            spots := self.find_spots(
                start.spec.whole if start.member else start.spec, avoid, start.deployment
            ),
            Reason,
        ):
            return spots
        else:
            for member in self._cache.state.fellows(start):
                self.attempt(member, spots[member.rank], cause)
        return None

    def refuse(self, spec: StartSpec, reason: Reason, owner: Owner | None = None) -> Start:
        return self._cache.end(self.new(spec, owner=owner), State.REFUSED, reason)

    def still_suits(self, start: Start, machine: Machine) -> bool:
        """Whether the machine has what the start was sent there for. Its agent may have been set up anew."""
        if start.owner:
            # Kubernetes decides where a Pod runs.
            return True
        gpus = start.booked_gpus
        has_gpus = max(gpus, default=-1) < machine.spec.gpus and machine.closed_gpus.isdisjoint(gpus)
        return has_gpus and self._planner.suits(start.spec, machine.name)

    def attempt(self, start: Start, spot: Assignment, cause: str | None = None) -> Start:
        """The new attempt number voids any pin that an earlier machine holds or is about to take."""
        if start.state is not State.QUEUED:
            raise RuntimeError(f"start {start.name} is {start.state} and must not move")
        decision = (
            spot.why + self._naming_losers(start, spot) + (f" (moved because {cause})" if cause else "")
        )
        gpus = () if start.owner else spot.gpus if spot.preempts else self._gpus_at(spot, start.standby)
        awaits = spot.preempts or self._planner.has_standby_on(spot.machine, gpus)
        moved = replace(
            start,
            machine=spot.machine,
            gpus=() if awaits else gpus,
            awaited_gpus=gpus if awaits else (),
            attempt=start.attempt + 1,
            reason=None,
            fetched=start.fetched or spot.fetch,
            source=farthest_source(self._cache, start, spot.machine),
            cache_from=cache_to_inherit(self._cache, start, spot.machine),
            decisions=(*start.decisions[1 - MAX_DECISIONS :], decision),
        )
        self._cache.write(moved)
        return moved

    def _naming_losers(self, start: Start, spot: Assignment) -> str:
        if not spot.preempts:
            return ""
        winner = replace(start, machine=spot.machine, awaited_gpus=spot.gpus)
        names = [loser.replica_id for loser in self._cache.state.holders_of_awaited(winner)]
        return f"; it preempts {', '.join(names[:3])}" + (f" and {len(names) - 3} more" if names[3:] else "")

    def _gpus_at(self, spot: Assignment, standby: bool) -> tuple[int, ...]:
        failures = self.faulty.failed_gpus(spot.machine)
        if failures.keys().isdisjoint(spot.gpus):
            return spot.gpus
        return self._planner.soundest_gpus(spot.machine, len(spot.gpus), failures, standby)

    def unassign(self, start: Start, reason: Reason) -> None:
        """Undoes a queued replica's booking, all of it, so that no part of a group holds GPUs in vain."""
        for member in self._cache.state.fellows(start):
            if member.machine is not None or member.reason != reason:
                self._cache.write(replace(member, machine=None, gpus=(), awaited_gpus=(), reason=reason))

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

    def disown(self, start: Start, drain_s: float) -> Start:
        """Stops the replica of a deleted deployment, which had this drain period."""
        state = self._cache.state
        replica = state.replica_of(start)
        for each in (*state.bookings(replica), replica) if replica.group else (replica,):
            self._cache.write(replace(each, disowned=True))
        return self.stop(state.starts[replica.name], drain_s)

    def _stop_one(self, start: Start, drain_s: float) -> Start:
        """A deployment's replica drains for that deployment's `drain_s`, whoever stops it."""
        cache = self._cache
        if start.state is State.QUEUED:
            return cancel(cache, start)
        if start.standby:
            # It has no requests to finish, so its agent kills it at once.
            if (stopping := replace(start, state=State.STOPPING, stop_at=None)) != start:
                cache.write(stopping)
            return stopping
        if start.rank and start.state is State.STOPPING:
            return start
        if deployment := cache.state.deployment_of(start):
            drain_s = deployment.limits.drain_s
        elif start.deployment and start.drain_s is not None:
            # Its deployment was deleted, and the drain that began then goes on.
            drain_s = start.drain_s
        if start.state is State.STOPPING and (drain_s or start.stop_at is None):
            return start
        stopping = replace(start, state=State.STOPPING, stop_at=None, stands_down=False)
        if (drain_s or start.rank) and start.state is State.RUNNING:
            stopping = replace(stopping, stop_at=cache.now + drain_s, drain_s=drain_s)
        cache.write(stopping)
        return stopping

    def new(
        self,
        spec: StartSpec,
        deployment: str | None = None,
        owner: Owner | None = None,
        standby: bool = False,
    ) -> Start:
        """Makes a start, which is not written until it is booked, queued or refused."""
        self._created += 1
        cache = self._cache
        is_given = self.given_ids and deployment is None
        own_id = start_id(cache.now, cache.epoch, self._created, self._site)
        name = self.given_ids.popleft() if is_given else own_id
        id = known.id if (known := cache.state.deployments.get(deployment or "")) else ()
        start = Start(
            name,
            spec,
            State.QUEUED,
            cache.now,
            deployment=deployment,
            owner=owner,
            deployment_id=id,
            standby=standby,
        )
        return replace(start, request=self.given_request) if is_given else start
