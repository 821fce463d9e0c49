"""Which machines rebuild a copy from a base, and so feed the others instead of being fed."""

from collections.abc import Callable, Collection

from msgspec.structs import replace

from weightline.policy.scheduler import cargo
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.telemetry import work_on
from weightline.records.guidance import Rebuild
from weightline.records.machines import Duty
from weightline.records.reports import Phase

MOST_VOLUNTEERS = 3
"""So many machines are asked in turn to rebuild a copy that only others need."""


class Rebuilding:
    """It lives in the leader's guide, and all that it says is advice."""

    def __init__(self, cache: SchedulerCache, is_reachable: Callable[[str], bool]) -> None:
        self.advice: dict[str, dict[str, Rebuild]] = {}
        """By machine and copy."""
        self.for_others: dict[str, dict[str, None]] = {}
        """By machine: the copies that it rebuilds because none of those that want them has a base."""
        self._cache = cache
        self._is_reachable = is_reachable
        self._volunteers: dict[str, list[str]] = {}
        """By copy: all that have been asked. Only the last may still be at it."""

    def review(self, machine: str, wanted: Collection[str]) -> bool:
        """Says whether its advice has changed."""
        if not (wanted or machine in self.advice):
            return False
        state, for_others = self._cache.state, self.for_others.get(machine, ())
        advice = {
            copy: replace(rebuild, for_others=copy in for_others)
            for copy in wanted
            if (rebuild := state.rebuild_on(machine, copy))
        }
        before = self.advice.pop(machine, {})
        if advice:
            self.advice[machine] = advice
        return advice != before

    def is_rebuilding(self, machine: str, copy: str) -> bool:
        if copy not in self.advice.get(machine, ()):
            return False
        work = work_on(self._cache.reports.get(machine), copy)
        return not (work and work.falls_back)

    def find_volunteer(self, copy: str, receivers: Collection[str]) -> list[str]:
        """For a copy that no machine holds or is rebuilding. Returns the machines to review."""
        state = self._cache.state
        if not (ways := state.lineage.ways(copy)):
            return []
        asked = self._volunteers.setdefault(copy, [])
        # If the deltas have failed one machine, they would fail the next.
        answering = filter(self._is_reachable, (*receivers, *asked[-1:]))
        advised = {name for name in answering if copy in self.advice.get(name, ())}
        if advised.issuperset(receivers) or not all(self._lacks_room(name, copy) for name in advised):
            return []
        changed, size = self._release(copy), cargo.bytes_of(state, copy)
        for way in ways if len(asked) < MOST_VOLUNTEERS else ():
            able = [
                name
                for name in state.sources(way.base)
                if name not in receivers and name not in asked and self._is_reachable(name)
                if name in state.machines and state.machines[name].duty is Duty.ACTIVE
            ]
            if able:
                asked.append(next((name for name in able if self._has_ready(name, size)), able[0]))
                self.for_others.setdefault(asked[-1], {})[copy] = None
                return [*changed, asked[-1]]
        return changed

    def dismiss(self, copy: str, receivers: Collection[str]) -> list[str]:
        """Lets a volunteer go once nobody else wants the copy. Returns the machines to review."""
        if copy not in self._volunteers or any(copy not in self.for_others.get(n, ()) for n in receivers):
            return []
        released = self._release(copy)
        del self._volunteers[copy]
        return released

    def _release(self, copy: str) -> list[str]:
        released = [name for name in self._volunteers[copy][-1:] if copy in self.for_others.get(name, ())]
        for name in released:
            del self.for_others[name][copy]
            if not self.for_others[name]:
                del self.for_others[name]
        return released

    def _lacks_room(self, machine: str, copy: str) -> bool:
        work = work_on(self._cache.reports.get(machine), copy)
        return work is not None and work.falls_back and work.phase is Phase.WAITING

    def _has_ready(self, machine: str, size: int) -> bool:
        report = self._cache.reports.get(machine)
        ready_bytes = report.custody.ready_bytes if report and report.custody else 0
        return ready_bytes is None or ready_bytes >= 2 * size
