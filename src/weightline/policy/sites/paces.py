"""How fast each site of a burst receives and sends: what it has said, until its feeds show otherwise."""

import math
from collections import Counter
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from weightline.policy.fanout.members import Member
from weightline.policy.fanout.straggler_tracker import MIN_MEASURED_S, STALE_S
from weightline.policy.fanout.stragglers import Kind, Link, Traffic
from weightline.records.crossings import Need, Offer
from weightline.records.plans import StripeState

SLOW_PACE = 0.7
"""A link is slow if it carries less than this share of what was planned for it."""
PATIENCE_S = 2.0
"""The time that a slow link may cost before the plan gives way."""
STEP = 1.3
"""Measured rates are rounded to its powers, so that noise does not tell like sites apart."""
UNDERSTATED = 2.5
"""Rates are measured in bursts, so only so many times what a site has said shows that it is faster."""
KEEPS_UP = 0.85
"""The origin has room for more while its readers get this share of their links."""
LAG_S = 1.0
_FULL = 1000


class Paces:
    """A site that gives no rate counts as the fastest at first, and then by the most that it has moved.

    While it keeps up with its feeders, it counts as a step faster. So it passes those that do not.
    """

    def __init__(self, needs: Mapping[str, Need], offers: Mapping[str, Offer], stripes: int) -> None:
        self._needs, self._offers, self._stripes = needs, offers, stripes
        self._best = 1.0
        self._seen: dict[str, float] = {}
        self._at_their_limit: set[str] = set()
        self._found: dict[Link, float] = {}
        """The rates of the links that were found slow."""
        self._lost_s: dict[Link, float] = {}
        self._doubted: dict[str, set[str]] = {}
        """By feeder, the sites that were found slow under it. If the next is too, it is blamed instead."""
        self._judged_at = 0.0

    def intake(self, site: str) -> float:
        return self._found.get((Kind.RECEIVER, site)) or self._believed(site, self._needs[site].bytes_per_s)

    def output(self, site: str) -> float:
        slow = self._found.get((Kind.SENDER, site)) or self._found.get((Kind.RECEIVER, site))
        return slow or self._believed(site, self._offers[site].bytes_per_s)

    def relaying(self, site: str) -> float:
        return min(self.intake(site), self.output(site))

    def is_stated(self, site: str) -> bool:
        return self._needs[site].bytes_per_s > 0

    def origin_keeps_up(self, settled: Sequence[Member]) -> bool:
        read = [(m.peer.name, f) for m in settled for f in m.stripes if f.lacking_bytes and not f.source]
        planned = sum(self.intake(site) for site, _ in read) / self._stripes
        return sum(feed.bytes_per_s for _, feed in read) >= KEEPS_UP * planned

    def judge(self, settled: Sequence[Member], now: float) -> set[str]:
        """Takes in the receivers' reports. Returns the sites that are newly found to send slowly."""
        self._measure(settled)
        loads = Counter(
            feed.source for need in self._needs.values() for feed in need.stripes if feed.lacking_bytes
        )
        feeds = {
            member.peer.name: [self._against_plan(member.peer.name, feed, loads) for feed in active]
            for member in settled
            if now < member.reported_at + STALE_S
            if (active := [feed for feed in member.stripes if feed.lacking_bytes])
            and all(feed.measured_s >= MIN_MEASURED_S for feed in active)
        }
        traffic = Traffic(feeds, dict.fromkeys(("", *self._offers), ""), (), self._stripes)
        blamed = traffic.slow_links(_FULL, SLOW_PACE, {site for site in loads if site} - self._doubted.keys())
        span_s, self._judged_at = min(now - self._judged_at, STALE_S), now
        before, self._lost_s, slow_senders = self._lost_s, {}, set()
        for (kind, site), (pace, _) in blamed.items():
            if kind in (Kind.RECEIVER, Kind.SENDER) and site in self._offers:
                lost_s = before[kind, site] + (1 - pace) * span_s if (kind, site) in before else 0.0
                if lost_s < PATIENCE_S:
                    self._lost_s[kind, site] = lost_s
                elif kind is Kind.RECEIVER:
                    self._found[kind, site] = max(pace * self.intake(site), 1.0)
                    for feed in feeds[site]:
                        self._doubted.setdefault(feed.source or "", set()).add(site)
                else:
                    self._found[kind, site] = max(pace * self.output(site), 1.0)
                    slow_senders.add(site)
                    for cleared in self._doubted.get(site, ()):
                        self._found.pop((Kind.RECEIVER, cleared), None)
        return slow_senders

    def _believed(self, site: str, said: int) -> float:
        seen = self._seen.get(site, 0.0)
        hoped = seen if said or site in self._at_their_limit else STEP * seen
        return (said if seen < UNDERSTATED * said else hoped) or self._best

    def _measure(self, settled: Sequence[Member]) -> None:
        measured = Counter[Link]()
        for member in settled:
            for feed in member.stripes:
                if feed.lacking_bytes and feed.measured_s >= 2 * MIN_MEASURED_S:
                    measured[Kind.RECEIVER, member.peer.name] += feed.bytes_per_s
                    measured[Kind.SENDER, feed.source or ""] += feed.bytes_per_s
        for member in settled:
            site = member.peer.name
            if (rate := measured[Kind.RECEIVER, site]) and _lags(member, rate * LAG_S):
                self._at_their_limit.add(site)
            if rate := max(measured[Kind.RECEIVER, site], measured[Kind.SENDER, site]):
                self._seen[site] = max(self._seen.get(site, 0.0), STEP ** round(math.log(rate, STEP)))
        self._best = max([1.0, *self._seen.values(), *(need.bytes_per_s for need in self._needs.values())])
        self._found = {link: max(rate, measured[link]) for link, rate in self._found.items()}

    def _against_plan(self, site: str, feed: StripeState, loads: Counter[str | None]) -> StripeState:
        """The feed, with its rate as a share of `_FULL`, so that uneven sites can be compared."""
        planned = self.intake(site) / self._stripes
        if feed.source and feed.source in self._offers:
            planned = min(planned, self.output(feed.source) / loads[feed.source])
        return replace(feed, bytes_per_s=round(_FULL * feed.bytes_per_s / planned))


def _lags(member: Member, lag_bytes: float) -> bool:
    """Behind one of several feeders, the fault may be that feeder's."""
    stripes = enumerate(member.parents)
    ahead = {p for s, p in stripes if p is None or member.lacking[s] > p.lacking[s] + lag_bytes}
    return len(ahead) >= min(len(set(member.parents)), 2)
