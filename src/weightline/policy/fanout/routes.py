"""Turning trees into routes, with the sources to fall back on while the planner is away."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import islice
from zlib import crc32

from weightline.policy.fanout.members import Edge, Member
from weightline.policy.fanout.repair import successors
from weightline.records.plans import Peer, Route

ANCESTORS = 3
HOLDERS = 2
STRANDED_HOLDERS = 16
"""A receiver with no source at all gets so many at each turn, and probes them all at once."""
ORIGIN_AFTER_S = 3.0
HEIR_ORIGIN_AFTER_S = 0.3


def routes_for(
    members: Iterable[Member], holders: Sequence[Member]
) -> Iterator[tuple[Member, tuple[Route, ...]]]:
    stand_ins: dict[Edge, Member | None] = {}
    for member in members:
        spares = _spares(member, holders)
        for stripe, parent in enumerate(member.parents):
            if parent and (member, stripe) not in stand_ins:
                stand_ins |= successors(parent)
        stripes = range(len(member.parents))
        yield member, tuple([_route(member, s, stand_ins.get((member, s)), spares) for s in stripes])


def fallback_route(machine: str, holders: Sequence[Peer]) -> Route:
    """For a machine in no tree, since it rebuilds. It says so if it lacks chunks, and is then put in one."""
    first = crc32(machine.encode())
    peers = tuple(holders[(first + index) % len(holders)] for index in range(min(HOLDERS, len(holders))))
    return Route(peers, ORIGIN_AFTER_S * (1 + first % 64 / 64))


def _spares(member: Member, holders: Sequence[Member]) -> list[Member]:
    count = STRANDED_HOLDERS if member.turn and member.is_stranded else HOLDERS
    first = crc32(member.peer.name.encode()) + count * member.turn
    spares = [holders[(first + index) % len(holders)] for index in range(min(count, len(holders)))]
    if member.turn and (in_use := {feed.source for feed in member.stripes if feed.source}):
        spares += [holder for holder in holders if holder.peer.name in in_use and holder not in spares]
    return spares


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
