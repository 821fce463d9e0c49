"""The planner's view of one machine, one version and one fetch."""

from __future__ import annotations

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from functools import reduce
from operator import or_

from weightline.policy.agent import line
from weightline.policy.footprint import Footprint, Room, footprint
from weightline.policy.planner.index.masks import Mask, assign, without
from weightline.records.machines import Machine, MachineSpec
from weightline.records.reasons import Code
from weightline.records.reports import Report
from weightline.records.starts import Start
from weightline.records.versions import Version

UNREGISTERED = MachineSpec("", 0, 0, 0, "", {})
REMEMBERED = 2_000
"""How many entries are kept of anything that could be worked out or learnt again."""


class Purpose(Enum):
    """Why a fetch was begun."""

    BURST = auto()
    """For a start, as a spare, or ahead of starts that are expected within a fetch time."""
    BACKGROUND = auto()
    OPERATOR = auto()
    ROLL = auto()
    """Onto a machine whose replica a deployment is about to replace."""
    RELIEF = auto()
    """For a machine that cannot read the origin, and can then get it from this one."""
    ADOPTED = auto()
    """Found in a report: a repair, or an earlier leader's."""


@dataclass(slots=True, eq=False)
class Fetch:
    """One version on its way to one machine, and the starts that wait for it."""

    host: MachineEntry
    version: VersionState
    purpose: Purpose
    began_at: float
    ready_at: float
    advanced_at: float
    victims: tuple[VersionState, ...] = ()
    """What it may evict from the disk while no start waits for it."""
    done_bytes: int = 0
    first_done_bytes: int | None = None
    """What the machine had already: shared files, or an earlier try."""
    checked_bytes: int = 0
    """Of what it has fetched, or of what an earlier try has left."""
    is_resumed: bool = False
    """The chunks that an earlier try has left then count all at once, which says nothing of the link."""
    left_when_silent_s: float = 0.0
    """Until its next report. The time for which a machine is away brings its fetch no nearer to the end."""
    blocked: bool = False
    is_stranded: bool = False
    """It cannot read the origin, and has no other source."""
    was_stranded: bool = False
    roomless: Code | None = None
    """Why it waits, if a last copy must be read before that can make room."""
    has_room: bool = False
    """Being told to fetch is no proof of that, and nor is a head start."""
    waiting: dict[str, Start] = field(default_factory=dict)

    @property
    def is_awaited(self) -> bool:
        """By a start, or by a running server. Only a start can go elsewhere."""
        return bool(self.waiting) or self.version in self.host.given

    @property
    def stands_in_line(self) -> bool:
        """It is one of more small ones than its machine works on at once, and has yet to begin."""
        is_one_of_many = len(self.host.fetches) > line.AT_ONCE and self.version.bytes <= line.SMALL_BYTES
        return is_one_of_many and self.is_awaited and self.first_done_bytes is None and not self.roomless

    @property
    def is_untried_relief(self) -> bool:
        return self.purpose is Purpose.RELIEF and not self.has_advanced

    @property
    def has_advanced(self) -> bool:
        return self.done_bytes > (self.first_done_bytes or 0)

    def remaining_s(self, now: float) -> float:
        """The longer a fetch is overdue, the longer it is likely to take yet."""
        return max(abs(self.ready_at - now), self.left_when_silent_s)


