"""The site that is asked for `anywhere`: it gathers offers, splits, and keeps its couriers going."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Collection, Hashable, Sequence
from functools import partial
from random import Random

from weightline.controller.api.across.courier import Courier, persist
from weightline.controller.api.across.hosting import Hosting
from weightline.controller.api.across.offers import Offers
from weightline.controller.api.across.own_site import OwnSite
from weightline.controller.leader.history import START_KEY_PREFIX
from weightline.policy.state import Transition
from weightline.records.anywhere import RECALLING_SHARES, Dealings, RemoteStart
from weightline.records.commands import CreateStarts, MoveStarts, SplitStarts
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import Site
from weightline.records.starts import Request, Start

AWAIT_ANSWERS_S = 1.5
"""So long a reply waits for the sites to take their shares, and a request for those of a restore's recall."""

log = logging.getLogger(__name__)


class Asking:
    def __init__(self, own: OwnSite, rng: Random) -> None:
        self._own, self._rng = own, rng
        self._core = core = own.core
        self._catalog, self._state = core.catalog, core.catalog.state
        self.offers = Offers(own)
        self._hosting = Hosting(own, rng)
        self._term: tuple[int, int] | None = None
        self._couriers: dict[str, Courier] = {}
        self._jobs: dict[Hashable, asyncio.Task[None]] = {}
        self._again: set[Hashable] = set()
        self._unsubscribe = core.subscribe(self._catalog_changed)

    def close(self) -> None:
        self._unsubscribe()
        self._end_term()

    async def is_site(self) -> bool:
        if self._core.sites.me is None:
            await self._core.barrier()
        return self._core.sites.me is not None

    async def start(
        self, asked: CreateStarts, regions: Collection[str], key: str | None = None, backlog: int = 0
    ) -> list[Start]:
        """Commits every replica for some site, and gives the sites a moment to take them."""
        began = self._core.monotonic()
        eligible = await self.offers.eligible(asked.spec, regions)
        await self._own.until(lambda: not self._unrecalled(eligible), AWAIT_ANSWERS_S)
        generation, unrecalled = self._catalog.generation, self._unrecalled(eligible)
        offers = () if unrecalled else await self.offers.gather(asked.spec, asked.replicas, eligible)
        command = SplitStarts(
            asked.key,
            asked.spec,
            asked.replicas,
            tuple(sorted(set(regions))),
            self._own.name,
            generation,
            tuple(offers),
            unrecalled,
        )
        made, remotes = await self._submit(command, key, backlog), self._state.remote_starts
        untaken = [start.name for start in made if start.site]
        left_s = min(AWAIT_ANSWERS_S, began + 2 * AWAIT_ANSWERS_S - self._core.monotonic())
        await self._own.until_none(untaken, lambda id: id in remotes and bool(remotes[id].split), left_s)
        latest = {start.name: start for start in await self._own.read([s.name for s in made if s.site])}
        return [latest.get(start.name, start) for start in made]

    async def _submit(self, command: SplitStarts, key: str | None, backlog: int) -> Sequence[Start]:
        """A restore can leave a key without some of its starts, while others of them run elsewhere."""
        try:
            return (await self._core.submit(command, key, backlog)).starts
        except WeightlineError as error:
            is_conflict = error.reason.code is Code.KEY_CONFLICT and not command.regions
            if is_conflict and await self._may_predate_name(command.key):
                plain = CreateStarts(command.key, command.spec, command.replicas)
                return (await self._core.submit(plain, key, backlog)).starts
            if error.reason.code is not Code.STARTS_EXPIRED or not self._catalog.has_lost_writes:
                raise
            requests = await self._catalog.read(Request, [START_KEY_PREFIX + command.key])
            ids = [id for request in requests.values() for id in request.all_start_ids]
            if not (command.unrecalled or await self._own.read(ids)):
                raise
        if command.unrecalled or not await self._own.bury_lost(dict.fromkeys(ids, command.spec.version)):
            message = "the catalog was restored, and has yet to find all of this key's starts; retry"
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, message, RECALLING_SHARES)
        return await self._own.read(ids)

    async def _may_predate_name(self, key: str) -> bool:
        """Until a cluster is a site, it takes `anywhere` for a plain request. A restore hides the order."""
        catalog = self._catalog
        if catalog.has_lost_writes:
            return True
        return self._own.name in await catalog.created_since(Site, START_KEY_PREFIX + key)

    def _unrecalled(self, sites: Collection[str]) -> tuple[str, ...]:
        dealings, generation = self._state.dealings, self._catalog.generation
        others = [site for site in sites if site != self._own.name] if self._catalog.has_lost_writes else []
        unrecalled = [site for site in others if dealings.get(site, Dealings(site)).recalled_in != generation]
        return (*unrecalled, *[self._own.name] * (self._own.name in sites and self._own.awaits_machines))

    # The leader's work

    def _catalog_changed(self, transitions: list[Transition], ended: list[Start], revision: int) -> None:
        self._own.catalog_changed()
        if not (self._state.sites or self._term):
            return
        self._hosting.catalog_changed(transitions, ended)
        catalog, fence = self._catalog, self._catalog.fence
        leads = catalog.loaded and fence and fence.leader == self._core.config.name
        term = (catalog.generation, fence.epoch) if fence and leads else None
        changed: Sequence[object] = [new for _, new in transitions]
        if term != self._term:
            self._end_term()
            self._term, changed = term, [*self._state.sites.values(), *self._state.remote_starts.values()]
        for record in changed if term else ():
            if type(record) is RemoteStart:
                self._see_to_start(record)
            elif type(record) is Site and not record.own:
                self._see_to_site(record)
            elif type(record) is Dealings:
                self._see_to_lost(record.name)

    def _see_to_start(self, remote: RemoteStart) -> None:
        if remote.declined:
            self._run(("", remote.split), partial(self._move, remote.split))
            return
        courier = self._courier(site := remote.start.site)
        self._run((site, "follow"), courier.follow)
        if courier.owes_reminder(remote):
            share = remote.taken_from, remote.share
            self._run((site, "remind", share), partial(courier.remind, *share))
        if remote.split:
            self._run(
                (site, remote.split, remote.share), partial(courier.deliver, remote.split, remote.share)
            )
        elif remote.owes_stop:
            self._run((site, "stop"), courier.stop)

    def _see_to_lost(self, site: str) -> None:
        if self._state.dealings.get(site, Dealings(site)).unstopped:
            self._run((site, "stop lost"), self._courier(site).stop_lost)

    def _see_to_site(self, site: Site) -> None:
        if site.removed:
            if job := self._jobs.pop((site.name, "recall"), None):
                job.cancel()
            return
        self._see_to_lost(site.name)
        if site.guest:
            self._run((site.name, "secret"), self._courier(site.name).make_secret)
        if self._unrecalled([site.name]) and (site.name, "recall") not in self._jobs:
            self._run((site.name, "recall"), self._courier(site.name).recall)

    def _courier(self, site: str) -> Courier:
        if site not in self._couriers:
            self._couriers[site] = Courier(self._own, site, self._rng)
        return self._couriers[site]

    async def _move(self, name: str) -> bool:
        plan, remotes, generation = (
            self._state.splits.get(name),
            self._state.remote_starts,
            self._catalog.generation,
        )
        declined = [remotes[id] for id in plan.ids if id in remotes and remotes[id].declined] if plan else []
        if plan and declined:
            eligible = await self.offers.eligible(plan.spec, plan.regions, must_exist=False)
            if self._unrecalled(eligible):
                return False
            tried = [share.site for share in plan.shares if declined[0].name in share.ids]
            untried = [site for site in eligible if site not in tried]
            if any(each.start.site == self._own.name for each in declined):
                offers = await self.offers.gather_all(plan.spec, eligible)
            else:
                offers = await self.offers.gather(plan.spec, len(declined), untried)
            await self._core.submit(MoveStarts(name, self._own.name, generation, tuple(offers)))
        return not any(remotes.get(each.name) == each for each in declined)

    def _run(self, key: Hashable, step: Callable[[], Awaitable[bool]]) -> None:
        """Sees to it that the step begins after this call, and is repeated until it is done."""
        self._again.add(key)
        if key not in self._jobs:
            self._jobs[key] = asyncio.create_task(self._work(key, step))

    async def _work(self, key: Hashable, step: Callable[[], Awaitable[bool]]) -> None:
        while key in self._again:
            self._again.remove(key)
            try:
                await persist(step)
            except Exception:
                log.exception("dealing with another site failed")
                self._again.add(key)
                await asyncio.sleep(5)
        del self._jobs[key]

    def _end_term(self) -> None:
        for job in self._jobs.values():
            job.cancel()
        self._jobs, self._again, self._couriers = {}, set(), {}
