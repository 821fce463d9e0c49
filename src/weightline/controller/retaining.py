"""Applies the rules of `retain`: it asks every site about the tags, and purges those that may go."""

import asyncio
import logging
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from contextlib import suppress

from msgspec.structs import replace

from weightline.common.waiting import within
from weightline.controller import purging
from weightline.controller.absentees import Absentees
from weightline.origin import layout
from weightline.origin.bucket import Gone
from weightline.origin.tasks import in_parallel
from weightline.policy.retention import (
    GATE_IS_SILENT,
    GATE_S,
    Tag,
    judge,
    reason_to_keep,
    tags_in,
    with_doubt_of_order,
)
from weightline.policy.sites.places import is_guest
from weightline.policy.sites.upheavals import Account, informed
from weightline.records.catalog import STILL_RECOVERING
from weightline.records.commands import DescribeNodes, NoteCleared
from weightline.records.reasons import Code, WeightlineError
from weightline.records.retention import Retention, RetentionView
from weightline.records.versions import Version
from weightline.sites import Call
from weightline.sites.peers import ask_each, listed, nearest_trusted
from weightline.sites.survey import Subjects

LOOK_EVERY_S = 2.0
REST = (9.0, 600.0)
"""A purge may list the origin. So a rest of so many times its length follows, up to so many seconds."""
RECHECK_S = 3600.0
MOST_AT_ONCE = 64
RULES_A_LOOK = 100
"""They share one turn of questions. Many more would keep the leader from its commits."""
ANSWER_S = 3.0
GATE_POLL_S = 0.05
SAVE_S = 3.0
"""A version that was committed longer than this after its claim was written may have been saved again."""

TAGS = Call("tags_and_needs", list[str], list[Tag])

log = logging.getLogger(__name__)


