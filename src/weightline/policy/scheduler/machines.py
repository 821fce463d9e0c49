"""Commands on machines: which key may use a name, and what operators want of them."""

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.catalog import Deletion
from weightline.records.commands import EnrolMachine, ForgetMachines, SetDuty
from weightline.records.machines import REVOCATION_KEPT_S, Duty, Enrolment, Inventory, Machine
from weightline.records.reasons import Code, WeightlineError


def enrol(cache: SchedulerCache, command: EnrolMachine) -> None:
    name = command.machine
    known = cache.state.enrolments.get(name) or Enrolment(name, None)
    if command.credential in known.revoked:
        raise WeightlineError(
            Code.UNAUTHORIZED,
            f"machine {name} was forgotten; delete its agent's credentials folder "
            "and enrol it again with a join token",
        )
    if known.credential is None:
        cache.write(replace(known, credential=command.credential, for_pods=command.for_pods))
    elif known.credential != command.credential:
        raise WeightlineError(
            Code.NAME_IN_USE,
            f"another machine is enrolled as {name}; `weightline forget {name}` frees the name",
        )


def set_duty(cache: SchedulerCache, command: SetDuty) -> None:
    for machine in cache.machines(command.machines):
        cache.write(replace(machine, duty=command.duty, set_aside_until=0.0))


def forget(cache: SchedulerCache, command: ForgetMachines) -> None:
    state = cache.state
    # A machine can be enrolled without ever having registered.
    cache.machines(tuple(name for name in command.machines if name not in state.enrolments))
    if busy := [name for name in command.machines if state.starts_on[name]]:
        raise WeightlineError(
            Code.CONFLICT, f"{', '.join(busy[:10])} still has live starts; drain it or declare it dead first"
        )
    _check_no_last_copy(cache, command.machines)
    for name in command.machines:
        remove(cache, name)
        if (enrolment := state.enrolments.get(name)) and enrolment.credential:
            cache.write(_revoke(enrolment, enrolment.credential, cache.now))


def _revoke(enrolment: Enrolment, credential: str, now: float) -> Enrolment:
    times = enrolment.revoked_at | {credential: now}
    kept = [
        each for each in (*enrolment.revoked, credential) if now - times.get(each, now) < REVOCATION_KEPT_S
    ]
    times = {each: times[each] for each in kept if each in times}
    return replace(enrolment, credential=None, revoked=tuple(kept), revoked_at=times, duty=Duty.ACTIVE)


def _check_no_last_copy(cache: SchedulerCache, names: tuple[str, ...]) -> None:
    state, leaving = cache.state, set(names)

    def alive(name: str) -> bool:
        return name in state.machines and not state.machines[name].dead

    for name in filter(alive, names):
        for held in state.inventories[name].versions if name in state.inventories else ():
            version = state.versions.get(held)
            irreplaceable = version and version.origin_broken and not version.purged
            if irreplaceable and not any(
                alive(other) and other not in leaving for other in state.holders[held]
            ):
                raise WeightlineError(
                    Code.CONFLICT,
                    f"{name} has the last copy of {held}, which the origin has lost; wait until another "
                    "machine has one, repair the origin, or give the copy up with "
                    f"`weightline declare-dead {name}`",
                    "last_copy",
                )


def remove(cache: SchedulerCache, name: str) -> None:
    """Drops a machine's records. Its enrolment keeps what must still hold if the machine comes back."""
    machine, enrolment = cache.state.machines.get(name), cache.state.enrolments.get(name)
    if machine and enrolment and (machine.lost or machine.duty is not Duty.ACTIVE):
        cache.write(replace(enrolment, lost=machine.lost, duty=machine.duty))
    cache.write(Deletion(Inventory, name))
    cache.write(Deletion(Machine, name))
