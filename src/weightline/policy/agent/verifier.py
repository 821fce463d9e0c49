"""When copies are read again: before a pin, ahead of expected starts, on request, and as a scrub."""

from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

from weightline.policy.agent import layout
from weightline.policy.agent.actions import ActionQueue, AnswerVerify, CancelInspection, Inspect, Touch
from weightline.policy.agent.checks import Check, Checks
from weightline.policy.agent.disk_usage import Copy, HeldFile, Stage
from weightline.policy.agent.events import Inspected, InspectionFailed, Loading, Stamp, VerifyAsked
from weightline.policy.agent.locks import LONGEST_DELAY_S, Rest
from weightline.policy.agent.memory import Memory
from weightline.policy.agent.pins import Hold
from weightline.policy.agent.scrub import Scrub
from weightline.policy.agent.store import Condition, Store
from weightline.records.names import target_of, version_of
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase

RELOAD_S = 45.0
"""The pause before another try to bring an expected copy into memory."""
RETRY_S = 5.0
MEND_AFTER_S = 2.0
YIELD_S = 10.0
"""How long a read that was asked for gives way to starts. Then it runs beside them."""
STANDSTILL_S = 60.0
"""Whoever asked for a read is told when it has stood still for this long."""
ROUTINE_READ = (256, 8 * 1024 * 1024)
"""Reading up to so many files, of so many bytes in all, is not worth showing as progress."""
ASSUMED_DISK_BYTES_PER_S = 2e9
"""Until a read has been timed."""
_BESIDE_STARTS = ""
"""No version has this name, so no start's check takes the place of an inspection that has it in its key."""
_MIN_TIMED_BYTES, _MIN_TIMED_S = 4 * 1024 * 1024, 0.5
_TAKING_STOCK = Reason(Code.DISK_ERROR, "the agent is still taking stock of its disk; try again")
_STANDING_STILL = Reason(
    Code.DISK_ERROR, f"its disk has finished no read for {STANDSTILL_S:g} s", "slow_disk"
)

Versions = tuple[str, ...]
"""The versions of one pin, or a single version. They are inspected in one pass."""


class Confirmation(NamedTuple):
    """A wish to have a copy read from the disk itself."""

    since: float
    """The earliest read that counts."""
    spared: Collection[HeldFile] = ()
    is_shown: bool = False
    """A pin waits for it."""
    asked_at: float = -inf
    counts_writes: bool = False
    """It is enough for now to read what a fetch has not written since."""


@dataclass(slots=True)
class _Inspection:
    copies: Sequence[Copy]
    files: dict[HeldFile, tuple[Copy, str]]
    """Those being hashed, each with the copy through which it is read and its path under the directory."""
    order: Inspect
    began_at: float
    advanced_at: float
    total_bytes: int
    """The bytes to hash, without the files that are resident or that are read at every check."""
    done_bytes: int = 0
    bytes_per_s: float = 0.0
    ahead: bool = False
    """It began because the scheduler expected starts."""
    asked: bool = False
    """It is for a verification."""
    since: float = inf
    """It leaves out what has been read from the disk since then."""
    checks: dict[HeldFile, Check] = field(default_factory=dict)


@dataclass(slots=True)
class _Verification:
    question: int
    first_job: int
    """Earlier inspections may have read a file before the question was asked."""
    pending: list[str]
    beneath: Collection[str] = ()
    """Those that are read only because a copy in memory would be made again from them."""
    checked: list[str] = field(default_factory=list)
    damaged: list[str] = field(default_factory=list)
    shadowed: list[str] = field(default_factory=list)

    def read_again(self, version: str) -> None:
        """What was read of it was in memory, and it is now the files of its backing."""
        self.checked = [each for each in self.checked if each != version]
        self.pending += [version] * (version not in self.pending)

    @property
    def problem(self) -> Reason | None:
        message = (
            f"could not read the disk beneath {', '.join(self.shadowed)}: it has no direct reads, "
            "and the cached pages are in use; verify again once its servers have stopped"
        )
        return Reason(Code.DISK_ERROR, message) if self.shadowed else None


