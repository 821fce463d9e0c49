"""Which other clusters still have a version, by the records in one store."""

from collections.abc import Mapping
from functools import partial
from itertools import compress
from typing import NamedTuple

from weightline.controller.basics import Basics
from weightline.controller.other_fleets import other_fleets
from weightline.controller.recovery import savers_of
from weightline.controller.roll_call import Attendance, call_roll, outsiders, silent_among
from weightline.etcd.lasting import Lasting
from weightline.origin import layout, neighbours
from weightline.origin.listing import exists
from weightline.origin.roll import Role, Roll, read_roll, versions_noted_by
from weightline.origin.store import Origin
from weightline.origin.tasks import in_parallel
from weightline.origin.uses import Beside
from weightline.policy.sites.consents import member_of
from weightline.policy.sites.membership import own_site
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import ORIGIN, Site
from weightline.records.versions import Claimant


class Consenting(NamedTuple):
    """The sites whose notes at the origin no longer keep a version's files."""

    clusters: frozenset[str] = frozenset()
    """The ids of those that have just heard of the purge."""
    absent: frozenset[str] = frozenset()
    """The names and tenures of the rest."""


class Users(NamedTuple):
    known: tuple[str, ...] = ()
    unheard: tuple[str, ...] = ()
    """These may have the version or its files, since the store may have lost their records."""

    @property
    def keep_it(self) -> bool:
        return bool(self.known or self.unheard)


async def other_users(
    core: Basics,
    store: Origin,
    called: Attendance,
    versions: Mapping[str, Claimant],
    force: bool,
    consenting: Consenting,
) -> dict[str, Users]:
    """`called` has that store's roll. Force overrules all but a fleet from which this site was removed."""
    if ((me := core.sites.me) is None and force) or not versions:
        return dict.fromkeys(versions, Users())
    told = called.roll.facts
    revived, facts = told[neighbours.OUTLIVED], core.recovery.facts
    heard = own = _unrevived(core.recovery.saver_ids() | consenting.clusters, revived)
    taken_over = facts.predecessors.union(told[neighbours.TAKEN_OVER]) - {facts.cluster}
    apart = outsiders(core, called.roll, called.roll.named, own)
    savers = dict(zip(versions, await in_parallel(partial(_savers_in, store, apart), versions), strict=True))
    lists = await core.recovery.lists_at_origin(but=own - taken_over, origin=store)
    absent = (each for each in lists.values() if me and _member_by(each, me) in consenting.absent)
    own = _unrevived(own.union(*map(savers_of, absent)), revived)
    # Before 0.8.0, which brought `has_noted_all` too, a cluster that came back to work did not say so.
    mute = {name for name in lists.keys() & (taken_over | _lost(lists, {})) if not lists[name].has_noted_all}
    own, revived = own - mute, {name: set[str]() for name in mute} | revived
    heard = heard.union(_lost(lists, revived), *(each.claimants for each in lists.values()))
    lists = {name: each for name, each in lists.items() if name not in own}
    if unnoted := {name for name, each in lists.items() if not each.has_noted_all} - _lost(lists, revived):
        doubts = await in_parallel(partial(neighbours.may_lack_notes, store), versions)
        savers |= {version: savers[version] | unnoted for version in compress(versions, doubts)}
    living = {name: lists[name] for name in lists.keys() - _lost(lists, revived)}
    fleets = other_fleets(me, living, store.bucket, told[neighbours.REMOVED])

    async def users_beside(version: str) -> Users:
        noted, users = users_of(version, savers[version], lists, own, revived), set[str]()
        for fleet in (each for each in fleets if each.is_former or not force):
            has_it = await fleet.has(version, bool(versions[version].site))
            users.update(cluster for cluster in fleet.lists if has_it or cluster in noted)
        unheard = () if force else called.in_doubt_of(versions[version]) - heard
        return Users(tuple(sorted(users.union(() if force else noted))), tuple(sorted(unheard)))

    return dict(zip(versions, await in_parallel(users_beside, versions), strict=True))


async def outsiders_versions(core: Basics, store: Origin, roll: Roll) -> Beside:
    apart = outsiders(core, roll, roll.named, core.recovery.saver_ids())
    return await versions_noted_by(store.bucket, roll, apart)


async def prepare_clearing(core: Basics, mirror: Origin, claim: layout.Claim, force: bool) -> Beside:
    """Raises if the mirror shows a user for which the purge at the origin could not speak."""
    name, roll = claim.manifest.version, await read_roll(mirror.bucket)
    if apart := outsiders(core, roll, roll.named, core.recovery.saver_ids()):
        called = await call_roll(core)
        answered = frozenset(
            each for each in roll.named if called.roll.speaks_for(each, roll.serial_of(each))
        )
        noteless = roll.named - roll.seals.keys() - roll.listed
        settled = {e for e in apart - answered if e in roll.seals and roll.seals[e].role == Role.ORIGIN}
        silent = {} if force else await silent_among(core, mirror, roll, settled)
        unheard = {each: at for each, at in called.unheard.items() if each in noteless}
        called = called._replace(roll=roll, unheard=unheard, silent=silent)

        async def refuse_if_used() -> None:
            versions = {name: Claimant(claim.cluster, claim.site, claim.at)}
            users = (await other_users(core, mirror, called, versions, force, Consenting(answered)))[name]
            if users.keep_it:
                message = (
                    f"cluster {min(users.known + users.unheard)} uses that store too, and may still have the "
                    "version; purge it there, or purge with --force if that cluster is gone for good"
                )
                raise WeightlineError(Code.CONFLICT, message)

        if apart - answered:
            await refuse_if_used()
            await mirror.announce_purge(name)
            await refuse_if_used()
    return await outsiders_versions(core, mirror, roll)


async def _savers_in(store: Origin, apart: set[str], version: str) -> set[str]:
    """Each note has a twin under saved/, so the loss of one object frees nothing."""
    savers = await store.savers_of(version)
    if "" in savers and store.id != ORIGIN and not await store.record_of(version):
        savers.remove("")  # The mirror has never had it.
    others = sorted(apart - savers)
    twins = await in_parallel(lambda each: exists(store.bucket, layout.saved_key(version, each)), others)
    return savers.union(compress(others, twins))


def _unrevived(clusters: set[str], revived: Mapping[str, set[str]]) -> set[str]:
    return clusters - {cluster for cluster, heirs in revived.items() if heirs & clusters}


def _member_by(facts: Lasting, me: Site) -> str:
    """Empty unless that cluster takes itself and this one for members of one fleet, as when it consented."""
    site, ours = own_site(facts.sites), facts.sites.get(me.name)
    if (
        not (site and ours)
        or site.removed
        or ours.removed
        or (site.fleet, ours.tenure) != (me.fleet, me.tenure)
    ):
        return ""
    return member_of(site)


def users_of(
    version: str,
    savers: set[str],
    lists: Mapping[str, Lasting],
    own: set[str],
    revived: Mapping[str, set[str]] = {},
) -> tuple[str, ...]:
    """The other clusters that have saved or inherited it, have not purged it, and are not lost."""
    heirs = {name for name, each in lists.items() if savers & {"", *each.predecessors}}
    done = {name for name, each in lists.items() if version in each.purged}
    return tuple(sorted((savers | heirs) - done - _lost(lists, revived) - own))


def _lost(lists: Mapping[str, Lasting], revived: Mapping[str, set[str]]) -> set[str]:
    """Those that were taken over, and have not been at work since."""
    return {name for each in lists.values() for name in each.predecessors} - revived.keys()
