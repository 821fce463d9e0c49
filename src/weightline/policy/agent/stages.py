"""Takes each copy through its stages, from reserved to listed and back out, by ordering the disk work."""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from math import inf

from msgspec.structs import replace

from weightline.policy.agent import durable, layout
from weightline.policy.agent.actions import (
    ActionQueue,
    BeginFetch,
    EndJob,
    GiveRoom,
    Note,
    Offer,
    Remove,
    SteerFetch,
    Step,
    Unmap,
    Withdraw,
)
from weightline.policy.agent.disk_usage import Copy, DiskUsage, Eviction, HeldFile, Stage
from weightline.policy.agent.events import DiskDone, Fetched, Flushed, Tick
from weightline.policy.agent.health import DiskHealth
from weightline.policy.agent.recipes import ingredients
from weightline.policy.footprint import SMALL_FILE_BYTES, Footprint, stored_list_bytes
from weightline.records.machines import copy_folder
from weightline.records.manifests import Manifest, Share
from weightline.records.names import delta_name
from weightline.records.plans import FetchPlan
from weightline.records.reports import CopyWork, Phase

TAKE_OVER_RATIO = 2
"""A start takes shared files from another start's fetch that has over this many times as much left to do."""
LOAD_AFTER_S = 3.0
"""What a fetch could not make resident is hashed this long after its flush, once servers have loaded."""
MAX_EARLY_FILES = 256
"""A server that starts before the write-back has each file open while its private copy is made."""

Admit = Callable[[Copy, Collection[HeldFile]], None]
"""Gives files that are about to be fetched their place in memory, if there is room."""


