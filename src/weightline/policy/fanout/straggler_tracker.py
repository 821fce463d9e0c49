"""Keeping track of which machines in one fan-out are unfit to forward."""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass

from weightline.policy.fanout.members import Effort, Member
from weightline.policy.fanout.stragglers import STARVED, Kind, Shortfall, Traffic
from weightline.records.plans import StripeState

MIN_MEASURED_S = 0.3
WARM_UP_CHUNKS = 4
"""A feed is judged only after the time of so many chunks.

A shorter rate shows only when they happened to end.
"""
MAX_WARM_UP_S = 5.0
SLOW_RECEIVER = 3
"""The least demotion of a machine that receives slowly. One that only sends slowly has 1 or 2."""
STALE_S = 1.5
FULL_PACE = 0.9
"""The share of a healthy link below which a machine is falling short."""
UNSTEADY_PACE = 0.8
"""FULL_PACE's value while much of the fleet is held up."""
STRAINED_PACE = 0.5
"""FULL_PACE's value when many machines fall short."""
PATIENCE_S = 0.4
"""The time that a machine may cost others before it is moved. The slower it is, the sooner that adds up."""
SOURCE_PATIENCE_S = 1.0
"""PATIENCE_S for a machine that sends slowly.

It is longer, since moving slow receivers often clears a source.
"""
TRUST = 0.15
"""Each second at a healthy pace adds this much patience: real links have lulls, and a move is not free."""
MAX_TRUST_S = 2.0
MAX_STRIKES = 2
"""The most verdicts that count.

With two, a machine that is blamed again after its move ranks below any that was blamed once by mistake.
"""
COMPUTING, COMPUTING_S = 1 / 4, 3.0
"""Processors set a burst's pace while over this share of its machines lack them, and for so long after.

A lone machine that lacks one among many that do not is still moved, since it would hold them all up.
"""
DESERTED_AFTER_S = 2.0
FORGIVE_S = 60.0


@dataclass(slots=True)
class Verdict:
    """A finding that a machine is slow: its share of a healthy link, how often it was found so, and when
    last.
    """

    pace: float
    strikes: int
    at: float


class Suspects:
    """Adds up each machine's shortfall for as long as it lasts."""

    def __init__(self, patience_s: float, trust_s: Mapping[str, float]) -> None:
        self._patience_s, self._trust_s = patience_s, trust_s
        self.guilty: dict[str, Verdict] = {}
        self._lost_s: dict[str, float] = {}
        self._updated_at = 0.0

    def update(self, shortfalls: dict[str, Shortfall], bar: float, now: float) -> None:
        # While rates are unsteady, a small shortfall counts half and a large one nearly in full.
        floor = STRAINED_PACE if bar == UNSTEADY_PACE else bar
        before, self._lost_s = self._lost_s, {}
        for name, (pace, measured_s) in shortfalls.items():
            span_s = min(now - self._updated_at if name in before else measured_s, 0.5)
            lost_s = before.get(name, 0.0) + (bar - pace + max(floor - pace, 0)) / 2 * span_s
            if lost_s >= self._patience_s + self._trust_s.get(name, 0.0):
                known = self.guilty.get(name) or Verdict(pace, 0, now)
                self.guilty[name] = Verdict(known.pace, min(known.strikes + 1, MAX_STRIKES), now)
                lost_s = -PATIENCE_S  # Reports from before the move are still to come.
            self._lost_s[name] = lost_s
        self._updated_at = now
        self.guilty = {name: verdict for name, verdict in self.guilty.items() if now < verdict.at + FORGIVE_S}


