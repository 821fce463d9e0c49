"""Groups that have lost a member. Their other machines have the copies, so the replacement goes there."""

from weightline.policy.scheduler import roster
from weightline.policy.scheduler.deployments.census import Census
from weightline.policy.scheduler.deployments.context import Context
from weightline.policy.scheduler.deployments.outgoing import Lack
from weightline.policy.scheduler.deployments.outgoing_groups import OutgoingGroups
from weightline.records.reasons import Reason
from weightline.records.starts import Start, StartSpec, State

AWAIT_SURVIVORS_S = 15.0
"""A replacement waits no longer after their drain. It is a little over the default `stop_grace`."""
VACATED_REMEMBERED = 1_000


class BrokenGroups:
    def __init__(self, context: Context) -> None:
        self._cache, self._liveness = context.cache, context.liveness
        self._planner, self._deadlines = context.planner, context.deadlines
        self._is_worth_awaiting = context.spares.is_worth_awaiting
        self._spares: dict[str, str] = {}
        """For each silent member, the machine that is to take its rank."""
        self._since: dict[str, tuple[float, StartSpec]] = {}
        self._written_off: set[str] = set()
        """The failed groups of which only members that are out of reach are left."""
        self.vacated: list[dict[int, str]] = []
        """The machines of those that have ended and are yet to be replaced, by rank and newest first."""

    def ended(self, replica: Start) -> None:
        if replica.name not in self._written_off:
            self.vacated = [dict(enumerate(replica.machines)), *self.vacated[: VACATED_REMEMBERED - 1]]

    def offer(self, machines: list[str], keeps_earlier: bool) -> None:
        """Adds the machines for replacements of one machine each. An offer lasts for one pass."""
        self.vacated = [each for each in self.vacated if keeps_earlier or len(each) > 1]
        self.vacated += [{0: name} for name in machines]

    def review(self, census: Census, outgoing: OutgoingGroups) -> None:
        """Stops groups with a member that has long been silent, once they are replaced or to that end.

        Only its agent may be away, so such a group may well be serving. It gets its drain like any other.
        """
        silent = [s for s in census.absent if self._is_partly_silent(s) and not census.is_spared(s)]
        if census.is_replaced:
            for start in silent:
                census.stop(start, census.absent)
        elif silent:
            self._make_room(census, outgoing, silent)
        now_s, leaving = self._cache.working_s, {start.name for start in census.leaving}
        failed = [s for s in census.stopping if s.group and s.group.fate is State.FAILED]
        failed = [start for start in failed if start.name not in leaving]
        for start in failed:
            self.ended(start)
        self._written_off = {start.name for start in failed}
        self._since = {
            s.name: (now_s, s.spec) if s.stop_at else self._since.get(s.name, (now_s, s.spec))
            for s in self._ending(census)
            if s.name not in self._written_off
        }

    def _make_room(self, census: Census, outgoing: OutgoingGroups, silent: list[Start]) -> None:
        plan = census.plan
        lacks = [Lack(plan.new, census.missing)]
        if plan.good and plan.good != plan.new:
            lacks.append(Lack(plan.good, plan.wanted + plan.kept - len(census.current) - len(census.old)))
        for lack in lacks:
            room = outgoing.room_after(lack, self._ending(census))
            while room.fitting < lack.count and (victims := outgoing.fewest(room, silent, len(silent))):
                room.count_on(victims)
                outgoing.claim_beside(lack, victims, self._spares.values())
                for start in victims:
                    self.ended(start)
                    census.stop(start, census.absent)
                    silent.remove(start)

    def _ending(self, census: Census) -> list[Start]:
        """The groups that have lost a member, and whose others are stopping."""
        groups = (start for start in census.stopping if start.group)
        return [
            start
            for start in groups
            if roster.group_of(start).fate not in (None, State.STOPPED) or self._is_partly_silent(start)
        ]

    def _is_partly_silent(self, start: Start) -> bool:
        """After a restore, a member that has yet to be heard of has no record."""
        members = self._cache.state.bookings(start)
        heard = sum(not self._liveness.is_silent(member.machine or "") for member in members)
        return heard > 0 and (
            heard < len(members) or bool(start.group and roster.unheard(self._cache, start.name))
        )

    def warm_spares(self, census: Census, to_warm: dict[str, list[str]]) -> None:
        """Has another machine fetch a silent member's copies, while the decision to replace it waits.

        So it does for one with a deadline, if its group can be replaced only on its other members' GPUs.
        """
        state, is_silent, before = self._cache.state, self._liveness.is_silent, self._spares
        self._spares = {}
        groups = [start for start in (*census.current, *census.absent, *self._ending(census)) if start.group]
        groups = [start for start in groups if start.name not in self._written_off]
        troubled = [] if self._liveness.suspects_itself else [s for s in groups if s.placed_at and s.reason]
        going = [
            each for start in troubled for each in state.bookings(start) if is_silent(each.machine or "")
        ]
        going = [each for each in going if not self._liveness.is_booting(each.machine or "")]
        doomed = [s for s in (*census.leaving, *census.old) if s.group and census.has_deadline(s)]
        for start in doomed[: max(0, census.missing)]:
            going += filter(self._deadlines.concern, state.bookings(start))
        for member in going:
            if spare := before.get(member.name) or self._spare_for(member):
                self._spares[member.name] = spare
                for copy in member.spec.versions:
                    to_warm.setdefault(copy, []).append(spare)

    def _spare_for(self, member: Start) -> str | None:
        spot = self._planner.place_again(member, self._cache.now, [*self._spares.values()], ())
        return None if isinstance(spot, Reason) else spot.machine

    def awaited(self, spec: StartSpec) -> int:
        """How many replicas of this release should wait for survivors to leave their GPUs, or to boot."""

        def is_booting(machines: dict[int, str]) -> bool:
            return any(self._is_worth_awaiting(name, spec) for name in machines.values())

        self.vacated.sort(key=is_booting)
        since_s, live = self._cache.working_s - AWAIT_SURVIVORS_S, self._cache.state.starts
        return sum(map(is_booting, self.vacated)) + sum(
            name in live and its == spec and at_s > since_s for name, (at_s, its) in self._since.items()
        )
