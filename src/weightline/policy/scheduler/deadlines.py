"""Stops the replicas that nothing has replaced in time, on machines that must be empty by a deadline.

Each serves for as long as leaves it its drain and its exit. Its agent keeps to the deadline too, with no
help (`policy/agent/deadlines.py`), but only a commit takes a replica out of the endpoints first.
"""

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.drains import Drains
from weightline.policy.scheduler.preemption import drain_s
from weightline.policy.scheduler.starts import MAX_DECISIONS, Starts
from weightline.records.deadlines import Deadline
from weightline.records.machines import Machine
from weightline.records.starts import Start, State

FAILOVER_S = 2.0
"""A drain begins this much early, so that a change of leader does not shorten it."""
ORDERS_S = 0.75
"""It is cut short this much early, which is the time to the next sweep and for the orders to arrive."""


class Deadlines:
    def __init__(self, cache: SchedulerCache, starts: Starts, drains: Drains) -> None:
        self._cache, self._starts, self._drains = cache, starts, drains
        self._known: dict[str, tuple[Deadline, float]] = {}
        """By machine: the deadline, and where it lies on the cache's `working_s`."""
        cache.listen(Machine, self._changed)

    def concern(self, start: Start) -> bool:
        """Whether a deadline will stop it, or one of its members. A queued start moves, and a pin stays."""
        if not self._known or start.state is State.QUEUED:
            return False
        state = self._cache.state
        return any(
            not each.serves_an_outside_server(state.machines[each.machine].spec.default_runtime)
            for each in state.bookings(start)
            if each.machine in self._known
        )

    def sweep(self) -> None:
        for name in self._known:
            self.review(name)

    def review(self, machine: str) -> None:
        if machine not in self._known:
            return
        cache, (deadline, working_s) = self._cache, self._known[machine]
        # The one clock may be set back, and the other stands still while nothing commits.
        left_s = min(deadline.at - cache.now, working_s - cache.working_now_s)
        live = cache.state.starts_on[machine]
        for start in filter(None, map(live.get, list(live))):
            if self.concern(start):
                self._hasten(start, left_s, deadline)

    def _hasten(self, start: Start, left_s: float, deadline: Deadline) -> None:
        state, usable_s = self._cache.state, left_s - ORDERS_S
        to_drain_s = usable_s - deadline.sigterm_s(0)
        if start.state is not State.STOPPING and to_drain_s <= drain_s(state, start) + FAILOVER_S:
            why = f"{start.machine} had {max(left_s, 0):.0f} s left to drain, so it could serve no longer"
            self._cache.write(start := replace(start, decisions=(*start.decisions[1 - MAX_DECISIONS :], why)))
            self._starts.stop(start)
        if to_drain_s <= 0 and (replica := state.starts.get(start.replica_id)) and replica.stop_at:
            self._drains.end(replica)
        if usable_s <= deadline.sigterm_s(start.rank) and state.starts[start.name].stop_at:
            self._drains.end(state.starts[start.name])

    def _changed(self, old: Machine | None, new: Machine | None) -> None:
        if new and new.deadline:
            if not (old and old.deadline == new.deadline):
                left_s = new.deadline.seen_from(self._cache.now).at
                self._known[new.name] = new.deadline, self._cache.working_now_s + left_s
        elif old:
            self._known.pop(old.name, None)
