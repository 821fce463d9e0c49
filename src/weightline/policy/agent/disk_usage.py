"""What the store holds or has reserved, and what giving some of it up would free."""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from math import inf
from typing import NamedTuple

from weightline.policy.agent import layout
from weightline.policy.agent.actions import Source
from weightline.policy.agent.events import Stamp
from weightline.policy.footprint import BLOCK_BYTES, Footprint, Room, file_room, footprint, total_of
from weightline.records.machines import copy_folder
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.names import is_delta
from weightline.records.plans import FetchPlan
from weightline.records.reports import CopyWork

MIN_MAPPED_BYTES = 1024 * 1024
"""The smallest file to keep mapped. A smaller one is hashed about as fast as its mapping is checked."""
_RELINKINGS_KEPT = 64


@dataclass(slots=True, eq=False)
class HeldFile:
    """One file on the disk, however many copies link to it."""

    entry: FileEntry
    unit_bytes: int
    shareable: bool
    """Whether a further copy may link to it."""
    whole: bool = False
    """It matched its digest when last hashed. A file that has once been whole is never written to."""
    holders: "dict[Copy, str]" = field(default_factory=dict)
    """Each copy that has it, with its path in that copy."""
    read_at: float = -inf
    """When its last check ended."""
    stamp: Stamp | None = None
    """What it looked like at `read_at`."""
    relinked: dict[Stamp, Stamp] = field(default_factory=dict)
    """The latest changes of its stamp that were the agent's own linking and unlinking."""
    on_disk_at: float = -inf
    """When the last read that found it right on the disk itself began."""
    written_at: float = -inf
    """Each of its blocks has since been written by its fetch, or found right on the disk."""
    mapping: int = 0
    """Its number among the files that are kept in memory, if it is one."""
    resident: bool = False
    """Its pages have been proven under that mapping. From then on every check looks at the mapping."""

    room: Room = field(init=False)

    def __post_init__(self) -> None:
        self.room = file_room(self.entry, self.unit_bytes)

    def seen_at(self, counts_writes: bool) -> float:
        """The disk holds no rot of it from before then. Only a read shows that a write has arrived."""
        return max(self.on_disk_at, self.written_at) if counts_writes else self.on_disk_at

    def forget_disk(self) -> None:
        self.on_disk_at = self.written_at = -inf

    @property
    def mappable(self) -> bool:
        return self.entry.bytes >= MIN_MAPPED_BYTES

    @property
    def in_memory(self) -> bool:
        return not self.shareable and any(copy.in_memory for copy in self.holders)

    @property
    def saved(self) -> bool:
        """Whether a copy that has it has been flushed."""
        return any(copy.committed and not copy.staged for copy in self.holders)

    def note_relinking(self, before: Stamp, after: Stamp) -> None:
        self.relinked = dict([*self.relinked.items(), (before, after)][-_RELINKINGS_KEPT:])
        if self.stamp == before:
            self.stamp = after

    def latest(self, stamp: Stamp | None) -> Stamp | None:
        """What a stamp has become through the agent's own work, which changes no byte."""
        for before, after in self.relinked.items():
            stamp = after if stamp == before else stamp
        return stamp

    def mark_read(self, at: float, stamp: Stamp | None) -> None:
        self.read_at, self.stamp = at, stamp
        for copy in self.holders:
            copy.oldest_read = copy.all_resident = None

    def location(self) -> tuple["Copy", str]:
        """A copy that has it, a listed one if there is any, and its path under the agent's directory."""
        holder = next((c for c in self.holders if c.stage is Stage.LISTED), None) or next(iter(self.holders))
        return holder, f"{holder.folder}/{self.holders[holder]}"

    def source(self) -> Source:
        holder, path = self.location()
        if holder.committed:
            return Source(self.entry, (path,))
        folders = (layout.staged_path(holder.version), layout.copy_path(holder.version))
        return Source(self.entry, tuple(f"{folder}/{self.holders[holder]}" for folder in folders))


class Stage(Enum):
    RESERVED = auto()
    FETCHING = auto()
    FLUSHING = auto()
    LISTED = auto()
    WITHDRAWN = auto()
    """Found damaged. Its folder stays as it is until the last pin has gone."""