@dataclass(slots=True, eq=False)
class MachineEntry:
    """One machine: its GPUs, its copies and its fetches."""

    name: str
    bit: Mask
    record: Machine | None = None
    spec: MachineSpec = UNREGISTERED
    report: Report = field(default_factory=lambda: Report("", 0, 0, 0, 0))
    usable: bool = False
    level: int | None = None
    """Its free GPUs as the fleet's index has them; None while it takes no work."""
    busy_gpus: Mask = 0
    closed_gpus: Mask = 0
    """Its record's."""
    has_failed_store: bool = False
    gpu_users: dict[int, int] = field(default_factory=dict)
    """Starts on each GPU. There can be two while the records of one commit are being applied."""
    pod_gpus: int = 0
    """Pods take GPUs by count, since Kubernetes picks the devices. A machine has only Pods, or none."""
    free_block: int = 0
    """The size of its largest aligned block of free GPUs."""
    standbys: Sequence[Start] = ()
    """Those that are dispensable. Their GPUs are not among `busy_gpus`, but their copies are in `live`."""
    given_to_standbys: Sequence[str] = ()
    """A copy for each of their attachments and reloads."""
    idle_gpus: int | None = None
    """Its free GPUs on which no standby runs; None while it has no standby."""
    live: dict[VersionState, int] = field(default_factory=dict)
    """How many live starts each version has here. Each of `given` counts as one."""
    given: dict[VersionState, int] = field(default_factory=dict)
    """How many attachments and reloads of running servers."""
    held: dict[VersionState, None] = field(default_factory=dict)
    fetches: dict[VersionState, Fetch] = field(default_factory=dict)
    protected: dict[VersionState, None] = field(default_factory=dict)
    warm: dict[VersionState, int] = field(default_factory=dict)
    """Copies that a start would not have to wait for, arriving ones too, with the starts that fit beside."""
    rested_at: float = -math.inf
    """When its disk will have had its rest after the loads so far."""
    load: VersionState | None = None
    """The copy that it has been asked to read into memory."""
    load_deadline: float = 0.0
    """An agent may be unable to keep a copy in memory, and so never report that it does."""
    reads: set[VersionState] = field(default_factory=set)
    in_memory: tuple[str, ...] = ()
    clearing_for: Collection[str] = ()
    """The copies for whose room its standbys have had to go, until they have arrived or are given up."""
    called_off: set[str] = field(default_factory=set)
    """Fetches that were ended here but may still show in its reports."""

    def slots(self, version: VersionState) -> int:
        """How many more starts of the version its GPUs have room for."""
        return (self.level or 0) // version.gpus

    @property
    def reserve_bytes(self) -> int:
        return self.report.custody.reserve_bytes if self.report.custody else 0

    def free_bytes(self) -> int:
        # The sum counts shared files twice; the report counts them once, but logs too.
        stored = sum([version.room_bytes for version in self.held])
        return self.spec.disk_bytes - min(stored, self.report.used_bytes or stored)

    def first_to_evict(
        self, order: list[VersionState], wanted: VersionState, keep_free: int = 0
    ) -> list[VersionState] | None:
        """The first copies in this order that make room for `wanted`, or None if all of them would not.

        A shared file is freed only with the last copy that has it, and not at all if `wanted` has it too.
        """
        stored = room_for(self.held)
        lack = room_for({*self.held, wanted}) + keep_free - self.spec.disk_bytes
        lack -= stored - min(stored, self.report.used_bytes or stored)
        links = Counter(digest for version in {*self.held, wanted} for digest in version.needs().shared)
        victims = []
        for version in order:
            if lack > 0:
                victims.append(version)
                own, shared = version.needs()
                links.subtract(shared.keys())
                lack -= own.bytes + sum([room.bytes for digest, room in shared.items() if not links[digest]])
        return victims if lack <= 0 else None

    def has_room(self, wanted: Iterable[VersionState], pinned: Iterable[VersionState] | None = None) -> bool:
        """Whether the versions fit beside what cannot be evicted. `pinned` replaces what is pinned now."""
        if pinned is None:
            pinned = self.pinned_without(()) if self.standbys else self.live
        fixed, disk_bytes = {*wanted, *pinned, *self.protected}, self.spec.disk_bytes
        return sum([v.room_bytes for v in fixed]) <= disk_bytes or room_for(fixed) <= disk_bytes

    def pinned_without(self, leaving: Iterable[Start]) -> list[VersionState]:
        """The copies that would still be in use once these starts and its standbys had ended."""
        ending = Counter(name for start in (*leaving, *self.standbys) for name in start.spec.versions)
        ending.update(self.given_to_standbys)
        return [version for version, starts in self.live.items() if starts > ending[version.name]]


