"""Commands on versions."""

from msgspec.structs import replace

from weightline.policy.markers import is_unmarked, round_of
from weightline.policy.needs import BARS_PURGING, BARS_RETIRING, Use, needs_for, unheard_machine
from weightline.policy.planner import Planner
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.promotions import refuse_save_in
from weightline.policy.scheduler.retention import refuse_if_spared
from weightline.policy.sites.consents import asker_of, consents_to
from weightline.policy.sites.places import may_hold, not_allowed, unknown_version
from weightline.records.catalog import AWAITING_FACTS, Deletion
from weightline.records.commands import (
    PurgeVersion,
    RecordDamage,
    RecordStores,
    RetireVersion,
    SaveVersion,
    WarmVersion,
)
from weightline.records.consents import Consent, Proposal
from weightline.records.imports import ImportMark
from weightline.records.mirrors import Mirror
from weightline.records.names import version_of
from weightline.records.parts import part_names
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.rulings import Ruling
from weightline.records.starts import StartSpec
from weightline.records.teams import Team
from weightline.records.versions import MAX_DAMAGE, Archived, Damage, PurgedManifest, Version, named_in

MAX_FILES_ARCHIVED_AT_ONCE = 50_000


def save(cache: SchedulerCache, command: SaveVersion) -> None:
    manifest = command.manifest
    saved = cache.state.versions.get(manifest.version)
    if saved is None:
        if command.epoch is not None:
            refuse_save_in(cache.state, command.epoch)
        if (team := command.claimant.team) and team not in cache.state.teams and not cache.is_guest:
            cache.write(Team(team))
        at = command.claimant.at if command.claimant.site and not command.republished_at else cache.now
        version = Version(manifest.version, manifest, command.gpus, at, command.warm, at, delta=command.delta)
        barred = not may_hold(cache.site, command.terms)
        version = replace(version, terms=command.terms, claimant=command.claimant, barred=barred)
        after_restore = command.is_new and bool(unheard_machine(cache.state))
        version = replace(version, after_restore=after_restore, taken_in_at=command.taken_in_at)
        version = replace(version, published_from=command.published_from, published_by=command.published_by)
        if command.republished_at:
            version = _republished(cache, version, command.republished_at, is_first=True)
        ruling = cache.state.rulings.get(version.name) or Ruling(version.name)
        purged = command.purged or ruling.purged
        is_own = cache.site and cache.site.name == command.claimant.site
        if (present := round_of(cache.state)) and not (is_own or version.name in cache.state.import_marks):
            cache.write(ImportMark(version.name, ended_in=present.era))
        cache.write(replace(version, retired=command.retired or ruling.binding or purged, purged=purged))
        _archive(cache, cache.version(version.name))
    elif not saved.has_bytes_of(manifest):
        raise WeightlineError(
            Code.VERSION_CONFLICT, f"version {saved.name} is already saved with other bytes; choose a new tag"
        )
    elif command.republished_at and not (saved.republished_at or saved.retired):
        cache.write(_republished(cache, saved, command.republished_at, is_first=bool(saved.taken_in_at)))


def _republished(cache: SchedulerCache, version: Version, at: float, is_first: bool) -> Version:
    """A publish may only repeat that of a member, or one of which 0.7.0 kept no record. The doubt stays."""
    is_sure = is_first and version.claimant.site not in cache.state.sites
    return replace(version, republished_at=at, taken_in_at=0.0 if is_sure else at)


def unadmitted(cache: SchedulerCache, spec: StartSpec) -> Reason | None:
    """A guest has no record of a version that it may not hold, but refuses a start as any other site does."""
    missing = next(
        (name for name in map(version_of, spec.versions) if name not in cache.state.versions), None
    )
    return unknown_version(missing, cache.site) if missing and cache.is_guest else None


def suspect_among(cache: SchedulerCache, names: tuple[str, ...], reason: Reason) -> None:
    """Marks as suspect those of a start's versions that have the file which the reason names.

    If none has it, the first is marked.
    """
    wholes = list(map(version_of, names))
    having = [name for name in wholes if named_in(reason, cache.version(name).manifest.files)]
    for name in having or wholes[:1]:
        suspect(cache, name, reason)


