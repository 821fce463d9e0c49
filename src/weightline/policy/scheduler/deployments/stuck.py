"""Finds the replicas whose servers have ended, or were told to, but whose processes do not go."""

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.liveness import REPLACE_WITHIN_S
from weightline.policy.telemetry import holding_of
from weightline.records.deployments import Deployment
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase
from weightline.records.starts import DAEMON_NOT_STOPPED, LEFTOVER_CAUSES, UNKILLABLE, Start, State

DAEMON_PATIENCE_S = 60.0
"""A stop has a deadline of its own, after which the agent says `unkillable`. A daemon's stop has none."""


class Stuck:
    def __init__(self, cache: SchedulerCache) -> None:
        self._cache = cache
        self._ending_since: dict[str, float] = {}
        cache.listen_unless_plain(self._changed)

    def newly(self, deployment: Deployment) -> list[tuple[Start, Reason]]:
        """The replicas that are stuck and that the record does not yet list, with what their agents say."""
        cache, found = self._cache, []
        for start in cache.state.starts_of_deployment[deployment.name].values():
            if (reason := self._why_ending(start)) and start.name not in deployment.stuck:
                since_s = self._ending_since.setdefault(start.name, cache.working_s)
                patience_s = DAEMON_PATIENCE_S if start.state is State.STOPPING else REPLACE_WITHIN_S
                if reason.cause == UNKILLABLE or cache.working_s - since_s >= patience_s:
                    found.append((start, reason))
        return found

    def _why_ending(self, start: Start) -> Reason | None:
        if start.group:
            return next(filter(None, map(self._why_ending, self._cache.state.bookings(start))), None)
        if start.state is State.QUEUED or (start.state is not State.PLACED and start.reason is None):
            return None
        held = holding_of(self._cache.reports.get(start.machine or ""), start)
        if held is None:
            return None
        cause = held.reason.cause if held.reason else None
        if start.state is State.STOPPING:
            return held.reason if cause in (UNKILLABLE, DAEMON_NOT_STOPPED) else None
        if cause in LEFTOVER_CAUSES or held.phase is Phase.STOPPING:
            return held.reason or Reason(Code.SERVER_EXITED, f"the server on {start.machine} is ending")
        return None

    def _changed(self, old: Start | None, new: Start | None) -> None:
        if old and not new:
            self._ending_since.pop(old.name, None)
