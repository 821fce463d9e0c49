"""Takes preemptible starts off the GPUs that a higher priority awaits, as late as costs the winner nothing.

1. The winner is booked with `awaited_gpus` and no `gpus`. It fetches and pins while the losers serve.
2. A loser's drain begins when the winner is about one drain from ready. It gets `yields_to`, which takes it
   out of the endpoints. It is still `running`, so it serves again if the winner goes away or falls behind.
3. Once all of the winner's copies are pinned and all its losers are drained, the losers are stopped.
4. When their processes have gone, the awaited GPUs become the winner's `gpus`, and it can be placed.

A standby gives way to every other start, and skips 2 and 3: it stops in the commit that books the winner.
It also stops once its agent says that a fetch lacks the disk room which standbys' copies take.

Each step is read from the records, so a new leader carries on. Only the drains' timers begin again.
"""

import math
from itertools import islice

from msgspec.structs import replace

from weightline.policy.planner import Planner
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.drains import Drains
from weightline.policy.scheduler.liveness import Liveness
from weightline.policy.scheduler.starts import Starts
from weightline.policy.state import CatalogState
from weightline.policy.telemetry import holding_of, work_for
from weightline.records.deployments import RollLimits
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase
from weightline.records.starts import BEHIND_STANDBYS, PREEMPTED, UNKILLABLE, Start, State

LEAD_S = 0.5
"""A drain begins this much early, since winners are looked at only so often."""
OVERDUE_S = 10.0
"""A loser that has been drained for this long serves again, unless its winner is about to be ready."""
SPARING_S = 5.0
"""A winner moves to free GPUs unless it would be ready over this much later there."""
SWEEP_MACHINES = 1_000
_OUTRANKED = "the GPUs that it awaited are no longer to be had"


def drain_s(state: CatalogState, loser: Start) -> float:
    deployment = state.deployments.get(loser.deployment or "")
    return 0.0 if loser.standby else (deployment.limits if deployment else RollLimits()).drain_s


def longest_drain_s(state: CatalogState, start: Start) -> float:
    """How long the start's replica may have to wait for its losers' drains."""
    return max((drain_s(state, loser) for loser in _losers_to(state, start)), default=0.0)


def _losers_to(state: CatalogState, winner: Start) -> list[Start]:
    return [loser for member in state.fellows(winner) for loser in state.holders_of_awaited(member)]