def suspect(cache: SchedulerCache, name: str, reason: Reason) -> None:
    """Notes that an agent could not get a file from the origin."""
    version = cache.version(name)
    # With no file on record, all of them are under suspicion already.
    if version.origin_broken and (not version.damage or named_in(reason, version.damage)):
        return
    named = sorted(named_in(reason, version.manifest.files), key=lambda file: -len(file.path))
    damage = (*(Damage(file.path, file.sha256) for file in named[:1]), *version.damage)
    if named or not version.origin_broken:
        cache.write(replace(version, origin_broken=True, damage=damage[:MAX_DAMAGE]))


def record_stores(cache: SchedulerCache, command: RecordStores) -> None:
    for each in command.records:
        cache.write(each.merged(cache.state.mirrors.get(each.name)) if isinstance(each, Mirror) else each)


def record_damage(cache: SchedulerCache, command: RecordDamage) -> None:
    """Records what an examination of the origin found.

    What was reported after the examination began is kept, since that did not look into it.
    """
    version = cache.version(command.version)
    found = {each.sha256 for each in command.found}
    newer = [each for each in version.damage if each not in command.before and each.sha256 not in found]
    damage = (*newer, *command.found)[:MAX_DAMAGE]
    if not version.purged:
        cache.write(replace(version, origin_broken=bool(damage), damage=damage))


def warm(cache: SchedulerCache, planner: Planner, command: WarmVersion) -> None:
    version = cache.version(command.version)
    if version.retired:
        raise WeightlineError(Code.VERSION_RETIRED, f"version {version.name} is retired")
    if command.keep and command.copies:
        refuse_if_retired(cache, StartSpec(version.name))
    if version.barred and command.copies:
        raise WeightlineError.of(not_allowed(version.name, version.terms))
    sized = (part_names(version) or [version.name]) if command.copies and not command.was_accepted else ()
    if reason := next(filter(None, map(planner.too_large, sized)), None):
        raise WeightlineError.of(reason)
    if command.keep and any(map(planner.fits_only_in_memory, sized)):
        message = (
            f"{version.name} is only in memory, and no disk has room to keep it; "
            "stop servers, or keep fewer copies of other versions"
        )
        raise WeightlineError(Code.NO_DISK_SPACE, message)
    labels = command.labels if command.copies else {}
    carried = (machine.spec.labels.items() for machine in cache.state.machines.values())
    if labels and not command.was_accepted and not any(labels.items() <= each for each in carried):
        named = ", ".join(map("=".join, labels.items()))
        raise WeightlineError(Code.NO_CAPACITY, f"the cluster has no machine labelled {named}")
    if command.keep and command.copies:
        version = replace(version, warm=version.warm or 0)
    else:
        version = replace(version, warm=command.copies, warm_requested_at=cache.now, warm_labels=labels)
    if command.keep or command.copies == 0:
        cache.write(replace(version, keep=command.copies, keep_set_at=cache.now, keep_labels=labels))
    else:
        cache.write(replace(version, keep_set_at=version.keep_set_at or 0.0))


def retire(cache: SchedulerCache, command: RetireVersion) -> None:
    version = cache.version(command.version)
    if command.rule:
        refuse_if_spared(cache, version.name, command.rule)
    if not command.force:
        refuse_to_retire(cache, version.name)
    cache.write(replace(version, retired=True, warm=0, keep=0))
    if command.everywhere:
        rule(
            cache, Ruling(version.name, True, command.force, False, version.terms.guests, bool(command.rule))
        )


def purge(cache: SchedulerCache, command: PurgeVersion) -> None:
    version = cache.version(command.version)
    refuse_to_purge(cache, version.name)
    uncleared = version.uncleared or command.unattended
    ruling = None if command.everywhere else cache.state.rulings.get(version.name)
    version = replace(version, purged_by_rule=command.unattended or bool(ruling and ruling.by_rule))
    cache.write(replace(version, purged=True, origin_broken=False, damage=(), uncleared=uncleared))
    _archive(cache, cache.version(version.name))
    if command.everywhere:
        rule(cache, Ruling(version.name, True, command.force, True, version.terms.guests))


