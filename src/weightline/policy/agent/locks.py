"""Which pages are locked in memory, and when the reads that will free them may use the disk."""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from math import inf

from weightline.policy.agent.actions import ActionQueue, LockPages, UnlockPages
from weightline.policy.agent.disk_usage import HeldFile

REST_RATIO = 9
"""A read that nobody waits for is followed by a rest that is so many times as long."""
LONGEST_DELAY_S = 120.0
"""After this long such a read no longer gives way to other work, since it keeps memory locked."""


class Locks:
    """The files whose pages are locked, or are being, by job."""

    def __init__(self, actions_due: ActionQueue) -> None:
        self._actions_due = actions_due
        self._files: dict[int, set[HeldFile]] = {}
        self._pending: dict[int, Mapping[int, HeldFile]] = {}
        self.lost: set[int] = set()

    def files(self) -> set[HeldFile]:
        return set().union(*self._files.values())

    def expected(self, job: int) -> Collection[HeldFile]:
        return self._files.get(job, ())

    def is_pending(self, job: int) -> bool:
        return job in self._pending

    def certain(self, job: int) -> Collection[HeldFile]:
        return () if job in self._pending else self.expected(job)

    def take(self, files: Mapping[int, HeldFile]) -> int:
        """`files` are by their numbers."""
        job = self._actions_due.new_job()
        if files:
            self._files[job], self._pending[job] = set(files.values()), files
            self._actions_due.add(LockPages(job, tuple(files)))
        return job

    def taken(self, job: int, numbers: Iterable[int]) -> None:
        if asked := self._pending.pop(job, None):
            self._files[job] &= {asked[number] for number in numbers}

    def lose(self, jobs: Iterable[int]) -> None:
        for job in self._files.keys() & jobs:
            self._files[job].clear()
            self.lost.add(job)

    def release_all_but(self, in_use: Collection[int]) -> None:
        for job in [job for job in self._files if job not in in_use]:
            del self._files[job]
            self._pending.pop(job, None)
            self.lost.discard(job)
            self._actions_due.add(UnlockPages(job))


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
