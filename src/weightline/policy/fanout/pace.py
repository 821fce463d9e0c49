"""Telling which machines are slow, when everything downstream of one looks slow too.

A feed that is slow although its source was not starved points at one of its two ends. The receiver is at
fault if its other feeds are slow as well; otherwise the source is, if its other children fare no better.
"""

from collections import Counter
from collections.abc import Collection, Iterable
from dataclasses import dataclass

from weightline.policy.fanout.members import Member
from weightline.records.plans import StripeState

MIN_MEASURED_S = 0.3
STALE_S = 1.5
STARVED = 0.4
FULL_PACE = 0.9
"""The share of a healthy link below which a machine is falling short."""
STRAINED_PACE = 0.5
"""The same when most of the fleet is below its nominal rate, and all rates are unsteady."""
PATIENCE_S = 0.4
"""The time that a machine may cost others before it is moved. The slower it is, the sooner that adds up."""
DESERTED_AFTER_S = 2.0
FORGIVE_S = 60.0

Shortfalls = dict[str, tuple[float, float]]
"""For each machine that is falling short, its share of full speed and the span measured."""


@dataclass(slots=True)
class _Record:
    pace: float
    lost_s: float
    at: float


class Suspects:
    """Adds up each machine's shortfall for as long as it lasts."""

    def __init__(self) -> None:
        self.guilty: dict[str, _Record] = {}
        self._watched: dict[str, _Record] = {}

    def update(self, shortfalls: Shortfalls, bar: float, now: float) -> None:
        watched = {}
        for name, (pace, measured_s) in shortfalls.items():
            old = self._watched.get(name)
            span_s = now - old.at if old else min(measured_s, 0.5)
            lost_s = (old.lost_s if old else 0.0) + (bar - pace) * span_s
            watched[name] = record = _Record(pace, lost_s, now)
            if name in self.guilty:
                self.guilty[name].at = now
            elif lost_s >= PATIENCE_S:
                self.guilty[name] = record
        self._watched = watched
        self.guilty = {name: record for name, record in self.guilty.items() if now < record.at + FORGIVE_S}


