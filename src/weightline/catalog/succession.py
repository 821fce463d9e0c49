"""Whose backup a cluster may restore, and what it inherits with another's. Pure.

The operator says whether another cluster's backup is for a drill or a takeover, and nothing here guesses.
journal/drills-and-takeovers.md has the reasons.
"""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from functools import reduce

from msgspec.structs import replace

from weightline.etcd.backup import BackupInfo
from weightline.etcd.lasting import Enrolled, Lasting, is_drill, new_cluster_id
from weightline.policy.sites import membership
from weightline.records.reasons import Code, WeightlineError

_NEW_CLUSTER = "set up a new cluster on the same origin with `weightline init`"


@dataclass(frozen=True)
class Contents:
    """What shows whose a backup is."""

    info: BackupInfo
    versions: frozenset[str]
    keys: frozenset[tuple[str, str]]
    serials: frozenset[str]
    """Of the controllers that its cluster has had, as far as it or the origin says."""


@dataclass(frozen=True)
class Restorer:
    """The cluster that is asked to restore it."""

    facts: Lasting
    in_drill: bool
    serials: frozenset[str]
    """Of its controllers' etcd certificates."""
    has_never_opened: bool
    versions: frozenset[str] | None
    """Those that it has saved. None if its disks are empty and the origin is away."""

    @property
    def is_in_use(self) -> bool:
        return bool(self.versions or self.facts.retired or self.facts.predecessors or self.facts.claimants)


def is_own(backup: Contents, own: Restorer) -> bool:
    """Whether the backup's keys were given out under this cluster's authorities."""
    info, facts = backup.info, own.facts
    if not own.serials.isdisjoint(backup.serials):
        return True
    if info.cluster and facts.cluster:
        return info.cluster == facts.cluster
    if backup.serials or own.has_never_opened:
        return False
    # Backups of release 0.3.0 name no cluster and no controllers.
    if backup.keys and facts.cluster:
        return not backup.keys.isdisjoint(facts.keys | facts.revoked)
    return own.versions is None or not backup.versions or not backup.versions.isdisjoint(own.versions)


def check_purpose(backup: Contents, own: Restorer, drill: bool, take_over: bool) -> None:
    """Raises unless the operator's word fits the backup and this cluster."""
    of_drill, in_drill = is_drill(backup.info.cluster), own.in_drill
    if drill and take_over:
        raise WeightlineError(Code.BAD_REQUEST, "give only one of --drill and --take-over")
    if in_drill and (take_over or not (drill or of_drill)):
        raise _refusal(
            "this cluster has had a drill, so it can never go into service; "
            f"add --drill for another, or {_NEW_CLUSTER} to take over",
            "drill",
        )
    if is_own(backup, own):
        if drill or take_over:
            raise _refusal(
                "the backup is this cluster's own, and its machines obey this cluster; "
                f"leave out --{'drill' if drill else 'take-over'} to restore it for real, or {_NEW_CLUSTER}",
                "own_cluster",
            )
    elif of_drill:
        raise _refusal("the backup is of another cluster's drill; use one of the cluster in service", "drill")
    elif not (drill or take_over):
        raise _refusal(
            "the backup is another cluster's; in a new cluster on the same origin, add --take-over if that "
            "cluster is lost for good, or --drill to rehearse"
        )
    elif own.is_in_use and not (in_drill or (take_over and backup.info.cluster in own.facts.predecessors)):
        raise _refusal(f"the backup is another cluster's, and this cluster is in use; {_NEW_CLUSTER}")


def inherit(
    backup: Contents, own: Lasting, lists: Mapping[str, Lasting], drill: bool
) -> tuple[Lasting, set[tuple[str, str]]]:
    """This cluster's facts once it goes on from another's backup, and the keys of the machines to await.

    `lists` are those at the origin, by cluster.
    """
    others = {cluster: facts for cluster, facts in lists.items() if cluster != own.cluster}
    family = _family(backup, others)
    if own.cluster in family:
        raise _refusal(f"another cluster has taken over from this one, whose keys are void; {_NEW_CLUSTER}")
    # The backup may have keys that never reached the origin.
    in_backup = Lasting(enrolled={key: Enrolled(name, False) for name, key in backup.keys})
    others[backup.info.cluster] = others.get(backup.info.cluster, Lasting()).merged(in_backup)
    # Each cluster has more predecessors than any of its predecessors.
    line = sorted(family & others.keys(), key=lambda each: (len(others[each].predecessors), each))
    lost = reduce(_followed_by, (others[each] for each in line), Lasting())
    if drill:
        own = _for_drill(own, lost, others.values())
    if len(own.sites) <= 1:
        lost = replace(lost, sites=membership.outlasting(lost.sites, own.sites))
    lost = _followed_by(lost, replace(own, enrolled={}))
    heir = Lasting(own.cluster or new_cluster_id(), predecessors=frozenset(family))
    return own.merged(lost.without_keys()).merged(heir), lost.keys


def _family(backup: Contents, lists: Mapping[str, Lasting]) -> set[str]:
    """The backup's cluster, those that have taken over from it, and all that these went on from."""
    if not (cluster := backup.info.cluster):
        named = [name for name, each in lists.items() if backup.keys & (each.keys | each.revoked)]
        sources = {"", *(named or (lists if len(lists) == 1 else ()))}
    elif cluster in lists:
        sources = {cluster}
    else:
        raise _refusal(
            "the backup is another cluster's, which this origin has never heard of; "
            "restore it in a new cluster on that cluster's origin"
        )
    sources |= {name for name, each in lists.items() if each.predecessors & sources - {""}}
    return sources.union(
        backup.info.predecessors, *(lists[each].predecessors for each in sources & lists.keys())
    )


def _followed_by(lost: Lasting, heir: Lasting) -> Lasting:
    """An heir knows a machine by one of its lost keys, and gives up all of them with that one."""
    given_up = {name for name, key in lost.keys if (name, key) in heir.revoked or key in heir.lapsed}
    revoked = heir.revoked | {(name, key) for name, key in lost.keys if name in given_up}
    return lost.merged(replace(heir, cluster="", revoked=revoked))


def _for_drill(own: Lasting, lost: Lasting, others: Iterable[Lasting]) -> Lasting:
    """Each drill begins under a new id, with nothing left of an earlier one but this cluster's own keys."""
    if taken := _names(own.keys) & _names(lost.keys):
        raise _refusal(
            f"{min(taken)} has enrolled here, but is a machine of the backup's cluster, which a drill must "
            "not command; use --take-over, or `forget` it first",
            "drill",
        )
    foreign = {pair for each in others for pair in each.keys | each.revoked}
    return Lasting(
        new_cluster_id(drill=True), revoked=own.revoked - foreign, enrolled=own.enrolled, serials=own.serials
    )


def _names(keys: Collection[tuple[str, str]]) -> set[str]:
    return {name for name, _ in keys}


def _refusal(message: str, cause: str = "other_cluster") -> WeightlineError:
    return WeightlineError(Code.CONFLICT, message, cause)
