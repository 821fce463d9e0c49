"""Times the drain of each stopping server, and ends it with a commit."""

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.deployments import RollLimits
from weightline.records.starts import Start


class Drains:
    """Each scheduler times a drain from when it first saw it, so no two clocks are ever compared."""

    def __init__(self, cache: SchedulerCache) -> None:
        self._cache = cache
        self._spans: dict[str, tuple[float, float]] = {}
        """When each drain began and when it ends, on the cache's `working_s`."""
        self._unseen: set[str] = set()
        """Those that stand down, and whose drain has yet to be committed."""
        cache.listen_unless_plain(self._changed)

    def committed(self) -> None:
        """A standby is killed with no grace, so a slow commit must not shorten the drain before that."""
        now_s = self._cache.working_s
        for name in self._unseen & self._spans.keys():
            began_s, end_s = self._spans[name]
            self._spans[name] = now_s, now_s + end_s - began_s
        self._unseen.clear()

    def elapsed_s(self, start: Start) -> float:
        return self._cache.working_s - self._spans[start.name][0]

    def remaining_s(self, start: Start) -> float:
        span = self._spans.get(start.name)
        return span[1] - self._cache.working_s if span else 0.0

    def end(self, start: Start) -> None:
        self._cache.write(replace(start, stop_at=None))
        if head := self._cache.state.members.get(start.name, {}).get(0):
            self.end(head)

    def continue_from(self, earlier: "Drains") -> None:
        shift_s = self._cache.working_s - earlier._cache.working_s
        for name in self._spans:
            if span := earlier._spans.get(name):
                self._spans[name] = span[0] + shift_s, span[1] + shift_s

    def sweep(self) -> None:
        cache = self._cache
        for name in [name for name, (_, end_s) in self._spans.items() if end_s <= cache.working_s]:
            self.end(cache.state.starts[name])

    def _changed(self, old: Start | None, new: Start | None) -> None:
        # The other members of a group drain until rank 0 has gone.
        if new and new.stop_at is not None and not new.rank:
            if new.name not in self._spans:
                began_s = self._cache.working_now_s
                self._spans[new.name] = began_s, began_s + self._length_s(new)
                if new.stands_down:
                    self._unseen.add(new.name)
        elif old:
            self._spans.pop(old.name, None)

    def _length_s(self, start: Start) -> float:
        if start.drain_s is not None:
            return start.drain_s
        # Release 0.3.0 recorded only when a drain would end by its own clock.
        deployment = self._cache.state.deployments.get(start.deployment or "")
        return (deployment.limits if deployment else RollLimits()).drain_s
