"""The lasting facts with which a cluster goes on from another's backup.

It never takes the other's id. That cluster may live on, as it does after a drill, and would then act on
facts that are not its own.
"""

from collections.abc import Iterable
from functools import reduce

from msgspec.structs import replace

from weightline.etcd.backup import BackupInfo
from weightline.etcd.lasting import Lasting


def is_repeated(own: Lasting, info: BackupInfo) -> bool:
    """Whether this cluster has taken over from the backup's since the backup was made."""
    at = own.took_over.get(info.cluster, info.taken_at)
    return own.has_taken_over(info.cluster) and info.taken_at <= at


def repeat(own: Lasting, lost: Lasting, info: BackupInfo) -> Lasting:
    """`lost` is what is known of the backup's cluster, which may be more than it was."""
    return own.merged(_inherited(lost)) if info.cluster else own


def begin(own: Lasting, lists: Iterable[Lasting], info: BackupInfo, now: float, new_id: str) -> Lasting:
    """`lists` are all at the origin. `new_id` is used if some of this cluster's own facts must not hold."""
    clusters: dict[str, Lasting] = {}
    for each in lists:
        clusters[each.cluster] = clusters.get(each.cluster, Lasting()).merged(each)
    if info.cluster:
        sources = [clusters.get(info.cluster, Lasting(info.cluster))]
        sources += _successors((each for each in clusters.values() if each.cluster != own.cluster), info)
    else:
        # The backup is from before the lost cluster had an id, so any list may be that cluster's.
        sources = [Lasting("", e.retired, e.revoked, e.purged, kept=e.kept) for e in clusters.values()]
    at = max(now, info.taken_at, own.last_takeover + 1)
    took_over = dict.fromkeys((info.cluster, *(each.cluster for each in sources)), at)
    facts = reduce(Lasting.merged, map(_inherited, sources), Lasting(took_over=took_over))
    if own.cluster and own.cluster in facts.took_over:
        # The backup's cluster had taken over from this one, whose keys the machines no longer have.
        return facts.merged(_inherited(own)).merged(Lasting(new_id, serials=own.serials))
    return facts.merged(_still_true(own, info, new_id))


def _successors(others: Iterable[Lasting], info: BackupInfo) -> list[Lasting]:
    """The clusters that took over after the backup. One that did so before it was only a drill.

    So may be one that never had a machine, and its revocations would stop the servers of machines in use.
    """
    later = (each for each in others if info.cluster in each.took_over and is_repeated(each, info))
    return [each if each.has_had_machines else replace(each, revoked=frozenset()) for each in later]


def _inherited(other: Lasting) -> Lasting:
    """Another cluster's facts, in which no key or certificate is this one's."""
    keys = other.lost_keys | {key: each.name for key, each in other.enrolled.items()}
    return replace(other, cluster="", enrolled={}, former_keys=frozenset(), serials={}, lost_keys=keys)


def _still_true(own: Lasting, info: BackupInfo, new_id: str) -> Lasting:
    """Facts only accumulate under one id, so it takes a new id to drop those of a drill or another use."""
    if own.cluster and not (own.took_over or own.retired or own.kept):
        return own
    revoked = frozenset(pair for pair in own.revoked if not own.took_over or pair[1] in own.former_keys)
    kept = Lasting(
        new_id, revoked=revoked, enrolled=own.enrolled, former_keys=own.former_keys, serials=own.serials
    )
    if own.has_taken_over(info.cluster) and own.has_had_machines:
        return replace(kept, retired=own.retired, purged=own.purged, kept=own.kept)
    return kept
