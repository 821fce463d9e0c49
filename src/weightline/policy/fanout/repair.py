"""Mending trees in place, so that a fault changes a few connections and adds a hop at most.

When a machine leaves, one of its children takes its place. The others take the slots that it freed at its own
parents. Those are deep in the tree, so a child with a tall subtree goes to the heir instead, and displaces a
smaller one.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping
from itertools import cycle, islice

from weightline.policy.fanout.members import NO_TIER, Edge, Effort, Member, Tier

SEARCHED_MEMBERS = 400
"""Outside its rack, an edge looks for a parent among so many. Those of a larger burst take turns."""


def successors(parent: Member) -> dict[Edge, Member | None]:
    """Who feeds each child once `parent` has gone. None is the origin, or nobody if it was a holder."""
    if parent.holder:
        return dict.fromkeys(parent.children)
    found: dict[Edge, Member | None] = {}
    stripes = sorted({stripe for _, stripe in parent.children})
    # Its own parents each get a slot back, and they have every stripe.
    freed = [source for stripe, source in enumerate(parent.parents) if source and stripe not in stripes]
    for stripe in stripes:
        orphans = [child for child, each in parent.children if each == stripe]
        # It is in the parent's rack if it can be, so no more crosses an uplink.
        heir = min(orphans, key=lambda each: (_rank((each, stripe)), each.peer.rack != parent.peer.rack))
        found[heir, stripe] = parent.parents[stripe]
        heights = {child: child.heights[stripe] * (child.tier == heir.tier) for child in orphans}
        deepest = parent.depth(stripe) + 2 + max(heights.values())
        del heights[heir]
        if not heights:
            continue
        paths = {source: [source, *source.ancestors(stripe)] for source in freed}
        depths = {source: len(path) for source, path in paths.items() if heights.keys().isdisjoint(path)}
        for orphan, height in sorted(heights.items(), key=lambda item: item[1]):
            fitting = (each for each in freed if each in depths)
            source = next(
                (each for each in fitting if not height or depths[each] + height <= deepest + 1), None
            )
            if source:
                freed.remove(source)
            found[orphan, stripe] = source or heir
    return found


class Repair:
    """One round of changes to a burst's trees. They may be unsound until `finish` has been called."""

    def __init__(self, members: Mapping[str, Member], stripes: int) -> None:
        self.touched = False
        self._members = members
        self._stripes = stripes
        self._loose: dict[Edge, None] = {}
        """Edges that need a parent. A dict serves as an ordered set, so one input gives one plan."""
        self._placed: set[Edge] = set()
        """An edge is placed only once a round, so the round ends."""
        self._free: dict[Member, None] = {}
        self._looked_at = 0
        self._deepest: dict[int, int] = {}
        """By stripe, for those that have loose edges."""

    @property
    def loose(self) -> int:
        """How many edges `finish` has to find a parent for, if no machine is overloaded."""
        readers = map(self._readers, range(self._stripes) if self.touched else ())
        return len(self._loose) + sum(len(found[1:]) for found in readers)

    def take_out(self, member: Member) -> None:
        """Moves its children to where they have gone by themselves, or would go."""
        for (child, stripe), successor in successors(member).items():
            self.touched = True
            was_reader = not member.holder and (member, stripe) not in self._loose
            self.cut([(child, stripe)])
            fed = self._follow(child, stripe, (self._reported_source(child, stripe), successor), member)
            if not fed and successor is None and was_reader:
                del self._loose[child, stripe]
        self.forget(member)

    def forget(self, member: Member) -> None:
        """Detaches a member from its parents."""
        member.detach()
        for stripe in range(self._stripes):
            self._loose.pop((member, stripe), None)

    def unplace(self, members: Collection[Member]) -> None:
        """Takes these members out of their trees, to be built anew."""
        for member in members:
            # A reader of the origin wins ties, since a new one would read the same bytes again.
            for stripe, parent in enumerate(member.parents if member.is_placed else ()):
                member.lacking[stripe] -= 0.5 * (parent is None and member.lacking[stripe] > 1)
            self.forget(member)
            member.tier = NO_TIER
        for member in members:
            self.cut(member.children)

    def cut(self, edges: Iterable[Edge]) -> None:
        for child, stripe in tuple(edges):
            self.touched = True
            child.attach(stripe, None)
            self._loose[child, stripe] = None

    def adopt(self, running: Iterable[Member]) -> None:
        """Takes over the sources that these receivers report, such as those of an earlier leader's plan."""
        for member in running:
            for stripe, feed in enumerate(member.stripes):
                self.touched = True
                if feed.source or (feed.lacking_bytes and not feed.measured_s):
                    self._loose[member, stripe] = None
                    self._follow(member, stripe, [self._reported_source(member, stripe)], member)

    def finish(self, can_feed: Callable[[Member], bool], slack_bytes: float) -> Effort:
        """Leaves every edge with a source, nobody overloaded, and one reader of the origin for a stripe.

        A parent that is within `slack_bytes` of its child counts as level with it.
        """
        members = [*filter(can_feed, self._members.values())]
        for member in members:
            self._shed(member)
        self._free = {member: None for member in members if len(member.children) < self._stripes}
        readers = [self._readers(stripe) for stripe in range(self._stripes)]
        self.cut((member, stripe) for stripe, found in enumerate(readers) for member in found[1:])
        racks: dict[str, list[Member]] = {}
        for member in members if self._loose else ():
            racks.setdefault(member.peer.rack, []).append(member)
        self._deepest = {}
        in_turn, searched = cycle(members), min(len(members), SEARCHED_MEMBERS)
        yield len(members)
        while self._loose:
            for edge in sorted(self._loose, key=lambda edge: (edge[0].tier, -edge[0].subtree_size(edge[1]))):
                child, stripe = edge
                free, some = [*islice(self._free, SEARCHED_MEMBERS)], [*islice(in_turn, searched)]
                parent = self._choose(edge, (racks.get(child.peer.rack, ()), free, some), slack_bytes)
                if parent is None and readers[stripe]:
                    # Every free slot is in this child's own subtree, so it displaces another child, which may
                    # be able to use one.
                    hosts = (each for each in members if not self._placed.issuperset(each.children))
                    parent = self._cheapest(edge, hosts, slack_bytes) or self._opened(
                        readers[stripe][0], stripe
                    )
                del self._loose[edge]
                self._placed.add(edge)
                child.attach(stripe, parent)
                if parent:
                    self._shed(parent)
                else:
                    readers[stripe] = [child]
                yield 1 + self._looked_at // 2
                self._looked_at = 0

    def _opened(self, reader: Member, stripe: int) -> Member:
        """Returns a reader of the origin, ready to feed this stripe.

        If it feeds nobody in it yet, one child in a stripe where it has several may be moved to free a slot.
        """
        if not reader.feeds_in(stripe):
            counts = Counter(each for _, each in reader.children)
            self._placed -= {*[edge for edge in reader.children if counts[edge[1]] > 1][-1:]}
        return reader

    def _readers(self, stripe: int) -> list[Member]:
        """The members that read this stripe from the origin, the one furthest ahead first."""
        found = (
            member
            for member in self._members.values()
            if not (member.parents[stripe] or member.holder or (member, stripe) in self._loose)
            and member.lacking[stripe]
        )
        return sorted(found, key=lambda member: (member.tier, member.lacking[stripe]))

    def _reported_source(self, member: Member, stripe: int) -> Member | None:
        source = self._members.get(member.stripes[stripe].source or "") if member.stripes else None
        return source if source and source.is_placed else None

    def _follow(self, child: Member, stripe: int, sources: Iterable[Member | None], gone: Member) -> bool:
        """Hangs a loose edge from the first source that makes no loop."""
        for source in sources:
            if source and source is not gone and source.top(stripe) is not child:
                child.attach(stripe, source)
                del self._loose[child, stripe]
                return True
        return False

    def _shed(self, member: Member) -> None:
        """Takes away the children that it has no slots for: those of later tiers, and then the lightest."""
        if (excess := len(member.children) - self._stripes) > 0:
            movable = sorted(
                (edge for edge in member.children if edge not in self._placed),
                key=lambda edge: (edge[0].tier, -edge[0].subtree_size(edge[1]), edge[0].lacking[edge[1]]),
            )
            self.cut(movable[-excess:])
        if len(member.children) >= self._stripes:
            self._free.pop(member, None)

    def _choose(self, edge: Edge, pools: Iterable[Collection[Member]], slack_bytes: float) -> Member | None:
        """A free slot, or one held by an edge that matters less, from the first pool with a good one."""
        child, stripe = edge
        rank, room, parent = _rank(edge), self._room(edge), None
        for pool in pools:
            self._looked_at += len(pool)
            hosts = (
                member
                for member in pool
                if member in self._free
                or any(_rank(each) > rank and each not in self._placed for each in member.children)
            )
            parent = self._cheapest(edge, hosts, slack_bytes)
            is_level = parent and parent.lacking[stripe] < child.lacking[stripe] + slack_bytes
            if parent and is_level and parent.tier <= child.tier and parent.depth(stripe) <= room:
                break
        if parent and parent.depth(stripe) > room + 1:
            # No slot of a leaf is high enough for so tall a subtree, so it takes that of a lower subtree.
            self._looked_at += len(self._members) // 8
            high = (m for m in self._members.values() if m.heights[stripe] and m.depth(stripe) == room)
            hosts = (
                each
                for each in high
                if each.tier == child.tier
                and any(
                    other[1] == stripe
                    and other not in self._placed
                    and other[0].heights[stripe] < child.heights[stripe]
                    for other in each.children
                )
            )
            return self._cheapest(edge, hosts, slack_bytes) or parent
        return parent

    def _room(self, edge: Edge) -> int:
        """How deep a parent may be if the edge's subtree is to deepen its tree by one hop at most."""
        child, stripe = edge
        if stripe not in self._deepest:
            tops = (member for member in self._members.values() if member.parents[stripe] is None)
            self._deepest[stripe] = max(top.heights[stripe] for top in tops)
        return self._deepest[stripe] - child.heights[stripe]

    def _cheapest(self, edge: Edge, hosts: Iterable[Member], slack_bytes: float) -> Member | None:
        """The best parent for the edge, among the hosts that have a source for that stripe themselves."""
        (child, stripe), room = edge, self._room(edge)

        def cost(parent: Member) -> tuple[float, ...]:
            behind = max(parent.lacking[stripe] - child.lacking[stripe], 0) // slack_bytes
            # An earlier tier's slots are few, and may be the only way in for another stripe.
            tier = 2 if parent.tier > child.tier else parent.tier < child.tier and not parent.holder
            depth = parent.depth(stripe)
            return behind, tier, depth > room, parent.peer.rack != child.peer.rack, depth

        ranked = sorted(hosts, key=cost)
        self._looked_at += len(ranked)
        return next((each for each in ranked if (each.top(stripe), stripe) not in self._loose), None)


def _rank(edge: Edge) -> tuple[Tier, bool]:
    """A sort key for edges. The lower it is, the more machines would wait for the edge."""
    child, stripe = edge
    return child.tier, not child.heights[stripe]
