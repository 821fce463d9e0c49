"""The rules that a machine must pass to take a start. One table decides, refuses and explains."""

from collections.abc import Callable, Mapping, Sequence
from functools import reduce
from itertools import filterfalse
from typing import NamedTuple

from weightline.policy.planner.index.entities import MachineEntry, VersionState, room_for
from weightline.policy.planner.index.fleet import Fleet, Versions
from weightline.policy.planner.index.masks import Mask, without
from weightline.policy.planner.placement.queue import NOTHING_RESERVED, Reserved
from weightline.records.machines import Duty
from weightline.records.reasons import Code, Reason
from weightline.records.starts import StartSpec
from weightline.records.teams import claimant
from weightline.records.units import format_bytes


class Need(NamedTuple):
    """What one start asks of a machine."""

    versions: Versions
    """Every version that it pins, the main one first."""
    spec: StartSpec
    gpus: int
    possible: Mask = 0
    """The machines that pass the `LASTING` rules."""
    deployment: str | None = None
    avoided: Mask = 0
    reserved: Reserved = NOTHING_RESERVED
    gains: Mapping[int, Mask] = {}
    """If it is to preempt: the machines, by how many GPUs it could take there."""
    near: Mask = 0
    """The racks of its group's other members."""
    doomed: frozenset[str] = frozenset()
    """The replicas that those members preempt, while none of them is booked."""
    standby: bool = False
    last: Mask = 0
    """Machines to use only if spreading leaves no others."""
    set_aside: Mask = 0

    def room_bytes(self) -> int:
        return self.version.room_bytes

    def room_on(self, host: MachineEntry) -> int:
        """The GPUs there that are free, or that it could take."""
        return (host.level or 0) + sum(gpus for gpus, machines in self.gains.items() if machines & host.bit)

    @property
    def version(self) -> VersionState:
        return self.versions[0]

    @property
    def size(self) -> str:
        return format_bytes(room_for(self.versions))

    @property
    def names(self) -> str:
        return " with ".join(self.spec.versions)

    @property
    def machine(self) -> str:
        """How a message calls the machines that it could run on."""
        named = f" named {self.spec.machine}" if self.spec.machine else ""
        return "machine" + named + (f" labelled {self.labels}" if self.spec.labels else "")

    @property
    def labels(self) -> str:
        return ", ".join(f"{key}={value}" for key, value in self.spec.labels.items())

    @property
    def runtime(self) -> str:
        return f"runtime {self.spec.runtime!r}" if self.spec.runtime else "default runtime"

    def refused_params(self, is_allowed: Callable[[str], object]) -> str:
        """It names all if each is allowed somewhere, but no machine allows them together."""
        refused = filterfalse(is_allowed, self.spec.params)
        return " or ".join(map(repr, refused)) or " with ".join(map(repr, self.spec.params))


class Rule(NamedTuple):
    code: Code
    passing: Callable[[Fleet, Need], Mask]
    refusal: Callable[[Fleet, Need], str]
    """The message when this rule turns away the last machines."""
    objection: Callable[[MachineEntry, Need], str]
    """What it has against one machine."""
    cause: str | None = None


def _suited_machine(fleet: Fleet, need: Need) -> str:
    if fleet.labelled(need.spec) == fleet.suited(need.spec):
        return need.machine
    return f"{need.machine} with {'the' if need.spec.runtime else 'a'} {need.runtime}"


def _params_refusal(fleet: Fleet, need: Need) -> str:
    labelled = fleet.labelled(need.spec)
    params = need.refused_params(lambda name: labelled & fleet.having("param", need.spec.runtime, name))
    return (
        f"the {need.runtime} does not let a start set {params}; "
        "only those under `params` in the runtimes file can be set"
    )


def _params_objection(host: MachineEntry, need: Need) -> str:
    allowed = host.spec.runtimes.get(need.spec.runtime or host.spec.default_runtime or "", ())
    return f"does not let a start set {need.refused_params(allowed.__contains__)}"


def _free_gpus(count: int) -> str:
    return f"{count} free GPU{'' if count == 1 else 's'}"


def _why_unusable(host: MachineEntry, need: Need) -> str:
    machine = host.record
    if machine is None or machine.dead:
        return "is dead"
    if machine.duty is not Duty.ACTIVE:
        return f"is {machine.duty}"
    if host.has_failed_store:
        return "is set aside, since its store has failed"
    is_aside = machine.set_aside_until and (need.set_aside & host.bit or not machine.set_aside_for)
    return "is set aside" if is_aside else "is silent or still reconciling"


