"""Which copies to get, repair and give up."""

from collections.abc import Collection, Iterator, Mapping
from enum import Enum, auto
from math import inf
from typing import NamedTuple

from weightline.policy.agent import durable
from weightline.policy.agent.actions import (
    Agenda,
    BeginFetch,
    EndFetch,
    Note,
    Offer,
    SteerFetch,
    Survey,
    Withdraw,
)
from weightline.policy.agent.events import DiskDone, DiskFailed, Fetched, FetchFailed, Surveyed
from weightline.policy.agent.ledger import Copy, Eviction, Ledger, Stage
from weightline.policy.agent.recovery import recover
from weightline.records.guidance import Wants
from weightline.records.manifests import Manifest
from weightline.records.plans import FetchPlan
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase
from weightline.records.units import format_bytes

RETRY_FETCH_S = 30.0
RETRY_DISK_S = 5.0
FORGIVE_DISK_S = 600.0
"""One failure in this long is put down to a file that vanished, and costs no start."""


class Needs(NamedTuple):
    """What is asked of the store just now."""

    awaited: Mapping[str, Manifest]
    """Versions that starts wait for, oldest start first."""
    pinned: Collection[str]
    ahead: Mapping[str, Manifest]
    """Versions that the scheduler wants here, whether or not a start waits."""
    wants: Wants
    plans: Mapping[str, FetchPlan]
    guided: bool = True
    """False while `wants` may not yet say which copies must be kept. No copy is evicted meanwhile."""
    unlaunched: Mapping[str, Manifest] = {}
    """Versions of starts that have no server yet. Under an inherited pin, the disk may have been swapped."""


class Condition(Enum):
    SURVEYING = auto()
    SOUND = auto()
    BROKEN = auto()


class Setback(NamedTuple):
    work: CopyWork
    retry_at: float


