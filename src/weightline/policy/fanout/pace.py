"""Telling which machines are slow, when everything downstream of one looks slow too.

A feed that is slow although its source was not starved points at one of its two ends. The receiver is at
fault if its other feeds are slow as well; otherwise the source is, if its other children fare no better.
"""

from collections.abc import Collection, Iterable
from dataclasses import dataclass

from weightline.policy.fanout.members import Member
from weightline.records.plans import StripeState

MIN_MEASURED_S = 0.3
STARVED = 0.4
FULL_PACE = 0.9
PATIENCE_S = 0.35
"""The time that a machine may cost others before it is moved. The slower it is, the sooner that adds up."""
DESERTED_AFTER_S = 2.0
FORGIVE_S = 60.0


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

    def update(self, paces: dict[str, tuple[float, float]], now: float) -> None:
        """`paces`: for each machine that is falling short, its share of full speed and the span measured."""
        watched = {}
        for name, (pace, measured_s) in paces.items():
            old = self._watched.get(name)
            span_s = now - old.at if old else min(measured_s, 1.0)
            lost_s = (old.lost_s if old else 0.0) + (FULL_PACE - pace) * span_s
            watched[name] = record = _Record(pace, lost_s, now)
            if name in self.guilty:
                self.guilty[name].at = now
            elif lost_s >= PATIENCE_S:
                self.guilty[name] = record
        self._watched = watched
        self.guilty = {name: record for name, record in self.guilty.items() if now < record.at + FORGIVE_S}


class Pace:
    def __init__(self) -> None:
        self.receivers = Suspects()
        self.sources = Suspects()
        self.link_bytes_per_s = 0.0
        """What a healthy receiver gets in this fan-out."""
        self._proven: set[str] = set()
        self._accused: dict[str, str] = {}

    def judge(self, members: Collection[Member], nominal_bytes_per_s: float, now: float) -> None:
        feeds = {member: found for member in members if (found := _measured(member, now))}
        if not feeds:
            return
        stripes = len(next(iter(feeds)).parents)
        rates = sorted(feed.bytes_per_s for found in feeds.values() for feed in found)
        usual = max(rates[len(rates) * 3 // 4], 1.0)
        full = max(usual, nominal_bytes_per_s / stripes)
        receivers, sources = self._blame(feeds, full)
        if len(receivers) + len(sources) > max(1, len(feeds) / 3):
            # The fleet cannot reach the nominal rate just now. Only differences count.
            receivers, sources = self._blame(feeds, full := usual)
        self.link_bytes_per_s = usual * stripes
        for member, found in feeds.items():
            if _pace(found, full) >= FULL_PACE and len(found) == stripes:
                self._proven.add(member.peer.name)
                self.receivers.guilty.pop(member.peer.name, None)
        self.receivers.update(receivers, now)
        self.sources.update(sources | _deserted(members, now), now)

    def _blame(
        self, feeds: dict[Member, list[StripeState]], full: float
    ) -> tuple[dict[str, tuple[float, float]], dict[str, tuple[float, float]]]:
        receivers = {}
        uploads: dict[str, list[StripeState]] = {}
        for member, found in feeds.items():
            name = member.peer.name
            if self._holds_itself_up(name, found, full):
                receivers[name] = (_pace(found, full), min(feed.measured_s for feed in found))
            elif name not in self.receivers.guilty:
                for feed in found:
                    if feed.source:
                        uploads.setdefault(feed.source, []).append(feed)
        sources = {}
        for name, sent in uploads.items():
            stripes = len(next(iter(feeds)).parents)
            pace = sum(feed.bytes_per_s for feed in sent) / (min(len(sent), stripes) * full)
            if pace < FULL_PACE and all(feed.starved < STARVED for feed in sent):
                sources[name] = (pace, min(feed.measured_s for feed in sent))
        return receivers, sources

    def _holds_itself_up(self, name: str, found: list[StripeState], full: float) -> bool:
        if len(found) < 2 or _pace(found, full) >= FULL_PACE or any(f.bytes_per_s > full for f in found):
            return False
        ready = {feed.source for feed in found if feed.source and feed.starved < STARVED}
        if len(ready) != 1:
            fastest = max(feed.bytes_per_s for feed in found)
            return bool(ready) and fastest < FULL_PACE * full
        # With one source there is no telling, unless it has been seen at full speed or another was no better.
        (source,) = ready
        if any(feed.source != source for feed in found):
            return False
        return source in self._proven or self._accused.setdefault(name, source) != source


def _measured(member: Member, now: float) -> list[StripeState]:
    """Its feeds, if all that are at work have been measured lately."""
    active = [feed for feed in member.stripes if feed.lacking_bytes]
    if now > member.reported_at + 1.5 or any(0 < feed.measured_s < MIN_MEASURED_S for feed in active):
        return []
    return [feed for feed in active if feed.measured_s]


def _pace(feeds: list[StripeState], full: float) -> float:
    return sum(feed.bytes_per_s for feed in feeds) / (len(feeds) * full)


def _deserted(members: Iterable[Member], now: float) -> dict[str, tuple[float, float]]:
    """Parents whose children have all gone elsewhere: they answer the controllers but not their peers."""
    left, stayed = set[str](), set[str]()
    for member in members:
        if member.reported_at > member.placed_at + DESERTED_AFTER_S:
            for parent, feed in zip(member.parents, member.stripes, strict=False):
                if parent and feed.lacking_bytes and feed.measured_s:
                    (stayed if feed.source == parent.peer.name else left).add(parent.peer.name)
    return dict.fromkeys(sorted(left - stayed), (0.0, 0.0))