class Retainer:
    """The leader takes a turn now and then. Any controller may take one at any time, and stop anywhere."""

    def __init__(self, core: purging.Purger, absentees: Absentees) -> None:
        self._core, self._absentees = core, absentees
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
                    crowded = list(filter(self._to_look_at, self._own_rules()))
                    if any(view.purged for view in await self.apply(crowded)):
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
            views = []
            for rule, view in await self._look(rules):
                for first in range(0, 0 if view.problem else len(view.due), MOST_AT_ONCE):
                    some = view.due[first : first + MOST_AT_ONCE]
                    problems = await asyncio.gather(*(self._withdraw(name, rule) for name in some))
                    view = replace(view, problem=next(filter(None, problems), view.problem))
                gone = dict.fromkeys(filter(self._is_purged, view.due))
                views.append(replace(view, purged=(*gone,), due=tuple(n for n in view.due if n not in gone)))
            ruled = (name for model in self._state.retention for name in self._state.tags.get(model, ()))
            if uncleared := [
                each for each in map(self._state.versions.get, ruled) if each and each.uncleared
            ]:
                if agreed := [each for each in uncleared if self._is_purged(each.name)]:
                    await purging.clear(self._core, agreed)
                for first in range(0, len(uncleared), MOST_AT_ONCE):
                    names = (each.name for each in uncleared[first : first + MOST_AT_ONCE])
                    await self._core.submit(NoteCleared(tuple(names)))
            return views

    async def look(self, rules: Sequence[Retention], as_new: bool = False) -> list[RetentionView]:
        """`as_new` says what they would do if they were set now."""
        return [view for _, view in await self._look(rules, as_new)]

    async def hear_gate(self, version: str) -> None:
        """Returns once the gate controller has said anew which versions Pods name, if any may name this."""
        core, state = self._core, self._state
        if not state.pod_access.admits(version):
            return
        await core.barrier()
        earlier, fresh, until = state.pod_needs.question, set[str](), core.monotonic() + GATE_S
        while True:
            needs = state.pod_needs
            fresh |= {needs.question} - {earlier}
            if needs.answered in fresh:
                return
            if core.monotonic() > until:
                raise WeightlineError(
                    Code.CONFLICT, f"{version} stays, since {GATE_IS_SILENT}", "version_in_use"
                )
            if needs.answered == needs.question:
                await core.submit(DescribeNodes({}, question=core.sites.home.rng.randbytes(8).hex()))
            await asyncio.sleep(GATE_POLL_S)

    async def _look(
        self, rules: Sequence[Retention], as_new: bool = False
    ) -> list[tuple[Retention, RetentionView]]:
        """Gives each rule as it is once it has heard of every upheaval."""
        looks = []
        for first in range(0, len(rules), RULES_A_LOOK):
            looks += await self._look_at_some(rules[first : first + RULES_A_LOOK], as_new)
        return looks

    async def _look_at_some(
        self, rules: Sequence[Retention], as_new: bool
    ) -> list[tuple[Retention, RetentionView]]:
        sites, peers = self._core.sites, nearest_trusted(self._core.sites)
        crowded = {rule.name: names for rule in rules if (names := self._to_look_at(rule))}
        by_rule = defaultdict[str, dict[str, list[Tag]]](dict)
        answers: dict[str, list[Tag]] = {}
        accounts: dict[str, Account] = {}
        if names := [name for some in crowded.values() for name in some]:
            accounts, (answers, _) = await asyncio.gather(
                self._core.survey.ask(Subjects(tuple(crowded)), ANSWER_S),
                ask_each(sites, filter(sites.is_reachable, peers), TAGS, names, ANSWER_S),
            )
            for site, tags in [("", await self._own_tags(names)), *sorted(answers.items())]:
                for tag in tags:
                    by_rule[tag.name.rpartition(":")[0]].setdefault(site, []).append(tag)
        problem = None
        if crowded and (silent := {*peers} - (answers.keys() & accounts.keys())):
            problem = await self._add_absent(
                silent, [each for each in rules if each.name in crowded], by_rule
            )
        looks = await asyncio.gather(
            *(self._view(each, by_rule[each.name], accounts, as_new) for each in rules)
        )
        if not as_new:
            await self._core.survey.record([rule for rule, _ in looks])
        return [
            (rule, replace(view, problem=problem) if rule.name in crowded else view) for rule, view in looks
        ]

    async def _add_absent(
        self, silent: set[str], rules: list[Retention], by_rule: dict[str, dict[str, list[Tag]]]
    ) -> str | None:
        """Adds what the stores say of those sites. Gives the problem if they cannot."""

        async def add(rule: Retention) -> None:
            by_site = by_rule[rule.name]
            due = [name for name, reason in judge(rule, by_site).items() if not reason]
            dated = {tag.name for tags in by_site.values() for tag in tags if tag.age}
            undated = [name for name in self._to_look_at(rule) if name not in dated]
            by_site |= await self._absentees.tags(silent, rule, due, undated)

        problem = f"nothing goes until {listed(silent)} can be asked"
        if any(map(self._core.sites.is_reachable, silent)):
            return problem
        try:
            await within(in_parallel(add, rules), ANSWER_S)
        except (WeightlineError, TimeoutError) as error:
            return f"{problem}, since {str(error) or 'a store does not answer'}"
        return None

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
            keys = await core.origin.objects_of([*map(layout.hashed, purged)])
            for name in (name for name in purged if layout.version_key(name) in keys):
                if layout.purging_key(name) in keys or layout.purged_key(name) not in keys:
                    await purging.withdraw(core, name, False, unattended=True)
            self._rechecked = occasion

    def _is_purged(self, name: str) -> bool:
        """For all. What a site purged before it joined, or while it was removed, is a tag like any other."""
        ruling = self._state.rulings.get(name)
        fate = ruling if self._core.names.are_shared else self._state.versions.get(name) or ruling
        return fate is not None and fate.purged

    def _to_look_at(self, rule: Retention) -> list[str]:
        """Its tags that are not purged, if there are more than it keeps in any case."""
        state = self._state
        names = [name for name in state.tags.get(rule.name, ()) if not self._is_purged(name)]
        return names if len(names) > rule.last and not is_guest(state.sites) else []

    def _own_rules(self) -> list[Retention]:
        """A rule whose site has left, or is away, falls to the first of the others."""
        sites, rules = self._core.sites, [rule for rule in self._state.retention.values() if rule.last]
        own, others = sites.me.name if sites.me else "", [*filter(sites.is_reachable, nearest_trusted(sites))]
        first = min([own, *others])
        return [r for r in rules if (r.site if r.site in (own, *others) else first) == own]

    async def _view(
        self, rule: Retention, by_site: dict[str, list[Tag]], accounts: dict[str, Account], as_new: bool
    ) -> tuple[Retention, RetentionView]:
        older = judge(rule, by_site)
        tags = (tag for some in by_site.values() for tag in some)
        admitted = {tag.name: tag.guests for tag in tags if tag.guests and older.get(tag.name) == ""}
        needed, of_guests = await self._ask_guests(rule, admitted)
        if by_site and not as_new:
            rule = informed(rule, self._state.sites, accounts | of_guests)
        older = judge(rule, by_site) | needed
        return rule, RetentionView(
            rule.name,
            rule.last,
            rule.used_within_s or None,
            due=tuple(name for name, reason in older.items() if not reason),
            spared={name: reason for name, reason in older.items() if reason},
        )

    async def _ask_guests(
        self, rule: Retention, admitted: dict[str, tuple[str, ...]]
    ) -> tuple[dict[str, str], dict[str, Account]]:
        """Why they keep any of these, and their accounts. A guest can only keep a version that admits it."""
        sites, reasons, accounts = self._core.sites, dict[str, str](), dict[str, Account]()

        async def ask(guest: str) -> None:
            names = [name for name, guests in admitted.items() if guest in guests]
            account, (answers, _) = await asyncio.gather(
                self._core.survey.ask_guests([guest]), ask_each(sites, [guest], TAGS, names, ANSWER_S / 2)
            )
            accounts.update(account)
            for tag in answers.get(guest, ()):
                if tag.name in names and reason_to_keep(replace(rule, upheavals=()), tag):
                    reasons[tag.name] = f"the guest {guest} needs it"
            if not (answers and account):
                reasons.update(dict.fromkeys(names, f"the guest {guest} cannot be asked"))

        guests = {name for name, site in sites.others().items() if site.guest}
        await asyncio.gather(*map(ask, sorted(set[str]().union(*admitted.values()) & guests)))
        return reasons, accounts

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
        tags = [replace(tag, purged=self._is_purged(tag.name)) if tag.purged else tag for tag in tags]
        savers = core.recovery.saver_ids() | {""}
        tags = [with_doubt_of_order(self._state, tag, savers) for tag in tags]
        return [replace(tag, age=(tag.age[0], 0.0)) if tag.age and tag.name in late else tag for tag in tags]

    async def _date(self, version: Version) -> None:
        with suppress(WeightlineError, Gone):
            claim = await self._core.origin.bucket.head(layout.version_key(version.name))
            self._claimed_at[version.name] = claim["last_modified"].timestamp()

    async def _withdraw(self, name: str, rule: Retention) -> str | None:
        """Gives the problem, if there is one."""
        try:
            await self.hear_gate(name)
            await purging.retire(self._core, name, False, rule=rule)
            await purging.withdraw(self._core, name, False, unattended=True)
        except WeightlineError as error:
            return None if error.reason.code is Code.UNKNOWN_VERSION else str(error)
        log.info("purged %s by its rule of `retain`", name)
        return None