def rule(cache: SchedulerCache, ruling: Ruling) -> None:
    known = cache.state.rulings.get(ruling.name)
    if (merged := ruling.merged(known)) == known:
        return
    cache.write(merged)
    for consent in [each for each in cache.state.consents.values() if each.version == ruling.name]:
        if consent.is_settled_by(merged):
            cache.write(Deletion(Consent, consent.name))
    proposal = cache.state.proposals.get(ruling.name)
    is_met = merged.purged if proposal and (proposal.purge or proposal.rule) else merged.binding
    if proposal and is_met and not proposal.is_carried:
        cache.write(Deletion(Proposal, ruling.name))


def refuse_to_retire(cache: SchedulerCache, version: str) -> None:
    """Refuses if some deployment would start a replica of the version, now or when it next has a count."""
    if not ((known := cache.state.versions.get(version)) and known.retired):
        remedy = "finish a roll to another version, delete it, or retire with force"
        _refuse_if_needed(cache, version, BARS_RETIRING, remedy, "detach it, or retire with force")


def refuse_to_purge(cache: SchedulerCache, version: str) -> None:
    """A deployment may have nothing else to run, although the version was retired by force."""
    if known := cache.state.versions.get(version):
        require_retired(known)
    bars = BARS_PURGING - ({Use.RELEASE} if known and known.purged else set())
    _refuse_if_needed(cache, version, bars, "give it another version, or delete it", "detach it")


def _refuse_if_needed(
    cache: SchedulerCache, version: str, bars: set[Use], for_deployment: str, for_attachment: str
) -> None:
    """The last two are the remedies."""
    if not (needs := [need for need in needs_for(cache.state, [version]) if need.use in bars]):
        return
    _, use, holder, alias = needs[0]
    holders = [*{need.holder: None for need in needs if need.use is use}]
    match use:
        case Use.RELEASE | Use.STAND_IN:
            users = ", ".join(holders[:10])
            message = f"the deployment {users} needs {version} to start replicas; first {for_deployment}"
        case Use.DEPLOYMENT_ATTACHMENT | Use.START_ATTACHMENT:
            message = f"{holder} has {version} attached as {alias}; first {for_attachment}"
        case Use.START:
            message = f"version {version} has {len(holders)} live starts, such as {holder}; stop them first"
        case Use.LOAD:
            message = f"the server of {holder} is still loading or unloading {version}; retry in a moment"
        case _:
            message = f"{version} stays, since {needs[0].reason}"
    raise WeightlineError(Code.CONFLICT, message, "version_in_use")


def refuse_if_retired(cache: SchedulerCache, spec: StartSpec) -> None:
    if reason := cache.retirement(spec):
        raise WeightlineError.of(reason)
    refuse_under_consent(cache, spec)


def refuse_under_consent(cache: SchedulerCache, spec: StartSpec) -> None:
    if cache.state.deleted_deployments.awaits_facts:
        raise WeightlineError.of(AWAITING_FACTS)
    for name in map(version_of, spec.versions):
        if is_unmarked(cache.state, name) and not cache.retirement(spec):
            message = f"this site must reach a store to end its upgrade before it uses {name}; retry"
            raise WeightlineError(Code.OVERLOADED, message, "import_failed")
        for consent in (each for each in consents_to(cache.state, name) if not each.purge):
            asker = f"site {asker_of(consent)}" if consent.asker else "another site"
            message = f"{asker} has asked to retire {name}, and that stands unless some site needs it"
            raise WeightlineError(Code.OVERLOADED, message, "being_retired")


def require_retired(version: Version) -> None:
    if not version.retired:
        raise WeightlineError(Code.CONFLICT, f"version {version.name} is not retired; retire it first")


def archive_purged(cache: SchedulerCache) -> None:
    """Archives the manifests of versions that were purged while they had copies, or by an older release."""
    files = 0
    for version in [each for each in cache.state.current.values() if each.purged]:
        if (files := files + _archive(cache, version)) > MAX_FILES_ARCHIVED_AT_ONCE:
            return


def _archive(cache: SchedulerCache, version: Version) -> int:
    """Moves a purged version's manifest out of the image, and returns how many files that had."""
    # While a machine holds a copy, the planner needs the files' sizes.
    if not (version.purged and version.packed.file_count) or cache.state.holding_any(version.name):
        return 0
    manifest = version.manifest
    cache.write(PurgedManifest(version.name, manifest, version.delta))
    empty = replace(manifest, files=(), folders=())
    cache.write(replace(version, manifest=empty, delta=None, archived=Archived.of(manifest)))
    return len(manifest.files)
