"""A custodian's duties: reading its copies when the leader asks, and showing that its disk answers."""

from collections.abc import Collection
from dataclasses import dataclass
from math import inf

from weightline.policy.agent.actions import ActionQueue, CancelInspection, Inspect
from weightline.policy.agent.disk_usage import Copy, HeldFile
from weightline.policy.agent.events import Inspected, InspectionFailed
from weightline.policy.agent.layout import backing_of
from weightline.policy.agent.store import Condition, Store
from weightline.policy.agent.verifier import Verifier
from weightline.policy.footprint import SMALL_FILE_BYTES
from weightline.records.custody import CustodyOrders, Read
from weightline.records.versions import Archived

RECENT = (60.0, 500e6)
"""Unless a fresh read is asked for, a fetch or a read counts for so long, plus a read's time at this rate."""
SIDE_BY_SIDE = (32, 64_000_000)
"""Urgent reads run together, up to so many and so many bytes. Or each small copy would cost a step."""
LOOK_EVERY_S = 5.0
LOOK_PAUSE_S_A_FILE = 0.01
HUNG_AFTER_S = (5.0, 30.0)
"""For a look, and for a read that gets no further."""
DOUBT_S = 60.0
"""A copy that could not be read, or that looks changed, is reported for this long before the next try."""
UNFIT_S = 1800.0
"""The same for one that is another cluster's, or whose disk cannot be read while servers use its pages."""


@dataclass(slots=True)
class _Job:
    number: int
    version: str
    copy: Copy
    """The version's own, or one that would make it again after a reboot."""
    files: list[HeldFile]
    advanced_at: float
    read: Read | None = None
    done_bytes: int = 0

    @property
    def is_urgent(self) -> bool:
        return self.read is not None and self.read.urgent


