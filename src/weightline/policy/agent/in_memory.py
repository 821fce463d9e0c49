"""Copies that live in memory alone.

A release does so if the disk has a base and deltas that make it again. Any other copy does so only because a
start would otherwise wait for the checks of its victims. journal/start-first.md has the reasons.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping
from itertools import chain
from math import inf

from weightline.policy.agent.disk_usage import Copy, DiskUsage, Eviction, Stage
from weightline.policy.agent.eviction import Evictor
from weightline.policy.agent.last_copies import LastCopies
from weightline.policy.agent.latent import LatentVersions
from weightline.policy.agent.layout import backing_of, is_backing
from weightline.policy.agent.needs import Needs
from weightline.policy.agent.recipes import ingredients
from weightline.policy.agent.stages import Stages
from weightline.policy.footprint import Room, footprint_in_memory
from weightline.records.custody import CustodyOrders
from weightline.records.machines import copy_folder
from weightline.records.manifests import Hop, Manifest
from weightline.records.names import delta_name, target_of

MOST_DELTAS = 16
"""Each makes a rebuild from the disk slower. The next release is written whole, and becomes the base."""
IDLE_S = 3600.0
"""The kernel cannot take a tmpfs's pages back, so a release that is idle for this long gives them up."""
MOST_AWAITING_DISK = 16
"""Each makes every step of the agent dearer."""
LEASE_RETURNS_S = 60.0
ON_PURGED_S = 20.0
"""A release rests on a purged base or delta for this long. It may be about to be purged too."""
ON_RULED_OUT_S = 3600.0
"""The same after a rule's purge, which follows every release. Writing each one would wear the disk out."""


