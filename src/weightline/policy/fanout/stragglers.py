"""Telling which links are slow at one moment, when everything below a slow link looks slow too.

A feed is held up if it is slow although its source had chunks to send. A link is a suspect if it carries too
little and most of its feeds are held up. The suspects that explain the most are blamed first, and one whose
feeds are all explained by others is cleared.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from enum import IntEnum, auto
from typing import NamedTuple

from weightline.records.plans import StripeState

STARVED = 0.4
"""A feed says little about its link if its source had nothing to send for over this share of the time."""


class Kind(IntEnum):
    """Of two links that explain the same feeds, the earlier kind is blamed."""

    ORIGIN = auto()
    SENDER = auto()
    RECEIVER = auto()
    READER = auto()
    """A machine's reading of the origin, which takes more of its processor than reading a peer does."""
    RACK_IN = auto()
    RACK_OUT = auto()


Link = tuple[Kind, str]
"""Something that feeds cross, and the machine or rack that it belongs to."""


class Shortfall(NamedTuple):
    pace: float
    """The share of a healthy link."""
    measured_s: float


class Traffic:
    """The feeds of one moment, by the links that they cross."""

    def __init__(
        self,
        feeds: Mapping[str, list[StripeState]],
        racks: Mapping[str, str],
        known_slow: Collection[str],
        stripes: int,
    ) -> None:
        """Feeds into machines that are known to be slow do not count against their sources."""
        self._feeds: dict[Link, list[StripeState]] = defaultdict(list)
        for name, found in feeds.items():
            self._feeds[Kind.RECEIVER, name] = found
            for feed in () if name in known_slow else found:
                self._feeds[(Kind.SENDER, feed.source) if feed.source else (Kind.ORIGIN, "")].append(feed)
                if not feed.source:
                    self._feeds[Kind.READER, name].append(feed)
                if (rack := racks.get(feed.source or "")) != racks[name]:
                    self._feeds[Kind.RACK_IN, racks[name]].append(feed)
                    if rack is not None:
                        self._feeds[Kind.RACK_OUT, rack].append(feed)
        self._slot_rates = {
            link: sum(feed.bytes_per_s for feed in found) / min(len(found), stripes)
            for link, found in self._feeds.items()
            if len(found) > 1 or link[0] in (Kind.ORIGIN, Kind.SENDER, Kind.READER)
        }
        self._known_slow = known_slow

    def slow_links(self, full: float, bar: float, proven: Collection[str]) -> dict[Link, Shortfall]:
        """The links that carry less than `bar` times `full`, a healthy feed's rate, for each slot in use.

        `proven` machines have been seen at full speed, so they are the last to be blamed.
        """
        suspects: dict[Link, set[int]] = {}
        weights = Counter[str]()
        for link in (link for link, rate in self._slot_rates.items() if rate < bar * full):
            held_up = {
                id(feed)
                for feed in self._feeds[link]
                if feed.starved < STARVED
                and feed.bytes_per_s < bar * full * (1 - feed.starved)
                and feed.source not in self._known_slow
            }
            if 2 * len(held_up) > len(self._feeds[link]):
                suspects[link] = held_up
                weights[link[1]] += len(held_up) * (link[0] is not Kind.READER)
        blamed, explained = {}, set[int]()
        for link in sorted(suspects, key=lambda link: (-weights[link[1]], link[1] in proven, link[0])):
            if not suspects[link] <= explained:
                explained |= suspects[link]
                measured_s = min(feed.measured_s for feed in self._feeds[link])
                blamed[link] = Shortfall(self._slot_rates[link] / full, measured_s)
        blamed.pop((Kind.ORIGIN, ""), None)
        return blamed
