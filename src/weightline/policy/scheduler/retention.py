"""Rules of `retain`, and the record of each version's last use."""

from collections.abc import Iterable

from msgspec.structs import replace

from weightline.policy.needs import still_lost
from weightline.policy.retention import reason_to_keep, tags_in
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.sites.upheavals import known_here
from weightline.policy.state import CatalogState
from weightline.records.catalog import Deletion
from weightline.records.commands import NoteCleared, SetRetention
from weightline.records.consents import Proposal
from weightline.records.names import version_of
from weightline.records.ordering import place_after
from weightline.records.reasons import Code, WeightlineError
from weightline.records.retention import (
    EVERY_VERSION,
    MAX_RULES,
    MAX_RULES_OF_A_TEAM,
    USE_GRAIN_S,
    LastUse,
    Retention,
)
from weightline.records.starts import Start, State
from weightline.records.teams import owner_of


def set_rule(cache: SchedulerCache, command: SetRetention) -> None:
    """It knows of every upheaval that this site has heard of, so it spares nothing for them."""
    known = cache.state.retention.get(command.name)
    if not known:
        _check_room(cache.state, command.name)
    at, seen = place_after(known, command.cluster, cache.generation, cache.now)
    site = cache.site.name if cache.site else ""
    rule = Retention(command.name, at, command.last, command.used_within_s, site, seen)
    earlier = known.upheavals if known else ()
    restores = [replace(each, spares_until=0.0) for each in earlier if each.kind == "restore"]
    cache.write(rule.noting([*restores, *known_here(cache.state.sites, cache.generation)]))


def _check_room(state: CatalogState, name: str) -> None:
    if len(state.retention) >= MAX_RULES:
        raise WeightlineError(Code.TOO_LARGE, f"a fleet may set rules for {MAX_RULES:,} names")
    team = owner_of(name, state.teams)
    if team and sum(each.startswith(f"{team}/") for each in state.retention) >= MAX_RULES_OF_A_TEAM:
        raise WeightlineError(Code.TOO_LARGE, f"a team may set rules for {MAX_RULES_OF_A_TEAM:,} names")


def refuse_if_spared(cache: SchedulerCache, version: str, rule: Retention) -> None:
    """The rule's own look is out of date by the time of the commit, so each site looks again in it."""
    note_gap(cache)
    if replace(rule.merged(cache.state.retention.get(rule.name)), upheavals=rule.upheavals) != rule:
        reason = "its rule has changed"
    elif news := rule.unaware_of(known_here(cache.state.sites, cache.generation)):
        reason = f"its rule has yet to hear of a {news[0].kind}"
    else:
        reason = reason_to_keep(rule, *tags_in(cache.state, [version], cache.now))
    if reason:
        raise WeightlineError(Code.CONFLICT, f"{version} stays, since {reason}", "version_in_use")


def note_cleared(cache: SchedulerCache, command: NoteCleared) -> None:
    for version in map(cache.state.versions.get, command.versions):
        if version and version.uncleared:
            cache.write(replace(version, uncleared=False))
    for proposal in map(cache.state.proposals.get, command.versions):
        if proposal and proposal.is_carried:
            cache.write(Deletion(Proposal, proposal.name))


def note_end(cache: SchedulerCache, ended: Start) -> None:
    if ended.state is not State.REFUSED and not ended.site:
        note_use(cache, ended.spec.versions)
        if ended.state is State.LOST and ended.machine:
            _note_lost(cache, ended, ended.machine)


def _note_lost(cache: SchedulerCache, lost: Start, machine: str) -> None:
    attached = (each.version for each in cache.state.bindings_on.get(lost.replica_id, {}).values())
    copies = [*lost.spec.versions, *attached, *([lost.reload.version] if lost.reload else [])]
    note_use(cache, copies)
    for use in filter(None, map(cache.state.last_uses.get, map(version_of, copies))):
        cache.write(replace(use, lost=use.lost | {machine: lost.server_id}))


def note_use(cache: SchedulerCache, copies: Iterable[str]) -> None:
    """Call it as a server lets go of them."""
    for name in map(version_of, copies):
        if not (last := cache.state.last_uses.get(name)) or cache.now >= last.at + USE_GRAIN_S:
            cache.write(LastUse(name, cache.now, lost=still_lost(cache.state, last) if last else {}))


def note_gap(cache: SchedulerCache) -> None:
    """Any version may have been used just before an upgrade or a restore."""
    gap = cache.state.last_uses.get(EVERY_VERSION)
    if cache.state.versions and not (gap and gap.generation == cache.generation):
        cache.write(LastUse(EVERY_VERSION, cache.now - USE_GRAIN_S, cache.generation))
