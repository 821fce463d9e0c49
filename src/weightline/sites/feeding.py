"""A site's part in the trees among sites: it says what it needs, plans for others, and admits visitors."""

import asyncio
import logging
import math
from collections.abc import Callable, Iterator
from contextlib import suppress

from weightline.policy.sites import flows
from weightline.policy.sites.desk import TAKING_OVER_S, TICK_S, Desk, as_recorded, planner_of
from weightline.policy.sites.entrances import Entrances
from weightline.policy.sites.origin_order import OriginNeeds
from weightline.records.crossings import Feed, Need, Offer
from weightline.records.names import delta_name, is_delta, version_of
from weightline.records.reasons import WeightlineError
from weightline.records.sites import Site
from weightline.sites.calls import Call
from weightline.sites.fleet import Sites
from weightline.sites.flows import FLOWS, Flows
from weightline.sites.peers import nearest_trusted
from weightline.sites.summaries import Topic

Needs = dict[str, Need]
Feeds = dict[str, tuple[Feed, ...]]

PLAN = Call("plan", Needs, Feeds, from_guests=True)
OFFER = Topic("offer", Offer, for_guests=True)
ORIGIN_NEEDS = Topic("origin_needs", OriginNeeds)
REPORT_EVERY_S = 0.5
PLANNER_TIMEOUT_S = TAKING_OVER_S + 2.0
PASSED_OVER_S = 10.0
"""A planner that has not answered is left alone for so long."""
MOST_NEEDS = 512
"""Of one site at one planner. Any further fetches keep their own site's plan."""

log = logging.getLogger(__name__)