class StragglerTracker:
    """Turns the reports of one burst into verdicts on machines that receive or send slowly."""

    def __init__(self, stripes: int, chunk_bytes: int) -> None:
        self._trust_s: dict[str, float] = {}
        self.receivers = Suspects(PATIENCE_S, self._trust_s)
        self.sources = Suspects(SOURCE_PATIENCE_S, self._trust_s)
        self.origin_strikes = Counter[str]()
        """How often each machine has been found unable to read the origin."""
        self.link_bytes_per_s = 0.0
        """What a healthy receiver gets in this fan-out."""
        self.strained = False
        """Most feeds are well below that of a healthy link."""
        self._stripes, self._chunk_bytes = stripes, chunk_bytes
        self._proven: set[str] = set()
        """Machines seen at full speed."""
        self._measured_since: dict[str, float] = {}
        self._computing: set[str] = set()
        self._rotate_at = self._judged_at = self._computing_until = 0.0

    def is_slow(self, name: str) -> bool:
        return name in self.sources.guilty or name in self.receivers.guilty

    def demotion(self, name: str) -> int:
        """0 for a machine that is fit to forward. The slower it is, the higher."""
        if slow := self.receivers.guilty.get(name):
            return SLOW_RECEIVER + int(-math.log(max(slow.pace, 0.001), 3)) + self.origin_strikes[name]
        weak = self.sources.guilty.get(name)
        return (weak.strikes if weak else 0) + self.origin_strikes[name]

    def judge(self, members: Collection[Member], nominal_bytes_per_s: float, now: float) -> Effort:
        self._rotate_origin_readers(members, now)
        feeds = self._steady_feeds(members, nominal_bytes_per_s, now)
        totals = {name: sum(feed.bytes_per_s for feed in found) for name, found in feeds.items()}
        rates = [feed.bytes_per_s for found in feeds.values() for feed in found]
        usual = _quantile(rates, 0.75)
        full = max(nominal_bytes_per_s, _quantile(totals.values(), 0.9)) / self._stripes
        self.strained = bool(rates) and _quantile(rates, 0.5) < STRAINED_PACE * full
        self.link_bytes_per_s = min(usual, full) * self._stripes
        yield len(rates) // 4

        racks = {member.peer.name: member.peer.rack for member in members}
        traffic = Traffic(feeds, racks, self.receivers.guilty, self._stripes)
        yield len(rates) // 4
        # If many machines fall short of a pace, that pace is too strict, so the next lower one is tried.
        standards = (
            (full, FULL_PACE, 1 / 3) if usual >= FULL_PACE * full else (full, UNSTEADY_PACE, 1 / 5),
            (full, STRAINED_PACE, 1 / 3),
            (min(usual, full), STRAINED_PACE, 1.0),
        )
        # Where processors set the pace, the link's rate is no standard, and a move would gain nothing.
        computing = {name for name, found in feeds.items() if any(feed.lacks_processor for feed in found)}
        if len(computing) > COMPUTING * len(feeds):
            self._computing, self._computing_until = self._computing | computing, now + COMPUTING_S
        elif now > self._computing_until:
            self._computing = set()
        excused = self._computing | {racks[name] for name in self._computing & racks.keys()}
        for rate, bar, most in standards[-1:] if excused else standards:
            blamed = traffic.slow_links(rate, bar, self._proven)
            blamed = {link: shortfall for link, shortfall in blamed.items() if link[1] not in excused}
            if len({owner for _, owner in blamed}) <= max(1, most * len(feeds)):
                break
        senders, receivers = dict[str, Shortfall](), dict[str, Shortfall]()
        for (kind, owner), shortfall in blamed.items():
            is_rack = kind in (Kind.RACK_IN, Kind.RACK_OUT)
            behind = [name for name in racks if racks[name] == owner] if is_rack else [owner]
            slow = receivers if kind in (Kind.RECEIVER, Kind.RACK_IN) else senders
            slow |= dict.fromkeys(behind, shortfall)
        # A slow disk leaves its machine's feeds healthy until the kernel will take no more unwritten pages.
        disks = {m.peer.name: m.disk_bytes_per_s / self.link_bytes_per_s for m in members if not m.holder}
        slow_disks = {name: Shortfall(pace, 0.5) for name, pace in disks.items() if 0 < pace < STRAINED_PACE}
        if len(slow_disks) > len(disks) / 3:
            slow_disks = {}
        earned_s, self._judged_at = TRUST * min(now - self._judged_at, 0.5), now
        for name, total in totals.items():
            if total >= UNSTEADY_PACE * rate * self._stripes:
                self._trust_s[name] = min(self._trust_s.get(name, 0.0) + earned_s, MAX_TRUST_S)
            if total >= FULL_PACE * rate * self._stripes:
                self._proven.add(name)
                if bar != STRAINED_PACE and name not in slow_disks:
                    self.receivers.guilty.pop(name, None)
        self.receivers.update(receivers | slow_disks, bar, now)
        self.sources.update(senders | _deserted(members), bar, now)

    def _steady_feeds(
        self, members: Collection[Member], nominal_bytes_per_s: float, now: float
    ) -> dict[str, list[StripeState]]:
        """The feeds by machine, for machines whose feeds have all flowed for the time of several chunks."""
        feeds = {member.peer.name: found for member in members if (found := _measured(member, now))}
        self._measured_since = {name: self._measured_since.get(name, now - MIN_MEASURED_S) for name in feeds}
        usual = _quantile([feed.bytes_per_s for found in feeds.values() for feed in found], 0.5)
        chunk_s = self._chunk_bytes / max(usual, nominal_bytes_per_s / self._stripes)
        warm_at = now - min(WARM_UP_CHUNKS * chunk_s, MAX_WARM_UP_S)
        return {name: found for name, found in feeds.items() if self._measured_since[name] <= warm_at}

    def _rotate_origin_readers(self, members: Collection[Member], now: float) -> None:
        """Has another machine take the place of one that fails to read the origin, and has no other source.

        The fault may be the reader's own, such as a stale credential or a firewall. If all of them fail,
        they are replaced less and less often.
        """
        failing = [
            member.peer.name
            for member in members
            if member.reported_at > member.placed_at and _is_first_to_fail(member)
        ]
        if failing and now >= self._rotate_at:
            self.origin_strikes.update(failing)
            self._rotate_at = now + min(self.origin_strikes.total(), 30)


