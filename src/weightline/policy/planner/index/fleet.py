"""Machines, indexed by what a start can ask of them."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import reduce
from itertools import filterfalse
from operator import and_, or_
from typing import Literal

from weightline.policy.planner.index.entities import UNREGISTERED, MachineEntry, VersionState
from weightline.policy.planner.index.gpus import free_gpus, largest_free_block, mask_of
from weightline.policy.planner.index.masks import Mask, assign, members, without
from weightline.records.machines import Machine, MachineSpec
from weightline.records.starts import StartSpec

Trait = tuple[str | int | None, ...]
Versions = tuple[VersionState, ...]
"""The versions that one start pins."""
RoomKind = Literal["ready", "shared"]

SCARCE_IDLE_SHARE = 0.14
"""With a smaller share of the machines idle, large replicas may soon find none."""
_REMEMBERED_VERSIONS = 64
MOST_GPULESS_STANDBYS = 64
"""On one machine. Nothing else bounds the standbys that need no GPU."""
EFFORT_PER_CALL = 400
"""How many machines one call of the planner may compare, count or advise.

It bounds how long the call holds up the leader, without reading a clock.
"""


def _traits(spec: MachineSpec) -> Iterator[Trait]:
    yield "rack", spec.rack
    yield "default", spec.default_runtime
    yield from (("level", level) for level in range(1, spec.level + 1))
    yield from (("gpus", count) for count in range(spec.gpus + 1))
    yield from (("disk", digit) for digit in members(max(0, spec.disk_bytes)))
    for label in spec.labels.items():
        yield "label", *label
    for runtime, params in spec.runtimes.items():
        for name in (runtime, None) if runtime == spec.default_runtime else (runtime,):
            yield "runtime", name
            yield from (("param", name, param) for param in params)
            yield from (("with", name, needed) for needed in spec.runtime_versions.get(runtime, ()))


class Fleet:
    """Gives each machine a bit, and keeps the sets of machines that placement intersects."""

    def __init__(self) -> None:
        self.hosts: dict[int, MachineEntry] = {}
        """By the position of its bit."""
        self.by_name: dict[str, MachineEntry] = {}
        self.registered: Mask = 0
        self.alive: Mask = 0
        self.staying: Mask = 0
        """Neither dead nor draining, so their copies can be counted on."""
        self.silent: Mask = 0
        self.usable: Mask = 0
        self.slow: Mask = 0
        """Found slow in a fan-out that is still under way."""
        self.slow_disks: Mask = 0
        self.refused: Mask = 0
        """Machines that have lately been unable to read the origin."""
        self.awaited: Mask = 0
        """Machines on which a start waits for a fetch."""
        self.spares: Mask = 0
        """Machines that are getting ready for the replicas of silent ones."""
        self.crowded: dict[str, Mask] = {}
        """Machines with as many starts as their orders can carry, or by team, with its share of that."""
        self.by_free_gpus: list[Mask] = [0]
        """The usable machines, by their number of free GPUs."""
        self.with_standbys: Mask = 0
        self.full_of_standbys: Mask = 0
        """Those that have MOST_GPULESS_STANDBYS."""
        self._by_idle_gpus: defaultdict[int, Mask] = defaultdict(int)
        """Those machines, by their number of free GPUs on which no standby runs."""
        self.idle: Mask = 0
        """Usable, with every GPU free."""
        self.size = 0
        """How many machines are alive. `disk_bytes` also counts only those."""
        self.disk_bytes = 0
        self.thinned: dict[VersionState, None] = {}
        """Versions that have lately lost slots or gained demand."""
        self.freed: dict[MachineEntry, None] = {}
        """Machines whose GPUs, disk or link have lately come free."""
        self.openings = 0
        """Rises whenever a machine has more GPUs to offer than it had."""
        self._traits: defaultdict[Trait, Mask] = defaultdict(int)
        self._nodes: Mask = 0
        """The machines that are Kubernetes nodes."""
        self._groups: dict[str, frozenset[str]] = {}
        """The machines that each group of Pods lists."""
        self._by_free_block: defaultdict[int, Mask] = defaultdict(int)
        self._further_names: set[str] = set()
        self._taken: Mask = 0
        self._cramped: dict[Versions, Mask] = {}
        self._disk_digits = 0
        self._rooms: dict[tuple[str, MachineEntry], int] = {}
        """What machines report as `ready_bytes` and `shared_bytes`."""
        self._uncounted: dict[MachineEntry, None] = {}

    @property
    def dependable(self) -> Mask:
        """Those that stay and are heard, whether or not they take starts."""
        return without(self.staying, self.silent)

    def host(self, name: str) -> MachineEntry:
        """Records arrive in any order, so a machine exists from its first mention."""
        if (host := self.by_name.get(name)) is None:
            bit = ~self._taken & (self._taken + 1)
            host = self.by_name[name] = self.hosts[bit.bit_length() - 1] = MachineEntry(name, bit)
            self._taken |= bit
        return host

    def mask(self, machines: Iterable[str]) -> Mask:
        return sum([self.by_name[name].bit for name in set(machines) if name in self.by_name])

    def set_aside_for(self, spec: StartSpec) -> Mask:
        """The machines that take other models, but not this one."""
        return reduce(or_, [self.having("set aside", model) for model in spec.models])

    def remove(self, host: MachineEntry) -> None:
        """Frees the bit of a machine that nothing refers to any more."""
        del self.by_name[host.name], self.hosts[host.bit.bit_length() - 1]
        self._taken ^= host.bit
        self.silent = without(self.silent, host.bit)
        self.freed.pop(host, None)
        self.room_changed(host)

    def describe(self, host: MachineEntry, machine: Machine | None) -> None:
        old, host.record = host.record, machine
        staying = machine is not None and machine.stays
        self.staying = assign(self.staying, host.bit, staying)
        for sign, described in ((-1, old), (1, machine)):
            if described and not described.dead:
                self.alive ^= host.bit
                self.size += sign
                self.disk_bytes += sign * described.spec.disk_bytes
                for model in described.set_aside_for if described.set_aside_until else ():
                    self._toggle(("set aside", model), host.bit)
        closed, host.closed_gpus = (
            host.closed_gpus,
            sum(1 << i for i in machine.closed_gpus) if machine else 0,
        )
        if old and machine and (old.spec, closed) == (machine.spec, host.closed_gpus):
            return
        for spec in [described.spec for described in (old, machine) if described]:
            self.registered ^= host.bit
            self.by_free_gpus += [0] * (spec.gpus + 1 - len(self.by_free_gpus))
            self._further_names.update(*spec.runtime_versions.values())
            self._disk_digits = max(self._disk_digits, spec.disk_bytes.bit_length())
            self._nodes ^= host.bit if spec.kubernetes else 0
            listings = self._groups.items() if spec.kubernetes else ()
            groups = [("label", group, "") for group, listed in listings if host.name in listed]
            for trait in (*set(_traits(spec)), *groups):
                self._toggle(trait, host.bit)
        host.spec = machine.spec if machine else UNREGISTERED
        self.room_changed(host)
        self.reindex(host)

    def set_group(self, group: str, machines: Iterable[str]) -> None:
        """Gives Kubernetes nodes the group's name as a label, or takes it from those that carry it."""
        listed = frozenset(machines)
        changed = listed ^ self._groups.pop(group, frozenset())
        self._toggle(("label", group, ""), self.mask(changed) & self._nodes)
        if listed:
            self._groups[group] = listed

    def _toggle(self, trait: Trait, machines: Mask) -> None:
        self._traits[trait] ^= machines
        if not self._traits[trait]:
            del self._traits[trait]

    def reindex(self, host: MachineEntry) -> None:
        """After a change to its GPUs or to whether it is usable."""
        if host.standbys or host.idle_gpus is not None:
            self._count_idle_gpus(host)
        level, free_block = None, 0
        if host.usable and host.record:
            free = free_gpus(host, host.busy_gpus)
            level, free_block = len(free), largest_free_block(free)
        if free_block != host.free_block:
            for size in filter(None, (host.free_block, free_block)):
                self._by_free_block[size] ^= host.bit
            host.free_block = free_block
        was_idle = bool(self.idle & host.bit)
        if level == host.level and was_idle == (level == host.spec.gpus):
            return
        if was_idle != (level == host.spec.gpus):
            self.idle ^= host.bit
        if (host.level is None) != (level is None):
            self.usable ^= host.bit
        for entry in (host.level, level):
            if entry is not None:
                self.by_free_gpus[entry] ^= host.bit
        if (level or 0) > (host.level or 0):
            self.freed[host] = None
            self.openings += 1
        host.level = level
        self._uncounted[host] = None
        if len(self._uncounted) > EFFORT_PER_CALL:
            self.count_slots()

    def _count_idle_gpus(self, host: MachineEntry) -> None:
        idle = free_gpus(host, host.busy_gpus | mask_of(host.standbys))
        is_full = sum(not each.spec.gpus for each in host.standbys) >= MOST_GPULESS_STANDBYS
        self.full_of_standbys = assign(self.full_of_standbys, host.bit, is_full)
        before, host.idle_gpus = host.idle_gpus, len(idle) if host.standbys else None
        for count in before, host.idle_gpus:
            if count is not None:
                self._by_idle_gpus[count] ^= host.bit
                self.with_standbys ^= host.bit

    def set_warm(self, host: MachineEntry, versions: list[VersionState]) -> None:
        wanted = dict.fromkeys(versions)
        for version in list(filterfalse(host.warm.__contains__, wanted)):
            self.set_one_warm(host, version, True)
        if len(host.warm) > len(wanted):
            for version in list(filterfalse(wanted.__contains__, host.warm)):
                self.set_one_warm(host, version, False)
        self._uncounted[host] = None
        self.count_slots()

    def set_one_warm(self, host: MachineEntry, version: VersionState, is_warm: bool) -> None:
        if is_warm != (version in host.warm):
            version.warm ^= host.bit
            if is_warm:
                host.warm[version] = host.slots(version)
                version.slots += host.warm[version]
            else:
                version.slots -= host.warm.pop(version)
                self.thinned[version] = None

    def count_slots(self) -> None:
        """Brings each version's `slots` up to date. One batch of starts changes a machine many times."""
        while self._uncounted:
            host = self._uncounted.popitem()[0]
            for version, before in host.warm.items():
                if (slots := (host.level or 0) // version.gpus) != before:
                    host.warm[version] = slots
                    version.slots += slots - before
                    if slots < before:
                        self.thinned[version] = None

    def having(self, *trait: str | int | None) -> Mask:
        """The machines with one of the traits that `_traits` lists, or that are set aside for a model."""
        return self._traits.get(trait, 0)

    def racks(self, machines: Mask) -> Iterator[Mask]:
        """Registered machines, divided by rack."""
        while machines:
            rack = machines & self.having("rack", self.hosts[machines.bit_length() - 1].spec.rack)
            machines ^= rack
            yield rack

    def labelled(self, spec: StartSpec) -> Mask:
        """With its labels, and with its machine's name if it gives one."""
        mask = self.registered & self.mask([spec.machine]) if spec.machine else self.registered
        return reduce(and_, [self.having("label", *label) for label in spec.labels.items()], mask)

    def with_params(self, spec: StartSpec) -> Mask:
        return reduce(and_, [self.having("param", spec.runtime, p) for p in spec.params], self.registered)

    def lacking_versions(self, spec: StartSpec) -> dict[str, Mask]:
        """By each name that the start gives no version for: the machines whose runtime needs one."""
        names = sorted(self._further_names - spec.with_versions.keys())
        return {name: mask for name in names if (mask := self.having("with", spec.runtime, name))}

    def suited(self, spec: StartSpec) -> Mask:
        return self.labelled(spec) & self.having("runtime", spec.runtime) & self.with_params(spec)

    def with_free_block(self, gpus: int) -> Mask:
        return sum([mask for size, mask in self._by_free_block.items() if size >= gpus])

    def with_free_gpus(self, gpus: int) -> Mask:
        return reduce(or_, self.by_free_gpus[gpus:], 0)

    def short_of_idle_gpus(self, gpus: int) -> Mask:
        """The machines with standbys that leave fewer GPUs than that."""
        return sum([mask for count, mask in self._by_idle_gpus.items() if count < gpus])

    def emptiest(self, candidates: Mask) -> Mask:
        return next((found for level in reversed(self.by_free_gpus) if (found := level & candidates)), 0)

    def slots(self, machines: Mask, gpus: int) -> int:
        """How many starts of this many GPUs they have room for."""
        levels = self.by_free_gpus
        return sum([(levels[n] & machines).bit_count() * (n // gpus) for n in range(gpus, len(levels))])

    def set_room(self, host: MachineEntry, kind: RoomKind, size: int | None) -> None:
        if size != (before := self._rooms.get((kind, host))):
            for digit in members((size or 0) ^ (before or 0)):
                self._toggle((kind, digit), host.bit)
            if size is None or before is None:
                self._toggle((kind,), host.bit)
            if size is None:
                del self._rooms[kind, host]
            else:
                self._rooms[kind, host] = size

    def unready(self, version: VersionState, kind: RoomKind = "ready") -> Mask:
        """The machines that lack it, and that have too little room of that kind for it."""
        short = without(self.having(kind), version.holders)
        return short and without(short, self._at_least(kind, version.room_bytes, short))

    def large_enough(self, size: int) -> Mask:
        return self._at_least("disk", size, self.registered)

    def _at_least(self, trait: str, size: int, among: Mask) -> Mask:
        """Compares all their figures with `size` at once, one binary digit at a time from the highest."""
        larger, equal = 0, among
        for digit in reversed(range(max(size.bit_length(), self._disk_digits))):
            ones = equal & self.having(trait, digit)
            larger, equal = (larger, ones) if size >> digit & 1 else (larger | ones, equal ^ ones)
            if not equal:
                break
        return larger | equal

    def has_room(self, host: MachineEntry, versions: Versions) -> bool:
        return bool(self._surely_roomy(versions) & host.bit) or host.has_room(versions)

    def not_known_cramped(self, versions: Versions) -> Mask:
        """All but the machines that `rule_out_cramped` has found to lack disk room for the version."""
        cramped = self._cramped.get(versions, 0)
        return without(self.registered, cramped and without(cramped, self._surely_roomy(versions)))

    def _surely_roomy(self, versions: Versions) -> Mask:
        """A copy proves that there is room, unless another start's fetch is about to need that room."""
        return reduce(and_, [version.holders for version in versions], without(self.registered, self.awaited))

    def rule_out_cramped(self, versions: Versions, candidates: Mask) -> None:
        """Checks all candidates once, so that the rest of a request that fits few of them checks none."""
        found = sum(self.hosts[i].bit for i in members(candidates) if not self.hosts[i].has_room(versions))
        self._cramped[versions] = self._cramped.pop(versions, 0) | found
        if len(self._cramped) > _REMEMBERED_VERSIONS:
            del self._cramped[next(iter(self._cramped))]

    def room_changed(self, host: MachineEntry) -> None:
        for versions, mask in self._cramped.items():
            if mask & host.bit:
                self._cramped[versions] = mask ^ host.bit
