"""Applies the rules of `retain`: it asks every site about the tags, and purges those that may go."""

import asyncio
import logging
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import TYPE_CHECKING

from msgspec.structs import replace

from weightline.controller import purging
from weightline.origin import layout
from weightline.origin.bucket import Gone
from weightline.origin.listing import whole_sizes
from weightline.origin.tasks import in_parallel
from weightline.policy.retention import Tag, judge, reason_to_keep, tags_in
from weightline.policy.sites.places import is_guest
from weightline.records.catalog import STILL_RECOVERING
from weightline.records.commands import NoteCleared
from weightline.records.reasons import Code, WeightlineError
from weightline.records.retention import Retention, RetentionView
from weightline.records.versions import Version
from weightline.sites import Call
from weightline.sites.peers import ask_each, listed, nearest_trusted

if TYPE_CHECKING:
    from weightline.controller.core import Core

LOOK_EVERY_S = 2.0
REST = (9.0, 600.0)
"""A purge lists the whole origin. So a rest of so many times its length follows, up to so many seconds."""
RECHECK_S = 3600.0
MOST_AT_ONCE = 64
ANSWER_S = 3.0
SAVE_S = 3.0
"""A version that was committed longer than this after its claim was written may have been saved again."""

TAGS = Call("tags", list[str], list[Tag])

log = logging.getLogger(__name__)


