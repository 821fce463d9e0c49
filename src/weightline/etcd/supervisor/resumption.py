"""Choosing the members that may be started again from their own disks, once all replicas have stopped. Pure.

That spares every replica the wait for a copy of the catalog. Exactly a quorum is started, with the freshest
log among it. The others first append what they lack of that log, so each holds every acknowledged write
before it votes, whatever its disk had forgotten. journal/reopening.md has the argument in full.
"""

from collections.abc import Mapping

from weightline.etcd.gossip import Ballot, LogPosition, ReplicaNews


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
    # A disk that is known to lack a committed entry may be of a member that has been removed since.
    committed = max(members[name].committed for name in able)
    # Any later entry may have been acknowledged too, so each must be able to get those from the freshest.
    told_from = best.index - len(members[chosen[0]].last_entries)
    return tuple(chosen) if positions[chosen[-1]].index >= max(committed, told_from) else ()


def missing_entries(own: ReplicaNews, freshest: ReplicaNews) -> tuple[bytes, ...]:
    """What a chosen member lacks of the first one's log. Both end in one term, so it only lacks the end."""
    assert own.position and freshest.position and freshest.member
    entries = freshest.member.last_entries
    return entries[len(entries) - (freshest.position.index - own.position.index) :]


def copies_agree(ballot: Ballot, heard: Mapping[str, ReplicaNews]) -> bool:
    """Whether the resumed members hold the same keys and values. Then the outage damaged none of them."""
    hashes = [news.copy_hash for news in heard.values() if news.ballot == ballot and news.copy_hash]
    return len(hashes) == len(ballot.resumers) > 1 and len(set(hashes)) == 1


def _reach(position: LogPosition) -> tuple[int, int, int]:
    return position.era, position.term, position.index