@dataclass(slots=True, eq=False)
class Copy:
    """A version that is on the disk or on its way. From the first stage on, all its space is counted."""

    manifest: Manifest
    used_at: float
    stage: Stage = Stage.RESERVED
    files: dict[str, HeldFile] = field(default_factory=dict)
    """By path."""
    shared: list[HeldFile] = field(default_factory=list)
    """Those of its files that another copy may hold too."""
    own: Room = field(default_factory=Room)
    """What it takes beside `shared`."""
    folder: str = field(init=False)
    """Where it lies once the jobs ordered so far are done."""
    job: int = 0
    """The job that it is waiting for, if any."""
    targets: tuple[FileEntry, ...] = ()
    """What its fetch is filling."""
    fetch_began_at: float = -inf
    steering: tuple[FetchPlan | None, bool] = (None, False)
    progress: CopyWork | None = None
    found_bytes: int = 0
    """As in `Tick`."""
    advanced_at: float = inf
    fault: str = ""
    compared: Manifest | None = None
    """The saved manifest that its own was last compared with."""
    outdated: bool = False
    """Its bytes are right but its folders or links are not. It is rebuilt when a start finds it unpinned."""
    checked_at: float = -inf
    """When it was fetched or last read whole from the disk. Its manifest's record has that time stamp."""
    scrubbed_at: float = -inf
    """When its last scrub began."""
    in_custody: bool = False
    oldest_read: float | None = None
    all_resident: bool | None = None
    load_at: float = inf
    """When to make the files resident that its fetch could not."""
    crowded_at: float = -inf
    """When it last found no room in memory ahead of a start."""
    mend_at: float = inf
    """When to hash the holes in its mappings, so that the next pin need not."""
    spare_memory_bytes: int = 0
    """As in `Fetched`."""
    early: bool = False
    """It may be pinned while it is flushed."""
    exposed: bool = False
    """A server may have been started on its staged folder, which is therefore treated like a listed one."""
    resumed: bool = False
    """It has taken over a leftover that may have good files."""
    in_memory: bool = False
    """Its folder is a link into a tmpfs. It shares no file."""
    awaits_disk: bool = False
    """It is in memory only because its room was not ready. It moves to the disk once nothing reads it."""
    is_moving: bool = False
    """It is taking the place of such a copy. It is reported as held meanwhile, but cannot be read."""
    has_failed: bool = False
    """It is a delta whose release needed whole chunks all the same, as for a damaged base."""

    version: str = field(init=False)
    is_delta: bool = field(init=False)

    def __post_init__(self) -> None:
        self.version = self.manifest.version
        self.is_delta = is_delta(self.version)
        self.folder = (layout.copy_path if self.committed else layout.staged_path)(self.version)

    @property
    def committed(self) -> bool:
        return self.stage is Stage.LISTED or self.stage is Stage.WITHDRAWN

    @property
    def precious(self) -> bool:
        """Whether its folder may have a whole file that no other copy here has. A first fetch has none."""
        if self.is_delta or self.in_memory:
            return self.in_memory and self.stage is Stage.LISTED
        alone = (file.whole and len(file.holders) == 1 for file in self.files.values())
        return self.committed or self.exposed or self.resumed or any(alone)

    @property
    def staged(self) -> bool:
        return self.folder.startswith(layout.STAGING)

    @property
    def read_at(self) -> float:
        """When the least recently checked of its files was read. It is cached, because every report asks."""
        if self.oldest_read is None:
            self.oldest_read = min(file.read_at for file in self.files.values())
        return self.oldest_read

    @property
    def resident(self) -> bool:
        """Whether all its large files are resident. It is cached like `read_at`."""
        if self.all_resident is None:
            self.all_resident = all(file.resident for file in self.files.values() if file.mappable)
        return self.all_resident

    @property
    def room(self) -> Room:
        return self.own.plus(total_of(file.room for file in self.shared))


class Eviction(NamedTuple):
    leftovers: list[str]
    copies: list[Copy]

    def where(self, goes: Callable[[str], bool]) -> "Eviction":
        """The part of it whose versions pass that test."""
        return Eviction(
            [name for name in self.leftovers if goes(layout.version_in(name))],
            [copy for copy in self.copies if goes(copy.version)],
        )

    def sparing(self, files: Collection[HeldFile]) -> "Eviction":
        """Leaves out enough of the copies for each of these files to stay."""
        going: dict[Copy, None] = {}
        for copy in self.copies:
            if not any(f in files and f.holders.keys() - going.keys() == {copy} for f in copy.shared):
                going[copy] = None
        return Eviction(self.leftovers, list(going))