class InMemory:
    """A release is rebuilt in memory if it may be, and if there is room. Otherwise it goes to the disk."""

    def __init__(
        self, evictor: Evictor, last_copies: LastCopies, latent: LatentVersions, capacity_bytes: int
    ) -> None:
        self.refused: set[str] = set()
        """Wanted versions that must go to the disk after all."""
        self.crowded: set[str] = set()
        """Those for which the tmpfs had no room. Each gets one more try, in place of all that are idle."""
        self.kept: dict[str, float] = {}
        """Until when each counts as kept. A lease ends while its copy is made again after a reboot."""
        self.lost: list[Manifest] = []
        """What a reboot has taken, and has yet to find room."""
        self.locked_bytes: Callable[[], int] = int
        self._evictor = evictor
        self._last_copies = last_copies
        self._latent = latent
        self._capacity_bytes = capacity_bytes
        self._recalled: set[str] = set()
        """Releases that were asked for beside a later one. Dropped early, they would be asked for again."""
        self._sources: dict[str, list[Copy]] = {}
        self._on_purged: dict[str, float] = {}
        """The releases that have a purged source, and since when."""

    def trace(self, usage: DiskUsage) -> None:
        """Works out what each release is made from."""
        before, self._sources = self._sources, {}
        releases = (copy.manifest for copy in usage.in_memory.values() if not copy.awaits_disk)
        for manifest in (*releases, *self.lost):
            known = before.get(version := manifest.version, [])
            is_current = known and all(usage.copies.get(each.version) is each for each in known)
            self._sources[version] = known if is_current else _sources_of(usage, manifest)

    def sources(self, usage: DiskUsage, needs: Needs, now: float) -> set[str]:
        """The bases and deltas of the releases in memory. A release that has a lease extends it to them."""
        self.trace(usage)
        for version in self._sources:
            copy = usage.copies.get(version)
            if self._evictor.is_kept(version, needs):
                self.kept[version] = now
            elif version in self.kept and not (copy and copy.stage is Stage.LISTED):
                self.kept[version] = inf
            elif version in self.kept:
                self.kept[version] = min(self.kept[version], now + LEASE_RETURNS_S)
        self.kept = {v: until for v, until in self.kept.items() if v in self._sources and now <= until}
        written = {copy.version for copy in usage.backings() if copy.stage is Stage.LISTED}
        leased = [v for v in self._sources if v in self.kept or v in needs.pinned or v in needs.awaited]
        unbacked = (self._sources[version] for version in leased if backing_of(version) not in written)
        self._evictor.beneath_leased = {copy.version for copy in chain(*filter(_have_not_failed, unbacked))}
        freed = {version for version in self._on_purged if backing_of(version) in written}
        return {copy.version for v, sources in self._sources.items() if v not in freed for copy in sources}

    def on_disk(self, usage: DiskUsage) -> dict[str, Collection[Copy]]:
        """For each listed release in memory that would outlast a reboot, the copies that would make it."""
        found: dict[str, Collection[Copy]] = {}
        for version, copy in usage.in_memory.items():
            backing, sources = usage.copies.get(backing_of(version)), self._sources.get(version, [])
            for each in ([backing] if backing else [], sources) if copy.stage is Stage.LISTED else ():
                if each and _have_not_failed(each) and all(map(usage.is_listed, each)):
                    found.setdefault(version, each)
        return found

    def baseless(self, orders: CustodyOrders, now: float) -> set[str]:
        """The releases that need a backing, since their sources have gone or must go."""
        purged = dict.fromkeys(orders.purged, ON_PURGED_S) | dict.fromkeys(orders.by_rule, ON_RULED_OUT_S)
        needed = {version: sources for version, sources in self._sources.items() if version not in purged}
        waits_s = {v: min((purged.get(c.version, inf) for c in needed[v]), default=inf) for v in needed}
        self._on_purged = {v: self._on_purged.get(v, now) for v in needed if waits_s[v] < inf}
        due = {version for version, since in self._on_purged.items() if now >= since + waits_s[version]}
        return due | {v for v, sources in needed.items() if not (sources and _have_not_failed(sources))}

    def owes(self, manifest: Manifest, usage: DiskUsage) -> bool:
        """Whether it is a kept release that has yet to be made again from the disk."""
        return manifest.version in self.kept and _can_be_made_again(usage, manifest)

    def place(self, manifest: Manifest, stages: Stages, needs: Needs, now: float) -> bool:
        """Reserves it in memory, in place of any room on the disk to which nothing has been written yet."""
        usage, version, name = stages.usage, manifest.version, copy_folder(manifest.version)
        reserved, delta = usage.copies.get(version), _delta_of(version, usage, needs.ahead)
        if reserved and (reserved.in_memory or reserved.stage is not Stage.RESERVED or reserved.precious):
            return False
        if not ((delta and delta.in_memory) or self.owes(manifest, usage)) or version in self.refused:
            return False
        if usage.is_precious(name) or backing_of(version) in usage.copies:
            return False
        victims, idle = list[Copy](), self._idle(usage, needs)
        if not _can_be_made_again(usage, manifest):
            if version not in needs.rebuilds:
                return False
            idle = [copy for copy in idle if copy.version not in needs.spared]
        if version not in needs.awaited:
            # Or two that are being warmed would displace each other for ever.
            earlier = _made_into_others(usage, [manifest], delta.hops if delta else ())
            idle = [copy for copy in idle if _has_any(copy.manifest, earlier)]
        if version in self.crowded:
            victims, idle = self._free_to_go(idle, version, usage, now), []
            if not victims:
                return False
        idle.sort(
            key=lambda copy: self._leaves_sources(usage, copy) or self._last_copies.may_go(copy.version, now)
        )
        room_bytes = self._room_bytes(usage)
        while room_bytes + _bytes(victims) < manifest.bytes:
            if not idle:
                return False
            victims.append(idle.pop())
        if self._free_to_go(victims, version, usage, now) != victims:
            return False
        self._evictor.release(Eviction([], victims), needs)
        eviction = Eviction([name] * (name in usage.leftovers), [*victims, *filter(None, [reserved])])
        copy = Copy(manifest, now, advanced_at=now, in_memory=True)
        stages.reserve({copy: footprint_in_memory(manifest, usage.unit_bytes)}, eviction)
        self._recalled &= usage.in_memory.keys() - {version}
        if _has_any(manifest, _superseded(usage)):
            self._recalled.add(version)
        return True

    def can_take(self, manifests: Collection[Manifest], usage: DiskUsage, needs: Needs) -> bool:
        """Whether these could await their room here. Nothing is given up for that.

        A release for memory that must be written is the next one's base, which has to be on the disk.
        """
        if any(_is_for_memory(each.version, usage, needs.ahead) for each in manifests):
            return False
        if sum(each.bytes for each in manifests) > self._room_bytes(usage) or not self._capacity_bytes:
            return False
        if len(usage.awaiting_disk()) + len(manifests) > MOST_AWAITING_DISK:
            return False
        # An earlier fetch's files may be the last good ones. A loss of power can also leave a bare folder.
        left = (usage.leftovers.get(copy_folder(each.version), Room()) for each in manifests)
        is_backed = any(backing_of(each.version) in usage.copies for each in manifests)
        if is_backed or any(room.inodes > 1 for room in left):
            return False
        records = sum(footprint_in_memory(each, usage.unit_bytes).own.bytes for each in manifests)
        return records <= usage.free_bytes

    def take(self, manifests: Iterable[Manifest], stages: Stages, now: float) -> None:
        copies = [Copy(each, now, advanced_at=now, in_memory=True, awaits_disk=True) for each in manifests]
        bare = [name for copy in copies if (name := copy_folder(copy.version)) in stages.usage.leftovers]
        unit = stages.usage.unit_bytes
        stages.reserve(
            {copy: footprint_in_memory(copy.manifest, unit) for copy in copies}, Eviction(bare, [])
        )

    def surveyed(self, usage: DiskUsage) -> None:
        """No record says why a copy is in memory. One that could not be placed there now awaits the disk."""
        for version, copy in usage.in_memory.items():
            may_stay = _is_for_memory(version, usage, {}) or version in self.kept
            copy.awaits_disk = not (may_stay and _can_be_made_again(usage, copy.manifest))

    def confirm(self, stages: Stages, waiting: Collection[str]) -> None:
        """Call it before fetches begin. A copy is placed on trust while it is `waiting` for its deltas."""
        for version, copy in list(stages.usage.in_memory.items()):
            is_due = copy.stage is Stage.RESERVED and copy.checked_at == -inf and version not in waiting
            if is_due and not (copy.awaits_disk or _can_be_made_again(stages.usage, copy.manifest)):
                self.refused.add(version)
                stages.abandon(copy)

    def tidy(self, stages: Stages, needs: Needs, refused: Collection[str], now: float) -> None:
        """One earlier release stays for a rollback, if the next would still find its room ready.

        A copy that awaits the disk goes as soon as it is idle if its backing has been `refused`.
        """
        usage, spared = stages.usage, needs.spared
        if not (idle := [copy for copy in self._idle(usage, needs) if copy.version not in spared]):
            return
        superseded = _superseded(usage)
        going = [c for c in idle if c.version not in self._recalled and _has_any(c.manifest, superseded)]
        if going and usage.memory_bytes - _bytes(going[1:]) + _bytes(going[:1]) <= self._capacity_bytes:
            del going[0]
        idle_s = IDLE_S if usage.memory_bytes <= self._capacity_bytes else 0.0
        homeless = {copy for copy in idle if copy.awaits_disk and backing_of(copy.version) in refused}
        going += [c for c in idle if (now >= c.used_at + idle_s or c in homeless) and c not in going]
        going = self._free_to_go(going, "idle memory", usage, now)
        self._evictor.evict(Eviction([], going), needs)

    def _room_bytes(self, usage: DiskUsage) -> int:
        return self._capacity_bytes - self.locked_bytes() - usage.memory_bytes

    def _leaves_sources(self, usage: DiskUsage, copy: Copy) -> bool:
        """Whether nothing is lost with it: the disk can make it again, and custody protects that."""
        can_be_made = copy.version in usage.made_from and self._latent.would_remain(copy.version, usage)
        return not copy.precious or (can_be_made and backing_of(copy.version) not in usage.copies)

    def _free_to_go(self, copies: list[Copy], eviction: str, usage: DiskUsage, now: float) -> list[Copy]:
        """One that would leave nothing behind goes as a copy on the disk does. This asks about those."""
        last = {copy.version: copy.manifest for copy in copies if not self._leaves_sources(usage, copy)}
        unconfirmed = self._last_copies.unconfirmed(last, eviction, now, gives_way=True)
        return [copy for copy in copies if copy.version not in unconfirmed]

    def _idle(self, usage: DiskUsage, needs: Needs) -> list[Copy]:
        """The most recently used first."""
        copies = (c for v, c in usage.in_memory.items() if c.committed and v not in needs.ahead)
        idle = (copy for copy in copies if not self._evictor.has_lease(copy.version, needs))
        idle = (copy for copy in idle if copy.version not in self.kept)
        return sorted(idle, key=lambda copy: -copy.used_at)


