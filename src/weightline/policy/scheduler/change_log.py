"""Keeps the record of who changed what, within its bound."""

from collections import defaultdict

from msgspec.structs import replace
from sortedcontainers import SortedList

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.catalog import Deletion
from weightline.records.changes import MAX_CHANGES, MAX_TEXT, LoggedChange
from weightline.records.teams import Principal


class ChangeLog:
    """When it is full, the principal and action with the most entries lose their oldest.

    So a busy autoscaler pushes out only its own scaling.
    """

    def __init__(self, cache: SchedulerCache) -> None:
        self._cache = cache
        self._latest = 0
        self._alike: defaultdict[tuple[Principal, str], SortedList[str]] = defaultdict(SortedList)
        cache.listen(LoggedChange, self._changed)

    def add(self, change: LoggedChange) -> None:
        cache = self._cache
        if len(cache.state.changes) >= MAX_CHANGES:
            _, oldest = min((-len(names), names[0]) for names in self._alike.values())
            cache.write(Deletion(LoggedChange, oldest))
        if change.action in ("rollback", "promote") and (moved := cache.state.deployments.get(change.target)):
            # Only the leader knows which release that was.
            runtime = f" runtime={moved.spec.runtime}" * bool(moved.spec.runtime)
            change = replace(change, detail=f"version={moved.spec.version}{runtime}"[:MAX_TEXT])
        number = max(self._latest + 1, int(cache.now * 1e6))
        cache.write(replace(change, name=f"{number:014x}", at=cache.now))

    def _changed(self, old: LoggedChange | None, new: LoggedChange | None) -> None:
        if old:
            (names := self._alike[old.by, old.action]).remove(old.name)
            if not names:
                del self._alike[old.by, old.action]
        if new:
            self._alike[new.by, new.action].add(new.name)
            self._latest = max(self._latest, int(new.name, 16))