def _is_first_to_fail(member: Member) -> bool:
    """Whether the origin fails it in a stripe that it has no parent for, or cannot get from a sound one."""
    for stripe, (feed, parent) in enumerate(zip(member.stripes, member.parents, strict=False)):
        above_fails = parent and parent.stripes and parent.stripes[stripe].origin_fails
        if feed.origin_fails and (not parent or (feed.lacking_bytes and not (feed.source or above_fails))):
            return True
    return False


def _quantile(values: Collection[int], share: float) -> float:
    return max(sorted(values)[int(len(values) * share)], 1.0) if values else 1.0


def _measured(member: Member, now: float) -> list[StripeState]:
    """Its feeds that are at work, if they have all been measured lately."""
    active = [feed for feed in member.stripes if feed.lacking_bytes]
    # A spare that reads the origin holds its other stripes back, so it is judged by its children.
    if not member.urgent and None in member.parents:
        fed = [child.stripes[stripe] for child, stripe in member.children if child.stripes]
        if any(feed.starved < STARVED for feed in fed):
            return []
    if now > member.reported_at + STALE_S or any(feed.measured_s < MIN_MEASURED_S for feed in active):
        return []
    return active


def _deserted(members: Iterable[Member]) -> dict[str, Shortfall]:
    """Parents whose children have all gone elsewhere: they answer the controllers but not their peers."""
    left, stayed = set[str](), set[str]()
    for member in members:
        if member.reported_at > member.placed_at + DESERTED_AFTER_S:
            for parent, feed in zip(member.parents, member.stripes, strict=False):
                if parent and feed.lacking_bytes and feed.measured_s:
                    (stayed if feed.source == parent.peer.name else left).add(parent.peer.name)
    return dict.fromkeys(sorted(left - stayed), Shortfall(0.0, 0.0))
