"""Commands on machines: which key may use a name, and what operators want of them."""

from collections.abc import Iterable
from heapq import nsmallest

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.errands import may_have_fetched
from weightline.policy.scheduler.faulty import without_gpus
from weightline.policy.state import CatalogState
from weightline.records.catalog import Deletion
from weightline.records.commands import DeclareDead, DrainBy, EnrolMachine, ForgetMachines, SetDuty
from weightline.records.joining import DAY_S
from weightline.records.levels import AGEING_LEVEL
from weightline.records.machines import (
    REVOCATION_KEPT_S,
    Duty,
    Enrolment,
    Errands,
    Inventory,
    Machine,
    Reprieve,
)
from weightline.records.names import version_of
from weightline.records.reasons import Code, WeightlineError
from weightline.records.versions import Version

REFUSAL_NOTED_EVERY_S = 60.0
LAPSES_A_DEPARTURE = 2


def enrol(cache: SchedulerCache, command: EnrolMachine) -> None:
    name = command.machine
    known = cache.state.enrolments.get(name) or Enrolment(name, None)
    if command.credential in known.revoked:
        raise was_forgotten(name)
    if command.was_lost and known.forgotten_in == cache.generation and known.credential != command.credential:
        cache.write(_revoke(known, command.credential, cache.now))
    elif command.is_released:
        unheard = known.unheard or (known.credential is None and name not in cache.state.machines)
        cache.write(replace(known, released_key=known.released_key or command.credential, unheard=unheard))
    elif known.credential is None:
        known = replace(known, unheard=known.unheard or command.was_lost, refused_at=0.0)
        cache.write(replace(known, credential=command.credential, for_pods=command.for_pods))
    elif known.credential != command.credential:
        if not command.was_lost and abs(cache.now - known.refused_at) > REFUSAL_NOTED_EVERY_S:
            cache.write(replace(known, refused_at=cache.now))
        raise WeightlineError(
            Code.NAME_IN_USE,
            f"another machine is enrolled as {name}; `weightline forget {name}` frees the name",
        )
    elif command.revoking and command.revoking not in known.revoked:
        cache.write(_revoke(known, command.revoking, cache.now))


def was_forgotten(name: str) -> WeightlineError:
    remedy = "delete its agent's credentials folder and enrol it again with a join token"
    return WeightlineError(Code.UNAUTHORIZED, f"machine {name} was forgotten; {remedy}")


def is_only_enrolled(state: CatalogState, name: str) -> bool:
    enrolment = state.enrolments.get(name)
    return name not in state.machines and enrolment is not None and not enrolment.is_forgotten


def is_unheard(state: CatalogState, name: str) -> bool:
    """Whether it is away, and the catalog has lost track of what it holds."""
    machine, enrolment = state.machines.get(name), state.enrolments.get(name)
    return bool(enrolment and enrolment.unheard) and (machine is None or machine.dead)


def stop_awaiting(cache: SchedulerCache, name: str) -> None:
    """Gives up whatever a machine has got since a backup, and its place if it has yet to enrol again."""
    if known := cache.state.enrolments.get(name):
        enrolment = _revoke(known, known.released_key, cache.now) if known.credential is None else known
        if (enrolment := replace(enrolment, unheard=False)) != known:
            cache.write(enrolment)


def set_duty(cache: SchedulerCache, command: SetDuty) -> None:
    """A machine that drains takes no work already, so a cordon only sees that a reboot does not end that."""
    if command.gpus:
        _set_duty_of_gpus(cache, command)
        return
    awaited = [name for name in command.machines if command.was_lost and is_only_enrolled(cache.state, name)]
    for name in awaited:
        cache.write(replace(cache.state.enrolments[name], duty=command.duty))
    for machine in cache.machines(tuple(name for name in command.machines if name not in awaited)):
        if (machine.duty, command.duty) == (Duty.DRAINING, Duty.CORDONED):
            cache.write(replace(machine, resumes=machine.resumes and Duty.CORDONED))
            continue
        deadline = machine.deadline if command.duty is Duty.DRAINING else None
        machine = replace(machine, strikes=()) if command.duty is Duty.ACTIVE else machine
        cache.write(replace(machine, duty=command.duty, set_aside_until=0.0, deadline=deadline, resumes=None))


