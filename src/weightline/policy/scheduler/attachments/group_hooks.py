"""A group is given one hook at a time.

Its members' hooks may wait for each other, as in a collective call. Each machine runs those that it is given
in an order of its own, so with two at once each member could wait in another.
"""

from collections.abc import Iterator

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.attachments import Binding, Stage

_IN_HOOK = (Stage.LOADING, Stage.DETACHING)


class GroupHooks:
    def __init__(self, cache: SchedulerCache) -> None:
        self._state = cache.state
        self._running: dict[str, set[str]] = {}
        self._lines: dict[str, dict[str, None]] = {}
        """By group, the names of the bindings that wait, or its own if its reload does."""
        for binding in cache.state.bindings.values():
            self._changed(None, binding)
        cache.listen(Binding, self._changed)

    def admit(self, binding: Binding) -> bool:
        """Whether its hook may run now. If another runs, it joins the line."""
        if len(binding.machines) == 1:
            return True
        if self._is_free(binding.start):
            return binding.stage is not Stage.STAGING or not self._is_name_in_use(binding)
        self._lines.setdefault(binding.start, {})[binding.name] = None
        return False

    def admit_reload(self, replica: str) -> bool:
        if replica in self._running:
            self._lines.setdefault(replica, {})[replica] = None
        return replica not in self._running

    def next_in_line(self) -> Iterator[str]:
        """Those that should ask again, until one has taken the group."""
        for group, line in list(self._lines.items()):
            if group in line and group not in self._running:
                del line[group]
                yield group
            while line and self._is_free(group):
                del line[name := next(iter(line))]
                yield name
            if not line:
                del self._lines[group]

    def _is_name_in_use(self, binding: Binding) -> bool:
        others = self._state.bindings_on[binding.start].values()
        return any(x.alias == binding.alias and x.stage not in (Stage.STAGING, Stage.FAILED) for x in others)

    def _is_free(self, group: str) -> bool:
        replica = self._state.starts.get(group)
        return group not in self._running and not (replica and replica.has_turn)

    def _changed(self, old: Binding | None, new: Binding | None) -> None:
        if old and old.start in self._running:
            self._running[old.start].discard(old.name)
            if not self._running[old.start]:
                del self._running[old.start]
        if new and len(new.machines) > 1 and new.stage in _IN_HOOK:
            self._running.setdefault(new.start, set()).add(new.name)
