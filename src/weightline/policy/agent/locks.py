"""Which pages are locked in memory, and when the reads that will free them may use the disk."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from math import inf

from weightline.policy.agent.disk_usage import HeldFile

REST_RATIO = 9
"""A read that nobody waits for is followed by a rest that is so many times as long."""
LONGEST_DELAY_S = 120.0
"""After this long such a read no longer gives way to other work, since it keeps memory locked."""


@dataclass(slots=True)
class _Lock:
    files: Collection[HeldFile]
    is_pending: bool = True
    has_holes: bool = False


@dataclass(slots=True)
class Locks:
    """By the job of the inspection that took them."""

    _locks: dict[int, _Lock] = field(default_factory=dict)

    def files(self) -> set[HeldFile]:
        return {file for lock in self._locks.values() for file in lock.files}

    def files_of(self, job: int) -> Collection[HeldFile]:
        lock = self._locks.get(job)
        return lock.files if lock and not lock.is_pending else ()

    def has_holes(self, job: int) -> bool:
        return job in self._locks and self._locks[job].has_holes

    def ask(self, job: int, files: Iterable[HeldFile]) -> None:
        self._locks[job] = _Lock(set(files))

    def settle(self, job: int, locked: Iterable[HeldFile] = ()) -> None:
        """Its inspection has ended, in any way."""
        if (lock := self._locks.get(job)) and lock.is_pending:
            lock.files, lock.is_pending = {file for file in locked if file in lock.files}, False

    def lose(self, jobs: Iterable[int]) -> None:
        for lock in filter(None, map(self._locks.get, jobs)):
            lock.files = ()

    def note_holes(self, files: Collection[HeldFile]) -> None:
        """The kernel may unmap even a locked page, when it splits a large one."""
        for lock in self._locks.values():
            lock.has_holes |= any(file in lock.files for file in files)

    def release_all_but(self, in_use: Collection[int]) -> list[int]:
        jobs = [job for job, lock in self._locks.items() if job not in in_use and not lock.is_pending]
        for job in jobs:
            del self._locks[job]
        return jobs


@dataclass(slots=True)
class Rest:
    """Holds the reads behind shielded servers to a tenth of the disk's time, however many starts come."""

    until: float = -inf
    _spent_s: float = 0.0

    def spend(self, seconds: float) -> None:
        self._spent_s += seconds

    def begin(self, now: float) -> None:
        if self._spent_s:
            self.until, self._spent_s = now + min(REST_RATIO * self._spent_s, LONGEST_DELAY_S), 0.0