class Feeding:
    """It does nothing but at a leader. All that it exchanges is advice."""

    def __init__(
        self, sites: Sites, entrances: Entrances, crossed: flows.Flows, on_advice: Callable[[], None]
    ) -> None:
        self._sites = sites
        self._home = sites.home
        self._entrances = entrances
        self._on_advice = on_advice
        self._desk = Desk(self._all_holders)
        self._asking: dict[str, asyncio.Task[None]] = {}
        """By planner. Each gets one question at a time, so that they arrive in order."""
        self._asked: dict[str, tuple[float, set[str]]] = {}
        self._failed_at: dict[str, float] = {}
        self._planners: tuple[list[str], dict[str, str | None]] = [], {}
        self._news, self._at_desk, self._planned = asyncio.Event(), asyncio.Event(), asyncio.Condition()
        entrances.neighbours, entrances.on_need = self, self._news.set
        sites.serve(PLAN, self._plan_for)
        sites.publish(OFFER, entrances.offer)
        sites.publish(ORIGIN_NEEDS, lambda: entrances.origin_needs)
        entrances.origin_needs_elsewhere = self._origin_needs
        sites.publish(FLOWS, lambda: Flows(dict(+crossed.received), dict(+crossed.sent)))

    def own(self) -> Site | None:
        return self._sites.me if len(self._home.known) > 1 else None

    def record_of(self, site: str) -> Site | None:
        return self._home.known.get(site)

    def offers(self) -> dict[str, Offer]:
        return self._offers_of(list(self._sites.others().values()))

    def holders(self, version: str) -> dict[str, Offer]:
        others, copies = self._sites.others().values(), self._copies_with(version)
        return self._offers_of([s for s in others if any(self._sites.holds(s.name, copy) for copy in copies)])

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_planning())
            while True:
                self._news.clear()
                self._report(tasks)
                with suppress(TimeoutError):
                    async with asyncio.timeout(
                        REPORT_EVERY_S / 2 if self._planners[1] or self._asked else None
                    ):
                        await self._news.wait()

    def _origin_needs(self) -> Iterator[OriginNeeds]:
        for site in filter(self._sites.is_reachable, nearest_trusted(self._sites)):
            yield self._sites.summary(site, ORIGIN_NEEDS) or OriginNeeds()

    def _copies_with(self, version: str) -> list[str]:
        """A whole copy can feed a part."""
        whole = delta_name(version_of(version)) if is_delta(version) else version_of(version)
        return [*dict.fromkeys((version, whole, *self._home.catalog.state.containing(version)))]

    def _offers_of(self, sites: list[Site]) -> dict[str, Offer]:
        return {
            site.name: as_recorded(offer, site)
            for site in sorted(sites, key=lambda site: site.name)
            if self._sites.is_reachable(site.name) and (offer := self._sites.summary(site.name, OFFER))
        }

    def _report(self, tasks: asyncio.TaskGroup) -> None:
        now = self._home.monotonic()
        by_planner = self._by_planner(self._entrances.needs() if self._home.leads else {}, now)
        for planner in sorted({*by_planner, *self._asked} - self._asking.keys()):
            needs = by_planner.get(planner, {})
            asked_at, versions = self._asked.get(planner, (-math.inf, set()))
            if now >= asked_at + REPORT_EVERY_S or needs.keys() - versions:
                self._asking[planner] = tasks.create_task(self._ask(planner, needs))
                # The answer to a new need may be only an interim one, so the next question follows at once.
                self._asked[planner] = -math.inf if needs.keys() - versions else now, set(needs)
                if not needs:
                    del self._asked[planner]

    def _by_planner(self, needs: Needs, now: float) -> dict[str, Needs]:
        able = [
            site.name
            for site in (self._home.known.values() if needs else ())
            if site.controllers and not (site.guest or site.removed) and self._sites.is_reachable(site.name)
            if now > self._failed_at.get(site.name, -math.inf) + PASSED_OVER_S
        ]
        chosen = self._planners[1] if able == self._planners[0] else {}
        self._planners = (
            able,
            {version: chosen.get(version) or planner_of(version, able) for version in needs},
        )
        by_planner: dict[str, Needs] = {}
        for version, planner in self._planners[1].items():
            if planner and len(by_planner.setdefault(planner, {})) < MOST_NEEDS:
                by_planner[planner][version] = needs[version]
        return by_planner

    async def _ask(self, planner: str, needs: Needs) -> None:
        try:
            if self._entrances.take(await self._sites.ask(planner, PLAN, needs, PLANNER_TIMEOUT_S)):
                self._on_advice()
        except WeightlineError as error:
            log.info("site %s gave no plan, so the next is asked: %s", planner, error)
            self._failed_at[planner] = self._home.monotonic()
        finally:
            del self._asking[planner]
            self._news.set()

    async def _plan_for(self, sender: Site, needs: Needs) -> Feeds:
        if len(needs) > MOST_NEEDS:
            return {}
        self._at_desk.set()
        if interim := self._desk.hear(sender, needs, self._home.awake_s()):
            return self._desk.feeds(sender.name, needs) | interim
        lacking = sum(need.lacking_bytes > 0 for need in needs.values())
        with suppress(TimeoutError):
            async with asyncio.timeout(TAKING_OVER_S), self._planned:
                await self._planned.wait_for(lambda: len(self._desk.feeds(sender.name, needs)) >= lacking)
        return self._desk.feeds(sender.name, needs)

    async def _keep_planning(self) -> None:
        while True:
            if not self._desk.is_busy:
                self._at_desk.clear()
                await self._at_desk.wait()
            try:
                self._desk.plan(self._home.awake_s())
            except Exception:
                log.exception("planning the trees among sites broke, so it starts over")
                self._desk = Desk(self._all_holders)
            async with self._planned:
                self._planned.notify_all()
            await asyncio.sleep(TICK_S)

    def _all_holders(self, version: str) -> dict[str, Offer]:
        me, holders = self._sites.me, self.holders(version)
        if me and any(map(self._home.catalog.state.count_copies, self._copies_with(version))):
            holders[me.name] = self._entrances.offer()
        return dict(sorted(holders.items()))
