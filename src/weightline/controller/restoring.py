"""Gathers what a restore must know, and refuses one that would mix up two clusters."""

import asyncio
from collections.abc import Collection
from pathlib import Path
from time import monotonic
from typing import NamedTuple

from msgspec.structs import replace

from weightline.catalog import succession
from weightline.controller.core import Core
from weightline.controller.recovery import merged_lists, savers_of
from weightline.etcd.backup import BackupInfo, check_backup, records_in
from weightline.etcd.lasting import Lasting
from weightline.etcd.reconciling import Keys
from weightline.origin import layout, neighbours
from weightline.origin.marks import Follower
from weightline.origin.store import Origin
from weightline.policy.sites.places import is_guest
from weightline.records.machines import Enrolment
from weightline.records.mirrors import Mirror, in_use, latest_promotion
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import Site
from weightline.records.versions import Archived, Version


class RestorePlan(NamedTuple):
    versions: Collection[str]
    """Those in the backup."""
    facts: Lasting
    """They are to hold on top of it."""
    lost_keys: Keys | None = None
    may_lack_facts: bool = False
    """The origin is away or a mirror may know more, and no open catalog here has every fact."""


async def plan_restore(core: Core, path: Path, drill: bool, take_over: bool) -> RestorePlan:
    """A cluster's own backup can be restored while the origin is away.

    Another's cannot, since only the stores know what that cluster has retired and revoked since.
    """
    info = await asyncio.to_thread(check_backup, path)
    inside = await asyncio.to_thread(_read, path)
    versions = frozenset(inside.digests)
    known = core.catalog.state.versions
    digests = {name: version.digest for name, version in known.items() if version.packed.file_count}
    facts, saved = core.recovery.facts, frozenset(known) or None
    lists, has_read_facts = dict[str, Lasting](), False
    origin = await _origin_of(core, info, inside) if drill or take_over else core.origin
    try:
        if drill or take_over:
            lists = await _lists_to_inherit(core, origin, info.cluster, inside.mirrors)
        else:
            lists = await core.recovery.lists_at_origin([facts.cluster, info.cluster])
        facts = facts.merged(lists.get(facts.cluster, Lasting()))
        # A guest's are kept by a trusted site, even if it has an origin of its own.
        was_guest = any(is_guest(each.sites) for each in (facts, lists.get(info.cluster, facts)))
        has_read_facts = not (was_guest or is_guest(inside.sites))
        if drill or take_over:
            for lost in (
                await neighbours.inherited_by(origin.bucket, lists.keys() & {facts.cluster, info.cluster})
                & lists.keys()
            ):
                lists[lost] = _without_decisions(lists[lost])
        if saved is None:
            # A backup that names its cluster shows by itself whose it is.
            is_plain = info.cluster and not (drill or take_over)
            # What this controller saw in the catalog that is now lost is as good as that catalog's word.
            noted = core.lost_names.confirmed_among(inside.digests) if info.cluster == facts.cluster else ()
            among = set(map(layout.hashed, versions.difference(noted))) if is_plain else None
            claimed = await origin.saved_beyond((), among=among)
            manifests = (each.claim.manifest for each in claimed)
            digests = {each.version: Archived.of(each).identity for each in manifests}
            # A claim that names no cluster would make every new one seem to be in use.
            own = savers_of(facts) - ({""} if drill or take_over else set())
            saved = frozenset(each.claim.manifest.version for each in claimed if each.clusters & own)
    except WeightlineError as error:
        if drill or take_over:
            # Not a 503, which would tell the caller that the outcome is unknown.
            message = f"nothing was restored, since another cluster's backup needs the origin: {error}"
            raise WeightlineError(Code.CONFLICT, message, "origin_away") from None
    if other := next((name for name, each in inside.digests.items() if digests.get(name, each) != each), ""):
        message = f"the backup has {other} with other bytes, so it is another cluster's"
        raise WeightlineError(Code.VERSION_CONFLICT, message)
    serials = {
        *info.serials.values(),
        *(each.number for each in lists.get(info.cluster, Lasting()).serials.values()),
    }
    backup = succession.Contents(info, versions, inside.keys, frozenset(serials))
    heard = frozenset(news.serial for news in core.replica.rejoin.audible(monotonic()).values())
    is_new = core.replica.describe().may_bootstrap
    restorer = succession.Restorer(facts, core.recovery.is_drill, heard, is_new, saved)
    succession.check_purpose(backup, restorer, drill, take_over)
    has_mirrors = bool(inside.mirrors) or any(
        each.mirrors for each in (facts, lists.get(info.cluster, facts))
    )
    if drill or take_over:
        facts, lost_keys = succession.inherit(backup, facts, lists, drill)
        return RestorePlan(versions, facts, lost_keys, has_mirrors)
    cluster = info.cluster or facts.cluster
    # Controllers that had lost their id may have saved versions under a new one.
    interim = frozenset({facts.cluster} - {cluster, ""})
    facts = replace(facts, cluster=cluster, claimants=facts.claimants | interim)
    facts = facts.merged(lists.get(cluster, Lasting()))
    if facts.replaced.issuperset(names := sorted(each.name for each in core.replica.members)):
        message = (
            f"these folders are of controllers that were replaced ({', '.join(names)}), which machines "
            "refuse; restore on their successors' folders, or take over in a new cluster"
        )
        raise WeightlineError(Code.CONFLICT, message)
    is_up_to_date = core.catalog.loaded and not (
        interim
        or core.catalog.state.deleted_deployments.awaits_facts
        or core.recovery.may_have_forgotten_its_fleet
    )
    may_lack_facts = not ((has_read_facts and not has_mirrors) or is_up_to_date)
    return RestorePlan(versions, facts.merged(Lasting(predecessors=info.predecessors)), None, may_lack_facts)


