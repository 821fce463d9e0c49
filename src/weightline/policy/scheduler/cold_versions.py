"""Finds the versions that compete for the origin, and tells the machines of those that must wait."""

from collections import defaultdict
from collections.abc import Iterator

from msgspec.structs import replace

from weightline.policy.fanout.origin_turns import Cold, OriginTurns
from weightline.policy.planner import Planner
from weightline.policy.planner.index.entities import VersionState
from weightline.policy.planner.settings import PlannerSettings
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.deployments.spares import Spares
from weightline.policy.sites.entrances import Entrances
from weightline.policy.sites.origin_order import OriginOrder, origin_needs
from weightline.policy.telemetry import work_on
from weightline.records.guidance import Guidance
from weightline.records.names import version_of
from weightline.records.plans import site_of
from weightline.records.sites import ORIGIN


class ColdVersions:
    """It lasts for one term. To a site, the other sites are part of the origin."""

    def __init__(
        self,
        cache: SchedulerCache,
        planner: Planner,
        spares: Spares,
        entrances: Entrances,
        settings: PlannerSettings,
    ) -> None:
        self._cache, self._planner, self._spares = cache, planner, spares
        self._entrances = entrances
        self._turns = OriginTurns(settings.link_bytes_per_s, settings.origin_bytes_per_s)
        self._order = OriginOrder()
        self._behind: dict[str, str] = {}

    def review(self) -> list[str]:
        """Returns the machines whose guidance has changed."""
        copies: defaultdict[str, list[VersionState]] = defaultdict(list)
        for copy in self._planner.unheld():
            copies[version_of(copy.name)].append(copy)
        in_a_fleet, now_s = len(self._cache.state.sites) > 1, self._cache.working_s
        found = dict(self._cold(copies)) if len(copies) > 1 or in_a_fleet else {}
        cold, entrances = list(found), self._entrances
        own = [
            c._replace(bytes_per_s=r) for c, r in found.items() if not entrances.neighbours.holders(c.version)
        ]
        entrances.origin_needs = origin_needs(own, entrances.intake_bytes_per_s)
        behind = self._order.review(own, entrances.origin_needs_elsewhere(), now_s)
        if cold and in_a_fleet:
            # Each site would put equals in an order of its own, and so break up the trees among them.
            first = max(each.priority for each in cold)
            cold = [each._replace(may_wait=each.may_wait and each.priority < first) for each in cold]
        before, self._behind = self._behind, behind | self._turns.review(cold, now_s)
        self._entrances.put_off(self._behind)
        return self._planner.receivers_of({name for name, _ in before.items() ^ self._behind.items()})

    def marked(self, guidance: dict[str, Guidance]) -> dict[str, Guidance]:
        for machine, each in guidance.items() if self._behind else ():
            plans = {
                tree: replace(plan, behind=self._behind.get(version_of(tree), ""))
                for tree, plan in each.plans.items()
            }
            guidance[machine] = replace(each, plans=plans)
        return guidance

    def _cold(self, by_version: dict[str, list[VersionState]]) -> Iterator[tuple[Cold, float]]:
        """Each with the rate at which it comes from the origin itself."""
        for version, copies in by_version.items():
            starts = [s for copy in copies for fetch in copy.fetches.values() for s in fetch.waiting.values()]
            priorities = [each for copy in copies for each in self._spares.priorities.get(copy.name, ())]
            priorities += (start.spec.priority for start in starts)
            works = [[w for h in copy.fetches if (w := work_on(h.report, copy.name))] for copy in copies]
            sources = {source for each in works for w in each if w.detail for source in w.detail.sources}
            is_read = any(source == ORIGIN or site_of(source) for source in sources)
            delta = copies[0].record and copies[0].record.delta
            is_rebuilt = delta and self._cache.state.holding_any(delta.base)
            if priorities and (is_read or self._turns.knows(version)) and not is_rebuilt:
                cold = Cold(
                    version,
                    max(priorities),
                    all(start.deployment for start in starts),
                    len(copies),
                    sum(min(w.total_bytes - w.done_bytes for w in each) for each in works if each),
                    sum(max(w.bytes_per_s for w in each) for each in works if each),
                )
                yield cold, cold.bytes_per_s * (ORIGIN in sources)