class Store:
    def __init__(self, capacity_bytes: int, agenda: Agenda) -> None:
        self.ledger = Ledger(capacity_bytes)
        self.condition = Condition.SURVEYING
        self.failures: dict[str, Reason] = {}
        """Versions that cannot be had. The caller rejects the starts that wait for them, and clears this."""
        self.evictions = 0
        self.damaged_files = 0
        self._agenda = agenda
        self._repairs: dict[str, Manifest] = {}
        self._setbacks: dict[str, Setback] = {}
        self._tidy_job = 0
        self._disk_error = Reason(Code.DISK_ERROR, "")
        self._failed_at = -inf

    def listed(self, version: str) -> Copy | None:
        copy = self.ledger.copies.get(version)
        return copy if copy and copy.stage is Stage.LISTED and self.condition is Condition.SOUND else None

    def listed_copies(self) -> list[Copy]:
        return [copy for copy in map(self.listed, self.ledger.copies) if copy]

    def survey(self) -> None:
        self._clear()
        self.condition = Condition.SURVEYING
        self._agenda.add(Survey())

    def surveyed(self, survey: Surveyed, pinned: Collection[str], now: float) -> None:
        self.ledger, steps, whole, repairs = recover(survey, self.ledger.capacity_bytes, pinned, now)
        self._repairs |= repairs
        self._tidy_job = self._agenda.on_disk(steps)
        self._agenda.add(Offer(tuple(whole.values())))

    def disk_done(self, done: DiskDone) -> None:
        if done.job == self._tidy_job:
            self.condition = Condition.SOUND
        if done.stamps:
            # Linking and unlinking move a file's change time. That alone is no reason to read it again.
            before, after = done.stamps
            for digest, stamp in before.items():
                if (blob := self.ledger.blobs.get(digest)) and blob.stamp == stamp and digest in after:
                    blob.stamp = stamp._replace(changed_ns=after[digest].changed_ns)
        if copy := self._copy_at(Stage.COMMITTING, done.job):
            copy.stage = Stage.LISTED
            self._repairs.pop(copy.version, None)

    def disk_failed(self, event: DiskFailed, now: float) -> None:
        """The ledger may no longer be true, so it is rebuilt."""
        reason = Reason(Code.NO_DISK_SPACE if event.full else Code.DISK_ERROR, event.message)
        if event.full and self.condition is Condition.SOUND:
            for copy in self.ledger.copies.values():
                if copy.stage not in (Stage.LISTED, Stage.WITHDRAWN):
                    self._fail(copy.manifest, reason, now + RETRY_FETCH_S)
            self.survey()
            return
        if now - self._failed_at > FORGIVE_DISK_S:
            self.survey()
        else:
            self._clear()
            self.condition = Condition.BROKEN
        self._disk_error, self._failed_at = reason, now

    def may_be_sound(self, version: str) -> bool:
        return self.condition is Condition.SURVEYING or self.listed(version) is not None

    def fetched(self, event: Fetched, now: float) -> None:
        if copy := self._copy_at(Stage.FETCHING, event.job):
            for digest in copy.targets:
                blob = self.ledger.blobs[digest]
                blob.whole, blob.read_at, blob.stamp = True, now, event.stamps.get(digest)
            self._agenda.on_disk(durable.save_chunk_lists({d: event.chunk_lists[d] for d in copy.targets}))
            self._agenda.add(Offer(tuple(copy.files[digest] for digest in copy.targets)))
            copy.checked_at = now
            self._end_fetch(copy)

    def fetch_failed(self, event: FetchFailed, now: float) -> None:
        if copy := self._copy_at(Stage.FETCHING, event.job):
            self._end_fetch(copy)
            copy.shortfall_bytes = event.shortfall_bytes
            if not copy.shortfall_bytes:
                self._give_up(copy)
                self._fail(copy.manifest, event.reason, now + RETRY_FETCH_S)

    def progressed(self, fetches: Mapping[int, CopyWork]) -> None:
        for job, work in fetches.items():
            if copy := self._copy_at(Stage.FETCHING, job):
                copy.progress = work

    def damaged(self, digest: str) -> None:
        blob = self.ledger.blobs[digest]
        blob.whole, blob.read_at = False, -inf
        self.damaged_files += 1
        self._agenda.add(Withdraw((digest,)))
        for copy in self.ledger.copies.values():
            if digest in copy.files and copy.has_folder:
                self.withdraw(copy, f"{copy.files[digest].path} does not match its checksum")

    def withdraw(self, copy: Copy, fault: str) -> None:
        copy.stage, copy.fault = Stage.WITHDRAWN, fault
        self._agenda.add(Note(f"withdrew the copy of {copy.version}: {fault}", alarming=True))

    def advance(self, needs: Needs, now: float) -> None:
        if self.condition is Condition.BROKEN:
            self.failures |= dict.fromkeys(needs.awaited, self._disk_error)
            for manifest in needs.ahead.values():
                self._fail(manifest, self._disk_error, now + RETRY_FETCH_S)
            if now >= self._failed_at + RETRY_DISK_S:
                self.survey()
        elif self.condition is Condition.SOUND:
            if any(version not in needs.pinned for version in self.ledger.stranded):
                self.survey()
            else:
                self._release(needs)
                self._reserve_all(needs, now)
                self._fetch_all(needs)

    def work(self) -> Iterator[CopyWork]:
        for copy in self.ledger.copies.values():
            if copy.stage in (Stage.RESERVED, Stage.FETCHING, Stage.COMMITTING):
                yield self.ledger.work_on(copy)
        yield from (setback.work for setback in self._setbacks.values())

    def _release(self, needs: Needs) -> None:
        known = {**needs.ahead, **needs.awaited, **needs.unlaunched}
        for copy in list(self.ledger.copies.values()):
            version = copy.version
            saved = known.get(version, copy.manifest)
            if saved != copy.manifest and copy.has_folder and copy.stage is not Stage.WITHDRAWN:
                self.withdraw(copy, "it has other files than the saved version, as from another cluster")
            if copy.stage is Stage.WITHDRAWN and version not in needs.pinned:
                self._agenda.on_disk(durable.remove([copy.manifest]))
                copy.stage = Stage.RESERVED
                self._repairs[version] = saved
            wanted = version in needs.awaited or version in needs.ahead or version in self._repairs
            if not copy.has_folder and (not wanted or saved != copy.manifest):
                self._give_up(copy)

    def _reserve_all(self, needs: Needs, now: float) -> None:
        repairs = {v: manifest for v, manifest in self._repairs.items() if v not in needs.awaited}
        wanted = {**needs.awaited, **repairs, **needs.ahead}
        self._setbacks = {
            version: setback
            for version, setback in self._setbacks.items()
            if now < setback.retry_at and version in needs.ahead and version not in needs.awaited
        }
        if needs.guided and self.ledger.used_bytes > self.ledger.capacity_bytes:
            # The cap was lowered, or something else has put files here.
            victims = self._victims(needs, urgent=True)
            leftovers = [digest for digest, blob in self.ledger.blobs.items() if not blob.users]
            self._evict(self.ledger.plan_eviction(None, victims) or Eviction(victims, leftovers), needs)
        for squeezed in [copy for copy in self.ledger.copies.values() if copy.shortfall_bytes]:
            self._free_file_system(squeezed, needs, now)
        for version, manifest in wanted.items():
            if reason := self.ledger.obstacle(manifest):
                if (copy := self.ledger.copies.get(version)) and not copy.has_folder:
                    self._give_up(copy)
                self._fail(manifest, reason, now)
            elif version not in self.ledger.copies and version not in self._setbacks:
                self._reserve(Copy(manifest, now), needs, now)

    def _reserve(self, copy: Copy, needs: Needs, now: float) -> None:
        urgent = copy.version in needs.awaited
        if eviction := self.ledger.plan_eviction(copy, self._victims(needs, urgent)):
            if needs.guided or not eviction.copies:
                self._evict(eviction, needs)
                self.ledger.add(copy)
            return
        rest = "pinned, awaited by other starts or kept" if urgent else "worth more"
        message = (
            f"{copy.version} needs {format_bytes(self.ledger.growth(copy))} more; "
            f"{format_bytes(max(0, self.ledger.capacity_bytes - self.ledger.used_bytes))} is free, "
            f"and too much of the rest is {rest}"
        )
        self._fail(copy.manifest, Reason(Code.NO_DISK_SPACE, message), now)

    def _free_file_system(self, copy: Copy, needs: Needs, now: float) -> None:
        """Others have filled it, so there is less room than the cap allows."""
        shortfall, copy.shortfall_bytes = copy.shortfall_bytes, 0
        if self.ledger.copies.get(copy.version) is not copy:
            return
        victims = [
            v for v in self._victims(needs, copy.version in needs.awaited) if v.has_folder and needs.guided
        ]
        if eviction := self.ledger.plan_eviction(None, victims, shortfall):
            self._evict(eviction, needs)
        else:
            self._give_up(copy)
            message = (
                f"the file system is {format_bytes(shortfall)} short, though the agent is within its cap"
            )
            self._fail(copy.manifest, Reason(Code.NO_DISK_SPACE, message), now + RETRY_FETCH_S)

    def _victims(self, needs: Needs, urgent: bool) -> list[Copy]:
        wants, copies = needs.wants, self.ledger.copies
        if urgent:
            # After the scheduler's ranking: least recently used, and last what is wanted here ahead.
            expected = {*needs.ahead, *wants.reread}
            order = [*wants.evict, *sorted(copies, key=lambda v: (v in expected, copies[v].used_at))]
        else:
            order = [v for v in wants.evict[: wants.evict_for_warming] if v not in needs.ahead]
        held = {*needs.pinned, *needs.awaited, *wants.protect}
        return [
            copies[version] for version in dict.fromkeys(order) if version in copies and version not in held
        ]

    def _evict(self, eviction: Eviction, needs: Needs) -> None:
        if pinned := [copy.version for copy in eviction.copies if copy.version in needs.pinned]:
            raise RuntimeError(f"{pinned} were chosen for eviction while pinned")
        folders = [copy.manifest for copy in eviction.copies if copy.has_folder]
        self.evictions += len(folders)
        for manifest in folders:
            self._agenda.add(Note(f"evicting {manifest.version}"))
        for copy in eviction.copies:
            self._give_up(copy)
        for digest in eviction.digests:
            self.ledger.forget(digest)
        if folders or eviction.digests:
            self._agenda.add(Withdraw(tuple(eviction.digests)))
            self._agenda.on_disk(durable.remove(folders, eviction.digests))

    def _fetch_all(self, needs: Needs) -> None:
        for copy in sorted(self.ledger.copies.values(), key=lambda copy: copy.version not in needs.awaited):
            steering = (needs.plans.get(copy.version, copy.steering[0]), copy.version in needs.awaited)
            if copy.stage is Stage.RESERVED:
                copy.steering = steering
                self._fetch(copy, needs)
            elif copy.stage is Stage.FETCHING and steering != copy.steering:
                copy.steering = steering
                self._agenda.add(SteerFetch(copy.job, *steering))

    def _fetch(self, copy: Copy, needs: Needs) -> None:
        missing = tuple(digest for digest in copy.files if not self.ledger.blobs[digest].whole)
        if not missing:
            copy.stage, copy.job = Stage.COMMITTING, self._agenda.on_disk(durable.commit_copy(copy.manifest))
            return
        # One fetch at a time writes a blob. A start takes it over from a fetch that nobody waits for.
        rivals = self.ledger.rivals(copy)
        if rivals and (copy.version not in needs.awaited or any(r.version in needs.awaited for r in rivals)):
            return
        for rival in rivals:
            self._end_fetch(rival)
        copy.stage, copy.job, copy.targets = Stage.FETCHING, self._agenda.new_job(), missing
        self._agenda.add(BeginFetch(copy.job, copy.manifest, missing, *copy.steering))

    def _end_fetch(self, copy: Copy) -> None:
        if copy.stage is Stage.FETCHING:
            self._agenda.add(EndFetch(copy.job))
            copy.stage, copy.targets, copy.progress = Stage.RESERVED, (), None

    def _give_up(self, copy: Copy) -> None:
        self._end_fetch(copy)
        self.ledger.remove(copy)
        self._repairs.pop(copy.version, None)

    def _fail(self, manifest: Manifest, reason: Reason, retry_at: float) -> None:
        self.failures[manifest.version] = reason
        self._repairs.pop(manifest.version, None)
        work = CopyWork(manifest.version, Phase.WAITING, 0, manifest.bytes, reason=reason)
        self._setbacks[manifest.version] = Setback(work, retry_at)

    def _clear(self) -> None:
        for copy in self.ledger.copies.values():
            self._end_fetch(copy)
        if self.ledger.blobs:
            self._agenda.add(Withdraw(tuple(self.ledger.blobs)))
        self.ledger = Ledger(self.ledger.capacity_bytes)
        self._tidy_job = 0

    def _copy_at(self, stage: Stage, job: int) -> Copy | None:
        return next((c for c in self.ledger.copies.values() if c.stage is stage and c.job == job), None)
