"""Plays `anywhere`: the real offers and the real split, with each message taking its time."""

import math
from collections import defaultdict
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace

from msgspec import structs

from weightline.lab.baseline import Roomiest, by_free_gpus
from weightline.lab.simulator.clock import VirtualClock
from weightline.lab.simulator.site import SimulatedSite
from weightline.lab.workloads.fleet import Fleet, round_trips_s
from weightline.lab.workloads.model import StartEvent
from weightline.policy.planner import PlannerSettings
from weightline.policy.scheduler.anywhere import MOST_SITES_TRIED
from weightline.policy.sites.splitting import shortlist, split, worth_waiting_s
from weightline.records.anywhere import Offer

_RETRY_S = 0.25


@dataclass(frozen=True)
class _Request:
    event: StartEvent
    asker: SimulatedSite
    at_s: float
    until_s: float
    tried: tuple[str, ...] = ()


class Anywhere:
    def __init__(
        self,
        fleet: Fleet,
        sites: Mapping[str, SimulatedSite],
        settings: PlannerSettings,
        clock: VirtualClock,
        at: Callable[..., None],
    ) -> None:
        """`at` schedules something that the run must not end without."""
        self._sites, self._clock, self._at = sites, clock, at
        self._is_rival = isinstance(settings, Roomiest)
        self._round_trips_s = round_trips_s(fleet.round_trips)

    def request(
        self, asker: SimulatedSite, event: StartEvent, replicas: int, at_s: float, until_s: float
    ) -> None:
        self._gather(_Request(event, asker, at_s, until_s), [None] * replicas)

    def _gather(self, request: _Request, estimates_s: list[float | None]) -> None:
        """There is an estimate for each replica. One that another site has refused keeps its first."""
        replicas, version, own = len(estimates_s), request.event.version, request.asker.name
        others = {
            name: site.cluster
            for name, site in self._sites.items()
            if name not in (own, *request.tried) and self._is_reachable(request, name)
        }
        offers = [] if own in request.tried else [request.asker.cluster.offer(own, version)]
        took_s = 0.0
        if self._is_rival:
            offers += [cluster.offer(name, version) for name, cluster in others.items()]
        elif worth_waiting_s(offers, replicas):
            holders = {name for name, cluster in others.items() if cluster.state.holders.get(version)}
            free_gpus = {name: cluster.planner.free_gpus for name, cluster in others.items()}
            first = shortlist(free_gpus, holders, replicas * request.asker.cluster.gpus_of(version))
            took_s = self._ask_each(request, first, replicas, offers)
            if math.isinf(worth_waiting_s(offers, replicas)):
                took_s += self._ask_each(
                    request, [name for name in others if name not in first], replicas, offers
                )
        shares: defaultdict[str, list[float | None]] = defaultdict(list)
        for pick in (by_free_gpus if self._is_rival else split)(offers, replicas):
            shares[pick.offer.site] += [
                estimates_s.pop() or took_s + pick.ready_in_s for _ in range(pick.replicas)
            ]
        request.asker.cluster.refuse(request.event, len(estimates_s), request.at_s)
        for site, share in shares.items():
            # The way back is charged here too, since the wait ends when the asker hears.
            self._at(
                self._clock.now + took_s + self._round_trip_s(request, site), self._take, request, site, share
            )

    def _ask_each(self, request: _Request, sites: list[str], replicas: int, offers: list[Offer]) -> float:
        """Adds the offers that are worth waiting for, and returns how long that takes."""
        took_s = 0.0
        for round_trip_s, name in sorted((self._round_trip_s(request, name), name) for name in sites):
            if (patience_s := worth_waiting_s(offers, replicas)) < round_trip_s:
                return max(took_s, patience_s)
            offer = self._sites[name].cluster.offer(name, request.event.version)
            offers.append(structs.replace(offer, round_trip_s=(took_s := round_trip_s)))
        return took_s

    def _take(self, request: _Request, site: str, estimates_s: list[float | None]) -> None:
        if not self._is_reachable(request, site):
            self._at(self._clock.now + _RETRY_S, self._take, request, site, estimates_s)
            return
        cluster, tried = self._sites[site].cluster, (*request.tried, site)
        left = estimates_s[cluster.admit(request.event, estimates_s, request.at_s, request.until_s) :]
        if left and len(tried) < MOST_SITES_TRIED:
            self._gather(replace(request, tried=tried), left)
        else:
            cluster.refuse(request.event, len(left), request.at_s)

    def _is_reachable(self, request: _Request, name: str) -> bool:
        ends = request.asker, self._sites[name]
        is_cut = ends[0] is not ends[1] and any(end.cluster.network.is_cut for end in ends)
        return not is_cut and all(end.faults.catalog_back_at <= self._clock.now for end in ends)

    def _round_trip_s(self, request: _Request, site: str) -> float:
        return self._round_trips_s.get(frozenset((request.asker.name, site)), 0.0)
