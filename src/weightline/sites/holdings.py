"""Which versions each site has copies of, in two bytes a version.

A hash of the name gives a shard and a mark. Each shard is a part of the summary, so a new copy costs only its
own shard. With 70,000 versions in a site, about one in 240 of the others seems to be there too.
"""

from collections.abc import Iterable

from blake3 import blake3

from weightline.policy.state import CatalogState, Transition
from weightline.records.machines import Inventory, Machine
from weightline.sites.summaries import Summaries

_SHARDS = [f"held/{number:x}" for number in range(256)]


class SiteCopies:
    def __init__(self, state: CatalogState, summaries: Summaries) -> None:
        self._state = state
        self._summaries = summaries
        self._marks: dict[str, dict[str, bytes]] = {}
        """By shard and version. It is empty except at a leader."""
        self._stale: set[str] = set()

    def holds(self, site: str, version: str) -> bool:
        """Whether it probably has a whole copy of this version or part."""
        shard, mark = _place(version)
        marks = self._summaries.part(site, shard) or b""
        found = marks.find(mark)
        while found > 0 and found % 2:
            found = marks.find(mark, found + 1)
        return found >= 0

    def begin_term(self) -> None:
        self._marks, self._stale = {}, set()

    def catalog_changed(self, transitions: Iterable[Transition]) -> None:
        for old, new in transitions if self._marks else ():
            if type(old) is Inventory or type(new) is Inventory:
                before, after = (
                    {*e.versions, *e.deltas} if type(e) is Inventory else set() for e in (old, new)
                )
                self._stale |= before ^ after
            elif type(old) is Machine and type(new) is Machine and old.dead != new.dead:
                inventory = self._state.inventories.get(new.name)
                self._stale.update(inventory.versions if inventory else ())

    def tick(self) -> None:
        changed = set[str]()
        if not self._marks:
            self._marks = {shard: {} for shard in _SHARDS}
            self._stale = {*self._state.holders, *self._state.delta_holders}
            changed.update(_SHARDS)
        while self._stale:
            shard, mark = _place(version := self._stale.pop())
            marks = self._marks[shard]
            if bool(self._state.count_copies(version)) != (version in marks):
                changed.add(shard)
                if marks.pop(version, None) is None:
                    marks[version] = mark
        self._summaries.set_parts(
            {shard: b"".join(sorted(self._marks[shard].values())) for shard in sorted(changed)}
        )


def _place(version: str) -> tuple[str, bytes]:
    digest = blake3(version.encode()).digest(3)
    return _SHARDS[digest[0]], digest[1:]
