"""Which site feeds which, for one version. Each site is one member of the trees that `fanout` builds.

Unlike machines, sites differ widely in speed. So they form tiers by speed, and each tier is fed by the
slots that holders and faster tiers have to spare: no site waits for a slower one, and the origin sends only
what those cannot. Regions take the place of racks. Sites that can feed nobody come last.
"""

import math
from collections import Counter
from collections.abc import Iterable, Mapping
from itertools import count
from zlib import crc32

from weightline.policy.fanout.members import Edge, Member, Tier
from weightline.policy.fanout.repair import Repair
from weightline.policy.fanout.routes import routes_for
from weightline.policy.fanout.trees import build_trees
from weightline.policy.sites.paces import Paces
from weightline.records.crossings import Feed, Need, Offer, Outlet
from weightline.records.plans import TINY_BYTES, Peer, stripe_count

LEAST_STRIPES = 4
SAME_SPEED = 0.93
"""The slowest site of a tier has at least this share of the fastest one's speed."""
LEVEL_S, LEVEL_SHARE = 1.5, 1 / 32
"""Sites are level if they are within this time of each other, or within this share of the version."""
LEAST_GAIN_S = 2.0
"""Trees that carry data are built again only to gain this much, since new connections cost round trips."""
SETTLE_S = 3.0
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
        self._paces = Paces(self._needs, self._offers, stripes)
        self._repair = Repair(self._members, stripes)
        self._outlets: dict[Edge, Outlet] = {}
        self._orders = count()
        self._reordered_at = self._origin_doubted_until = -math.inf

    def hear(self, site: str, need: Need, now: float) -> None:
        """A site that lacks nothing stays on as a holder, until it is told to `leave`."""
        offer = Offer(need.offer.region) if need.guest else need.offer
        if not need.lacking_bytes:
            return self._hold(site, offer)
        if site not in self._needs:
            self.leave(site)
        member = self._members.get(site) or self._add(site, offer)
        self._needs[site], self._offers[site] = need, offer
        member.stripes, member.reported_at = need.stripes, now
        member.lacking = [float(stripe.lacking_bytes) for stripe in need.stripes]
        return None

    def leave(self, site: str) -> None:
        if member := self._members.pop(site, None):
            self._repair.take_out(member)
            for table in (self._needs, self._offers, self.feeds):
                table.pop(site, None)

    @property
    def holders(self) -> list[str]:
        return [site for site in self._members if site not in self._needs]

    def plan(self, holders: Mapping[str, Offer], now: float) -> None:
        """`holders` are further trusted sites that are said to hold a copy."""
        for site, offer in holders.items():
            if site not in self._members:
                self._hold(site, offer)
        receivers = [self._members[site] for site in self._needs]
        self._adopt([member for member in receivers if not member.is_placed])
        self._follow_deserters(receivers, now)
        misjudged = self._paces.judge([m for m in receivers if now > m.placed_at + SETTLE_S], now)
        if newcomers := [member for member in receivers if not member.is_placed]:
            self._build([*newcomers, *self._to_merge_with(newcomers)], now)
        if misjudged or now > self._reordered_at + SETTLE_S:
            self._reorder(receivers, misjudged, now)
        for member in self._members.values():
            if not self._can_feed(member):
                self._repair.cut(member.children)
        if self._repair.touched and receivers:
            self._repair.finish(self._can_feed, max(map(self._level_bytes, receivers)) / self._stripes)
        self._repair = Repair(self._members, self._stripes)
        self._route(receivers, now)

    def _add(self, site: str, offer: Offer) -> Member:
        member = Member(Peer(site, offer.region, ""), [], [None] * self._stripes, urgent=True)
        self._members[site] = member
        return member

    def _hold(self, site: str, offer: Offer) -> None:
        (self._members.get(site) or self._add(site, offer)).make_holder()
        self._offers[site] = offer
        self._needs.pop(site, None)
        self.feeds.pop(site, None)

    def _can_feed(self, member: Member) -> bool:
        return bool(self._offers[member.peer.name].outlets)

    def _rank(self, member: Member) -> int:
        """Guests come after all others, so that nothing which they say can take a slot from one."""
        return 2 if self._needs[member.peer.name].guest else int(not self._can_feed(member))

    def _speed(self, member: Member) -> float:
        return self._paces.intake(member.peer.name)

    def _level_bytes(self, member: Member) -> float:
        need = self._needs[member.peer.name]
        return 1 if need.guest else max(LEVEL_S * self._speed(member), LEVEL_SHARE * need.total_bytes)

    def _adopt(self, unplaced: list[Member]) -> None:
        """Keeps the connections that an earlier planner has made."""
        in_use = {feed.source for member in unplaced if not self._rank(member) for feed in member.stripes}
        running = [
            member
            for member in unplaced
            if member.peer.name in in_use or any(feed.source in self._needs for feed in member.stripes)
        ]
        for group in self._groups(running):
            tier = Tier(self._rank(group[0]), next(self._orders))
            for member in group:
                member.tier = tier
        self._repair.adopt(running)

    def _follow_deserters(self, receivers: list[Member], now: float) -> None:
        """A site that has left the origin for a holder shows that the origin is away, or far too slow."""
        for member in receivers:
            if (
                member.is_placed
                and self._rank(member) < 2
                and member.reported_at > member.placed_at + SETTLE_S
            ):
                for stripe, feed in enumerate(member.stripes):
                    source = self._members.get(feed.source or "")
                    if source and source.holder and feed.bytes_per_s and not member.parents[stripe]:
                        member.attach(stripe, source)
                        self._origin_doubted_until = now + ORIGIN_DOUBTED_S

    def _to_merge_with(self, newcomers: list[Member]) -> list[Member]:
        """The sites that have barely begun, if the newcomers are many or should go before some of them."""
        if not (newcomers := [member for member in newcomers if not self._rank(member)]):
            return []
        least = min(sum(member.lacking) for member in newcomers)
        placed = (self._members[site] for site in self._needs if self._members[site].is_placed)
        level = [member for member in placed if sum(member.lacking) > least - self._level_bytes(member)]
        fastest = max(map(self._speed, newcomers))
        if 2 * len(newcomers) >= len(level):
            return level
        return [member for member in level if self._speed(member) < SAME_SPEED * fastest]

    def _reorder(self, receivers: list[Member], misjudged: set[str], now: float) -> None:
        """Builds the trees again from the first tier in which a site holds up a faster one."""
        tiers = [
            child.tier if is_overloaded else min(parent.tier, child.tier)
            for child in receivers
            for stripe, parent in enumerate(child.parents)
            if parent and self._rank(child) < 2
            if (is_overloaded := parent.peer.name in misjudged) or self._holds_up(parent, child, stripe)
        ]
        if tiers:
            self._reordered_at, first = now, min(tiers)
            self._build([member for member in receivers if member.tier >= first], now)

    def _holds_up(self, parent: Member, child: Member, stripe: int) -> bool:
        if parent.holder or self._rank(child) or self._speed(parent) >= SAME_SPEED * self._speed(child):
            return False
        lost_s = parent.lacking[stripe] / self._speed(parent) - child.lacking[stripe] / self._speed(child)
        has_caught_up = sum(child.lacking) < sum(parent.lacking) + self._level_bytes(parent)
        return has_caught_up and lost_s * self._stripes > LEAST_GAIN_S

    def _groups(self, members: Iterable[Member]) -> list[list[Member]]:
        """Those that are ahead come first, and among those that are level, the faster."""
        waves: list[list[Member]] = []
        limit = (-1, 0.0)
        for member in sorted(members, key=lambda each: (self._rank(each), sum(each.lacking))):
            if (self._rank(member), sum(member.lacking)) > limit:
                limit = self._rank(member), sum(member.lacking) + 2 * self._level_bytes(member)
                waves.append([])
            waves[-1].append(member)
        groups: list[list[Member]] = []
        for wave in waves:
            least = math.inf
            for member in sorted(wave, key=lambda each: -self._paces.relaying(each.peer.name)):
                if (speed := self._paces.relaying(member.peer.name)) < least or self._rank(member):
                    least = SAME_SPEED * speed
                    groups.append([])
                groups[-1].append(member)
        return groups

    def _build(self, members: list[Member], now: float) -> None:
        self._repair.unplace(members)
        for group in self._groups(members):
            tier = Tier(self._rank(group[0]), next(self._orders))
            has_origin = tier.demotion < 2 and now > self._origin_doubted_until
            free = self._free_slots(tier, max(map(self._speed, group)), has_origin)
            build_trees(group, free, self._stripes, self._stripes * len(self._members))
            for member in group:
                member.tier = tier

    def _free_slots(self, tier: Tier, bytes_per_s: float, has_origin: bool) -> Counter[Member]:
        """The slots that others can give a tier of that speed, which has a slot for each stripe."""
        holders, relays = Counter[Member](), Counter[Member]()
        feeders = [member for member in self._members.values() if member.is_placed and self._can_feed(member)]
        for member in feeders:
            children = [
                child for child, stripe in member.children if child.tier < tier and child.lacking[stripe]
            ]
            spare = self._stripes * self._paces.output(member.peer.name) - sum(map(self._speed, children))
            slots = min(int(spare / (SAME_SPEED * bytes_per_s)), self._stripes - len(children))
            (holders if member.holder else relays)[member] = max(slots, 0)
        # A holder's last few slots would only make it send the same bytes twice.
        free = +relays if holders.total() < self._stripes <= relays.total() else holders + relays
        if not has_origin and free.total() < self._stripes:
            return Counter(dict.fromkeys(feeders, self._stripes)) + free
        return free

    def _route(self, receivers: list[Member], now: float) -> None:
        self._choose_outlets()
        holders = [member for member in self._members.values() if member.holder and self._can_feed(member)]
        for member, routes in routes_for(receivers, holders).items():
            feeds = tuple(
                Feed(
                    self._outlets_of(route.peers, (member, stripe)),
                    route.origin_after_s,
                    self._outlets_of(route.last_resort, (member, stripe)),
                )
                for stripe, route in enumerate(routes)
            )
            old = self.feeds.get(member.peer.name, ())
            if [feed.sources[:1] for feed in feeds] != [feed.sources[:1] for feed in old]:
                member.placed_at = now
            self.feeds[member.peer.name] = feeds

    def _choose_outlets(self) -> None:
        """Spreads each site's children over its outlets, and moves none whose outlet is still on offer."""
        before, self._outlets = self._outlets, {}
        for site, member in self._members.items():
            offered = self._offers[site].outlets
            spare = Counter(offered)
            for edge in sorted(member.children, key=lambda edge: before.get(edge) not in spare):
                child, stripe = edge
                if (outlet := before.get(edge)) is None or outlet not in spare:
                    outlet = self._stand_in(site, edge)
                    if child.stripes[stripe].source != site:
                        outlet = max((outlet, *offered), key=spare.__getitem__)
                self._outlets[edge] = outlet
                spare[outlet] -= 1

    def _outlets_of(self, peers: Iterable[Peer], edge: Edge) -> tuple[Outlet, ...]:
        planned = self._outlets.get(edge)
        return tuple(
            planned if planned and planned.site == peer.name else self._stand_in(peer.name, edge)
            for peer in peers
            if self._offers[peer.name].outlets
        )

    def _stand_in(self, site: str, edge: Edge) -> Outlet:
        offered = self._offers[site].outlets
        return offered[(crc32(edge[0].peer.name.encode()) + edge[1]) % len(offered)]
