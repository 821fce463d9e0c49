"""Which agent process speaks for a machine, when more than one holds its key."""

from dataclasses import dataclass

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.machines import enrol
from weightline.records.commands import EnrolMachine, RegisterAgent
from weightline.records.machines import Duty, Enrolment, Machine, MachineSpec
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import State

HANDOVER_S = 4.0
"""For this long a process that has just ended may still count as heard, so its successor is no rival."""
RIVAL_LAPSES_S = 600.0
NAMED_RIVALS = 10


@dataclass(slots=True)
class _Refused:
    """When another host was refused a machine's name, in working seconds."""

    first_s: float
    last_s: float


class Registrations:
    """Gives each agent process an incarnation, and keeps a clone of a machine from taking its name.

    A new process reports the servers that it does not find as gone. That is true after a restart or a reboot,
    but not on a clone, whose original may still run them.
    """

    def __init__(self, cache: SchedulerCache) -> None:
        self._cache = cache
        self._refused: dict[str, _Refused] = {}
        self._contested: dict[str, Machine] = {}
        self._wanted: dict[str, float] = {}
        """When a machine with another key was last refused each name."""
        cache.listen(Machine, self._changed)
        cache.listen(Enrolment, self._enrolment_changed)

    def register(self, command: RegisterAgent, heard: bool) -> None:
        """`heard`: the machine's present process is sending heartbeats."""
        cache, name = self._cache, command.machine
        enrol(cache, EnrolMachine(name, command.credential))
        if cache.state.enrolments[name].for_pods and not command.spec.kubernetes:
            message = f"{name} was enrolled as a Kubernetes node; forget it, and enrol it with a join token"
            raise WeightlineError(Code.UNAUTHORIZED, message)
        known = cache.state.machines.get(name)
        restored = command.incarnation > 0 and command.generation != cache.generation
        overdue = bool(known and known.overdue) or (restored and not cache.state.is_counted(name))
        if known and known.process_id == command.process_id:
            dead_revision = 0 if restored else known.dead_revision
            cache.write(replace(known, spec=command.spec, dead_revision=dead_revision, overdue=overdue))
            return
        # A restored record may be of an earlier process, but also of one that has replaced this one.
        if known and not (
            restored and (command.generation, command.incarnation) >= (known.generation, known.incarnation)
        ):
            self._check_successor(known, command.spec, taken=heard or command.incarnation > 0)
        machine = known or self._returning(command)
        # Starting from the revision keeps incarnations rising even when a name is forgotten and used again.
        incarnation = max(machine.incarnation, command.incarnation, cache.revision) + 1
        if _is_other_host(machine.spec, command.spec):
            self._refused.pop(name, None)
            machine = replace(machine, rival="", has_twin=None, strikes=())
            if _may_run_on(machine.spec, command.spec):
                starts = cache.state.starts_on[name].values()
                placed = (each.name for each in starts if each.state is not State.QUEUED and not each.owner)
                machine = replace(machine, unwitnessed=tuple(placed))
            if machine.resumes and machine.deadline and machine.deadline.at <= cache.now:
                machine = replace(machine, duty=machine.resumes, deadline=None, resumes=None)
        cache.write(
            replace(
                machine,
                spec=command.spec,
                incarnation=incarnation,
                generation=command.generation if restored else cache.generation,
                process_id=command.process_id,
                dead_revision=0,
                set_aside_until=0.0,
                uncounted=machine.uncounted if known else restored,
                overdue=overdue,
            )
        )

    def sweep(self) -> None:
        now_s = self._cache.working_s
        for name in self._contested:
            self._refused.setdefault(name, _Refused(now_s, now_s))
        for name, refused in list(self._refused.items()):
            if now_s - refused.last_s >= RIVAL_LAPSES_S:
                del self._refused[name]
                if name in self._contested:
                    self._cache.write(replace(self._contested[name], rival="", has_twin=None))

    def notices(self, now: float) -> list[str]:
        machines = list(self._contested.values())
        notices = [_clash(machine, machine.rival) for machine in machines[:NAMED_RIVALS]]
        if machines[NAMED_RIVALS:]:
            notices.append(f"the keys of {len(machines) - NAMED_RIVALS} more machines are in use twice")
        if names := sorted(name for name, at in self._wanted.items() if now - at < RIVAL_LAPSES_S):
            notices.append(
                f"new machines are refused the names of enrolled ones ({', '.join(names[:NAMED_RIVALS])}); "
                f"if the old one is gone for good, run `weightline forget {names[0]}`"
            )
        return notices

    def _returning(self, command: RegisterAgent) -> Machine:
        """A machine with no record. If it had lost starts, it is dead until it shows that they are gone."""
        enrolment = self._cache.state.enrolments[command.machine]
        self._cache.write(replace(enrolment, lost=(), reprieves={}, duty=Duty.ACTIVE))
        return Machine(
            command.machine,
            command.spec,
            0,
            command.process_id,
            duty=enrolment.duty,
            dead=bool(enrolment.lost),
            lost=enrolment.lost,
            reprieves=enrolment.reprieves,
        )

    def _check_successor(self, known: Machine, spec: MachineSpec, taken: bool) -> None:
        """Raises unless a new process with this spec may replace the known one."""
        cache = self._cache
        if _is_other_host(known.spec, spec):
            # Kubernetes gives a Node's name to one host, and the driver has that host's Pods adopted.
            is_node = known.spec.kubernetes and spec.kubernetes
            looks_alike = _could_be_a_reboot(known.spec, spec)
            has_twin = spec.peer_address == known.rival if known.has_twin is None else known.has_twin
            doubtful = not is_node and (has_twin or not looks_alike)
            starts = cache.state.starts_on[known.name].values()
            # An image that has booted once may have booted often, so even an idle machine keeps its name.
            is_clone = bool(known.rival) and not (known.dead or looks_alike)
            if taken or (doubtful and (is_clone or any(start.state is not State.QUEUED for start in starts))):
                refused = self._refused.setdefault(known.name, _Refused(cache.working_s, cache.working_s))
                refused.last_s = cache.working_s
                if doubtful or refused.last_s - refused.first_s >= HANDOVER_S:
                    cache.write(replace(known, rival=spec.peer_address, has_twin=has_twin or looks_alike))
                    raise WeightlineError(Code.NAME_IN_USE, _clash(known, spec.peer_address), "key_shared")
        if taken:
            raise WeightlineError(
                Code.NAME_IN_USE, f"another agent process is running as machine {known.name}"
            )

    def _changed(self, old: Machine | None, new: Machine | None) -> None:
        if new and new.rival:
            self._contested[new.name] = new
        elif old:
            self._contested.pop(old.name, None)

    def _enrolment_changed(self, old: Enrolment | None, new: Enrolment | None) -> None:
        if new and new.credential and new.refused_at:
            self._wanted[new.name] = new.refused_at
        elif old:
            self._wanted.pop(old.name, None)