class Spread:
    """Counts starts by place, which is a rack or one machine. Layer `i` has the places with more than `i`."""

    def __init__(self) -> None:
        self.total = 0
        self._counts: dict[str, int] = {}
        self._layers: list[Mask] = []

    def count(self, place: str, machines: Mask, change: int) -> None:
        """`change` is 1 or -1, and `machines` are those of the place."""
        before = self._counts.pop(place, 0)
        if after := max(0, before + change):
            self._counts[place] = after
        self.total += after - before
        self._layers += [0] * (after - len(self._layers))
        if after != before:
            layer = min(before, after)
            self._layers[layer] = assign(self._layers[layer], machines, after > before)

    def with_more_than(self, starts: int) -> Mask:
        return self._layers[starts] if starts < len(self._layers) else 0

    def fewest(self, candidates: Mask) -> int:
        return bisect_left(self._layers, True, key=lambda layer: candidates & layer != candidates)

    def emptiest(self, candidates: Mask) -> Mask:
        return without(candidates, self.with_more_than(self.fewest(candidates)))


@dataclass(slots=True, eq=False)
class VersionState:
    """One version, or one part of a version, across the fleet."""

    name: str
    model: str
    """Its name less the tag. A part follows the same rank's part of earlier releases."""
    whole: VersionState | None = None
    """The version that it is a part of."""
    parts: list[VersionState] = field(default_factory=list)
    record: Version | None = None
    bytes: int = 0
    """To fetch."""
    fetch_bytes_per_s: float = 0.0
    """The best rate at which it has arrived. Packed weights arrive faster than the link's rate."""
    _room_bytes: int = 0
    footprint: Footprint | None = None
    """Kept only while it is in use."""
    gpus: int = 1
    """What its latest start asked for; at least 1."""
    holders: Mask = 0
    in_memory: Mask = 0
    """Those of `holders` whose copies are in a tmpfs."""
    incoming: Mask = 0
    verified: Mask = 0
    """Holders that can pin it without reading it."""
    loading: Mask = 0
    warm: Mask = 0
    slots: int = 0
    """How many starts fit in the free GPUs beside its warm copies."""
    slow: Mask = 0
    roomless: Mask = 0
    """Those of `incoming` whose fetch cannot begin until a last copy has been read."""
    protected: Mask = 0
    reported_protected: Mask = 0
    """As agents say. From this a follower knows the leader's choice until that can be committed."""
    leased: Mask = 0
    """The machines on which a leader has committed it as kept."""
    fetches: dict[MachineEntry, Fetch] = field(default_factory=dict)
    spread: Spread | None = None
    """Its live starts by rack, if it has any."""
    bases: Callable[[], Sequence[tuple[VersionState, int]]] = tuple
    """The held versions from which it can be rebuilt, nearest first, each with the bytes of its deltas."""

    @property
    def with_base(self) -> Mask:
        return reduce(or_, (base.at_hand for base, _ in self.bases()), 0)

    @property
    def at_hand(self) -> Mask:
        """The machines that need no fetch for it. One with the whole version links to a part's files."""
        return self.holders | self.whole.holders if self.whole else self.holders

    @property
    def of_other_ranks(self) -> Mask:
        """The machines that have or are getting another part of its version, and so suit another member."""
        others = (each for each in self.whole.parts if each is not self) if self.whole else ()
        return reduce(or_, (each.holders | each.incoming for each in others), 0)

    @property
    def startable(self) -> bool:
        return self.record is not None and not (self.record.retired or self.record.barred)

    @property
    def room_bytes(self) -> int:
        """On a disk, as the agent counts it. Most versions in an old catalog are never asked."""
        if not self._room_bytes and self.record:
            self._room_bytes = footprint(self.record.manifest).total.bytes
        return self._room_bytes

    def needs(self) -> Footprint:
        if self.footprint is None and self.record:
            self.footprint = footprint(self.record.manifest)
        return self.footprint or Footprint(Room(), {})

    def files(self) -> dict[str, int]:
        return {file.digest: file.bytes for file in self.record.manifest.files} if self.record else {}


def room_for(versions: Collection[VersionState]) -> int:
    """The bytes that the versions take together on one disk, with shared files counted once."""
    if len(versions) == 1:
        return next(iter(versions)).room_bytes
    own, shared = 0, {}
    for version in versions:
        needs = version.needs()
        own += needs.own.bytes
        shared.update(needs.shared)
    return own + sum([room.bytes for room in shared.values()])
