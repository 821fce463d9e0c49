"""Whether a release's files can be had. No replica is stopped for the sake of one that could not start."""

import math

from weightline.policy.scheduler.deployments.census import Census
from weightline.policy.scheduler.deployments.context import Context
from weightline.policy.telemetry import work_on
from weightline.records.deployments import NO_SOURCE
from weightline.records.names import version_of
from weightline.records.reasons import Code, Reason
from weightline.records.starts import StartSpec, State

REFETCH_WITHIN_S = 150.0
"""A fetch that has stalled is called off, and is begun again well within this time."""


class Supply:
    """A copy on a machine that answers is proof. The origin's word counts only if no fetch has room."""

    def __init__(self, context: Context) -> None:
        self._cache, self._liveness = context.cache, context.liveness
        self._fetched_s = -math.inf

    def is_sure(self, spec: StartSpec, census: Census) -> bool:
        if not (unheld := self._unheld(spec)):
            return True
        now_s, reports = self._cache.working_s, self._cache.reports
        machines = {name for start in census.old for name in start.machines}
        works = [work for name in machines for copy in unheld if (work := work_on(reports.get(name), copy))]
        if works:
            has_room = any(not (each.reason and each.reason.code is Code.NO_DISK_SPACE) for each in works)
            self._fetched_s = now_s if has_room else -math.inf
        is_awaited = any(each.state is State.QUEUED and each.spec == spec for each in census.current)
        return not (is_awaited or now_s - self._fetched_s < REFETCH_WITHIN_S or self.hindrance(spec))

    def reason(self, spec: StartSpec, census: Census) -> Reason | None:
        """None while a fetch advances, as from another site, a delta or a file that its machine has."""
        reports, replicas = self._cache.reports, (*census.old, *census.current)
        asked = ((name, copy) for copy in self._unheld(spec) for start in replicas for name in start.machines)
        works = (work_on(reports.get(name), copy) for name, copy in asked)
        is_arriving = any(work and work.bytes_per_s > 0 and not work.reason for work in works)
        return None if is_arriving else self.hindrance(spec)

    def hindrance(self, spec: StartSpec) -> Reason | None:
        for copy in self._unheld(spec):
            waits = f"no replica is stopped for {copy}, since no machine has it and the origin"
            if (version := self._cache.state.holdable(copy)) and version.origin_broken:
                return Reason(Code.ORIGIN_CHANGED, f"{waits} has lost a file of it", NO_SOURCE)
            if self._cache.origin_is_away(version_of(copy)):
                return Reason(Code.ORIGIN_UNAVAILABLE, f"{waits} does not answer")
        return None

    def _unheld(self, spec: StartSpec) -> list[str]:
        state = self._cache.state
        if (saved := state.versions.get(spec.version)) is None:
            return []
        ranks = (spec.for_rank(rank, saved.terms) for rank in range(spec.machines or 1))
        return [
            copy
            for copy in dict.fromkeys(copy for rank in ranks for copy in rank.versions)
            if all(map(self._liveness.is_away, state.sources(copy)))
            and all(map(self._liveness.is_away, state.writing_back(copy)))
        ]
