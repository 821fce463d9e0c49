"""Which machines can take work, and when silence becomes death."""

from msgspec.structs import replace

from weightline.policy.planner import Planner
from weightline.policy.scheduler.ledger import Ledger
from weightline.records.catalog import MirroredRecord
from weightline.records.machines import Duty, Machine
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase, Presence
from weightline.records.starts import State

SUSPICION_PATIENCE = 3
"""Silence must last this many times longer to count while the controllers suspect themselves."""
MIN_SUSPICIOUS_MACHINES = 3
AWAITED_SHARE = 0.02


class Liveness:
    def __init__(self, ledger: Ledger, planner: Planner, dead_after_s: float) -> None:
        self.usable: set[str] = set()
        self._ledger = ledger
        self._planner = planner
        self._dead_after_s = dead_after_s
        self._silent_since: dict[str, float] = {}
        self._undecided: dict[str, None] = {}
        """Silent, and not yet dead."""
        self._awaited: set[str] = set()
        """Neither silent nor reconciled: about to be one or the other."""
        self._dead: set[str] = set()
        ledger.listeners.append(self._changed)

    @property
    def settled(self) -> bool:
        """In a large fleet some agent is always restarting, which must not hold up every start."""
        return len(self._awaited) <= AWAITED_SHARE * len(self.usable)

    @property
    def suspects_itself(self) -> bool:
        silent = len(self._undecided)
        return silent >= MIN_SUSPICIOUS_MACHINES and 3 * silent > len(self._ledger.state.machines) - len(
            self._dead
        )

    def is_silent(self, machine: str) -> bool:
        return machine in self._silent_since

    def silent_for(self, machine: str, seconds: float) -> bool:
        since = self._silent_since.get(machine)
        if since is None:
            return False
        return self._ledger.working_s - since >= seconds * (SUSPICION_PATIENCE if self.suspects_itself else 1)

    def silent_machines(self) -> list[str]:
        return list(self._undecided)

    def set_presence(self, machine: str, presence: Presence) -> None:
        if presence is Presence.SILENT:
            self._silent_since.setdefault(machine, self._ledger.working_s)
        else:
            self._silent_since.pop(machine, None)
        self.review(machine)

    def review(self, name: str) -> None:
        machine = self._ledger.state.machines.get(name)
        alive = machine is not None and not machine.dead
        silent = name in self._silent_since
        reconciled = machine is not None and self._ledger.report_of(machine) is not None
        _set_member(self._dead, name, machine is not None and machine.dead)
        _set_member(self._awaited, name, alive and not silent and not reconciled)
        if alive and silent:
            self._undecided[name] = None
        else:
            self._undecided.pop(name, None)
        on_duty = machine is not None and machine.duty is Duty.ACTIVE and not machine.set_aside_until
        usable = alive and reconciled and on_duty and not silent
        if usable != (name in self.usable):
            _set_member(self.usable, name, usable)
            self._planner.set_usable(name, usable)

    def overdue(self) -> list[Machine]:
        machines = self._ledger.state.machines
        return [machines[name] for name in self._undecided if self.silent_for(name, self._dead_after_s)]

    def declare_dead(self, machine: Machine, why: str) -> None:
        """Its placed starts are lost. Its queued ones were never allowed to run, so they can go elsewhere."""
        ledger = self._ledger
        lost = [
            start
            for start in ledger.state.starts_on[machine.name].values()
            if start.state is not State.QUEUED
        ]
        for start in lost:
            ledger.end(start, State.LOST, Reason(Code.MACHINE_DEAD, f"machine {machine.name} {why}"))
        lost_ids = machine.lost + tuple(start.name for start in lost)
        ledger.write(replace(machine, dead=True, dead_revision=ledger.revision, lost=lost_ids))

    def revive_if_reconciled(self, machine: Machine) -> None:
        report = self._ledger.report_of(machine)
        if report is None or report.revision <= machine.dead_revision or self.is_silent(machine.name):
            return
        if not any(
            held.start_id in machine.lost and held.phase is not Phase.EXITED for held in report.holdings
        ):
            self._ledger.write(replace(machine, dead=False, dead_revision=0, lost=()))

    def _changed(self, old: MirroredRecord | None, new: MirroredRecord | None) -> None:
        if isinstance(new, Machine):
            if isinstance(old, Machine) and old.incarnation != new.incarnation and self.is_silent(new.name):
                self._silent_since[new.name] = self._ledger.working_s
            self.review(new.name)
        elif isinstance(old, Machine):
            self._silent_since.pop(old.name, None)
            self._ledger.reports.pop(old.name, None)
            self.review(old.name)


def _set_member(members: set[str], name: str, present: bool) -> None:
    if present:
        members.add(name)
    else:
        members.discard(name)
