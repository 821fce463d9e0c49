"""Which files are kept in memory, within `memory_bytes`."""

from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from itertools import takewhile
from typing import NamedTuple

from weightline.policy.agent.actions import ActionQueue
from weightline.policy.agent.disk_usage import Copy, HeldFile
from weightline.policy.agent.locks import Locks
from weightline.policy.agent.store import Store

MAX_MAPPED_FILES = 8192
"""The most files kept mapped. Each takes a descriptor and one of a process's 65,530 mappings."""


class Priorities(NamedTuple):
    """What decides which copy gives up its memory."""

    unload: Sequence[str] = ()
    """The scheduler's order. The least recently used of the others go after these, and pinned ones last."""
    pinned: Collection[str] = ()


class Memory:
    """Numbers the files that the shell is to keep mapped, and makes room for them."""

    def __init__(self, store: Store, actions_due: ActionQueue, capacity_bytes: int) -> None:
        self.capacity_bytes = capacity_bytes
        self.priorities = Priorities()
        self.locks = Locks(actions_due)
        self._store = store
        self._actions_due = actions_due
        self._borrowed: set[int] = set()
        """The numbers of files that are mapped beyond the capacity, from their fetch to their launch."""
        store.in_memory.locked_bytes = lambda: _bytes(self.locks.files())

    @property
    def used_bytes(self) -> int:
        return _bytes(self._kept()) + self._store.usage.memory_bytes

    def admit(self, copies: Sequence[Copy], files: Iterable[HeldFile], spared: Collection[str]) -> None:
        """Maps these files of the copies, which are about to be hashed, if the copies can be kept whole."""
        mapped = self._store.usage.mapped
        if not (newcomers := [file for file in dict.fromkeys(files) if file.mappable and not file.mapping]):
            return
        lacking = {f for copy in copies for f in copy.files.values() if f.mappable and not f.mapping}
        over_bytes = self.used_bytes + _bytes(lacking) - self.capacity_bytes
        over_files = len(mapped) + len(lacking) - MAX_MAPPED_FILES
        victims, leaving = [], self._in_order_of_leaving({*spared, *(copy.version for copy in copies)})
        while over_bytes > 0 or over_files > 0:
            if (group := next(leaving, None)) is None:
                return
            victims += group
            over_bytes, over_files = over_bytes - _bytes(group), over_files - len(group)
        # Dropping their pages makes the kernel use those for the newcomers, and not a resident copy's.
        in_use = [file for file in victims if any(c.version in self.priorities.pinned for c in file.holders)]
        self._store.unmap(in_use)
        self._store.unmap(victims, uncache=True)
        self._number(newcomers)

    def give_way(self) -> None:
        """To the releases that live in memory alone."""
        leaving = self._in_order_of_leaving(()) if self._store.usage.in_memory else ()
        for group in takewhile(lambda _: self.used_bytes > self.capacity_bytes, leaving):
            self._store.unmap(group)

    def borrow(self, files: Iterable[HeldFile]) -> None:
        """Maps files that were not admitted, which spares their first starts a second hash.

        It takes nothing from other copies, since a fetch puts its pages in the cache anyway.
        """
        newcomers = [file for file in dict.fromkeys(files) if file.mappable and not file.mapping]
        if self.capacity_bytes and len(self._store.usage.mapped) + len(newcomers) <= MAX_MAPPED_FILES:
            self._number(newcomers)
            self._borrowed.update(file.mapping for file in newcomers)

    def give_back(self, unlaunched_versions: Callable[[], Collection[str]]) -> None:
        """Unmaps borrowed files that no start is waiting for, or that their fetch could not prove."""
        mapped = self._store.usage.mapped
        self._borrowed = {number for number in self._borrowed if number in mapped}
        unlaunched = unlaunched_versions() if self._borrowed else ()
        self._store.unmap(
            [
                file
                for file in map(mapped.__getitem__, sorted(self._borrowed))
                if file.whole != file.resident or not any(c.version in unlaunched for c in file.holders)
            ]
        )

    def lock(self, files: Iterable[HeldFile]) -> int:
        """Locks those that are resident within the capacity, and returns the job."""
        kept = {file.mapping: file for file in files if file.resident and file.mapping not in self._borrowed}
        # What is locked may have been unmapped since, as for damage.
        fits = _bytes(self.locks.files().union(kept.values())) <= self.capacity_bytes
        return self.locks.take(kept if fits else {})

    def _number(self, files: Iterable[HeldFile]) -> None:
        for file in files:
            file.mapping = self._actions_due.new_job()
            self._store.usage.mapped[file.mapping] = file

    def _kept(self) -> Iterator[HeldFile]:
        return (file for number, file in self._store.usage.mapped.items() if number not in self._borrowed)

    def _in_order_of_leaving(self, spared: Collection[str]) -> Iterator[list[HeldFile]]:
        """The mapped files in the order in which they give up their memory, grouped by copy.

        A shared file goes with the last copy that has it.
        """
        unload, pinned = self.priorities
        ranks = {version: rank for rank, version in enumerate(unload)}

        def worth(copy: Copy) -> tuple[bool, int, float, str]:
            return copy.version in pinned, ranks.get(copy.version, len(ranks)), copy.used_at, copy.version

        groups: dict[Copy, list[HeldFile]] = {}
        locked = self.locks.files()
        for file in self._kept():
            if (
                file not in locked
                and not file.in_memory
                and not any(copy.version in spared for copy in file.holders)
            ):
                groups.setdefault(max(file.holders, key=worth), []).append(file)
        return (groups[copy] for copy in sorted(groups, key=worth))


def _bytes(files: Iterable[HeldFile]) -> int:
    """A copy that lives in memory takes its share whether or not it is mapped."""
    return sum(file.entry.bytes for file in files if not file.in_memory)
