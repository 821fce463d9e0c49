"""How long each replica has run its release. Every controller keeps track, so a new leader knows."""

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.starts import Start, State


class Ages:
    """In working seconds, and from no earlier than this controller's start."""

    def __init__(self, cache: SchedulerCache) -> None:
        self._cache = cache
        self._running_since: dict[str, float] = {}
        self._well_since: dict[str, float] = {}
        self._just_ended: dict[str, float] = {}
        """The listeners of a start's end are told after its record has gone."""
        cache.listen_unless_plain(self._changed)

    def ran_s(self, start: Start) -> float:
        now_s = self._cache.working_s
        return now_s - self._running_since.get(start.name, self._just_ended.get(start.name, now_s))

    def served_s(self, start: Start) -> float:
        """Since it was last unhealthy or silent."""
        now_s = self._cache.working_s
        return now_s - self._well_since.get(start.name, now_s)

    def _changed(self, old: Start | None, new: Start | None) -> None:
        if new and new.deployment and new.state is State.RUNNING:
            if old and (old.reloaded, old.standby) != (new.reloaded, new.standby):
                self._running_since.pop(new.name, None)
                self._well_since.pop(new.name, None)
            self._running_since.setdefault(new.name, self._cache.working_s)
            if new.reason:
                self._well_since.pop(new.name, None)
            else:
                self._well_since.setdefault(new.name, self._cache.working_s)
        elif old and not new and old.name in self._running_since:
            self._just_ended = {old.name: self._running_since.pop(old.name)}
            self._well_since.pop(old.name, None)
