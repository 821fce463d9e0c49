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


def choose_founder(heard: Mapping[str, ReplicaNews]) -> tuple[str, str]:
    """The replica that founds a new cluster, and the one whose log it must have in full before it does.

    They differ only if the freshest disk is unusable, and another can get all that it lacks from the news.
    """
    positions = {name: news.position for name, news in heard.items() if news.position}
    ranked = sorted(positions, key=lambda name: (positions[name], name), reverse=True)
    freshest, best = ranked[0], positions[ranked[0]]
    able = (
        name
        for name in ranked
        if not heard[name].unusable
        and _reach(positions[name])[:2] == _reach(best)[:2]
        and positions[name].index >= best.index - len(heard[freshest].last_entries)
    )
    return next(able, freshest) if heard[freshest].unusable else freshest, freshest


def missing_entries(own: ReplicaNews, freshest: ReplicaNews) -> tuple[bytes, ...]:
    """What a chosen member lacks of the first one's log. Both end in one term, so it only lacks the end."""
    assert own.position and freshest.position
    entries = freshest.member.last_entries if freshest.member else freshest.last_entries
    return entries[len(entries) - (freshest.position.index - own.position.index) :]


def copies_agree(ballot: Ballot, heard: Mapping[str, ReplicaNews]) -> bool:
    """Whether the resumed members hold the same keys and values. Then the outage damaged none of them."""
    hashes = _hashes(ballot, heard)
    return len(hashes) == len(ballot.resumers) > 1 and len(set(hashes)) == 1


def copies_differ(ballot: Ballot, heard: Mapping[str, ReplicaNews]) -> bool:
    """Whether all the resumed members have a hash, and two of those differ at one revision."""
    hashes = _hashes(ballot, heard)
    revisions = {each[0] for each in hashes}
    return len(hashes) == len(ballot.resumers) and len(set(hashes)) > len(revisions)


def latest_hashed(ballot: Ballot, heard: Mapping[str, ReplicaNews]) -> int:
    """The revision at which the resumed members compare their copies."""
    return max((each[0] for each in _hashes(ballot, heard)), default=0)


def is_outvoted(own: ReplicaNews, heard: Mapping[str, ReplicaNews]) -> bool:
    """Whether several other resumed members agree on a hash for its revision, and none agrees with it."""
    hashes = _hashes(own.ballot, heard) if own.ballot else []
    others = [each for each in hashes if each[:1] == own.copy_hash[:1] and each != own.copy_hash]
    return hashes.count(own.copy_hash) == 1 and len(others) > len(set(others))


def _hashes(ballot: Ballot, heard: Mapping[str, ReplicaNews]) -> list[tuple[int, ...]]:
    return [news.copy_hash for news in heard.values() if news.ballot == ballot and news.copy_hash]


def _reach(position: LogPosition) -> tuple[int, int, int]:
    return position.era, position.term, position.index