class Pace:
    def __init__(self, stripes: int) -> None:
        self.receivers = Suspects()
        self.sources = Suspects()
        self.link_bytes_per_s = 0.0
        """What a healthy receiver gets in this fan-out."""
        self._stripes = stripes
        self.strained = False
        """Most feeds are well below that of a healthy link."""
        self.origin_strikes = Counter[str]()
        """How often each machine has been found unable to read the origin."""
        self._rotate_at = 0.0
        self._racks: dict[str, str] = {}
        self._proven: set[str] = set()
        self._accused: dict[str, str] = {}

    def judge(self, members: Collection[Member], nominal_bytes_per_s: float, now: float) -> None:
        feeds = {member.peer.name: found for member in members if (found := _measured(member, now))}
        self._racks = {member.peer.name: member.peer.rack for member in members}
        self._rotate_origin_readers(members, now)
        rates = sorted(feed.bytes_per_s for found in feeds.values() for feed in found)
        usual = max(rates[len(rates) * 3 // 4], 1.0) if rates else 1.0
        # Some stripes run faster for a while when others stall, but no link is faster than its nominal rate.
        totals = sorted(sum(feed.bytes_per_s for feed in found) for found in feeds.values())
        full = max(nominal_bytes_per_s, totals[len(totals) * 9 // 10] if totals else 0, 1.0) / self._stripes
        self.strained = bool(rates) and rates[len(rates) // 2] < STRAINED_PACE * full
        bar = FULL_PACE if usual >= FULL_PACE * full else STRAINED_PACE
        receivers, sources = self._blame(feeds, full, bar)
        if len(receivers) + len(sources) > max(1, len(feeds) / 3):
            # The fleet cannot reach the nominal rate just now. Only differences count.
            full, bar = min(usual, full), STRAINED_PACE
            receivers, sources = self._blame(feeds, full, bar)
        self.link_bytes_per_s = min(usual, full) * self._stripes
        for name, found in feeds.items():
            if sum(feed.bytes_per_s for feed in found) >= FULL_PACE * full * self._stripes:
                self._proven.add(name)
                if bar == FULL_PACE:
                    self.receivers.guilty.pop(name, None)
        self.receivers.update(receivers, bar, now)
        self.sources.update(sources | _deserted(members, now), bar, now)

    def _blame(
        self, feeds: dict[str, list[StripeState]], full: float, bar: float
    ) -> tuple[Shortfalls, Shortfalls]:
        receivers = {}
        uploads: dict[str, list[StripeState]] = {}
        slow_racks = self._slow_racks(feeds, full, bar)
        for name, found in feeds.items():
            if self._racks[name] in slow_racks:
                receivers[name] = slow_racks[self._racks[name]]
            elif all(feed.bytes_per_s < bar * full for feed in found) and self._holds_itself_up(name, found):
                receivers[name] = _shortfall(found, len(found) * full)
            elif name not in self.receivers.guilty:
                for feed in found:
                    if feed.source:
                        uploads.setdefault(feed.source, []).append(feed)
        sources = {}
        for name, sent in uploads.items():
            shortfall = _shortfall(sent, min(len(sent), self._stripes) * full)
            if shortfall[0] < bar and all(f.starved < STARVED and f.bytes_per_s < bar * full for f in sent):
                sources[name] = shortfall
        return receivers, sources

    def _slow_racks(self, feeds: dict[str, list[StripeState]], full: float, bar: float) -> Shortfalls:
        """A rack is judged as a receiver is, by the feeds that enter it."""
        entering: dict[str, list[StripeState]] = {}
        for name, found in feeds.items():
            rack = self._racks[name]
            entering.setdefault(rack, []).extend(f for f in found if self._racks.get(f.source or "") != rack)
        return {
            rack: _shortfall(found, self._stripes * full)
            for rack, found in entering.items()
            if len(found) >= self._stripes
            and sum(feed.bytes_per_s for feed in found) < bar * full * self._stripes
            and all(feed.bytes_per_s < bar * full for feed in found)
            and len({feed.source for feed in found if feed.starved < STARVED}) >= 2
        }

    def _rotate_origin_readers(self, members: Collection[Member], now: float) -> None:
        """The fault may be the reader's own, such as a stale credential. If not, ever less often."""
        failing = [
            member.peer.name
            for member in members
            if member.reported_at > member.placed_at
            and any(
                feed.origin_fails and not p for feed, p in zip(member.stripes, member.parents, strict=False)
            )
        ]
        if failing and now >= self._rotate_at:
            self.origin_strikes.update(failing)
            self._rotate_at = now + min(self.origin_strikes.total(), 30)

    def _holds_itself_up(self, name: str, slow_feeds: list[StripeState]) -> bool:
        ready = {feed.source for feed in slow_feeds if feed.source and feed.starved < STARVED}
        if len(ready) != 1:
            return bool(ready)
        # With one source there is no telling, unless it has been seen at full speed or another was no better.
        (source,) = ready
        if len(slow_feeds) < 2 or any(feed.source != source for feed in slow_feeds):
            return False
        return source in self._proven or self._accused.setdefault(name, source) != source


def _measured(member: Member, now: float) -> list[StripeState]:
    """Its feeds that are at work, if they have all been measured lately."""
    active = [feed for feed in member.stripes if feed.lacking_bytes]
    if now > member.reported_at + STALE_S or any(feed.measured_s < MIN_MEASURED_S for feed in active):
        return []
    return active


def _shortfall(feeds: list[StripeState], expected: float) -> tuple[float, float]:
    return sum(feed.bytes_per_s for feed in feeds) / expected, min(feed.measured_s for feed in feeds)


def _deserted(members: Iterable[Member], now: float) -> Shortfalls:
    """Parents whose children have all gone elsewhere: they answer the controllers but not their peers."""
    left, stayed = set[str](), set[str]()
    for member in members:
        if member.reported_at > member.placed_at + DESERTED_AFTER_S:
            for parent, feed in zip(member.parents, member.stripes, strict=False):
                if parent and feed.lacking_bytes and feed.measured_s:
                    (stayed if feed.source == parent.peer.name else left).add(parent.peer.name)
    return dict.fromkeys(sorted(left - stayed), (0.0, 0.0))
