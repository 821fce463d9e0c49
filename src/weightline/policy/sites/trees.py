"""Which site feeds which, for one version. Each site is one member of the trees that `fanout` builds.

Unlike machines, sites differ widely in speed. So they form tiers by speed, and each tier is fed by the
slots that holders and faster tiers have to spare: no site waits for a slower one, and the origin sends only
what those cannot. Regions take the place of racks. Sites that feed nobody are left to `leaves.py`.
"""

import math
from collections import Counter, deque
from collections.abc import Iterable, Mapping
from itertools import count
from statistics import median_high

from weightline.policy.fanout.members import Edge, Member, Tier
from weightline.policy.fanout.repair import Repair
from weightline.policy.fanout.routes import routes_for
from weightline.policy.fanout.trees import build_shallowest_trees
from weightline.policy.sites.leaves import Feeder, Leaves, outlet_for
from weightline.policy.sites.paces import Paces
from weightline.policy.sites.relief import relieve
from weightline.records.crossings import Feed, Need, Offer, Outlet
from weightline.records.plans import TINY_BYTES, Peer, stripe_count

LEAST_STRIPES = 4
SAME_SPEED = 0.93
"""The slowest site of a tier has at least this share of the fastest one's speed."""
OVERLOADS = (0.02, 0.15)
"""How much more than its link a site may be asked for: as a rule, and if the origin would have to step in."""
LEVEL_S, LEVEL_SHARE = 1.5, 1 / 32
"""Sites are level if they are within this time of each other, or within this share of the version."""
LEAST_GAIN_S = 2.0
"""Trees that carry data are built again only to gain this much, since new connections cost round trips."""
SETTLE_S = 3.0
MOST_WAITING = 6
"""So many tiers may have received nothing, since connecting takes round trips. Later sites join the last."""
ORIGIN_DOUBTED_S = 60.0


def stripes_among_sites(version_bytes: int) -> int:
    """Every site must cut alike before it has heard from any other, so only the size counts."""
    return 1 if version_bytes <= TINY_BYTES else max(stripe_count(version_bytes), LEAST_STRIPES)