async def _origin_of(core: Core, info: BackupInfo, inside: "_Inside") -> Origin:
    """The backup's cluster's. Only the recovery follows a promotion, since the restore may yet be refused."""
    follower = Follower({info.cluster, *info.predecessors}, inside.sites)
    marked, _ = await core.stores.marked_among(inside.mirrors, lambda: follower)
    promoted = latest_promotion([*inside.mirrors, *marked])
    return (
        core.stores.open_as_origin(promoted)
        if promoted and promoted.epoch > core.stores.epoch
        else core.origin
    )


async def _lists_to_inherit(
    core: Core, origin: Origin, cluster: str, mirrors: list[Mirror]
) -> dict[str, Lasting]:
    """A mirror that does not answer is read by the recovery, and nothing starts until then."""
    lists = await core.recovery.lists_in([origin])
    known = Lasting(mirrors={each.name: each for each in mirrors}).merged(lists.get(cluster, Lasting()))
    stores = [core.stores.open(each) for each in in_use(known.mirrors.values())]
    return merged_lists(lists, await core.recovery.lists_in(stores, optional=True))


def _without_decisions(facts: Lasting) -> Lasting:
    """For a cluster whose heir has those that count."""
    return Lasting(
        facts.cluster,
        revoked=facts.revoked,
        lapsed=facts.lapsed,
        enrolled=facts.enrolled,
        serials=facts.serials,
        predecessors=facts.predecessors,
    )


class _Inside(NamedTuple):
    digests: dict[str, str]
    """By version."""
    keys: frozenset[tuple[str, str]]
    sites: dict[str, Site]
    mirrors: list[Mirror]


def _read(backup: Path) -> _Inside:
    digests, rest = {}, []
    for record in records_in(backup, Version, Enrolment, Site, Mirror):
        if type(record) is Version:
            digests[record.name] = record.digest
        else:
            rest.append(record)
    keys = frozenset(
        (each.name, each.credential) for each in rest if type(each) is Enrolment and each.credential
    )
    sites = {each.name: each for each in rest if type(each) is Site}
    return _Inside(digests, keys, sites, [each for each in rest if type(each) is Mirror])
