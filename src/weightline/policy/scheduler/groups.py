"""The life of a replica of several machines. Its members take each step in one commit.

1. They are `placed` once each is pinned, for its current attempt and by its machine's current agent.
2. They are `running` once each is ready.
3. Once one has ended, the others are stopped. Each keeps its GPUs until its own report or death frees them.
   So a stop of a running group need only reach rank 0, which can finish its requests with the others' help.
4. The replica ends with its last member. Only one that is lost does not wait for those out of reach.

Nothing is remembered between steps but which groups to look at, so a new leader simply looks at all.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from weightline.policy.scheduler import roster
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.cancelling import cancel
from weightline.policy.scheduler.faulty import SERVER_FAULTS
from weightline.policy.scheduler.health import Health
from weightline.policy.scheduler.lifecycle import DRAIN_S, Lifecycle
from weightline.policy.scheduler.liveness import Liveness
from weightline.policy.scheduler.machines import is_unheard
from weightline.policy.scheduler.starts import Starts
from weightline.policy.telemetry import holding_of
from weightline.records.machines import Machine
from weightline.records.reasons import Code, Reason
from weightline.records.reports import ALIVE, Holding, Phase
from weightline.records.starts import DAEMON_NOT_STOPPED, LEFTOVER_CAUSES, UNKILLABLE, Member, Start, State

SILENT_S = 15.0
"""A member that is silent for so long before its group runs ends it, since the others wait on their GPUs."""
_HALF_RELOADED = Reason(Code.MACHINE_SILENT, "it was adopted after only some of the members had reloaded")
_AWAITED = {State.QUEUED: Phase.PINNED, State.PLACED: Phase.READY}


class Groups:
    """Call `settle` before anything reads a replica's record, and before each commit."""

    def __init__(
        self,
        cache: SchedulerCache,
        starts: Starts,
        lifecycle: Lifecycle,
        liveness: Liveness,
        health: Health,
        dead_after_s: float,
    ) -> None:
        self._cache, self._state, self._starts = cache, cache.state, starts
        self._lifecycle, self._liveness, self._health = lifecycle, liveness, health
        self._dead_after_s = dead_after_s
        self._due: dict[str, None] = {}
        self._unsteady: dict[str, float] = {}
        """The replicas that are not running, and since when this scheduler has known so."""
        cache.listen_unless_plain(self._changed)
        cache.listen(Machine, self._machine_changed)
        # The other listeners then find the replica as this end leaves it.
        cache.end_listeners.insert(0, lambda ended: roster.note_end(cache, ended))
        lifecycle.on_member_news = self._touch

    def lead(self) -> None:
        self._due = {name: None for name, start in self._state.starts.items() if start.group}

    def sweep(self) -> None:
        self._due |= dict.fromkeys(self._unsteady)

    def settle(self) -> None:
        while self._due:
            for name in list(self._due):
                if name in self._state.starts:
                    self._cache.defects.attend("group", name, self._settle, name)
                self._due.pop(name, None)

    def _settle(self, name: str) -> None:
        cache, live = self._cache, self._state.starts
        for member in filter(self._is_gone, unheard := roster.unheard(cache, name)):
            roster.give_up(cache, member)
        if not (unheard or roster.group_of(live[name]).fate):
            self._advance(live[name], self._state.bookings(live[name]))
        if roster.group_of(live[name]).fate:
            self._wind_up(name)
        else:
            roster.refresh(cache, name)

    def _advance(self, replica: Start, members: Sequence[Start]) -> None:
        state = members[0].state
        if state is State.STOPPING:
            if members[0].stop_at is None and self._is_out_of_reach(members[0]):
                self._stop_at_once(members)
            return
        if odd := self._half_reloaded(replica, members):
            roster.doom(self._cache, odd, State.FAILED, _HALF_RELOADED)
            return
        arrived = []
        for member in members:
            held = self._holding(member)
            if reason := _why_ending(member, held) if held else self._silence(replica, member):
                roster.doom(self._cache, member, roster.fate_of(reason), reason)
                return
            if held and held.phase is _AWAITED.get(state):
                arrived.append((member, held))
        if len(arrived) == len(members):
            (self._place if state is State.QUEUED else self._run)(arrived)

    def _half_reloaded(self, replica: Start, members: Sequence[Start]) -> Start | None:
        """A member that was adopted with another version, once no hook can bring them together any more."""
        odd = next((each for each in members if each.spec.version != replica.spec.version), None)
        settled = [
            held for held in map(self._holding, members if odd else ()) if held and not held.is_reloading
        ]
        return (
            odd if len(settled) == len(members) and len({held.spec.version for held in settled}) > 1 else None
        )

    def _silence(self, replica: Start, member: Start) -> Reason | None:
        """One that was adopted has most likely run, whatever its record says."""
        has_run = member.state is State.RUNNING or roster.group_of(replica).adopted
        if has_run or not self._liveness.silent_for(member.machine or "", SILENT_S):
            return None
        return Reason(
            Code.MACHINE_SILENT, f"machine {member.machine} stopped answering before all were ready"
        )

    def _place(self, pinned: list[tuple[Start, Holding]]) -> None:
        meetings = [held.meeting for _, held in pinned if held.meeting]
        if len(meetings) < len(pinned) or not all(self._lifecycle.may_place(each) for each, _ in pinned):
            return
        machines = tuple(each.machine or "" for each, _ in pinned)
        hosts = tuple(meeting.host for meeting in meetings)
        for each, held in pinned:
            member = Member(each.replica_id, each.rank, machines, hosts, meetings[0].port)
            self._lifecycle.place(replace(each, member=member), held)

    def _run(self, ready: list[tuple[Start, Holding]]) -> None:
        for each, held in ready:
            self._lifecycle.run(each, held)
            # It may have been ready for long, and have fallen ill since.
            self._health.publish_now(each.name)

    def _wind_up(self, name: str) -> None:
        cache = self._cache
        roster.give_up_unheard(cache, name)
        replica = self._state.starts[name]
        if self._may_serve(replica) and self._may_serve(self._starts.stop(replica, DRAIN_S)):
            return
        self._stop_at_once(self._state.bookings(self._state.starts[name]))
        replica = roster.refresh(cache, name)
        left, fate = self._state.bookings(replica), roster.group_of(replica).fate or State.FAILED
        if not left or fate is State.STOPPED or not all(map(self._is_out_of_reach, left)):
            return
        silent = next((each for each in left if self._liveness.is_silent(each.machine or "")), None)
        if silent and replica.reason and replica.reason.code in SERVER_FAULTS:
            # Servers miss a peer sooner than the controllers do, and that is no fault of their release.
            message = f"machine {silent.machine} stopped answering, and {replica.reason.message}"
            roster.doom(cache, silent, fate, Reason(Code.MACHINE_SILENT, message))
            replica = self._state.starts[name]
        if fate is State.LOST:
            cache.end(replica, fate, replica.reason)

    def _may_serve(self, replica: Start) -> bool:
        """An operator has given up a machine that is heard. The group drains while its server there does."""
        lost = [seat.machine or "" for seat in roster.group_of(replica).seats if seat.state is State.LOST]
        return (
            bool(lost and replica.running_at and self._state.bookings(replica))
            and not any(map(self._liveness.is_silent, lost))
            and roster.may_be_whole(self._state, replica.server_id, replica.machines)
        )

    def _stop_at_once(self, members: Sequence[Start]) -> None:
        for member in members:
            if member.state is State.QUEUED:
                cancel(self._cache, member)
            elif member.state is not State.STOPPING or member.stop_at is not None:
                self._cache.write(replace(member, state=State.STOPPING, stop_at=None))

    def _holding(self, member: Start) -> Holding | None:
        machine = self._state.machines.get(member.machine or "")
        if machine is None or machine.dead or self._liveness.is_silent(machine.name):
            return None
        return holding_of(self._cache.report_of(machine), member)

    def _is_out_of_reach(self, member: Start) -> bool:
        held = holding_of(self._cache.reports.get(member.machine or ""), member)
        is_stuck = held and held.reason and held.reason.cause in (UNKILLABLE, DAEMON_NOT_STOPPED)
        return bool(is_stuck) or self._liveness.is_silent(member.machine or "")

    def _is_gone(self, unheard: Start) -> bool:
        """Whether there is no point in waiting for a member to be adopted."""
        cache, replica = self._cache, self._state.replica_of(unheard)
        machine = self._state.machines.get(unheard.machine or "")
        if replica.state is not State.PLACED or not roster.group_of(replica).adopted:
            return True
        report = machine and cache.report_of(machine)
        if report and not any(h.start_id == unheard.name and h.phase in ALIVE for h in report.holdings):
            return True
        name = unheard.machine or ""
        if machine and machine.dead and not is_unheard(self._state, name):
            return True
        enrolment = self._state.enrolments.get(name)
        if enrolment and enrolment.credential is None and not enrolment.is_forgotten:
            # It cannot speak until it has enrolled again, so its time begins only then.
            self._unsteady[replica.name] = cache.working_s
        return cache.working_s - self._unsteady[replica.name] >= self._dead_after_s

    def _touch(self, member: Start) -> None:
        self._due[member.replica_id] = None

    def _machine_changed(self, old: Machine | None, new: Machine | None) -> None:
        """A group that drains beside a lost server stops in the same commit as that."""
        if old and old.reprieves and not (new and new.reprieves.keys() >= old.reprieves.keys()):
            self.sweep()

    def _changed(self, old: Start | None, new: Start | None) -> None:
        if not ((start := new or old) and (start.member or start.group)):
            return
        if start.replica_id in self._state.starts:
            self._touch(start)
        else:
            self._due.pop(start.replica_id, None)
        if new and new.group and new.state is not State.RUNNING:
            self._unsteady.setdefault(new.name, self._cache.working_s)
        else:
            self._unsteady.pop(start.name, None)


def _why_ending(member: Start, held: Holding) -> Reason | None:
    """Its server is done for, although its processes may take long to go."""
    if held.reason and held.reason.cause in LEFTOVER_CAUSES:
        return replace(held.reason, code=Code.SERVER_EXITED)
    if held.phase is not Phase.STOPPING:
        return None
    return held.reason or Reason(Code.SERVER_EXITED, f"the server on {member.machine} is ending")
