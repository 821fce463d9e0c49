"""Applies the rules of `retain`: it asks every site about the tags, and purges those that may go."""

import asyncio
import logging
import math
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from weightline.controller import purging
from weightline.controller.proposals import MOST_AT_ONCE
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
from weightline.policy.scheduler.proposals import setting_of
from weightline.policy.sites.consents import awaited
from weightline.policy.sites.places import is_guest
from weightline.policy.sites.quorum import bench_of, is_majority, seat_of
from weightline.policy.sites.upheavals import Account, informed, joins_and_removals, restores
from weightline.records.catalog import STILL_RECOVERING
from weightline.records.commands import DescribeNodes, NoteCleared, Propose, PurgeVersion, RetireVersion
from weightline.records.consents import Proposal
from weightline.records.levels import CONSENTS_LEVEL
from weightline.records.reasons import Code, WeightlineError
from weightline.records.retention import Retention, RetentionView, Upheaval
from weightline.records.sites import Site
from weightline.records.versions import Version
from weightline.sites import Call
from weightline.sites.peers import ask_any, ask_each, listed, nearest_trusted
from weightline.sites.survey import Subjects

LOOK_EVERY_S = 2.0
REST = (9.0, 600.0)
"""A purge may list the origin. So a rest of so many times its length follows, up to so many seconds."""
RECHECK_S = 3600.0
RULES_A_LOOK = 100
"""They share one turn of questions. Many more would keep the leader from its commits."""
ANSWER_S = 3.0
GATE_POLL_S = 0.05
SAVE_S = 3.0
"""A version that was committed longer than this after its claim was written may have been saved again."""

TAGS = Call("tags_and_needs", list[str], list[Tag])
RULES = Call("rules_in_force", list[str], list[RetentionView], from_guests=True)

log = logging.getLogger(__name__)


@dataclass
class _Heard:
    """What the sites last said about one rule's name. All of many sites are never there at once."""

    tags: dict[str, list[Tag]] = field(default_factory=dict)
    news: list[Upheaval] = field(default_factory=list)
    accounts: dict[str, Account] = field(default_factory=dict)
    """Those that were given since the rule has been unaware of just that news."""

    def note_damage(self, site: str, names: set[str]) -> bool:
        """It counts until that site is next asked. Says whether any of these had seemed sound."""
        tags = [tag for some in self.tags.values() for tag in some]
        news = names.intersection(t.name for t in tags).difference(t.name for t in tags if t.damaged)
        found = (Tag(name, None, False, False, math.inf, damaged=True) for name in sorted(news))
        self.tags[site] = [*self.tags.get(site, ()), *found]
        return bool(news)


class _Look(NamedTuple):
    rule: Retention
    """As it is once it has heard of every upheaval."""
    view: RetentionView
    among: list[str] | None
    """The sites that may be asked to consent, since the view has their word. None if nothing may go yet."""
    tags: Sequence[Tag] = ()


