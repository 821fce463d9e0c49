"""Groups that have lost a member. Their other machines have the copies, so the replacement goes there."""

from weightline.policy.scheduler import roster
from weightline.policy.scheduler.deployments.census import Census
from weightline.policy.scheduler.deployments.context import Context
from weightline.policy.scheduler.deployments.outgoing import Lack
from weightline.policy.scheduler.deployments.outgoing_groups import OutgoingGroups
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, StartSpec, State

AWAIT_SURVIVORS_S = 15.0
"""A replacement waits no longer for them to stop. It is a little over the default `stop_grace`."""
VACATED_REMEMBERED = 1_000


class BrokenGroups:
    def __init__(self, context: Context) -> None:
        self._cache, self._liveness = context.cache, context.liveness
        self._planner, self._deadlines = context.planner, context.deadlines
        self._is_worth_awaiting = context.spares.is_worth_awaiting
        self._spares: dict[str, str] = {}
        """For each silent member, the machine that is to take its rank."""
        self._since: dict[str, tuple[float, StartSpec]] = {}
        self.vacated: list[dict[int, str]] = []
        """The machines of those that have ended and are yet to be replaced, by rank and newest first."""

    def ended(self, replica: Start) -> None:
        self.vacated = [dict(enumerate(replica.machines)), *self.vacated[: VACATED_REMEMBERED - 1]]

    def offer(self, machines: list[str], keeps_earlier: bool) -> None:
        """Adds the machines for replacements of one machine each. An offer lasts for one pass."""
        self.vacated = [each for each in self.vacated if keeps_earlier or len(each) > 1]
        self.vacated += [{0: name} for name in machines]

    def review(self, census: Census, outgoing: OutgoingGroups) -> None:
        """Ends each group with a member that has long been silent, unless it could not be replaced.

        Its machine may come back with the server still running, which is then the only hope.
        """
        cache, is_silent = self._cache, self._liveness.is_silent
        for start in [each for each in census.absent if each.group and not census.is_spared(each)]:
            members = cache.state.bookings(start)
            silent = [member for member in members if is_silent(member.machine or "")]
            if not 0 < len(silent) < len(members):
                continue
            fitting = outgoing.fitting(Lack(start.spec, 1), [*census.broken, start])
            if census.is_replaced or fitting > len(census.broken):
                message = f"machine {silent[0].machine} stopped answering"
                roster.doom(cache, silent[0], State.FAILED, Reason(Code.MACHINE_SILENT, message))
                census.stop(start, census.absent)
        self._since = {s.name: self._since.get(s.name, (cache.working_s, s.spec)) for s in census.broken}

    def warm_spares(self, census: Census, to_warm: dict[str, list[str]]) -> None:
        """Has another machine fetch a silent member's copies, while the decision to replace it waits.

        So it does for one with a deadline, if its group can be replaced only on its other members' GPUs.
        """
        state, is_silent, before = self._cache.state, self._liveness.is_silent, self._spares
        self._spares = {}
        groups = [start for start in (*census.current, *census.absent, *census.broken) if start.group]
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
