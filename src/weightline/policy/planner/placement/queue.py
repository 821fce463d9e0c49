"""The one queue for GPUs: which deployments lack room, in what order, and what each has reserved.

A plain start never waits here, since it is booked or refused at once. It stands behind every entry of its own
priority. A reservation is a number of GPUs on one machine, whose other GPUs stay open to all.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from weightline.policy.planner.index.fleet import Fleet
from weightline.policy.planner.index.masks import Mask
from weightline.records.deployments import Deployment
from weightline.records.starts import Start, StartSpec

WHOLE_MACHINE = 1 << 20
"""More GPUs than any machine has. It also keeps off starts that need none."""

LENT_REPLICAS = 4
"""Starts of a group's priority that have no other room may take this many times its GPUs from it."""


@dataclass(slots=True, eq=False)
class Entry:
    """One deployment's place in the queue, and its reservations by machine."""

    name: str
    spec: StartSpec
    turn: int | None = None
    """Set while it waits for room. Within a priority, the lowest goes first."""
    kept: Mapping[str, int] = field(default_factory=dict)
    """GPUs that its own replicas have freed. They are still its own, wherever it stands."""
    after_failure: bool = False
    """They were freed by a failure outside a roll, so any higher priority may have them."""
    keeps_failing: bool = False
    """Then so may its equals."""
    disks: frozenset[str] = frozenset()
    """The machines on which it frees disk room too."""
    awaited: Mapping[str, int] = field(default_factory=dict)
    """GPUs that nobody behind it may take as they come free."""
    lent: int = 0
    """How many of those it has let others have since it took its turn."""
    long_shots: frozenset[str] = frozenset()
    """The awaited machines that have room for it only once another deployment's replica has left."""
    replaces: bool = False
    """It needs room in place of replicas that it has had, and not for a higher count."""

    @property
    def most_lent(self) -> int:
        """A group leaves many GPUs idle, and most groups get their room without turning anybody away."""
        size = self.spec.machines or 1
        return LENT_REPLICAS * size * (self.spec.gpus or 0) if size > 1 else 0

    @property
    def lends(self) -> bool:
        return self.lent < self.most_lent

    @property
    def is_partial(self) -> bool:
        """Whether it awaits too few machines for a group. It then keeps off only lower priorities."""
        return len(self.awaited) < (self.spec.machines or 1)

    def holds_back(self, other: StartSpec) -> bool:
        """Whether its awaited GPUs are closed to a start that is behind it."""
        is_equal = self.spec.priority == other.priority
        return not (other.gives_way_to(self.spec) or (is_equal and (self.lends or self.is_partial)))

    @property
    def place(self) -> tuple[int, float]:
        return -self.spec.priority, math.inf if self.turn is None else self.turn

    @property
    def machines(self) -> set[str]:
        return {*self.kept, *self.disks, *self.awaited}


class Reserved(NamedTuple):
    """What others have reserved, as one start sees it."""

    by_gpus: Mapping[int, Mask] = {}
    """The machines, by how many of their free GPUs it must leave."""
    holders: Mapping[str, Entry] = {}
    """By machine: the first in its way."""
    on_loan: Mask = 0
    """The machines that it may use only if no other has room."""

    def on(self, machine: Mask) -> int:
        return next((gpus for gpus, machines in self.by_gpus.items() if machines & machine), 0)


NOTHING_RESERVED = Reserved()