Links = dict[HeldFile | int, int]
"""The sizes of a leftover's files that other folders may have too. One that no copy has goes by its inode."""


class Remains(NamedTuple):
    """What is known of a leftover whose copy this process has abandoned."""

    manifest: Manifest
    precious: bool
    damaged: frozenset[HeldFile]


class DiskUsage:
    """The account of the store. `used_bytes` is never less than its files take, or will once fetched."""

    def __init__(self, capacity_bytes: int, unit_bytes: int = BLOCK_BYTES) -> None:
        self.capacity_bytes = capacity_bytes
        self.unit_bytes = unit_bytes
        """What the file system allocates at a time."""
        self.used_bytes = self._foreign_bytes = 0
        self.copies: dict[str, Copy] = {}
        self.deltas: dict[str, Copy] = {}
        """They are among `copies`, as are the next."""
        self.in_memory: dict[str, Copy] = {}
        self.made_from: dict[str, Collection[Copy]] = {}
        """For a version that is in memory or latent: the copies that are all that the disk has of it."""
        self.leftovers: dict[str, Room] = {}
        """By name: staged folders that no copy owns. A later fetch of that version goes on from there."""
        self._links: dict[str, Links] = {}
        self.remains: dict[str, Remains] = {}
        """By name. Any other leftover may hold anything of its version."""
        self.by_digest: dict[str, dict[HeldFile, None]] = {}
        self.mapped: dict[int, HeldFile] = {}
        """By their numbers."""
        self.head_start: Copy | None = None
        """A copy that is booked beyond the cap, and is fetched into the free space while its victims go."""
        self.short_bytes = 0
        """What it may not write meanwhile."""

    @property
    def memory_bytes(self) -> int:
        return sum(copy.manifest.bytes for copy in self.in_memory.values())

    @property
    def free_bytes(self) -> int:
        """It includes what a head start has taken."""
        booked_bytes = self.freed_by([self.head_start]) if self.head_start else 0
        return self.capacity_bytes - self.used_bytes + booked_bytes

    def is_listed(self, copy: Copy) -> bool:
        return copy.stage is Stage.LISTED and self.copies.get(copy.version) is copy

    def backings(self) -> list[Copy]:
        return [copy for name, copy in self.deltas.items() if layout.is_backing(name)]

    def coming(self) -> list[Copy]:
        listed = Stage.LISTED
        return [c for c in self.copies.values() if c.stage is not listed and not (c.committed or c.is_moving)]

    def awaiting_disk(self) -> list[str]:
        return [version for version, copy in self.in_memory.items() if copy.awaits_disk]

    def is_write_behind(self, name: str) -> bool:
        """Whether it is the backing of a copy that `awaits_disk`."""
        copy = self.in_memory.get(layout.backed_by(name)) if layout.is_backing(name) else None
        return copy is not None and copy.awaits_disk

    def count_foreign(self, size: int) -> None:
        self.used_bytes += size - self._foreign_bytes
        self._foreign_bytes = size

    def whole_file(self, digest: str) -> HeldFile | None:
        return next((file for file in self.by_digest.get(digest, ()) if file.whole), None)

    def shareable_file(self, digest: str) -> HeldFile | None:
        return next((file for file in self.by_digest.get(digest, ()) if file.shareable), None)

    def add(self, copy: Copy, needs: Footprint | None = None) -> None:
        """Books a new copy, which takes over its version's leftover. One that is listed already is whole."""
        needs = needs or footprint(copy.manifest, self.unit_bytes)
        copy.resumed = self.is_precious(copy_folder(copy.version))
        self.drop_leftover(copy_folder(copy.version))
        files, sharing = {}, set(needs.shared)
        for entry in copy.manifest.files:
            shareable = entry.digest in sharing
            sharing.discard(entry.digest)
            held = self.shareable_file(entry.digest) if shareable else None
            files[entry.path] = held or HeldFile(entry, self.unit_bytes, shareable, whole=copy.committed)
        self.enter(copy, files, [file for file in files.values() if file.shareable], needs.own)

    def enter(self, copy: Copy, files: dict[str, HeldFile], shared: list[HeldFile], own: Room) -> None:
        copy.files, copy.shared, copy.own = files, shared, own
        self.copies[copy.version] = copy
        if copy.is_delta:
            self.deltas[copy.version] = copy
        if copy.in_memory:
            self.in_memory[copy.version] = copy
        self.used_bytes += own.bytes + sum(file.room.bytes for file in shared if not file.holders)
        for path, file in files.items():
            file.holders[copy] = path
            self.by_digest.setdefault(file.entry.digest, {})[file] = None

    def abandon(self, copy: Copy) -> None:
        """Turns a copy's folder into a leftover.

        That is counted in full, since its hard links keep shared files on the disk after the other copies
        have gone.
        """
        damaged = frozenset(file for file in copy.shared if copy.committed and not file.whole)
        self.remains[copy_folder(copy.version)] = Remains(copy.manifest, copy.precious, damaged)
        del self.copies[copy.version]
        self.deltas.pop(copy.version, None)
        self.in_memory.pop(copy.version, None)
        for file in dict.fromkeys(copy.files.values()):
            del file.holders[copy]
            if not file.holders:
                del self.by_digest[file.entry.digest][file]
                if not self.by_digest[file.entry.digest]:
                    del self.by_digest[file.entry.digest]
        self.used_bytes -= copy.own.bytes + sum(file.room.bytes for file in copy.shared if not file.holders)
        self.add_leftover(copy_folder(copy.version), copy.room, {f: f.room.bytes for f in copy.shared})

    def hand_over(self, copy: Copy, heir: Copy) -> None:
        """Books a copy's files for another that has the same, and forgets the first."""
        self.enter(heir, copy.files, copy.shared, copy.own)
        self.abandon(copy)
        self.drop_leftover(copy_folder(copy.version))

    def rename_leftover(self, name: str, heir: Manifest) -> None:
        """It takes the place of any that this version has."""
        room, links, new = self.leftovers[name], self._links[name], copy_folder(heir.version)
        for each in (name, new):
            self.drop_leftover(each)
        self.add_leftover(new, room, links)
        self.remains[new] = Remains(heir, True, frozenset())

    def add_leftover(self, name: str, room: Room, links: Links | None = None) -> None:
        self._links[name] = links or {}
        self.leftovers[name] = room.plus(self.leftovers.get(name, Room()))
        self.used_bytes += room.bytes

    def drop_leftover(self, name: str) -> None:
        self.used_bytes -= self.leftovers.pop(name, Room()).bytes
        self.remains.pop(name, None)
        self._links.pop(name, None)

    @property
    def taken_bytes(self) -> int:
        """`used_bytes`, with each file counted once although leftovers link to it."""
        links = [link for each in self._links.values() for link in each.items()]
        unheld = {file: size for file, size in links if isinstance(file, int) or not file.holders}
        return self.used_bytes - self.short_bytes - sum(size for _, size in links) + sum(unheld.values())

    def is_precious(self, name: str) -> bool:
        """Whether there is a leftover of this name that may have a whole file of some version."""
        if remains := self.remains.get(name):
            return remains.precious
        # A name that is not text is no version's, and no message could carry it.
        is_version = name.isprintable() and ":" in layout.version_in(name) and not is_delta(name)
        return name in self.leftovers and is_version

    def at_stake(self, eviction: Eviction) -> dict[str, Manifest | None]:
        """The versions of which it may delete good files, with their manifests where those are known."""
        manifests = {copy.version: copy.manifest for copy in eviction.copies if copy.precious}
        names = list(filter(self.is_precious, eviction.leftovers))
        manifests |= {
            self.remains[n].manifest.version: self.remains[n].manifest for n in names if n in self.remains
        }
        made = self.made_with(eviction.copies)
        manifests |= {version: self.copies[version].manifest for version in made if version in self.copies}
        known = {version: manifest for version, manifest in manifests.items() if manifest.files}
        return dict.fromkeys([*map(layout.version_in, names), *manifests, *made]) | known

    def made_with(self, copies: Iterable[Copy]) -> list[str]:
        """The versions that the disk could not make without all of these."""
        going = set(copies)
        return [version for version, sources in self.made_from.items() if not going.isdisjoint(sources)]

    def with_sources(self, versions: Collection[str]) -> set[str]:
        """These, and the copies from which the disk could make them again."""
        return {
            *versions,
            *(copy.version for version in versions for copy in self.made_from.get(version, ())),
        }

    def damaged_alike(self, versions: Collection[str]) -> list[Manifest]:
        """The other leftovers that link to a damaged file of these versions' leftovers."""
        own = [self.remains[name] for name in map(copy_folder, versions) if name in self.remains]
        damaged = {file for remains in own for file in remains.damaged}
        others = (each for each in self.remains.values() if each.manifest.version not in versions)
        return [each.manifest for each in others if each.manifest.files and each.damaged & damaged]

    def resuming(self, newcomers: dict[str, Footprint]) -> dict[str, Footprint]:
        """Amends and orders them so that no leftover's file is dropped for a link to one that is yet to come.

        Leftovers that are damaged alike are links to the same files, and so go on sharing them.
        """
        amended: dict[str, Footprint] = {}
        for version in sorted(newcomers, key=lambda version: not self.is_precious(copy_folder(version))):
            own, shared = newcomers[version]
            if self.is_precious(copy_folder(version)):
                kin = {manifest.version for manifest in self.damaged_alike([version])}
                coming = {d for other, needs in amended.items() if other not in kin for d in needs.shared}
                held = {digest: file.whole for digest in shared if (file := self.shareable_file(digest))}
                private = {digest for digest in shared if not held.get(digest, digest not in coming)}
                own = own.plus(total_of(shared[digest] for digest in private))
                shared = {digest: room for digest, room in shared.items() if digest not in private}
            amended[version] = Footprint(own, shared)
        return amended

    def growth(self, newcomers: dict[str, Footprint]) -> int:
        """The bytes that adding these versions would book."""
        shared = {digest: room for needs in newcomers.values() for digest, room in needs.shared.items()}
        return (
            sum(needs.own.bytes for needs in newcomers.values())
            + sum(room.bytes for digest, room in shared.items() if not self.shareable_file(digest))
            - sum(self.leftovers.get(copy_folder(version), Room()).bytes for version in newcomers)
        )

    def freed_by(self, copies: Iterable[Copy], enough: float = inf) -> int:
        """The bytes that evicting them all would free. It stops counting once that is `enough`."""
        going, freed = set[Copy](), 0
        for copy in copies:
            going.add(copy)
            freed += copy.own.bytes + sum([f.room.bytes for f in copy.shared if f.holders.keys() <= going])
            if freed >= enough:
                break
        return freed

    def linked_by(self, newcomers: dict[str, Footprint]) -> set[HeldFile]:
        """The files that these versions would link to."""
        digests = (digest for needs in newcomers.values() for digest in needs.shared)
        return set(filter(None, map(self.shareable_file, digests)))

    def plan_eviction(
        self,
        newcomers: dict[str, Footprint],
        candidates: Iterable[Copy],
        kept_leftovers: Collection[str] = (),
        at_least: Room | None = None,
        keep_free: int = 0,
    ) -> Eviction | None:
        """Chooses what to evict: leftovers first, then as few of `candidates`, in their order, as will do.

        Returns None if all of them would not free enough.
        """
        floor = at_least or Room()
        over_cap = self.used_bytes + self.growth(newcomers) + keep_free - self.capacity_bytes
        excess = Room(max(over_cap, floor.bytes), floor.inodes)
        leftovers, kept = [], {*kept_leftovers, *map(copy_folder, newcomers)}
        for name, room in self.leftovers.items():
            if name not in kept and not excess.fits_in(Room()):
                leftovers.append(name)
                excess = excess.minus(room)
        if excess.fits_in(Room()):
            return Eviction(leftovers, [])
        victims = _choose(candidates, excess, self.linked_by(newcomers))
        return Eviction(leftovers, list(victims)) if victims else None


def _choose(candidates: Iterable[Copy], excess: Room, spared: set[HeldFile]) -> Sequence[Copy]:
    victims = []
    released: Counter[HeldFile] = Counter()

    def worth(copy: Copy) -> Room:
        freed = (f for f in copy.shared if released[f] == len(f.holders) and f not in spared)
        return copy.own.plus(total_of(file.room for file in freed))

    for copy in candidates:
        victims.append(copy)
        released.update(copy.shared)
        excess = excess.minus(worth(copy))
        if excess.fits_in(Room()):
            break
    else:
        return ()
    # A late, large victim can make earlier ones needless, as can files that they share with survivors.
    for copy in victims[-2::-1]:
        if (without := excess.plus(worth(copy))).fits_in(Room()):
            excess = without
            released.subtract(copy.shared)
            victims.remove(copy)
    return victims
