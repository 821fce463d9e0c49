"""One version's fan-out.

Receivers are grouped in tiers. A tier's machines are at about the same point of the transfer. They have
striped trees of their own, fed by the slots that holders and earlier tiers have to spare. Late joiners make a
new tier, and slow machines come last, so nobody waits for a machine that will finish later. Trees that carry
data are repaired in place, and are built again only if they overload a rack's uplink or are in ruins.
"""

import math
from collections import Counter
from collections.abc import Callable, Collection, Generator, Iterable, Mapping
from functools import partial
from itertools import count

from msgspec.structs import replace

from weightline.policy.fanout.members import Effort, Member, Receiver, Tier
from weightline.policy.fanout.repair import Repair
from weightline.policy.fanout.routes import routes_for
from weightline.policy.fanout.straggler_tracker import StragglerTracker
from weightline.policy.fanout.trees import build_trees, has_ways_out
from weightline.records.manifests import Manifest
from weightline.records.plans import FetchPlan, Peer, Route, StripeState, site_of

REVIEW_EVERY_S = 0.2
SETTLE_S = 1.0
"""After machines have been moved, their reports take this long to show it."""
TIER_CHUNKS = 48
"""How far apart the machines of one tier may be: about twice what its trees hold in flight."""
TIER_S = 0.6
"""How far apart a tier's machines may be in time, for fast links. It is a little over a report's age."""
MERGED_SHARE = 1 / 48
"""Machines that join within this share of a fetch are merged, so a larger version is no deeper."""
PAUSED = 1_000
"""The demotion of a machine whose link a more pressing fetch has taken, or that has yet to make room."""
ALWAYS_MENDED, MENDED_SHARE = 100, 1 / 8
"""With more feeds to mend than both, new trees come seconds sooner, and most machines move anyway."""
USUAL_UPLINK_LINKS = 4.0
MERGES_FOR_GATEWAYS = 4
"""How often a burst's tiers are merged to free its gateways. Each time, entrances may have to dial again."""
GATEWAY_LAG_SHARE = 1 / 4
"""A gateway that lags by less goes on sending its own copy. Relaying another's would halve its own rate."""
SHARED_PACE = 0.4
"""A slot that also feeds another site need give only this share of the rate at which its stripe enters."""
TURN_S = 5.0
"""A receiver with no source has this long to reach its stand-ins. By the clock, a retry meets others."""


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
        files = manifest.distinct_files().values()
        self._bytes = sum(file.bytes for file in files)
        self._chunk_bytes = max((file.chunk_bytes for file in files), default=1)
        self.stripes = stripes
        self.lag_s = 0.0
        self.is_fed_from_afar = False
        """Its "origin" may then be other sites, which set the pace, and which take seconds to dial."""
        self.feeds_afar = False
        """Other sites are fed from it."""
        self.is_in_a_site = self._bears_slow_holders = False
        """In a site any holder beats the origin, since one that feeds other sites looks slow."""
        self._spares_gateways = False
        """Those that have finished then serve only other sites, since other holders can serve this one."""
        self.members: dict[str, Member] = {}
        self.stragglers = StragglerTracker(stripes, self._chunk_bytes)
        self.unrouted: list[Member] = []
        """Those whose routes `arrange` may have changed. `route` must see them before `new_plans`."""
        self._uplink_known = uplink_links is not None
        self._uplink_links = uplink_links or USUAL_UPLINK_LINKS
        self._load_elsewhere = load_elsewhere
        self._receivers: list[Member] = []
        self._repair = Repair(self.members, stripes)
        self._paused: Collection[str] = ()
        self._routes: dict[Member, tuple[Route, ...]] = {}
        self._unsent: set[Member] = set()
        self._awaited = self._crowded = self._holders_grew = self._holder_came = False
        self._orders, self._merges_left = count(), MERGES_FOR_GATEWAYS
        self._reviewed_at = self._regrouped_at = -math.inf

    def observe(
        self,
        receivers: Mapping[str, Receiver],
        holders: Mapping[str, Peer],
        paused: Collection[str],
        now: float,
    ) -> Effort:
        """`paused` are receivers whose link a more pressing fetch has taken."""
        gone, turn = [], int(now / TURN_S)
        for name, member in tuple(self.members.items()):
            receiver = receivers.get(name)
            peer = receiver.peer if receiver else holders.get(name)
            if peer != member.peer or (receiver and member.holder):
                gone.append(self.members.pop(name))
            elif not receiver and not member.holder:
                self._make_holder(member)
        for name, peer in holders.items():
            if name not in self.members and name not in receivers:
                self._make_holder(self._add(peer))
                self._holder_came = True
        level = self._level_with_entrance() if self.is_fed_from_afar else None
        for name, receiver in receivers.items():
            member = self.members.get(name) or self._add(receiver.peer)
            member.urgent, member.is_way_out = receiver.urgent, receiver.is_way_out and self.is_fed_from_afar
            detail = receiver.work and receiver.work.detail
            if detail and level and len(detail.stripes) == self.stripes:
                detail = replace(
                    detail, stripes=tuple(map(partial(self._as_seen_inside, member), detail.stripes, level))
                )
            if detail and detail.stripes != member.stripes and len(detail.stripes) == self.stripes:
                member.stripes, member.reported_at = detail.stripes, now
                member.lacking = [float(stripe.lacking_bytes) for stripe in detail.stripes]
                member.disk_bytes_per_s = detail.disk_bytes_per_s
            if member.turn != turn and member.is_placed and member.is_stranded:
                member.turn = turn
                self.unrouted.append(member)
            yield 1
        yield from self._take_out(gone)
        for member in gone:
            self._routes.pop(member, None)
        self._receivers = [self.members[name] for name in receivers]
        self._paused = {*paused, *(name for name, each in receivers.items() if each.roomless)}

    def arrange(self, link_bytes_per_s: float, now: float) -> Effort:
        if self._holder_came:
            self._relieve_origin()
        newcomers = yield from self._adopt([member for member in self._receivers if not member.is_placed])
        is_due = now >= self._reviewed_at + REVIEW_EVERY_S
        regrouped = (yield from self._review(link_bytes_per_s, now)) if is_due else []
        if self._repair.loose > max(ALWAYS_MENDED, MENDED_SHARE * len(self._receivers) * self.stripes):
            regrouped = [member for member in self._receivers if member.is_placed]
        if newcomers or regrouped:
            yield from self._build([*newcomers, *(regrouped or self._tiers_to_merge(len(newcomers)))])
        if self._repair.touched or self.unrouted:
            yield from self._repair.finish(self._can_feed, self._tier_bytes / self.stripes / 2)
        if self._repair.touched:
            # A repair changes the stand-ins of everything around it.
            self.unrouted += self._receivers
            self._repair = Repair(self.members, self.stripes)

    def new_plans(self) -> dict[str, FetchPlan]:
        awaited = any(member.urgent for member in self._receivers)
        changed = [m for m in self._receivers if m in self._unsent or awaited != self._awaited]
        self._awaited = awaited
        self._unsent.clear()
        return {
            member.peer.name: FetchPlan(self._routes[member], awaited, self.stripes) for member in changed
        }

    def route(self, members: Iterable[Member], now: float) -> Effort:
        holders = [member for member in self.members.values() if member.holder]
        for member, routes in routes_for(members, holders):
            if routes != (old := self._routes.get(member, ())):
                if [route.peers[:1] for route in routes] != [route.peers[:1] for route in old]:
                    member.placed_at = now
                self._routes[member] = routes
                self._unsent.add(member)
            yield self.stripes

    def sent(self, names: Iterable[str], planned_at: float, now: float) -> None:
        """Planning can take seconds, and no report can show a move before the machine has been told of it."""
        for member in map(self.members.__getitem__, names):
            if member.placed_at == planned_at:
                member.placed_at = now

    def tops(self) -> list[str | None]:
        """By stripe, the reader of the origin that is furthest ahead."""
        readers = [member for member in self._receivers if None in member.parents]
        found = (
            [(m.lacking[s], m.peer.name) for m in readers if not m.parents[s]] for s in range(self.stripes)
        )
        return [min(each)[1] if each else None for each in found]

    def spare_slots(self) -> Counter[str]:
        """By machine, the slots that the trees leave free. Only the fittest receivers and holders count."""
        feeders = [
            member
            for member in self.members.values()
            if member.is_placed and member.tier.demotion < PAUSED and self._is_fit(member)
        ]
        fittest = min((member.tier.demotion for member in feeders), default=0)
        ahead = min((sum(member.lacking) for member in feeders if member.tier.demotion == fittest), default=0)
        lags = 2 * self._tier_bytes, max(2 * self._tier_bytes, GATEWAY_LAG_SHARE * self._bytes)
        return Counter(
            {
                member.peer.name: self.stripes - len(member.children)
                for member in feeders
                if member.tier.demotion <= max(fittest, 0)
                and sum(member.lacking) <= ahead + lags[member.is_way_out and member.urgent]
            }
        )

    def _level_with_entrance(self) -> list[tuple[float, int]]:
        """By stripe, the most that a machine may lack and still keep up with what enters, and its rate."""
        if not (reports := [member.stripes for member in self._receivers if member.stripes]):
            return []
        firsts = (min(feeds, key=lambda feed: feed.lacking_bytes) for feeds in zip(*reports, strict=True))
        return [(feed.lacking_bytes + self._tier_bytes / self.stripes, feed.bytes_per_s) for feed in firsts]

    def _as_seen_inside(self, member: Member, feed: StripeState, level: tuple[float, int]) -> StripeState:
        """Every source outside the site is the origin, and no machine is to blame for its pace.

        Nor is one whose slots for later tiers also feed other sites. One that lags would replace it.
        """
        if site_of(feed.source):
            return replace(feed, source=None, starved=1.0, origin_fails=False)
        if not (source := self.members.get(feed.source or "")):
            return feed
        is_shared = self.feeds_afar and not source.holder and source.tier < member.tier
        keeps_up = feed.lacking_bytes <= level[0] or (
            is_shared and (not member.urgent or feed.bytes_per_s >= SHARED_PACE * level[1])
        )
        return replace(feed, starved=1.0) if keeps_up else feed

    def _add(self, peer: Peer) -> Member:
        member = Member(peer, [self._bytes / self.stripes] * self.stripes, [None] * self.stripes)
        self.members[peer.name] = member
        return member

    def _make_holder(self, member: Member) -> None:
        member.make_holder()
        self._routes.pop(member, None)
        self._holders_grew = True

    @property
    def _tier_bytes(self) -> float:
        least = max(TIER_CHUNKS * self._chunk_bytes, MERGED_SHARE * self._bytes)
        return max(least, (TIER_S + self.lag_s) * self.stragglers.link_bytes_per_s)

    def _demotion(self, member: Member) -> int:
        return PAUSED if member.peer.name in self._paused else self.stragglers.demotion(member.peer.name)

    def _can_feed(self, member: Member) -> bool:
        return self._is_fit(member) and not (member.holder and member.is_way_out and self._spares_gateways)

    def _is_fit(self, member: Member) -> bool:
        return not (member.holder and self.stragglers.is_slow(member.peer.name)) or self._bears_slow_holders

    def _relieve_origin(self) -> None:
        """Gives the origin's readers a holder that has come, or come back, since their trees were built."""
        self._holder_came = False
        placed = (member for member in self._receivers if member.is_placed)
        edges = [(m, s) for m in placed for s, parent in enumerate(m.parents) if not parent and m.lacking[s]]
        # A holder that is too slow to plan on is still their last resort.
        self.unrouted += (member for member, _ in edges)
        if any(member.holder and self._can_feed(member) for member in self.members.values()):
            self._repair.cut(edges)

    def _adopt(self, unplaced: list[Member]) -> Generator[int, None, list[Member]]:
        """Keeps the connections that machines have already, as after a change of leader. Returns the rest."""
        in_use = {feed.source for member in unplaced for feed in member.stripes}
        running = [
            member
            for member in unplaced
            if member.stripes and (member.peer.name in in_use or any(feed.source for feed in member.stripes))
        ]
        for group in self._groups(running):
            tier = self._next_tier(group)
            for member in group:
                member.tier = tier
        for member in running:
            self._repair.adopt([member])
            yield self.stripes // 2
        return [member for member in unplaced if not member.is_placed]

    def _review(self, link_bytes_per_s: float, now: float) -> Generator[int, None, list[Member]]:
        """Acts on the reports. Returns the machines whose trees should be built again."""
        self._reviewed_at = now
        yield from self.stragglers.judge(self.members.values(), link_bytes_per_s, now)
        holders = [member for member in self.members.values() if member.holder]
        quick = [member for member in holders if not self.stragglers.is_slow(member.peer.name)]
        self._bears_slow_holders = self.is_in_a_site and not quick
        self._spares_gateways = self.feeds_afar and not all(member.is_way_out for member in quick)
        for member in self.members.values():
            if not self._can_feed(member):
                self._repair.cut(member.children)
        placed = [member for member in self._receivers if member.is_placed]
        judged = [member for member in placed if self._demotion(member) != member.tier.demotion]
        fit = [member for member in placed if not (member.tier.demotion or self._demotion(member))]
        yield from self._take_out(judged)
        is_due = now >= self._regrouped_at + SETTLE_S
        if is_due and self._crowds_an_uplink(fit):
            self._crowded, self._regrouped_at = True, now
            return placed
        if is_due and not judged and self._merges_left and self._strains_the_gateways(fit):
            self._regrouped_at, self._merges_left = now, self._merges_left - 1
            yield from self._build(placed, tiers_wide=2)
            return []
        if is_due and not (self._crowded or judged):
            yield from self._bring_forward(fit, now)
        if judged or (is_due and self._holders_grew and len(fit) < len(placed)):
            # Slow machines are fed by other slow ones, so each new holder is a better source for them.
            self._holders_grew, self._regrouped_at = False, now
            return [member for member in placed if member.tier.demotion or self._demotion(member)]
        return []

    def _bring_forward(self, fit: list[Member], now: float) -> Effort:
        """Machines that had much of the version already get a tier before those that they would wait for."""
        width, lacking = 2 * self._tier_bytes, {member: sum(member.lacking) for member in fit}
        waited_for = {
            parent: None
            for member in fit
            for stripe, parent in enumerate(member.parents)
            if parent in lacking
            and lacking[parent] > lacking[member] + width
            # Stripes drift apart, so a parent that is behind on the whole may be ahead in the one it gives.
            and parent.lacking[stripe] > member.lacking[stripe] + width / self.stripes
            and parent.stripes
        }
        if waited_for:
            self._regrouped_at = now
            first = min(parent.tier for parent in waited_for)
            limit = max(lacking[parent] for parent in waited_for) - width
            ahead = [member for member in fit if member.tier >= first and lacking[member] < limit]
            yield from self._take_out(ahead)
            yield from self._build(ahead, first)

    def _take_out(self, members: Iterable[Member]) -> Effort:
        for member in members:
            self._repair.take_out(member)
            yield self.stripes

    def _tiers_to_merge(self, joining: int) -> list[Member]:
        """The last tiers, if they have barely begun. Starts that trickle in would otherwise form a chain.

        A tier is merged only into one of at least half its size, so a machine is moved only a few times.
        """
        tiers: dict[Tier, list[Member]] = {}
        for member in self._receivers:
            if member.tier.demotion == 0:
                tiers.setdefault(member.tier, []).append(member)
        merged: list[Member] = []
        most = max(self._tier_bytes / 4, MERGED_SHARE * self._bytes)
        for _, members in sorted(tiers.items(), reverse=True):
            progress = self._bytes - min(sum(member.lacking) for member in members)
            stays = self.is_fed_from_afar and any(None in member.parents for member in members)
            if stays or len(members) >= 2 * (joining + len(merged)) or progress > most:
                break
            merged += members
        return merged

    def _crowds_an_uplink(self, members: Collection[Member]) -> bool:
        """Whether the tiers bring more copies into some rack than its uplink carries.

        Each tier brings in one, so merging them is then faster.
        """
        if not (self._uplink_known or self.stragglers.strained):
            return False
        entering: dict[str, list[Tier]] = {}
        for member in members:
            rack = member.peer.rack
            crossing = (p for p in member.parents if p is None or p.peer.rack != rack)
            entering.setdefault(rack, []).extend(member.tier for _ in crossing)
        return any(
            len(tiers) > self._uplink_links * self.stripes and len(set(tiers)) > max(self._uplink_links, 1)
            for tiers in entering.values()
        )

    def _strains_the_gateways(self, fit: list[Member]) -> bool:
        """Whether their slots are taken although other sites need them, and a single tier would cure that."""
        urgent = {member: sum(member.lacking) for member in fit if member.urgent}
        if not (self.feeds_afar and has_ways_out(urgent)) or len(self._receivers) < len(self.members):
            return False
        free = (self.stripes - sum(child.urgent for child, _ in m.children) for m in urgent if m.is_way_out)
        return sum(free) < self.stripes and max(urgent.values()) < min(urgent.values()) + 2 * self._tier_bytes

    def _build(self, members: list[Member], before: Tier | None = None, tiers_wide: int = 1) -> Effort:
        """Builds new trees for these members, as a tier after all those of their fitness, or else `before`
        one.
        """
        self._repair.unplace(members)
        groups = self._groups(members, tiers_wide)
        for number, group in enumerate(groups):
            tier = Tier(0, before.order - (len(groups) - number) / 1024) if before else self._next_tier(group)
            uplink_slots = round(self._uplink_links / 2 * self.stripes)
            yield len(self.members) // 4
            yield from build_trees(group, self._free_slots(tier), self.stripes, uplink_slots)
            for member in group:
                member.tier = tier
        self.unrouted += members

    def _next_tier(self, group: list[Member]) -> Tier:
        return Tier(self._demotion(group[0]), next(self._orders))

    def _groups(self, members: Iterable[Member], tiers_wide: int = 1) -> list[list[Member]]:
        """Machines of the same fitness that are about equally far along, the first to finish first."""
        keys = {member: (self._demotion(member), sum(member.lacking)) for member in members}
        width = tiers_wide * self._tier_bytes
        if self._crowded and (fit := [lacking for demotion, lacking in keys.values() if not demotion]):
            width = max(width, (max(fit) - min(fit)) / max(self._uplink_links // 2, 1) + 1)
        groups: list[list[Member]] = []
        limit = (-1, 0.0)
        for member in sorted(keys, key=keys.__getitem__):
            if keys[member] > limit:
                limit = keys[member][0], keys[member][1] + width
                groups.append([])
            groups[-1].append(member)
        return groups

    def _free_slots(self, tier: Tier) -> Counter[Member]:
        """The slots that holders and earlier tiers can give this tier.

        Later tiers yield their slots, and are then repaired. Holders that other versions keep busy count only
        if there are too few slots without them.
        """
        free, idle = Counter[Member](), Counter[Member]()
        for member in self.members.values():
            if member.is_placed and member.tier < tier and self._can_feed(member):
                free[member] = self.stripes - sum(child.tier < tier for child, _ in member.children)
                idle[member] = free[member] - (self._load_elsewhere(member.peer.name) if member.holder else 0)
        return +idle if (+idle).total() >= self.stripes else +free