class SiteTrees:
    """Tell it each site's `Need`, call `plan`, and read `feeds`."""

    def __init__(self, stripes: int) -> None:
        self.feeds: dict[str, tuple[Feed, ...]] = {}
        """By site and stripe, for the sites that lack something."""
        self._stripes = stripes
        self._members: dict[str, Member] = {}
        self._needs: dict[str, Need] = {}
        self._offers: dict[str, Offer] = {}
        self._leaves = Leaves()
        self._paces = Paces(self._needs, self._offers, stripes)
        self._repair = Repair(self._members, stripes)
        self._outlets: dict[Edge, Outlet] = {}
        self._orders = count()
        self._reordered_at = self._origin_doubted_until = -math.inf

    def hear(self, site: str, need: Need, now: float) -> None:
        """A site that lacks nothing stays on as a holder, until it is told to `leave`."""
        is_leaf = need.guest or not need.offer.outlets
        if is_leaf or (need.lacking_bytes and site not in self._needs):
            self._take_out(site)
        if is_leaf and need.lacking_bytes:
            self._leaves.needs[site] = need
            return
        self._leaves.needs.pop(site, None)
        if need.lacking_bytes:
            member = self._members.get(site) or self._add(site, need.offer)
            self._needs[site], self._offers[site] = need, need.offer
            member.stripes, member.reported_at = need.stripes, now
            member.lacking = [float(stripe.lacking_bytes) for stripe in need.stripes]
        elif not is_leaf:
            self._hold(site, need.offer)

    def leave(self, site: str) -> None:
        self._take_out(site)
        self._leaves.needs.pop(site, None)

    @property
    def holders(self) -> list[str]:
        return [site for site in self._members if site not in self._needs]

    def plan(self, holders: Mapping[str, Offer], now: float) -> None:
        """`holders` are further trusted sites that are said to hold a copy."""
        for site, offer in holders.items():
            if offer.outlets and site not in self._members and site not in self._leaves.needs:
                self._hold(site, offer)
            elif offer.outlets and site in self._members and site not in self._needs:
                self._renew(site, offer)
        receivers = [self._members[site] for site in self._needs]
        self._adopt([member for member in receivers if not member.is_placed])
        settled = [
            each for each in receivers if each.is_placed and each.reported_at > each.placed_at + SETTLE_S
        ]
        self._follow_deserters(settled, now)
        slow_senders = self._paces.judge(settled, now)
        if newcomers := [member for member in receivers if not member.is_placed]:
            self._build([*newcomers, *self._to_merge_with(newcomers)], now)
        if slow_senders or now > self._reordered_at + SETTLE_S:
            self._reorder(receivers, slow_senders, now)
        if receivers:
            slack_bytes = max(map(self._level_bytes, receivers)) / self._stripes
            if self._repair.touched:
                sum(self._repair.finish(lambda _: True, slack_bytes))
            has_room = now > self._origin_doubted_until and self._paces.origin_keeps_up(settled)
            relieve([*self._members.values()], self._paces, slack_bytes, has_room)
        self._repair = Repair(self._members, self._stripes)
        self.feeds = self._route(receivers, now) | self._leaves.feeds(
            map(self._feeder, self._members.values())
        )

    def _add(self, site: str, offer: Offer) -> Member:
        member = Member(Peer(site, offer.region, ""), [], [None] * self._stripes, urgent=True)
        self._members[site] = member
        return member

    def _hold(self, site: str, offer: Offer) -> None:
        (self._members.get(site) or self._add(site, offer)).make_holder()
        self._offers[site] = offer
        self._needs.pop(site, None)

    def _renew(self, holder: str, offer: Offer) -> None:
        """One that has just finished keeps the outlets that others are reading, while their gateways last."""
        gateways, known = {(each.gateway, each.address) for each in offer.outlets}, self._offers[holder]
        if not all(each.machine and (each.gateway, each.address) in gateways for each in known.outlets):
            self._offers[holder] = offer

    def _take_out(self, site: str) -> None:
        if member := self._members.pop(site, None):
            self._repair.take_out(member)
            self._needs.pop(site, None)
            del self._offers[site]

    def _speed(self, member: Member) -> float:
        return self._paces.intake(member.peer.name)

    def _level_bytes(self, member: Member) -> float:
        return max(LEVEL_S * self._speed(member), LEVEL_SHARE * self._needs[member.peer.name].total_bytes)

    def _spare_bytes_per_s(self, member: Member) -> float:
        taken = sum(self._speed(child) for child, stripe in member.children if child.lacking[stripe])
        return self._paces.output(member.peer.name) - taken / self._stripes

    def _feeder(self, member: Member) -> Feeder:
        left_s = 0.0 if member.holder else sum(member.lacking) / self._speed(member)
        spare = self._spare_bytes_per_s(member)
        return Feeder(self._offers[member.peer.name], self._paces.output(member.peer.name), spare, left_s)

    def _adopt(self, unplaced: list[Member]) -> None:
        """Keeps the connections that an earlier planner has made."""
        in_use = {feed.source for member in unplaced for feed in member.stripes}
        running = [
            member
            for member in unplaced
            if member.peer.name in in_use or any(feed.source in self._needs for feed in member.stripes)
        ]
        for group in self._groups(running):
            tier = Tier(0, next(self._orders))
            for member in group:
                member.tier = tier
        self._repair.adopt(running)

    def _follow_deserters(self, settled: list[Member], now: float) -> None:
        """A site that has left the origin for a holder shows that the origin is away, or far too slow."""
        for member in settled:
            for stripe, feed in enumerate(member.stripes):
                source = self._members.get(feed.source or "")
                if source and source.holder and feed.bytes_per_s and not member.parents[stripe]:
                    member.attach(stripe, source)
                    self._origin_doubted_until = now + ORIGIN_DOUBTED_S

    def _to_merge_with(self, newcomers: list[Member]) -> list[Member]:
        """The sites that have barely begun and should go after the newcomers, or that end a long chain."""
        least = min(sum(member.lacking) for member in newcomers)
        placed = (self._members[site] for site in self._needs if self._members[site].is_placed)
        level = [member for member in placed if sum(member.lacking) > least - self._level_bytes(member)]
        fastest = max(map(self._speed, newcomers))
        begun = {m.tier for m in level if sum(m.lacking) < self._needs[m.peer.name].total_bytes}
        waiting = sorted({member.tier for member in level} - begun)[MOST_WAITING - 1 :]
        return [m for m in level if m.tier in waiting or self._speed(m) < SAME_SPEED * fastest]

    def _reorder(self, receivers: list[Member], slow_senders: set[str], now: float) -> None:
        """Puts sites that hold up faster ones behind those.

        One of the slower half is moved alone. Otherwise the trees are built again from its tier on.
        """
        held_up = [
            (parent, child)
            for child in receivers
            for stripe, parent in enumerate(child.parents)
            if parent and (parent.peer.name in slow_senders or self._holds_up(parent, child, stripe))
        ]
        if not held_up:
            return
        self._reordered_at, slow = now, [*dict(held_up)]
        usual = median_high(self._paces.relaying(member.peer.name) for member in receivers)
        if all(not member.holder and self._paces.relaying(member.peer.name) < usual for member in slow):
            for member in slow:
                self._repair.take_out(member)
            self._build(slow, now)
        else:
            first = min(member.tier for edge in held_up for member in edge if not member.holder)
            self._build([member for member in receivers if member.tier >= first], now)

    def _holds_up(self, parent: Member, child: Member, stripe: int) -> bool:
        if parent.holder or self._speed(parent) >= SAME_SPEED * self._speed(child):
            return False
        lost_s = parent.lacking[stripe] / self._speed(parent) - child.lacking[stripe] / self._speed(child)
        has_caught_up = sum(child.lacking) < sum(parent.lacking) + self._level_bytes(parent)
        return has_caught_up and lost_s * self._stripes > LEAST_GAIN_S

    def _groups(self, members: Iterable[Member]) -> list[list[Member]]:
        """Those that are ahead come first, and among those that are level, the faster."""
        waves: list[list[Member]] = []
        limit = -1.0
        for member in sorted(members, key=lambda each: sum(each.lacking)):
            if sum(member.lacking) > limit:
                limit = sum(member.lacking) + 2 * self._level_bytes(member)
                waves.append([])
            waves[-1].append(member)
        groups: list[list[Member]] = []
        for wave in waves:
            least = math.inf
            for member in sorted(wave, key=lambda each: -self._paces.relaying(each.peer.name)):
                if (speed := self._paces.relaying(member.peer.name)) < least:
                    least = SAME_SPEED * speed
                    groups.append([])
                groups[-1].append(member)
        return groups

    def _build(self, members: list[Member], now: float) -> None:
        self._repair.unplace(members)
        groups = deque(self._groups(members))
        while groups:
            group, tier = groups.popleft(), Tier(0, next(self._orders))
            free = self._free_slots(max(map(self._speed, group)), now > self._origin_doubted_until)
            has_rates = all(self._needs[member.peer.name].bytes_per_s for member in group)
            if free.total() < self._stripes and len(group) > 1 and has_rates:
                # Several readers of a narrow origin would starve each other, so the earliest reads alone.
                # But behind one slow site, nobody's rate would show.
                first = next(self._members[site] for site in self._needs if self._members[site] in group)
                groups.appendleft([member for member in group if member is not first])
                group = [first]
            build_shallowest_trees(group, free, self._stripes)
            for member in group:
                member.tier = tier

    def _free_slots(self, bytes_per_s: float, has_origin: bool) -> Counter[Member]:
        """The slots that the sites placed so far can give a tier of that speed."""
        feeders = [member for member in self._members.values() if member.is_placed]
        for overload in OVERLOADS:
            holders, relays = Counter[Member](), Counter[Member]()
            for member in feeders:
                spare = self._spare_bytes_per_s(member) + overload * self._paces.output(member.peer.name)
                slots = min(int(spare * self._stripes / bytes_per_s), self._stripes - len(member.children))
                (holders if member.holder else relays)[member] = max(slots, 0)
            # A holder's last few slots would only make it send the same bytes twice.
            free = +relays if holders.total() < self._stripes <= relays.total() else holders + relays
            if free.total() >= self._stripes:
                return free
        return free if has_origin else free + Counter(dict.fromkeys(feeders, self._stripes))

    def _route(self, receivers: list[Member], now: float) -> dict[str, tuple[Feed, ...]]:
        self._choose_outlets()
        holders, routed = [member for member in self._members.values() if member.holder], {}
        for member, routes in routes_for(receivers, holders):
            feeds = routed[member.peer.name] = tuple(
                Feed(
                    self._outlets_of(route.peers, (member, stripe)),
                    route.origin_after_s,
                    self._outlets_of(route.last_resort, (member, stripe)),
                    member.feeds_in(stripe),
                )
                for stripe, route in enumerate(routes)
            )
            old = self.feeds.get(member.peer.name, ())
            if [feed.sources[:1] for feed in feeds] != [feed.sources[:1] for feed in old]:
                member.placed_at = now
        return routed

    def _choose_outlets(self) -> None:
        """Spreads each site's children over its outlets, and moves none whose outlet is still on offer."""
        before, self._outlets = self._outlets, {}
        for site, member in self._members.items():
            offered = self._offers[site].outlets
            spare = Counter(offered)
            for edge in sorted(member.children, key=lambda edge: before.get(edge) not in spare):
                child, stripe = edge
                if (outlet := before.get(edge)) is None or outlet not in spare:
                    outlet = outlet_for(self._offers[site], child.peer.name, stripe)
                    if child.stripes[stripe].source != site:
                        outlet = max((outlet, *offered), key=spare.__getitem__)
                self._outlets[edge] = outlet
                spare[outlet] -= 1

    def _outlets_of(self, peers: Iterable[Peer], edge: Edge) -> tuple[Outlet, ...]:
        planned, (child, stripe) = self._outlets.get(edge), edge
        return tuple(
            planned
            if planned and planned.site == peer.name
            else outlet_for(self._offers[peer.name], child.peer.name, stripe)
            for peer in peers
        )
