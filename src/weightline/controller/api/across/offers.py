"""Asks sites how soon they could run a start."""

import asyncio
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from weightline.controller.api.across.own_site import OwnSite
from weightline.policy.sites.splitting import (
    eligible,
    free_tiers,
    held_to_quota,
    is_sane,
    shortlist,
    worth_waiting_s,
)
from weightline.records.anywhere import SITE_UNREACHABLE, Offer
from weightline.records.catalog import STILL_RECOVERING
from weightline.records.names import shown
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.starts import StartSpec
from weightline.sites.capacity import CAPACITY
from weightline.sites.shares import OFFER

OFFER_S = 1.5


class Offers:
    def __init__(self, own: OwnSite) -> None:
        self._own = own
        self._core, self._sites = own.core, own.core.sites

    async def eligible(self, spec: StartSpec, regions: Collection[str], must_exist: bool = True) -> list[str]:
        """The sites that may run it, in the eyes of this one. A guest has only itself."""
        state, me = self._core.catalog.state, self._sites.me
        if not all(name in state.versions for name in spec.versions):
            await self._core.barrier()
            await self._core.names.make_known(spec.versions)
        places = {name for site in state.sites.values() for name in (site.name, site.region) if name}
        if must_exist and (unknown := set(regions) - places):
            known = f"there are {', '.join(sorted(places)[:50])}" if places else "this cluster is not a site"
            message = f"no site or region is called {shown(min(unknown))}; {known}"
            raise WeightlineError(Code.BAD_REQUEST, message, "unknown_site")
        for name in spec.versions:
            if name not in state.versions:
                if self._core.catalog.recovering:
                    raise WeightlineError.of(STILL_RECOVERING)
                raise WeightlineError(Code.UNKNOWN_VERSION, f"unknown version {name}; publish it first")
        if me is None:
            return [""]
        sites = [me] if me.guest else [me, *self._sites.others().values()]
        return eligible(sites, [state.versions[name].terms for name in spec.versions], regions)

    async def gather(self, spec: StartSpec, replicas: int, sites: Sequence[str]) -> list[Offer]:
        """Enough offers for so many. Others may take those places, so it also notes if sites are left."""
        offers = await self._gather_enough(spec, replicas, sites)
        unasked = set(sites).difference(offer.site for offer in offers)
        return [*offers, Offer(min(unasked), is_pending=True)] if unasked else offers

    async def gather_all(self, spec: StartSpec, sites: Sequence[str]) -> list[Offer]:
        own = self._own
        return await asyncio.gather(
            *(own.offer(spec) if s == own.name else self._ask(s, spec) for s in sites)
        )

    async def _gather_enough(self, spec: StartSpec, replicas: int, sites: Sequence[str]) -> list[Offer]:
        """Asks the likeliest sites, and the others only if those have too little room."""
        offers = [await self._own.offer(spec)] if self._own.name in sites else []
        others = [site for site in sites if site != self._own.name]
        trips = [self._sites.round_trip_s(site) for site in others]
        if worth_waiting_s(offers, replicas) <= min(
            (each for each in trips if each is not None), default=0.0
        ):
            return offers
        if (version := self._core.catalog.state.versions.get(spec.version)) is None:
            raise WeightlineError.of(STILL_RECOVERING)
        free_gpus = {}
        for site in others:
            summary = self._sites.summary(site, CAPACITY) if self._sites.is_reachable(site) else None
            free_gpus[site] = summary.free_gpus if summary else 0
        gpus = replicas * (spec.gpus or version.gpus) * (spec.machines or version.terms.machines)
        first = shortlist(free_gpus, {site for site in others if self._sites.holds(site, spec.version)}, gpus)
        await self._ask_each(first, spec, replicas, offers)
        if sum(tier.replicas for tier in free_tiers(offers)) < replicas:
            await self._ask_each([site for site in others if site not in first], spec, replicas, offers)
        return offers

    async def _ask_each(
        self, sites: Sequence[str], spec: StartSpec, replicas: int, offers: list[Offer]
    ) -> None:
        """Adds to `offers`, for no longer than a better offer could save."""
        began = self._core.monotonic()
        pending = [asyncio.create_task(self._ask(site, spec)) for site in sites]
        try:
            while (
                pending and (left_s := began + worth_waiting_s(offers, replicas) - self._core.monotonic()) > 0
            ):
                await asyncio.wait(pending, timeout=min(left_s, OFFER_S), return_when=asyncio.FIRST_COMPLETED)
                offers += [task.result() for task in pending if task.done()]
                pending = [task for task in pending if not task.done()]
        finally:
            for task in pending:
                task.cancel()

    async def _ask(self, site: str, spec: StartSpec) -> Offer:
        try:
            offer = await self._sites.ask(site, OFFER, spec, OFFER_S)
        except WeightlineError as error:
            return Offer(site, reason=Reason(Code.NO_CAPACITY, str(error)[:300], SITE_UNREACHABLE))
        if not is_sane(offer) or (offer.is_pending and not offer.reason):
            return Offer(site, reason=Reason(Code.NO_CAPACITY, "its offer makes no sense", SITE_UNREACHABLE))
        offer = replace(offer, site=site, round_trip_s=self._sites.round_trip_s(site) or 0.0)
        return held_to_quota(offer, spec, self._core.catalog.state)
