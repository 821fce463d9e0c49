"""Gathers what a restore must know, and refuses one that would mix up two clusters."""

import asyncio
from collections.abc import Collection, Mapping
from pathlib import Path
from time import monotonic
from typing import NamedTuple

from msgspec.structs import replace

from weightline.catalog import succession
from weightline.controller.core import Core
from weightline.controller.recovery import savers_of
from weightline.etcd.backup import check_backup, records_in
from weightline.etcd.lasting import Lasting
from weightline.etcd.reconciling import Keys
from weightline.origin import layout, neighbours
from weightline.policy.sites.places import is_guest
from weightline.records.machines import Enrolment
from weightline.records.manifests import Manifest
from weightline.records.mirrors import Mirror
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import Site
from weightline.records.versions import Version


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

    Another's cannot, since only the origin knows what that cluster has retired and revoked since.
    """
    info = await asyncio.to_thread(check_backup, path)
    manifests = {name: version.manifest for name, version in core.catalog.state.versions.items()}
    facts, saved = core.recovery.facts, frozenset(manifests) or None
    lists, has_read_facts = dict[str, Lasting](), False
    try:
        lists = await core.recovery.lists_at_origin(
            None if drill or take_over else [facts.cluster, info.cluster]
        )
        facts = facts.merged(lists.get(facts.cluster, Lasting()))
        # A guest's are kept by a trusted site, even if it has an origin of its own.
        was_guest = any(is_guest(each.sites) for each in (facts, lists.get(info.cluster, facts)))
        has_read_facts = not (was_guest or await asyncio.to_thread(_is_a_guests, path))
        if drill or take_over:
            for lost in (
                await neighbours.inherited_by(
                    core.origin.bucket, lists.keys() & {facts.cluster, info.cluster}
                )
                & lists.keys()
            ):
                lists[lost] = _without_decisions(lists[lost])
        if not manifests:
            # A backup that names its cluster shows by itself whose it is.
            is_plain = info.cluster and not (drill or take_over)
            among = await asyncio.to_thread(_hashed_names_in, path) if is_plain else None
            claimed = await core.origin.saved_beyond((), among=among)
            manifests = {each.claim.manifest.version: each.claim.manifest for each in claimed}
            # A claim that names no cluster would make every new one seem to be in use.
            own = savers_of(facts) - ({""} if drill or take_over else set())
            saved = frozenset(each.claim.manifest.version for each in claimed if each.clusters & own)
    except WeightlineError as error:
        if drill or take_over:
            # Not a 503, which would tell the caller that the outcome is unknown.
            message = f"nothing was restored, since another cluster's backup needs the origin: {error}"
            raise WeightlineError(Code.CONFLICT, message, "origin_away") from None
    versions, keys = await asyncio.to_thread(_read, path, manifests)
    serials = {
        *info.serials.values(),
        *(each.number for each in lists.get(info.cluster, Lasting()).serials.values()),
    }
    backup = succession.Contents(info, versions, keys, frozenset(serials))
    heard = frozenset(news.serial for news in core.replica.rejoin.audible(monotonic()).values())
    is_new = core.replica.describe().may_bootstrap
    restorer = succession.Restorer(facts, core.recovery.is_drill, heard, is_new, saved)
    succession.check_purpose(backup, restorer, drill, take_over)
    # Only the recovery asks the mirrors, since a restore that is refused must follow nobody's promotion.
    has_mirrors = any(each.mirrors for each in (facts, lists.get(info.cluster, facts)))
    has_mirrors = has_mirrors or await asyncio.to_thread(any, records_in(path, Mirror))
    if drill or take_over:
        facts, lost_keys = succession.inherit(backup, facts, lists, drill)
        return RestorePlan(versions, facts, lost_keys, has_mirrors)
    cluster = info.cluster or facts.cluster
    # Controllers that had lost their id may have saved versions under a new one.
    interim = frozenset({facts.cluster} - {cluster, ""})
    facts = replace(facts, cluster=cluster, claimants=facts.claimants | interim)
    facts = facts.merged(lists.get(cluster, Lasting()))
    is_up_to_date = core.catalog.loaded and not (
        interim
        or core.catalog.state.deleted_deployments.awaits_facts
        or core.recovery.may_have_forgotten_its_fleet
    )
    may_lack_facts = not ((has_read_facts and not has_mirrors) or is_up_to_date)
    return RestorePlan(versions, facts.merged(Lasting(predecessors=info.predecessors)), None, may_lack_facts)


def _without_decisions(facts: Lasting) -> Lasting:
    """For a cluster whose heir has those that count."""
    return Lasting(
        facts.cluster,
        revoked=facts.revoked,
        enrolled=facts.enrolled,
        serials=facts.serials,
        predecessors=facts.predecessors,
    )


def _hashed_names_in(backup: Path) -> set[str]:
    return {layout.hashed(each.name) for each in records_in(backup, Version)}


def _is_a_guests(backup: Path) -> bool:
    return any(site.own and site.guest for site in records_in(backup, Site))


def _read(backup: Path, saved: Mapping[str, Manifest]) -> tuple[frozenset[str], frozenset[tuple[str, str]]]:
    """The names of its versions, and its machines' keys. Refuses one that gives a name other bytes."""
    names = set()
    for version in records_in(backup, Version):
        names.add(name := version.name)
        if (own := saved.get(name)) and own.files and not version.has_bytes_of(own):
            message = f"the backup has {name} with other bytes, so it is another cluster's"
            raise WeightlineError(Code.VERSION_CONFLICT, message)
    keys = ((each.name, each.credential) for each in records_in(backup, Enrolment) if each.credential)
    return frozenset(names), frozenset(keys)
