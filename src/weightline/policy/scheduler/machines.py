"""Commands on machines: who may join, and what operators want of them."""

from msgspec.structs import replace

from weightline.policy.scheduler.ledger import Ledger
from weightline.records.catalog import Deletion
from weightline.records.commands import EnrolMachine, ForgetMachines, RegisterAgent, SetDuty
from weightline.records.machines import Enrolment, Inventory, Machine
from weightline.records.reasons import Code, WeightlineError


def enrol(ledger: Ledger, command: EnrolMachine) -> None:
    name = command.machine
    known = ledger.state.enrolments.get(name) or Enrolment(name, None)
    if command.credential in known.revoked:
        raise WeightlineError(
            Code.UNAUTHORIZED,
            f"machine {name} was forgotten; delete its agent's credentials folder "
            "and enrol it again with a join token",
        )
    if known.credential is None:
        ledger.write(replace(known, credential=command.credential))
    elif known.credential != command.credential:
        raise WeightlineError(
            Code.NAME_IN_USE,
            f"another machine is enrolled as {name}; `weightline forget {name}` frees the name",
        )


def register(ledger: Ledger, command: RegisterAgent, heard: bool) -> None:
    name = command.machine
    known = ledger.state.machines.get(name)
    same_process = known is not None and known.process_id == command.process_id
    restored = command.incarnation > 0 and command.generation != ledger.generation
    if known and not same_process and not restored and (heard or command.incarnation):
        raise WeightlineError(Code.NAME_IN_USE, f"another agent process is running as machine {name}")
    enrol(ledger, EnrolMachine(name, command.credential))
    if known and same_process:
        ledger.write(replace(known, spec=command.spec, dead_revision=0 if restored else known.dead_revision))
        return
    # Starting from the revision keeps incarnations rising even when a name is forgotten and used again.
    incarnation = max(known.incarnation if known else 0, command.incarnation, ledger.revision) + 1
    machine = known or Machine(name, command.spec, incarnation, command.process_id)
    ledger.write(
        replace(
            machine,
            spec=command.spec,
            incarnation=incarnation,
            process_id=command.process_id,
            dead_revision=0,
            set_aside_until=0.0,
        )
    )


def set_duty(ledger: Ledger, command: SetDuty) -> None:
    for machine in ledger.machines(command.machines):
        ledger.write(replace(machine, duty=command.duty, set_aside_until=0.0))


def forget(ledger: Ledger, command: ForgetMachines) -> None:
    state = ledger.state
    # A machine can be enrolled without ever having registered.
    ledger.machines(tuple(name for name in command.machines if name not in state.enrolments))
    if busy := [name for name in command.machines if state.starts_on[name]]:
        raise WeightlineError(
            Code.CONFLICT, f"{', '.join(busy[:10])} still has live starts; drain it or declare it dead first"
        )
    for name in command.machines:
        if (enrolment := state.enrolments.get(name)) and enrolment.credential:
            ledger.write(Enrolment(name, None, (*enrolment.revoked, enrolment.credential)))
        ledger.write(Deletion(Inventory, name))
        ledger.write(Deletion(Machine, name))
