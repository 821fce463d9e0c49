"""Which running servers should get no traffic, and which run an earlier definition of their runtime."""

from collections.abc import Callable
from itertools import islice

from msgspec.structs import replace

from weightline.policy.scheduler import roster
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.liveness import Liveness
from weightline.policy.telemetry import runs_outdated_runtime, trouble_of
from weightline.records.machines import Machine
from weightline.records.reasons import Reason
from weightline.records.reports import Phase
from weightline.records.starts import Start, State

WRITES_PER_STEP = 250
"""A whole fleet can fall silent at once, and saying so must not hold up other commits."""
_SERVING = (State.RUNNING, State.STOPPING)


class Health:
    """Commits each server's trouble as its start's `reason`, so that routers get an event for it."""

    def __init__(self, cache: SchedulerCache, liveness: Liveness) -> None:
        self.troubles: dict[str, Reason] = {}
        self.outdated: set[str] = set()
        self.unchecked: set[str] = set()
        """Ready, with no health check since, so they may have hung at once."""
        self.on_change: Callable[[Start], None] = lambda _: None
        self._cache = cache
        self._liveness = liveness
        self._unwritten: dict[str, None] = {}
        cache.listen(Start, self._changed)

    def review(self, machine: Machine) -> None:
        """Reviews the health of a machine's starts. Call it after any news of the machine."""
        cache = self._cache
        report, silent = cache.report_of(machine), self._liveness.is_silent(machine.name)
        holdings = {(held.start_id, held.attempt): held for held in report.holdings} if report else {}
        for start in [s for s in cache.state.starts_on[machine.name].values() if s.state in _SERVING]:
            name, held = start.name, holdings.get((start.name, start.attempt))
            is_open = held and held.endpoint and held.phase is Phase.READY
            if held and is_open and (held.endpoint, held.ports) != (start.endpoint, start.ports):
                cache.write(replace(start, endpoint=held.endpoint, ports=held.ports))
            (self.unchecked.add if held and held.unchecked else self.unchecked.discard)(name)
            if start.member and (name in self.unchecked) != (start.member.group in self.unchecked):
                self._sum_up(start)
            trouble, outdated = trouble_of(start, silent, held), runs_outdated_runtime(machine, held)
            if not (trouble or outdated or start.reason or name in self.troubles or name in self.outdated):
                continue
            if (_kind(trouble), outdated) != (_kind(self.troubles.get(name)), name in self.outdated):
                self._forget(name)
                if trouble:
                    self.troubles[name] = trouble
                if outdated:
                    self.outdated.add(name)
                self._sum_up(start)
                self.on_change(start)
            if _kind(trouble) != _kind(start.reason):
                self._unwritten[name] = None

    def publish(self) -> None:
        for name in list(islice(self._unwritten, WRITES_PER_STEP)):
            self._write(name)

    def publish_now(self, name: str) -> None:
        """For a start that has come to run with no news of its own machine."""
        state = self._cache.state
        self.review(state.machines[state.starts[name].machine or ""])
        self._write(name)

    def rewrite(self, replica: Start, change: Callable[[Start], Start]) -> Start:
        """Changes all the records of a replica, and brings their reasons up to date in the same commit."""
        cache, state = self._cache, self._cache.state
        replica = state.starts[replica.name]
        bookings = state.bookings(replica)
        for each in (*bookings, replica) if replica.group else bookings:
            cache.write(change(each))
        for each in bookings:
            if each.state in _SERVING:
                self.publish_now(each.name)
        return roster.refresh(cache, replica.name) if replica.group else state.starts[replica.name]

    def _write(self, name: str) -> None:
        self._unwritten.pop(name, None)
        start, trouble = self._cache.state.starts[name], self.troubles.get(name)
        if start.reason != trouble:
            self._cache.write(replace(start, reason=trouble))

    def _sum_up(self, start: Start) -> None:
        """A replica has whatever one of its members has."""
        if (replica := self._cache.state.replica_of(start)) is start:
            return
        self._forget(replica.name)
        self.unchecked.discard(replica.name)
        for member in self._cache.state.bookings(replica):
            if trouble := self.troubles.get(member.name):
                self.troubles.setdefault(replica.name, member.of_rank(trouble))
            for marked in (self.outdated, self.unchecked):
                if member.name in marked:
                    marked.add(replica.name)

    def _forget(self, name: str) -> None:
        self.troubles.pop(name, None)
        self.outdated.discard(name)

    def _changed(self, old: Start | None, new: Start | None) -> None:
        if old and not (new and (new.running_at is not None or new.group)):
            self._forget(old.name)
            self.unchecked.discard(old.name)
            self._unwritten.pop(old.name, None)
            self._sum_up(old)


def _kind(reason: Reason | None) -> tuple[str, str | None] | None:
    """A reason without its message, which may change with each report and is not worth a commit."""
    return (reason.code, reason.cause) if reason else None
