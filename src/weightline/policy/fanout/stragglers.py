"""Telling who is slow at one moment, when everything downstream of a slow machine looks slow too.

A feed that is slow although its source had chunks to send points at one of its two ends. The end that does
better on another feed is not at fault.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from weightline.records.plans import StripeState

STARVED = 0.4
"""A source that is starved for more of the time than this says little about its link."""


class Shortfall(NamedTuple):
    pace: float
    """The share of a healthy link."""
    measured_s: float


@dataclass
class History:
    """What earlier moments have shown."""

    proven: set[str] = field(default_factory=set)
    """Machines seen at full speed."""
    accused: dict[str, str] = field(default_factory=dict)
    """The first sole source that each receiver found slow."""


class StragglerDetector:
    """Finds the machines that are slow themselves, from one moment's rates.

    `receivers` and `sources` are those that fall short of `bar` times `full`, a healthy feed's rate.
    """

    def __init__(
        self,
        feeds: Mapping[str, list[StripeState]],
        racks: Mapping[str, str],
        known_slow: Collection[str],
        history: History,
        stripes: int,
        full: float,
        bar: float,
    ) -> None:
        self._feeds, self._racks, self._known_slow, self._history = feeds, racks, known_slow, history
        self._stripes, self._full, self._bar = stripes, full, bar
        self._served: dict[str | None, list[StripeState]] = defaultdict(list)
        for found in feeds.values():
            for feed in found:
                self._served[feed.source].append(feed)
        slow_racks = self._slow_racks()
        self.receivers = {
            name: slow_racks.get(racks[name]) or self._shortfall(found, len(found))
            for name, found in feeds.items()
            if racks[name] in slow_racks or self._holds_itself_up(name, found)
        }
        self.sources = self._slow_sources()
        slow_exits = self._slow_exits()
        self.rack_senders = {name: slow_exits[rack] for name, rack in racks.items() if rack in slow_exits}
        """Machines behind an uplink that is slow on the way out."""
        # Below a slow root nobody has a fast feed to show. Being held up both ways is then the only sign.
        for name in self.sources:
            found = feeds.get(name, [])
            unexplained = (f for f in found if f.source not in self.sources and f.source not in known_slow)
            if any(map(self._is_held_up, unexplained)) and not any(map(self._is_fast, found)):
                self.receivers.setdefault(name, self._shortfall(found, len(found)))

    def _is_fast(self, feed: StripeState) -> bool:
        return feed.bytes_per_s >= self._bar * self._full

    def _is_held_up(self, feed: StripeState) -> bool:
        return feed.starved < STARVED and feed.bytes_per_s < self._bar * self._full * (1 - feed.starved)

    def _shortfall(self, feeds: list[StripeState], slots: int) -> Shortfall:
        pace = sum(feed.bytes_per_s for feed in feeds) / (slots * self._full)
        return Shortfall(pace, min(feed.measured_s for feed in feeds))

    def _holds_itself_up(self, name: str, feeds: list[StripeState]) -> bool:
        if len(feeds) < 2 or any(map(self._is_fast, feeds)):
            return False
        ready = {feed.source for feed in feeds if feed.source and self._is_held_up(feed)}
        if any(self._is_fast(feed) for source in ready for feed in self._served[source]):
            return True
        proven = self._history.proven
        if len({feed.source for feed in feeds}) > 1 or not ready:
            return sum(len(self._served[source]) == 1 or source in proven for source in ready) > 1
        # With only one source, either end could be the slow one. The receiver is blamed only if that source
        # has been seen at full speed, or another source was no better.
        (source,) = ready
        return source in proven or self._history.accused.setdefault(name, source) != source

    def _slow_sources(self) -> dict[str, Shortfall]:
        uploads: dict[str, list[StripeState]] = defaultdict(list)
        for name, found in self._feeds.items():
            if name in self.receivers or name in self._known_slow:
                continue
            # An only child counts if it has shown that it can do better, or has no other source.
            telling = any(map(self._is_fast, found)) or len({feed.source for feed in found}) == 1
            for feed in found:
                if feed.source and (telling or len(self._served[feed.source]) > 1):
                    uploads[feed.source].append(feed)
        shortfalls = {
            name: self._shortfall(sent, min(len(sent), self._stripes))
            for name, sent in uploads.items()
            if all(map(self._is_held_up, sent))
        }
        return {name: shortfall for name, shortfall in shortfalls.items() if shortfall.pace < self._bar}

    def _slow_racks(self) -> dict[str, Shortfall]:
        """A rack is judged by the feeds that enter it, once changing the machines there has not helped."""
        tried = Counter(self._racks.get(name) for name in self._known_slow)
        entering: dict[str, list[StripeState]] = defaultdict(list)
        for name, found in self._feeds.items():
            if tried[rack := self._racks[name]] >= 2 and name not in self._known_slow:
                entering[rack] += (feed for feed in found if self._racks.get(feed.source or "") != rack)
        shortfalls = {
            rack: self._shortfall(found, self._stripes)
            for rack, found in entering.items()
            if len(found) >= self._stripes and all(map(self._is_held_up, found))
        }
        return {rack: shortfall for rack, shortfall in shortfalls.items() if shortfall.pace < self._bar}

    def _slow_exits(self) -> dict[str, Shortfall]:
        """Racks whose every feed to another rack is held up, although both its ends do well otherwise."""
        leaving: dict[str, list[StripeState]] = defaultdict(list)
        doubtful = set[str]()
        for name, found in self._feeds.items():
            for feed in found:
                rack = self._racks.get(feed.source or "")
                if rack in (None, self._racks[name]) or name in self._known_slow:
                    continue
                leaving[rack].append(feed)
                if name in self.receivers or not self._is_held_up(feed):
                    doubtful.add(rack)
        return {
            rack: self._shortfall(found, min(len(found), self._stripes))
            for rack, found in leaving.items()
            if rack not in doubtful and any(feed.source not in self.sources for feed in found)
        }
