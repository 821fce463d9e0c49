"""A start's one check, which is carried from its pin to its launch.

A file that is not kept in memory is read under a kernel lease. For a short while, a later inspection takes
the unbroken lease in place of another read, and compares only paths and inodes.
A fetch that reads its chunks back from the disk begins such a check, and the pin's inspection reads the rest.
journal/one-pass.md has the reasons.
"""

from collections.abc import Callable, Collection
from dataclasses import dataclass
from math import inf

from weightline.policy.agent.actions import ActionQueue, ReadBack, Unmap
from weightline.policy.agent.disk_usage import Copy, HeldFile
from weightline.policy.agent.events import Fetched
from weightline.policy.agent.pins import Hold
from weightline.records.reports import Phase

CARRIED_S = 10.0
"""A check counts for this long after its read, or for as long as the read took if that is more."""


@dataclass(slots=True, eq=False)
class Check:
    """One file's. The shell keeps its lease under that number."""

    number: int
    file: HeldFile
    copy: Copy
    began_at: float
    from_disk: bool | None = None
    """None while only a fetch has read for it, which does for the disk and for the cache."""
    fetch: int = -1
    """The job of that fetch, until an inspection has ended."""
    ended_at: float = inf
    good_until: float = -inf
    idle_s: float = 0.0
    """How much longer its fetch took than a read of the copy would have."""

    def counts_for(self, hold: Hold) -> bool:
        """A pin may share a read that was under way when its start came. Nothing else may."""
        is_for_pin = hold.phase is Phase.WAITING and type(hold) is Hold
        return hold.began_at <= (self.ended_at if is_for_pin else self.began_at)

    def end(self, now: float) -> None:
        self.ended_at, self.good_until = now, now + max(CARRIED_S, now - self.began_at - self.idle_s)


class Checks:
    """The checks that are under way or may still be carried. A file has several if starts came in turn."""

    def __init__(self, actions_due: ActionQueue) -> None:
        self._actions_due = actions_due
        self._checks: list[Check] = []

    def __bool__(self) -> bool:
        return bool(self._checks)

    def begin(self, file: HeldFile, copy: Copy, now: float, fetch: int = -1) -> Check:
        self._checks.append(Check(self._actions_due.new_job(), file, copy, now, fetch=fetch))
        return self._checks[-1]

    def read_back(self, copy: Copy, always: bool, now: float) -> None:
        """For a copy that is being fetched, and that a start waits for."""
        if all(check.fetch != copy.job for check in self._checks):
            files = {entry.path: copy.files[entry.path] for entry in copy.targets}
            numbers = {
                p: self.begin(file, copy, now, copy.job).number for p, file in files.items() if file.mappable
            }
            if numbers:
                self._actions_due.add(ReadBack(copy.job, numbers, always))

    def fetched(self, event: Fetched, disk_bytes_per_s: float, now: float) -> None:
        for check in self._checks:
            if check.number in event.read_back:
                check.idle_s = max(0.0, now - check.began_at - check.copy.manifest.bytes / disk_bytes_per_s)
                check.end(now)

    def for_hold(
        self, hold: Hold, files: Collection[HeldFile], from_disk: bool, now: float
    ) -> dict[HeldFile, Check]:
        """The latest that it can carry of each of these files, unless that is marked to be read again."""
        usable = (c for c in self._checks if now <= c.good_until and c.from_disk in (from_disk, None))
        latest = {check.file: check for check in usable if check.counts_for(hold)}
        return {file: latest[file] for file in files if file in latest and file.read_at > -inf}

    def settle(
        self, checks: Collection[Check], carried: Collection[Check], began_at: float, now: float
    ) -> bool:
        """Takes the end of an inspection that began then. Returns whether all that it carried was in time."""
        for check in checks:
            if check not in carried:
                check.began_at, check.idle_s = began_at, 0.0
                check.end(now)
            elif check.fetch >= 0:  # The read has gone on with what the fetch left.
                check.end(check.ended_at + now - began_at)
            check.fetch = -1
        if is_late := any(check.good_until < now for check in checks):
            # All of them, or two sets of files could outlast each other for good.
            self.drop({check.file for check in checks})
        return not is_late

    def drop(self, files: Collection[HeldFile]) -> None:
        self._keep(lambda check: check.file not in files)

    def keep_only(self, is_wanted: Callable[[Copy], bool], in_use: Collection[Check], now: float) -> None:
        self._keep(
            lambda c: is_wanted(c.copy) and (now <= c.good_until or c in in_use or c.fetch == c.copy.job)
        )

    def _keep(self, stays: Callable[[Check], bool]) -> None:
        if numbers := tuple(check.number for check in self._checks if not stays(check)):
            self._checks = [*filter(stays, self._checks)]
            self._actions_due.add(Unmap(numbers))
