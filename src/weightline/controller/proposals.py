"""Collects the other sites' consents to this site's proposals, and tells them each outcome.

Any controller may take a turn at any time, and stop anywhere: a tally counts only for the proposal that was
put, and a site that misses an outcome asks for it.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from weightline.common.waiting import time_left
from weightline.controller.basics import Basics
from weightline.etcd.lasting import Lasting
from weightline.policy.sites.consents import awaited, concerned, has_lost_its_asker, member_of
from weightline.policy.sites.membership import own_site
from weightline.policy.sites.quorum import seat_of
from weightline.records.catalog import STILL_RECOVERING
from weightline.records.commands import GiveConsent, HearRulings, Tally
from weightline.records.consents import Consent, Proposal
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.retention import Retention
from weightline.records.rulings import MOST_RULINGS, Ruling
from weightline.records.sites import Site
from weightline.sites.consent import (
    ANSWER_S,
    ASK,
    BRIEF_S,
    INQUIRE,
    MOVE,
    Asking,
    Assent,
    Inquiry,
    Motion,
    is_refusal,
)
from weightline.sites.peers import listed, nearest_trusted

MOST_AT_ONCE = 64
_MOST_NOTICES = 5
_LONGEST_REFUSAL = 2_000
"""It is committed, and a guest may have written it."""

HearDamage = Callable[[str, set[str]], bool]
"""Is given a site and the tags that it has found damaged or wants retired. Says whether any is news."""


class Told(NamedTuple):
    bound: dict[str, Assent]
    """The sites in which the news is in force."""
    unbound: set[str]
    """Those that have heard it, and still need the version."""
    unheard: set[str]


@dataclass
class _Turn:
    """One round of questions. Its sites are on record as they were when it began."""

    sites: dict[str, Site]
    among: Collection[str]
    rule: Retention | None
    hear_damage: HearDamage | None
    answers: dict[str, Assent] = field(default_factory=dict)
    failures: dict[str, WeightlineError] = field(default_factory=dict)


class Proposals:
    def __init__(self, core: Basics) -> None:
        self._core, self._sites, self._state = core, core.sites, core.catalog.state
        core.sites.serve(INQUIRE, self._outcomes)

    def present(self) -> list[str]:
        return list(filter(self._sites.is_reachable, self._sites.others()))

    def notices(self) -> list[str]:
        standing = [each for each in self._state.proposals.values() if each.is_open and not each.rule]
        return [
            f"the {'purge' if each.purge else 'retirement'} of {each.name} waits for {listed(sites)}"
            for each in standing[:_MOST_NOTICES]
            if (sites := awaited(self._state.sites, each))
        ]

    async def advance(
        self,
        names: Iterable[str],
        among: Collection[str],
        rule: Retention | None = None,
        hear_damage: HearDamage | None = None,
    ) -> dict[str, WeightlineError]:
        """Puts those versions' proposals to these sites, and returns why some did not answer.

        Any that would retire a version by a rule must be of this one.
        """
        proposals = [each for each in map(self._state.proposals.get, names) if each and each.is_open]
        failures: dict[str, WeightlineError] = {}
        for first in range(0, len(proposals), MOST_AT_ONCE):
            turn = _Turn(dict(self._state.sites), {*among} - failures.keys(), rule, hear_damage)
            await self._take(turn, proposals[first : first + MOST_AT_ONCE])
            failures |= turn.failures
        return failures

    async def end(self, proposals: Sequence[Proposal], why: str) -> None:
        reason = Reason(Code.CONFLICT, why, "version_in_use")
        for first in range(0, len(proposals), MOST_AT_ONCE):
            some = proposals[first : first + MOST_AT_ONCE]
            await asyncio.gather(*(self._core.submit(Tally(p.name, p.number, refusal=reason)) for p in some))
            await self._release(some)

    async def make_lasting(self, version: str) -> None:
        """Call it before a caller is told that its request stands, or that a site has refused it."""
        proposal, me = self._state.proposals.get(version), self._sites.me
        if proposal and me and (consent := self._state.consents.get(proposal.consent_for(seat_of(me)).name)):
            self._core.recovery.remember(Lasting(consents={consent.name: consent}))
            await self._core.recovery.try_to_secure()

    async def announce(self, versions: Sequence[str]) -> Told:
        """Tells all sites of these versions' rulings, and sees that the origin has them."""
        rulings = [self._state.rulings.get(name) or Ruling(name) for name in versions]
        # Nothing rests on the answer of a site that has consented for good.
        sites = self.present() if all(each.consented for each in rulings) else self._sites.others()
        due = {name: self._for(site, rulings) for name, site in self._sites.others().items()}
        bound, unbound = dict[str, Assent](), set[str]()
        for first in range(0, len(rulings), MOST_RULINGS):
            parts = {site: due[site][first : first + MOST_RULINGS] for site in sites}
            news = {site: HearRulings(part) for site, part in parts.items() if part}
            answers, _ = await asyncio.gather(self._tell(news, ANSWER_S), self._core.recovery.secure())
            bound |= answers
            unbound.update(site for site, each in answers.items() if not each.is_bound)
        bound = {site: each for site, each in bound.items() if site not in unbound}
        return Told(bound, unbound, {site for site in due if due[site]} - bound.keys() - unbound)

    async def repeat_purge(self, version: str) -> bool:
        """Tells the trusted sites that it is purged for all, if it is. Says whether any has heard."""
        if not ((ruling := self._state.rulings.get(version)) and ruling.purged):
            return False
        news = dict.fromkeys(nearest_trusted(self._sites), HearRulings((ruling,)))
        return bool(await self._tell(news, ANSWER_S))

    async def _take(self, turn: _Turn, proposals: list[Proposal]) -> None:
        asked = defaultdict[str, list[Proposal]](list)
        for proposal in proposals:
            for site in sorted(self._to_ask(turn, proposal)):
                asked[site].append(replace(proposal, agreed=frozenset()))

        async def ask(site: str) -> None:
            known = (self._state.rulings.get(each.name) for each in asked[site])
            rulings = self._for(turn.sites[site], [each for each in known if each and each.binding])
            try:
                asking = Asking(asked[site], rulings, turn.rule)
                turn.answers[site] = await self._sites.ask(site, ASK, asking, time_left(ANSWER_S))
            except WeightlineError as error:
                turn.failures[site] = error

        await asyncio.gather(*map(ask, asked))
        older = {site for site, each in turn.failures.items() if each.reason.cause == "upgrade_unfinished"}
        sites_of = defaultdict[str, set[str]](set)
        for site, some in asked.items():
            for proposal in some:
                sites_of[proposal.name].add(site)
        unrefused = (p for p in proposals if not any(p.name in a.refusals for a in turn.answers.values()))
        is_last = any(awaited(turn.sites, each) <= {*turn.answers, *older} for each in unrefused)
        if is_last and await self._hear_absent(turn, proposals):
            return  # The rule chose these without that news, so it has to look again.
        await asyncio.gather(*(self._count(turn, each, sites_of[each.name], older) for each in proposals))
        await self._release(proposals)

    def _to_ask(self, turn: _Turn, proposal: Proposal) -> set[str]:
        """Before the decision, the sites that have consented and are present get a last look."""
        missing = awaited(turn.sites, proposal)
        if all(site in turn.among and self._sites.is_reachable(site) for site in missing):
            others = (site.name for site in concerned(turn.sites, proposal))
            missing.update(filter(self._sites.is_reachable, others))
        return missing.intersection(turn.among)

    async def _hear_absent(self, turn: _Turn, proposals: list[Proposal]) -> bool:
        """Reads what only the origin was told. Says whether there was news of the tags of the turn's rule.

        A proposal may have ended unknown to this site, if that has an old disk or goes on for another.
        """
        me, recovery = self._sites.me, self._core.recovery
        away = (n for n in nearest_trusted(self._sites) if n not in turn.answers and n not in turn.among)
        absent = {seat_of(turn.sites[n]) for n in away if n in turn.sites and turn.rule}
        if not me or not (absent or any(p.asker for p in proposals) or not recovery.has_listed_rulings()):
            return False
        present = (each.clusters for n, each in turn.answers.items() if not turn.sites[n].guest)
        has_news = False
        for each in (await recovery.lists_at_origin(but=set[str]().union(*present))).values():
            if not (site := own_site(each.sites)) or site.removed:
                continue
            given = ((p, p.consent_for(seat_of(me))) for p in proposals)
            ended = [p for p, consent in given if consent.merged(each.consents.get(consent.name)) != consent]
            await self.end(ended, f"site {site.name} knows the request to have ended")
            if turn.rule and seat_of(site) in absent:
                has_news |= await self._hear_of_tags(turn, turn.rule, site, each)
        return has_news

    async def _hear_of_tags(self, turn: _Turn, rule: Retention, site: Site, facts: Lasting) -> bool:
        """Since it consented, a site may have changed the rule, or found a tag damaged or wanted it gone."""
        state, prefix = self._state, f"{rule.name}:"
        await self._core.survey.record([*filter(None, [facts.retention.get(rule.name)])])
        theirs = (r for name, r in facts.rulings_among(state.sites).items() if name.startswith(prefix))
        news = tuple(r for r in theirs if r.merged(own := state.rulings.get(r.name)) != own)
        for first in range(0, len(news), MOST_RULINGS):
            await self._core.submit(HearRulings(news[first : first + MOST_RULINGS]))
        damaged = {name for name, each in facts.findings.items() if each.hashes}
        damaged.update(each.version for each in facts.consents.values() if not (each.by_rule or each.ended))
        return bool((turn.hear_damage and turn.hear_damage(site.name, damaged)) or news)

    async def _count(self, turn: _Turn, proposal: Proposal, asked: set[str], older: set[str]) -> None:
        name, motion = proposal.name, self._sites.home.rng.randbytes(12).hex()
        answers = {site: turn.answers[site] for site in sorted(asked & turn.answers.keys())}
        refusals = {site: each.refusals[name] for site, each in answers.items() if name in each.refusals}
        agreed, briefly, older = self._consenting(turn, proposal, answers), frozenset[str](), older & asked
        rest = awaited(turn.sites, replace(proposal, agreed=proposal.agreed | agreed))
        if refusals or (proposal.rule and not rest <= older):
            older = set()
        if older:
            answers = await self._ask_briefly(turn, proposal, motion, older, refusals)
            briefly = self._consenting(turn, proposal, answers)
        if proposal.purge:
            agreed, briefly = agreed | briefly, frozenset()
        refusal = None
        if refusals:
            site = min(refusals)
            why = refusals[site].message[:_LONGEST_REFUSAL]
            refusal = Reason(Code.CONFLICT, f"in site {site}, {why}", "version_in_use")
        if refusal or briefly or not (rest and agreed <= proposal.agreed):
            await self._core.submit(Tally(name, proposal.number, agreed, briefly, refusal))
        if older and not proposal.purge:
            ruled = tuple(each for each in [self._state.rulings.get(name)] if each and each.binding)
            await self._tell(
                dict.fromkeys(sorted(older), HearRulings(ruled, motion)), ANSWER_S if ruled else BRIEF_S
            )

    async def _ask_briefly(
        self, turn: _Turn, proposal: Proposal, motion: str, sites: set[str], refusals: dict[str, Reason]
    ) -> dict[str, Assent]:
        """Sites of release 0.9.0 give only consents that lapse, so all of those must answer at once."""
        news = HearRulings((self._state.rulings[proposal.name],)) if proposal.purge else None
        rule = None if proposal.purge else proposal.rule and turn.rule
        asked, answers = Motion(news, GiveConsent(proposal.name, motion, proposal.purge, rule)), {}

        async def ask(site: str) -> None:
            try:
                answers[site] = await self._sites.ask(site, MOVE, asked, time_left(ANSWER_S))
                turn.failures.pop(site, None)
            except WeightlineError as error:
                if is_refusal(error):
                    refusals[site] = error.reason
                else:
                    turn.failures[site] = error

        await asyncio.gather(*map(ask, sorted(sites)))
        return answers

    def _consenting(self, turn: _Turn, proposal: Proposal, answers: Mapping[str, Assent]) -> frozenset[str]:
        """A site's word counts once this one knows every site to which that may have given the version."""
        known, members = self._state.sites, set[str]()
        for site, assent in answers.items():
            guests = {name: assent.guests[name] for name in proposal.guests if name in assent.guests}
            theirs = {} if turn.sites[site].guest else assent.trusted | guests
            if new := [n for n, tenure in theirs.items() if n not in known or known[n].tenure < tenure]:
                turn.failures[site] = WeightlineError(Code.CATALOG_UNAVAILABLE, f"{new[0]} has just joined")
            elif proposal.name not in assent.refusals:
                members.add(member_of(turn.sites[site]))
        return frozenset(members)

    async def _release(self, proposals: Iterable[Proposal]) -> None:
        """Gives back the consents to those that have been refused."""
        me, ended = self._sites.me, defaultdict[str, list[Proposal]](list)
        for each in proposals:
            now = self._state.proposals.get(each.name)
            if now and now.number == each.number and now.refusal and not (each.purge and each.rule):
                for site in concerned(self._state.sites, each):
                    ended[site.name].append(each)
        if me:
            news = {
                site: HearRulings((), consents=tuple(p.consent_for(seat_of(me)).as_ended() for p in some))
                for site, some in ended.items()
                if self._sites.is_reachable(site)
            }
            await self._tell(news, BRIEF_S)

    async def _tell(self, news: Mapping[str, HearRulings], timeout_s: float) -> dict[str, Assent]:
        async def tell(site: str) -> Assent | None:
            try:
                return await self._sites.ask(site, MOVE, Motion(news[site]), time_left(timeout_s))
            except WeightlineError:
                return None

        answers = await asyncio.gather(*map(tell, news))
        return {site: answer for site, answer in zip(news, answers, strict=True) if answer}

    @staticmethod
    def _for(site: Site, rulings: Iterable[Ruling]) -> tuple[Ruling, ...]:
        return tuple(each for each in rulings if not site.guest or site.name in each.guests)

    async def _outcomes(self, sender: Site, inquiry: Inquiry) -> HearRulings:
        core, state, me = self._core, self._state, self._sites.me
        await core.barrier()
        if core.catalog.recovering or me is None:  # It may have carried one that it has yet to recall.
            raise WeightlineError.of(STILL_RECOVERING)
        own = [each for each in inquiry.consents if each.asker == seat_of(me)]

        def proposal_of(consent: Consent) -> Proposal | None:
            found = state.proposals.get(consent.version)
            return found if found and found.is_open and found.number == consent.number else None

        def is_over(consent: Consent) -> bool:
            """This site goes on with any call to which its own consent stands."""
            will_resume = not consent.by_rule and state.consents.get(consent.name) == consent
            return not (will_resume or proposal_of(consent))

        if inquiry.wants_back:
            of_rules = (p for p in map(proposal_of, own) if p and p.rule and not p.purge)
            wanted = [p for p in of_rules if not sender.guest or sender.name in p.guests]
            reason = Reason(Code.CONFLICT, f"site {sender.name} is about to use it", "version_in_use")
            await asyncio.gather(*(core.submit(Tally(p.name, p.number, refusal=reason)) for p in wanted))
        consents = own + [each for each in inquiry.consents if has_lost_its_asker(state.sites, each)]
        known = ((each, state.rulings.get(each.version)) for each in consents)
        rulings = self._for(
            sender, (ruling for each, ruling in known if ruling and each.is_settled_by(ruling))
        )
        settled = {each.name for each in rulings}
        ended = (each.as_ended() for each in consents if each.version not in settled and is_over(each))
        return HearRulings(rulings, consents=tuple(ended))
