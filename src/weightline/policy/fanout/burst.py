"""One version's fan-out.

Receivers stand in tiers. A tier is a group at about the same point of the transfer, woven into striped trees
and fed by the slots that holders and earlier tiers have to spare. Late joiners make a new tier, and slow
machines come last, so nobody waits on a machine that will finish later. When a machine leaves a tier its
children are grafted elsewhere; only if that fails are tiers woven afresh, the later ones first.
"""

import math
from collections.abc import Callable, Collection, Iterable, Mapping

from weightline.policy.fanout.members import Edge, Member, Receiver
from weightline.policy.fanout.reparent import adopt, make_room, reparent
from weightline.policy.fanout.routes import routes_for
from weightline.policy.fanout.straggler_tracker import StragglerTracker
from weightline.policy.fanout.trees import build_trees
from weightline.records.manifests import Manifest
from weightline.records.plans import FetchPlan, Peer, Route

REVIEW_EVERY_S = 0.2
REWEAVE_EVERY_S = 1.0
TIER_CHUNKS = 48
"""A tier's width: about twice what its trees hold in flight."""
TIER_S = 0.6
"""Or, on fast links, a little more than the age of a report."""
LEVEL_CHUNKS = 6
"""Machines that are no further apart than this in a stripe count as level."""
YOUNG_TIERS = 3
"""How many may hang one below another before they are merged."""
MERGE_EVERY_S = 0.05
RECONNECT_S = 0.001
"""Larger merges come less often, which bounds the rate of handshakes."""
SLOW = 3
PAUSED = 1_000
"""Standings. A machine that only sends slowly has 1 or 2."""
SETTLE_S = 3.0
USUAL_UPLINK_LINKS = 4.0


