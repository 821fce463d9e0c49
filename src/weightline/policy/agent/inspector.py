"""When copies are read again: before a pin, ahead of expected starts, on request, and as a scrub."""

from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from math import inf

from weightline.policy.agent.actions import Agenda, AnswerVerify, CancelInspection, Inspect, Offer
from weightline.policy.agent.events import Inspected, InspectionFailed, VerifyAsked
from weightline.policy.agent.ledger import Copy, Stage
from weightline.policy.agent.store import Condition, Store
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase

FRESH_S = 60.0
"""A pin needs every file to have been hashed this recently."""
RENEW_S = 45.0
"""A file this old is read along with those that must be."""
RETRY_S = 5.0
_MIN_TIMED_BYTES = 4 * 1024 * 1024


@dataclass(slots=True)
class _Inspection:
    copy: Copy
    order: Inspect
    began_at: float
    total_bytes: int
    done_bytes: int = 0
    bytes_per_s: float = 0.0


@dataclass(slots=True)
class _Verification:
    question: int
    first_job: int
    """Earlier inspections may have read a file before the question was asked."""
    pending: list[str]
    checked: list[str] = field(default_factory=list)
    damaged: list[str] = field(default_factory=list)


class Inspector:
    def __init__(self, store: Store, agenda: Agenda, scrub_period_s: float) -> None:
        self.read_bytes_per_s = 0.0
        self.read_bytes = 0
        self._store = store
        self._agenda = agenda
        self._scrub_period_s = scrub_period_s or inf
        self._scrubbed_at: float | None = None
        self._running: dict[str, _Inspection] = {}
        self._verifications: list[_Verification] = []
        self._suspects: dict[str, None] = {}
        self._outlasted: set[str] = set()
        """Versions whose last inspection took so long that the files it skipped went stale."""
        self._rest_until = -inf

    def is_fresh(self, copy: Copy, now: float) -> bool:
        return all(now - self._store.ledger.blobs[digest].read_at <= FRESH_S for digest in copy.files)

    def suspect(self, digest: str) -> None:
        if blob := self._store.ledger.blobs.get(digest):
            blob.read_at = -inf
            self._suspects[digest] = None

    def verify(self, asked: VerifyAsked) -> None:
        if self._store.condition is not Condition.SOUND:
            refusal = Reason(Code.DISK_ERROR, "the agent is still taking stock of its disk; try again")
            self._agenda.add(AnswerVerify(asked.question, (), (), refusal))
            return
        copies = self._store.ledger.copies
        versions = [v for v, copy in copies.items() if copy.has_folder and asked.version in (None, v)]
        self._verifications.append(_Verification(asked.question, self._agenda.new_job(), versions))

    def progressed(self, read_bytes: dict[int, int], now: float) -> None:
        for running in self._running.values():
            running.done_bytes = read_bytes.get(running.order.job, running.done_bytes)
            running.bytes_per_s = running.done_bytes / max(now - running.began_at, 1e-3)

    def inspected(self, event: Inspected, now: float) -> str | None:
        """Returns the version if it may be pinned at this very moment."""
        running = self._finish(event.job)
        if running is None:
            return None
        copy, order, blobs = running.copy, running.order, self._store.ledger.blobs
        for digest in order.digests:
            self._suspects.pop(digest, None)
            if digest in event.sound:
                blobs[digest].read_at, blobs[digest].stamp = now, event.sound[digest]
            else:
                self._store.damaged(digest)
        if event.sound:
            self._agenda.add(Offer(tuple(copy.files[digest] for digest in event.sound)))
        if not self.is_fresh(copy, now):
            self._outlasted.add(copy.version)
        for digest in copy.files:
            if blobs[digest].stamp is None or blobs[digest].stamp != event.stamps.get(digest):
                blobs[digest].read_at = -inf
        if event.folder_fault and copy.stage is Stage.LISTED:
            self._store.withdraw(copy, event.folder_fault)
        if len(order.digests) == len(copy.files):
            copy.checked_at = now
        self.read_bytes += running.total_bytes
        if running.total_bytes >= _MIN_TIMED_BYTES and not order.gently and now > running.began_at:
            rate = running.total_bytes / (now - running.began_at)
            self.read_bytes_per_s = (rate + (self.read_bytes_per_s or rate)) / 2
        for verification in self._verifications:
            if order.from_disk and order.job > verification.first_job and copy.stage is Stage.LISTED:
                self._settle(verification, copy.version, damaged=False)
        self.note_damage()
        return copy.version if copy.stage is Stage.LISTED and self.is_fresh(copy, now) else None

    def failed(self, event: InspectionFailed, now: float) -> None:
        if running := self._finish(event.job):
            reason = Reason(Code.DISK_ERROR, event.message)
            self._store.failures[running.copy.version] = reason
            self._rest_until = now + RETRY_S
            for verification in self._verifications:
                self._agenda.add(AnswerVerify(verification.question, (), (), reason))
            self._verifications.clear()

    def note_damage(self) -> None:
        """Must see a withdrawn copy before the store turns it into a repair."""
        for version, running in list(self._running.items()):
            if self._store.listed(version) is not running.copy:
                self._cancel(version)
        for verification in self._verifications:
            for version in list(verification.pending):
                copy = self._store.ledger.copies.get(version)
                if copy is None:
                    verification.pending.remove(version)
                elif copy.stage is Stage.WITHDRAWN:
                    self._settle(verification, version, damaged=True)

    def advance(self, awaited: Collection[str], expected: Collection[str], now: float) -> None:
        self.note_damage()
        for version in awaited:
            if version in self._running and self._running[version].order.gently:
                self._cancel(version)
            if (copy := self._store.listed(version)) and version not in self._running:
                self._inspect(copy, () if self.is_fresh(copy, now) else self._aging(copy, now), now)
        for verification in [v for v in self._verifications if not v.pending]:
            self._verifications.remove(verification)
            checked, damaged = tuple(verification.checked), tuple(verification.damaged)
            self._agenda.add(AnswerVerify(verification.question, checked, damaged))
        # The rest goes one at a time, and only while no start is using the disk.
        if now >= self._rest_until and all(running.order.gently for running in self._running.values()):
            self._begin_next(expected, now)

    def work(self) -> Iterator[CopyWork]:
        for version, running in self._running.items():
            if running.total_bytes and not running.order.gently:
                done, total = running.done_bytes, running.total_bytes
                yield CopyWork(version, Phase.VERIFYING, done, total, running.bytes_per_s)

    def _begin_next(self, expected: Collection[str], now: float) -> None:
        listed = self._store.listed
        for copy in filter(None, (listed(v) for asked in self._verifications for v in asked.pending)):
            return self._inspect(copy, tuple(copy.files), now, from_disk=True)
        for digest in list(self._suspects):
            for copy in self._store.listed_copies():
                if digest in copy.files:
                    return self._inspect(copy, (digest,), now)
            del self._suspects[digest]
            if (blob := self._store.ledger.blobs.get(digest)) and blob.whole:
                self._store.damaged(digest)
        for copy in filter(None, map(listed, expected)):
            if aging := self._aging(copy, now):
                return self._inspect(copy, aging, now)
        copies = self._store.listed_copies()
        if self._scrubbed_at is None or not copies:
            self._scrubbed_at = now
        elif not self._running and now - self._scrubbed_at >= self._scrub_period_s / len(copies):
            self._scrubbed_at = now
            copy = min(copies, key=lambda copy: copy.checked_at)
            self._inspect(copy, tuple(copy.files), now, from_disk=True, gently=True)
        return None

    def _aging(self, copy: Copy, now: float) -> tuple[str, ...]:
        blobs = self._store.ledger.blobs
        aging = tuple(digest for digest in copy.files if now - blobs[digest].read_at > RENEW_S)
        return tuple(copy.files) if aging and copy.version in self._outlasted else aging

    def _inspect(
        self, copy: Copy, digests: tuple[str, ...], now: float, from_disk: bool = False, gently: bool = False
    ) -> None:
        self._cancel(copy.version)
        self._outlasted.discard(copy.version)
        order = Inspect(self._agenda.new_job(), copy.manifest, digests, from_disk, gently)
        total = sum(copy.files[digest].bytes for digest in digests)
        self._running[copy.version] = _Inspection(copy, order, now, total)
        self._agenda.add(order)

    def _finish(self, job: int) -> _Inspection | None:
        self.note_damage()
        version = next((v for v, running in self._running.items() if running.order.job == job), None)
        return None if version is None else self._running.pop(version)

    def _cancel(self, version: str) -> None:
        if running := self._running.pop(version, None):
            self._agenda.add(CancelInspection(running.order.job))

    @staticmethod
    def _settle(verification: _Verification, version: str, damaged: bool) -> None:
        if version in verification.pending:
            verification.pending.remove(version)
            verification.checked.append(version)
            if damaged:
                verification.damaged.append(version)
