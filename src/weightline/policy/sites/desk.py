"""Which site plans a version's trees, and the bursts that one site is planning.

It keeps nothing that the others' next `Need` would not bring again, so any site can take over.
"""

import math
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from hashlib import blake2b

from msgspec.structs import replace

from weightline.policy.sites.trees import SAME_SPEED, SiteTrees, stripes_among_sites
from weightline.records.crossings import Feed, Need, Offer
from weightline.records.sites import Site

TICK_S, REPLAN_S = 0.05, 0.25
QUIET_S, MOST_GATHERING_S = 0.15, 0.6
"""Newcomers are placed together, once no other has come for QUIET_S."""
HOP_S, HOP_SHARE, MOST_APART_S = 0.2, 1 / 32, 1.0
"""Each batch of newcomers is one hop deeper than the last. That costs nothing if it is also one hop later,
so batches are kept apart by that time plus that share of a fetch (journal/trees-among-sites.md)."""
PROMPT_BATCHES = 3
"""So many are exempt, since a few hops cost less than the wait."""
TAKING_OVER_S = 1.5
"""The time in which all the sites of a burst that is under way find their new planner."""
GONE_AFTER_S = 3.0
SUMMARY_LAG_S = 10.0
"""A site that has finished counts as a holder for so long, whatever its summary says."""


def planner_of(version: str, candidates: Iterable[str]) -> str | None:
    """A site that drops out gives up its own versions and moves no others."""
    return min(candidates, key=lambda site: blake2b(f"{site} {version}".encode()).digest(), default=None)


@dataclass
class _Burst:
    trees: SiteTrees
    heard_at: dict[str, float] = field(default_factory=dict)
    """Of the sites that lack something."""
    finished_at: dict[str, float] = field(default_factory=dict)
    fastest_bytes_per_s: float = 0.0
    plan_at: float = -math.inf
    batches: int = 0
    gathered_at: float = -math.inf
    """When it last placed newcomers."""
    gathering_since: float | None = None


class Desk:
    def __init__(self, holders_of: Callable[[str], Mapping[str, Offer]]) -> None:
        self._holders_of = holders_of
        self._bursts: dict[tuple[str, int], _Burst] = {}
        """By version and number of stripes."""

    @property
    def is_busy(self) -> bool:
        return bool(self._bursts)

    def hear(self, site: Site, needs: Mapping[str, Need], now: float) -> dict[str, tuple[Feed, ...]]:
        """`needs` is all that the site wants of this planner. It returns feeds for the meantime.

        Of the newcomers, only the fastest so far begins at the origin.
        """
        interim: dict[str, tuple[Feed, ...]] = {}
        for (version, _), burst in self._bursts.items():
            if version not in needs and burst.heard_at.pop(site.name, None) is not None:
                burst.trees.leave(site.name)
        for version, need in needs.items():
            key = version, len(need.stripes)
            if key[1] != stripes_among_sites(need.total_bytes) or not (
                need.lacking_bytes or key in self._bursts
            ):
                continue
            burst = self._bursts.get(key) or self._bursts.setdefault(key, _Burst(SiteTrees(key[1])))
            if not need.lacking_bytes:
                burst.heard_at.pop(site.name, None)
                burst.finished_at[site.name] = now
            else:
                if site.name not in burst.heard_at and not site.guest:
                    _gather(burst, need, now)
                    is_first = SAME_SPEED * need.bytes_per_s > burst.fastest_bytes_per_s
                    burst.fastest_bytes_per_s = max(burst.fastest_bytes_per_s, need.bytes_per_s)
                    if (
                        burst.heard_at
                        and not burst.trees.holders
                        and not any(each.source or each.measured_s for each in need.stripes)
                    ):
                        interim[version] = (Feed(origin_after_s=0.0 if is_first else GONE_AFTER_S),)
                burst.heard_at[site.name] = now
            burst.trees.hear(
                site.name, replace(need, offer=as_recorded(need.offer, site), guest=site.guest), now
            )
        return interim

    def plan(self, now: float) -> None:
        """Call it every TICK_S while it is busy."""
        for key, burst in [each for each in self._bursts.items() if each[1].plan_at <= now]:
            trees, holders = burst.trees, self._holders_of(key[0])
            for site in [site for site, at in burst.heard_at.items() if now > at + GONE_AFTER_S]:
                del burst.heard_at[site]
                trees.leave(site)
            for site in trees.holders:
                if site not in holders and now > burst.finished_at.get(site, -math.inf) + SUMMARY_LAG_S:
                    trees.leave(site)
            if burst.heard_at:
                if burst.gathering_since is not None:
                    burst.batches, burst.gathered_at = burst.batches + 1, now
                burst.plan_at, burst.gathering_since = now + REPLAN_S, None
                trees.plan(holders, now)
            else:
                del self._bursts[key]

    def feeds(self, site: str, needs: Mapping[str, Need]) -> dict[str, tuple[Feed, ...]]:
        """By version. One that has yet to be planned is left out."""
        bursts = {version: self._bursts.get((version, len(need.stripes))) for version, need in needs.items()}
        return {version: b.trees.feeds[site] for version, b in bursts.items() if b and site in b.trees.feeds}


def as_recorded(offer: Offer, site: Site) -> Offer:
    """A site speaks only for itself, and a guest feeds nobody."""
    outlets = () if site.guest else tuple(each for each in offer.outlets if each.site == site.name)
    return Offer(site.region, outlets, max(offer.bytes_per_s, 0))


def _gather(burst: _Burst, newcomer: Need, now: float) -> None:
    known = {None, *burst.heard_at, *burst.trees.holders}
    is_under_way = any(feed.bytes_per_s and feed.source not in known for feed in newcomer.stripes)
    if burst.gathering_since is None:
        burst.gathering_since = burst.plan_at = now
    if is_under_way:
        burst.plan_at = burst.gathering_since + TAKING_OVER_S
    elif burst.heard_at:
        fetch_s = newcomer.total_bytes / max(newcomer.bytes_per_s, 1)
        apart_at = burst.gathered_at + min(HOP_S + HOP_SHARE * fetch_s, MOST_APART_S)
        quiet_at = min(now + QUIET_S, burst.gathering_since + MOST_GATHERING_S)
        is_too_soon = burst.batches >= PROMPT_BATCHES and apart_at > burst.gathering_since
        burst.plan_at = max(burst.plan_at, apart_at if is_too_soon else quiet_at)