class Retainer:
    """The leader takes a turn now and then. Any controller may take one at any time, and stop anywhere."""

    def __init__(self, core: "Core") -> None:
        self._core = core
        self._state = core.catalog.state
        self._turn = asyncio.Lock()
        self._rechecked: object = None
        self._claimed_at: dict[str, float] = {}
        core.sites.serve(TAGS, lambda _, names: self._own_tags(names))

    async def run(self, leads: Callable[[], bool]) -> None:
        core, (times, longest_s), rest_s = self._core, REST, 0.0
        took_s = deque([0.0], maxlen=2)
        while True:
            await asyncio.sleep(LOOK_EVERY_S + rest_s)
            began, rest_s = core.monotonic(), 0.0
            if self._state.retention and leads() and not core.recovery.is_drill:
                try:
                    if any(view.purged for view in await self.apply(self._own_rules())):
                        # One slow turn may have met an outage or a backlog.
                        took_s.append(core.monotonic() - began)
                        rest_s = min(times * min(took_s), longest_s)
                    await self._recheck(self._own_rules())
                except Exception as error:  # Nothing that the origin answers may stop the controller.
                    log.warning("cannot apply the rules of `retain` yet: %s", error)
                    rest_s = times * LOOK_EVERY_S

    async def apply(self, rules: Sequence[Retention]) -> list[RetentionView]:
        """All that these rules let go shares one purge at the origin."""
        async with self._turn:
            views = list(await self.look(rules))
            for index, (rule, view) in enumerate(zip(rules, views, strict=True)):
                for first in range(0, 0 if view.problem else len(view.due), MOST_AT_ONCE):
                    some = view.due[first : first + MOST_AT_ONCE]
                    problems = await asyncio.gather(*(self._withdraw(name, rule) for name in some))
                    view = replace(view, problem=next(filter(None, problems), view.problem))
                gone = {n: None for n in view.due if (known := self._state.versions.get(n)) and known.purged}
                views[index] = replace(view, purged=(*gone,), due=tuple(n for n in view.due if n not in gone))
            ruled = (name for model in self._state.retention for name in self._state.tags.get(model, ()))
            if uncleared := [
                each for each in map(self._state.versions.get, ruled) if each and each.uncleared
            ]:
                await purging.clear(self._core, uncleared)
                for first in range(0, len(uncleared), MOST_AT_ONCE):
                    names = (each.name for each in uncleared[first : first + MOST_AT_ONCE])
                    await self._core.submit(NoteCleared(tuple(names)))
            return views

    async def look(self, rules: Sequence[Retention]) -> Sequence[RetentionView]:
        """One question to each site serves all the rules."""
        sites, peers = self._core.sites, nearest_trusted(self._core.sites)
        names = [name for rule in rules for name in self._to_look_at(rule)]
        by_rule = defaultdict[str, dict[str, list[Tag]]](dict)
        answers: dict[str, list[Tag]] = {}
        if names:
            answers, _ = await ask_each(sites, filter(sites.is_reachable, peers), TAGS, names, ANSWER_S)
            for site, tags in [("", await self._own_tags(names)), *sorted(answers.items())]:
                for tag in tags:
                    by_rule[tag.name.rpartition(":")[0]].setdefault(site, []).append(tag)
        silent = {*peers} - answers.keys()
        return await asyncio.gather(*(self._view(rule, by_rule[rule.name], silent) for rule in rules))

    async def _recheck(self, rules: list[Retention]) -> None:
        """Finds the purges that never ended at the origin, and whose mark a restore of some site has lost."""
        core, state = self._core, self._state
        if not rules or self._rechecked == (
            occasion := (core.catalog.generation, rules, core.monotonic() // RECHECK_S)
        ):
            return
        if not core.catalog.recovering and all(map(core.sites.is_reachable, nearest_trusted(core.sites))):
            purged = [
                name for rule in rules for name in state.tags.get(rule.name, ()) if self._is_purged(name)
            ]
            keys = await whole_sizes(core.origin.bucket, layout.VERSIONS)
            for name in (name for name in purged if layout.version_key(name) in keys):
                if layout.purging_key(name) in keys or layout.purged_key(name) not in keys:
                    await purging.withdraw(core, name, False, unattended=True)
            self._rechecked = occasion

    def _is_purged(self, name: str) -> bool:
        fate = self._state.versions.get(name) or self._state.rulings.get(name)
        return fate is not None and fate.purged

    def _to_look_at(self, rule: Retention) -> list[str]:
        """Its tags that are not purged, if there are more than it keeps in any case."""
        state = self._state
        names = [name for name in state.tags.get(rule.name, ()) if not self._is_purged(name)]
        return names if len(names) > rule.last and not is_guest(state.sites) else []

    def _own_rules(self) -> list[Retention]:
        """A rule whose site has left falls to the first of the others."""
        sites, rules = self._core.sites, [rule for rule in self._state.retention.values() if rule.last]
        own, others = sites.me.name if sites.me else "", nearest_trusted(sites)
        first = min([own, *others])
        return [r for r in rules if (r.site if r.site in (own, *others) else first) == own]

    async def _view(self, rule: Retention, by_site: dict[str, list[Tag]], silent: set[str]) -> RetentionView:
        older = judge(rule, by_site)
        admitted = {t.name: t.guests for tags in by_site.values() for t in tags if older.get(t.name) == ""}
        older |= await self._needed_by_guests(rule, admitted)
        is_held_up = silent and (by_site or self._to_look_at(rule))
        return RetentionView(
            rule.name,
            rule.last,
            rule.used_within_s or None,
            due=tuple(name for name, reason in older.items() if not reason),
            spared={name: reason for name, reason in older.items() if reason},
            problem=f"nothing goes until {listed(silent)} can be asked" if is_held_up else None,
        )

    async def _needed_by_guests(
        self, rule: Retention, admitted: dict[str, tuple[str, ...]]
    ) -> dict[str, str]:
        """A guest's word can only keep a version that admits it."""
        sites, reasons = self._core.sites, dict[str, str]()

        async def ask(guest: str) -> None:
            names = [name for name, guests in admitted.items() if guest in guests]
            answers, _ = await ask_each(sites, [guest], TAGS, names, ANSWER_S / 2)
            for tag in answers.get(guest, ()):
                if tag.name in names and reason_to_keep(rule, tag):
                    reasons[tag.name] = f"the guest {guest} needs it"
            if not answers:
                reasons.update(dict.fromkeys(names, f"the guest {guest} cannot be asked"))

        await asyncio.gather(*map(ask, sorted(set[str]().union(*admitted.values()) & sites.others().keys())))
        return reasons

    async def _own_tags(self, names: list[str]) -> list[Tag]:
        core = self._core
        await core.barrier()
        # A restored catalog learns what runs only from its machines.
        await core.await_fleet()
        if core.catalog.recovering:
            raise WeightlineError.of(STILL_RECOVERING)
        known = filter(None, map(self._state.versions.get, names))
        undated = [each for each in known if not (each.claimant.at or is_guest(self._state.sites))]
        with suppress(TimeoutError):
            async with asyncio.timeout(ANSWER_S / 2):
                await in_parallel(self._date, [each for each in undated if each.name not in self._claimed_at])
        # An earlier release's restore saved them again in any order, and left no other trace of that.
        late = {v.name for v in undated if v.published_at > self._claimed_at.get(v.name, 0.0) + SAVE_S}
        tags = tags_in(self._state, names, core.now())
        return [replace(tag, age=(tag.age[0], 0.0)) if tag.name in late else tag for tag in tags]

    async def _date(self, version: Version) -> None:
        with suppress(WeightlineError, Gone):
            claim = await self._core.origin.bucket.head(layout.version_key(version.name))
            self._claimed_at[version.name] = claim["last_modified"].timestamp()

    async def _withdraw(self, name: str, rule: Retention) -> str | None:
        """Gives the problem, if there is one."""
        try:
            await purging.retire(self._core, name, False, rule=rule)
            await purging.withdraw(self._core, name, False, unattended=True)
        except WeightlineError as error:
            return None if error.reason.code is Code.UNKNOWN_VERSION else str(error)
        log.info("purged %s by its rule of `retain`", name)
        return None
