"""How fast each site of a burst receives and sends: what it has said, until its feeds show otherwise."""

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
PATIENCE_S = 1.0
"""The time that a slow link may cost before the plan gives way."""
_FULL = 1000


class Paces:
    """A site that gives no rate counts as fast as the fastest. Guests' reports are never used."""

    def __init__(self, needs: Mapping[str, Need], offers: Mapping[str, Offer], stripes: int) -> None:
        self._needs, self._offers, self._stripes = needs, offers, stripes
        self._best = 1.0
        self._found: dict[Link, float] = {}
        self._lost_s: dict[Link, float] = {}
        self._doubted: set[str] = set()
        """Sites that fed one which was found slow. If their next is slow too, they are blamed instead."""
        self._judged_at = 0.0

    def intake(self, site: str) -> float:
        return self._found.get((Kind.RECEIVER, site)) or max(self._needs[site].bytes_per_s, 0) or self._best

    def output(self, site: str) -> float:
        slow_intake = self._found.get((Kind.RECEIVER, site))
        return (
            self._found.get((Kind.SENDER, site))
            or slow_intake
            or self._offers[site].bytes_per_s
            or self._best
        )

    def relaying(self, site: str) -> float:
        return min(self.intake(site), self.output(site))

    def judge(self, settled: Sequence[Member], now: float) -> set[str]:
        """Takes in the receivers' reports. Returns the sites that are newly found to send slowly."""
        trusted = {site: need for site, need in self._needs.items() if not need.guest}
        self._raise_to_measured(trusted)
        loads = Counter(
            feed.source for need in trusted.values() for feed in need.stripes if feed.lacking_bytes
        )
        feeds = {
            member.peer.name: [self._against_plan(member.peer.name, feed, loads) for feed in active]
            for member in settled
            if member.peer.name in trusted and member.is_placed and now < member.reported_at + STALE_S
            if (active := [feed for feed in member.stripes if feed.lacking_bytes])
            and all(feed.measured_s >= MIN_MEASURED_S for feed in active)
        }
        traffic = Traffic(feeds, dict.fromkeys(("", *self._offers), ""), (), self._stripes)
        blamed = traffic.slow_links(_FULL, SLOW_PACE, {site for site in loads if site} - self._doubted)
        span_s, self._judged_at = min(now - self._judged_at, STALE_S), now
        before, self._lost_s, slow_senders = self._lost_s, {}, set()
        for (kind, site), (pace, _) in blamed.items():
            if kind in (Kind.RECEIVER, Kind.SENDER) and site in self._offers:
                lost_s = before[kind, site] + (1 - pace) * span_s if (kind, site) in before else 0.0
                if lost_s < PATIENCE_S:
                    self._lost_s[kind, site] = lost_s
                elif kind is Kind.RECEIVER:
                    self._found[kind, site] = max(pace * self.intake(site), 1.0)
                    self._doubted |= {feed.source for feed in feeds[site] if feed.source}
                else:
                    self._found[kind, site] = max(pace * self.output(site), 1.0)
                    slow_senders.add(site)
        return slow_senders

    def _raise_to_measured(self, needs: Mapping[str, Need]) -> None:
        measured = Counter[Link]()
        for site, need in needs.items():
            for feed in need.stripes:
                if feed.measured_s >= 2 * MIN_MEASURED_S:
                    measured[Kind.RECEIVER, site] += feed.bytes_per_s
                    measured[Kind.SENDER, feed.source or ""] += feed.bytes_per_s
        said = [need.bytes_per_s or measured[Kind.RECEIVER, site] for site, need in needs.items()]
        self._best = max([*said, 1.0])
        self._found = {link: max(rate, measured[link]) for link, rate in self._found.items()}

    def _against_plan(self, site: str, feed: StripeState, loads: Counter[str | None]) -> StripeState:
        """The feed, with its rate as a share of `_FULL`, so that uneven sites can be compared."""
        planned = self.intake(site) / self._stripes
        if feed.source and feed.source in self._offers:
            planned = min(planned, self.output(feed.source) / loads[feed.source])
        return replace(feed, bytes_per_s=round(_FULL * feed.bytes_per_s / planned))