def _is_other_host(known: MachineSpec, new: MachineSpec) -> bool:
    """A record that 0.3.0 stored does not say, and is taken to be of the same one."""
    return bool(known.host_id and new.host_id) and known.host_id != new.host_id


def _could_be_a_reboot(known: MachineSpec, new: MachineSpec) -> bool:
    """Where no hardware is on record, a successor is judged by the address alone."""
    if _is_same_hardware_rebooted(known, new):
        return True
    # An id has a second part only where the agent was handed the board's UUID.
    parts = zip(known.hardware_id.split("/"), new.hardware_id.split("/"), strict=False)
    return new.peer_address == known.peer_address and all(old in ("", now) for old, now in parts)


def _is_same_hardware_rebooted(known: MachineSpec, new: MachineSpec) -> bool:
    """A virtual machine can be cloned with its board's UUID and its cards, so its address must stay too."""
    old, now = known.hardware, new.hardware
    if old is None or now is None or old.boot == now.boot or old.cards != now.cards:
        return False
    if old.board and now.board and old.board != now.board:
        return False
    is_unique = all(each.physical and each.board for each in (old, now))
    return is_unique or new.peer_address == known.peer_address


def _may_run_on(known: MachineSpec, new: MachineSpec) -> bool:
    """Whether the earlier boot may. An exact clone says just what a reboot would, and may look physical."""
    old, now = known.hardware, new.hardware
    return not (old and now and old.boot == now.boot)


def _clash(machine: Machine, address: str) -> str:
    return (
        f"an agent at {address} uses the key of machine {machine.name}, which is at "
        f"{machine.spec.peer_address}. If it is a clone, delete its credentials folder and enrol it under "
        f"its own name. If {machine.name} has rebooted with a new address or hardware, "
        f"`weightline declare-dead {machine.name}` lets it in"
    )