def _delta_of(version: str, usage: DiskUsage, coming: Mapping[str, Manifest]) -> Manifest | None:
    held = usage.deltas.get(name := delta_name(version))
    return coming.get(name) or (held.manifest if held else None)


def _is_for_memory(version: str, usage: DiskUsage, coming: Mapping[str, Manifest]) -> bool:
    delta = _delta_of(version, usage, coming)
    return delta is not None and delta.in_memory


def _has_any(manifest: Manifest, digests: set[str]) -> bool:
    return any(file.digest in digests for file in manifest.files)


def _superseded(usage: DiskUsage) -> set[str]:
    rebuilt = filter(None, map(usage.copies.get, map(target_of, usage.deltas)))
    return _made_into_others(usage, (copy.manifest for copy in rebuilt if copy.stage is Stage.LISTED))


def _made_into_others(usage: DiskUsage, releases: Iterable[Manifest], coming: Iterable[Hop] = ()) -> set[str]:
    """The digests of the files from which those of these releases descend."""
    hops = chain(coming, *(delta.manifest.hops for delta in usage.deltas.values()))
    bases = {hop.target.digest: hop.bases for hop in hops}
    earlier: set[str] = set()
    for files in map(Manifest.distinct_files, releases):
        due = list(files)
        for digest in due:
            found = [base for base in bases.get(digest, ()) if base not in earlier and base not in files]
            earlier.update(found)
            due += found
    return earlier


