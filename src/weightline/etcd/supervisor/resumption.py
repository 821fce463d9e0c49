"""Choosing the members that may be started again from their own disks, once all replicas have stopped. Pure.

That spares every replica the wait for a copy of the catalog. Exactly a quorum is started, with the freshest
log among it. Electing a leader then takes every one of their votes, so the leader holds every acknowledged
write, whatever the other disks have forgotten. journal/reopening.md has the argument in full.
"""

from collections.abc import Mapping

from weightline.etcd.gossip import LogPosition, ReplicaNews


def choose_resumers(heard: Mapping[str, ReplicaNews], controllers: int, promised: int) -> tuple[str, ...]:
    """The members to start again, or none if a new cluster must be founded instead.

    `heard` is the news of all the replicas.
    """
    positions = {name: news.position for name, news in heard.items() if news.position}
    best, quorum = max(positions.values()), controllers // 2 + 1
    # A founder of a later era may have vanished with its disk, which would outrank these if it came back.
    if promised > best.era:
        return ()
    # An election was under way. Its term could get a second leader, since an old disk forgets its vote.
    if any(position.era == best.era and position.latest_term > best.term for position in positions.values()):
        return ()
    members = {name: news.member for name, news in heard.items() if news.member}
    able = [
        name
        for name, member in members.items()
        if member.quorum >= quorum and _reach(positions[name])[:2] == _reach(best)[:2]
    ]
    chosen = sorted(able, key=lambda name: (positions[name], name), reverse=True)[:quorum]
    if len(chosen) < quorum or _reach(positions[chosen[0]]) != _reach(best):
        return ()
    # A disk that is known to lack a committed entry must catch up before it votes.
    committed = max(members[name].committed for name in able)
    return tuple(chosen) if positions[chosen[-1]].index >= committed else ()


def _reach(position: LogPosition) -> tuple[int, int, int]:
    return position.era, position.term, position.index