class Custodian:
    """Reads one large copy at a time, and beside that looks at each copy in turn, reading a small file."""

    def __init__(self, store: Store, verifier: Verifier, actions_due: ActionQueue) -> None:
        self.read: dict[str, int] = {}
        """By version: the number of the read that found it sound."""
        self.doubted: dict[str, float] = {}
        """Until when."""
        self.urgent_bytes = 0
        self._store = store
        self._verifier = verifier
        self._actions_due = actions_due
        self._orders = CustodyOrders()
        self._due: dict[str, Read] = {}
        self._sound_sources: dict[tuple[str, int], set[Copy]] = {}
        """By version and number, for the reads that are due."""
        self._reading: dict[int, _Job] = {}
        self._looking: _Job | None = None
        self._looks = 0
        self._look_at = -inf

    @property
    def reads_due(self) -> int:
        return len(self._due)

    def is_hung(self, now: float) -> bool:
        if self._store.condition is not Condition.SOUND:
            return True
        look_s, read_s = HUNG_AFTER_S
        is_stuck = any(now >= job.advanced_at + read_s for job in self._reading.values())
        return is_stuck or bool(self._looking and now >= self._looking.advanced_at + look_s)

    def obey(self, orders: CustodyOrders, now: float) -> None:
        before, self._orders = self._orders, orders
        if orders.held != before.held:
            held = set(orders.held)
            self.doubted = {version: until for version, until in self.doubted.items() if version in held}
            self._look_at = self._look_at if before.held else now + LOOK_EVERY_S
        asked = orders.reads
        self.read = {v: number for v, number in self.read.items() if v in asked and asked[v].number == number}
        self._due = {version: read for version, read in asked.items() if version not in self.read}
        self._sound_sources = {
            key: self._sound_sources[key]
            for version, read in self._due.items()
            if (key := (version, read.number)) in self._sound_sources
        }
        for version, read in list(self._due.items()):
            copy = self._lasting(version)
            if copy and not _unread(copy, read, now) and _is_saved_version(copy, read):
                self.read[version] = self._due.pop(version).number

    def owns(self, job: int) -> bool:
        return job in self._reading or bool(self._looking and self._looking.number == job)

    def progressed(self, done_bytes: dict[int, int], now: float) -> None:
        for job in self._reading.values():
            if (more := done_bytes.get(job.number, 0) - job.done_bytes) > 0:
                job.done_bytes, job.advanced_at = job.done_bytes + more, now
                self.urgent_bytes += more if job.is_urgent else 0

    def inspected(self, event: Inspected | InspectionFailed, now: float) -> None:
        if event.job in self._reading:
            job = self._reading.pop(event.job)
        elif self._looking:
            job, self._looking = self._looking, None
        copy, version = job.copy, job.version
        if not self._is_listed(job):
            return
        if isinstance(event, InspectionFailed):
            self._distrust(job, now)
        elif job.read is None:
            if not _looks_unchanged(job, event):
                self._distrust(job, now)
        else:
            self._verifier.read_bytes += event.read_bytes
            if not _looks_unchanged(job, event):
                self._distrust(job, now)
                self._verifier.look_for(copy.version, now)
            elif event.shadowed:
                self._doubt(version, now, UNFIT_S)
            elif copy is not self._lasting(version):
                self._sound_sources.setdefault((version, job.read.number), set()).add(copy)
            else:
                self.read[version] = self._due.pop(version).number
                if len(job.files) == len(copy.files):
                    copy.checked_at = now

    def advance(self, now: float) -> None:
        for version in [v for v, until in self.doubted.items() if now >= until or not self._store.listed(v)]:
            del self.doubted[version]
            if copy := self._lasting(version):
                self._verifier.look_for(copy.version, now)
        for job in list(self._reading.values()):
            is_wanted = self._due.get(job.version) == job.read and self._is_listed(job)
            gives_way = not job.is_urgent and any(read.urgent for read in self._due.values())
            if gives_way or not is_wanted:
                self._actions_due.add(CancelInspection(job.number))
                del self._reading[job.number]
        if len(self._due) > len(self._reading):
            self._read_next(now)
        if self._looking is None and now >= self._look_at and (held := self._orders.held):
            self._looks += 1
            self._look_at = now + LOOK_EVERY_S
            if copy := self._lasting(version := held[self._looks % len(held)]):
                self._look_at += LOOK_PAUSE_S_A_FILE * len(copy.files)
                small = [file for file in copy.files.values() if 0 < file.entry.bytes <= SMALL_FILE_BYTES]
                self._looking = self._inspect(version, copy, small[:1], None, now)

    def _read_next(self, now: float) -> None:
        most, most_bytes = SIDE_BY_SIDE
        sizes = {job.version: job.copy.manifest.bytes for job in self._reading.values()}
        for version, read in sorted(self._due.items(), key=lambda each: (not each[1].urgent, each[1].number)):
            if (copy := self._lasting(version)) is None or version in self.doubted or version in sizes:
                continue
            fits = len(sizes) < most and sum(sizes.values()) + copy.manifest.bytes <= most_bytes
            if sizes and not (read.urgent and fits):
                return
            if _is_saved_version(copy, read):
                sound = self._sound_sources.get((version, read.number), ())
                copy = next((each for each in self._sources(version, read) if each not in sound), copy)
                job = self._inspect(version, copy, _unread(copy, read, now), read, now)
                self._reading[job.number], sizes[version] = job, copy.manifest.bytes
            else:
                self._doubt(version, now, UNFIT_S)

    def _inspect(
        self, version: str, copy: Copy, files: list[HeldFile], read: Read | None, now: float
    ) -> _Job:
        number, gently = self._actions_due.new_job(), read is not None and not read.urgent
        entries = {f"{copy.folder}/{file.holders[copy]}": file.entry for file in files}
        self._actions_due.add(Inspect(number, {copy.folder: copy.manifest}, entries, {}, True, gently))
        return _Job(number, version, copy, files, now, read)

    def _lasting(self, version: str) -> Copy | None:
        """Others rely on what would outlast a reboot, so a backing is read in place of its copy in memory."""
        copy = self._store.listed(version)
        backing = self._store.listed(backing_of(version)) if copy and copy.in_memory else None
        return backing or copy

    def _sources(self, version: str, read: Read | None) -> Collection[Copy]:
        """Another copy goes on the word of a fresh read, so that covers the base and deltas of a release."""
        is_bare = read and read.fresh and (copy := self._lasting(version)) and copy.in_memory
        return self._store.usage.made_from.get(version, ()) if is_bare else ()

    def _is_listed(self, job: _Job) -> bool:
        is_source = job.copy in self._sources(job.version, job.read) and self._store.usage.is_listed(job.copy)
        return is_source or self._lasting(job.version) is job.copy

    def _distrust(self, job: _Job, now: float) -> None:
        """The leader will ask for another read, for which no earlier one may count."""
        self._doubt(job.version, now)
        self._verifier.checks.drop({*job.copy.files.values()})
        for file in job.copy.files.values():
            file.forget_disk()

    def _doubt(self, version: str, now: float, for_s: float = DOUBT_S) -> None:
        self.doubted.setdefault(version, now + for_s)


def _is_saved_version(copy: Copy, read: Read) -> bool:
    return Archived.of(copy.manifest).identity == read.identity


def _unread(copy: Copy, read: Read, now: float) -> list[HeldFile]:
    least_s, bytes_per_s = RECENT
    since = inf if read.fresh else now - least_s - copy.manifest.bytes / bytes_per_s
    return [file for file in copy.files.values() if file.seen_at(counts_writes=True) < since]


def _looks_unchanged(job: _Job, event: Inspected) -> bool:
    """Whether what was read is right, and the rest is there and has not been written since its own read."""
    read = set(job.files)
    for path, file in job.copy.files.items():
        stamp = event.stamps.get(f"{job.copy.folder}/{path}")
        known = event.sound.get(f"{job.copy.folder}/{file.holders[job.copy]}") if file in read else file.stamp
        if stamp is None or stamp.bytes != file.entry.bytes or (file in read and known is None):
            return False
        # Links come and go as other copies do, which moves only the time of change.
        if known and (known.inode, known.modified_ns) != (stamp.inode, stamp.modified_ns):
            return False
    return not event.folder_faults
