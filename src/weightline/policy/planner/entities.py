"""The planner's view of one machine, one version and one fetch."""

from __future__ import annotations

from bisect import bisect_left
from collections.abc import Iterable
from dataclasses import dataclass, field
from enum import Enum, auto

from weightline.policy.footprint import Footprint, footprint
from weightline.policy.planner.masks import Mask, without
from weightline.records.machines import Machine, MachineSpec
from weightline.records.starts import Start
from weightline.records.versions import Version


class Purpose(Enum):
    """Why a fetch was begun."""

    START = auto()
    BURST = auto()
    """A spare, or ahead of starts that are expected within a fetch time."""
    STANDING = auto()
    OPERATOR = auto()
    ROLL = auto()
    """Onto a machine whose replica a deployment is about to replace."""
    ADOPTED = auto()
    """Found in a report: a repair, or an earlier leader's."""


@dataclass(slots=True, eq=False)
class Fetch:
    host: MachineEntry
    stock: VersionState
    purpose: Purpose
    began_at: float
    ready_at: float
    advanced_at: float
    worth: float
    """While no start waits for it, it may evict only copies of a lower value than this."""
    done_bytes: int = 0
    first_done_bytes: int | None = None
    """What the machine had already: shared files, or an earlier try."""
    blocked: bool = False
    waiting: dict[str, Start] = field(default_factory=dict)

    @property
    def serves_burst(self) -> bool:
        return self.purpose in (Purpose.START, Purpose.BURST)

    def remaining_s(self, now: float) -> float:
        """The longer a fetch is overdue, the longer it is likely to take yet."""
        return abs(self.ready_at - now)


@dataclass(slots=True, eq=False)
class MachineEntry:
    """One machine: its GPUs, its copies and its fetches."""

    name: str
    bit: Mask
    machine: Machine | None = None
    spec: MachineSpec | None = None
    usable: bool = False
    level: int | None = None
    """Its free GPUs as the fleet's index has them; None while it takes no work."""
    busy_gpus: Mask = 0
    gpu_users: dict[int, int] = field(default_factory=dict)
    """Starts on each GPU. There can be two while the records of one commit are being applied."""
    pod_gpus: int = 0
    """Pods take GPUs by count, since Kubernetes picks the devices. A machine has only Pods, or none."""
    free_block: int = 0
    """The size of its largest aligned block of free GPUs."""
    live: dict[VersionState, int] = field(default_factory=dict)
    """How many live starts each version has here."""
    held: dict[VersionState, None] = field(default_factory=dict)
    fetches: dict[VersionState, Fetch] = field(default_factory=dict)
    protected: dict[VersionState, None] = field(default_factory=dict)
    rereads: dict[VersionState, None] = field(default_factory=dict)
    leaving: list[VersionState] = field(default_factory=list)
    """What it is expected to evict for its fetches."""
    called_off: set[str] = field(default_factory=set)
    """Fetches that were ended here but may still show in its reports."""
    fresh: tuple[str, ...] = ()
    verifying: tuple[str, ...] = ()
    used_bytes: int = 0
    read_bytes_per_s: float = 0.0

    @property
    def disk_bytes(self) -> int:
        return self.spec.disk_bytes if self.spec else 0

    @property
    def rack(self) -> str:
        return self.spec.rack if self.spec else ""

    @property
    def gpus(self) -> int:
        return self.spec.gpus if self.spec else 0

    def slots(self, stock: VersionState) -> int:
        """How many more starts of the version its GPUs have room for."""
        return (self.level or 0) // stock.gpus

    def free_bytes(self) -> int:
        # The sum counts shared files twice; the report counts them once, but logs too.
        stored = sum([stock.room_bytes for stock in self.held])
        return self.disk_bytes - min(stored, self.used_bytes or stored)

    def has_room(self, stocks: Iterable[VersionState], pinned: Iterable[VersionState] | None = None) -> bool:
        """Whether the versions fit beside what cannot be evicted. `pinned` replaces what is pinned now."""
        fixed = {*stocks, *(self.live if pinned is None else pinned), *self.protected}
        return sum([s.room_bytes for s in fixed]) <= self.disk_bytes or room_for(fixed) <= self.disk_bytes


class Spread:
    """Counts starts by place, which is a rack or one machine. Layer `i` has the places with more than `i`."""

    __slots__ = ("_counts", "_layers", "total")

    def __init__(self) -> None:
        self.total = 0
        self._counts: dict[str, int] = {}
        self._layers: list[Mask] = []

    def count(self, place: str, machines: Mask, change: int) -> None:
        """`change` is 1 or -1, and `machines` are those of the place."""
        before = self._counts.pop(place, 0)
        after = max(0, before + change)
        if after:
            self._counts[place] = after
        self.total += after - before
        if after > len(self._layers):
            self._layers.append(0)
        if after > before:
            self._layers[before] |= machines
        elif after < before:
            self._layers[after] = without(self._layers[after], machines)

    def with_more_than(self, starts: int) -> Mask:
        return self._layers[starts] if starts < len(self._layers) else 0

    def fewest(self, candidates: Mask) -> int:
        return bisect_left(self._layers, True, key=lambda layer: candidates & layer != candidates)

    def emptiest(self, candidates: Mask) -> Mask:
        return without(candidates, self.with_more_than(self.fewest(candidates)))


@dataclass(slots=True, eq=False)
class VersionState:
    """One version across the fleet."""

    name: str
    model: str
    version: Version | None = None
    bytes: int = 0
    """To fetch."""
    _room_bytes: int = 0
    footprint: Footprint | None = None
    """Kept only while it is in use."""
    gpus: int = 1
    """What its latest start asked for; at least 1."""
    holders: Mask = 0
    incoming: Mask = 0
    fresh: Mask = 0
    rereading: Mask = 0
    """Asked to keep it fresh."""
    verifying: Mask = 0
    """Reading it just now."""
    slow: Mask = 0
    protected: Mask = 0
    leaving: Mask = 0
    fetches: dict[MachineEntry, Fetch] = field(default_factory=dict)
    cohorts: list[tuple[float, Mask]] = field(default_factory=list)
    """Incoming copies in groups, by the time at which they should be whole; earliest first."""
    spread: Spread | None = None
    live: int = 0
    value: float = 0.0
    value_until: float = 0.0

    @property
    def startable(self) -> bool:
        return self.version is not None and not self.version.retired

    @property
    def room_bytes(self) -> int:
        """On a disk, as the agent counts it. Most versions in an old catalog are never asked."""
        if not self._room_bytes and self.version:
            self._room_bytes = footprint(self.version.manifest).total.bytes
        return self._room_bytes

    def files(self) -> dict[str, int]:
        return {file.digest: file.bytes for file in self.version.manifest.files} if self.version else {}


def room_for(stocks: Iterable[VersionState]) -> int:
    """The bytes that the versions take together on one disk, with shared files counted once."""
    own, shared = 0, {}
    for stock in stocks:
        if stock.version:
            stock.footprint = stock.footprint or footprint(stock.version.manifest)
            own += stock.footprint.own.bytes
            shared.update(stock.footprint.shared)
    return own + sum([room.bytes for room in shared.values()])
