"""A start's one check, which is carried from its pin to its launch.

A file that is not kept in memory is read under a kernel lease. For a short while, a later inspection takes
the unbroken lease in place of another read, and compares only paths and inodes.
A fetch that reads its chunks back from the disk begins such a check, and the pin's inspection reads the rest.
journal/one-pass.md has the reasons.
"""

from collections.abc import Callable, Collection, Iterable, Mapping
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
    copy: Copy
    began_at: float
    from_disk: bool | None = None
    """None while only a fetch has read for it, which does for the disk and for the cache."""
    fetch: int = -1
    """The job of that fetch, until an inspection has ended."""
    ended_at: float = inf
    good_until: float = -inf

    def counts_for(self, hold: Hold) -> bool:
        """A pin may share a read that was under way when its start came. Nothing else may."""
        is_for_pin = hold.phase is Phase.WAITING and type(hold) is Hold
        return hold.began_at <= (self.ended_at if is_for_pin else self.began_at)

    def end(self, now: float) -> None:
        self.ended_at, self.good_until = now, now + max(CARRIED_S, now - self.began_at)


class Checks:
    """The checks that are under way or may still be carried."""

    def __init__(self, actions_due: ActionQueue) -> None:
        self._actions_due = actions_due
        self._checks: dict[HeldFile, Check] = {}

    def read_back(self, copy: Copy, always: bool, now: float) -> None:
        """For a copy that is being fetched, and that a start waits for."""
        files = {entry.path: copy.files[entry.path] for entry in copy.targets}
        new = {path: file for path, file in files.items() if file.mappable and file not in self._checks}
        for file in new.values():
            self._checks[file] = Check(self._actions_due.new_job(), copy, now, fetch=copy.job)
        if new:
            numbers = {path: self._checks[file].number for path, file in new.items()}
            self._actions_due.add(ReadBack(copy.job, numbers, always))

    def fetched(self, event: Fetched, now: float) -> None:
        for check in self._checks.values() if event.read_back else ():
            if check.number in event.read_back:
                check.end(now)

    def for_hold(self, hold: Hold, files: Iterable[HeldFile], from_disk: bool, now: float) -> list[HeldFile]:
        """Returns the files whose checks it can carry, and ends those of the others."""
        known = {file: self._checks[file] for file in files if file in self._checks}
        kept = [
            file
            for file, check in known.items()
            if now <= check.good_until and check.from_disk in (from_disk, None) and check.counts_for(hold)
        ]
        self.drop(known.keys() - kept)
        return kept

    def of(self, file: HeldFile, copy: Copy, from_disk: bool, now: float) -> Check:
        if file not in self._checks:
            self._checks[file] = Check(self._actions_due.new_job(), copy, now)
        self._checks[file].from_disk = from_disk
        return self._checks[file]

    def settle(
        self, checks: Mapping[HeldFile, Check], carried: Collection[HeldFile], began_at: float, now: float
    ) -> bool:
        """Takes the end of an inspection that began then. Returns whether all that it carried was in time."""
        for file, check in checks.items():
            if file not in carried:
                check.began_at = began_at
                check.end(now)
            elif check.fetch >= 0:  # The read has gone on with what the fetch left.
                check.end(check.ended_at + now - began_at)
            check.fetch = -1
        if is_late := any(check.good_until < now for check in checks.values()):
            self.drop(checks)  # All, or two sets of files could outlast each other for good.
        return not is_late

    def drop(self, files: Iterable[HeldFile]) -> None:
        if numbers := sorted(self._checks.pop(file).number for file in files if file in self._checks):
            self._actions_due.add(Unmap(tuple(numbers)))

    def keep_only(self, is_wanted: Callable[[Copy], bool], in_use: Collection[HeldFile], now: float) -> None:
        def is_of_use(file: HeldFile, check: Check) -> bool:
            return now <= check.good_until or file in in_use or check.fetch == check.copy.job

        self.drop(
            [f for f, check in self._checks.items() if not (is_wanted(check.copy) and is_of_use(f, check))]
        )

    def __bool__(self) -> bool:
        return bool(self._checks)