def _can_be_made_again(usage: DiskUsage, manifest: Manifest) -> bool:
    deltas = [copy for copy in _sources_of(usage, manifest) if copy.is_delta]
    return 0 < len(deltas) <= MOST_DELTAS and _have_not_failed(deltas)


def _have_not_failed(sources: list[Copy]) -> bool:
    return not any(copy.has_failed for copy in sources)


def _can_be_source(copy: Copy) -> bool:
    """A backing cannot, since it goes with its own release."""
    return not (copy.in_memory or is_backing(copy.version))


def _sources_of(usage: DiskUsage, manifest: Manifest) -> list[Copy]:
    """The copies on the disk from which all its files can be made. None if any cannot.

    Each is leased whole, so one that has many of the files goes before one that has only the same licence.
    """
    made = ingredients(usage, manifest.files, lambda file: any(map(_can_be_source, file.holders)))
    unmade = (digest for digest in manifest.distinct_files() if digest not in made.hops)
    choices = [
        [
            c
            for file in usage.by_digest.get(digest, ())
            if file.whole
            for c in file.holders
            if _can_be_source(c)
        ]
        for digest in chain((base.entry.digest for base in made.bases), unmade)
    ]
    if not all(choices):
        return []
    sources, files_had = dict.fromkeys(made.deltas), Counter(chain(*choices))
    for holders in sorted(choices, key=len):
        if sources.keys().isdisjoint(holders):
            sources[max(holders, key=lambda copy: (copy.stage is Stage.LISTED, files_had[copy]))] = None
    return list(sources)


def _bytes(copies: Iterable[Copy]) -> int:
    return sum(copy.manifest.bytes for copy in copies)