def with_gpus(fleet: Fleet, need: Need, gpus: int) -> Mask:
    """The usable machines on which that many GPUs are free, or could be taken."""
    machines = fleet.with_free_gpus(gpus)
    for gain, gaining in need.gains.items():
        machines |= gaining & fleet.with_free_gpus(max(0, gpus - gain))
    return machines


def _not_reserved(fleet: Fleet, need: Need) -> Mask:
    machines = fleet.registered
    for gpus, reserved in need.reserved.by_gpus.items():
        machines = without(machines, without(reserved, with_gpus(fleet, need, need.gpus + gpus)))
    return machines


def _reserved_objection(host: MachineEntry, need: Need) -> str:
    entry = need.reserved.holders[host.name]
    if host.name not in entry.kept and host.name not in entry.disks:
        return f"has its GPUs held back for deployment {entry.name}, which is ahead in the queue"
    if entry.after_failure:
        return (
            f"has its GPUs held back for deployment {entry.name}, which is about to replace a failed replica"
        )
    return f"has no room to spare: a roll keeps room on {host.name} for deployment {entry.name}"


def _reserved_refusal(fleet: Fleet, need: Need) -> str:
    host = _one_of(fleet, passing(fleet, need, (USABLE, FREE_GPUS)))
    return f"{host.name} {_reserved_objection(host, need)}; stop some starts or add machines"


def crowded_for(fleet: Fleet, need: Need) -> Mask:
    by_team = fleet.crowded
    return by_team.get("", 0) | by_team.get(claimant(need.spec, need.deployment), 0) if by_team else 0


def _not_crowded(fleet: Fleet, need: Need) -> Mask:
    return without(fleet.registered, crowded_for(fleet, need)) if fleet.crowded else fleet.registered


def _crowded_refusal(fleet: Fleet, need: Need) -> str:
    host = _one_of(fleet, passing(fleet, need, CHANGING[:-1]))
    return f"{host.name} {NOT_CROWDED.objection(host, need)}; stop some or add machines"


def _one_of(fleet: Fleet, machines: Mask) -> MachineEntry:
    return fleet.hosts[machines.bit_length() - 1]


DISK_SIZE = Rule(
    Code.MODEL_TOO_LARGE,
    lambda fleet, need: fleet.large_enough(room_for(need.versions)),
    lambda fleet, need: f"{need.names} takes {need.size}, more than the disk of any {need.machine}",
    lambda host, need: (
        f"has a disk of {format_bytes(host.spec.disk_bytes)}, and the version takes {need.size}"
    ),
)
LASTING = (
    Rule(
        Code.NO_CAPACITY,
        lambda fleet, need: fleet.labelled(need.spec),
        lambda fleet, need: f"the cluster has no {need.machine}",
        lambda host, need: (
            f"is not labelled {need.labels}"
            if need.spec.machine in (None, host.name)
            else f"is not {need.spec.machine}"
        ),
    ),
    Rule(
        Code.UNKNOWN_RUNTIME,
        lambda fleet, need: fleet.having("runtime", need.spec.runtime),
        lambda fleet, need: (
            f"no {need.machine} has a {need.runtime}; name one that the agents' runtimes file defines"
        ),
        lambda host, need: f"has no {need.runtime}",
    ),
    Rule(
        Code.UNKNOWN_PARAM,
        lambda fleet, need: fleet.with_params(need.spec),
        _params_refusal,
        _params_objection,
    ),
    Rule(
        Code.UNKNOWN_PARAM,
        lambda fleet, need: reduce(without, fleet.lacking_versions(need.spec).values(), fleet.registered),
        lambda fleet, need: (
            f"the {need.runtime} needs further versions; add "
            + " ".join(f"--with {name}=VERSION" for name in fleet.lacking_versions(need.spec))
        ),
        lambda host, need: f"has a {need.runtime} that needs further versions",
        "missing_version",
    ),
    DISK_SIZE,
    Rule(
        Code.NO_CAPACITY,
        lambda fleet, need: fleet.having("gpus", need.gpus),
        lambda fleet, need: f"a replica needs {need.gpus} GPUs, and no {need.machine} has that many",
        lambda host, need: f"has {host.spec.gpus} GPUs, and a replica needs {need.gpus}",
    ),
)
"""The rules that a start cannot come to pass by waiting."""
USABLE = Rule(
    Code.NO_CAPACITY,
    lambda fleet, need: without(fleet.usable, need.set_aside) if need.set_aside else fleet.usable,
    lambda fleet, need: f"no {_suited_machine(fleet, need)} is taking work; see `weightline machines`",
    _why_unusable,
)
FREE_GPUS = Rule(
    Code.NO_CAPACITY,
    lambda fleet, need: without(with_gpus(fleet, need, need.gpus), need.avoided),
    lambda fleet, need: (
        f"no {'other ' if need.avoided else ''}ready {_suited_machine(fleet, need)} has "
        f"{_free_gpus(need.gpus)}; stop some starts or add machines"
    ),
    lambda host, need: (
        f"has {_free_gpus(host.level or 0)}, and a replica needs {need.gpus}"
        + f" ({host.closed_gpus.bit_count()} out of service)" * bool(host.closed_gpus)
    ),
)
NOT_RESERVED = Rule(Code.NO_CAPACITY, _not_reserved, _reserved_refusal, _reserved_objection, "held_back")
DISK_ROOM = Rule(
    Code.NO_DISK_SPACE,
    lambda fleet, need: fleet.not_known_cramped(need.versions),
    lambda fleet, need: (
        f"no {need.machine} with free GPUs has {need.size} for {need.names} beside its pinned and kept "
        "copies; stop some starts or keep fewer copies"
    ),
    lambda host, need: "has no disk room beside its pinned and kept copies",
)
"""Too costly to index, so a machine passes until `Fleet.has_room` has looked at it."""
NOT_CROWDED = Rule(
    Code.NO_CAPACITY,
    _not_crowded,
    _crowded_refusal,
    lambda host, need: "has as many starts as one machine can be told of, or this team's share of them",
    "too_many_starts",
)
CHANGING = (USABLE, FREE_GPUS, NOT_RESERVED, DISK_ROOM, NOT_CROWDED)
ALL = (*LASTING, *CHANGING)