class Retainer:
    """The leader takes a turn now and then. Any controller may take one at any time, and stop anywhere."""

    def __init__(self, core: purging.Purger) -> None:
        self._core = core
        self._state = core.catalog.state
        self._turn = asyncio.Lock()
        self._rechecked: object = None
        self._waiting: purging.UnheardError | None = None
        self._retry_at = 0.0
        self._claimed_at: dict[str, float] = {}
        self._heard: dict[str, _Heard] = {}
        core.sites.serve(TAGS, lambda _, names: self._own_tags(names))
        core.sites.serve(RULES, self._tell_guest)

    async def run(self, leads: Callable[[], bool]) -> None:
        core, (times, longest_s), rest_s = self._core, REST, 0.0
        took_s = deque([0.0], maxlen=2)
        while True:
            await asyncio.sleep(LOOK_EVERY_S + rest_s)
            began, rest_s = core.monotonic(), 0.0
            if self._state.retention and leads() and not core.recovery.is_drill:
                try:
                    names = {rule.name for rule in self._own_rules() if self._to_look_at(rule)}
                    names.update(p.rule.name for p in self._state.proposals.values() if p.rule and p.is_open)
                    rules = [rule for rule in self._state.retention.values() if rule.name in names]
                    if any(view.purged for view in await self.apply(rules)):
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
            looks = await self._look(rules)
            problems = [await self._follow(each) for each in looks]
            await self._clear()
            views = []
            for (rule, view, *_), problem in zip(looks, problems, strict=True):
                gone = dict.fromkeys(filter(self._is_purged, view.due))
                due = tuple(name for name in view.due if name not in gone)
                problem = (
                    problem
                    or (view.problem if due or not gone else None)
                    or _waiting_for(self._awaited(rule))
                    or self._wait_for_files(rule)
                )
                views.append(replace(view, purged=(*gone,), due=due, problem=problem))
            return views

    def _wait_for_files(self, rule: Retention) -> str | None:
        tags = self._state.tags.get(rule.name, ())
        names = (name for name in self._waiting.versions if name in tags) if self._waiting else ()
        return str(self._waiting) if any(self._state.versions[name].uncleared for name in names) else None

    async def look(self, rules: Sequence[Retention], as_new: bool = False) -> list[RetentionView]:
        """`as_new` says what they would do if they were set now."""
        return [each.view for each in await self._look(rules, as_new)]

    async def ask_the_fleet(self, models: list[str]) -> list[RetentionView]:
        """For a guest. If no trusted site answers, any of their tags may be one that a rule only spares."""
        try:
            return await ask_any(self._core.sites, RULES, models) or []
        except WeightlineError as error:
            problem = (
                f"any version that is let go may be purged, since the fleet's rules are unknown: {error}"
            )
        tags = self._state.tags
        return [
            RetentionView(name, None, None, spared=dict.fromkeys(tags.get(name, ()), ""), problem=problem)
            for name in models
        ]

    async def _tell_guest(self, guest: Site, models: list[str]) -> list[RetentionView]:
        """Only of the versions that admit it."""
        await self._core.barrier()
        rules, views = filter(None, map(self._state.retention.get, models)), []
        for _, view, _, tags in await self._look([rule for rule in rules if rule.last]):
            admitted = {tag.name for tag in tags if guest.name in tag.guests}
            due = tuple(name for name in view.due if name in admitted)
            spared = {name: why for name, why in view.spared.items() if name in admitted}
            if due or spared:
                views.append(replace(view, due=due, spared=spared, problem=None).without_reasons())
        return views

    async def _follow(self, look: _Look) -> str | None:
        """Gives the problem, if there is one."""
        (rule, view, among, _), due = look, set(look.view.due)
        stale = [p for p in self._proposals_of(rule) if p.name not in due or p.rule != setting_of(rule)]
        await self._core.proposals.end(stale, "its rule keeps it now")
        return None if among is None else await self.let_go(view.due, rule, among)

    async def let_go(self, names: Sequence[str], rule: Retention, among: list[str]) -> str | None:
        """Purges those to which all sites have consented, but for their files. Gives any problem."""
        problems = await in_parallel(lambda name: self._withdraw(name, rule), names, MOST_AT_ONCE)
        standing = {each.name for each in self._proposals_of(rule)}
        heard = self._heard.get(rule.name) or _Heard()
        await self._core.proposals.advance(
            filter(standing.__contains__, names), among, rule, heard.note_damage
        )
        refused = (p for p in map(self._state.proposals.get, names) if p and p.refusal and p.name in standing)
        problems += [
            f"{each.name} was not retired: {each.refusal.message}" for each in refused if each.refusal
        ]
        return next(filter(None, problems), None)

    async def _withdraw(self, name: str, rule: Retention) -> str | None:
        core, known = self._core, self._state.proposals.get(name)
        if known and not known.refusal:
            return None
        try:
            await self.hear_gate(name)
            await core.names.make_known([name])
            if core.names.are_shared:
                await core.submit(Propose(name, rule=rule))
            else:
                await core.submit(RetireVersion(name, rule=rule))
                await core.recovery.secure()
                await core.submit(PurgeVersion(name, unattended=True))
        except WeightlineError as error:
            return None if error.reason.code is Code.UNKNOWN_VERSION else str(error)
        return None

    async def _clear(self) -> None:
        """Deletes the files of what rules have purged, also in a turn that was interrupted."""
        core, state = self._core, self._state
        uncleared = [
            (name, rule)
            for rule in state.retention.values()
            for name in state.tags.get(rule.name, ())
            if name in state.versions and state.versions[name].uncleared and name not in state.proposals
        ]
        if core.names.are_shared:
            for name, rule in uncleared:
                await (self._purge_again(name, rule) if self._is_purged(name) else self._forget(name))
            ruled = [each.name for each in state.proposals.values() if each.rule and each.purge]
            await core.proposals.advance(ruled, core.proposals.present())
            names = [each.name for each in state.proposals.values() if each.rule and each.is_carried]
        else:
            names = [name for name, _ in uncleared]
        waiting = self._waiting.versions if self._waiting and core.monotonic() < self._retry_at else ()
        if names := [name for name in names if name not in waiting]:
            try:
                await purging.clear(core, names)
            except purging.UnheardError as error:
                log.warning("%s", error)
                self._waiting, self._retry_at = error, core.monotonic() + purging.RETRY_S
                return
            log.info("purged by rules of `retain`", extra={"versions": names})

    async def _forget(self, name: str) -> None:
        await self._core.submit(NoteCleared((name,)))

    async def _purge_again(self, name: str, rule: Retention) -> None:
        core = self._core
        with suppress(WeightlineError):
            await core.names.make_known([name])
            if not core.names.are_shared:
                await core.submit(PurgeVersion(name, unattended=True))
            elif core.catalog.format >= CONSENTS_LEVEL:
                await core.submit(Propose(name, True, rule))

    def _proposals_of(self, rule: Retention) -> list[Proposal]:
        """Those that wait for consents to a retirement."""
        found = map(self._state.proposals.get, self._state.tags.get(rule.name, ()))
        return [each for each in found if each and each.rule and each.is_open and not each.purge]

    def _awaited(self, rule: Retention) -> set[str]:
        found = map(self._state.proposals.get, self._state.tags.get(rule.name, ()))
        return set[str]().union(
            *(awaited(self._state.sites, each) for each in found if each and each.is_open)
        )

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

    async def _look(self, rules: Sequence[Retention], as_new: bool = False) -> list[_Look]:
        looks = []
        for first in range(0, len(rules), RULES_A_LOOK):
            looks += await self._look_at_some(rules[first : first + RULES_A_LOOK], as_new)
        return looks

    async def _look_at_some(self, rules: Sequence[Retention], as_new: bool) -> list[_Look]:
        sites, peers = self._core.sites, nearest_trusted(self._core.sites)
        crowded = {rule.name: names for rule in rules if (names := self._to_look_at(rule))}
        by_rule = defaultdict[str, defaultdict[str, list[Tag]]](lambda: defaultdict(list))
        answers: dict[str, list[Tag]] = {}
        accounts: dict[str, Account] = {}
        if names := [name for some in crowded.values() for name in some]:
            accounts, (answers, _) = await asyncio.gather(
                self._core.survey.ask(Subjects(tuple(crowded)), ANSWER_S),
                ask_each(sites, filter(sites.is_reachable, peers), TAGS, names, ANSWER_S),
            )
            for site, tags in [("", await self._own_tags(names)), *sorted(answers.items())]:
                for tag in tags:
                    by_rule[tag.name.rpartition(":")[0]][site].append(tag)
        present = sorted(answers.keys() & accounts.keys())

        async def look_at(rule: Retention) -> _Look:
            if rule.name in crowded:
                return await self._view(rule, by_rule[rule.name], accounts, present, as_new)
            self._heard.pop(rule.name, None)
            return _Look(rule, RetentionView(rule.name, rule.last, rule.used_within_s or None), [])

        looks = await asyncio.gather(*map(look_at, rules))
        if not as_new:
            await self._core.survey.record([each.rule for each in looks])
        return looks

    async def _recheck(self, rules: list[Retention]) -> None:
        """Finds the purges that never ended at the origin, and whose mark a restore of some site has lost."""
        core, state = self._core, self._state
        if not rules or self._rechecked == (
            occasion := (core.catalog.generation, rules, core.monotonic() // RECHECK_S)
        ):
            return
        if not core.catalog.recovering:
            tags = {name: rule for rule in rules for name in state.tags.get(rule.name, ())}
            purged = [name for name in tags if self._is_purged(name)]
            keys = await core.origin.objects_of([*map(layout.hashed, purged)])
            for name in (name for name in purged if layout.version_key(name) in keys):
                if layout.purging_key(name) in keys or layout.purged_key(name) not in keys:
                    await self._purge_again(name, tags[name])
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
        return names if len(names) > rule.last > 0 and not is_guest(state.sites) else []

    def _own_rules(self) -> list[Retention]:
        """A rule whose site has left, or is away, falls to the first of the others."""
        sites, rules = self._core.sites, [rule for rule in self._state.retention.values() if rule.last]
        own, others = sites.me.name if sites.me else "", [*filter(sites.is_reachable, nearest_trusted(sites))]
        first = min([own, *others])
        return [r for r in rules if (r.site if r.site in (own, *others) else first) == own]

    async def _view(
        self,
        rule: Retention,
        fresh: dict[str, list[Tag]],
        accounts: dict[str, Account],
        present: list[str],
        as_new: bool,
    ) -> _Look:
        """A site that is away counts with its last word, which can only keep a tag."""
        heard, trusted = self._heard.setdefault(rule.name, _Heard()), nearest_trusted(self._core.sites)
        names = set(self._to_look_at(rule))
        earlier = {site: [t for t in heard.tags.get(site, ()) if t.name in names] for site in trusted}
        heard.tags = by_site = {"": fresh[""]} | dict(sorted(earlier.items())) | fresh
        older = judge(rule, by_site)
        tags = [tag for some in by_site.values() for tag in some]
        admitted = {tag.name: tag.guests for tag in tags if tag.guests and older.get(tag.name) == ""}
        needed, of_guests = await self._ask_guests(rule, admitted)
        if not as_new:
            rule = self._informed(rule, heard, accounts | of_guests)
        older = judge(rule, by_site) | needed
        due = tuple(name for name, reason in older.items() if not reason)
        guests = {n for name in due for n in admitted.get(name, ()) if n in self._core.sites.others()}
        among = [*present, *of_guests]
        absent = {*trusted, *guests}.difference(among)
        obstacle = self._obstacle(heard, present, absent)
        problem = obstacle or _waiting_for(absent & (self._awaited(rule) or absent) if due else set())
        spared = {name: reason for name, reason in older.items() if reason}
        view = RetentionView(rule.name, rule.last, rule.used_within_s or None, (), due, spared, problem)
        return _Look(rule, view, None if obstacle else among, tags)

    def _informed(self, rule: Retention, heard: _Heard, accounts: dict[str, Account]) -> Retention:
        """Each site must say which tags there are after an upheaval, but not all in one look."""
        sites = self._state.sites
        rule = informed(rule, sites, accounts)
        news = rule.unaware_of([*joins_and_removals(sites), *restores(sites, heard.accounts | accounts)])
        heard.accounts = heard.accounts | accounts if news and news == heard.news else accounts
        rule = informed(rule, sites, heard.accounts)
        heard.news = rule.unaware_of(news)
        return rule

    def _obstacle(self, heard: _Heard, present: list[str], absent: set[str]) -> str | None:
        """Why the rule may ask for no consent yet."""
        core, sites = self._core, self._state.sites
        if not core.names.are_shared:
            return None
        if core.catalog.format < CONSENTS_LEVEL:
            return "nothing goes until every controller of this site has been upgraded"
        seats = [seat_of(site) for name, site in sites.items() if site.own or name in present]
        if not is_majority(bench_of(sites), seats):  # The others may be keeping their rules very well.
            return f"nothing goes until {listed(absent)} can be asked"
        if heard.news:
            unheard = {*nearest_trusted(core.sites)} - heard.accounts.keys()
            until = f"{listed(unheard)} can be asked" if unheard else "every site has recovered"
            return f"after a {heard.news[0].kind}, nothing goes until {until}"
        return None

    async def _ask_guests(
        self, rule: Retention, admitted: dict[str, tuple[str, ...]]
    ) -> tuple[dict[str, str], dict[str, Account]]:
        """Why they keep any of these, and the accounts of those that answer."""
        sites, reasons, accounts = self._core.sites, dict[str, str](), dict[str, Account]()

        async def ask(guest: str) -> None:
            names = [name for name, guests in admitted.items() if guest in guests]
            account, (answers, _) = await asyncio.gather(
                self._core.survey.ask_guests([guest]), ask_each(sites, [guest], TAGS, names, ANSWER_S / 2)
            )
            accounts.update(account if answers else {})
            for tag in answers.get(guest, ()):
                if tag.name in names and reason_to_keep(replace(rule, upheavals=()), tag):
                    reasons[tag.name] = f"the guest {guest} needs it"

        guests = {name for name, site in sites.others().items() if site.guest and sites.is_reachable(name)}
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


def _waiting_for(sites: set[str]) -> str | None:
    return f"the tags that are due go once {listed(sites)} can be asked" if sites else None