class Preemptions:
    """Looks at each machine that has a winner or a loser, whenever it has news and at each sweep."""

    def __init__(
        self, cache: SchedulerCache, planner: Planner, starts: Starts, drains: Drains, liveness: Liveness
    ) -> None:
        self._cache, self._state, self._planner = cache, cache.state, planner
        self._starts, self._drains, self._liveness = starts, drains, liveness
        self._involved: dict[str, dict[str, None]] = {}
        """By machine: its starts that await GPUs, or are giving way."""
        self._due: dict[str, None] = {}
        self._changed: dict[str, None] = {}
        self._draining_since: dict[str, float] = {}
        self._uncommitted: dict[str, None] = {}
        """Losers of whose drain no router can know yet."""
        self._ready_in: dict[str, float] = {}
        self._openings = 0
        cache.listen_unless_plain(self._start_changed)

    def committed(self) -> None:
        while self._uncommitted:
            self._draining_since[self._uncommitted.popitem()[0]] = self._cache.working_s

    def follow(self) -> None:
        """In commits that this scheduler has missed, a loser may have served again for a while."""
        self._uncommitted |= dict.fromkeys(self._draining_since)
        self._draining_since.clear()

    def review(self, machine: str) -> None:
        report = self._cache.reports.get(machine)
        for work in report.work if report else ():
            if work.reason == BEHIND_STANDBYS:
                self._free_disk_room(machine, work.version)
        if machine in self._involved:
            self._due[machine] = None

    def _free_disk_room(self, machine: str, version: str) -> None:
        """All its standbys go together, so that the start waits for only one exit."""
        live = self._state.starts_on[machine]
        waiting = (each for each in live.values() if version in each.spec.versions)
        winner = next((each.replica_id for each in waiting), version)
        for name in [
            name for name, each in live.items() if each.standby and each.state is not State.STOPPING
        ]:
            self._stop(live[name], winner)

    def sweep(self) -> None:
        for machine in list(islice(self._involved, SWEEP_MACHINES)):
            self._involved[machine], self._due[machine] = self._involved.pop(machine), None

    def settle(self) -> dict[str, None]:
        """Takes the steps that are due, and returns the machines whose starts it has changed."""
        if self._involved and self._openings != self._planner.openings:
            self._offer_free_gpus()
        if not self._due:
            return {}
        due, self._due, self._changed = self._due, {}, {}
        self._ready_in.clear()
        live = self._state.starts
        for name in [name for machine in due for name in self._involved.get(machine, ())]:
            if start := live.get(name):
                follow = self._follow_winner if start.awaited_gpus else self._follow_loser
                self._cache.defects.attend("start", name, follow, start)
        changed, self._changed = self._changed, {}
        return changed

    def _offer_free_gpus(self) -> None:
        """Lets the winners have GPUs that have come free, before their losers' replacements take those."""
        self._ready_in.clear()
        live, hopeless = self._state.starts, set[object]()

        def offer(start: Start) -> None:
            kind = start.spec.copy, start.spec.gpus, start.deployment
            if start.awaited_gpus and kind not in hopeless and not self._move_to_free_gpus(start):
                hopeless.add(kind)

        for name in [name for names in islice(self._involved.values(), SWEEP_MACHINES) for name in names]:
            self._cache.defects.attend("start", name, offer, live[name])
        self._openings = self._planner.openings

    def _follow_winner(self, winner: Start) -> None:
        losers = self._state.holders_of_awaited(winner)
        if not losers:
            self._cache.write(replace(winner, gpus=winner.awaited_gpus, awaited_gpus=()))
        elif staying := [loser for loser in losers if not _will_go(self._state, loser, winner)]:
            if self._starts.move(winner, _OUTRANKED) and any(_shuts_out(each, winner) for each in staying):
                self._starts.unassign(winner, Reason(Code.NO_CAPACITY, _OUTRANKED))
        elif not self._move_to_free_gpus(winner):
            for name in [loser.name for loser in losers]:
                if loser := self._state.starts.get(name):
                    self._follow_loser(loser)

    def _follow_loser(self, loser: Start) -> None:
        if loser.state is State.STOPPING:
            return
        winner = min(winners := self._state.winners_over(loser), key=self._ready_in_s, default=None)
        if winner is None:
            self._mark(loser, None)
            return
        ready_in_s, length_s = self._ready_in_s(winner), drain_s(self._state, loser)
        name = winner.replica_id
        if loser.standby:
            self._stop(loser, name)
        elif ready_in_s <= 0:
            if not self._move_to_free_gpus(winner):
                self._stop(loser, name)
        elif loser.state is State.RUNNING and 0 < length_s >= ready_in_s - LEAD_S:
            self._mark(loser, name)
        elif loser.yields_to:
            is_overdue = self._drain_left_s(loser) <= -OVERDUE_S
            is_orphaned = all(each.replica_id != loser.yields_to for each in winners)
            if is_orphaned or is_overdue or 2 * (length_s + 1) < ready_in_s < math.inf:
                self._mark(loser, None)

    def _move_to_free_gpus(self, winner: Start) -> bool:
        if all(
            each.standby or each.state is State.STOPPING for each in self._state.holders_of_awaited(winner)
        ):
            return False
        avoid, within_s = self._starts.faulty.shunned_by(winner), self._ready_in_s(winner) + SPARING_S
        spot = self._planner.place_on_free_gpus(winner, self._cache.now, avoid, within_s)
        if spot:
            self._starts.attempt(winner, spot, "GPUs came free, so nobody has to give way")
        return spot is not None

    def _stop(self, loser: Start, winner: str) -> None:
        may_move = loser.state is State.QUEUED and not loser.standby
        if may_move and self._starts.move(loser, f"it gave way to {winner}") is None:
            return
        self._mark(loser, winner)
        if (replica := self._starts.stop(self._state.starts[loser.name])).stop_at is not None:
            self._drains.end(replica)

    def _mark(self, loser: Start, winner: str | None) -> None:
        for start in self._state.fellows(loser) if loser.yields_to != winner else ():
            marked = replace(start, yields_to=winner)
            if start.reason is None or start.reason.cause == PREEMPTED:
                marked = replace(marked, reason=marked.preemption)
            self._cache.write(marked)

    def _ready_in_s(self, winner: Start) -> float:
        """Until every member of its replica is pinned, and all their losers are drained."""
        replica = winner.replica_id
        if replica not in self._ready_in:
            members, losers = self._state.fellows(winner), _losers_to(self._state, winner)
            can_run = len(members) == (winner.spec.machines or 1) and all(
                _will_go(self._state, s, winner) for s in losers
            )
            waits = [*map(self._pinned_in_s, members), *map(self._drain_left_s, losers)]
            self._ready_in[replica] = max(waits) if can_run else math.inf
        return self._ready_in[replica]

    def _pinned_in_s(self, start: Start) -> float:
        machine = self._state.machines.get(start.machine or "")
        if machine is None or self._liveness.is_silent(machine.name):
            return math.inf
        report = self._cache.report_of(machine)
        if (held := holding_of(report, start)) and held.phase is Phase.PINNED:
            return 0.0
        etas = [None if work.reason else work.eta_s for work in work_for(report, start)]
        return max((math.inf if eta_s is None else max(eta_s, LEAD_S) for eta_s in etas), default=math.inf)

    def _drain_left_s(self, loser: Start) -> float:
        if loser.state is not State.RUNNING:
            return self._drains.remaining_s(loser)
        now_s = self._cache.working_s
        return drain_s(self._state, loser) - max(0.0, now_s - self._draining_since.get(loser.name, now_s))

    def _start_changed(self, old: Start | None, new: Start | None) -> None:
        if self._ready_in and old and old.member and not (new and new.attempt == old.attempt):
            self._ready_in.pop(old.member.group, None)
        if old and old.machine and (old.awaited_gpus or old.yields_to):
            del self._involved[old.machine][old.name]
            if not self._involved[old.machine]:
                del self._involved[old.machine]
            if not (new and new.yields_to):
                self._draining_since.pop(old.name, None)
                self._uncommitted.pop(old.name, None)
            self._ready_in.pop(old.name, None)
            self._due[old.machine] = self._changed[old.machine] = None
        if new and new.machine and (new.awaited_gpus or new.yields_to):
            self._involved.setdefault(new.machine, {})[new.name] = None
            if new.yields_to and new.name not in self._draining_since:
                self._uncommitted[new.name] = None
            self._due[new.machine] = self._changed[new.machine] = None
        elif new and new.standby and new.machine in self._involved:
            self._due[new.machine] = (
                None  # It may hold GPUs that another awaits, and now gives way to anybody.
            )


def _will_go(state: CatalogState, loser: Start, winner: Start) -> bool:
    if loser.standby:
        return loser.gives_way_to(winner) and loser.is_dispensable
    machine = state.machines.get(loser.machine or "")
    if loser.serves_an_outside_server(machine.spec.default_runtime if machine else None):
        return False
    return loser.gives_way_to(winner) and not (loser.reason and loser.reason.cause == UNKILLABLE)


def _shuts_out(other: Start, winner: Start) -> bool:
    """Whether a start that will not go costs the winner its booking. Of two winners, one must keep its own.

    A higher winner may yet go away, so one that gives way to it keeps its booking until it is preempted.
    """
    is_ahead = (-other.spec.priority, other.replica_id) < (-winner.spec.priority, winner.replica_id)
    return not other.awaited_gpus or (is_ahead and not winner.spec.gives_way_to(other.spec))
