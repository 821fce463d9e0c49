"""Which copies to get and repair, and what to do when the disk fails them."""

from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from enum import Enum, auto
from itertools import chain
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from weightline.policy.agent import line
from weightline.policy.agent.actions import ActionQueue, Note, ScanDisk, Withdraw
from weightline.policy.agent.backings import Backings
from weightline.policy.agent.damage import KnownDamage
from weightline.policy.agent.disk_usage import Copy, DiskUsage, Eviction, HeldFile, Stage
from weightline.policy.agent.events import (
    Confirming,
    DiskDone,
    DiskScanned,
    Failed,
    Fetched,
    Flushed,
    LookedElsewhere,
    Tick,
)
from weightline.policy.agent.eviction import CRAMPED_S, Evictor
from weightline.policy.agent.health import DiskHealth
from weightline.policy.agent.in_memory import InMemory
from weightline.policy.agent.last_copies import LastCopies
from weightline.policy.agent.latent import LatentVersions
from weightline.policy.agent.layout import backed_by, backing_of, is_backing, version_in
from weightline.policy.agent.leases import Leases
from weightline.policy.agent.needs import Needs
from weightline.policy.agent.pins import Pin
from weightline.policy.agent.rebuilds import Rebuilds
from weightline.policy.agent.recovery import recover
from weightline.policy.agent.reserve import Reserve
from weightline.policy.agent.stages import Admit, Stages
from weightline.policy.footprint import Footprint, Room, footprint, overhead, total_of
from weightline.records.machines import copy_folder
from weightline.records.manifests import Manifest
from weightline.records.names import is_delta, version_of
from weightline.records.orders import Orders
from weightline.records.pods import AWAITS_REPAIR
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase
from weightline.records.starts import BEHIND_STANDBYS
from weightline.records.units import format_bytes
from weightline.records.versions import Archived, named_in

GUIDANCE_WAIT_S = 8.0
"""If no guidance has come this long after the orders that need it, the agent goes on without it."""
SLOW_FLUSH_S = 1.0
RETRY_FETCH_S = 30.0
RETRY_SURVEY_S = 5.0
RETRY_REMOVAL_S = 600.0
LEAST_HEAD_START = 0.02
"""A fetch begins ahead of its victims' checks if this share of it fits into the free space."""
BEARABLE_S = 0.4
"""A start takes no memory to be spared a shorter wait for its victims."""
MAX_DISK_FAILURES = 4
"""A version fails at this many disk errors. Earlier ones may be down to a file that vanished."""


class Condition(Enum):
    SURVEYING = auto()
    SOUND = auto()
    BROKEN = auto()
    """The directory cannot even be listed."""


class Setback(NamedTuple):
    work: CopyWork
    retry_at: float


@dataclass(slots=True)
class _Attempt:
    """What has been learnt while trying to get one version. It outlasts the copies that fail."""

    manifest: Manifest
    needs: Footprint
    disk_failures: int = 0
    lack: Room | None = None
    """What the file system was short of at the last write, although the agent was within its cap."""
    freed: Room = field(default_factory=Room)
    awaited_since: float = inf
    has_failed: bool = False
    had_head_start: bool = False
    failed_in_memory: bool = False


