"""One version's fan-out.

Receivers stand in tiers. A tier is a group at about the same point of the transfer, woven into striped trees
and fed by the slots that holders and earlier tiers have to spare. Late joiners make a new tier, and slow
machines come last, so nobody waits on a machine that will finish later. Any repair re-weaves the tiers from
the first one affected.
"""

import math
from collections.abc import Callable, Collection, Mapping
from random import Random

from weightline.policy.fanout.members import Member, Receiver
from weightline.policy.fanout.pace import Pace
from weightline.policy.fanout.routes import routes_for
from weightline.policy.fanout.weave import weave
from weightline.records.manifests import Manifest
from weightline.records.plans import FetchPlan, Peer, Route, stripe_count

JUDGE_EVERY_S = 0.2
REWEAVE_EVERY_S = 0.5
TIER_CHUNKS = 64
"""A tier's width: a few times what its trees hold in flight."""
TIER_S = 0.6
"""Or, on fast links, a little more than the age of a report."""
YOUNG_TIERS = 3
"""How many may hang one below another before they are merged."""
WEAK = 1
PAUSED = 99


class Burst:
    def __init__(self, manifest: Manifest, rng: Random) -> None:
        self.stripes = stripe_count(manifest.bytes)
        self.members: dict[str, Member] = {}
        self.pace = Pace()
        files = manifest.distinct_files().values()
        self._bytes = sum(file.bytes for file in files)
        self._chunk_bytes = max((file.chunk_bytes for file in files), default=0)
        self._rng = rng
        self._receivers: list[Member] = []
        self._routes: dict[Member, tuple[Route, ...]] = {}
        self._unsent: set[Member] = set()
        self._awaited = False
        self._next_tier = 0
        self._judged_at = self._rewoven_at = -math.inf
        self._holders_grew = False

    def observe(self, receivers: Mapping[str, Receiver], holders: Mapping[str, Peer], now: float) -> None:
        for name, member in tuple(self.members.items()):
            receiver = receivers.get(name)
            peer = receiver.peer if receiver else holders.get(name)
            if peer != member.peer or (receiver and member.holder):
                member.gone = True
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

    def arrange(
        self,
        paused: Collection[str],
        load_elsewhere: Callable[[str], int],
        link_bytes_per_s: float,
        uplink_links: float,
        now: float,
    ) -> None:
        """`paused` are receivers whose link a more pressing fetch has taken."""
        receivers = self._receivers
        fresh = [member for member in receivers if member not in self._routes]
        placed = [member for member in receivers if member in self._routes]
        first = math.inf
        if now >= self._judged_at + JUDGE_EVERY_S:
            self._judged_at = now
            self.pace.judge(receivers, link_bytes_per_s, now)
            if now >= self._rewoven_at + REWEAVE_EVERY_S:
                first = self._first_unsound_tier(placed, paused, load_elsewhere, now)
        if first == math.inf and not fresh:
            return
        if first < math.inf:
            self._rewoven_at = now
        self._holders_grew = False
        moving = fresh + [m for m in placed if m.tier >= first or m.standing or self._standing(m, paused)]
        first = min((member.tier for member in moving if member in self._routes), default=math.inf)
        moving = fresh + [member for member in placed if member.tier >= first]
        self._weave(moving, paused, load_elsewhere, math.ceil(uplink_links * self.stripes), now)

    def new_plans(self) -> dict[str, FetchPlan]:
        awaited = any(member.urgent for member in self._receivers)
        changed = [m for m in self._receivers if m in self._unsent or awaited != self._awaited]
        self._awaited = awaited
        self._unsent.clear()
        return {member.peer.name: FetchPlan(self._routes[member], awaited) for member in changed}

    def _add(self, peer: Peer) -> Member:
        member = Member(peer, [self._bytes / self.stripes] * self.stripes, [None] * self.stripes)
        self.members[peer.name] = member
        return member

    def _promote(self, member: Member) -> None:
        member.detach()
        member.holder, member.tier, member.lacking = True, -1, [0.0] * self.stripes
        self._routes.pop(member, None)
        self._holders_grew = True

    @property
    def _tier_bytes(self) -> float:
        return max(TIER_CHUNKS * self._chunk_bytes, TIER_S * self.pace.link_bytes_per_s)

    def _standing(self, member: Member, paused: Collection[str]) -> int:
        name = member.peer.name
        if name in paused:
            return PAUSED
        if slow := self.pace.receivers.guilty.get(name):
            return WEAK + 1 + int(-math.log(max(slow.pace, 0.001), 3))
        return WEAK if name in self.pace.sources.guilty else 0

    def _first_unsound_tier(
        self, placed: list[Member], paused: Collection[str], load_elsewhere: Callable[[str], int], now: float
    ) -> float:
        width = self._tier_bytes
        unsound = [math.inf]
        for member in placed:
            if self._standing(member, paused) != member.standing or (member.standing and self._holders_grew):
                unsound.append(member.tier)
            for stripe, parent in enumerate(member.parents):
                if parent is None or not member.lacking[stripe]:
                    continue
                if parent.gone or (parent.holder and self._is_poor(parent, member, load_elsewhere, now)):
                    unsound.append(member.tier)
                elif sum(parent.lacking) > sum(member.lacking) + 2 * width and not member.standing:
                    unsound.append(parent.tier)
        # Starts that trickle in would otherwise form one long chain, each waiting for the one before.
        young = {m.tier for m in placed if not m.standing and sum(m.lacking) > self._bytes - width / 4}
        if len(young) > YOUNG_TIERS:
            unsound.append(min(young))
        return min(unsound)

    def _is_poor(
        self, holder: Member, child: Member, load_elsewhere: Callable[[str], int], now: float
    ) -> bool:
        name = holder.peer.name
        crowded = load_elsewhere(name) + len(holder.children) > self.stripes and now > child.placed_at + 5
        return crowded or name in self.pace.sources.guilty

    def _weave(
        self,
        moving: list[Member],
        paused: Collection[str],
        load_elsewhere: Callable[[str], int],
        uplink_slots: int,
        now: float,
    ) -> None:
        for member in moving:
            member.detach()
            member.standing, member.placed_at = self._standing(member, paused), now
        unplaced = set(moving)
        ahead = [member for member in self.members.values() if member not in unplaced]
        holders = [m for m in ahead if m.holder and m.peer.name not in self.pace.sources.guilty]
        for tier in self._tiers(moving):
            weave(tier, self._free_slots(ahead, load_elsewhere), self.stripes, uplink_slots)
            for member in tier:
                member.tier = self._next_tier
            self._next_tier += 1
            ahead += tier
        for member, routes in routes_for(moving, holders, self._rng).items():
            if routes != self._routes.get(member):
                self._routes[member] = routes
                self._unsent.add(member)

    def _tiers(self, members: list[Member]) -> list[list[Member]]:
        tiers: list[list[Member]] = []
        head = None
        for member in sorted(members, key=lambda member: (member.standing, sum(member.lacking))):
            if (
                head is None
                or member.standing != head.standing
                or sum(member.lacking) > sum(head.lacking) + self._tier_bytes
            ):
                head = member
                tiers.append([])
            tiers[-1].append(member)
        return tiers

    def _free_slots(self, ahead: list[Member], load_elsewhere: Callable[[str], int]) -> dict[Member, int]:
        """A stripe left without one is read from the origin, so poor sources are used only if all are."""
        pace = self.pace
        own = {m: count for m in ahead if (count := self.stripes - len(m.children)) > 0}
        sound = {
            member: count
            for member, count in own.items()
            if not member.holder
            or not (member.peer.name in pace.sources.guilty or member.peer.name in pace.receivers.guilty)
        }
        idle = {m: count - (load_elsewhere(m.peer.name) if m.holder else 0) for m, count in sound.items()}
        idle = {member: count for member, count in idle.items() if count > 0}
        return idle if sum(idle.values()) >= self.stripes else sound
