"""Starts that wait: moving them off machines that will not deliver, and failing them in the end."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import islice
from math import inf

from msgspec.structs import replace

from weightline.policy import progress
from weightline.policy.scheduler import versions
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.cancelling import cancel
from weightline.policy.scheduler.custody import Custodies
from weightline.policy.scheduler.liveness import Liveness
from weightline.policy.scheduler.preemption import longest_drain_s
from weightline.policy.scheduler.starts import Starts
from weightline.policy.scheduler.wait_record import note_delay
from weightline.policy.telemetry import holding_of, in_line, work_for
from weightline.records.machines import Duty
from weightline.records.plans import ORIGIN_BUSY
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase
from weightline.records.starts import PREEMPTING, Start, StartSpec, State

NOTE_STALLED_AFTER_S = 3.0
NOTE_IN_LINE_AFTER_S = 10.0
"""Each note is a write, and thousands of starts may stand in one line."""
LOOK_AT_LINE_AFTER_S = 1.0
MOVE_STALLED_AFTER_S = 20.0
MAX_REJECTIONS = 8
SWEEP_STARTS = 5_000
"""The most queued starts that one sweep looks at, so that a full queue does not hold the leader up."""
_RESTARTING = Reason(
    Code.MACHINE_SILENT, "it waits for machines that have all just gone away, as when their agents restart"
)


@dataclass(slots=True)
class _Wait:
    advanced_s: float
    attempted_s: float
    mark: list[tuple[Phase, int]] | None = None
    attempt_in_line: int | None = None
    had_room_s: float = -inf
    """When its machine was last seen at work on it, or with no turn for it."""
    rejections: int = 0
    has_machine: bool = True
    drain_s: float = 0.0
    """The longest of any loser that it has waited for, also if that has gone since."""


class Waiting:
    """Watches every queued start for progress."""

    def __init__(
        self,
        cache: SchedulerCache,
        starts: Starts,
        liveness: Liveness,
        custodies: Custodies,
        stall_timeout_s: float,
    ) -> None:
        self._cache = cache
        self._starts = starts
        self._liveness = liveness
        self._custodies = custodies
        self._stall_timeout_s = stall_timeout_s
        self._queued: dict[str, _Wait] = {}
        cache.listen(Start, self._changed)

    def lead(self) -> None:
        """Only a leader watches progress, so a new one cannot tell how long a start has made none."""
        for wait in self._queued.values():
            wait.advanced_s = self._cache.working_s

    def admit_without_machines(self, spec: StartSpec, count: int, refusal: Reason) -> list[Start]:
        """Queues as many of these refused replicas as the machines that are restarting will have room for."""
        expected, state = self._liveness.restart.expected, self._cache.state
        if not expected or refusal.code is not Code.NO_CAPACITY or refusal.cause:
            return []
        size, gpus, (count, _) = spec.machines or 1, spec.gpus or 0, self._starts.within_quota(spec, count)
        unbooked = (state.starts[name] for name, wait in self._queued.items() if not wait.has_machine)
        owed, slots = Counter(start.spec.gpus for start in unbooked if start.spec.gpus), 0
        for machine in map(state.machines.__getitem__, expected):
            if (free := self._starts.free_gpus(spec, machine)) is not None:
                for each in sorted(owed, reverse=True):
                    fitting = min(owed[each], free // each)
                    owed[each], free = owed[each] - fitting, free - fitting * each
                slots += free // gpus if gpus else count * size
            if slots >= count * size:
                break
        return [self._starts.queue(spec, _RESTARTING) for _ in range(min(count, slots // size))]

    def rejected(self, start: Start, machine: str, reason: Reason) -> None:
        """An agent says so only once any prestarted process has gone, so the start can end at once."""
        wait = self._queued[start.name]
        origin_changed = reason.code is Code.ORIGIN_CHANGED
        if origin_changed:
            versions.suspect_among(self._cache, start.spec.versions, reason)
        if start.claimed:
            self._retry_in_place(start, machine, reason)
            return
        if start.standby:
            self._cache.end(start, State.FAILED, reason)
            return
        if origin_changed and (silence := self._silent_holder(start)):
            self._starts.unassign(start, silence)
            return
        wait.rejections += 1
        self._starts.faulty.rejections(start)[machine] = reason.code
        state, cause = self._cache.state, f"{machine} answered {reason.code}"
        hopeless = origin_changed and not all(map(state.feeders, self._maybe_lost(start)))
        if hopeless or wait.rejections >= MAX_REJECTIONS:
            self._cache.end(start, State.FAILED, reason)
        elif self._starts.move(start, cause) is None:
            pass
        elif (is_forgiven := self._forgive_unfed(start)) or start.spec.same:
            # It gives its GPUs back first, since it may need those very ones. A group may fit another rack.
            self._starts.unassign(start, reason)
            self._move(state.starts[start.name], cause, give_up_machine=True)
            if not (is_forgiven or state.starts[start.name].machine):
                self._cache.end(state.starts[start.name], State.FAILED, reason)
        else:
            self._cache.end(start, State.FAILED, reason)

    def _retry_in_place(self, start: Start, machine: str, reason: Reason) -> None:
        """A Pod's start cannot move. It tries again if a holder may feed it, or once one is back."""
        wait = self._queued[start.name]
        if reason.code is Code.ORIGIN_CHANGED and (silence := self._silent_holder(start)):
            if start.reason != silence:
                self._cache.write(replace(start, reason=silence))
            return
        wait.rejections += 1
        self._starts.faulty.rejections(start)[machine] = reason.code
        if wait.rejections < MAX_REJECTIONS and self._forgive_unfed(start):
            self._cache.write(replace(start, attempt=start.attempt + 1, reason=None))
        else:
            self._cache.end(start, State.FAILED, reason)

    def _forgive_unfed(self, start: Start) -> bool:
        """Lets machines that found no source try again if there is a holder, which may have been away."""
        rejections = self._starts.faulty.rejections(start)
        unfed = [machine for machine, code in rejections.items() if code is Code.ORIGIN_CHANGED]
        if not (unfed and all(map(self._live_feeders, self._maybe_lost(start)))):
            return False
        for machine in unfed:
            del rejections[machine]
        return True

    def _live_feeders(self, name: str) -> list[str]:
        return list(filter(self._cache.state.is_alive, self._cache.state.feeders(name)))

    def _maybe_lost(self, start: Start) -> list[str]:
        """Those of its versions that the origin has lost, or all if nobody knows which."""
        known = list(filter(None, map(self._cache.state.holdable, start.spec.versions)))
        return [each.name for each in [each for each in known if each.origin_broken] or known]

    def _silent_holder(self, start: Start) -> Reason | None:
        """Says so if the origin has lost a version, and all its holders are away. They may yet return."""
        state = self._cache.state
        for name in start.spec.versions:
            lost = (version := state.holdable(name)) and version.origin_broken
            if lost and (holders := self._live_feeders(name)) and all(map(self._liveness.is_away, holders)):
                message = f"the origin has lost a file of {name}, and its holder {min(holders)} is away"
                return Reason(Code.MACHINE_SILENT, message, "last_copy")
        return None

    def move_if_stranded(self, start: Start) -> None:
        machine = self._cache.state.machines.get(start.machine or "")
        if start.claimed:
            if machine is None or machine.dead:
                reason = Reason(Code.MACHINE_DEAD, f"machine {start.machine} was declared dead")
                self._cache.end(start, State.FAILED, reason)
            elif start.reason and start.reason.cause == "last_copy" and not self._silent_holder(start):
                self._cache.write(replace(start, attempt=start.attempt + 1, reason=None))
        elif machine is None and start.rank:
            pass  # Its first rank books the whole group.
        elif machine is None and (silence := self._silent_holder(start)):
            self._starts.unassign(start, silence)
        elif machine is None:
            self._move(start, "it had no machine", give_up_machine=True)
        elif machine.dead or machine.duty is Duty.DRAINING:
            self._move(
                start, f"{machine.name} is {'dead' if machine.dead else 'draining'}", give_up_machine=True
            )
        elif self._liveness.is_silent(machine.name):
            report, restart = self._cache.reports.get(machine.name), self._liveness.restart
            fetched_s = self._starts.fetch_s(start.spec) * _share_fetched(work_for(report, start))
            stays = restart.is_worth_waiting_for(machine.name, fetched_s)
            self._starts.move(start, f"{machine.name} went silent", only_to_a_copy=stays)

    def move_off(self, start: Start) -> None:
        self._move(start, f"{start.machine} no longer suits it", give_up_machine=True)

    def sweep(self) -> None:
        cache = self._cache
        live = cache.state.starts
        names: Iterable[str] = self._queued
        if len(self._queued) > progress.CROWD:
            since_s = cache.working_s - progress.ROUND_S
            names = (
                n for n, wait in self._queued.items() if wait.advanced_s < since_s or not wait.has_machine
            )
        for name in sorted(islice(names, SWEEP_STARTS), key=lambda name: -live[name].spec.priority):
            if name not in self._queued:
                continue  # Its group has ended.
            # To the back of the queue, so that the next sweep goes on with the others.
            self._queued[name] = self._queued.pop(name)
            cache.defects.attend("start", name, self._look_at, name)

    def _look_at(self, name: str) -> None:
        live = self._cache.state.starts
        self.move_if_stranded(live[name])
        if name in self._queued:
            self._check_progress(live[name], self._queued[name])

    def _check_progress(self, start: Start, wait: _Wait) -> None:
        cache = self._cache
        report = cache.reports.get(start.machine or "")
        works = work_for(report, start)
        mark = [(work.phase, done) for work in works if (done := work.done_bytes or work.proof_bytes)]
        if works and (read_for_it := self._custodies.progress_for(start.machine or "")):
            mark.append((Phase.WAITING, read_for_it))
        if mark and mark != wait.mark:
            wait.mark, wait.advanced_s = mark, cache.working_s
        if cache.working_s - wait.advanced_s >= LOOK_AT_LINE_AFTER_S:
            held = holding_of(report, start)
            if in_line(held):
                wait.attempt_in_line = start.attempt
            elif held and wait.attempt_in_line == start.attempt:
                # Its turn has only just come.
                wait.advanced_s, wait.attempt_in_line = cache.working_s, None
        known_cause = start.reason or next((work.reason for work in works if work.reason), None)
        if known_cause and known_cause.cause == ORIGIN_BUSY:
            wait.advanced_s = cache.working_s
        if start.owner and (held := holding_of(report, start)) and held.phase is Phase.PINNED:
            known_cause = known_cause or Reason(Code.STALLED, "its Pod never reached a node", "unclaimed")
        if (start.awaited_gpus or start.member) and self._is_pinned(start):
            members = cache.state.fellows(start)
            if not all(map(self._is_pinned, members)):
                wait.advanced_s = cache.working_s
            elif any(member.awaited_gpus for member in members):
                known_cause = known_cause or PREEMPTING
                wait.drain_s = max(wait.drain_s, longest_drain_s(cache.state, start))
        stalled_s = cache.working_s - wait.advanced_s
        if any(work.phase is not Phase.WAITING for work in works) or in_line(holding_of(report, start)):
            wait.had_room_s = cache.working_s
        if stalled_s < min(NOTE_STALLED_AFTER_S, self._stall_timeout_s):
            if known_cause and known_cause.cause == "last_copy":
                # The read of a victim counts as progress, but the start's own fetch has not begun.
                waited_s = cache.working_s - max(wait.attempted_s, wait.had_room_s)
                note_delay(cache, start, known_cause, cache.now - waited_s)
            return
        silent = self._liveness.is_silent(start.machine or "")
        if silent:  # A machine that returns has as long to get going as a new one.
            wait.attempted_s = cache.working_s
        message = f"machine {start.machine} made no progress for {stalled_s:.0f} s"
        turn = None if silent else in_line(holding_of(report, start))
        reason = known_cause or turn or Reason(Code.MACHINE_SILENT if silent else Code.STALLED, message)
        if reason is not turn or stalled_s >= NOTE_IN_LINE_AFTER_S:
            note_delay(cache, start, reason, cache.now - stalled_s)
        start = cache.state.starts[start.name]
        if 0 <= stalled_s - self._stall_timeout_s >= max(wait.drain_s, longest_drain_s(cache.state, start)):
            cancel(cache, start, reason)
        elif (
            not (known_cause or start.claimed)
            and cache.working_s - max(wait.advanced_s, wait.attempted_s) >= MOVE_STALLED_AFTER_S
        ):
            self._move(start, f"{start.machine} made no progress", give_up_machine=False)

    def _is_pinned(self, start: Start) -> bool:
        held = holding_of(self._cache.reports.get(start.machine or ""), start)
        return held is not None and held.phase is Phase.PINNED

    def _move(self, start: Start, cause: str, give_up_machine: bool) -> None:
        if not ((refusal := self._starts.move(start, cause)) and give_up_machine):
            return
        if start.reason != _RESTARTING:
            self._starts.unassign(start, refusal)
        elif not self._liveness.restart.expected:
            # It was let in only on the chance of room that has not come.
            for member in self._cache.state.fellows(start):
                cancel(self._cache, member, refusal)

    def _changed(self, old: Start | None, new: Start | None) -> None:
        if new and new.state is State.QUEUED and not new.group:
            now = self._cache.working_s
            wait = self._queued.setdefault(new.name, _Wait(now, now))
            wait.has_machine = new.machine is not None
            if old and old.attempt != new.attempt:
                wait.attempted_s = now
        elif old:
            self._queued.pop(old.name, None)


def _share_fetched(works: list[CopyWork]) -> float:
    return sum(work.done_bytes for work in works) / max(1, sum(work.total_bytes for work in works))
