"""Which machines are expected back, because most of the fleet went away with them."""

from collections.abc import Collection
from itertools import takewhile
from math import inf

from weightline.policy.scheduler.cache import SchedulerCache

TOGETHER_S = 5.0
FEWEST = 3
RESTART_S = 30.0
"""While most of them stay away, they are expected for this long."""
PAUSE_S = 3.0
"""After that, the rest are expected for as long as one returns this often."""


class MassRestart:
    """An upgrade of all agents looks like the loss of the fleet, but is over within seconds."""

    def __init__(self, cache: SchedulerCache) -> None:
        self._cache = cache
        self._present: set[str] = set()
        self._lately_gone: dict[str, float] = {}
        self._expected: dict[str, None] = {}
        self._began_s = self._last_return_s = -inf

    @property
    def expected(self) -> Collection[str]:
        now_s = self._cache.working_s
        is_early = self._are_most(len(self._expected)) and now_s < self._began_s + RESTART_S
        if not (is_early or now_s < self._last_return_s + PAUSE_S):
            self._expected.clear()
        return self._expected

    def is_worth_waiting_for(self, machine: str, at_stake_s: float) -> bool:
        """With no sign of a return, a wait may last as long as the work that it could save."""
        quiet_s = self._cache.working_s - max(self._began_s, self._last_return_s)
        return machine in self.expected and quiet_s < at_stake_s

    def set_present(self, machine: str, is_present: bool) -> None:
        """A machine is present while it is heard, and its present agent has reported."""
        now_s = self._cache.working_s
        if is_present and machine not in self._present:
            if machine in self.expected:
                self._last_return_s = now_s
            self.forget(machine)
            self._present.add(machine)
        elif not is_present and machine in self._present:
            gone = self._lately_gone
            for name in list(takewhile(lambda name: gone[name] < now_s - TOGETHER_S, gone)):
                del gone[name]
            gone[machine], going = now_s, len(gone) + len(self.expected) + 1
            self._present.remove(machine)
            if self._are_most(going):
                self._expected |= dict.fromkeys(gone)
                self._lately_gone, self._began_s = {}, now_s

    def forget(self, machine: str) -> None:
        self._present.discard(machine)
        self._lately_gone.pop(machine, None)
        self._expected.pop(machine, None)

    def _are_most(self, count: int) -> bool:
        return count >= FEWEST and count > len(self._present)
