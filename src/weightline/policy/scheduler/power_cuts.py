"""Which machines went away together with one that has since come back without its servers."""

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.machines import Machine
from weightline.records.reasons import Code
from weightline.records.starts import Start

TOGETHER_S = 3
"""Machines that lose power at once are missed within this time of each other."""


class PowerCuts:
    def __init__(self, cache: SchedulerCache) -> None:
        self._cache = cache
        self._away: set[str] = set()
        self._went_s: dict[str, int] = {}
        """When each machine was last missed. A controller that starts misses them all."""
        self._cuts: set[int] = set()
        self._kept = 0
        """How many more of the servers that a restart has ended left their copy behind than did not."""
        cache.listen(Machine, self._changed)
        cache.end_listeners.append(self._ended)

    def set_away(self, machine: str, is_away: bool) -> None:
        if not is_away:
            self._away.discard(machine)
        elif machine not in self._away:
            if not self._away:
                self._cuts, self._kept = set(), 0
            self._away.add(machine)
            self._went_s[machine] = round(self._cache.working_s)

    def hit(self, machine: str) -> bool:
        """Whether it will probably be back soon, with its copies."""
        return self._kept >= 0 and self.lost_power(machine)

    def lost_power(self, machine: str) -> bool:
        return machine in self._away and self._went_s[machine] in self._cuts

    def _has_booted(self, machine: str) -> None:
        if (went_s := self._went_s.get(machine)) is not None:
            self._cuts.update(range(went_s - TOGETHER_S, went_s + TOGETHER_S + 1))

    def _changed(self, old: Machine | None, new: Machine | None) -> None:
        if old and new and old.spec.host_id != new.spec.host_id:
            self._has_booted(new.name)
        elif old and not new:
            self._away.discard(old.name)
            self._went_s.pop(old.name, None)

    def _ended(self, start: Start) -> None:
        if start.reason and start.reason.code is Code.MACHINE_RESTARTED and start.running_at:
            self._has_booted(start.machine or "")
            self._kept += 1 if start.machine in self._cache.state.holders.get(start.spec.copy, ()) else -1