class Burst:
    """The trees of one version. `observe` takes the reports, `arrange` repairs, and `route` makes plans."""

    def __init__(
        self,
        manifest: Manifest,
        stripes: int,
        uplink_links: float | None,
        load_elsewhere: Callable[[str], int],
    ) -> None:
        """`load_elsewhere` gives the slots that other versions take of a machine."""
        self.stripes = stripes
        self.members: dict[str, Member] = {}
        self.pace = StragglerTracker(self.stripes)
        files = manifest.distinct_files().values()
        self._bytes = sum(file.bytes for file in files)
        self._chunk_bytes = max((file.chunk_bytes for file in files), default=0)
        self._uplink_known = uplink_links is not None
        self._uplink_links = uplink_links or USUAL_UPLINK_LINKS
        self._crowded = False
        self._load_elsewhere = load_elsewhere
        self._receivers: list[Member] = []
        self._orphans: list[Edge] = []
        self._paused: Collection[str] = ()
        self._routes: dict[Member, tuple[Route, ...]] = {}
        self.unrouted: list[Member] = []
        """Those whose routes `arrange` may have changed. `route` must see them before `new_plans`."""
        self._unsent: set[Member] = set()
        self._awaited = False
        self._last_tier = -1
        self._reviewed_at = self._rewoven_at = -math.inf
        self._holders_grew = False

    def observe(
        self,
        receivers: Mapping[str, Receiver],
        holders: Mapping[str, Peer],
        paused: Collection[str],
        now: float,
    ) -> None:
        """`paused` are receivers whose link a more pressing fetch has taken."""
        for name, member in tuple(self.members.items()):
            receiver = receivers.get(name)
            peer = receiver.peer if receiver else holders.get(name)
            if peer != member.peer or (receiver and member.holder):
                self._orphans += member.children
                member.detach()
                self._routes.pop(self.members.pop(name), None)
            elif not receiver and not member.holder:
                self._promote(member)
        for name, peer in holders.items():
            if name not in self.members and name not in receivers:
                self._promote(self._add(peer))
        for name, receiver in receivers.items():
            member = self.members.get(name) or self._add(receiver.peer)
            member.urgent = receiver.urgent
            detail = receiver.work and receiver.work.detail
            if detail and detail.stripes != member.stripes and len(detail.stripes) == self.stripes:
                member.stripes, member.reported_at = detail.stripes, now
                member.lacking = [float(stripe.lacking_bytes) for stripe in detail.stripes]
        self._receivers = [self.members[name] for name in receivers]
        self._paused = paused

    def arrange(self, link_bytes_per_s: float, now: float) -> None:
        if self._last_tier < 0:
            self._take_over(now)
        placed = [member for member in self._receivers if member.tier >= 0]
        # Dicts serve as ordered sets, so that the same input gives the same plan.
        moving = {member: None for member in self._receivers if member.tier < 0}
        reweave_from = self._first_chained_tier(placed, now)
        if now >= self._reviewed_at + REVIEW_EVERY_S:
            self._reviewed_at = now
            self.pace.judge(self.members.values(), link_bytes_per_s, now)
            moving |= {member: None for member in placed if self._standing(member) != member.standing}
            if now >= self._rewoven_at + REWEAVE_EVERY_S:
                reweave_from = min(reweave_from, self._first_disordered_tier(placed, now))
        poor = (member for member in self.members.values() if member.holder and self._is_poor(member))
        self._orphans += (edge for holder in poor for edge in holder.children)
        if moving or self._orphans or reweave_from < math.inf:
            self._rearrange(placed, moving, reweave_from, now)

    def _rearrange(
        self, placed: list[Member], moving: dict[Member, None], reweave_from: float, now: float
    ) -> None:
        # The unfit always stand last, on whatever slots are left over.
        moving |= {member: None for member in placed if member.standing or member.tier >= reweave_from}
        staying = set(placed) - moving.keys()
        edges = dict.fromkeys([*self._orphans, *(edge for member in moving for edge in member.children)])
        orphans, self._orphans = [edge for edge in edges if edge[0] in staying], []
        for member in moving:
            member.detach()
        loose = orphans
        while loose and (loose := self._graft(loose, moving, now)):
            # Later tiers give up their slots first, which often spares the orphan's own.
            first = min(child.tier for child, _ in loose)
            reweave_from = min((m.tier for m in placed if m.tier > first and m not in moving), default=first)
            moving |= {member: None for member in placed if member.tier >= reweave_from}
            for member in moving:
                member.detach()
            loose = [edge for edge in loose if edge[0] not in moving]
        if reweave_from < math.inf:
            self._rewoven_at = now
        self._weave(moving, now)
        # A graft changes the stand-ins of everything around it.
        self.unrouted += self._receivers if orphans else moving

    def new_plans(self) -> dict[str, FetchPlan]:
        awaited = any(member.urgent for member in self._receivers)
        changed = [m for m in self._receivers if m in self._unsent or awaited != self._awaited]
        self._awaited = awaited
        self._unsent.clear()
        return {
            member.peer.name: FetchPlan(self._routes[member], awaited, self.stripes) for member in changed
        }

    def _add(self, peer: Peer) -> Member:
        member = Member(peer, [self._bytes / self.stripes] * self.stripes, [None] * self.stripes)
        self.members[peer.name] = member
        return member

    def _promote(self, member: Member) -> None:
        member.detach()
        member.holder, member.tier, member.lacking = True, -1, [0.0] * self.stripes
        member.stripes = ()
        self._routes.pop(member, None)
        self._holders_grew = True

    def _take_over(self, now: float) -> None:
        """Keeps the trees that an earlier leader made, as one tier."""
        running = [member for member in self._receivers if any(feed.measured_s for feed in member.stripes)]
        if running:
            self._last_tier = 0
            for member in running:
                member.tier, member.placed_at = 0, now
            self._orphans += adopt(running, self.members)
            self.unrouted += running

    @property
    def _tier_bytes(self) -> float:
        return max(TIER_CHUNKS * self._chunk_bytes, TIER_S * self.pace.link_bytes_per_s)

    def _standing(self, member: Member) -> int:
        name = member.peer.name
        if name in self._paused:
            return PAUSED
        if slow := self.pace.receivers.guilty.get(name):
            return SLOW + int(-math.log(max(slow.pace, 0.001), 3)) + self.pace.origin_strikes[name]
        weak = self.pace.sources.guilty.get(name)
        return (weak.strikes if weak else 0) + self.pace.origin_strikes[name]

    def _is_poor(self, holder: Member) -> bool:
        return holder.peer.name in self.pace.sources.guilty or holder.peer.name in self.pace.receivers.guilty

    def _first_disordered_tier(self, placed: list[Member], now: float) -> float:
        width = self._tier_bytes
        fit = {member: sum(member.lacking) for member in placed if not member.standing}
        tiers = [math.inf]
        if self._holders_grew:
            tiers += (m.tier for m in placed if m.standing and now > m.placed_at + SETTLE_S)
        if self._crowds_an_uplink(fit):
            self._crowded = True
            tiers += (member.tier for member in fit)
        if not self._crowded:
            # Stripes drift apart, so a parent that is behind on the whole may be ahead in the one it gives.
            tiers += (
                parent.tier
                for member in fit
                for stripe, parent in enumerate(member.parents)
                if parent in fit
                and fit[parent] > fit[member] + 2 * width
                and parent.lacking[stripe] > member.lacking[stripe] + 2 * width / self.stripes
            )
        return min(tiers)

    def _first_chained_tier(self, placed: list[Member], now: float) -> float:
        """Starts that trickle in would otherwise form one long chain, each waiting for the one before."""
        barely_begun = self._bytes - self._tier_bytes / 4
        young = [m.tier for m in placed if not m.standing and sum(m.lacking) > barely_begun]
        due = now >= self._rewoven_at + MERGE_EVERY_S + len(young) * RECONNECT_S
        return min(young) if due and len(set(young)) > YOUNG_TIERS else math.inf

    def _crowds_an_uplink(self, members: Collection[Member]) -> bool:
        """Each tier brings a copy into a rack. Beyond what the uplink carries, merging them is faster."""
        if not (self._uplink_known or self.pace.strained):
            return False
        entering: dict[str, list[int]] = {}
        for member in members:
            rack = member.peer.rack
            crossing = (p for p in member.parents if p is None or p.peer.rack != rack)
            entering.setdefault(rack, []).extend(member.tier for _ in crossing)
        return any(
            len(tiers) > self._uplink_links * self.stripes and len(set(tiers)) > max(self._uplink_links, 1)
            for tiers in entering.values()
        )

    def _graft(self, orphans: list[Edge], moving: Collection[Member], now: float) -> list[Edge]:
        """Returns the edges that could not be mended."""
        staying = [member for member in self.members.values() if member not in moving]
        free = self._free_slots(staying)
        stripe_bytes_per_s = self.pace.link_bytes_per_s / self.stripes
        slack_bytes = max(LEVEL_CHUNKS * self._chunk_bytes, TIER_S * stripe_bytes_per_s, 1)
        loose = reparent(orphans, free, slack_bytes)
        for stripe in range(self.stripes):
            cut_off = [child for child, each in loose if each == stripe]
            rooted = (m.holder or (m.parents[stripe] is None and m not in cut_off) for m in staying)
            if cut_off and not any(rooted):
                # The origin's reader has gone. Its heir has the slots that the other orphans need.
                heir = max(cut_off, key=lambda child: sum(m.top(stripe) is child for m in free))
                loose.remove((heir, stripe))
        loose = make_room(reparent(loose, free, slack_bytes), free, staying, slack_bytes)
        for child, _ in orphans + loose:
            child.placed_at = now
        return reparent(loose, free, math.inf)

    def _weave(self, moving: Collection[Member], now: float) -> None:
        self._holders_grew = False
        for member in moving:
            member.detach()
            member.standing, member.placed_at = self._standing(member), now
        ahead = [member for member in self.members.values() if member not in moving]
        for tier in self._tiers(moving):
            build_trees(
                tier, self._free_slots(ahead), self.stripes, round(self._uplink_links / 2 * self.stripes)
            )
            self._last_tier += 1
            for member in tier:
                member.tier = self._last_tier
            ahead += tier

    def _tiers(self, members: Iterable[Member]) -> list[list[Member]]:
        ordered = sorted(members, key=lambda member: (member.standing, sum(member.lacking)))
        width = self._tier_bytes
        if self._crowded and (fit := [sum(member.lacking) for member in ordered if not member.standing]):
            width = max(width, (fit[-1] - fit[0]) / max(self._uplink_links // 2, 1) + 1)
        tiers: list[list[Member]] = []
        standing, limit = -1, 0.0
        for member in ordered:
            if member.standing != standing or sum(member.lacking) > limit:
                standing, limit = member.standing, sum(member.lacking) + width
                tiers.append([])
            tiers[-1].append(member)
        return tiers

    def _free_slots(self, ahead: list[Member]) -> dict[Member, int]:
        """Holders that other versions keep busy count only if there are too few slots without them."""
        free = {
            member: count
            for member in ahead
            if (count := self.stripes - len(member.children)) > 0
            and not (member.holder and self._is_poor(member))
        }
        idle = {
            m: count - (self._load_elsewhere(m.peer.name) if m.holder else 0) for m, count in free.items()
        }
        idle = {member: count for member, count in idle.items() if count > 0}
        return idle if sum(idle.values()) >= self.stripes else free

    def route(self, members: Iterable[Member]) -> None:
        holders = [member for member in self.members.values() if member.holder]
        for member, routes in routes_for(members, holders).items():
            if routes != self._routes.get(member):
                self._routes[member] = routes
                self._unsent.add(member)
