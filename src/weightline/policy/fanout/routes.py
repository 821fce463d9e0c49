"""Turning trees into routes, with the sources to fall back on while the planner is away."""

from collections.abc import Iterable, Sequence
from itertools import islice
from zlib import crc32

from weightline.policy.fanout.members import Edge, Member
from weightline.records.plans import Route

ANCESTORS = 3
HOLDERS = 2
ORIGIN_AFTER_S = 3.0
HEIR_ORIGIN_AFTER_S = 0.3


def routes_for(members: Iterable[Member], holders: Sequence[Member]) -> dict[Member, tuple[Route, ...]]:
    successors: dict[Edge, Member | None] = {}
    routes = {}
    for member in members:
        first = crc32(member.peer.name.encode())
        spares = [holders[(first + index) % len(holders)] for index in range(min(HOLDERS, len(holders)))]
        for stripe, parent in enumerate(member.parents):
            if parent and (member, stripe) not in successors:
                successors |= _successors(parent)
        routes[member] = tuple(
            _route(member, stripe, successors.get((member, stripe)), spares)
            for stripe in range(len(member.parents))
        )
    return routes


def _route(member: Member, stripe: int, successor: Member | None, holders: list[Member]) -> Route:
    parent = member.parents[stripe]
    if parent is None:
        return Route(last_resort=tuple(holder.peer for holder in holders))
    above = list(islice(member.ancestors(stripe), 1, 16))
    choices = dict.fromkeys([parent, successor, *above[:ANCESTORS], *above[-1:], *holders])
    peers = tuple(choice.peer for choice in choices if choice)
    # Those higher up go to the origin sooner, and then the rest have no need to.
    heir = successor is None and not parent.holder
    return Route(peers, HEIR_ORIGIN_AFTER_S if heir else ORIGIN_AFTER_S + len(above))


def _successors(parent: Member) -> dict[Edge, Member | None]:
    """Who would feed each child if `parent` died.

    Its death frees one slot on each of its own parents: just as many as its children need. Those machines
    have every stripe, so any will do that is not itself left hanging from an orphan.
    """
    if parent.holder:
        return dict.fromkeys(parent.children)
    found: dict[Edge, Member | None] = {}
    freed = [source for source in parent.parents if source]
    for stripe in sorted({stripe for _, stripe in parent.children}):
        orphans = [child for child, each in parent.children if each == stripe]
        below = {source: _branch(source, parent, stripe) for source in freed}
        # The orphan with the most freed slots below it takes its parent's place.
        orphans.sort(key=lambda orphan: -sum(below[source] is orphan for source in freed))
        heir, grandparent = orphans[0], parent.parents[stripe]
        found[heir, stripe] = grandparent
        if grandparent in freed:
            freed.remove(grandparent)
        rooted = {None, heir}
        for orphan in orphans[1:]:
            source = next((source for source in freed if below[source] in rooted), None)
            if source:
                freed.remove(source)
            found[orphan, stripe] = source or heir
            rooted.add(orphan)
    return found


def _branch(member: Member, top: Member, stripe: int) -> Member | None:
    """The child of `top` that `member` hangs from in that stripe, if any."""
    for ancestor in member.ancestors(stripe):
        if ancestor is top:
            return member
        if ancestor.tier < top.tier:
            break
        member = ancestor
    return None
