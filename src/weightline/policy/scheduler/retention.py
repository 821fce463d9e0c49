"""Rules of `retain`, and the record of each version's last use."""

from collections.abc import Iterable
from math import inf, nextafter

from msgspec.structs import replace

from weightline.policy.retention import reason_to_keep, tags_in
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.commands import NoteCleared, SetRetention
from weightline.records.levels import SITES_LEVEL
from weightline.records.names import version_of
from weightline.records.reasons import Code, WeightlineError
from weightline.records.retention import EVERY_VERSION, USE_GRAIN_S, LastUse, Retention
from weightline.records.starts import Start, State


def set_rule(cache: SchedulerCache, command: SetRetention) -> None:
    known = cache.state.retention.get(command.name)
    at = max(cache.now, nextafter(known.set_at, inf)) if known else cache.now
    site = cache.site.name if cache.site else ""
    cache.write(Retention(command.name, at, command.last, command.used_within_s, site))


def refuse_if_spared(cache: SchedulerCache, version: str, rule: Retention) -> None:
    """The rule's own look is out of date by the time of the commit, so each site looks again in it."""
    note_gap(cache)
    is_current = rule.merged(cache.state.retention.get(rule.name)) == rule
    reasons = [reason_to_keep(rule, tag) for tag in tags_in(cache.state, [version], cache.now, rule)]
    if reason := "".join(reasons) if is_current else "its rule has changed":
        raise WeightlineError(Code.CONFLICT, f"{version} stays, since {reason}", "version_in_use")


def note_cleared(cache: SchedulerCache, command: NoteCleared) -> None:
    for version in map(cache.state.versions.get, command.versions):
        if version and version.uncleared:
            cache.write(replace(version, uncleared=False))


def note_end(cache: SchedulerCache, ended: Start) -> None:
    if ended.state is not State.REFUSED and not ended.site:
        note_use(cache, ended.spec.versions)


def note_use(cache: SchedulerCache, copies: Iterable[str]) -> None:
    """Call it as a server lets go of them."""
    for name in map(version_of, copies) if cache.format >= SITES_LEVEL else ():
        if not (last := cache.state.last_uses.get(name)) or cache.now >= last.at + USE_GRAIN_S:
            cache.write(LastUse(name, cache.now))


def note_gap(cache: SchedulerCache) -> None:
    """Any version may have been used just before an upgrade or a restore."""
    gap = cache.state.last_uses.get(EVERY_VERSION)
    if (
        cache.format >= SITES_LEVEL
        and cache.state.versions
        and not (gap and gap.generation == cache.generation)
    ):
        cache.write(LastUse(EVERY_VERSION, cache.now - USE_GRAIN_S, cache.generation))
