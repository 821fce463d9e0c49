"""Mending trees in place, so that a fault costs a few new connections and leaves the rest undisturbed."""

from collections import deque
from collections.abc import Collection, Mapping, Sequence

from weightline.policy.fanout.members import Edge, Member


def reparent(orphans: Sequence[Edge], free: dict[Member, int], slack_bytes: float) -> list[Edge]:
    """Hangs each orphan, with all that hangs from it, on a free slot. Returns those that found none.

    Taking a machine out frees as many slots as it leaves orphans, but a slot will only do if its owner is
    itself fed in that stripe and is at most `slack_bytes` behind the orphan.
    """
    old_racks = {(child, s): parent.peer.rack for child, s in orphans if (parent := child.parents[s])}
    # From the top down, since each graft makes the slots below it usable.
    waiting = deque(sorted(orphans, key=lambda edge: (edge[0].tier, len(list(edge[0].ancestors(edge[1]))))))
    for child, stripe in waiting:
        child.attach(stripe, None)
    loose = set(waiting)
    misses = 0
    while misses < len(waiting):
        child, stripe = edge = waiting.popleft()
        usable = (
            member
            for member in free
            if member.tier <= child.tier and member.lacking[stripe] <= child.lacking[stripe] + slack_bytes
        )
        ranked = sorted(usable, key=lambda member: _cost(member, edge, old_racks.get(edge)))
        parent = next((member for member in ranked if (member.top(stripe), stripe) not in loose), None)
        if parent is None:
            misses += 1
            waiting.append(edge)
            continue
        misses = 0
        child.attach(stripe, parent)
        loose.remove(edge)
        free[parent] -= 1
        if not free[parent]:
            del free[parent]
    return list(waiting)


def make_room(
    loose: Sequence[Edge], free: Collection[Member], members: Collection[Member], slack_bytes: float
) -> list[Edge]:
    """Gives each orphan that feeds others the slot of one that feeds nobody. Returns who is loose then.

    The free slots are too far behind, or hang from the orphan itself. This way only one machine waits.
    """
    unfed = dict.fromkeys(loose)
    for child, stripe in loose:
        if not child.feeds_in(stripe):
            continue
        ranks = {
            leaf: (
                max(parent.lacking[stripe] - child.lacking[stripe], 0) // slack_bytes,
                parent.peer.rack != child.peer.rack,
                parent.lacking[stripe] - leaf.lacking[stripe],
                parent.lacking[stripe],
            )
            for leaf in members
            if (parent := leaf.parents[stripe])
            and parent.tier <= child.tier <= leaf.tier
            and not (leaf in free or leaf.feeds_in(stripe))
        }
        ranked = sorted(ranks, key=ranks.__getitem__)
        if leaf := next((each for each in ranked if (each.top(stripe), stripe) not in unfed), None):
            child.attach(stripe, leaf.parents[stripe])
            leaf.attach(stripe, None)
            del unfed[child, stripe]
            unfed[leaf, stripe] = None
    return list(unfed)


def adopt(running: Sequence[Member], members: Mapping[str, Member]) -> list[Edge]:
    """Rebuilds the trees from the sources that receivers report. Returns the edges that are missing."""
    stripes = len(running[0].parents)
    orphans = []
    for stripe in range(stripes):
        rooted = False
        for member in sorted(running, key=lambda member: member.lacking[stripe]):
            feed = member.stripes[stripe]
            parent = members.get(feed.source or "")
            has_room = parent and (parent.holder or parent.tier >= 0) and len(parent.children) < stripes
            if parent and has_room and parent.top(stripe) is not member:
                member.attach(stripe, parent)
            elif feed.source is None and feed.measured_s and not rooted:
                rooted = True
            elif feed.lacking_bytes:
                orphans.append((member, stripe))
    return orphans


def _cost(parent: Member, edge: Edge, old_rack: str | None) -> tuple[bool, bool, bool, float]:
    child, stripe = edge
    # The child may have mended this by itself. Failing that, keep the traffic between racks as it was.
    in_use = bool(child.stripes) and child.stripes[stripe].source == parent.peer.name
    rack = parent.peer.rack
    return not in_use, rack != child.peer.rack, rack != old_rack, parent.lacking[stripe]