class Store:
    """Decides what the disk holds. `Evictor` makes room, `Stages` orders work and `DiskUsage` counts."""

    def __init__(self, capacity_bytes: int, actions_due: ActionQueue, memory_bytes: int = 0) -> None:
        self.condition = Condition.SURVEYING
        self.health = DiskHealth()
        self.leases = Leases()
        self.last_copies = LastCopies(self.leases, actions_due)
        self.damage = KnownDamage(actions_due)
        self.rebuilds = Rebuilds(actions_due)
        self.failures: dict[str, Reason] = {}
        """Versions that cannot be had. The caller rejects the pins that wait for them, and clears this."""
        self.refusals: dict[str, Reason] = {}
        """By pin id, the pins whose versions do not fit together. The caller rejects them and clears this."""
        self.damaged_files = 0
        self.fetch_bytes_per_s = 0.0
        """The best that a fetch has reached."""
        self.error = ""
        """Why the disk last could not be listed, unless it is only full."""
        self._actions_due = actions_due
        self._stages = Stages(DiskUsage(capacity_bytes), actions_due)
        self._attempts: dict[str, _Attempt] = {}
        self._repairs: dict[str, Manifest] = {}
        self._setbacks: dict[str, Setback] = {}
        self._held_up: dict[str, CopyWork] = {}
        """Versions whose room waits for an answer from the origin that is overdue."""
        self._survey_job = self._tidy_job = self._stray_bytes = 0
        self._survey_failure = (Reason(Code.DISK_ERROR, ""), -inf)
        self.evictor = Evictor(lambda: self._stages, self.leases, self.last_copies, self._drop_repairs)
        self.reserve = Reserve(self.leases, self.last_copies, self.evictor)
        self.latent = LatentVersions()
        self.in_memory = InMemory(self.evictor, self.last_copies, self.latent, memory_bytes)
        self._backings = Backings(self.evictor)

    @property
    def written_bytes(self) -> int:
        return self._stages.written_bytes

    @property
    def usage(self) -> DiskUsage:
        return self._stages.usage

    def listed(self, version: str) -> Copy | None:
        copy = self.usage.copies.get(version)
        return copy if copy and copy.stage is Stage.LISTED and self.condition is Condition.SOUND else None

    def listed_copies(self, or_moving: bool = False) -> list[Copy]:
        copies, listed = self.usage.copies.values() if self.condition is Condition.SOUND else (), Stage.LISTED
        return [c for c in copies if (c.stage is listed or (or_moving and c.is_moving)) and not c.is_delta]

    def listed_deltas(self) -> tuple[str, ...]:
        return tuple(sorted(name for name in self.usage.deltas if self.listed(name) and not is_backing(name)))

    def identities(self, version: str) -> dict[str, str]:
        """Of its copies of the version and of its parts."""
        held = (copy.manifest for copy in self.usage.copies.values() if not copy.is_delta)
        return {
            m.version: Archived.of(m).identity for m in held if m.files and version_of(m.version) == version
        }

    def pinnable(self, version: str) -> Copy | None:
        """A listed copy, or one that may be pinned early and whose folder is not being renamed."""
        copy = self.usage.copies.get(version)
        early = copy and copy.early and copy.stage is Stage.FLUSHING and copy.staged
        return copy if early else self.listed(version)

    def is_unsynced(self, version: str) -> bool:
        """Whether servers may be reading a copy that is not yet listed, and in which no fault is known."""
        copy = self.usage.copies.get(version)
        return copy is not None and copy.exposed and not copy.committed

    def in_write_back(self, pinned: Collection[str], now: float) -> tuple[str, ...]:
        """Leaves out those that will soon be listed, since each would cost a commit."""
        flushing = (copy for copy in self.usage.coming() if copy.stage is Stage.FLUSHING or copy.exposed)
        slow = (c.version for c in flushing if now >= c.checked_at + SLOW_FLUSH_S and not c.is_delta)
        return tuple(sorted({*slow, *filter(self.is_unsynced, pinned)}))

    def may_be_sound(self, version: str) -> bool:
        return version not in self.damage.versions and (
            self.condition is Condition.SURVEYING or self.is_unsynced(version) or bool(self.listed(version))
        )

    def unmap(self, files: Iterable[HeldFile], uncache: bool = False) -> None:
        self._stages.unmap(files, uncache)

    def work(self) -> Iterator[CopyWork]:
        setbacks = (setback.work for setback in self._setbacks.values())
        going_on = (work for work in self._stages.work(self.health) if work.version not in self._held_up)
        if early := self.usage.head_start:
            going_on = (replace(work, head_start=work.version == early.version) for work in going_on)
        return self.rebuilds.shown([*going_on, *setbacks, *self._held_up.values()])

    def survey(self) -> None:
        """Drops the account of the store, which is rebuilt from a listing of the disk."""
        if self.usage.by_digest:
            self._actions_due.add(Withdraw(tuple(self.usage.by_digest)))
        for copy in self.usage.copies.values():
            self._stages.end_job(copy)
        self.unmap(list(self.usage.mapped.values()))
        empty = DiskUsage(self.usage.capacity_bytes, self.usage.unit_bytes)
        self._stages = Stages(empty, self._actions_due, self.written_bytes)
        self.condition, self._survey_job, self._tidy_job = Condition.SURVEYING, self._actions_due.new_job(), 0
        self._actions_due.add(ScanDisk(self._survey_job))

    def surveyed(self, survey: DiskScanned, pinned: Collection[str], now: float) -> None:
        if survey.job == self._survey_job:
            kept = self.in_memory.kept
            found = recover(survey, self.usage.capacity_bytes, pinned, now, self.damage.versions, kept)
            usage, steps, self._stray_bytes, repairs, damaged, self.in_memory.lost = found
            self.damage.surveyed(damaged)
            self.in_memory.surveyed(usage)
            if usage.unit_bytes != self.usage.unit_bytes:
                self._attempts.clear()
            self._stages = Stages(usage, self._actions_due, self.written_bytes)
            self._repairs = {v: m for v, m in (repairs | self._repairs).items() if v not in usage.copies}
            self._tidy_job = self._actions_due.on_disk(steps)
            self._stages.offer(usage.by_digest)

    def disk_done(self, done: DiskDone) -> None:
        if done.job == self._tidy_job:
            self.usage.used_bytes -= self._stray_bytes
            self.condition = Condition.SOUND
        elif copy := self._stages.disk_done(done):
            self._repairs.pop(copy.version, None)
            self._attempts.pop(copy.version, None)

    def fetched(self, event: Fetched, now: float) -> None:
        self._stages.fetched(event, now)

    def flushed(self, event: Flushed, now: float) -> None:
        self._stages.flushed(event, now)

    def progressed(self, tick: Tick, now: float) -> None:
        self.health.hear(tick, now)
        rates = (w.bytes_per_s for w in tick.fetches.values() if w.detail and not is_delta(w.version))
        self.fetch_bytes_per_s = max([self.fetch_bytes_per_s, *rates])
        self._stages.progressed(tick, now)

    def failed(self, event: Failed, now: float) -> None:
        if event.job == self._survey_job:
            self.condition, self._survey_failure = Condition.BROKEN, (event.reason, now)
            self.error = event.reason.message if event.reason.code is Code.DISK_ERROR else ""
            self.evictor.stuck.clear()  # Their removals failed with the whole disk.
        elif event.job == self._tidy_job:
            # The account still includes whatever was not removed.
            self.condition = Condition.SOUND
        elif (name := self._stages.removals.get(event.job)) is not None:
            # Space was promised that did not come free, so the account is no longer true.
            self.evictor.stuck[name] = now + RETRY_REMOVAL_S
            for copy in self.usage.copies.values():
                if copy.stage is Stage.RESERVED:
                    if copy.resumed and event.reason.code is Code.DISK_ERROR:
                        # The files that it was to link to may be rotten, so the next try keeps its own.
                        attempt = self._attempt(copy.manifest)
                        attempt.needs = Footprint(attempt.needs.total, {})
                    if event.reason.code is Code.NO_DISK_SPACE and copy_folder(copy.version) == name:
                        # An overlay has to copy the files that are moved aside for a repair.
                        lack = copy.room.minus(event.available or Room())
                        self._attempt(copy.manifest).lack = Room(max(1, lack.bytes))
                    self._count_disk_failure(copy.manifest, event.reason, now)
            self.evictor.cramped_until = now + CRAMPED_S
            self.survey()
        elif (unlucky := self._stages.answered(event.job)) and not unlucky.committed:
            self._copy_failed(unlucky, event, now)

    def looked_elsewhere(self, news: LookedElsewhere | Confirming, now: float) -> None:
        self.last_copies.hear(news, now)
        if isinstance(news, LookedElsewhere) and news.lost and news.saved:
            name = copy_folder(news.version)
            if name in self.usage.leftovers and name not in self.usage.remains:
                # Its record was lost. If its files are right, it is listed again and can be rescued.
                self._repairs[news.version] = news.saved

    def remains(self) -> tuple[str, ...]:
        """The versions that may have good files here, but no listed copy."""
        listed = Stage.LISTED
        copies = [
            copy for copy in self.usage.copies.values() if copy.stage is not listed and not copy.is_delta
        ]
        unlisted = (
            copy for copy in copies if (copy.stage is Stage.WITHDRAWN or copy.resumed) and not copy.is_moving
        )
        leftovers = self.usage.at_stake(Eviction(list(self.usage.leftovers), []))
        return tuple(sorted({*(copy.version for copy in unlisted), *leftovers}))

    def intact(self, pinned: Collection[str]) -> tuple[str, ...]:
        """As in `Inventory`."""
        copies = (
            c for c in map(self.usage.copies.get, pinned) if c and c.stage is Stage.WITHDRAWN and c.files
        )
        whole = (copy.version for copy in copies if all(file.whole for file in copy.files.values()))
        return tuple(sorted(version for version in whole if version not in self.damage.versions))

    def begun(self) -> tuple[str, ...]:
        """The versions of the leftovers that have no good file."""
        usage = self.usage
        versions = [each.manifest.version for each in usage.remains.values() if not each.precious]
        versions += [version_in(name) for name in usage.leftovers if is_delta(name) and name.isprintable()]
        return tuple(sorted({*map(backed_by, versions)} - usage.copies.keys()))

    def offer(self, files: Collection[HeldFile]) -> None:
        self._stages.offer(file.entry.digest for file in files)

    def damaged(self, file: HeldFile) -> None:
        """Withdraws every copy that has this file. Each is rebuilt with a new file once it is unpinned."""
        file.whole = file.shareable = False
        file.mark_read(-inf, None)
        self.damaged_files += 1
        self.offer([file])
        self.unmap([file])
        for copy, path in list(file.holders.items()):
            self.condemn(copy, f"{path} does not match its checksum")

    def condemn(self, copy: Copy, fault: str) -> None:
        """Withdraws a copy that would give a server wrong bytes, unlike one with a stray file."""
        if self.usage.copies.get(copy.version) is copy and (copy.committed or copy.exposed):
            self.damage.add(copy.version)
        self.withdraw(copy, fault)

    def withdraw(self, copy: Copy, fault: str) -> None:
        """Takes a faulty copy out of use.

        If a server may be reading it, it stays as it is until it is unpinned. Any other is abandoned.
        """
        if copy.stage is Stage.WITHDRAWN or self.usage.copies.get(copy.version) is not copy:
            return
        if not (copy.committed or copy.exposed):
            self._stages.abandon(copy)
            return
        unsaved = [file for file in copy.files.values() if not file.saved]
        self._stages.end_job(copy)
        copy.stage, copy.fault, copy.job = Stage.WITHDRAWN, fault, 0
        self._actions_due.add(Note(f"withdrew the copy of {copy.version}: {fault}", alarming=True))
        self._distrust(unsaved, fault)

    def _distrust(self, unsaved: Collection[HeldFile], fault: str) -> None:
        """Withdraws the copies that have these files, whose flush did not finish.

        The page cache may hold bytes of them that the disk lacks.
        """
        for file in unsaved:
            file.whole = file.shareable = False
        self.offer(unsaved)
        self.unmap(unsaved)
        for holder in {holder: None for file in unsaved for holder in file.holders}:
            self.withdraw(holder, fault)

    def advance(self, needs: Needs, now: float, admit: Admit | None = None) -> None:
        self.last_copies.expire(now)
        self.last_copies.warmed = needs.wants.warmed
        self._held_up = {}
        if self.condition is Condition.BROKEN:
            reason, failed_at = self._survey_failure
            self.failures |= dict.fromkeys(needs.awaited, reason)
            for manifest in needs.ahead.values():
                self._fail(manifest, reason, now + RETRY_FETCH_S)
            if now >= failed_at + RETRY_SURVEY_S:
                self.survey()
        elif self.condition is Condition.SOUND:
            self._review(needs)
            needs = self._use_memory(needs, now)
            self._reserve_all(needs, now)
            self.evictor.shrink(needs, now)
            self.evictor.discard_purged(needs, now)
            self.reserve.advance(self.usage, needs, now)
            self._trace_sources()
            self.last_copies.settle()
            self.rebuilds.advance(needs, self._stages, self._setbacks, now)
            self.in_memory.confirm(self._stages, self.rebuilds.waiting)
            self._stages.advance(needs.hurried, needs.plans, admit, now, self.rebuilds.waiting)

    def _use_memory(self, needs: Needs, now: float) -> Needs:
        """Gives the needs with the leases of the releases in memory."""
        memory = self.in_memory
        if not (needs.rebuilds or self.usage.deltas or self.usage.in_memory or memory.kept or memory.lost):
            self.evictor.beneath_leased.clear()
            return needs
        self.in_memory.trace(self.usage)
        self._trace_sources()
        baseless = self.in_memory.baseless(self.leases.orders, now)
        for version in self.usage.awaiting_disk():
            if not self.listed(version) and backing_of(version) not in self.usage.copies:
                self._repairs.pop(backing_of(version), None)
        self._repairs |= {m.version: m for m in self._backings.review(self._stages, needs, baseless, now)}
        wanted = {**needs.awaited, **needs.ahead, **self._repairs}
        memory.refused &= wanted.keys()
        memory.crowded &= wanted.keys()
        for manifest in wanted.values():
            memory.place(manifest, self._stages, needs, now)
        lost, memory.lost = memory.lost, []
        for manifest in lost:
            version = manifest.version
            if memory.place(manifest, self._stages, needs, now):
                self._repairs[version] = manifest
            elif memory.owes(manifest, self.usage):
                self._repairs[version] = manifest
                # It may take its base's room only if the origin has it.
                memory.lost += [manifest] * len(
                    self.last_copies.unconfirmed({version: manifest}, version, now)
                )
        memory.tidy(self._stages, needs, self._setbacks, now)
        needs = needs._replace(sources=memory.sources(self.usage, needs, now))
        self._trace_sources()
        return needs

    def _drop_repairs(self, evicted: str) -> None:
        self._repairs.pop(evicted, None)
        if self.usage.is_write_behind(backing_of(evicted)):
            self._repairs.pop(backing_of(evicted), None)

    def _trace_sources(self) -> None:
        latent = self.latent.review(self.usage, self.leases.orders.broken)
        self.usage.made_from = latent | self.in_memory.on_disk(self.usage)

    def obey(self, orders: Orders, now: float) -> None:
        before = self.leases.orders
        self.leases.obey(orders, now)
        if (after := self.leases.orders) is not before:
            news = {*after.purged} - {*before.purged} | {*after.broken} - {*before.broken}
            self.last_copies.ask_anew(sorted(news))

    def give_way(self, needs: Needs, now: float) -> None:
        """Keeps within the cap, and does nothing else."""
        self.last_copies.expire(now)
        if self.condition is Condition.SOUND:
            self.evictor.shrink(self._use_memory(needs, now), now)

    def _copy_failed(self, copy: Copy, event: Failed, now: float) -> None:
        """Handles a failed job of a copy.

        The next `advance` tries again from what is staged, unless the version has failed for good.
        """
        attempt = self._attempt(copy.manifest)
        others = [file for file in copy.shared if len(file.holders) > 1]
        needed = copy.room.minus(total_of(file.room for file in others))
        linking = copy.stage is Stage.RESERVED and bool(others)
        unsaved = [file for file in others if copy.stage is Stage.FLUSHING and not file.saved]
        self.withdraw(copy, event.reason.message)
        self._distrust(unsaved, event.reason.message)
        if copy.in_memory and event.reason.code in (Code.NO_DISK_SPACE, Code.DISK_ERROR):
            memory = self.in_memory
            if copy.awaits_disk:
                attempt.failed_in_memory, attempt.had_head_start = True, False
            (memory.refused if copy.version in memory.crowded else memory.crowded).add(copy.version)
        elif event.reason.code is Code.NO_DISK_SPACE:
            lack = needed.minus(event.available or needed)
            if not lack.fits_in(Room()):
                attempt.lack = lack
            elif not needed.fits_in(attempt.freed):
                # The file system does not say what it lacks, as under a quota. Free twice as much each time.
                attempt.lack = Room(max(1, attempt.freed.bytes))
            else:
                self._fail(copy.manifest, event.reason, now + RETRY_FETCH_S)
        elif event.reason.code is Code.DISK_ERROR:
            if linking:
                # A link can fail for many reasons, so the next try copies the files instead.
                attempt.needs = Footprint(attempt.needs.total, {})
            self._count_disk_failure(copy.manifest, event.reason, now)
        else:
            if event.reason.code is Code.ORIGIN_CHANGED:
                named = named_in(event.reason, copy.manifest.files) or copy.manifest.files
                self.last_copies.found_lost((file.sha256 for file in named), now)
            self._fail(copy.manifest, event.reason, now + RETRY_FETCH_S)

    def _count_disk_failure(self, manifest: Manifest, reason: Reason, now: float) -> None:
        attempt = self._attempt(manifest)
        attempt.disk_failures += 1
        if attempt.disk_failures >= MAX_DISK_FAILURES:
            self._fail(manifest, reason, now + RETRY_FETCH_S)

    def _review(self, needs: Needs) -> None:
        """Compares copies with their saved manifests, and lets go of those that nobody wants any more."""
        known = {**needs.ahead, **needs.awaited, **needs.saved}
        copies, listed = self.usage.copies.items(), Stage.LISTED
        for version, copy in [each for each in copies if each[1].stage is not listed or each[0] in known]:
            saved, foreign = known.get(version), False
            if saved and saved is not copy.compared:
                copy.compared, foreign = saved, not saved.same_bytes(copy.manifest)
                copy.outdated |= (saved.files, saved.folders) != (copy.manifest.files, copy.manifest.folders)
            if foreign:
                self.condemn(copy, "it has other files than the saved version, as from another cluster")
            if self.usage.copies.get(version) is not copy:
                continue
            if copy.stage is Stage.WITHDRAWN:
                if version not in needs.pinned and (manifest := copy.compared or copy.manifest).files:
                    self._repairs[version] = manifest
                elif version not in needs.pinned:
                    self._stages.abandon(copy)
            elif not copy.committed:
                wanted = version in needs.awaited or version in needs.ahead or version in self._repairs
                if not (wanted or copy.exposed or copy.stage is Stage.FLUSHING):
                    self._stages.abandon(copy)

    def _reserve_all(self, needs: Needs, now: float) -> None:
        background = {v: m for v, m in {**self._repairs, **needs.ahead}.items() if v not in needs.awaited}
        wanted = {**needs.awaited, **background}
        self._attempts = {version: a for version, a in self._attempts.items() if version in wanted}
        self.evictor.stuck = {name: until for name, until in self.evictor.stuck.items() if now < until}
        self._setbacks = {v: s for v, s in self._setbacks.items() if now < s.retry_at and v in background}
        # All at once, since those that share a damaged file can be repaired in its place only together.
        for version, manifest in wanted.items():
            if version in self._stages.usage.copies and version not in needs.pinned:
                self._clear_way(manifest, needs, now)
        if early := self.usage.head_start:
            self._follow_head_start(early, needs, now)
        pins = needs.pins or [Pin(version, None, (version,)) for version in needs.awaited]
        for pin in chain(pins, self._in_background(background, needs, now)):
            manifests = [wanted[version] for version in pin.versions]
            if all(self._clear_way(manifest, needs, now) for manifest in manifests):
                lacking = [manifest for manifest in manifests if manifest.version not in self.usage.copies]
                if lacking and self._setbacks.keys().isdisjoint(pin.versions) and not self.usage.head_start:
                    self._reserve(pin, [self._attempt(manifest) for manifest in lacking], needs, now)

    def _in_background(self, background: Mapping[str, Manifest], needs: Needs, now: float) -> Iterator[Pin]:
        """Leaves out the small versions whose turn has not come. The caller reserves each before the next."""
        copies = self.usage.copies
        places = line.places_ahead(filter(None, map(copies.get, background)), needs.has_line, now)
        for version, manifest in background.items():
            needs_place = not (version in copies or version in self._repairs)
            needs_place = needs_place and manifest.bytes <= line.SMALL_BYTES
            if places > 0 or not needs_place:
                yield Pin(version, None, (version,))
                places -= needs_place and version in copies

    def _clear_way(self, manifest: Manifest, needs: Needs, now: float) -> bool:
        """Abandons a copy that must be rebuilt. Returns False if that would change what a server reads."""
        copy = self.usage.copies.get(manifest.version)
        if copy is None or not copy.committed:
            return True
        if copy.version not in needs.pinned:
            if copy.stage is Stage.WITHDRAWN or (copy.outdated and copy.version in needs.awaited):
                self._stages.abandon(copy)
                self._repairs[copy.version] = manifest
        elif copy.stage is Stage.WITHDRAWN and copy.version in needs.displacing:
            self._await_standbys(manifest)
            return False
        elif copy.stage is Stage.WITHDRAWN:
            message = (
                f"the copy of {copy.version} is damaged ({copy.fault}); it is repaired once its servers stop"
            )
            self._fail(manifest, Reason(Code.DISK_ERROR, message, AWAITS_REPAIR), now)
            return False
        return True

    def _await_standbys(self, manifest: Manifest) -> None:
        work = CopyWork(manifest.version, Phase.WAITING, 0, manifest.bytes, reason=BEHIND_STANDBYS)
        self._held_up[manifest.version] = work

    def _reserve(self, pin: Pin, attempts: list[_Attempt], needs: Needs, now: float) -> None:
        rebuild = needs.rebuilds.get(first := pin.versions[0])
        urgent = first in needs.awaited or is_delta(first) or bool(rebuild and rebuild.for_others)
        is_behind = self.usage.is_write_behind(first)
        if is_behind and not needs.awaited.keys() <= self.usage.copies.keys():
            return  # It would take the room that is being made for a start.
        for attempt in attempts:
            attempt.awaited_since = min(attempt.awaited_since, now) if urgent else inf
        kin = self.usage.damaged_alike([attempt.manifest.version for attempt in attempts])
        group = {attempt.manifest.version: attempt for attempt in (*attempts, *map(self._attempt, kin))}
        newcomers = self.usage.resuming({version: attempt.needs for version, attempt in group.items()})
        lack = next((attempt.lack for attempt in attempts if attempt.lack), None)
        keep_free = self.reserve.bytes if first in needs.wants.guessed and not urgent else 0
        if eviction := self.evictor.plan(newcomers, needs, urgent, lack, now, keep_free):
            if is_behind and not self.usage.at_stake(eviction).keys().isdisjoint(self.last_copies.failed()):
                return  # They are asked about again once that has been forgotten.
            if self._await_victims(eviction, newcomers, attempts, needs, now):
                may_begin = self._merits_head_start(attempt := attempts[0], newcomers, needs)
                if urgent and not kin and self._merits_memory(attempts, eviction, may_begin, needs, now):
                    self.in_memory.take([attempt.manifest for attempt in attempts], self._stages, now)
                    self._held_up = {v: work for v, work in self._held_up.items() if v not in newcomers}
                elif may_begin:
                    attempt.had_head_start = True
                    copy = Copy(attempt.manifest, now, advanced_at=now)
                    self._stages.give_head_start(copy, newcomers[copy.version])
            elif needs.guided or not (eviction.copies or self.usage.at_stake(eviction)):
                freed = total_of(copy.room for copy in eviction.copies if lack)
                for attempt in attempts:
                    attempt.lack, attempt.freed = None, attempt.freed.plus(freed)
                eviction = self.evictor.release(eviction, needs)
                self.reserve.review_at = now if eviction.copies else self.reserve.review_at
                self._repairs |= {manifest.version: manifest for manifest in kin}
                copies = {
                    Copy(group[v].manifest, now, advanced_at=now): room for v, room in newcomers.items()
                }
                self._stages.reserve(copies, eviction)
            return
        if urgent and self.last_copies.forget_losses(before=attempts[0].awaited_since):
            self._reserve(pin, attempts, needs, now)
            return
        # Orders can overtake the guidance that releases a kept copy. That guidance names the fetch.
        may_be_stale = needs.wants.protect and group.keys().isdisjoint(needs.wants.fetch)
        if urgent and may_be_stale and now < attempts[0].awaited_since + GUIDANCE_WAIT_S:
            return
        if first in needs.displacing:
            self._await_standbys(attempts[0].manifest)
            return
        is_owed = any(each.version == first for each in self.in_memory.lost)
        if is_owed and not urgent and first not in self.last_copies.lost():
            # Its base yields once the origin has answered. A refusal now would end the leader's request.
            if work := self.last_copies.wait_for([first], attempts[0].manifest, now):
                self._held_up[first] = work
            return
        rest = "pinned, awaited by other starts or kept" if urgent else "worth more"
        if lost := self.last_copies.lost():
            rest += f", or is the last of {lost[0]}, which the origin has lost"
        if lack:
            short = f"{lack.inodes} inodes" if lack.inodes > 0 else format_bytes(lack.bytes)
            problem = f"the file system is at least {short} short, though the agent is within its cap"
        else:
            free = format_bytes(max(0, self.usage.capacity_bytes - self.usage.used_bytes))
            problem = f"{format_bytes(self.usage.growth(newcomers))} more is needed; {free} is free"
        message = f"no room for {', '.join(newcomers)}: {problem}, and too much of the rest is {rest}"
        if len(pin.versions) > 1:
            self.refusals[pin.id] = Reason(Code.NO_DISK_SPACE, message)
        else:
            retry_at = now + RETRY_FETCH_S if lack or is_behind else now
            self._fail(attempts[0].manifest, Reason(Code.NO_DISK_SPACE, message), retry_at)

    def _await_victims(
        self,
        eviction: Eviction,
        newcomers: dict[str, Footprint],
        attempts: list[_Attempt],
        needs: Needs,
        now: float,
    ) -> bool:
        """Whether any may not go yet. None goes while the origin could still refuse another."""
        doubtful, freed, name = self.usage.at_stake(eviction), Room(), attempts[0].manifest.version
        is_guess = name in needs.wants.guessed and name not in needs.awaited
        gives_way = is_guess or self.usage.is_write_behind(name)
        if not (unconfirmed := self.last_copies.unconfirmed(doubtful, name, now, gives_way=gives_way)):
            return False
        if not self.last_copies.may_be_refused(doubtful, name, now):
            freed = self.evictor.evict_ripe(
                eviction.sparing(self.usage.linked_by(newcomers)), name, needs, now
            )
        for attempt in attempts:
            if attempt.lack:
                attempt.lack, attempt.freed = attempt.lack.minus(freed), attempt.freed.plus(freed)
            if work := self.last_copies.wait_for(unconfirmed, attempt.manifest, now):
                self._held_up[work.version] = work
        return True

    def _merits_memory(
        self, attempts: list[_Attempt], eviction: Eviction, has_head_start: bool, needs: Needs, now: float
    ) -> bool:
        """Only if the checks would outlast a head start, since a server keeps that memory while it runs."""
        usage, manifests = self.usage, [attempt.manifest for attempt in attempts]
        if not self.leases.allow_memory_first or any(each.lack or each.failed_in_memory for each in attempts):
            return False
        if any(is_delta(each.version) or each.version in needs.disk_only for each in manifests):
            return False
        # Once it has room, a copy gives up on deltas that stand still, and is fetched whole.
        deltas = (name for m in manifests if (each := needs.rebuilds.get(m.version)) for name in each.deltas)
        if any(name not in usage.copies and name not in self._setbacks for name in deltas):
            return False
        hidden_s = usage.free_bytes / (self.fetch_bytes_per_s or inf) if has_head_start else 0.0
        is_slow = self.last_copies.expected_s(usage.at_stake(eviction), now) > hidden_s + BEARABLE_S
        return is_slow and self.in_memory.can_take(manifests, usage, needs)

    def _merits_head_start(self, attempt: _Attempt, newcomers: dict[str, Footprint], needs: Needs) -> bool:
        """Only a plain download that a start waits for, and only once, since it is lost if it is given up."""
        usage, version = self.usage, attempt.manifest.version
        is_plain = [*newcomers] == [version] and not (version in needs.rebuilds or attempt.lack)
        is_first = not (attempt.had_head_start or copy_folder(version) in usage.leftovers)
        if not (is_plain and is_first and needs.guided and version in needs.awaited):
            return False
        # Its folders and its record are made at once. A chunk takes a whole unit, however small it is.
        growth, at_once = usage.growth(newcomers), overhead(attempt.manifest, usage.unit_bytes).bytes
        if any(file.chunk_bytes < min(file.bytes, usage.unit_bytes) for file in attempt.manifest.files):
            return False
        return max(LEAST_HEAD_START * growth, at_once) < usage.capacity_bytes - usage.used_bytes < growth

    def _follow_head_start(self, copy: Copy, needs: Needs, now: float) -> None:
        """Evicts its victims, or others if one cannot go. No other copy is reserved meanwhile."""
        version, is_advancing = copy.version, copy.progress and not copy.progress.reason
        # Orders overtake the guidance that names a rebuild, whose deltas need the free space.
        is_plain = version in needs.awaited and version not in needs.rebuilds
        is_plain &= all(name in self.usage.copies for name in needs.hurried if is_delta(name))
        eviction = self.evictor.plan({}, needs, True, None, now) if is_plain else None
        if eviction is None:
            self._stages.abandon(copy)
        elif not self._await_victims(eviction, {}, [self._attempt(copy.manifest)], needs, now):
            self.evictor.evict(eviction, needs)
            self._stages.give_room()
            self.reserve.review_at = now
        elif self._merits_memory([self._attempt(copy.manifest)], eviction, True, needs, now):
            self._stages.abandon(copy)
        elif (work := self._held_up.get(version)) and not needs.awaited.keys() <= self.usage.copies.keys():
            # Another start may be able to use the free space at once.
            self._stages.abandon(copy)
        elif work and work.reason and is_advancing:
            is_only_late = work.reason.code is Code.STALLED or not self.last_copies.has_met_trouble()
            if is_only_late:
                del self._held_up[version]

    def _attempt(self, manifest: Manifest) -> _Attempt:
        attempt = self._attempts.get(manifest.version)
        if attempt is None or (attempt.manifest is not manifest and attempt.manifest != manifest):
            needs = footprint(manifest, self.usage.unit_bytes)
            attempt = self._attempts[manifest.version] = _Attempt(manifest, needs)
        return attempt

    def _fail(self, manifest: Manifest, reason: Reason, retry_at: float) -> None:
        self.failures[manifest.version] = reason
        self._repairs.pop(manifest.version, None)
        if attempt := self._attempts.get(manifest.version):
            attempt.disk_failures, attempt.lack, attempt.freed = 0, None, Room()
            if is_backing(manifest.version) and not attempt.has_failed:
                text = f"cannot write {backed_by(manifest.version)} to the disk: {reason.message}"
                self._actions_due.add(Note(text, alarming=True))
            attempt.awaited_since, attempt.has_failed = inf, True
        work = CopyWork(manifest.version, Phase.WAITING, 0, manifest.bytes, reason=reason)
        self._setbacks[manifest.version] = Setback(work, retry_at)