class Stages:
    """Orders the disk jobs for each copy. `Store` decides which copies come and go; this carries that out."""

    def __init__(self, usage: DiskUsage, actions_due: ActionQueue, written_bytes: int = 0) -> None:
        self.usage = usage
        self.written_bytes = written_bytes
        self.removals: dict[int, str] = {}
        """By job: the name of the folder that it takes away, or "" if it only syncs."""
        self._actions_due = actions_due
        self._copies: dict[int, Copy] = {}
        self._watched: dict[int, dict[str, HeldFile]] = {}

    def reserve(self, copies: Mapping[Copy, Footprint], eviction: Eviction) -> None:
        """Orders the disk jobs that evict the victims and stage the new copies.

        Victims go first, except those with files that a new copy must link to before they go.
        """
        linked = self.usage.linked_by({copy.version: needs for copy, needs in copies.items()})
        late = [victim for victim in eviction.copies if not linked.isdisjoint(victim.shared)]
        self.evict(Eviction(eviction.leftovers, [victim for victim in eviction.copies if victim not in late]))
        last_steps = {}
        migrated = layout.UNFINISHED_BLOBS in self.usage.leftovers
        for copy, needs in copies.items():
            name = copy_folder(copy.version)
            resumed = name in self.usage.leftovers
            self.usage.add(copy, needs)
            self.written_bytes += copy.own.bytes if copy.in_memory else 0
            own = [entry for entry in copy.manifest.files if len(copy.files[entry.path].holders) == 1]
            links = {path: file.location()[1] for path, file in copy.files.items() if len(file.holders) > 1}
            early = {path: source for path, source in links.items() if copy.files[path] in linked}
            if resumed:
                trimming = durable.trim_leftover(copy.manifest, own, links if copy.resumed else {})
                self._remove(name, trimming, map(copy.files.__getitem__, early))
            watched = {source: copy.files[path] for path, source in early.items()}
            self._order(copy, durable.make_folder(copy.manifest, early, copy.in_memory), watched)
            # The other links are to files that an earlier one of these copies has yet to make.
            later = {path: source for path, source in links.items() if path not in early}
            last_steps[copy] = durable.make_files(copy.manifest, own, later, migrated)
        self.evict(Eviction([], late))
        for copy, steps in last_steps.items():
            self._order(copy, steps, {})

    def give_head_start(self, copy: Copy, needs: Footprint) -> None:
        """Reserves a copy whose victims may not go yet."""
        self.reserve({copy: needs}, Eviction([], []))
        self.usage.head_start, self.usage.short_bytes = (
            copy,
            self.usage.used_bytes - self.usage.capacity_bytes,
        )

    def give_room(self) -> None:
        """Call it once the victims of a head start have been evicted."""
        if (copy := self.usage.head_start) and copy.stage is Stage.FETCHING:
            self._actions_due.add(GiveRoom(copy.job))
        self.usage.head_start, self.usage.short_bytes = None, 0

    def evict(self, eviction: Eviction) -> None:
        for name in eviction.leftovers:
            self.usage.drop_leftover(name)
            self._remove(name, durable.remove_leftover(name), ())
        for copy in eviction.copies:
            name = copy_folder(copy.version)
            if copy.committed:
                self._actions_due.add(Note(f"evicting {copy.version}"))
            self.abandon(copy, is_evicted=True)
            self.usage.drop_leftover(name)
            self._remove(name, durable.remove_leftover(name), copy.shared)
        if eviction.leftovers or eviction.copies:
            self._remove("", [durable.SYNC_REMOVALS], ())

    def abandon(self, copy: Copy, is_evicted: bool = False) -> None:
        """Stops all work on it, and leaves its files in `staging` for a later fetch to check and keep."""
        offered = [file.entry.digest for file in copy.files.values() if file.whole]
        self.usage.abandon(copy)
        self.offer(offered)
        self.end_job(copy)
        self.unmap(file for file in copy.files.values() if not file.saved)
        name = copy_folder(copy.version)
        steps = [] if copy.staged else durable.uncommit(name, is_evicted)
        if copy.in_memory:
            self.usage.drop_leftover(name)
            steps = durable.remove_from_memory(name)
        elif copy is self.usage.head_start:
            # A leftover is booked in full, for which there is no room.
            self.usage.head_start, self.usage.short_bytes = None, 0
            self.usage.drop_leftover(name)
            steps = [*durable.remove_leftover(name), durable.SYNC_REMOVALS]
        steps += self._unlist(copy)
        if steps:
            self._remove(name, steps, copy.shared)

    def bequeath(self, copy: Copy, heir: Manifest) -> None:
        """Makes a listed copy the leftover of another with the same files, which takes no further room."""
        self.usage.abandon(copy)
        self.usage.rename_leftover(name := copy_folder(copy.version), heir)
        self.offer(file.digest for file in heir.files)
        self.unmap(file for file in copy.files.values() if not file.saved)
        self._remove(name, durable.bequeath(copy.version, heir) + self._unlist(copy), copy.shared)

    def move_to_disk(self, copy: Copy, backing: Copy, now: float) -> None:
        """Gives up a copy in memory for its listed backing, with no read and no further room."""
        heir = Copy(copy.manifest, copy.used_at, Stage.FLUSHING, resumed=True, is_moving=True)
        heir.folder, heir.checked_at, heir.load_at = copy.folder, backing.checked_at, now + LOAD_AFTER_S
        heir.compared, heir.outdated = copy.compared, copy.outdated
        self.unmap(copy.files.values())
        self.usage.abandon(copy)
        self.usage.drop_leftover(copy_folder(copy.version))
        self.usage.hand_over(backing, heir)
        self.offer(file.digest for file in heir.manifest.files)
        steps = durable.move_to_disk(backing.version, heir.manifest)
        heir.job = self._remove(layout.move_of(heir.version), steps, (f for f in heir.shared if f.saved))
        self._copies[heir.job] = heir

    def _unlist(self, gone: Copy) -> list[Step]:
        """Removes the chunk lists that no other copy needs."""
        listed = {file.entry.digest: None for file in gone.files.values() if stored_list_bytes(file.entry)}
        return [Remove(layout.chunk_list_path(d)) for d in listed if d not in self.usage.by_digest]

    def unmap(self, files: Iterable[HeldFile], uncache: bool = False) -> None:
        """Stops keeping these files in memory. Their proofs end, so they must be read again before a pin."""
        numbers = []
        for file in files:
            if self.usage.mapped.pop(file.mapping, None):
                numbers.append(file.mapping)
                if file.resident or uncache:
                    file.mark_read(-inf, file.stamp)
                file.mapping, file.resident = 0, False
        if numbers:
            self._actions_due.add(Unmap(tuple(numbers), uncache))

    def offer(self, digests: Iterable[str]) -> None:
        """Points peers at a whole file with each digest, or withdraws the digest if there is none."""
        found = {digest: self.usage.whole_file(digest) for digest in dict.fromkeys(digests)}
        if gone := tuple(digest for digest, file in found.items() if not file):
            self._actions_due.add(Withdraw(gone))
        if sources := tuple(file.source() for file in found.values() if file):
            self._actions_due.add(Offer(sources))

    def advance(
        self,
        awaited: Collection[str],
        plans: Mapping[str, FetchPlan],
        admit: Admit | None,
        now: float,
        waiting: Collection[str] = (),
    ) -> None:
        """Those that are `waiting` for their deltas stay reserved."""
        coming = self.usage.coming()
        for copy in sorted(coming, key=lambda c: (c.version not in awaited, c.stage is Stage.FETCHING)):
            steering = (_plan_for(copy, plans), copy.version in awaited)
            if copy.stage is Stage.FETCHING and _split_in(steering[0]) != _split_in(copy.steering[0]):
                self.end_job(copy)
            if copy.stage is Stage.RESERVED and not copy.job and copy.version not in waiting:
                copy.steering = steering
                self._fetch_or_flush(copy, coming, awaited, admit, now)
            elif copy.stage is Stage.FETCHING and steering != copy.steering:
                copy.steering = steering
                self._actions_due.add(SteerFetch(copy.job, *steering))

    def answered(self, job: int) -> Copy | None:
        """Forgets the job, and returns the copy that it was for unless that has been abandoned since."""
        self._watched.pop(job, None)
        self.removals.pop(job, None)
        copy = self._copies.pop(job, None)
        return copy if copy and self.usage.copies.get(copy.version) is copy else None

    def disk_done(self, done: DiskDone) -> Copy | None:
        """Returns the copy if this has listed it."""
        # Linking and unlinking move a file's change time. That alone is no reason to read it again.
        for path, file in self._watched.get(done.job, {}).items():
            if (before := done.before.get(path)) and (after := done.after.get(path)):
                file.note_relinking(before, before._replace(changed_ns=after.changed_ns, links=after.links))
        copy = self.answered(done.job)
        if copy is None or copy.job != done.job:
            return None
        copy.job = 0
        if copy.stage is not Stage.FLUSHING:
            return None
        copy.stage, copy.progress, copy.is_moving = Stage.LISTED, None, False
        self.offer(file.digest for file in copy.manifest.files)
        return copy

    def fetched(self, event: Fetched, now: float) -> None:
        if copy := self.answered(event.job):
            for entry in copy.targets:
                file = copy.files[entry.path]
                file.whole, file.resident = True, file.mapping in event.resident
                file.written_at, file.on_disk_at = copy.fetch_began_at, now if copy.in_memory else -inf
                file.mark_read(now, event.stamps.get(f"{copy.folder}/{entry.path}"))
            self.offer(entry.digest for entry in copy.targets)
            if delta := self.usage.deltas.get(delta_name(copy.version)):
                delta.has_failed |= event.downloaded
            copy.checked_at, copy.spare_memory_bytes = now, event.spare_memory_bytes
            self.end_job(copy)

    def flushed(self, event: Flushed, now: float) -> None:
        if copy := self.answered(event.job):
            self._actions_due.add(EndJob(event.job))
            self._order(copy, durable.commit(copy.version), {})
            copy.folder, copy.advanced_at = layout.copy_path(copy.version), now
            copy.load_at = now + LOAD_AFTER_S

    def progressed(self, tick: Tick, now: float) -> None:
        for job in (job for job in (*tick.fetches, *tick.done_bytes) if job in self._copies):
            if (copy := self._copies[job]).stage is Stage.FETCHING:
                copy.progress = tick.fetches.get(job, copy.progress)
                copy.found_bytes = tick.found_bytes.get(job, copy.found_bytes)
            elif (done := tick.done_bytes.get(job)) and now - copy.checked_at >= 1:
                # A flush that ends within a second is not worth showing as a phase.
                work = CopyWork(copy.version, Phase.VERIFYING, done, copy.manifest.bytes)
                if work != copy.progress:
                    copy.progress, copy.advanced_at = work, now

    def end_job(self, copy: Copy) -> None:
        flushing = copy.stage is Stage.FLUSHING and copy.staged
        if flushing or copy.stage is Stage.FETCHING:
            self._actions_due.add(EndJob(copy.job))
            self.written_bytes += 0 if copy.in_memory else max(0, _bytes_filled(copy) - copy.found_bytes)
            copy.found_bytes = 0
            self.unmap(file for file in (copy.files[entry.path] for entry in copy.targets) if not file.whole)
            self._copies.pop(copy.job, None)
            copy.stage, copy.job, copy.targets, copy.progress = Stage.RESERVED, 0, (), None

    def work(self, health: DiskHealth) -> Iterator[CopyWork]:
        coming = self.usage.coming()
        for copy in coming:
            if copy.stage is Stage.FETCHING and copy.progress:
                yield copy.progress
                continue
            total = copy.manifest.bytes
            if copy.stage is Stage.FLUSHING:
                shown = copy.progress or CopyWork(copy.version, Phase.FETCHING, total, total)
                reason = health.reason("save the copy", copy.advanced_at)
                yield CopyWork(copy.version, shown.phase, shown.done_bytes, total, reason=reason)
                continue
            done = sum(file.entry.bytes for file in copy.files.values() if file.whole)
            if copy.stage is Stage.FETCHING:
                yield CopyWork(copy.version, Phase.FETCHING, done, total)
            elif copy.job:
                reason = health.reason("make room for the copy", copy.advanced_at)
                yield CopyWork(copy.version, Phase.FETCHING, done, total, reason=reason)
            elif shared := next((rival.progress for rival in _rivals(copy, coming) if rival.progress), None):
                done += (total - done) * shared.done_bytes // max(1, shared.total_bytes)
                yield CopyWork(copy.version, Phase.WAITING, done, total, reason=shared.reason)
            else:
                yield CopyWork(copy.version, Phase.WAITING, done, total)

    def _fetch_or_flush(
        self, copy: Copy, coming: list[Copy], awaited: Collection[str], admit: Admit | None, now: float
    ) -> None:
        missing = [entry for entry in copy.manifest.files if not copy.files[entry.path].whole]
        short_bytes = self.usage.short_bytes if copy is self.usage.head_start else 0
        if short_bytes and not missing:
            return
        if not missing:
            copy.stage, copy.job, copy.advanced_at = Stage.FLUSHING, self._actions_due.new_job(), now
            self._copies[copy.job] = copy
            if copy.in_memory:
                self._actions_due.add(durable.flush_record(copy.job, copy.version))
                return
            inherited = copy.exposed
            copy.early = not inherited and _may_pin_early(copy)
            copy.exposed |= copy.early
            self._actions_due.add(durable.flush(copy.job, copy.manifest, read_back=inherited))
            return
        # A large file is downloaded by one fetch at a time. It goes to a start that would be done far sooner.
        taken: set[str] = set()
        for rival in _rivals(copy, coming):
            own, theirs = sum(entry.bytes for entry in missing), _bytes_left(rival)
            # Every machine settles a tie alike, or two versions' trees would wait for each other in a circle.
            wins_tie = copy.version < rival.version and own <= TAKE_OVER_RATIO * theirs
            if copy.version in awaited and (
                theirs > TAKE_OVER_RATIO * own or wins_tie or rival.version not in awaited
            ):
                self.end_job(rival)
            else:
                taken.update(entry.digest for entry in rival.targets if entry.bytes > SMALL_FILE_BYTES)
        if (targets := tuple(e for e in missing if e.digest not in taken)) and not (short_bytes and taken):
            copy.stage, copy.job, copy.targets = Stage.FETCHING, self._actions_due.new_job(), targets
            self._copies[copy.job], copy.fetch_began_at = copy, now
            twins = map(self.usage.whole_file, dict.fromkeys(entry.digest for entry in targets))
            local = tuple(file.source() for file in twins if file)
            files = {entry.path: copy.files[entry.path] for entry in targets}
            if admit and not copy.is_delta:
                admit(copy, files.values())
            mappings = {path: file.mapping for path, file in files.items() if file.mapping}
            split = _split_in(copy.steering[0])
            manifest = replace(copy.manifest, shares=split) if split else copy.manifest
            recipe = ingredients(self.usage, targets).recipe if self.usage.deltas else None
            steering = copy.steering
            order = BeginFetch(copy.job, manifest, copy.folder, targets, local, *steering, mappings, recipe)
            self._actions_due.add(replace(order, short_bytes=short_bytes))

    def _order(self, copy: Copy, steps: list[Step], watched: dict[str, HeldFile]) -> None:
        copy.job = self._on_disk(steps, watched, layout.staged_path(copy.version))
        self._copies[copy.job] = copy

    def _remove(self, name: str, steps: list[Step], unlinked: Iterable[HeldFile]) -> int:
        watched = {file.location()[1]: file for file in unlinked if file.holders}
        self.removals[job := self._on_disk(steps, watched, None)] = name
        return job

    def _on_disk(self, steps: list[Step], watched: dict[str, HeldFile], folder: str | None) -> int:
        watched = {path: file for path, file in watched.items() if file.stamp or file.whole}
        job = self._actions_due.on_disk(steps, tuple(watched), folder, frees=folder is None)
        self._watched[job] = watched
        return job


