"""Machines, indexed by what a start can ask of them."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from weightline.policy.planner.entities import Host, Stock
from weightline.policy.planner.masks import Mask, first_overlap, members, without
from weightline.records.machines import Duty, Machine, MachineSpec
from weightline.records.starts import StartSpec

Trait = tuple[str | None, ...]

_REMEMBERED_VERSIONS = 64


def _traits(spec: MachineSpec) -> Iterator[Trait]:
    yield "rack", spec.rack
    for label in spec.labels.items():
        yield "label", *label
    for runtime, params in spec.runtimes.items():
        for name in (runtime, None) if runtime == spec.default_runtime else (runtime,):
            yield "runtime", name
            yield from (("param", name, param) for param in params)


class Fleet:
    def __init__(self) -> None:
        self.hosts: list[Host] = []
        self.by_name: dict[str, Host] = {}
        self.registered: Mask = 0
        self.staying: Mask = 0
        """Neither dead nor draining, so their copies can be counted on."""
        self.usable: Mask = 0
        self.slow: Mask = 0
        """Found slow in a fan-out that is still under way."""
        self.by_free_gpus: list[Mask] = [0]
        """Usable machines only."""
        self.idle: Mask = 0
        """Usable, with every GPU free."""
        self.size = 0
        self.racks: Counter[str] = Counter()
        self.gpus = 0
        self.free_gpus = 0
        self.disk_bytes = 0
        self._traits: defaultdict[Trait, Mask] = defaultdict(int)
        self._cramped: dict[Stock, Mask] = {}
        self._large_enough: dict[int, Mask] = {}

    @property
    def free_share(self) -> float:
        return self.free_gpus / max(1, self.gpus)

    @property
    def gpus_each(self) -> float:
        return self.gpus / max(1, self.size)

    def host(self, name: str) -> Host:
        """Records arrive in any order, so a machine exists from its first mention."""
        host = self.by_name.get(name)
        if host is None:
            host = self.by_name[name] = Host(name, 1 << len(self.hosts))
            self.hosts.append(host)
        return host

    def describe(self, host: Host, machine: Machine | None) -> None:
        self.staying = without(self.staying, host.bit)
        if machine and not machine.dead and machine.duty is not Duty.DRAINING:
            self.staying |= host.bit
        spec = machine.spec if machine else None
        if spec == host.spec:
            return
        for sign, described in ((-1, host.spec), (1, spec)):
            if described:
                self.registered ^= host.bit
                self.size += sign
                self.racks[described.rack] += sign
                if not self.racks[described.rack]:
                    del self.racks[described.rack]
                self.gpus += sign * described.gpus
                self.disk_bytes += sign * described.disk_bytes
                self.by_free_gpus += [0] * (described.gpus + 1 - len(self.by_free_gpus))
                for trait in set(_traits(described)):
                    self._traits[trait] ^= host.bit
        host.spec = spec
        self._large_enough.clear()
        self.room_changed(host)
        self.reindex(host)

    def reindex(self, host: Host) -> None:
        """After a change to its GPUs or to whether it is usable."""
        level = None
        if host.usable and host.spec:
            level = host.spec.gpus - (host.busy_gpus & ((1 << host.spec.gpus) - 1)).bit_count()
        if (level is not None and not host.busy_gpus) != bool(self.idle & host.bit):
            self.idle ^= host.bit
        if level == host.level:
            return
        if (level is None) != (host.level is None):
            self.usable ^= host.bit
        for sign, entry in ((-1, host.level), (1, level)):
            if entry is not None:
                self.by_free_gpus[entry] ^= host.bit
                self.free_gpus += sign * entry
        host.level = level

    def rack(self, name: str) -> Mask:
        return self._traits["rack", name]

    def labelled(self, spec: StartSpec) -> Mask:
        mask = self.registered
        for label in spec.labels.items():
            mask &= self._traits.get(("label", *label), 0)
        return mask

    def with_runtime(self, spec: StartSpec) -> Mask:
        return self._traits.get(("runtime", spec.runtime), 0)

    def suited(self, spec: StartSpec) -> Mask:
        """Machines with the labels, the runtime and its params."""
        mask = self.labelled(spec) & self.with_runtime(spec)
        for param in spec.params:
            mask &= self._traits.get(("param", spec.runtime, param), 0)
        return mask

    def with_free_gpus(self, gpus: int) -> Mask:
        mask = 0
        for level in self.by_free_gpus[gpus:]:
            if level:
                mask |= level
        return mask

    def tightest(self, candidates: Mask, gpus: int) -> Mask:
        """Best fit: those with the fewest free GPUs that are enough."""
        return first_overlap(self.by_free_gpus[gpus:], candidates)

    def emptiest(self, candidates: Mask) -> Mask:
        return first_overlap(reversed(self.by_free_gpus), candidates)

    def slots(self, machines: Mask, gpus: int) -> int:
        """How many starts of this many GPUs they have room for."""
        levels = self.by_free_gpus
        return sum([(levels[n] & machines).bit_count() * (n // gpus) for n in range(gpus, len(levels))])

    def slots_when_idle(self, stock: Stock) -> float:
        """On an average machine."""
        return max(1.0, self.gpus_each // stock.gpus)

    def large_enough(self, size: int) -> Mask:
        if size not in self._large_enough:
            if len(self._large_enough) >= _REMEMBERED_VERSIONS:
                self._large_enough.clear()
            self._large_enough[size] = sum(host.bit for host in self.hosts if host.disk_bytes >= size)
        return self._large_enough[size]

    def cramped(self, stock: Stock) -> Mask:
        """Machines already found to lack disk room for the version."""
        return self._cramped.get(stock, 0)

    def rule_out_cramped(self, stock: Stock, candidates: Mask) -> None:
        """Checks all candidates once, so that the rest of a request that fits few of them checks none."""
        found = sum(self.hosts[i].bit for i in members(candidates) if not self.hosts[i].has_room(stock))
        self._cramped[stock] = self._cramped.pop(stock, 0) | found
        if len(self._cramped) > _REMEMBERED_VERSIONS:
            del self._cramped[next(iter(self._cramped))]

    def room_changed(self, host: Host) -> None:
        for stock, mask in self._cramped.items():
            if mask & host.bit:
                self._cramped[stock] = mask ^ host.bit
