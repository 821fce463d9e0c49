"""Which machines can take work, and when silence becomes death."""

import math
from collections.abc import Collection
from itertools import islice

from msgspec.structs import replace

from weightline.policy.planner import Planner
from weightline.policy.scheduler import machines
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.power_cuts import PowerCuts
from weightline.policy.scheduler.restarts import MassRestart
from weightline.records.deployments import DeletedDeployments
from weightline.records.machines import Duty, Enrolment, Inventory, Machine, Reprieve
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Presence
from weightline.records.starts import Start, State

REPLACE_WITHIN_S = 15.0
"""From a machine's last heartbeat until its replicas' replacements are made."""
NOTICING_S = 2.5
"""How much of that may pass before the machine is called silent, and until the next sweep."""
SUSPICION_PATIENCE = 3
"""Silence must last this many times longer to count while over a third of the fleet is silent.

The fault is then more likely the controllers' own. Machines that were given up before say nothing of that.
"""
MIN_SUSPICIOUS_MACHINES = 3
AWAITED_SHARE = 0.02
REPORT_WITHIN_S = 4.0
"""Starts wait no longer than this for a machine that is heard, but has yet to say what it holds."""
NAME_UNREPORTED_AFTER_S = 15.0
NAMED_MACHINES = 10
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
        self.undecided: dict[str, None] = {}
        """Silent, and not yet dead."""
        self._given_up: dict[str, float] = {}
        """Those of them whose replicas are to be replaced, and since when."""
        self._doubted: set[str] = set()
        """Those that were given up in spite of a suspicion, which still puts off their death."""
        self._power_cuts = PowerCuts(cache)
        self.restart = MassRestart(cache)
        self._presence: dict[str, Presence] = {}
        self._unconfirmed: set[str] = set()
        """Silent when this controller went deaf, and not heard since."""
        self._said_silent: dict[str, set[str]] = {}
        """Each machine's starts whose committed reason is its silence."""
        self._awaited: dict[str, float] = {}
        """Neither silent nor reconciled, and since when it has been heard, if it has."""
        self._dead_since: dict[str, float] = {}
        """Longest dead first. A controller that restarts begins to count again."""
        self._keyless: set[str] = set()
        """Machines of a lost cluster that have yet to enrol in this one. Their silence says nothing."""
        self._locked_out: set[str] = set()
        """Others of that cluster, of which its backup has no record."""
        self._restored_s = 0.0
        cache.listen(DeletedDeployments, self._restore_changed)
        self._failed_stores: set[str] = set()
        cache.listen(Machine, self._changed)
        cache.listen(Inventory, self._inventory_changed)
        cache.listen(Enrolment, self._enrolment_changed)
        cache.listen_unless_plain(self._start_changed)

    @property
    def alive(self) -> int:
        """The size of the fleet, for any limit that is a share of it."""
        return len(self._cache.state.machines) - len(self._dead_since)

    @property
    def settled(self) -> bool:
        """Whether nearly all machines have reported.

        In a large fleet some agent is always restarting, which must not hold up every start.
        """
        awaited_since = self._cache.working_s - REPORT_WITHIN_S
        return sum(since > awaited_since for since in self._awaited.values()) <= AWAITED_SHARE * len(
            self.usable
        )

    @property
    def suspects_itself(self) -> bool:
        return self._is_suspicious_without(len(self._given_up) - len(self._doubted))

    def _is_suspicious_without(self, explained: int) -> bool:
        silent = len(self.undecided) - explained
        return silent >= MIN_SUSPICIOUS_MACHINES and 3 * silent > self.alive - explained

    def given_up_s(self, machine: str) -> float | None:
        """For how long its replicas have been due for replacement, if they are."""
        since_s = self._given_up.get(machine)
        return None if since_s is None else self._cache.working_s - since_s

    def give_up_overdue(self) -> None:
        patience = SUSPICION_PATIENCE if self._is_suspicious_without(len(self._given_up)) else 1
        since_s = self._cache.working_now_s - patience * REPLACE_WITHIN_S + NOTICING_S
        for name in self.undecided:
            if name not in self._given_up and self._silent_since[name] <= since_s:
                self._given_up[name] = self._cache.working_s
                _set_member(self._doubted, name, patience > 1)

    def give_up_unheard(self) -> None:
        """Quotas stop counting the machines that a backup lacks when any other would be declared dead."""
        cache, restore = self._cache, self._cache.state.deleted_deployments
        if self._locked_out:
            self._restored_s = cache.working_s
        elif restore.awaits_unheard and cache.working_s - self._restored_s >= self._dead_after_s:
            cache.write(replace(restore, awaits_unheard=False))

    def is_booting(self, machine: str) -> bool:
        return self._power_cuts.hit(machine)

    def is_only_restarting(self, machine: str) -> bool:
        """Whether it will probably be back at once, with its servers running."""
        is_awaited = machine in self.restart.expected and machine not in self._given_up
        return is_awaited and not self._power_cuts.lost_power(machine)

    def is_silent(self, machine: str) -> bool:
        return machine in self._silent_since

    def is_away(self, machine: str) -> bool:
        """Whether it is silent, or has yet to say what it holds. Either way it feeds no peer."""
        return self.is_silent(machine) or machine in self._awaited

    def silent_for(self, machine: str, seconds: float) -> bool:
        since = self._silent_since.get(machine)
        if since is None or machine in self._keyless:
            return False
        return self._cache.working_s - since >= seconds * (SUSPICION_PATIENCE if self.suspects_itself else 1)

    def notices(self) -> list[str]:
        since = self._cache.working_s - NAME_UNREPORTED_AFTER_S
        notices = []
        if names := [name for name, heard_s in self._awaited.items() if heard_s < since]:
            notices.append(
                f"the agent of {some_of(names)} answers, but has not said what its disk "
                "holds, so it gets no starts; check whether that disk is slow or hangs"
            )
        if failed := self._failed_stores:
            notices.append(
                f"the store of {some_of(failed)} answers only with errors "
                f"({self._cache.state.store_failure(min(failed))}), so it gets no starts and its copies "
                "count as gone until it works again; check its drives"
            )
        if self._keyless:
            notices.append(
                f"{some_of(self._keyless)} must enrol again, since the catalog was restored into a new "
                "cluster; until then their servers count as running, so `declare-dead` any that is gone"
            )
        if self._locked_out:
            notices.append(
                f"{some_of(self._locked_out)} enrolled after the backup that was restored into this new "
                "cluster, or may have come up since, and must enrol again before their servers are listed; "
                "`declare-dead` and `forget` any that is gone"
            )
        return notices

    def set_presence(self, machine: str, presence: Presence) -> None:
        if presence is not Presence.UNKNOWN:
            self._unconfirmed.discard(machine)
        elif self._presence.get(machine) is Presence.SILENT:
            self._unconfirmed.add(machine)
        self._presence[machine] = presence
        self.review(machine)

    def review(self, name: str) -> None:
        machine = self._cache.state.machines.get(name)
        alive = machine is not None and not machine.dead
        presence = self._presence.get(name, Presence.UNKNOWN)
        # With no word either way, what a leader has committed stands.
        silent = presence is Presence.SILENT or (presence is Presence.UNKNOWN and name in self._said_silent)
        if silent:
            self._silent_since.setdefault(name, self._cache.working_s)
        else:
            self._silent_since.pop(name, None)
        reconciled = machine is not None and self._cache.report_of(machine) is not None
        if machine and machine.dead:
            self._dead_since.setdefault(name, self._cache.working_s)
        else:
            self._dead_since.pop(name, None)
        if not alive or silent or reconciled or name in self._unconfirmed:
            self._awaited.pop(name, None)
        else:
            heard_s = self._cache.working_s if presence is Presence.HEARD else math.inf
            self._awaited[name] = min(self._awaited.get(name, heard_s), heard_s)
        enrolment = self._cache.state.enrolments.get(name)
        _set_member(self._keyless, name, alive and enrolment is not None and enrolment.credential is None)
        if alive and silent and name not in self._keyless:
            self.undecided[name] = None
        else:
            self.undecided.pop(name, None)
            self._await_again(name)
        self._power_cuts.set_away(name, alive and self.is_away(name))
        if alive:
            self.restart.set_present(name, reconciled and presence is Presence.HEARD)
        else:
            self.restart.forget(name)
        self._planner.set_silent(name, silent)
        _set_member(self._failed_stores, name, alive and bool(self._cache.state.store_failure(name)))
        on_duty = (
            machine is not None
            and machine.duty is Duty.ACTIVE
            and not (
                self._cache.state.is_set_aside(name) or machine.lost or name in self._cache.unloaded.machines
            )
        )
        usable = alive and reconciled and on_duty and not silent and name not in self._unconfirmed
        if usable != (name in self.usable):
            _set_member(self.usable, name, usable)
            self._planner.set_usable(name, usable)

    def overdue(self) -> list[Machine]:
        """Death takes this controller's own judgement too, since the machine may have come back unheard."""
        silent = (name for name in self.undecided if self._presence.get(name) is Presence.SILENT)
        due = {name: self._cut_off_with(name) for name in silent if self.silent_for(name, self._dead_after_s)}
        # They die together, or the first death would tell the rest of a group to stop.
        while early := [name for name, others in due.items() if not due.keys() >= others]:
            for name in early:
                del due[name]
        return [self._cache.state.machines[name] for name in due]

    def declare_dead(self, machine: Machine, by_operator: bool) -> None:
        """Gives up on a machine.

        Its placed starts are lost. Its queued ones were never allowed to run, so they can go elsewhere.
        """
        cache = self._cache
        lost = [
            start for start in cache.state.starts_on[machine.name].values() if start.state is not State.QUEUED
        ]
        machine = replace(machine, reprieves=self._reprieves(machine, lost), dead_by_operator=by_operator)
        staying = (each for each in lost if machine.reprieves.get(each.server_id) is Reprieve.ADOPT)
        adoptable = {each.server_id: (each.spec.version, each.deployment or "") for each in staying}
        machine = replace(machine, adoptable=machine.adoptable | adoptable, overdue=machine.uncounted)
        why = "was declared dead by an operator" if by_operator else "stopped answering and was declared dead"
        for start in lost:
            cache.end(start, State.LOST, Reason(Code.MACHINE_DEAD, f"machine {machine.name} {why}"))
        lost_ids = machine.lost + tuple(start.server_id for start in lost)
        cache.write(
            replace(machine, dead=True, dead_revision=cache.revision, lost=lost_ids, set_aside_until=0.0)
        )
        machines.stop_awaiting(cache, machine.name)

    def remove_long_dead(self) -> None:
        """Their keys stay valid, so a machine that returns from repair simply registers again."""
        cache = self._cache
        for name, since in list(islice(self._dead_since.items(), REMOVALS_A_SWEEP)):
            crowded = len(self._dead_since) > MOST_DEAD_LISTED
            if cache.working_s - since < (REMOVE_SURPLUS_DEAD_AFTER_S if crowded else REMOVE_DEAD_AFTER_S):
                break
            if self.is_silent(name) and not cache.state.starts_on[name]:
                machines.remove_unasked(cache, name)

    def _reprieves(self, machine: Machine, lost: list[Start]) -> dict[str, Reprieve]:
        """An operator who gives up a machine that is heard means its servers to stop."""
        reprieves = machine.reprieves | {
            start.server_id: Reprieve.ADOPT if _is_staying_replica(start) else Reprieve.DRAIN
            for start in lost
            if not start.serves_an_outside_server(machine.spec.default_runtime)
            and (start.state is not State.STOPPING or start.drain_s)
            and not start.standby
        }
        is_heard = self._presence.get(machine.name) is Presence.HEARD
        return dict.fromkeys(reprieves, Reprieve.DRAIN) if is_heard else reprieves

    def _cut_off_with(self, machine: str) -> set[str]:
        """The machines of its deployments' groups that are silent as a whole."""
        state = self._cache.state
        members = (start for start in state.starts_on[machine].values() if start.member)
        groups = (state.replica_of(member).machines for member in filter(_is_staying_replica, members))
        return {name for names in groups if self.undecided.keys() >= set(names) for name in names}

    def _await_again(self, machine: str) -> None:
        self._given_up.pop(machine, None)
        self._doubted.discard(machine)

    def _restore_changed(self, old: DeletedDeployments | None, new: DeletedDeployments | None) -> None:
        if old is None or old.unknown_since:
            self._restored_s = self._cache.working_s

    def _enrolment_changed(self, old: Enrolment | None, new: Enrolment | None) -> None:
        if either := new or old:
            _set_member(self._locked_out, either.name, new is not None and new.is_awaited)
        if new and new.name in self._cache.state.machines:
            if new.name in self._keyless:
                self._silent_since.pop(new.name, None)
            self.review(new.name)

    def _inventory_changed(self, old: Inventory | None, new: Inventory | None) -> None:
        if failed := next((each for each in (old, new) if each and each.failure), None):
            self.review(failed.name)

    def _changed(self, old: Machine | None, new: Machine | None) -> None:
        if new:
            if old and old.incarnation != new.incarnation and self.is_silent(new.name):
                self._silent_since[new.name] = self._cache.working_s
                self._await_again(new.name)
            self.review(new.name)
        elif old:
            # A machine that registers again at once may be heard throughout.
            if self._presence.get(old.name) is not Presence.HEARD:
                self._presence.pop(old.name, None)
            self._unconfirmed.discard(old.name)
            self._cache.reports.pop(old.name, None)
            self.review(old.name)

    def _start_changed(self, old: Start | None, new: Start | None) -> None:
        before, after = _silent_machine(old), _silent_machine(new)
        if old and before and before != after:
            self._said_silent[before].discard(old.name)
            if not self._said_silent[before]:
                del self._said_silent[before]
                self.review(before)
        if new and after and before != after:
            self._said_silent.setdefault(after, set()).add(new.name)
            self.review(after)


def _is_staying_replica(start: Start) -> bool:
    return start.deployment is not None and start.state in (State.PLACED, State.RUNNING)


def _silent_machine(start: Start | None) -> str | None:
    serving = start is not None and start.state in (State.RUNNING, State.STOPPING)
    return (
        start.machine
        if start and serving and start.reason and start.reason.code is Code.MACHINE_SILENT
        else None
    )


def some_of(names: Collection[str]) -> str:
    more = f" and {len(names) - NAMED_MACHINES} more" if len(names) > NAMED_MACHINES else ""
    return ", ".join(sorted(names)[:NAMED_MACHINES]) + more


def _set_member(members: set[str], name: str, present: bool) -> None:
    if present:
        members.add(name)
    else:
        members.discard(name)