class Queue:
    """A leader changes it and commits each entry in its deployment's record. Followers read those."""

    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self.entries: dict[str, Entry] = {}
        self.waiting: dict[str, Entry] = {}
        self.reserving: dict[str, Entry] = {}
        self.releases = 0
        """Rises whenever a reservation is given up, so that others may have room."""
        self._turns = 0
        self._seen_by: dict[tuple[object, ...], Reserved] = {}

    def follow(self, deployment: Deployment, leading: bool) -> None:
        """Takes in a deployment's record. A leader's own entries are newer than that."""
        entry = self.entries.setdefault(deployment.name, Entry(deployment.name, deployment.spec))
        if (entry.spec, entry.keeps_failing) != (facts := (deployment.spec, deployment.rounds > 1)):
            entry.spec, entry.keeps_failing = facts
            self._seen_by.clear()
        if not leading:
            self._set_turn(entry, deployment.turn)
            entry.lent, entry.after_failure = deployment.room_lent, deployment.room_after_failure
            self._seen_by.clear()
            self._reserve(entry, deployment.room_due, (), deployment.room_awaited)

    def remove(self, name: str) -> None:
        self._reserve(entry := self.entries.pop(name), {}, (), {})
        self._set_turn(entry, None)

    def in_order(self, names: Iterable[str]) -> list[str]:
        """One that does not wait yet has just lost a replica, and is first in its priority for its GPUs."""
        entries = filter(None, map(self.entries.get, names))
        return [entry.name for entry in sorted(entries, key=lambda e: (-e.spec.priority, e.turn or 0))]

    def join(self, name: str) -> None:
        """Puts it behind the others of its priority, unless it waits already."""
        if name not in self.waiting:
            self._set_turn(self.entries[name], self._turns + 1)

    def step_out(self, name: str) -> None:
        self._set_turn(self.entries[name], None)

    def keep(self, name: str, gpus: Mapping[str, int], disks: Collection[str]) -> None:
        entry = self.entries[name]
        self._reserve(entry, gpus, disks, entry.awaited)

    def keep_more(self, name: str, machine: str, gpus: int) -> None:
        entry = self.entries[name]
        self.keep(name, {**entry.kept, machine: entry.kept.get(machine, 0) + gpus}, entry.disks)

    def booked(self, start: Start, machine: str) -> None:
        """A booking takes the place of what was kept for it, which frees nothing for others."""
        name, gpus = start.deployment, len(start.booked_gpus)
        for lender in self.reserving.values():
            is_lent = machine in lender.awaited and lender.lends and not lender.is_partial
            if is_lent and not start.spec.gives_way_to(lender.spec):
                lender.lent += gpus
                self._seen_by.clear()
        if (entry := self.reserving.get(name or "")) and machine in entry.kept:
            releases = self.releases
            self.keep_more(entry.name, machine, -gpus)
            self.releases = releases

    def stop_lending(self, entry: Entry) -> None:
        if entry.lends:
            entry.lent = entry.most_lent
            self._seen_by.clear()

    def set_after_failure(self, entry: Entry, after_failure: bool) -> None:
        if entry.after_failure != after_failure:
            entry.after_failure = after_failure
            self._seen_by.clear()

    def set_awaited(self, entry: Entry, gpus: Mapping[str, int], long_shots: Iterable[str] = ()) -> None:
        if (long_shots := frozenset(long_shots)) != entry.long_shots:
            entry.long_shots = long_shots
            self._seen_by.clear()
        self._reserve(entry, entry.kept, entry.disks, gpus)

    def against(self, spec: StartSpec, deployment: str | None) -> Reserved:
        if not self.reserving:
            return NOTHING_RESERVED
        own = self.waiting.get(name := deployment or "") or self.reserving.get(name)
        replaces = name in self.entries and self.entries[name].replaces
        key = own, replaces, spec.priority, spec.preemptible, spec.gpus
        if (reserved := self._seen_by.get(key)) is None:
            reserved = self._seen_by[key] = self._look(spec, own or Entry("", spec, replaces=replaces))
        return reserved

    def reserved_on(self, machine: str, spec: StartSpec, deployment: str) -> int:
        own = self.entries[deployment]
        return sum(_in_the_way(entry, machine, own, spec) for entry in self.reserving.values())

    def forget_masks(self) -> None:
        """After machines have come or gone."""
        self._seen_by.clear()

    def _look(self, spec: StartSpec, own: Entry) -> Reserved:
        gpus: defaultdict[str, int] = defaultdict(int)
        holders: dict[str, Entry] = {}
        for entry in self.reserving.values():
            for machine in entry.machines if entry is not own else ():
                count = _in_the_way(entry, machine, own, spec)
                if count and own.kept.get(machine, 0) < (spec.gpus or 1):
                    gpus[machine] += count
                    holders.setdefault(machine, entry)
        by_gpus: defaultdict[int, Mask] = defaultdict(int)
        for machine, count in gpus.items():
            if (host := self._fleet.by_name.get(machine)) and (spec.gpus != 0 or count >= WHOLE_MACHINE):
                by_gpus[min(count, WHOLE_MACHINE)] |= host.bit
        lenders = (entry for entry in self.reserving.values() if entry.lends and entry is not own)
        on_loan = self._fleet.mask(machine for entry in lenders for machine in entry.awaited)
        return Reserved(by_gpus, holders, on_loan if spec.gpus else 0)

    def _set_turn(self, entry: Entry, turn: int | None) -> None:
        if turn != entry.turn:
            entry.turn, entry.lent, self._turns = turn, 0, max(self._turns, turn or 0)
            _list(self.waiting, entry, turn is not None)
            self._seen_by.clear()

    def _reserve(
        self, entry: Entry, kept: Mapping[str, int], disks: Collection[str], awaited: Mapping[str, int]
    ) -> None:
        kept, disks = {machine: gpus for machine, gpus in kept.items() if gpus > 0}, frozenset(disks)
        if (kept, disks, awaited) == (entry.kept, entry.disks, entry.awaited):
            return
        self.releases += _shrinks(entry.kept, kept) or _shrinks(entry.awaited, awaited)
        self.releases += not disks.issuperset(entry.disks)
        entry.kept, entry.disks, entry.awaited = kept, disks, awaited
        _list(self.reserving, entry, bool(kept or disks or awaited))
        self._seen_by.clear()


def _in_the_way(entry: Entry, machine: str, own: Entry, spec: StartSpec) -> int:
    """How many of a machine's GPUs one entry keeps from a start.

    A start may use awaited GPUs if it is ahead, or would give way. It may take kept ones if it could preempt.
    """
    if entry is own:
        return 0
    kept = WHOLE_MACHINE if machine in entry.disks else entry.kept.get(machine, 0)
    awaited = entry.awaited.get(machine, 0)
    if entry.after_failure and spec.priority > entry.spec.priority - entry.keeps_failing:
        kept = 0
    if own.replaces and machine in entry.long_shots and spec.priority >= entry.spec.priority:
        awaited = 0
    return max(
        kept if kept and not entry.spec.gives_way_to(spec) else 0,
        awaited if awaited and entry.place < own.place and entry.holds_back(spec) else 0,
    )


def _shrinks(before: Mapping[str, int], after: Mapping[str, int]) -> bool:
    return any(after.get(machine, 0) < gpus for machine, gpus in before.items())


def _list(entries: dict[str, Entry], entry: Entry, listed: bool) -> None:
    if listed:
        entries[entry.name] = entry
    else:
        entries.pop(entry.name, None)
