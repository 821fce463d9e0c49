"""Which machines can take work, and when silence becomes death."""

from itertools import islice

from msgspec.structs import replace

from weightline.policy.planner import Planner
from weightline.policy.scheduler import machines
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.machines import Duty, Machine
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase, Presence
from weightline.records.starts import State

SUSPICION_PATIENCE = 3
"""Silence must last this many times longer to count while over a third of the fleet is silent.

The fault is then more likely the controllers' own.
"""
MIN_SUSPICIOUS_MACHINES = 3
AWAITED_SHARE = 0.02
REMOVE_DEAD_AFTER_S = 7 * 86_400.0
MOST_DEAD_LISTED = 1_000
REMOVE_SURPLUS_DEAD_AFTER_S = 3_600.0
"""While more than MOST_DEAD_LISTED are dead, as in a fleet that is often scaled in."""
REMOVALS_A_SWEEP = 100


class Liveness:
    """Tracks which machines are usable, silent or dead, and makes the decisions that follow from silence."""

    def __init__(self, cache: SchedulerCache, planner: Planner, dead_after_s: float) -> None:
        self.usable: set[str] = set()
        self._cache = cache
        self._planner = planner
        self._dead_after_s = dead_after_s
        self._silent_since: dict[str, float] = {}
        self._undecided: dict[str, None] = {}
        """Silent, and not yet dead."""
        self._awaited: set[str] = set()
        """Neither silent nor reconciled: about to be one or the other."""
        self._dead_since: dict[str, float] = {}
        """Longest dead first. A controller that restarts begins to count again."""
        cache.listen(Machine, self._changed)

    @property
    def alive(self) -> int:
        """The size of the fleet, for any limit that is a share of it."""
        return len(self._cache.state.machines) - len(self._dead_since)

    @property
    def settled(self) -> bool:
        """Whether nearly all machines have reported.

        In a large fleet some agent is always restarting, which must not hold up every start.
        """
        return len(self._awaited) <= AWAITED_SHARE * len(self.usable)

    @property
    def suspects_itself(self) -> bool:
        silent = len(self._undecided)
        return silent >= MIN_SUSPICIOUS_MACHINES and 3 * silent > self.alive

    def is_silent(self, machine: str) -> bool:
        return machine in self._silent_since

    def silent_for(self, machine: str, seconds: float) -> bool:
        since = self._silent_since.get(machine)
        if since is None:
            return False
        return self._cache.working_s - since >= seconds * (SUSPICION_PATIENCE if self.suspects_itself else 1)

    def set_presence(self, machine: str, presence: Presence) -> None:
        if presence is Presence.SILENT:
            self._silent_since.setdefault(machine, self._cache.working_s)
        else:
            self._silent_since.pop(machine, None)
        self.review(machine)

    def review(self, name: str) -> None:
        machine = self._cache.state.machines.get(name)
        alive = machine is not None and not machine.dead
        silent = name in self._silent_since
        reconciled = machine is not None and self._cache.report_of(machine) is not None
        if machine and machine.dead:
            self._dead_since.setdefault(name, self._cache.working_s)
        else:
            self._dead_since.pop(name, None)
        _set_member(self._awaited, name, alive and not silent and not reconciled)
        if alive and silent:
            self._undecided[name] = None
        else:
            self._undecided.pop(name, None)
        self._planner.set_silent(name, silent)
        on_duty = machine is not None and machine.duty is Duty.ACTIVE and not machine.set_aside_until
        usable = alive and reconciled and on_duty and not silent
        if usable != (name in self.usable):
            _set_member(self.usable, name, usable)
            self._planner.set_usable(name, usable)

    def overdue(self) -> list[Machine]:
        known = self._cache.state.machines
        return [known[name] for name in self._undecided if self.silent_for(name, self._dead_after_s)]

    def declare_dead(self, machine: Machine, why: str) -> None:
        """Gives up on a machine.

        Its placed starts are lost. Its queued ones were never allowed to run, so they can go elsewhere.
        """
        cache = self._cache
        lost = [
            start for start in cache.state.starts_on[machine.name].values() if start.state is not State.QUEUED
        ]
        for start in lost:
            cache.end(start, State.LOST, Reason(Code.MACHINE_DEAD, f"machine {machine.name} {why}"))
        lost_ids = machine.lost + tuple(start.name for start in lost)
        cache.write(
            replace(machine, dead=True, dead_revision=cache.revision, lost=lost_ids, set_aside_until=0.0)
        )

    def remove_long_dead(self) -> None:
        """Their keys stay valid, so a machine that returns from repair simply registers again."""
        cache = self._cache
        for name, since in list(islice(self._dead_since.items(), REMOVALS_A_SWEEP)):
            crowded = len(self._dead_since) > MOST_DEAD_LISTED
            if cache.working_s - since < (REMOVE_SURPLUS_DEAD_AFTER_S if crowded else REMOVE_DEAD_AFTER_S):
                break
            if self.is_silent(name) and not cache.state.starts_on[name]:
                machines.remove(cache, name)

    def revive_if_reconciled(self, machine: Machine) -> None:
        """Clears `dead` and `lost` once the agent knows of them and the lost servers are gone."""
        report = self._cache.report_of(machine)
        if report is None or report.revision <= machine.dead_revision or self.is_silent(machine.name):
            return
        if not any(
            held.start_id in machine.lost and held.phase is not Phase.EXITED for held in report.holdings
        ):
            self._cache.write(replace(machine, dead=False, dead_revision=0, lost=()))

    def _changed(self, old: Machine | None, new: Machine | None) -> None:
        if new:
            if old and old.incarnation != new.incarnation and self.is_silent(new.name):
                self._silent_since[new.name] = self._cache.working_s
            self.review(new.name)
        elif old:
            self._silent_since.pop(old.name, None)
            self._cache.reports.pop(old.name, None)
            self.review(old.name)


def _set_member(members: set[str], name: str, present: bool) -> None:
    if present:
        members.add(name)
    else:
        members.discard(name)