def _set_duty_of_gpus(cache: SchedulerCache, command: SetDuty) -> None:
    gpus, machines = {*command.gpus}, cache.machines(command.machines)
    for machine in machines:
        check_gpus(machine, command.gpus)
    for machine in machines:
        cordoned, strikes = {*machine.cordoned_gpus}, machine.strikes
        if command.duty is Duty.ACTIVE:
            cordoned, strikes = cordoned - gpus, without_gpus(strikes, gpus)
        else:
            cordoned |= gpus
        cache.write(replace(machine, cordoned_gpus=tuple(sorted(cordoned)), strikes=strikes))


def check_gpus(machine: Machine, gpus: tuple[int, ...]) -> None:
    """Raises unless these GPUs of it can be cordoned or put back to work."""
    if machine.spec.kubernetes:
        message = f"Kubernetes picks the GPUs of {machine.name}, so take one out with its device plugin"
        raise WeightlineError(Code.BAD_REQUEST, message)
    if unknown := {*gpus} - {*machine.spec.devices, *machine.cordoned_gpus}:
        has = ", ".join(map(str, machine.spec.devices)) or "none"
        raise WeightlineError(Code.BAD_REQUEST, f"{machine.name} has no GPU {min(unknown)}; it has {has}")


def drain_by(cache: SchedulerCache, command: DrainBy) -> None:
    for machine in cache.machines(command.machines):
        if not command.announced:
            notice, resumes = machine.notice, None
        elif (notice := command.deadline.id) == machine.notice:
            continue
        else:
            resumes = machine.resumes if machine.duty is Duty.DRAINING else machine.duty
        deadline = min(machine.deadline or command.deadline, command.deadline, key=lambda each: each.at)
        cache.write(replace(machine, duty=Duty.DRAINING, deadline=deadline, notice=notice, resumes=resumes))


def has_other_key(cache: SchedulerCache, command: DeclareDead | ForgetMachines) -> bool:
    enrolments = map(cache.state.enrolments.get, command.machines if command.only_credential else ())
    return any(each is None or each.credential != command.only_credential for each in enrolments)


def forget(cache: SchedulerCache, command: ForgetMachines) -> None:
    state = cache.state
    # A machine can be enrolled without ever having registered.
    cache.machines(tuple(name for name in command.machines if name not in state.enrolments))
    check_idle(state, command.machines)
    _check_no_last_copy(state, command)
    for name in command.machines:
        remove(cache, name)
        if known := state.enrolments.get(name):
            enrolment = _revoke(_revoke(known, known.credential, cache.now), known.released_key, cache.now)
            enrolment = replace(enrolment, credential=None, released_key="", unheard=False, duty=Duty.ACTIVE)
            enrolment = replace(enrolment, reprieves=dict.fromkeys(enrolment.reprieves, Reprieve.DRAIN))
            if not command.only_credential:
                enrolment = replace(enrolment, forgotten_in=cache.generation)
            if enrolment != known:
                cache.write(enrolment)
    if cache.format >= AGEING_LEVEL and not command.only_credential:
        _drop_lapsed(cache, LAPSES_A_DEPARTURE * len(command.machines))


def _drop_lapsed(cache: SchedulerCache, most: int) -> None:
    """Only a few for each machine that goes, so that a wrong clock can take little, and the oldest first."""
    dated = (each for each in cache.state.forgotten.values() if len(each.revoked_at) == len(each.revoked))
    for at, name in nsmallest(most, ((max(each.revoked_at.values()), each.name) for each in dated)):
        if cache.now - at >= REVOCATION_KEPT_S + 2 * DAY_S:  # By then no controller lists it.
            cache.write(Deletion(Enrolment, name))