def passing(fleet: Fleet, need: Need, rules: Sequence[Rule] = CHANGING) -> Mask:
    machines = need.possible
    for rule in rules:
        machines &= rule.passing(fleet, need)
    return machines


def refusal(fleet: Fleet, need: Need, rules: Sequence[Rule] = ALL, size: int = 1) -> Reason | None:
    """The reason that the first rule gives to leave too few machines for a replica of that size."""
    machines = fleet.registered
    for rule in rules:
        before, machines = machines, machines & rule.passing(fleet, need)
        if not machines and (size == 1 or rule is not FREE_GPUS):
            return Reason(rule.code, rule.refusal(fleet, need), rule.cause)
        if size > 1 and (found := _most_together(fleet, need, machines)) < size:
            where = " in one rack" if need.spec.same else ""
            where += " for its largest parts" if size < (need.spec.machines or 1) else ""
            message = f"a replica needs {size} machines{where}, and only {found} could take it"
            if before != machines:
                host = _one_of(fleet, before ^ machines)
                message += f"; for example, {host.name} {rule.objection(host, need)}"
            return Reason(rule.code, message, rule.cause)
    return None


def refusal_of_ranks(fleet: Fleet, needs: Sequence[Need], rules: Sequence[Rule] = ALL) -> Reason | None:
    """For a whole replica. Each of its parts needs a machine beside those of all that are as large."""
    ranks = sorted(needs, key=Need.room_bytes)
    for smaller, need in enumerate(ranks):
        if smaller and need.room_bytes() == ranks[smaller - 1].room_bytes():
            continue
        if reason := refusal(fleet, need, rules, len(ranks) - smaller):
            return reason
    return None


def _most_together(fleet: Fleet, need: Need, machines: Mask) -> int:
    return (
        max(map(int.bit_count, fleet.racks(machines)), default=0) if need.spec.same else machines.bit_count()
    )


def explain(fleet: Fleet, need: Need, hosts: Sequence[MachineEntry]) -> dict[str, str]:
    """For each machine, the first rule that turns it away, or else how it would serve."""
    fleet.rule_out_cramped(need.versions, sum(host.bit for host in hosts))
    verdicts = [(rule, rule.passing(fleet, need)) for rule in ALL]

    def verdict(host: MachineEntry) -> str:
        if rule := next((rule for rule, machines in verdicts if not machines & host.bit), None):
            return rule.objection(host, need)
        if (host.level or 0) < need.gpus:
            return "has preemptible starts that would give way"
        if fleet.slow_disks & host.bit:
            return "has free GPUs, but its disk is slow"
        held = all(version in host.held for version in need.versions)
        return "has free GPUs and a copy" if held else "has free GPUs, but would have to fetch"

    return {host.name: verdict(host) for host in hosts}