class Verifier:
    """Orders inspections of whole copies, and tells the store of the damage that they find."""

    def __init__(self, store: Store, memory: Memory, actions_due: ActionQueue, scrub_period_s: float) -> None:
        self.read_bytes_per_s = 0.0
        self.disk_bytes_per_s = ASSUMED_DISK_BYTES_PER_S
        self.read_bytes = 0
        self._store = store
        self._memory = memory
        self._actions_due = actions_due
        self.checks = Checks(actions_due)
        self._scrub = Scrub(scrub_period_s)
        self._running: dict[Versions, _Inspection] = {}
        self._confirming: dict[str, _Inspection] = {}
        """Reads of the disk for a start, by version. They run beside the checks of other starts."""
        self._read_first: Collection[str] = ()
        self._verifications: list[_Verification] = []
        self._suspects: dict[HeldFile, None] = {}
        self._suspected_at = -inf
        self._rest = Rest()
        self._rest_until = -inf
        self._yield_until = inf
        self._crowded_until = -inf
        """The kernel has taken memory back, so nothing is read ahead of a start for a while."""
        self._awaited: Mapping[Versions, Loading] = {}

    def is_resident(self, copy: Copy) -> bool:
        return bool(self._memory.capacity_bytes) and copy.resident and copy.read_at > -inf

    def is_confirmed(self, version: str, since: float, counts_writes: bool = False) -> bool:
        """Whether each file of a copy has been read from the disk since that time.

        A server that starts on a staged copy has a private one, until its keeper has read the disk.
        """
        copy = self._store.usage.copies.get(version)
        return bool(copy and (copy.staged or (copy.files and not _stale_files(copy, since, counts_writes))))

    def confirm(
        self, urgent: Mapping[str, Confirmation], calm: Mapping[str, Confirmation], now: float
    ) -> None:
        """Reads from the disk what has not been lately enough, even if a stray file has withdrawn it.

        Calm reads go one at a time and give way to other work. Every read goes on from what others have read.
        """
        copies, damaged = self._store.usage.copies, self._store.damage.versions
        wanted = {
            version: confirmation
            for version, confirmation in {**calm, **urgent}.items()
            if (copy := copies.get(version)) and copy.committed and copy.files and version not in damaged
        }
        self._read_first = [version for version, confirmation in urgent.items() if confirmation.is_shown]
        calm = {version: each for version, each in wanted.items() if version not in urgent}
        if calm and self._is_disk_needed():
            calm = {v: each for v, each in calm.items() if now >= each.asked_at + LONGEST_DELAY_S}
        for version, running in list(self._confirming.items()):
            if running.order.gently:
                is_right = version in calm
            else:
                # It may have been hurried only for starts that have ended, or that no longer need it to be.
                is_right = version in urgent and not all(f in urgent[version].spared for f in running.files)
            if not (is_right and version in wanted and copies[version] is running.copies[0]):
                self._end_confirming(version, now, is_over=version not in wanted)
                self._actions_due.add(CancelInspection(running.order.job))
        if now < self._rest_until:
            return
        for version in [version for version in urgent if version in wanted]:
            self._begin_confirming(copies[version], urgent[version], now, gently=False)
        if calm and now >= self._rest.until and not any(r.order.gently for r in self._confirming.values()):
            version = min(calm, key=lambda version: calm[version].asked_at)
            self._begin_confirming(copies[version], calm[version], now, gently=True)

    def admit_fetch(
        self, awaited: Collection[str], expected: Collection[str], copy: Copy, files: Collection[HeldFile]
    ) -> None:
        """Finds room in memory for files that are about to be fetched.

        Expected copies give up theirs only to a fetch that a start waits for.
        """
        spared = () if copy.version in awaited else expected
        self._memory.admit([copy], files, {*awaited, *spared, *self._in_use()})
        if copy.version in awaited:
            self._memory.borrow(files)

    def lost(self, numbers: Collection[int], now: float) -> None:
        mapped = self._store.usage.mapped
        if files := [mapped[number] for number in numbers if number in mapped and mapped[number].resident]:
            self._store.unmap(files)
            self._crowded_until = now + RELOAD_S
            for versions, running in list(self._running.items()):
                # It may have hashed them before their pages left.
                if not running.order.from_disk and any(file in running.files for file in files):
                    self._cancel(versions)

    def holed(self, numbers: Collection[int], now: float) -> None:
        for file in filter(None, map(self._store.usage.mapped.get, numbers)):
            for copy in file.holders if file.resident else ():
                copy.mend_at = min(copy.mend_at, now + MEND_AFTER_S)

    def suspect(self, digest: str, now: float) -> None:
        """A peer got wrong bytes under this digest, from any of the files that have it."""
        for file in self._store.usage.by_digest.get(digest, ()):
            if file.whole:
                self._store.unmap([file])
                self.checks.drop([file])
                file.mark_read(-inf, file.stamp)
                file.forget_disk()
                self._suspects[file], self._suspected_at = None, now
                # A pass that is under way may have read the file before it went wrong.
                for versions in [v for v, running in self._running.items() if file in running.files]:
                    self._cancel(versions)
                for version in [v for v, running in self._confirming.items() if file in running.files]:
                    self._actions_due.add(CancelInspection(self._end_confirming(version, now).order.job))

    def look_for(self, version: str, now: float) -> None:
        """Reads a copy whose folder seems to have gone, which withdraws it if that is so."""
        copy, key = self._store.listed(version), (version, _BESIDE_STARTS)
        if copy and self._store.condition is Condition.SOUND and key not in self._running:
            self._running[key] = self._order([copy], copy.files.values(), now, from_disk=True)

    def verify(self, asked: VerifyAsked) -> None:
        if self._store.condition is not Condition.SOUND:
            self._actions_due.add(AnswerVerify(asked.question, (), (), _TAKING_STOCK))
            return
        held = (
            v
            for v, copy in self._store.usage.copies.items()
            if (copy.committed or copy.is_moving) and not copy.is_delta
        )
        versions = [v for v in held if asked.version in (None, v, version_of(v))]
        beneath = sorted(self._store.usage.with_sources(versions).difference(versions))
        job = self._actions_due.new_job()
        self._verifications.append(_Verification(asked.question, job, versions + beneath, beneath))

    def progressed(self, done_bytes: dict[int, int], now: float) -> None:
        for running in (*self._running.values(), *self._confirming.values()):
            if (done := done_bytes.get(running.order.job, 0)) > running.done_bytes:
                running.done_bytes, running.advanced_at = done, now
            running.bytes_per_s = running.done_bytes / max(now - running.began_at, 1e-3)
            if running.since < inf and done and now >= running.began_at + _MIN_TIMED_S:
                self.disk_bytes_per_s = running.bytes_per_s

    def inspected(self, event: Inspected, now: float) -> tuple[Versions, Collection[Check]]:
        """Returns the versions if they may all be pinned at this very moment, and otherwise none.

        That holds only for the starts for which the earlier checks count, which it returns too.
        """
        running = self._finish(event.job, now)
        if running is None:
            return (), ()
        copies, order = running.copies, running.order
        carried = {check for f, check in running.checks.items() if running.files[f][1] in event.carried}
        is_in_time = self.checks.settle(running.checks.values(), carried, running.began_at, now)
        versions = tuple(copy.version for copy in copies)
        for file, (copy, path) in running.files.items():
            # A peer was served from the page cache, about which a right read of the disk says nothing.
            if not (order.from_disk and path in event.sound):
                self._suspects.pop(file, None)
            if path in event.sound:
                self._accept(file, path, running, event, now)
            else:
                self._condemn(file, copy, event.stamps.get(path))
        self._store.offer(running.files)
        is_fresh = not any(event.disk_ages.values())
        for copy in copies:
            self._compare_stamps(copy, running, event)
            if fault := event.folder_faults.get(copy.version):
                self._store.withdraw(copy, fault)
            wholly_from_disk = order.from_disk and all(file in running.files for file in copy.files.values())
            shadowed = any(path.startswith(f"{copy.folder}/") for path in event.shadowed)
            if wholly_from_disk and not (shadowed or carried):
                copy.checked_at = now
                if self._scrub.period_s < inf:
                    self._actions_due.on_disk([Touch(layout.manifest_path(copy.version))])
            for verification in self._verifications:
                if (
                    wholly_from_disk
                    and is_fresh
                    and not carried
                    and order.job > verification.first_job
                    and copy.stage is Stage.LISTED
                ):
                    self._settle(verification, copy.version, damaged=False, shadowed=shadowed)
        self.read_bytes += event.read_bytes
        timed_bytes = event.read_bytes if running.since < inf or carried else running.total_bytes
        if timed_bytes >= _MIN_TIMED_BYTES and now > running.began_at:
            rate = timed_bytes / (now - running.began_at)
            if not order.gently:
                self.read_bytes_per_s = (rate + (self.read_bytes_per_s or rate)) / 2
            if running.since < inf:
                self.disk_bytes_per_s = rate
        if event.folder_faults or self._store.damage.versions:
            self.note_damage()
        suffices = is_in_time and self._suffices(running, self._awaited.get(versions))
        return versions if suffices else (), carried

    def failed(self, event: InspectionFailed, now: float) -> None:
        if running := self._finish(event.job, now):
            reason = Reason(Code.DISK_ERROR, event.message)
            for copy in running.copies:
                copy.load_at = inf
            self._store.failures |= {copy.version: reason for copy in running.copies}
            self._rest_until = now + RETRY_S
            self._refuse_all(reason)

    def note_damage(self) -> None:
        """Cancels the inspections of withdrawn copies, and notes their damage for any `verify` under way.

        Call it before the store turns a withdrawn copy into a repair.
        """
        for versions, running in list(self._running.items()):
            if any(self._store.pinnable(copy.version) is not copy for copy in running.copies):
                self._cancel(versions)
        for verification in self._verifications:
            for version in list(verification.pending):
                copy = self._store.usage.copies.get(version)
                if copy is None or not (copy.committed or copy.is_moving):
                    verification.pending.remove(version)
                    if (heir := self._store.usage.copies.get(layout.backed_by(version))) and heir.is_moving:
                        verification.read_again(heir.version)
                elif copy.stage is Stage.WITHDRAWN:
                    self._settle(verification, version, damaged=True)

    def end_checks(self, unlaunched_versions: Callable[[], Collection[str]], now: float) -> None:
        """Call it before the store's work is ordered, since a lease keeps a deleted file's space."""
        if self.checks:
            wanted, copies = unlaunched_versions(), self._store.usage.copies
            self.checks.keep_only(
                lambda c: c.version in wanted and copies.get(c.version) is c and not c.fault,
                {check for running in self._running.values() for check in running.checks.values()},
                now,
            )

    def advance(
        self, due: Mapping[Versions, tuple[Loading, Hold]], expected: Collection[str], now: float
    ) -> None:
        """With each set of versions in `due` comes the start that has waited longest for it."""
        self._awaited = awaited = {versions: loading for versions, (loading, _) in due.items()}
        if self._store.condition is not Condition.SOUND:
            self._refuse_all(_TAKING_STOCK)
        elif any(each.asked and now >= each.advanced_at + STANDSTILL_S for each in self._running.values()):
            self._refuse_all(_STANDING_STILL)
        self.note_damage()
        for versions, running in list(self._running.items()):
            if running.ahead and versions[0] not in expected and not any(versions[0] in v for v in awaited):
                self._cancel(versions)
        for versions, (loading, hold) in due.items():
            for alone in ((version,) for version in versions):
                if alone in self._running and self._running[alone].order.gently:
                    self._cancel(alone)
            copies = self._whole_copies(versions, loading)
            if len(copies) == len(versions) and versions not in self._running:
                self._check(copies, loading, hold, now)
        for verification in [v for v in self._verifications if not v.pending]:
            self._verifications.remove(verification)
            checked, damaged = tuple(verification.checked), tuple(verification.damaged)
            self._actions_due.add(AnswerVerify(verification.question, checked, damaged, verification.problem))
        # The rest goes one at a time, and only while no start is using the disk.
        is_quiet = all(each.order.gently for each in (*self._running.values(), *self._confirming.values()))
        self._yield_until = min(self._yield_until, now + YIELD_S) if self._verifications else inf
        if now >= self._rest_until and is_quiet:
            self._begin_next(expected, now)
        elif now >= max(self._rest_until, self._yield_until):
            self._begin_asked(now)

    def work(self) -> Iterator[CopyWork]:
        shown: dict[str, CopyWork] = {}
        first = [((v,), running) for v, running in self._confirming.items() if v in self._read_first]
        for versions, running in (*self._running.items(), *first):
            reason = self._store.health.reason("read the copy", running.advanced_at)
            total = running.total_bytes
            if running.done_bytes > total:  # Resident files have lost pages.
                total = sum(entry.bytes for entry in running.order.files.values())
            if (total or reason) and not running.order.gently:
                progress = (min(running.done_bytes, total), total, running.bytes_per_s)
                for version in filter(None, versions):
                    shown.setdefault(version, CopyWork(version, Phase.VERIFYING, *progress, reason))
        return iter(shown.values())

    def _accept(self, file: HeldFile, path: str, done: _Inspection, event: Inspected, now: float) -> None:
        order = done.order
        if file.mapping == order.mappings.get(path) and not order.from_disk:
            if path in event.unmappable:
                self._store.unmap([file])
                for copy in file.holders:
                    copy.load_at = inf
            else:
                file.resident = True
        file.mark_read(now, file.latest(event.sound[path]))
        read_at = done.began_at - event.disk_ages.get(path, 0 if order.from_disk else inf)
        if order.from_disk and file in done.checks:
            read_at = min(read_at, done.checks[file].began_at)
        if done.since < inf:
            file.written_at = max(file.written_at, done.since)
            if read_at > -inf:
                read_at = max(read_at, done.since)  # Rounding must not undo it.
        if read_at >= self._suspected_at or order.from_disk:
            file.on_disk_at = max(file.on_disk_at, read_at)

    def _is_disk_needed(self) -> bool:
        """Whether a start is waiting for a long read, or for a fetch."""
        reads = (
            each for each in (*self._running.values(), *self._confirming.values()) if not each.order.gently
        )
        fetches = (copy.steering[1] for copy in self._store.usage.copies.values() if not copy.committed)
        return any(each.total_bytes > ROUTINE_READ[1] for each in reads) or any(fetches)

    def _begin_confirming(self, copy: Copy, wish: Confirmation, now: float, gently: bool) -> None:
        if copy.version not in self._confirming:
            files = [f for f in _stale_files(copy, wish.since, wish.counts_writes) if f not in wish.spared]
            since = min(now, max(wish.since, self._suspected_at))
            self._confirming[copy.version] = self._order(
                [copy], files, now, True, gently, since=since, counts_writes=wish.counts_writes
            )

    def _end_confirming(self, version: str, now: float, is_over: bool = False) -> _Inspection:
        running = self._confirming.pop(version)
        if running.order.gently:
            self._rest.spend(now - running.began_at)
            if is_over:
                self._rest.begin(now)
        return running

    def _check(self, copies: Sequence[Copy], loading: Loading, hold: Hold, now: float) -> None:
        files, from_disk = _files_of(copies), loading is Loading.DIRECT
        if from_disk:
            # Otherwise their mappings would have to be checked too.
            self._store.unmap(files)
            for copy in copies:
                copy.load_at = inf
        carried = self.checks.for_hold(hold, files, from_disk, now)
        versions = tuple(copy.version for copy in copies)
        self._running[versions] = self._order(copies, files, now, from_disk, carried=carried)

    def _suffices(self, done: _Inspection, loading: Loading | None) -> bool:
        """Whether an inspection that has just ended allows a pin or a launch."""
        versions = tuple(copy.version for copy in done.copies)
        if loading is None or done.order.gently or self._whole_copies(versions, loading) != list(done.copies):
            return False
        looked_at = set() if done.order.from_disk else {*done.order.mappings.values()}
        return done.order.from_disk == (loading is Loading.DIRECT) and all(
            file in done.files and file.read_at > -inf and (file.mapping in looked_at or not file.resident)
            for file in _files_of(done.copies)
        )

    def _whole_copies(self, versions: Versions, loading: Loading) -> list[Copy]:
        """The copies of these versions that can be checked. Only the first may still be in its flush."""
        main = (self._store.pinnable if loading is Loading.EARLY else self._store.listed)(versions[0])
        return [copy for copy in (main, *map(self._store.listed, versions[1:])) if copy]

    def _condemn(self, file: HeldFile, copy: Copy, stamp: Stamp | None) -> None:
        """Withdraws the copies that a wrong file affects.

        If the path no longer links to the shared file, that is only this copy.
        """
        unlinked = stamp is None or stamp.links == 1
        if unlinked and len(file.holders) > 1 and all(holder.committed for holder in file.holders):
            self._store.condemn(copy, f"{file.holders[copy]} was replaced or deleted")
            self._store.unmap([file])
        else:
            self._store.damaged(file)

    def _compare_stamps(self, copy: Copy, running: _Inspection, event: Inspected) -> None:
        """Marks the files that have changed since they were hashed, so that they are read again."""
        for path, file in copy.files.items():
            stamp = event.stamps.get(f"{copy.folder}/{path}")
            if file.stamp is None or file.stamp != file.latest(stamp):
                file.mark_read(-inf, file.stamp)
            hashed = event.sound.get(running.files[file][1]) if file in running.files else None
            if hashed and (stamp is None or stamp.inode != hashed.inode):
                self._store.condemn(copy, f"{path} was replaced or deleted")

    def _refuse_all(self, reason: Reason) -> None:
        for verification in self._verifications:
            self._actions_due.add(AnswerVerify(verification.question, (), (), reason))
        self._verifications.clear()

    def _begin_asked(self, now: float) -> bool:
        """Reads the next copy of a verification, unless one is being read."""
        pending = (self._store.listed(v) for asked in self._verifications for v in asked.pending)
        if (copy := next(filter(None, pending), None)) and not any(r.asked for r in self._running.values()):
            self._cancel(key := (copy.version, _BESIDE_STARTS))
            self._running[key] = self._order([copy], copy.files.values(), now, from_disk=True)
            self._running[key].asked = True
        return copy is not None

    def _begin_next(self, expected: Collection[str], now: float) -> None:
        listed = self._store.listed
        if self._begin_asked(now):
            return None
        for file in list(self._suspects):
            for copy in file.holders:
                if listed(copy.version) is copy:
                    return self._inspect([copy], [f for f in copy.files.values() if f in self._suspects], now)
            del self._suspects[file]
            if file.whole and file in self._store.usage.by_digest.get(file.entry.digest, ()):
                self._store.damaged(file)
        for copy in filter(None, map(listed, expected if now >= self._crowded_until else ())):
            if now - max(copy.read_at, copy.crowded_at) > RELOAD_S and not self.is_resident(copy):
                files = [file for file in copy.files.values() if not file.resident or file.read_at == -inf]
                self._memory.admit([copy], files, {*expected, *self._in_use()})
                if self._memory.capacity_bytes and all(file.mapping for file in files if file.mappable):
                    self._inspect([copy], files, now, spared=expected)
                    self._running[(copy.version,)].ahead = True
                    return None
                copy.crowded_at = now
        copies = self._store.listed_copies()
        due = [copy for copy in copies if copy.load_at <= now or copy.mend_at <= now]
        for copy in due if self._memory.capacity_bytes else ():
            if copy.load_at <= now and all(running.order.from_disk for running in self._running.values()):
                self._load_fetched(copy, expected, now)
            elif max(copy.mend_at, self._crowded_until) <= now and not self._running:
                copy.mend_at = inf
                self._inspect([copy], [f for f in copy.files.values() if f.resident], now, gently=True)
        usage = self._store.usage
        beneath = sorted(usage.deltas.keys() & usage.with_sources(usage.in_memory))
        copies += filter(None, map(listed, beneath))
        if turn := self._scrub.take_turn(copies, bool(self._running), now):
            key = (turn.copy.version, _BESIDE_STARTS) if turn.insists else (turn.copy.version,)
            self._running[key] = self._order(
                [turn.copy], turn.copy.files.values(), now, from_disk=True, gently=True
            )
        return None

    def _load_fetched(self, copy: Copy, expected: Collection[str], now: float) -> None:
        """Hashes what the fetch could not prove, so that the next pin need not."""
        files = [file for file in copy.files.values() if not file.resident]
        self._memory.admit([copy], files, {*expected, *self._in_use()})
        if files := [file for file in files if file.mapping]:
            self._inspect([copy], files, now, gently=True)
        else:
            copy.load_at = inf

    def _in_use(self) -> set[str]:
        return {version for versions in (*self._running, *self._awaited) for version in versions}

    def _inspect(
        self,
        copies: Sequence[Copy],
        files: Collection[HeldFile],
        now: float,
        gently: bool = False,
        spared: Collection[str] = (),
    ) -> None:
        """Takes the place of any inspection of the same copies."""
        versions = tuple(copy.version for copy in copies)
        self._cancel(versions)
        self._running[versions] = self._order(copies, files, now, False, gently, spared)

    def _order(
        self,
        copies: Sequence[Copy],
        files: Collection[HeldFile],
        now: float,
        from_disk: bool,
        gently: bool = False,
        spared: Collection[str] = (),
        since: float = inf,
        carried: Mapping[HeldFile, Check] | None = None,
        counts_writes: bool = False,
    ) -> _Inspection:
        """The copies in `spared` do not give up their memory for it. Only a start's check has `carried`."""
        places = {f: (c, f"{c.folder}/{f.holders[c]}") for c in copies for f in files if c in f.holders}
        entries = {path: file.entry for file, (_, path) in places.items()}
        if not (from_disk or carried):
            self._memory.admit(copies, places, {*spared, *self._in_use()})
        mappings = {path: file.mapping for file, (_, path) in places.items() if file.mapping}
        folders = {copy.folder: copy.manifest for copy in copies}
        job, age_s = self._actions_due.new_job(), now - since if since < inf else None
        checks = {
            file: carried.get(file) or self.checks.begin(file, copy, now)
            for file, (copy, _) in places.items()
            if carried is not None and file.mappable and not file.mapping
        }
        for check in checks.values():
            check.from_disk = from_disk
        leases = {places[file][1]: check.number for file, check in checks.items()}
        order = Inspect(job, folders, entries, mappings, from_disk, gently, age_s, leases, counts_writes)
        read = [f for f in places if (from_disk or not f.resident) and f not in (carried or ())]
        is_routine = not from_disk and _are_few_and_small(read) and all(f.read_at > -inf for f in read)
        total = 0 if is_routine else sum(file.entry.bytes for file in read)
        self._actions_due.add(order)
        return _Inspection(copies, places, order, now, now, total, since=since, checks=checks)

    def _finish(self, job: int, now: float) -> _Inspection | None:
        self.note_damage()
        for version, running in self._confirming.items():
            if running.order.job == job:
                return self._end_confirming(version, now, is_over=True)
        versions = next((v for v, running in self._running.items() if running.order.job == job), None)
        return None if versions is None else self._running.pop(versions)

    def _cancel(self, versions: Versions) -> None:
        if running := self._running.pop(versions, None):
            self._actions_due.add(CancelInspection(running.order.job))

    @staticmethod
    def _settle(verification: _Verification, version: str, damaged: bool, shadowed: bool = False) -> None:
        if version in verification.pending:
            verification.pending.remove(version)
            shown = target_of(layout.backed_by(version))
            if shadowed or version not in verification.beneath:
                (verification.shadowed if shadowed else verification.checked).append(shown)
            if damaged and shown not in verification.damaged:
                verification.damaged.append(shown)


def is_as_read(copy: Copy, event: Inspected) -> bool:
    """Whether nothing has been written to a copy, or put in it, since its files were hashed."""
    unchanged = (
        file.read_at > -inf and file.stamp and file.stamp == event.stamps.get(f"{copy.folder}/{path}")
        for path, file in copy.files.items()
    )
    return not event.folder_faults and all(unchanged)


def _files_of(copies: Sequence[Copy]) -> list[HeldFile]:
    return list(dict.fromkeys(file for copy in copies for file in copy.files.values()))


def _are_few_and_small(files: Collection[HeldFile]) -> bool:
    total_bytes = sum(file.entry.bytes for file in files)
    return len(files) <= ROUTINE_READ[0] and total_bytes <= ROUTINE_READ[1]


def _stale_files(copy: Copy, since: float, counts_writes: bool) -> list[HeldFile]:
    return [file for file in copy.files.values() if file.seen_at(counts_writes) < since]