def _revoke(enrolment: Enrolment, credential: str | None, now: float) -> Enrolment:
    if not credential or credential in enrolment.revoked:
        return enrolment
    times = enrolment.revoked_at | {credential: now}
    kept = [
        each for each in (*enrolment.revoked, credential) if now - times.get(each, now) < REVOCATION_KEPT_S
    ]
    times = {each: times[each] for each in kept if each in times}
    return replace(enrolment, revoked=tuple(kept), revoked_at=times)


def check_idle(state: CatalogState, names: Iterable[str]) -> None:
    if busy := [name for name in names if state.starts_on.get(name)]:
        raise WeightlineError(
            Code.CONFLICT, f"{', '.join(busy[:10])} still has live starts; drain it or declare it dead first"
        )


def stays(state: CatalogState, name: str) -> bool:
    machine = state.machines.get(name)
    return machine is not None and machine.stays


def has_stake(state: CatalogState, name: str) -> bool:
    """Whether its copies count. A machine that is dead by its silence alone still has its disk."""
    machine = state.machines.get(name)
    return machine is not None and not machine.is_given_up


def at_stake_on(state: CatalogState, name: str) -> Inventory | None:
    return state.inventories.get(name) if has_stake(state, name) else None


def last_copy_refusal(machine: str, version: Version, has: str = "has") -> WeightlineError:
    remedy = (
        f"`weightline purge {version_of(version.name)}`"
        if version.retired
        else "wait until another machine has one"
    )
    return WeightlineError(
        Code.CONFLICT,
        f"{machine} {has} the last copy of {version.name}, which the origin has lost; "
        + f"{remedy}, " * (not version.purged)
        + f"repair the origin, or give the copy up with `weightline declare-dead {machine}`",
        "last_copy",
    )


def _check_no_last_copy(state: CatalogState, command: ForgetMachines) -> None:
    """The caller has had the bytes confirmed elsewhere. This finds what has changed since then."""
    leaving = set(command.machines)
    if gone := [name for name in command.relying_on if not stays(state, name)]:
        message = f"{gone[0]} was to keep copies that these machines have, but is leaving too; try again"
        raise WeightlineError(Code.CONFLICT, message, "last_copy_unchecked")
    if command.relying_on and (back := [name for name in command.machines if stays(state, name)]):
        raise WeightlineError(Code.CONFLICT, f"{back[0]} was put back to work while it was being forgotten")
    for name in command.machines:
        inventory = at_stake_on(state, name)
        for held in (*inventory.versions, *inventory.unsynced, *inventory.latent) if inventory else ():
            version = state.holdable(held)
            if (
                version
                and version.origin_broken
                and not any(stays(state, other) for other in state.sources(held).keys() - leaving)
            ):
                raise last_copy_refusal(name, version)


def remove_unasked(cache: SchedulerCache, name: str) -> None:
    """Its inventory goes too, so its enrolment notes that nobody has given those copies up."""
    inventory, enrolment = at_stake_on(cache.state, name), cache.state.enrolments.get(name)
    is_listed = inventory and (inventory.held or inventory.latent or inventory.partial)
    if enrolment and inventory and (is_listed or may_have_fetched(cache.state, name)):
        cache.write(replace(enrolment, unheard=True))
    remove(cache, name)


def remove(cache: SchedulerCache, name: str) -> None:
    """Drops a machine's records. Its enrolment keeps what must still hold if the machine comes back."""
    machine, enrolment = cache.state.machines.get(name), cache.state.enrolments.get(name)
    if machine and enrolment and (machine.lost or machine.duty is not Duty.ACTIVE):
        cache.write(replace(enrolment, lost=machine.lost, reprieves=machine.reprieves, duty=machine.duty))
    if name in cache.state.errands:
        cache.write(Deletion(Errands, name))
    cache.write(Deletion(Inventory, name))
    cache.write(Deletion(Machine, name))