def _split_in(plan: FetchPlan | None) -> tuple[Share, ...]:
    return plan.split if plan else ()


def _plan_for(copy: Copy, plans: Mapping[str, FetchPlan]) -> FetchPlan | None:
    plan = plans.get(copy.version, copy.steering[0])
    names = (share.name for share in copy.manifest.shares or _split_in(plan))
    shares = {name: plans[name] for name in names if name in plans}
    return replace(plan, shares=shares) if plan and shares else plan


def _may_pin_early(copy: Copy) -> bool:
    """Whether a copy may be pinned before its flush has ended.

    It may not share a file with another unsynced copy, since one failed write would fail both.
    """
    return (
        copy.spare_memory_bytes > 0
        and len(copy.files) <= MAX_EARLY_FILES
        and all(len(file.holders) == 1 or file.saved for file in copy.shared)
    )


def _rivals(copy: Copy, others: Iterable[Copy]) -> list[Copy]:
    """The other copies that are fetching a large file that this copy lacks."""
    lacking = {
        f.entry.digest for f in copy.files.values() if not f.whole and f.entry.bytes > SMALL_FILE_BYTES
    }
    return [other for other in others if any(e.digest in lacking for e in other.targets)] if lacking else []


def _bytes_filled(copy: Copy) -> int:
    is_done = all(copy.files[entry.path].whole for entry in copy.targets)
    return sum(entry.bytes for entry in copy.targets) - (0 if is_done else _bytes_left(copy))


def _bytes_left(copy: Copy) -> int:
    asked = sum(entry.bytes for entry in copy.targets)
    work = copy.progress
    return min(asked, work.total_bytes - work.done_bytes) if work and work.phase is Phase.FETCHING else asked
